//! What a block says of Keelchain, and what Quay does about it.
//!
//! Quay keeps a list of the outputs that it cares about and who it last saw spend each. Facts are
//! the difference between that list and the chain, not a stream of events, so nothing depends on
//! having been told at the right moment, and a reorg is just a larger difference.

use bitcoin::{Amount, FeeRate, OutPoint, Txid};
use params::{KeelHeight, scale};
use serde::{Deserialize, Serialize};
use tx_graph::{Claimant, Coin, OperatorId, RosterId};

use crate::bridge::{
    Alarm, BridgeEvent, BridgeRefusal, KeelBlockId, Keelchain, LotId, Mined, MinedCommitment, Step,
    Subject, Task, Watch,
};
use crate::{OutputKey, SequencerIndex, State, codec};

/// With the budget for spends, keeps facts inside a Quay block. A full Keelchain block has fewer deposits
/// that anyone paid a fair fee for. Those past the limit are left for the next facts, except new
/// ones that are too small to sweep.
pub(super) const ARRIVALS_MAX: usize = 16_384;
/// The most stake donations in one set of facts. The next has the rest.
pub(super) const STAKE_DONATIONS_MAX: usize = 64;
/// Reports are capped at a thousand times the normal rate, which keeps fee arithmetic in range.
const FEE_PERCENT_MAX: u64 = 100_000;

/// A payment to an open address, which is new or has moved to another block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields describe one output")]
pub struct Arrival {
    pub outpoint: OutPoint,
    pub value: Amount,
    pub key: OutputKey,
    pub height: KeelHeight,
}

/// A transaction that spends watched outputs, and is newly seen or newly buried.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spend {
    /// The transaction.
    pub by: Mined,
    /// The watched outputs, in the order of its inputs.
    pub outpoints: Vec<OutPoint>,
    /// Those of them that are deposits, and that it spends by the Refund's leaf. Its id doesn't show that.
    pub refunds: Vec<OutPoint>,
}

/// A mined Claim for which Quay approved no Release.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields describe one Claim")]
pub struct FalseClaim {
    pub operator: OperatorId,
    pub lot: LotId,
    pub txid: Txid,
    pub height: KeelHeight,
}

/// What has changed between Quay's record of Keelchain and the chain that ends in `tip`. A
/// sequencer votes for it only if its own [`super::View`] gives the very same.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Facts {
    /// The newest block: at the height of the last one, or a stride above it at most.
    pub tip: KeelBlockId,
    /// The block that `tip` buries.
    pub buried: KeelBlockId,
    /// Deposits that a reorg removed.
    pub vanished: Vec<OutPoint>,
    /// Deposits that are new, or have moved to another block.
    pub arrivals: Vec<Arrival>,
    /// Outputs whose spender a reorg took.
    pub unspent: Vec<OutPoint>,
    /// Spends of watched outputs, in the order of the chain.
    pub spends: Vec<Spend>,
    /// Each sitting operator's oldest false claim that wasn't buried before.
    pub false_claims: Vec<FalseClaim>,
    /// Operators that double-spent a UTXO under a funding lock.
    pub double_spenders: Vec<OperatorId>,
    /// New roots of stake trees for Quay, in the blocks that are newly buried.
    pub stake_donations: Vec<Coin>,
    /// Whether there were more spends, or more deposits that a reorg touched, than one block may
    /// act on. The next facts have the rest.
    pub is_partial: bool,
    /// If Quay is catching up, a later height that Keelchain has reached. Voters accept any height
    /// that their own view has reached, unless it hides a halt during an upgrade's notice.
    pub reached: Option<KeelHeight>,
    /// The timestamp in `tip`'s header.
    pub time_s: u32,
    /// As `stake_donations`, for roots that pay an earlier committee's stake script, each with that
    /// committee's first roster. Stored blocks may end before this field, or after it.
    #[serde(default, deserialize_with = "codec::or_empty")]
    pub late_donations: Vec<(RosterId, Coin)>,
    /// The buried `spends` of batons that have the form of a Quay commitment, and that Quay never approved.
    #[serde(default, deserialize_with = "codec::or_empty")]
    pub unapproved_commitments: Vec<MinedCommitment>,
}

