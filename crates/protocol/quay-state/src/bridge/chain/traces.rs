//! What Keelchain shows of Quay blocks that a state lacks. See `journal/old-images.md`.
//!
//! Only a transaction that needed a quorum's seal, or an honest operator's signature, counts. Those
//! sign only what a confirmed block names, and no stranger or lone cheat can stand in for them.

use std::collections::HashSet;

use bitcoin::{OutPoint, Transaction, TxIn, Txid};
use tx_graph::{ClaimTag, Claimant, RosterId};

use crate::bridge::{LotId, Subject};
use crate::{OutputKey, State};

/// Compares a state with the transactions that follow its buried block.
pub struct Traces {
    state: State,
    /// The transactions that it has approved or seen.
    known: HashSet<Txid>,
    /// Its deposits and later ones, where a Sweep needs every present member.
    deposits: HashSet<OutPoint>,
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
        Self { state: state.clone(), known, deposits, release_connectors: HashSet::new() }
    }

    /// The outputs whose spenders are worth a look.
    pub fn outputs(&self) -> Vec<OutPoint> {
        let watched = self.state.watches.iter().filter(|(_, it)| {
            matches!(it.subject, Subject::Baton(_) | Subject::Lot(_) | Subject::Receipt(_))
        });
        watched.map(|(outpoint, _)| outpoint).chain(&self.deposits).copied().collect()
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
        !self.knows(txid) && transaction.input.iter().any(|it| self.needed_a_block(it, transaction))
    }

    fn needed_a_block(&self, input: &TxIn, of: &Transaction) -> bool {
        let subject = |it: &TxIn| self.state.watches.get(&it.previous_output).map(|it| it.subject);
        match subject(input) {
            Some(Subject::Baton(_)) => true,
            // A Take's id is its claimant's choice, so an approved one is known by its connector.
            Some(Subject::Lot(_)) => {
                self.state.params().sealed_takes
                    && !of
                        .input
                        .iter()
                        .any(|it| matches!(subject(it), Some(Subject::TakeConnector(_))))
            }
            // A Refund needs a relative timelock.
            _ if self.deposits.contains(&input.previous_output) => {
                !input.sequence.is_relative_lock_time()
            }
            // A Challenge takes the key path, and the only leaf is the seal's.
            _ => {
                self.release_connectors.contains(&input.previous_output)
                    && input.witness.taproot_leaf_script().is_some()
            }
        }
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
