//! Every transaction that the adversary has signed or seen. Nothing is ever taken out.

use std::{collections::HashMap, sync::Arc};

use bitcoin::{OutPoint, Transaction, Txid};
use keelchain::{Verified, chain::Chain};
use quay_state::{State, bridge::Subject};
use tx_graph::{ClaimTag, Claimant};

/// What a transaction is. The adversary has a taste for each kind, and mined ones are counted by it.
pub(crate) type Kind = &'static str;

/// Branches, payments and all else that Quay doesn't watch.
pub(crate) const PLAIN: Kind = "a branch or a payment";

#[derive(Clone)]
enum HoardStage {
    /// Most are never mined, so scripts are checked only when one is first picked.
    Signed(Transaction),
    Valid(Arc<Verified>),
    Invalid(Transaction),
}

pub(crate) struct Kept {
    pub(crate) kind: Kind,
    pub(crate) txid: Txid,
    stage: HoardStage,
}

impl Kept {
    pub(crate) fn body(&self) -> &Transaction {
        match &self.stage {
            HoardStage::Signed(body) | HoardStage::Invalid(body) => body,
            HoardStage::Valid(verified) => &verified.body,
        }
    }

    pub(crate) fn is_invalid(&self) -> bool {
        matches!(self.stage, HoardStage::Invalid(_))
    }
}

#[derive(Default)]
pub(crate) struct Hoard {
    pub(crate) kept: Vec<Kept>,
    places: HashMap<Txid, usize>,
    /// What each output was that Quay ever watched.
    subjects: HashMap<OutPoint, Subject>,
}

impl Hoard {
    pub(crate) fn has(&self, txid: &Txid) -> bool {
        self.places.contains_key(txid)
    }

    pub(crate) fn kind_of(&self, txid: &Txid) -> Option<Kind> {
        self.places.get(txid).map(|place| self.kept[*place].kind)
    }

    pub(crate) fn body(&self, txid: &Txid) -> Option<&Transaction> {
        self.places.get(txid).map(|place| self.kept[*place].body())
    }

    pub(crate) fn keep(&mut self, kind: Kind, body: Transaction) {
        self.add(Kept { kind, txid: body.compute_txid(), stage: HoardStage::Signed(body) });
    }

    /// Keeps another's transaction, from the mempool or from a block.
    pub(crate) fn overhear(&mut self, seen: &Arc<Verified>) {
        if !self.has(&seen.txid) {
            let kind = self.classify(seen);
            self.add(Kept { kind, txid: seen.txid, stage: HoardStage::Valid(seen.clone()) });
        }
    }

    pub(crate) fn note_watches(&mut self, state: &State) {
        self.subjects.extend(state.watches.iter().map(|(at, watch)| (*at, watch.subject)));
    }

    /// The transaction at `place`, if its parents are known and its scripts hold.
    pub(crate) fn verified(&mut self, place: usize, chain: &Chain) -> Option<Arc<Verified>> {
        if let HoardStage::Signed(body) = &self.kept[place].stage {
            let prevout = |OutPoint { txid, vout }| {
                let mined = || Some(&chain.transaction(&txid)?.transaction.body);
                let parent = self.body(&txid).or_else(mined)?;
                parent.output.get(vout as usize).cloned()
            };
            let prevouts = body.input.iter().map(|it| prevout(it.previous_output));
            let verdict = Verified::check(body.clone(), prevouts.collect::<Option<_>>()?);
            self.kept[place].stage =
                verdict.map_or_else(|_| HoardStage::Invalid(body.clone()), HoardStage::Valid);
        }
        match &self.kept[place].stage {
            HoardStage::Valid(verified) => Some(verified.clone()),
            HoardStage::Signed(_) | HoardStage::Invalid(_) => None,
        }
    }

    fn add(&mut self, kept: Kept) {
        if !self.has(&kept.txid) {
            self.places.insert(kept.txid, self.kept.len());
            self.kept.push(kept);
        }
    }

    fn classify(&self, seen: &Verified) -> Kind {
        use Subject::*;
        let spent = Vec::from_iter(seen.spent().filter_map(|it| self.subjects.get(&it)));
        match (ClaimTag::read(&seen.body).map(|tag| tag.claimant), &spent[..]) {
            (Some(Claimant::Quay), _) => "Quay's claim",
            (Some(_), _) => "an honest Claim",
            (_, [ReleaseConnector(_), ..]) => "an honest Release",
            (_, [TakeConnector(_), Lot(_)] | [Lot(_), TakeConnector(_)]) => "an honest Take",
            (_, [Lot(_)]) => "an honest prompt Take",
            (_, [Lot(_), Receipt(_), ..]) => "an honest Redeem",
            (_, [TakeConnector(_)]) => "an honest Veto, or stake's recovery",
            (_, [Baton(_), ..]) => "an honest Payout",
            (_, [Receipt(_), ..]) => "an honest Merge or Cash",
            _ => PLAIN,
        }
    }
}
