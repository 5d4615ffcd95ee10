//! What to bid for a batch's Payout. These are pure functions of a [`Contest`], and
//! `bidding/tests.rs` is a table of their answers. `journal/payout-racing.md` has the reasons.
//!
//! One rule serves for a dead operator, a pin, an eviction, a jump in fees and a reorg: a batch is
//! *attended* while the mempool holds a spend of its baton that pays enough for the batch's age,
//! whoever's that is. An operator bids for any batch that isn't.

use bitcoin::FeeRate;
use params::{Market, Params, scale};

use super::{
    Rival,
    fees::{Ladder, believed, just_over, minus, plus, replacing},
};

#[cfg(test)]
mod tests;

/// How a Payout's fee rate rises with each block that it misses. The deepest reorg that is assumed
/// costs a Payout 6 of its 12 blocks, so it must be mined in the first 6. By then the ladder is at
/// 8 times the going rate.
const LADDER: Ladder = Ladder { calm_blocks: 1, step_percent: 200, steps_max: 5 };
/// The ladder's highest usable rung, in percent of the normal rate. It equals the top rung when
/// fees are ten times normal.
const CEILING_PERCENT: u64 = 32_000;
/// A bribe can keep out the ladder's top rung, and shows in no going rate. So a second ladder hangs
/// from the operator's own ceiling, which it reaches after this many missed blocks. A batch may be
/// another's for one block first, so that bid is still in time.
const MISSES_TO_CEILING: u32 = Params::PAYOUT_BLOCKS as u32 - 2;
/// Each of that ladder's rungs is this many times the last. By default it passes the first ladder
/// after 6 missed blocks.
const CLIMB_STEP: u64 = 4;
/// A batch that has missed this many blocks is being kept out, so it skips to the rung from which it
/// reaches the ceiling within its users' 2 hours.
pub(super) const MISSES_TO_HURRY: u32 = 2;
/// A needless partial Payout is replaced unless it pays this share of the rate that is needed. It
/// costs its sender nothing once replaced, so a higher share would let a cheat make every bid dear.
const NEEDLESS_PART_PERCENT: u64 = 200;
/// A batch this old is late, however recently this operator started or a reorg reopened it.
pub(super) const LATE_BLOCKS: u32 = Params::PAYOUT_BLOCKS as u32 / 3;

/// What an operator knows of the race to pay one batch.
#[derive(Debug, Clone, Copy)]
pub(super) struct Contest {
    pub(super) market: Market,
    /// How much of a spike is believed however young the batch is: what has lasted, or what its users
    /// and the queue behind them have no time left to wait out.
    pub(super) believed_anyway: FeeRate,
    /// Blocks since the batch was made. A reorg doesn't reset this, since the users' 2 hours run
    /// on.
    pub(super) age_blocks: u32,
    /// Blocks since this operator first saw the baton unspent. A reorg or a restart sets this back
    /// to 0.
    pub(super) open_blocks: u32,
    /// The blocks that left the baton unspent, though a good enough spend of it was sent. Blocks in
    /// which the operator was away or had no seal don't count, since a higher fee wouldn't have helped.
    pub(super) missed_blocks: u32,
    /// How much is gone of the 2 hours of the most pressed withdrawal that waits for this batch,
    /// in it or in the queue, and can still be paid in time.
    pub(super) in_time_age_blocks: Option<u32>,
    /// The operator's own ceiling, as a rate for this batch's Payout.
    pub(super) most: FeeRate,
    /// What spends the baton in the mempool.
    pub(super) rival: Option<(Rival, Role)>,
    /// Whether that is its own Payout, which a block has left out and only its own lagging node is
    /// known to hold. A cheat may have cycled it out of the others, so it must be sent anew.
    pub(super) may_be_lost: bool,
    /// What miners have lately been paid to leave out this operator's Payouts, in percent of the
    /// going rate.
    pub(super) bribe_percent: u64,
}

/// Whose a spend of the baton is, as far as that changes this operator's bid.
#[derive(Debug, Clone, Copy)]
pub(super) enum Role {
    /// Its own Payout, signed at `fee_rate`. Replacing it evicts any others that its change funds.
    Own { fee_rate: FeeRate, funds_others: bool },
    /// Its own Payout, signed at `fee_rate`, which its larger offer is about to replace.
    Outgrown { fee_rate: FeeRate },
    /// A Void, though some of the batch's users still want to be paid. They would wait for its
    /// burial before they were even queued again. Or one that the queue waits behind: a bribe just
    /// before each block could hold it back after it has displaced the Payout.
    UnwantedVoid,
    /// A partial or outgrown Payout, which pays fewer than this operator could.
    NeedlessPart,
    /// Another's Payout, or a Void that every user has asked for and nobody waits behind.
    Other,
}