impl Facts {
    /// The roots of all of its stake donations, late or not.
    pub(super) fn donated_roots(&self) -> impl Iterator<Item = &Coin> {
        self.stake_donations.iter().chain(self.late_donations.iter().map(|(_, root)| root))
    }
}

impl State {
    /// Keelchain as Quay last saw it.
    pub fn keelchain(&self) -> &Keelchain {
        self.keelchain.get(&()).expect("a bridge is founded on a Keelchain block")
    }

    /// The height of the newest Keelchain block that Quay has seen.
    pub fn tip(&self) -> KeelHeight {
        self.keelchain().tip.height
    }

    /// The greatest height that Keelchain is known to have reached.
    pub fn keelchain_height(&self) -> KeelHeight {
        self.keelchain_reached.get(&()).copied().unwrap_or_default().max(self.tip())
    }

    /// Whether Quay is catching up: two or more of Keelchain's blocks are still to be processed.
    pub fn is_behind_keelchain(&self) -> bool {
        self.keelchain_reached.contains(&())
    }

    /// Whether Quay has yet to learn some of what changed at its tip, so that a deposit or a spend
    /// that it shows as mined may be gone.
    pub fn has_partial_facts(&self) -> bool {
        self.agenda.contains(&Task::LearnSpends)
    }

    /// Whether a baton or an escape output has been spent by a transaction that Quay never
    /// approved.
    ///
    /// Such a spend needs a seal, so Quay has forked or is captured, and its balances may have been
    /// paid out elsewhere. From then on Quay pays no withdrawals and seals no Sweeps. It still
    /// repays the credit that operators had earned.
    pub fn has_rogue_seal(&self) -> bool {
        self.alarms.iter().any(|(_, alarm)| matches!(alarm, Alarm::RogueSeal { .. }))
    }

    /// What Quay last saw spend a watched output.
    pub fn spender(&self, outpoint: &OutPoint) -> Option<Mined> {
        self.watches.get(outpoint)?.spender
    }

    /// Whether some chain could give these facts. A captured Quay can certify any facts, and an
    /// operator must execute them without crashing in order to veto, so this bounds their heights
    /// and amounts.
    pub(crate) fn could_learn(&self, facts: &Facts) -> bool {
        let (tip, arrivals) = (facts.tip.height, facts.arrivals.iter());
        let mut heights = (arrivals.clone().map(|it| it.height))
            .chain(facts.spends.iter().map(|it| it.by.height))
            .chain(facts.false_claims.iter().map(|it| it.height));
        (self.tip()..=self.next_tip()).contains(&tip)
            && facts.buried.height == self.buried_by(tip)
            && heights.all(|height| height <= tip)
            && arrivals.clone().all(|it| it.value <= Amount::MAX_MONEY)
            && self.could_eject_for(facts)
    }

    /// Whether each false claim really is its operator's Claim, and was never approved. An
    /// ejection removes a signer from every later lot, so it is checked here, against the state
    /// before these facts: no later state can tell. One whose lot has gone was checked as a suspicion.
    fn could_eject_for(&self, facts: &Facts) -> bool {
        let is_unapproved = |&FalseClaim { operator, lot, txid, .. }| {
            self.lots.get(&lot).is_some_and(|lot| {
                !lot.answered.contains(&Claimant::Operator(operator))
                    && self.claim_graph(lot, operator).is_ok_and(|it| it.claim().txid() == txid)
            }) || self.outlasts_its_lot(operator, (lot, txid))
        };
        facts.false_claims.len() <= self.operators.len()
            && facts.false_claims.iter().all(is_unapproved)
    }

    /// The height that Quay takes as buried once it has seen `tip`.
    pub(super) fn buried_by(&self, tip: KeelHeight) -> KeelHeight {
        let buried = KeelHeight((tip + 1u32).0.saturating_sub(self.params().burial_blocks.into()));
        buried.max(self.keelchain().buried.height)
    }

