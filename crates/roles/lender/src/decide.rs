//! Which deposits to advance.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Amount, OutPoint};
use params::{KeelHeight, fee_at};
use quay_state::bridge::{ADVANCES_MAX, AdvanceOffer, DepositStatus};
use quay_state::{AccountId, State};
use serde::{Deserialize, Serialize};

/// A deposit is advanced ahead of its Sweep only if its fee cap would pay this many times normal fees.
/// Otherwise a lasting spike leaves it unswept, and its owner keeps both the advance and the Refund.
const SPIKE_TIMES: u64 = 100;
/// The size of a Sweep of one deposit, by its rescue leaf.
const LONE_SWEEP_VBYTES: u64 = 212;

/// How much a lender risks.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    /// The most that all lenders together may have advanced on one block's deposits, by its first
    /// confirmation, its second, and so on. The last holds until the block is buried.
    ///
    /// It has no default, because a reorg can cost the lender all of these added up.
    pub limits_coins: Vec<u32>,
    /// It goes on lending in spite of losses on advances made up to this Keelchain block.
    ///
    /// The lender then earns fees again, a gain that wasn't measured. It is 0 by default so that
    /// whoever caused one loss can't repeat it. Set it to the block that the alarm names, once the
    /// loss is understood. See `journal/advances.md`.
    #[serde(default)]
    pub losses_accepted_until: KeelHeight,
}

impl Policy {
    /// The limits that `config/lender.toml` suggests. With a block reward of 3.125 coins, they deter a
    /// miner that has a tenth of the hash rate.
    pub fn suggested() -> Self {
        Self { limits_coins: vec![10, 30, 90, 270, 810], losses_accepted_until: KeelHeight(0) }
    }
}

/// A lender's decisions.
#[derive(Debug, Clone)]
pub struct Lender {
    /// The account that holds its coins.
    pub account: AccountId,
    /// How much it risks.
    pub policy: Policy,
}

impl Lender {
    /// What to offer now, if its [`crate::Position`] is sound. An offer is to be sent only while the
    /// lender's own Keelchain node has the tip that it names, and its Sweep in the mempool or a block,
    /// and [`Self::may_offer`] holds.
    /// It offers nothing until Quay has all the facts of its tip, since the rest may show a loss.
    pub fn offers(&self, state: &State) -> Vec<AdvanceOffer> {
        if state.has_partial_facts() {
            return Vec::new();
        }
        let mut offers = BTreeMap::<_, Vec<AdvanceOffer>>::new();
        let mut balance = state.balance(&self.account);
        for outpoint in self.within_limits(state) {
            let Ok(quote) = state.advance_quote(&outpoint) else { continue };
            let Some(row) = state.deposits.get(&outpoint) else { continue };
            // What it would earn must cover the offer's own fee.
            if row.value < quote.paid + quote.plan.fee_each + state.rules().fee {
                continue;
            }
            let Some(left) = balance.checked_sub(quote.paid + state.rules().fee) else { break };
            balance = left;
            let alike = offers.entry((quote.mined, quote.plan.txid)).or_default();
            match alike.last_mut().filter(|offer| offer.deposits.len() < ADVANCES_MAX) {
                Some(offer) => offer.deposits.push(outpoint),
                None => alike.push(AdvanceOffer {
                    tip: state.keelchain().tip.hash,
                    sweep: quote.plan.txid,
                    sweep_fee_each: quote.plan.fee_each,
                    limit: self.limit(state, &outpoint, quote.mined),
                    deposits: vec![outpoint],
                }),
            }
        }
        offers.into_values().flatten().collect()
    }

    /// Whether offers made from `state` are worth sending, if its own Keelchain node is at `own_tip`.
    /// After a rogue seal Quay refuses each, and keeps its fee. After a stall, a deposit that Quay
    /// takes for new may be about to be refunded.
    pub fn may_offer(state: &State, own_tip: KeelHeight) -> bool {
        let lag_blocks = own_tip.0.saturating_sub(state.keelchain().tip.height.0);
        !state.has_rogue_seal() && lag_blocks <= state.params().burial_blocks.into()
    }

    /// The deposits that fit in their blocks' limits, smallest first, which serves the most users
    /// for the risk. A deposit whose Sweep is still being signed keeps its place, or the first
    /// Sweep to be ready would use up its block's limit.
    fn within_limits(&self, state: &State) -> Vec<OutPoint> {
        let mut totals = BTreeMap::new();
        let fits = |&(value, outpoint, block): &(Amount, OutPoint, KeelHeight)| {
            let total = totals.entry(block).or_insert_with(|| state.advanced_on(block));
            let more =
                total.checked_add(value).filter(|it| *it <= self.limit(state, &outpoint, block));
            more.inspect(|more| *total = *more).is_some()
        };
        wanting(state).into_iter().filter(fits).map(|(_, outpoint, _)| outpoint).collect()
    }

    /// The limit that applies to a deposit, by its confirmations. Until its Sweep is mined a
    /// deposit could still be refunded, however deep it is. So it counts as at most one block
    /// deeper than its Sweep, which is its true depth unless the Sweep was late.
    ///
    /// With the veto on, a few operators can refuse to sign another Sweep. A reorg that removes
    /// this one could then lose the advance, so the deposit counts as only as deep as its Sweep.
    fn limit(&self, state: &State, deposit: &OutPoint, block: KeelHeight) -> Amount {
        let swept = state.spender(deposit).map_or(0, |by| by.height.depth_at(state.tip()));
        let deepest = swept + u32::from(!state.params().veto_is_on());
        self.limit_at(state, block.depth_at(state.tip()).min(deepest))
    }

    /// The most that may be advanced on a block with this many confirmations. A buried block has no
    /// limit, since no reorg that the bridge is built for can remove it.
    pub(crate) fn limit_at(&self, state: &State, confirmations: u32) -> Amount {
        if confirmations >= state.params().burial_blocks.into() {
            return Amount::MAX_MONEY;
        }
        let limit = self.policy.limits_coins.iter().take(confirmations as usize).next_back();
        Amount::from_int_btc(limit.copied().unwrap_or_default().into())
    }
}

/// The value, outpoint and block of each planned deposit that waits for an advance.
fn wanting(state: &State) -> BTreeSet<(Amount, OutPoint, KeelHeight)> {
    let is_recent =
        |at: KeelHeight| at.depth_at(state.tip()) <= state.params().burial_blocks.into();
    let plans = state.plans.iter();
    let live = plans.filter(|(id, plan)| is_recent(plan.ordered) || state.open_plans.contains(id));
    let spike_fee = fee_at(state.params().normal_fee_rate, LONE_SWEEP_VBYTES) * SPIKE_TIMES;
    let want = |outpoint| {
        let row = state.deposits.get(&outpoint)?;
        if row.terms.fee_cap.fee_max(row.value) < spike_fee && state.spender(&outpoint).is_none() {
            return None;
        }
        let is_waiting = row.fast && row.advance.is_none() && row.status == DepositStatus::Waiting;
        let mined = row.mined.filter(|it| is_waiting && state.is_far_from_refund(&outpoint, *it));
        Some((row.value, outpoint, mined?))
    };
    live.flat_map(|(_, plan)| &plan.sweep.deposits)
        .filter_map(|it| want(it.coin.outpoint))
        .collect()
}
