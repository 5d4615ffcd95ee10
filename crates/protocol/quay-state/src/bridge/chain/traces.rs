//! What Keelchain shows of Quay blocks that a state lacks. See `journal/old-images.md`.
//!
//! Only a transaction that needed a quorum's seal, or an honest operator's signature, counts. Those
//! sign only what a confirmed block names, and no stranger or lone cheat can stand in for them.

use std::collections::HashSet;

use bitcoin::{OutPoint, Transaction, TxIn, Txid};
use tx_graph::{ClaimTag, Claimant, RosterId};

use crate::bridge::{LotId, LotStatus, Subject};
use crate::{OutputKey, State};

/// Compares a state with the transactions that follow its buried block.
pub struct Traces {
    state: State,
    /// The transactions that it has approved or seen.
    known: HashSet<Txid>,
    /// Its deposits and later ones, where a Sweep needs every present member.
    deposits: HashSet<OutPoint>,
    /// The lots that its plans would make. It has approved no spend of those.
    planned: HashSet<OutPoint>,
    /// Those of the Claims that it has not answered.
    release_connectors: HashSet<OutPoint>,
}

impl Traces {
    /// Begins with what `state` itself has seen.
    pub fn beyond(state: &State) -> Self {
        let mut known = HashSet::from_iter(state.attempts.iter().map(|((_, txid), _)| *txid));
        known.extend(state.receipt_spends.iter().map(|((_, txid), _)| txid));
        known.extend(state.plans.iter().map(|(_, it)| it.txid));
        known.extend(state.unsweeps.iter().map(|(_, it)| it.txid));
        known.extend(state.settled.iter().flat_map(|(_, it)| &it.txids));
        known.extend(state.watches.iter().filter_map(|(_, it)| Some(it.spender?.txid)));
        let guarded = state.deposits.iter().filter(|(_, it)| is_guarded(state, it.roster));
        let deposits = guarded
            .map(|(outpoint, _)| *outpoint)
            .filter(|it| state.watches.contains(it))
            .collect();
        let planned = state.lots.iter().filter(|(_, it)| it.plan().is_some());
        let planned = planned.map(|(_, it)| it.output.outpoint).collect();
        Self { state: state.clone(), known, deposits, planned, release_connectors: HashSet::new() }
    }

    /// The outputs whose spenders are worth a look.
    pub fn outputs(&self) -> Vec<OutPoint> {
        let watched = self.state.watches.iter().filter(|(_, it)| it.subject != Subject::Deposit);
        let watched = watched.map(|(outpoint, _)| outpoint);
        watched.chain(&self.deposits).chain(&self.planned).copied().collect()
    }

    /// Whether the state has approved or seen this transaction.
    pub fn knows(&self, txid: Txid) -> bool {
        self.known.contains(&txid)
    }

    /// Whether `transaction` shows a block that the state lacks. Give parents before their children.
    pub fn read(&mut self, transaction: &Transaction) -> bool {
        let txid = transaction.compute_txid();
        for (vout, output) in (0..).zip(&transaction.output) {
            let id = OutputKey::of(&output.script_pubkey)
                .and_then(|it| self.state.address_keys.get(&it));
            let address = id.and_then(|it| self.state.addresses.get(it));
            if address.is_some_and(|it| is_guarded(&self.state, it.roster)) {
                self.deposits.insert(OutPoint::new(txid, vout));
            }
        }
        self.note_claim(transaction);
        let is_news = transaction.input.iter().any(|it| self.needed_a_block(it, transaction));
        !self.knows(txid) && (is_news || self.begins_an_escape(transaction, txid))
    }

    fn needed_a_block(&self, input: &TxIn, of: &Transaction) -> bool {
        let (state, spent) = (&self.state, input.previous_output);
        // A Challenge takes the key path, and a Release connector's only leaf is the seal's.
        let is_by_leaf = input.witness.taproot_leaf_script().is_some();
        match state.watches.get(&spent).map(|it| it.subject) {
            Some(Subject::Baton(_) | Subject::EscapeOutput) => true,
            Some(Subject::ReleaseConnector(_)) => is_by_leaf,
            // A Take's id is its claimant's choice, so an approved one is known by its connector.
            Some(Subject::Lot(id)) => {
                let mut claims =
                    state.lots.get(&id).into_iter().flat_map(|lot| state.claims_on(lot));
                let is_approved = claims.any(|claim| {
                    !matches!(claim, LotStatus::Reserved(_))
                        && of
                            .input
                            .iter()
                            .any(|it| Some(it.previous_output) == claim.take_connector())
                });
                state.params().sealed_takes && !is_approved
            }
            // A Refund needs a relative timelock.
            _ if self.deposits.contains(&spent) => !input.sequence.is_relative_lock_time(),
            _ if self.planned.contains(&spent) => state.params().sealed_takes,
            _ => is_by_leaf && self.release_connectors.contains(&spent),
        }
    }

    /// Whether it is Quay's own Claim, for an Escape that the state has not begun.
    fn begins_an_escape(&self, transaction: &Transaction, txid: Txid) -> bool {
        let tag = ClaimTag::read(transaction).filter(|it| it.claimant == Claimant::Quay);
        tag.and_then(|it| self.state.lots.get(&LotId(it.lot))).is_some_and(|lot| {
            let begun = lot.answered.iter().filter(|it| **it == Claimant::Quay).count();
            let graphs = self.state.escape_graphs(lot).unwrap_or_default();
            graphs.iter().skip(begun).any(|it| it.claim().txid() == txid)
        })
    }

    /// Notes `transaction` if it is a Claim that the state has not answered.
    pub fn note_claim(&mut self, transaction: &Transaction) {
        let Some(ClaimTag { lot, claimant: claimant @ Claimant::Operator(operator) }) =
            ClaimTag::read(transaction)
        else {
            return;
        };
        let (state, txid) = (&self.state, transaction.compute_txid());
        let spent = transaction.input[0].previous_output;
        // Anyone can write a tag, and deriving a Claim is costly.
        if let Some(lot) = state.lots.get(&LotId(lot))
            && !lot.answered.contains(&claimant)
            && state.stake_output_outpoint(lot, claimant).is_ok_and(|it| it == spent)
            && state.claim_graph(lot, operator).is_ok_and(|it| it.claim().txid() == txid)
        {
            self.release_connectors.insert(ClaimTag::release_connector_of(txid));
        }
    }
}

/// An older address may be under keys that all belong to cheats by now.
fn is_guarded(state: &State, roster: RosterId) -> bool {
    state.needs_every_member(roster, state.roster_id())
}
