//! What escape batches may pay miners. See `journal/harbour-fees.md`.
//!
//! An escape batch's withdrawal fees go into the lane's baton, which pays the miner for the
//! announcement and the payout. Together those two may cost the users' fees, plus what the baton
//! holds above its *floor*: half of a full baton. So however small the batches and however high the
//! going rate, the baton ends up no lower. The exception is the minimum relay fee, which is paid
//! even if a reorg has left a batch a smaller baton than it was cut for.
//!
//! If fees rise past what a batch can pay, the next batch is cut behind it, and also pays for the
//! first one's Void.

use bitcoin::{Amount, FeeRate};
use params::{DUST_VALUE, fee_at, scale};
use tx_graph::Void;

use super::{lanes::Unmined, reclaims::FIRST_FEE_PERCENT, rows::ESCAPE_LANE};
use crate::State;
use crate::bridge::{Batch, Lane, Payer};

/// The baton's floor is at most a full baton divided by this. It pays for an announcement, which
/// is mined before the users' fees reach the baton.
const FULL_PER_RESERVE: u64 = 2;
/// A batch that only joins escape outputs has no users' fees, and may cost the baton divided by this.
/// So joins at high fees always leave enough for more at lower ones.
const BATON_PER_JOIN: u64 = 4;
/// The baton may dip below its floor by the floor divided by this, until the users' fees repay it.
const RESERVE_PER_LOAN: u64 = 2;

/// The fees of the escape lane's transactions at one rate.
#[derive(Clone, Copy)]
struct Prices {
    rate: FeeRate,
    announcement_vbytes: u64,
    void_vbytes: u64,
}

impl Prices {
    fn announcement(self) -> Amount {
        fee_at(self.rate, self.announcement_vbytes)
    }

    fn void(self) -> Amount {
        fee_at(self.rate, self.void_vbytes)
    }

    /// An upper bound on an escape payout's fee. The baton and each escape output count as a whole
    /// Void: a sealed input and one output. Dust is added because the change may need rounding up.
    fn payout(self, inputs: usize, user_bytes: usize) -> Amount {
        fee_at(self.rate, self.void_vbytes * (1 + inputs as u64) + user_bytes as u64) + DUST_VALUE
    }
}

impl State {
    /// The highest fee of an escape payout that spends `baton`.
    pub(super) fn escape_fee_max(&self, baton: Amount, batch: &Batch) -> Amount {
        self.spare(baton, batch.fees).checked_sub(DUST_VALUE).unwrap_or_default()
    }

    /// The highest fee of the announcement or the Void that spends `baton`. Each unmined batch can
    /// spare some amount for all the transactions that it waits for. This is the largest share of
    /// that, in proportion to cost, that the baton can lend.
    pub(super) fn lent_fee_max(&self, baton: Amount, unmined: &Unmined) -> Amount {
        let share = |count: usize| {
            let costs = self.costs(FIRST_FEE_PERCENT, &unmined[..count])?;
            let spare = self.spare(baton, unmined[count - 1].1.fees);
            let [next, all, spare] =
                [costs[0], costs.iter().copied().sum(), spare].map(|it| u128::from(it.to_sat()));
            let share = u64::try_from((spare * next).checked_div(all)?).ok()?;
            (costs.len() > 1).then_some(Amount::from_sat(share))
        };
        let most = (1..=unmined.len()).filter_map(share).max();
        most.unwrap_or_default().min(loan_max(baton, self.escape_floor()))
    }

    /// Whether the last of these batches can't pay the going rate for its own transactions and for
    /// voiding the batches ahead of it.
    pub(super) fn is_priced_out(&self, baton: Amount, unmined: &Unmined) -> bool {
        let costs = self.costs(100, unmined).zip(unmined.last());
        costs.is_some_and(|(costs, (_, last))| {
            self.spare(baton, last.fees) < costs.into_iter().sum()
        })
    }

    /// A test of whether the lane's next batch could pay the going rate, given its users' fees and
    /// the size of their outputs. Returns nothing if no batch can be cut now, as when an unmined
    /// one can still pay its way.
    pub(super) fn escape_fee_test(
        &self,
        lane: &Lane,
        inputs: usize,
    ) -> Option<impl Fn(Amount, usize) -> bool> {
        let (prices, unmined) = (self.prices(FIRST_FEE_PERCENT)?, self.unmined_batches(lane));
        let (baton, floor) = match unmined.first() {
            None => (self.last_baton(lane)?.value, self.fresh_escape_floor()?),
            Some((first, _)) => {
                let baton = self.baton_for(*first)?.value;
                self.is_priced_out(baton, &unmined).then_some((baton, self.escape_floor()))?
            }
        };
        let lent =
            self.voiding_costs(prices, &unmined).chain([prices.announcement()]).sum::<Amount>();
        (lent <= loan_max(baton, floor)).then_some(move |user_fees, user_bytes| {
            floor + lent + prices.payout(inputs, user_bytes) <= baton + user_fees
        })
    }