/// The rates for a Payout of a batch that isn't attended, from the least to the greatest.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Bid {
    /// An approved offer is worth sending if it pays this.
    pub(super) least: FeeRate,
    /// A new offer is made unless one that pays this is approved.
    pub(super) enough: FeeRate,
    /// What a new offer pays.
    pub(super) offer: FeeRate,
}

impl Contest {
    /// How many blocks the batch counts as having missed, which sets its rung on the ladder.
    pub(super) fn waited_blocks(&self) -> u32 {
        self.open_blocks.max(self.age_blocks.saturating_sub(LATE_BLOCKS))
    }

    /// Whether the batch can be left to the spend that is in the mempool.
    pub(super) fn is_attended(&self) -> bool {
        let Some((rival, role)) = self.rival else { return false };
        let wanted = match role {
            Role::Own { funds_others: true, .. } if self.open_blocks == 0 => self.going(),
            Role::Outgrown { .. } => return false,
            Role::UnwantedVoid => self.needed().max(self.ceiling()),
            Role::NeedlessPart => scale(self.needed(), NEEDLESS_PART_PERCENT),
            Role::Own { .. } | Role::Other => self.needed(),
        };
        rival.mining_rate() >= wanted && !self.may_be_lost
    }

    /// The bid for a Payout of `vbytes`, which never passes the operator's own ceiling.
    /// `None` if that can't get into the mempool, since an offer would only tie up coins.
    pub(super) fn bid(&self, vbytes: u64) -> Option<Bid> {
        let most = self.most;
        let least = match self.rival {
            None => FeeRate::ZERO,
            // Replacing its own Payout. If a bribe makes the miner count that for less than it
            // pays, the replacement will be discounted too, so add the shortfall.
            Some((rival, Role::Own { fee_rate, .. })) => {
                let shortfall = minus(self.needed(), rival.mining_rate());
                rival.replaced_at(vbytes).max(replacing(plus(fee_rate, shortfall)).min(most))
            }
            Some((rival, Role::Outgrown { fee_rate })) => {
                rival.outgrown_at(vbytes).max(just_over(fee_rate))
            }
            Some((rival, _)) => rival.replaced_at(vbytes),
        };
        let bribe = scale(self.going(), self.bribe_percent);
        let paying = |rate: FeeRate| plus(rate.max(least), bribe).min(most);
        let (enough, offer) = (paying(self.needed()), paying(LADDER.bid(self.needed(), 0)));
        (least.max(self.market.floor) <= most).then_some(Bid { least, enough, offer })
    }

    /// The going rate, less any spike that there is still time to wait out. `None` if that is over
    /// the operator's ceiling.
    pub(super) fn payable_going(&self) -> Option<FeeRate> {
        Some(self.going()).filter(|going| *going <= self.most)
    }

    fn going(&self) -> FeeRate {
        believed(self.market, self.age_blocks).max(self.believed_anyway)
    }

    fn ceiling(&self) -> FeeRate {
        scale(self.market.normal, CEILING_PERCENT)
    }

    /// The rate that a Payout must pay now.
    fn needed(&self) -> FeeRate {
        self.by_market().max(self.by_misses())
    }

    /// The rung of the ladder that hangs from the operator's own ceiling.
    fn by_misses(&self) -> FeeRate {
        let hurried = self.in_time_age_blocks.filter(|_| self.missed_blocks >= MISSES_TO_HURRY);
        let rung = self.missed_blocks.max(hurried.unwrap_or(0).saturating_sub(1));
        let share = CLIMB_STEP.pow(MISSES_TO_CEILING.saturating_sub(rung));
        FeeRate::from_sat_per_kwu(self.most.to_sat_per_kwu() / share)
    }

    /// What the market asks: the highest rung that the batch has reached and that is
    /// within the ceiling, or else the going rate. A going rate far above normal comes from
    /// Challenges' stakes and other late Payouts, so multiplying it would feed on itself, and it
    /// already outbids the middle of the next block.
    fn by_market(&self) -> FeeRate {
        let top = self.waited_blocks().min(LADDER.calm_blocks + LADDER.steps_max);
        let mut rungs = (0..=top).map(|blocks| LADDER.needed(self.going(), blocks));
        rungs.rfind(|rate| *rate <= self.ceiling()).unwrap_or(self.going())
    }
}
