//! Fee rates that rise with delay.

use std::collections::VecDeque;

use bitcoin::{Amount, FeeRate, OutPoint};
use params::{KeelHeight, Market, scale};
use tx_graph::Coin;

use super::{Mempool, Rival, Spending};

/// A bid is this percentage of the rate needed, so that a small drift doesn't force another.
const MARGIN_PERCENT: u64 = 110;
/// A replacement must add one unit a vbyte. The second covers rounding.
const REPLACEMENT_STEP: FeeRate = FeeRate::from_sat_per_vb_u32(2);

/// Up to this multiple of the normal rate, the going rate is paid without waiting for it to fall.
const BELIEVED_TIMES: u64 = 20;
/// Each block of waiting multiplies that limit by this, so six blocks reach any rate that
/// Challenges' stakes can cause.
const BELIEVED_STEP: u64 = 4;

/// A high mempool floor outlasts the next block, so it is paid at once, up to this multiple of the
/// normal rate. At that rate a fee-reserve coin still pays for a Merge.
const BELIEVED_FLOOR_TIMES: u64 = 200;

/// A transaction with no deadline pays a higher going rate once that has lasted this many blocks. A
/// reorg of five blocks refills the mempool for fewer, and stake outputs that wait so long are
/// still buried in time for the lots that need them.
const LASTING_BLOCKS: usize = 6;

/// How the rate that a transaction needs grows with each block that it waits.
#[derive(Debug, Clone, Copy)]
pub(super) struct Ladder {
    /// The blocks for which the going rate is enough. A transaction may miss one by bad timing.
    pub(super) calm_blocks: u32,
    /// Each later block multiplies the rate by this.
    pub(super) step_percent: u64,
    /// The most times that the rate is multiplied.
    pub(super) steps_max: u32,
}

/// For what has no deadline: up to about four times the going rate.
pub(super) const LEISURELY: Ladder = Ladder { calm_blocks: 2, step_percent: 125, steps_max: 6 };

impl Ladder {
    /// The least rate that is good enough after `waited_blocks`.
    pub(super) fn needed(self, going: FeeRate, waited_blocks: u32) -> FeeRate {
        let steps = waited_blocks.saturating_sub(self.calm_blocks).min(self.steps_max);
        (0..steps).fold(going, |rate, _| scale(rate, self.step_percent))
    }

    /// What to offer after `waited_blocks`.
    pub(super) fn bid(self, going: FeeRate, waited_blocks: u32) -> FeeRate {
        scale(self.needed(going, waited_blocks), MARGIN_PERCENT)
    }
}

/// Each block that passes a transaction over, after the calm ones, multiplies its rate by this. So
/// the fee of a payment for stake outputs nears its limit while they can still be buried in time
/// for the lots that need them.
const CLIMB_PERCENT: u64 = 300;

/// The rate that a transaction with no deadline needs once blocks pass it over although it pays the
/// going rate, as they do if the miner was bribed against its txid. The node's own view of that
/// bribe can't be relied on, so this goes by the blocks alone.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Climb {
    /// The last tip, if the transaction paid the going rate then.
    offered_at: Option<KeelHeight>,
    /// Whether it was in the mempool at the last look.
    was_seen: bool,
    missed_blocks: u32,
    rate: Option<FeeRate>,
}

impl Climb {
    /// Looks for the transaction by its `funding`. One that the node has lost with its mempool was
    /// not passed over. One that never shows may be: a bribe can have the node refuse it.
    pub(super) fn look(&mut self, mempool: &Mempool, funding: &[Coin]) {
        let is_seen = mempool.is_spending(funding);
        if std::mem::replace(&mut self.was_seen, is_seen) && !is_seen {
            self.excuse();
        }
    }

    /// Whether it was offered, and is yet to show.
    pub(super) fn is_missing(&self) -> bool {
        self.offered_at.is_some() && !self.was_seen
    }

    /// Doesn't count the last block.
    pub(super) fn excuse(&mut self) {
        self.offered_at = None;
    }

    /// The rate that a transaction needs, if it `pays` this and is still unmined at `tip`. It rises
    /// steeply to half of `most`, and then by the least step: a rate that stood still would leave a
    /// txid that one last bribe could hold up for good.
    pub(super) fn needed(
        &mut self,
        (tip, mempool): (KeelHeight, &Mempool),
        pays: FeeRate,
        most: FeeRate,
    ) -> FeeRate {
        let pays = self.rate.map_or(pays, |rate| rate.max(pays));
        if self.offered_at.is_some_and(|at| at < tip) {
            self.missed_blocks += 1;
            if self.missed_blocks > LEISURELY.calm_blocks {
                let steep = scale(pays, CLIMB_PERCENT).min(scale(most, 50));
                self.rate = Some(steep.max(replacing(pays)).min(most));
            }
        }
        self.offered_at = (pays >= mempool.fee_rate.max(mempool.floor)).then_some(tip);
        self.rate.unwrap_or(FeeRate::ZERO)
    }
}

/// The going rate, capped by how long the transaction has waited, so that a short spike is not
/// paid. One block full of Challenges puts the going rate at 36,000 times the normal rate, and the
/// block after may be empty.
pub(super) fn believed(Market { normal, floor, going }: Market, waited_blocks: u32) -> FeeRate {
    let times = BELIEVED_TIMES.saturating_mul(BELIEVED_STEP.saturating_pow(waited_blocks));
    let floor = floor.min(scale(normal, BELIEVED_FLOOR_TIMES * 100));
    going.min(scale(normal, times.saturating_mul(100)).max(floor))
}

