//! How long a new withdrawal would wait, for quotes. No rule of Quay's reads this.
//!
//! The wait is the longer of two: for the lanes, and for operators' coins. The second is found by
//! playing the coming blocks. Each operator pays what it can afford, nearest deadline first, and is
//! repaid in whole lots. Withdrawals that are yet to be asked for are left out. `journal/quotes.md`
//! compares the result with real waits.

use std::{cell::LazyCell, collections::BTreeMap};

use bitcoin::{Amount, Script};
use params::{KeelHeight, Params};
use serde::{Deserialize, Serialize};
use tx_graph::OperatorId;

use super::{floats::TAKE_TO_PAYOUT_BLOCKS, liquidity::sum};
use crate::State;
use crate::bridge::{Float, Hold, LotStatus, Payer, settings::PARTS_MAX};

/// A forecast looks two weeks ahead, and gives this for any longer wait.
pub const FORECAST_BLOCKS_MAX: u32 = 2_016;
/// A queue's withdrawals are taken to be like this many at its front.
const SAMPLED_MAX: usize = 256;
/// Only a script's length matters to the lanes.
const LARGEST_SCRIPT: [u8; 34] = [0; 34];
const DEADLINE_BLOCKS: u32 = Params::PAYOUT_BLOCKS as u32;

/// What a user would withdraw, in one request or several.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// What the payees would get in all.
    pub amount: Amount,
    /// How many payments that is, which are taken to be of one size.
    pub parts: u64,
    /// Whether they would go ahead of withdrawals that are late or have no deadline.
    pub has_deadline: bool,
}

/// The Keelchain blocks until a [`Demand`]'s payouts are mined.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forecast {
    /// What arrives ahead of the rest, or all of it. If the rest is late, this is all that isn't.
    pub first_amount: Amount,
    /// The blocks until `first_amount` has been paid.
    pub first_blocks: u32,
    /// The blocks until all has been paid.
    pub last_blocks: u32,
    /// Whether operators have too few coins for Quay to promise the 2 hours. The waits are then those
    /// of a request with no deadline.
    pub lacks_coins: bool,
}

impl State {
    /// How long a withdrawal would wait if it were asked for now.
    pub fn forecast(&self, Demand { amount, parts, has_deadline }: Demand) -> Forecast {
        let amount =
            amount.clamp(Amount::ONE_SAT, self.settings().withdrawal_in(PARTS_MAX as usize));
        let script = Script::from_bytes(&LARGEST_SCRIPT);
        let stalled_blocks = self.stalled_blocks();
        let wait = |amount, for_coins: u32| {
            let ahead = self.waiting().blocks_ahead(self.settings(), script, amount);
            let for_lanes = stalled_blocks.max(1).saturating_add(ahead);
            for_lanes.max(for_coins).saturating_add(self.blocks_behind())
        };
        let parts = Alike::of(amount, parts.clamp(1, amount.to_sat()));
        let lacks_coins = !self.liquid().covers_parts(amount, parts.count);
        let has_deadline = has_deadline && !lacks_coins;
        let mut paid = self.play_payouts(parts, has_deadline);
        // One with no deadline is batched only with the next block, which puts off all that follows.
        if !has_deadline && paid[0].0 == 1 {
            paid.iter_mut().for_each(|(blocks, _)| *blocks = FORECAST_BLOCKS_MAX.min(*blocks + 1));
        }
        let (soonest, latest) = (paid[0].0, paid[paid.len() - 1].0);
        let is_late = latest > DEADLINE_BLOCKS;
        let first_until = if is_late { soonest.max(DEADLINE_BLOCKS) } else { soonest };
        let first = &paid[..paid.partition_point(|(blocks, _)| *blocks <= first_until)];
        let first_parts: u64 = first.iter().map(|(_, count)| count).sum();
        let first_amount = amount.min(parts.each * first_parts);
        let first_blocks = wait(first_amount, first[first.len() - 1].0);
        let last_blocks = wait(amount, latest);
        let first_amount = if first_blocks < last_blocks { first_amount } else { amount };
        Forecast { first_amount, first_blocks, last_blocks, lacks_coins }
    }

