//! What a harbour batch may pay miners.
//!
//! Its users' fees go into its lane's baton, which pays for the announcement and the payout. Together
//! those may cost the users' fees and what the baton holds over half of a full one. So however small
//! the batches and however high the going rate, they never take the baton below that half,
//! but by the least that is relayed, if a reorg has left a batch a smaller baton than it was cut for.

use bitcoin::{Amount, FeeRate};
use graph::Void;
use params::{DUST_VALUE, fee_at, scale};

use super::{Batch, Lane, reclaims::FIRST_FEE_PERCENT};
use crate::State;

/// The baton keeps this share of a full one, to pay for an announcement before its users' fees come.
const FULL_PER_RESERVE: u64 = 2;
/// An announcement is about a third of the bytes of the smallest batch.
const FEES_PER_ANNOUNCEMENT: u64 = 3;

impl State {
    /// The highest fee of an announcement that spends `baton`.
    pub(super) fn announcement_fee_max(&self, baton: Amount, user_fees: Amount) -> Amount {
        ((self.over_reserve(baton) + user_fees) / FEES_PER_ANNOUNCEMENT).min(baton / 2)
    }

    /// The highest fee of a harbour payout that spends `baton`, which may also have to round up dust.
    pub(super) fn harbour_fee_max(&self, baton: Amount, user_fees: Amount) -> Amount {
        let left = self.over_reserve(baton) + user_fees - user_fees / FEES_PER_ANNOUNCEMENT;
        left.checked_sub(DUST_VALUE).unwrap_or_default()
    }

    /// Whether the lane's next batch could pay the going rate for both, given its users' fees and the
    /// size of their outputs. There is no next batch while an earlier one is unmined.
    pub(super) fn harbour_fee_test(
        &self,
        lane: &Lane,
        inputs: usize,
    ) -> Option<impl Fn(Amount, usize) -> bool> {
        let (baton, context) = (self.last_baton(lane)?, self.context(lane.roster).ok()?);
        let void = Void { baton, fee_rate: FeeRate::ZERO };
        let announcement = void.announcing((&[], Amount::ZERO), context, context).ok()?.vbytes();
        // Like a Void, each sealed input comes with one output at most.
        let frame = void.draft(context).ok()?.vbytes() * (1 + inputs as u64);
        let rate = scale(self.keelchain().fee_rate, FIRST_FEE_PERCENT);
        Some(move |user_fees, user_bytes: usize| {
            let first = self.announcement_fee_max(baton.value, user_fees);
            let second = self.harbour_fee_max(baton.value - first, user_fees);
            fee_at(rate, announcement) <= first && fee_at(rate, frame + user_bytes as u64) <= second
        })
    }

    /// How many harbour outputs an announced batch's payout could spend, and still pay the going rate.
    pub(super) fn harbour_inputs_paid_for(
        &self,
        batch: &Batch,
        user_bytes: usize,
    ) -> Option<usize> {
        let (baton, context) =
            (self.lanes.get(&batch.lane)?.baton, self.context(batch.roster).ok()?);
        let each = Void { baton, fee_rate: FeeRate::ZERO }.draft(context).ok()?.vbytes();
        let rate = scale(self.keelchain().fee_rate, FIRST_FEE_PERCENT);
        let most = self.harbour_fee_max(baton.value, batch.fees);
        let left = most.checked_sub(fee_at(rate, each + user_bytes as u64))?;
        usize::try_from(left.to_sat().checked_div(fee_at(rate, each).to_sat())?).ok()
    }

    fn over_reserve(&self, baton: Amount) -> Amount {
        baton.checked_sub(self.settings().baton_value / FULL_PER_RESERVE).unwrap_or_default()
    }
}