/// The lowest going rate that was seen at each of the last few tips, oldest first.
#[derive(Debug, Default)]
pub(super) struct Lows(VecDeque<(KeelHeight, FeeRate)>);

impl Lows {
    /// Notes the going rate, and returns the rate that it has stayed at or over for [`LASTING_BLOCKS`].
    pub(super) fn note(&mut self, tip: KeelHeight, going: FeeRate) -> FeeRate {
        match self.0.back_mut() {
            Some((seen, low)) if *seen == tip => *low = going.min(*low),
            _ => self.0.push_back((tip, going)),
        }
        self.0.drain(..self.0.len().saturating_sub(LASTING_BLOCKS));
        self.lasting()
    }

    /// What [`Self::note`] last returned.
    pub(super) fn lasting(&self) -> FeeRate {
        let lowest = self.0.iter().map(|(_, low)| *low).min();
        lowest.filter(|_| self.0.len() == LASTING_BLOCKS).unwrap_or(FeeRate::ZERO)
    }
}

/// How long a transaction with a deadline has been left out of blocks.
///
/// If the node merely lost the transaction with its mempool, it was not outbid, so that block
/// doesn't count. The block does count if the floor evicted it, or if it is refused when sent
/// again.
#[derive(Debug, Clone, Copy)]
pub(super) struct Wait {
    since: KeelHeight,
    /// What to ask Keelchain about.
    pub(super) input: Option<OutPoint>,
    /// The tip at which it was last seen in the mempool, and the rate that it paid.
    seen: Option<(KeelHeight, FeeRate)>,
}

impl Wait {
    pub(super) fn since(since: KeelHeight) -> Self {
        Self { since, input: None, seen: None }
    }

    /// Looks for the transaction in the mempool by its `input`. That must be one which nobody else
    /// can spend, so that replacement cycling can't use it.
    pub(super) fn note(&mut self, tip: KeelHeight, mempool: &Mempool, input: OutPoint) {
        self.input = Some(input);
        match mempool.spendings.get(&input) {
            Some(Spending::Waiting(own)) => self.seen = Some((tip, own.mining_rate())),
            Some(Spending::Unspent) => {
                let lost = self.seen.take().filter(|(_, rate)| *rate >= mempool.floor);
                self.since = self.since + lost.map_or(0, |(at, _)| tip.since(at).min(1));
            }
            Some(Spending::Mined) | None => {}
        }
    }

    /// Whether it was looked for, and is yet to show.
    pub(super) fn is_missing(self) -> bool {
        self.input.is_some() && self.seen.is_none()
    }

    pub(super) fn blocks(self, tip: KeelHeight) -> u32 {
        tip.since(self.since)
    }
}

impl Mempool {
    /// Whether a waiting transaction spends any of these coins.
    pub(super) fn is_spending(&self, coins: &[Coin]) -> bool {
        coins
            .iter()
            .any(|it| matches!(self.spendings.get(&it.outpoint), Some(Spending::Waiting(_))))
    }
}

impl Rival {
    /// The rate at which a miner would take it: with its ancestors, or with its descendants if that
    /// is higher. A reorg can give it ancestors that are larger than it and its descendants
    /// together, and then only the ancestors' rate counts.
    pub fn mining_rate(&self) -> FeeRate {
        let (rate, family) =
            (rate_of(self.fee, self.vbytes), rate_of(self.family_fee, self.family_vbytes));
        if self.vbytes > self.family_vbytes { rate } else { rate.max(family) }
    }

    /// The rate at which a transaction of at least `vbytes` replaces it: one that pays for all
    /// that it removes, and would be mined sooner.
    pub(super) fn replaced_at(&self, vbytes: u64) -> FeeRate {
        replacing(rate_of(self.family_fee, vbytes).max(self.mining_rate()))
    }

    /// The same with next to no margin, for a Payout that is replaced many times. The bytes that
    /// it gains pay towards its relay, so its rate need hardly rise.
    pub(super) fn outgrown_at(&self, vbytes: u64) -> FeeRate {
        let relayed = plus(rate_of(self.family_fee, vbytes), FeeRate::BROADCAST_MIN);
        just_over(relayed.max(self.mining_rate()))
    }
}

/// The least rate that replaces a transaction of the same size.
pub(super) fn replacing(rate: FeeRate) -> FeeRate {
    plus(rate, REPLACEMENT_STEP)
}

/// A rate that is still higher than `rate` once a fee is rounded.
pub(super) fn just_over(rate: FeeRate) -> FeeRate {
    plus(rate, FeeRate::from_sat_per_kwu(5))
}

pub(super) fn plus(rate: FeeRate, more: FeeRate) -> FeeRate {
    FeeRate::from_sat_per_kwu(rate.to_sat_per_kwu().saturating_add(more.to_sat_per_kwu()))
}

pub(super) fn minus(rate: FeeRate, less: FeeRate) -> FeeRate {
    FeeRate::from_sat_per_kwu(rate.to_sat_per_kwu().saturating_sub(less.to_sat_per_kwu()))
}

pub(super) fn rate_of(fee: Amount, vbytes: u64) -> FeeRate {
    FeeRate::from_sat_per_kwu(fee.to_sat().saturating_mul(250).div_ceil(vbytes.max(1)))
}