    pub(super) fn first_with_unread_donations(&self) -> KeelHeight {
        let left = self.unread_donations.get(&()).map(|it| self.first_needed_block().max(*it));
        left.into_iter().fold(self.last_read_buried() + 1u32, KeelHeight::min)
    }

    pub(crate) fn is_buried(&self, height: KeelHeight) -> bool {
        height <= self.keelchain().buried.height
    }

    pub(crate) fn wait_for(&self, until: KeelHeight) -> Result<(), BridgeRefusal> {
        if self.tip() < until { Err(BridgeRefusal::TooEarly { until }) } else { Ok(()) }
    }

    pub(crate) fn watch(&mut self, outpoint: OutPoint, subject: Subject) {
        self.watches.insert(outpoint, Watch { subject, spender: None });
    }
}

impl Step<'_> {
    /// Applies a block's facts to the state. Returns whether they complete Quay's picture of a new
    /// tip. Whatever is done once for each Keelchain block waits for that: partial facts leave out
    /// the newest spends, and cheats can make any block's first facts partial.
    pub(crate) fn learn(&mut self, facts: &Facts) -> bool {
        let new_tip = facts.tip != self.keelchain().tip;
        let risen_blocks = facts.tip.height.since(self.tip());
        let completes_tip = !facts.is_partial && (new_tip || self.has_partial_facts());
        self.stop_growth();
        self.forget_deep_reorg();
        self.note_donations(facts);
        self.note_settled(facts);
        self.note_arrivals(facts);
        self.keelchain.update(&(), |it| (it.tip, it.buried) = (facts.tip, facts.buried));
        if new_tip {
            self.tip_time_s.insert((), facts.time_s);
        }
        for _ in 0..risen_blocks {
            self.note_stake_shortages(0);
            self.age_traffic();
            self.schedule(Task::NotePace);
        }
        let reached = facts.reached.unwrap_or_default().max(self.keelchain_height());
        match reached > self.tip() {
            true => self.keelchain_reached.insert((), reached),
            false => self.keelchain_reached.remove(&()),
        };
        if risen_blocks > 0 {
            self.note_stride(risen_blocks);
        }
        match facts.is_partial {
            true => self.schedule(Task::LearnSpends),
            false => _ = self.agenda.remove(&Task::LearnSpends),
        }
        let sitting = self.resealed_roster();
        facts.stake_donations.iter().for_each(|root| self.accept_stake_donation(sitting, *root));
        facts
            .late_donations
            .iter()
            .for_each(|&(then, root)| self.accept_stake_donation(then, root));
        facts.vanished.iter().for_each(|outpoint| self.lose_deposit(*outpoint));
        facts.arrivals.iter().for_each(|arrival| self.see_deposit(arrival));
        facts.unspent.iter().for_each(|outpoint| self.see_spend(*outpoint, None));
        for spend @ Spend { by, outpoints, .. } in &facts.spends {
            outpoints.iter().for_each(|outpoint| self.see_spend(*outpoint, Some(*by)));
            // A spend that is left unsettled is in the next facts too. Only the last may be, since
            // a later one could spend its lots.
            let may_wait = facts.is_partial && facts.spends.last() == Some(spend);
            if self.is_buried(by.height) && !(may_wait && self.verify_graphs_ahead_of(spend)) {
                outpoints.iter().for_each(|outpoint| self.bury_spend(*outpoint, spend, facts));
            }
        }
        if !facts.is_partial {
            self.prove_ejections();
        }
        if new_tip {
            self.judge(&facts.false_claims);
            facts.double_spenders.iter().for_each(|operator| self.bar(*operator));
        }
        if completes_tip && self.agenda.remove(&Task::NotePace).is_some() {
            self.note_pace();
            self.note_delays();
        }
        completes_tip
    }

    /// Notes which blocks and addresses have been searched for deposits. Facts that are full of
    /// sweepable ones may have left some out, so their search is made again, along with that of every
    /// block that a reorg could have brought.
    fn note_arrivals(&mut self, Facts { arrivals, tip, .. }: &Facts) {
        let least = self.settings().deposit_min;
        if arrivals.len() >= ARRIVALS_MAX && arrivals.iter().all(|it| it.value >= least) {
            let first = self.first_unread().min(self.keelchain().buried.height + 1u32);
            self.unread.insert((), first);
            return;
        }
        self.read_deposits(tip.height);
        for key in self.keys_to_scan() {
            self.unscanned.remove(&key);
        }
    }

    /// Facts that are full of stake donations leave their blocks to be searched again.
    fn note_donations(&mut self, facts: &Facts) {
        if facts.donated_roots().count() >= STAKE_DONATIONS_MAX {
            let first = self.first_with_unread_donations();
            self.unread_donations.insert((), first);
        } else if self.unread_donations.contains(&()) {
            self.unread_donations.remove(&());
        }
    }

    fn see_spend(&mut self, outpoint: OutPoint, new: Option<Mined>) {
        let Some(Watch { subject, spender: old }) = self.watches.get(&outpoint).copied() else {
            return;
        };
        self.watches.insert(outpoint, Watch { subject, spender: new });
        match subject {
            Subject::Baton(lane) => self.see_baton_spend(lane, old, new),
            Subject::Deposit if new.is_none() => self.queue_deposit(outpoint),
            Subject::OverdueLot(id) if let Some(by) = new => self.see_unsweep(id, by.txid),
            _ => {}
        }
    }

    /// Settles the buried spend of a watched output. Settling a transaction removes the watches on
    /// its other inputs, so each transaction is settled once.
    fn bury_spend(&mut self, outpoint: OutPoint, spend: &Spend, facts: &Facts) {
        let (by, spent) = (spend.by, &spend.outpoints);
        let Some(watch) = self.watches.remove(&outpoint) else { return };
        match watch.subject {
            Subject::Deposit => self.bury_deposit_spend(outpoint, spend),
            Subject::Lot(lot) => self.bury_lot_spend(lot, by, spent),
            Subject::TakeConnector(lot) => {
                self.bury_take_connector_spend((lot, outpoint), by, spent)
            }
            // A Release is settled by its receipts, and a Challenge by its Take connector.
            Subject::ReleaseConnector(_) => {}
            Subject::Baton(lane) => {
                if !self.bury_commitment(lane, (outpoint, by.txid), &facts.unapproved_commitments) {
                    self.bury_baton_spend(lane, outpoint, by)
                }
            }
            Subject::Receipt(operator) => self.bury_receipt_spend(operator, outpoint, by),
            Subject::EscapeOutput => self.bury_escape_output_spend(outpoint, by),
            Subject::OverdueLot(id) => self.bury_unsweep(id),
            Subject::StrandedTakeConnector(operator) => self.forget_stake(operator, outpoint),
            Subject::FalseReleaseConnector(operator) => {
                self.bury_false_release_connector_spend(operator, by)
            }
        }
    }

    pub(crate) fn raise(&mut self, outpoint: OutPoint, alarm: Alarm) {
        self.alarms.insert(outpoint, alarm.clone());
        self.emit(BridgeEvent::Alarm(alarm));
    }

    pub(crate) fn report_fee_rate(
        &mut self,
        by: SequencerIndex,
        fee_rate: FeeRate,
    ) -> Result<(), BridgeRefusal> {
        let most = scale(self.params().normal_fee_rate, FEE_PERCENT_MAX);
        let done = self.keelchain.update(&(), |keelchain| {
            *keelchain.fee_reports.get_mut(usize::from(by.0))? =
                fee_rate.min(most).max(FeeRate::BROADCAST_MIN);
            let mut sorted = keelchain.fee_reports.clone();
            sorted.sort_unstable();
            keelchain.fee_rate = sorted[sorted.len() / 2];
            Some(())
        });
        done.flatten().ok_or(BridgeRefusal::NotASequencer)
    }
}