    /// How long withdrawals have waited with nothing paid, since they are likely to wait as long
    /// again. If no operator can afford any of them, that explains the wait, and it doesn't count.
    fn stalled_blocks(&self) -> u32 {
        let unpaid_blocks = self.delays().unpaid_blocks;
        if unpaid_blocks == 0 || !self.owes_a_payout() {
            return 0;
        }
        let richest = self.reported_floats().map(|(_, float)| float.coins).max();
        let (in_time, yielding) = self.unpaid();
        let smallest = in_time.iter().chain(&yielding).map(|waiting| waiting.each).min();
        let is_explained = richest.zip(smallest).is_some_and(|(coins, needed)| coins < needed);
        if is_explained { 0 } else { unpaid_blocks }
    }

    /// How many of `parts` operators' coins could pay after how many blocks, soonest first. If no
    /// operator has reported, nothing is known against the next block.
    fn play_payouts(&self, mut parts: Alike, has_deadline: bool) -> Vec<(u32, u64)> {
        let reported = self.reported_floats();
        let mut wallets = Vec::from_iter(reported.map(|(id, float)| Wallet::new(id, float)));
        if wallets.is_empty() {
            return vec![(1, parts.count)];
        }
        let (mut in_time, mut yielding) = self.unpaid();
        let mut takes = LazyCell::new(|| Takes::new(self));
        let (mut height, mut paid) = (self.tip() + 1u32, Vec::new());
        let mut funded = Vec::from_iter(0..wallets.len());
        while height.since(self.tip()) < FORECAST_BLOCKS_MAX {
            let (blocks, unpaid_parts) = (height.since(self.tip()), parts.count);
            for index in &funded {
                let wallet = &mut wallets[*index];
                in_time.iter_mut().for_each(|ahead| wallet.pay(ahead));
                if has_deadline && blocks <= DEADLINE_BLOCKS {
                    wallet.pay(&mut parts);
                }
                yielding.iter_mut().chain([&mut parts]).for_each(|other| wallet.pay(other));
            }
            paid.extend((parts.count < unpaid_parts).then(|| (blocks, unpaid_parts - parts.count)));
            if parts.count == 0 {
                return paid;
            }
            let takes = LazyCell::force_mut(&mut takes);
            for index in funded.drain(..) {
                if blocks == 1 {
                    takes.expect_earlier(index, &mut wallets[index]);
                }
                takes.claim(index, &mut wallets[index], height);
            }
            let Some((usable_at, repaid)) = takes.usable.pop_first() else { break };
            for (index, amount) in repaid {
                wallets[index].coins = sum([wallets[index].coins, amount]);
                funded.push(index);
            }
            height = usable_at;
        }
        paid.push((FORECAST_BLOCKS_MAX, parts.count));
        paid
    }

    /// The withdrawals that wait for operators' coins: those that can still be paid in time, and
    /// those that yield to them, being late or having no deadline.
    fn unpaid(&self) -> (Vec<Alike>, Vec<Alike>) {
        let (mut in_time, mut yielding) = (Vec::new(), Vec::new());
        for batch in self.unpaid_batches().filter(|batch| !batch.withdrawals.is_empty()) {
            let list =
                if self.has_a_deadline_to_meet(batch) { &mut in_time } else { &mut yielding };
            list.push(Alike::of(batch.amount, batch.withdrawals.len() as u64));
        }
        for (queue, list) in [(&self.queued, &mut in_time), (&self.standby, &mut yielding)] {
            let front = Vec::from_iter(queue.iter().take(SAMPLED_MAX).map(|(id, _)| *id));
            if !front.is_empty() {
                let sample = Alike::of(self.amount_and_fees(&front).0, front.len() as u64);
                list.push(Alike { count: queue.len() as u64, ..sample });
            }
        }
        (in_time, yielding)
    }
}

/// Withdrawals of about one size. Each needs a single operator that can afford it.
#[derive(Clone, Copy)]
struct Alike {
    each: Amount,
    count: u64,
}

impl Alike {
    fn of(total: Amount, count: u64) -> Self {
        Self { each: Amount::from_sat(total.to_sat().div_ceil(count).max(1)), count }
    }
}

/// One operator's coins, as the coming blocks are played.
struct Wallet<'a> {
    operator: OperatorId,
    float: &'a Float,
    coins: Amount,
    /// What it has fronted, and claimed no lot for.
    credit: Amount,
}

