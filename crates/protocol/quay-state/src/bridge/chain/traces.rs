//! What Keelchain shows of Quay blocks that a state lacks. See `journal/quay-commitments.md`.
//!
//! A state knows some outputs, and what each of their paths needs. A spend of one counts if it needed
//! the seal or an honest operator's signature, and the state didn't allow it. Those sign only what a
//! confirmed block names, and no stranger or lone cheat can stand in for them.
//!
//! Outputs that the state doesn't know are never looked for. The blocks that added them are shown by
//! a Quay commitment, which spends a baton.

use std::collections::{BTreeSet, HashSet};

use bitcoin::{OutPoint, Transaction, TxIn, Txid};
use params::quorum;
use tx_graph::{ClaimTag, Claimant, QuayCommitment, Refund, RosterId};

use crate::State;
use crate::bridge::{Lot, LotId, LotStatus, Subject};

/// Why a transaction shows a block that a state lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Trace {
    /// It is a Quay commitment. Quay can go on without the block, and loses what the block did.
    Commitment(QuayCommitment),
    /// It moves the vault's or users' coins. Without the block, the bridge must be refounded.
    Spend,
}

/// Compares a state with the transactions that spend its outputs.
pub struct Traces {
    state: State,
    /// The transactions that it has approved or seen.
    known: HashSet<Txid>,
    /// The rosters whose key path needs an honest operator.
    honest_key_paths: BTreeSet<RosterId>,
    /// The rosters whose seal needs an honest sequencer.
    honest_seals: BTreeSet<RosterId>,
    /// The lots that its plans would make. It has approved no spend of those.
    planned: HashSet<OutPoint>,
    /// Those of the Claims that it has not answered.
    release_connectors: HashSet<OutPoint>,
}

impl Traces {
    /// Begins with what `state` itself has seen.
    pub fn beyond(state: &State) -> Self {
        let mut known = HashSet::from_iter(state.attempts.iter().map(|((_, txid), _)| *txid));
        known.extend(state.commitments.iter().map(|((_, txid), _)| txid));
        known.extend(state.receipt_spends.iter().map(|((_, txid), _)| txid));
        let stored = state.plans.iter().filter(|(_, plan)| state.is_stored(plan));
        known.extend(stored.map(|(_, plan)| plan.txid));
        known.extend(state.unsweeps.iter().map(|(_, overdue)| overdue.txid));
        known.extend(state.settled.iter().flat_map(|(_, block)| &block.txids));
        known.extend(state.watches.iter().filter_map(|(_, watch)| Some(watch.spender?.txid)));
        let planned = state.lots.iter().filter(|(_, lot)| lot.plan().is_some());
        Self {
            state: state.clone(),
            known,
            honest_key_paths: honest_key_paths(state),
            honest_seals: honest_seals(state),
            planned: planned.map(|(_, lot)| lot.output.outpoint).collect(),
            release_connectors: HashSet::new(),
        }
    }

    /// The outputs whose spenders are worth a look.
    pub fn outputs(&self) -> Vec<OutPoint> {
        let watched = self.state.watches.iter().map(|(outpoint, _)| *outpoint);
        let stakes = self.state.lots.iter().filter_map(|(_, lot)| self.next_escape_stake(lot));
        watched.chain(self.planned.iter().copied()).chain(stakes).collect()
    }

    /// What Quay's next Claim on `lot` would spend.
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

    /// How `transaction` shows a block that the state lacks, if it does. A Release shows one only once
    /// its Claim has been given to [`Traces::note_claim`].
    pub fn read(&self, transaction: &Transaction) -> Option<Trace> {
        let txid = transaction.compute_txid();
        let is_news = transaction.input.iter().any(|input| self.needed_a_block(input, transaction));
        if self.knows(txid) || !(is_news || self.begins_an_escape(transaction, txid)) {
            return None;
        }
        let watch = self.state.watches.get(&transaction.input.first()?.previous_output);
        let spends_a_baton = watch.is_some_and(|watch| matches!(watch.subject, Subject::Baton(_)));
        let commitment = QuayCommitment::read(transaction).filter(|_| spends_a_baton);
        Some(commitment.map_or(Trace::Spend, Trace::Commitment))
    }

