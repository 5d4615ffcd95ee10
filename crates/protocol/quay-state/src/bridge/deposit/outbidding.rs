//! Replacing a stuck Sweep with a smaller one.
//!
//! RBF asks a replacement for the whole fee of what it evicts, however small it is itself. When fees
//! rise, a Sweep's least deposits reach their caps, and no usual rate on the others adds
//! up to that. So the largest deposits pay it, as far as it is a small part of them, and
//! within their own caps.

use std::{cmp::Reverse, collections::BTreeSet};

use bitcoin::{Amount, FeeRate};
use params::fee_at;
use tx_graph::{Sweep, SweptDeposit};

use super::pooling::Pool;
use crate::State;
use crate::bridge::{Signers, SweepPlan};

/// A deposit pays at most its value divided by this, for each of its confirmations. So one for which
/// the price is high first waits for fees to fall.
const VALUE_PER_FEE_A_BLOCK: u64 = 400;
/// The share stops growing here, at a tenth.
const CONFIRMATIONS_MAX: u32 = 40;

impl State {
    /// The part of `pool` that can replace its stuck Sweep, at the rate that does. Nothing if the
    /// pool's own rate is enough, or if no part can.
    pub(super) fn outbidding(&self, signers: &Signers, pool: &Pool) -> Option<Pool> {
        let fee_rate = pool.fee_rate.filter(|_| pool.migration.is_none())?;
        let stuck_fee = self.stuck_fee(&pool.deposits)?;
        // More lots or inputs than these only add to what the rate pays.
        let price_of = |deposits: &[SweptDeposit]| {
            let vbytes = self.sweep_vbytes(&Sweep {
                plan: 0,
                day: 0,
                roster: signers.roster,
                deposits: deposits.to_vec(),
                escape_outputs: Vec::new(),
                lots: vec![pool.value],
                migrated: None,
            })?;
            let price = stuck_fee + fee_at(FeeRate::BROADCAST_MIN, vbytes);
            Some((price, FeeRate::from_sat_per_vb(price.to_sat().div_ceil(vbytes))?))
        };
        let (price, _) = price_of(&pool.deposits).filter(|(_, needed)| *needed > fee_rate)?;
        let mut limits = Vec::from_iter(pool.deposits.iter().map(|it| self.outbidding_max(it)));
        limits.sort_unstable_by_key(|limit| Reverse(*limit));
        let (_, least) =
            (1..).zip(limits).filter(|(count, each)| *each * *count >= price).last()?;
        let payers = pool.deposits.iter().filter(|it| self.outbidding_max(it) >= least);
        let deposits = Vec::from_iter(payers.copied());
        let value = deposits.iter().map(|it| it.coin.value).sum();
        let fee_rate = Some(price_of(&deposits)?.1.max(fee_rate));
        Some(Pool { deposits, fee_rate, value, ..Pool::default() })
    }

    fn outbidding_max(&self, deposit: &SweptDeposit) -> Amount {
        let mined = self.deposits.get(&deposit.coin.outpoint).and_then(|it| it.mined);
        let confirmations = mined.map_or(0, |at| at.depth_at(self.tip()).min(CONFIRMATIONS_MAX));
        let share = deposit.coin.value / VALUE_PER_FEE_A_BLOCK * u64::from(confirmations);
        share.min(deposit.fee_max())
    }

    /// The highest fee of any Sweep of these deposits that may be in the mempool, and pays too
    /// little to be mined. One that a reorg has left without a deposit is likely to be gone, so it
    /// counts only once a Sweep that paid enough has been kept out.
    fn stuck_fee(&self, deposits: &[SweptDeposit]) -> Option<Amount> {
        let rows = deposits.iter().filter_map(|it| self.deposits.get(&it.coin.outpoint));
        let earlier = BTreeSet::from_iter(rows.flat_map(|it| &it.plans));
        let earlier = Vec::from_iter(earlier.into_iter().filter_map(|id| self.plans.get(id)));
        let pays_enough = |plan: &SweepPlan| plan.fee_rate >= self.keelchain().fee_rate;
        let is_kept_out = earlier.last().is_some_and(|plan| pays_enough(plan));
        let may_be_spent = |SweptDeposit { coin, .. }: &SweptDeposit| {
            let is_mined = self.deposits.get(&coin.outpoint).is_some_and(|it| it.mined.is_some());
            (is_mined || is_kept_out) && self.spender(&coin.outpoint).is_none()
        };
        let stuck = earlier.iter().filter(|plan| {
            !pays_enough(plan)
                && plan.sweep.deposits.len() > deposits.len()
                && plan.sweep.deposits.iter().all(may_be_spent)
        });
        stuck.map(|plan| plan.fee_each * plan.sweep.deposits.len() as u64).max()
    }
}