    /// How many escape outputs an announced batch's payout could spend, up to `most`, at the going
    /// rate.
    pub(super) fn escape_inputs_paid_for(&self, batch: &Batch, most: usize) -> Option<usize> {
        let (prices, user_bytes) = (self.prices(FIRST_FEE_PERCENT)?, self.user_bytes(batch));
        let spare = self.spare(self.lanes.get(&batch.lane)?.baton.value, batch.fees);
        (1..=most).rfind(|inputs| prices.payout(*inputs, user_bytes) <= spare)
    }

    /// Records the baton's floor. Call this before a batch is cut. A batch cut behind an unmined
    /// one keeps the earlier floor, and so repays what that one borrowed.
    pub(super) fn note_escape_floor(&mut self) {
        if let Some(floor) = self.fresh_escape_floor() {
            self.escape_floor.insert((), floor);
        }
    }

    /// The baton's floor for a batch that joins this many escape outputs, if the lane is free and
    /// its baton can pay the going rate for that.
    pub(super) fn joining_floor(&self, inputs: usize) -> Option<Amount> {
        let baton = self.last_baton(self.lanes.get(&ESCAPE_LANE)?)?;
        let floor = baton.value - baton.value / BATON_PER_JOIN;
        (floor + self.prices(FIRST_FEE_PERCENT)?.payout(inputs, 0) <= baton.value).then_some(floor)
    }

    pub(super) fn user_bytes(&self, batch: &Batch) -> usize {
        let rows = batch.withdrawals.iter().filter_map(|id| self.withdrawals.get(id));
        rows.map(|it| it.output().size()).sum()
    }

    fn fresh_escape_floor(&self) -> Option<Amount> {
        let baton = self.last_baton(self.lanes.get(&ESCAPE_LANE)?)?;
        Some(baton.value.min(self.settings().baton_value / FULL_PER_RESERVE))
    }

    fn escape_floor(&self) -> Amount {
        self.escape_floor.get(&()).copied().unwrap_or_default()
    }

    fn spare(&self, baton: Amount, user_fees: Amount) -> Amount {
        (baton + user_fees).checked_sub(self.escape_floor()).unwrap_or_default()
    }

    fn prices(&self, percent: u64) -> Option<Prices> {
        let lane = self.lanes.get(&ESCAPE_LANE)?;
        let context = self.context(lane.roster).ok()?;
        let void = Void { baton: lane.baton, fee_rate: FeeRate::ZERO };
        let announcement = void.announcing((&[], Amount::ZERO), context, context).ok()?;
        Some(Prices {
            rate: scale(self.keelchain().fee_rate, percent),
            announcement_vbytes: announcement.vbytes(),
            void_vbytes: void.draft(context).ok()?.vbytes(),
        })
    }

    /// The fee of each transaction that it takes to void all of these batches but the last, and to pay that.
    fn costs(&self, percent: u64, unmined: &Unmined) -> Option<Vec<Amount>> {
        let (prices, ((_, last), earlier)) = (self.prices(percent)?, unmined.split_last()?);
        let (announcement, inputs) = match last.escape_outputs.len() {
            0 if last.awaits_announcement() => {
                (Some(prices.announcement()), self.escape_output_to_come().1)
            }
            0 => return None,
            inputs => (None, inputs),
        };
        let payout = prices.payout(inputs.max(1), self.user_bytes(last));
        Some(self.voiding_costs(prices, earlier).chain(announcement).chain([payout]).collect())
    }

    /// The fee of each transaction that it takes to void these batches. A batch is voided only
    /// after its announcement, which may have been sealed already. The Void must also outbid the
    /// batch's highest-paying payout.
    fn voiding_costs(&self, prices: Prices, unmined: &Unmined) -> impl Iterator<Item = Amount> {
        unmined.iter().flat_map(move |(id, batch)| {
            let payouts = self.attempts_at(*id).filter_map(|(_, attempt)| match attempt.payer {
                Payer::EscapeOutput(baton, _) => {
                    (baton.value + batch.fees).checked_sub(attempt.next_baton.value)
                }
                _ => None,
            });
            let void = prices.void() + payouts.max().unwrap_or_default();
            batch.awaits_announcement().then(|| prices.announcement()).into_iter().chain([void])
        })
    }
}

/// The most that a baton may pay before the users' fees repay it: all that is above its floor, and
/// part of the rest.
fn loan_max(baton: Amount, floor: Amount) -> Amount {
    let reserve = floor.min(baton);
    baton - reserve + reserve / RESERVE_PER_LOAN
}