    fn needed_a_block(&self, input: &TxIn, of: &Transaction) -> bool {
        let (state, spent) = (&self.state, input.previous_output);
        // A Challenge takes the key path, and a Release connector's only leaf is the seal's.
        let is_by_leaf = input.witness.taproot_leaf_script().is_some();
        match state.watches.get(&spent).map(|watch| watch.subject) {
            Some(Subject::Baton(_) | Subject::EscapeOutput) => true,
            Some(Subject::ReleaseConnector(_)) => is_by_leaf,
            // A Take's id is its claimant's choice, so an approved one is known by its connector.
            Some(Subject::Lot(id)) => !state.lots.get(&id).is_some_and(|lot| {
                let spends =
                    |outpoint| of.input.iter().any(|it| Some(it.previous_output) == outpoint);
                let taker = state.claims_on(lot).find(|claim| spends(claim.take_connector()));
                let taker = taker.or_else(|| state.claim_with_prompt_take(lot, of.compute_txid()));
                taker.is_some_and(|claim| !matches!(claim, LotStatus::Reserved(_)))
            }),
            // The Refund's is the one leaf that has no seal.
            Some(Subject::Deposit) => state.deposits.get(&spent).is_some_and(|deposit| {
                if is_by_leaf {
                    !Refund::is_path_of(input) && self.honest_seals.contains(&deposit.roster)
                } else {
                    self.honest_key_paths.contains(&deposit.roster)
                }
            }),
            _ => {
                self.planned.contains(&spent)
                    || is_by_leaf && self.release_connectors.contains(&spent)
            }
        }
    }

    /// Whether it is Quay's own Claim, for an Escape that the state has not begun.
    fn begins_an_escape(&self, transaction: &Transaction, txid: Txid) -> bool {
        let tag = ClaimTag::read(transaction).filter(|tag| tag.claimant == Claimant::Quay);
        tag.and_then(|tag| self.state.lots.get(&LotId(tag.lot))).is_some_and(|lot| {
            let graphs = self.state.escape_graphs(lot).unwrap_or_default();
            graphs.iter().skip(lot.escapes_begun()).any(|graph| graph.claim().txid() == txid)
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
            && state.stake_output_outpoint(lot, claimant).is_ok_and(|stake| stake == spent)
            && state.claim_graph(lot, operator).is_ok_and(|graph| graph.claim().txid() == txid)
        {
            self.release_connectors.insert(ClaimTag::release_connector_of(txid));
        }
    }
}

/// The present roster has an honest operator, and so has each lot's. Any other may be all cheats.
fn honest_key_paths(state: &State) -> BTreeSet<RosterId> {
    let of_lots = state.lots.iter().map(|(_, lot)| lot.signers.roster);
    let honest = BTreeSet::from_iter(of_lots.chain([state.roster_id()]));
    let honest = honest.into_iter().filter_map(|id| state.rosters.get(&id));
    let honest = honest.map(|version| &version.roster().operators);
    let honest = Vec::from_iter(honest.filter(|operators| !operators.is_empty()));
    let guarded = state.rosters.iter().filter(|(_, version)| {
        let operators = &version.roster().operators;
        honest.iter().any(|others| others.keys().all(|id| operators.contains_key(id)))
    });
    guarded.map(|(id, _)| *id).collect()
}

/// A replaced sequencer counts as a cheat, beside those of the present ones that may be.
fn honest_seals(state: &State) -> BTreeSet<RosterId> {
    let present = &state.latest_roster_version().roster().sequencers;
    let honest = state.rosters.iter().filter(|(_, version)| {
        let sequencers = &version.roster().sequencers;
        let replaced = sequencers.iter().filter(|key| !present.contains(key)).count();
        state.cheats_max() + replaced < quorum(sequencers.len())
    });
    honest.map(|(id, _)| *id).collect()
}
