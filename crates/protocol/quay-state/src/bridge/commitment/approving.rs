//! When Quay approves a commitment, and at what fee.
//!
//! A lane has one unmined commitment at a time, so a busy bridge mines one in each Keelchain block, and
//! an idle bridge none. Members' duties and Keelchain's blocks are not activity: a commitment would
//! otherwise cause the next.

use bitcoin::{Amount, FeeRate};
use params::{fee_at, scale};
use tx_graph::{Coin, QuayCommitment};

use super::rows::next_baton;
use crate::bridge::{BridgeEvent, Commitment, Committing, LaneId, Step, Subject};
use crate::{Event, State};

/// A commitment bids this share of the going rate, which is more than a Sweep's first bid.
const GOING_PERCENT: u64 = 150;
/// It bids this share of the rate of the dearest Sweep that is being signed, if that is more.
const SWEEP_PERCENT: u64 = 110;
/// An unmined commitment is replaced once it pays less than this share of what a new one would.
const STALE_PERCENT: u64 = 80;
/// A commitment's fee is at most its baton divided by this.
const BATON_PER_FEE: u64 = 4;
/// How often deposits may have a commitment replaced in one Keelchain block. Each replacement raises the
/// fee, and a stranger can cause one by opening the address of a deposit late.
const URGENT_DEPOSITS_MAX: u8 = 8;
/// The most rivals for one baton. Any of them may be mined, so none can be forgotten.
const RIVALS_MAX: usize = 256;

impl Step<'_> {
    /// Approves the commitments that are due as a block ends.
    pub(crate) fn commit(&mut self, new_tip: bool, has_users_request: bool) {
        if !self.has_a_lane_to_spare() {
            return;
        }
        let before = self.committing.get(&()).cloned();
        // With no row, all of Quay's past is still to be committed to.
        let first = || Committing { wanted: self.slot.height, ..Committing::default() };
        let mut row = before.clone().unwrap_or_else(first);
        if new_tip {
            row.urgent_deposits = 0;
        }
        self.note_activity(&mut row, has_users_request);
        let committed = self.committed_height();
        if row.wanted > committed
            && let Some((lane, progress)) = self.lane_for_commitment()
            && (progress.unmined.is_none() || new_tip || row.urgent > committed)
        {
            let baton = progress.baton;
            self.approve_commitment(lane, baton);
        }
        if new_tip {
            for (lane, baton) in self.underpaying_commitments() {
                self.approve_commitment(lane, baton);
            }
        }
        row.is_blocked = (new_tip || row.is_blocked) && row.wanted > self.committed_height();
        if before.as_ref() != Some(&row) {
            self.committing.insert((), row);
        }
    }

    fn note_activity(&self, row: &mut Committing, has_users_request: bool) {
        let height = self.slot.height;
        for event in self.events.iter() {
            match event {
                Event::Bridge(BridgeEvent::Minted { .. }) => row.wanted = height,
                Event::Bridge(BridgeEvent::DepositSeen { value, .. })
                    if *value >= self.settings().deposit_min =>
                {
                    (row.wanted, row.deposit_listed) = (height, height);
                }
                _ => {}
            }
        }
        if has_users_request {
            row.wanted = height;
        }
        // A state notices a Sweep only if it lists the Sweep's deposits.
        if row.deposit_listed > row.urgent
            && row.urgent_deposits < URGENT_DEPOSITS_MAX
            && self.signing_plans().next().is_some()
        {
            (row.urgent, row.urgent_deposits) = (row.deposit_listed, row.urgent_deposits + 1);
        }
        if row.restarted.len() > self.cheats_max() {
            (row.wanted, row.urgent) = (height, height);
            row.restarted.clear();
        }
    }

    /// Approves a commitment to this block's parent, unless `baton` can't pay to replace its rivals.
    fn approve_commitment(&mut self, lane: LaneId, baton: Coin) -> Option<()> {
        let context = self.context(self.lanes.get(&lane)?.roster).ok()?;
        let says = QuayCommitment {
            height: self.slot.height.0.saturating_sub(1),
            digest: self.slot.parent.0,
            next_baton_value: baton.value,
        };
        let fee = self.commitment_fee(baton, says.draft(baton, context).ok()?.vbytes())?;
        let says = QuayCommitment { next_baton_value: baton.value - fee, ..says };
        let txid = says.draft(baton, context).ok()?.txid();
        self.commitments.insert((baton.outpoint, txid), Commitment { lane, baton, says });
        self.watch(next_baton(txid, &says).outpoint, Subject::Baton(lane));
        Some(())
    }
}

impl State {
    /// The fee of a new commitment of `vbytes` that spends `baton`. It must pay for all that it
    /// replaces, which after a reorg may be a chain of commitments, and for its own relay.
    fn commitment_fee(&self, baton: Coin, vbytes: u64) -> Option<Amount> {
        (self.commitments_on(baton.outpoint).count() < RIVALS_MAX).then_some(())?;
        let rivals = self.commitments_from(baton.outpoint);
        let left = rivals.iter().filter_map(|key| self.commitments.get(key));
        let left = left.map(|row| row.says.next_baton_value).fold(baton.value, Amount::min);
        let least = baton.value - left + fee_at(FeeRate::BROADCAST_MIN, vbytes);
        let most = baton.value / BATON_PER_FEE;
        (least <= most).then(|| fee_at(self.commitment_rate(), vbytes).clamp(least, most))
    }

    fn commitment_rate(&self) -> FeeRate {
        let plans = self.signing_plans().filter_map(|id| self.plans.get(&id));
        let rates = plans.map(|plan| scale(plan.fee_rate, SWEEP_PERCENT));
        rates.fold(scale(self.keelchain().fee_rate, GOING_PERCENT), FeeRate::max)
    }

    /// The lanes whose unmined commitment the market has left behind, each with the baton that it spends.
    fn underpaying_commitments(&self) -> Vec<(LaneId, Coin)> {
        let stale = self.lent_lanes().filter_map(|(lane, progress)| {
            let (txid, row) = progress.unmined?;
            let draft = self.approved_commitment(row.baton.outpoint, txid).ok()?;
            let least = fee_at(scale(self.commitment_rate(), STALE_PERCENT), draft.vbytes());
            (draft.fee() < least).then_some((lane, row.baton))
        });
        stale.collect()
    }
}
