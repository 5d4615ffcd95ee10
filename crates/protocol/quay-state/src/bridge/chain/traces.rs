//! What Keelchain shows of Quay blocks that a state lacks. See `journal/old-images.md`.
//!
//! Only a transaction that needed a quorum's seal, or an honest operator's signature, counts. Those
//! sign only what a confirmed block names, and no stranger or lone cheat can stand in for them.
//!
//! Who must have signed is told in two ways. The state knows some outputs, and so what each of their
//! paths needs ([`Traces::read`]). Any other output shows its script only when a leaf spends it, and
//! that leaf may demand the seal ([`Traces::sealed_coin`]).

use std::collections::{BTreeSet, HashSet};

use bitcoin::{OutPoint, Script, Transaction, TxIn, Txid};
use params::quorum;
use tx_graph::{ClaimTag, Claimant, Roster, RosterId, SealChecks, Sweep};

use crate::bridge::{Lot, LotId, LotStatus, Subject, SweepPlanId};
use crate::{OutputKey, State};

/// Compares a state with the transactions that follow its buried block.
pub struct Traces {
    state: State,
    /// The transactions that it has approved or seen.
    known: HashSet<Txid>,
    /// The seals that need an honest sequencer.
    seals: SealChecks,
    /// The rosters whose key path needs an honest operator.
    rosters: BTreeSet<RosterId>,
    /// Its deposits and later ones, and later lots, under those rosters.
    guarded: HashSet<OutPoint>,
    /// The transactions so far that name a plan or a lot which it has not reached.
    later: HashSet<Txid>,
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
        let stored = state.plans.iter().filter(|(_, it)| state.is_stored(it));
        known.extend(stored.map(|(_, it)| it.txid));
        known.extend(state.unsweeps.iter().map(|(_, it)| it.txid));
        known.extend(state.settled.iter().flat_map(|(_, it)| &it.txids));
        known.extend(state.watches.iter().filter_map(|(_, it)| Some(it.spender?.txid)));
        let rosters = guarded_rosters(state);
        let deposits = state.deposits.iter().filter(|(_, it)| rosters.contains(&it.roster));
        let guarded = deposits
            .map(|(outpoint, _)| *outpoint)
            .filter(|it| state.watches.contains(it))
            .collect();
        let planned = state.lots.iter().filter(|(_, it)| it.plan().is_some());
        let planned = planned.map(|(_, it)| it.output.outpoint).collect();
        Self {
            state: state.clone(),
            known,
            seals: honest_seals(state),
            rosters,
            guarded,
            later: HashSet::new(),
            planned,
            release_connectors: HashSet::new(),
        }
    }

    /// The outputs whose spenders are worth a look.
    pub fn outputs(&self) -> Vec<OutPoint> {
        let watched = self.state.watches.iter().filter(|(_, it)| it.subject != Subject::Deposit);
        let watched = watched.map(|(outpoint, _)| outpoint);
        watched.chain(&self.guarded).chain(&self.planned).copied().collect()
    }

    /// What Quay's next Claim on each lot would spend. The state doesn't watch these, so a spender
    /// may be older than it, unless that is in the mempool.
    pub fn escape_stakes(&self) -> Vec<OutPoint> {
        self.state.lots.iter().filter_map(|(_, lot)| self.next_escape_stake(lot)).collect()
    }

    fn next_escape_stake(&self, lot: &Lot) -> Option<OutPoint> {
        match lot.escapes_begun() {
            // This spares deriving the graphs of every lot.
            0 => self.state.stake_output_outpoint(lot, Claimant::Quay).ok(),
            begun => {
                let graphs = self.state.escape_graphs(lot).ok()?;
                Some(graphs.get(begun)?.claim().unsigned().input[0].previous_output)
            }
        }
    }

    /// Whether the state has approved or seen this transaction.
    pub fn knows(&self, txid: Txid) -> bool {
        self.known.contains(&txid)
    }

    /// Whether `transaction` shows a block that the state lacks. Give parents before their children.
    pub fn read(&mut self, transaction: &Transaction) -> bool {
        let txid = transaction.compute_txid();
        self.note(transaction);
        for (vout, output) in (0..).zip(&transaction.output) {
            let script = &output.script_pubkey;
            if self.is_guarded_address(script) || self.later.contains(&txid) && self.is_lot(script)
            {
                self.guarded.insert(OutPoint::new(txid, vout));
            }
        }
        let is_news = transaction.input.iter().any(|it| self.needed_a_block(it, transaction));
        !self.knows(txid) && (is_news || self.begins_an_escape(transaction, txid))
    }

    /// A coin that `transaction` spends by the seal, for a plan or a lot that the state has not
    /// reached. If that coin is a taproot output, this shows a block that the state lacks.
    ///
    /// A seal alone would not: the state forgets some transactions that can still be mined, such as
    /// the Branches of an Escape that has ended.
    pub fn sealed_coin(&self, transaction: &Transaction) -> Option<OutPoint> {
        // A stranger can put any number on a parent, such as a deposit, so its own goes first.
        let own = self.names_later(transaction);
        let is_later =
            |it: &&TxIn| own.unwrap_or_else(|| self.later.contains(&it.previous_output.txid));
        let mut inputs = transaction.input.iter().filter(is_later);
        let sealed = inputs.find(|it| self.seals.are_demanded_by(&it.witness))?;
        (!self.knows(transaction.compute_txid())).then_some(sealed.previous_output)
    }

    /// If it names a plan or a lot, whether the state has yet to let that be signed for.
    fn names_later(&self, transaction: &Transaction) -> Option<bool> {
        let (state, next) = (&self.state, self.state.next_numbers());
        let is_unstored = |id| state.plans.get(&id).is_some_and(|it| !state.is_stored(it));
        let plan = Sweep::plan_of(transaction);
        plan.map(|it| it >= next.plans || is_unstored(SweepPlanId(it)))
            .or_else(|| ClaimTag::read(transaction).map(|it| it.lot >= next.lots))
    }

    fn is_guarded_address(&self, script: &Script) -> bool {
        let id = OutputKey::of(script).and_then(|it| self.state.address_keys.get(&it));
        let address = id.and_then(|it| self.state.addresses.get(it));
        address.is_some_and(|it| self.rosters.contains(&it.roster))
    }

    /// Anyone can pay a lot's script, but only its signers can spend that.
    fn is_lot(&self, script: &Script) -> bool {
        let context = self.state.context(self.state.roster_id());
        context.is_ok_and(|it| it.covenant().lot().script_pubkey() == script)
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
                !is_approved
            }
            // A Refund takes the one leaf that has no seal.
            _ if self.guarded.contains(&spent) => {
                !is_by_leaf || self.seals.are_demanded_by(&input.witness)
            }
            _ if self.planned.contains(&spent) => true,
            _ => is_by_leaf && self.release_connectors.contains(&spent),
        }
    }

    /// Whether it is Quay's own Claim, for an Escape that the state has not begun.
    fn begins_an_escape(&self, transaction: &Transaction, txid: Txid) -> bool {
        let tag = ClaimTag::read(transaction).filter(|it| it.claimant == Claimant::Quay);
        tag.and_then(|it| self.state.lots.get(&LotId(it.lot))).is_some_and(|lot| {
            let graphs = self.state.escape_graphs(lot).unwrap_or_default();
            graphs.iter().skip(lot.escapes_begun()).any(|it| it.claim().txid() == txid)
        })
    }

    /// Notes what `transaction` tells about its children.
    pub fn note(&mut self, transaction: &Transaction) {
        if self.names_later(transaction) == Some(true) {
            let txid = Some(transaction.compute_txid()).filter(|it| !self.knows(*it));
            self.later.extend(txid);
        }
        self.note_claim(transaction);
    }

    /// Notes `transaction` if it is a Claim that the state has not answered.
    fn note_claim(&mut self, transaction: &Transaction) {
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

/// The present roster has an honest operator, and so has each lot's. Any other may be all cheats.
fn guarded_rosters(state: &State) -> BTreeSet<RosterId> {
    let of_lots = state.lots.iter().map(|(_, it)| it.signers.roster);
    let honest = BTreeSet::from_iter(of_lots.chain([state.roster_id()]));
    let honest = honest.into_iter().filter_map(|id| state.rosters.get(&id));
    let honest =
        Vec::from_iter(honest.map(|it| &it.roster().operators).filter(|it| !it.is_empty()));
    let guarded = state.rosters.iter().filter(|(_, version)| {
        let operators = &version.roster().operators;
        honest.iter().any(|it| it.keys().all(|id| operators.contains_key(id)))
    });
    guarded.map(|(id, _)| *id).collect()
}

/// A replaced sequencer counts as a cheat, beside those of the present ones that may be.
fn honest_seals(state: &State) -> SealChecks {
    let present = &state.latest_roster_version().roster().sequencers;
    let cheats = present.len() - quorum(present.len());
    let is_honest = |roster: &&Roster| {
        let replaced = roster.sequencers.iter().filter(|it| !present.contains(it)).count();
        cheats + replaced < quorum(roster.sequencers.len())
    };
    SealChecks::of(state.rosters.iter().map(|(_, it)| it.roster()).filter(is_honest))
}