impl<'a> Wallet<'a> {
    fn new(operator: OperatorId, float: &'a Float) -> Self {
        Self { operator, float, coins: float.coins, credit: Amount::ZERO }
    }

    fn pay(&mut self, withdrawals: &mut Alike) {
        let count = withdrawals.count.min(self.coins.to_sat() / withdrawals.each.to_sat());
        withdrawals.count -= count;
        self.coins -= withdrawals.each * count;
        self.credit = sum([self.credit, withdrawals.each * count]);
    }
}

/// The Takes that will repay operators.
struct Takes<'a> {
    state: &'a State,
    /// The values of the lots that are left to claim, smallest first.
    free_lots: Vec<Amount>,
    /// For each block, the coins that can first fund a Payout in it, by their wallet's index.
    usable: BTreeMap<KeelHeight, BTreeMap<usize, Amount>>,
}

impl<'a> Takes<'a> {
    fn new(state: &'a State) -> Self {
        let vault = state.vault();
        let free_lots =
            vault.free_worth(Amount::ZERO..=Amount::MAX).map(|(_, lot)| lot.output.value);
        Self { state, free_lots: free_lots.collect(), usable: BTreeMap::new() }
    }

    /// Expects the Takes for what an operator fronted before the blocks that are played.
    fn expect_earlier(&mut self, index: usize, wallet: &mut Wallet) {
        let (state, operator) = (self.state, wallet.operator);
        let (next, burial_blocks) = (state.tip() + 1u32, state.params().burial_blocks);
        wallet.float.takes.iter().for_each(|(height, amount)| self.expect(index, *height, *amount));

        let receipts =
            state.receipts_of(operator).filter(|(_, row)| row.hold != Some(Hold::Frozen));
        let mut buried: Amount = receipts.map(|(_, row)| row.credit).sum();
        for (_, lot) in state.vault().claimed() {
            if let LotStatus::Reserved(held) = &lot.status
                && held.operator == operator
            {
                self.expect(index, state.expected_take(held, wallet.float), lot.output.value);
                buried = buried.checked_sub(lot.output.value).unwrap_or_default();
            }
        }
        let newest_buried = KeelHeight(next.0.saturating_sub(burial_blocks.into()));
        let mut fronted = BTreeMap::from([(newest_buried, buried)]);
        for (id, batch) in state.batches.iter() {
            let Some(mined) = batch.mined else { continue };
            let payer = state.attempts.get(&(*id, mined.txid)).map(|attempt| &attempt.payer);
            if matches!(payer, Some(Payer::Operator(by, _)) if *by == operator) {
                *fronted.entry(mined.height).or_default() += batch.escrow();
            }
        }
        let newest = std::mem::take(&mut wallet.credit);
        for (height, amount) in fronted {
            wallet.credit += amount;
            self.claim(index, wallet, height);
        }
        wallet.credit = sum([wallet.credit, newest]);
    }

    /// Spends the credit that a wallet has from Payouts up to `paid_at` on the largest lots that it
    /// covers. A receipt claims one lot at a time, and its change must be buried before the next.
    fn claim(&mut self, index: usize, wallet: &mut Wallet, paid_at: KeelHeight) {
        let (settings, mut nth) = (self.state.settings(), 0u64);
        let receipts = settings.part_count(wallet.credit).max(1);
        while let Some(place) =
            self.free_lots.partition_point(|value| *value <= wallet.credit).checked_sub(1)
        {
            let (value, burials) = (self.free_lots.remove(place), (nth / receipts) as u32);
            let blocks = u32::from(wallet.float.repayment_blocks)
                + burials * u32::from(settings.params.burial_blocks);
            self.expect(index, paid_at + blocks, value);
            (wallet.credit, nth) = (wallet.credit - value, nth + 1);
        }
    }

    /// Expects a Take in block `height`, or in the next if it is overdue.
    fn expect(&mut self, index: usize, height: KeelHeight, amount: Amount) {
        let (next, last) = (self.state.tip() + 1u32, self.state.tip() + FORECAST_BLOCKS_MAX);
        let usable =
            self.usable.entry(height.clamp(next, last) + TAKE_TO_PAYOUT_BLOCKS).or_default();
        let coins = usable.entry(index).or_default();
        *coins = sum([*coins, amount]);
    }
}
