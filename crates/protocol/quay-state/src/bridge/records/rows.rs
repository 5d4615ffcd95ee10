//! The rows that are kept for readers, or to be looked at again.

use bitcoin::{Amount, OutPoint};
use params::KeelHeight;
use serde::{Deserialize, Serialize};
use tx_graph::OperatorId;

use crate::bridge::{Backlog, LotId, WithdrawalId};

/// After this many Keelchain blocks with no progress, work counts as stalled. Three can pass
/// normally: one to fill a batch or sign a plan, one for its first owner to fail, and one for a
/// reorg.
pub(super) const STALLED_BLOCKS: u32 = 4;

/// A row that is looked at again at some height.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Record {
    /// A deposit that may have been left to a Refund that never came. It is forgotten unless a
    /// signed Sweep could still spend it; a Refund needs nothing from Quay.
    Unfinished(OutPoint),
    /// The Take connector of a claim whose lot was spent another way. The row kept for recovering
    /// its stake is then dropped.
    Stake(OperatorId, OutPoint),
    /// A claim that lapses if it is still unfinished.
    Claim(LotId, OperatorId),
}

/// Names a deposit or a withdrawal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is named for its table")]
pub enum CrossingId {
    Deposit(OutPoint),
    Withdrawal(WithdrawalId),
}

/// Consecutive leaves of the archive whose rows are still in the state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishedPage {
    /// The Keelchain block at which the rows go.
    pub until: KeelHeight,
    /// In the order that they ended.
    pub crossings: Vec<CrossingId>,
}

/// What one of an account's running totals counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tallied {
    /// Its bounties for reporting false claims.
    Bounties,
    /// The bond that it lost for making a false claim.
    BondLost,
    /// The credit of receipts that it spent in a way that Quay never approved.
    CreditForfeited,
    /// The fees of its offers to advance, accepted or not.
    OfferFees,
    /// What it advanced to depositors.
    Advanced,
    /// The part of its advances whose deposits have been minted.
    AdvancesRepaid,
    /// What those mints brought it.
    Minted,
    /// The part of its advances whose deposits will never be minted.
    WrittenOff,
    /// The credit of its buried Payouts. It has no dated rows, since Keelchain dates each Payout,
    /// and its `since` is the block that holds the first.
    Credited,
    /// The credit that it was paid as a balance.
    Cashed,
    /// The fees of its other requests, and of its withdrawals that were paid.
    RequestFees,
    /// What it transferred, or was paid for its withdrawals.
    Sent,
    /// What was transferred to it.
    Received,
    /// What its Payouts' fees repaid to other operators, for Quay's stake outputs.
    StakesCharged,
    /// What other operators' fees repaid to it, for those that it fronted.
    StakesRepaid,
}

/// One total.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The Keelchain block at which it was first added to.
    pub since: KeelHeight,
    /// The sum.
    pub amount: Amount,
}

/// How many of an account's crossings have ended.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishedCounts {
    /// Those that were minted or refunded.
    pub deposits: u64,
    /// Those that were paid or reclaimed.
    pub withdrawals: u64,
}

/// The Keelchain heights at which Quay last saw the operators' work mined.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastMined {
    /// An operator's Payout.
    pub payout: Option<KeelHeight>,
    /// A Sweep.
    pub sweep: Option<KeelHeight>,
}

/// How long each kind of work has stood still.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delays {
    /// Keelchain blocks that withdrawals have waited since an operator's Payout was last mined.
    pub unpaid_blocks: u32,
    /// Keelchain blocks that deposits have waited since a Sweep was last mined.
    pub unswept_blocks: u32,
    /// Of `unpaid_blocks`, those in which every operator was unavailable.
    pub(super) unpaid_in_absence: u32,
    /// The same of `unswept_blocks`.
    pub(super) unswept_in_absence: u32,
    /// Keelchain blocks for which every operator has been unavailable.
    pub(super) absent_blocks: u32,
    /// When Quay last learnt of a higher Keelchain block.
    pub(super) tip_ms: Option<u64>,
    pub(super) usual_gap_ms: u64,
    pub(super) gaps_seen: u64,
    /// Since when Quay has been far behind Keelchain, if it is now.
    pub(super) behind_since_ms: Option<u64>,
}

impl Delays {
    /// The mean time between recent Keelchain blocks, once Quay has seen two.
    pub fn usual_gap_ms(&self) -> Option<u64> {
        (self.gaps_seen > 0).then_some(self.usual_gap_ms)
    }

    /// False if the withdrawals that waited last were left unpaid, or every operator is down.
    pub fn are_withdrawals_moving(&self, backlog: &Backlog) -> bool {
        self.unpaid_blocks.max(self.absent_blocks) < STALLED_BLOCKS
            && backlog.are_operators_paying()
    }

    /// False if the deposits that waited last were left unswept, or every operator is down.
    pub fn are_deposits_moving(&self) -> bool {
        self.unswept_blocks.max(self.absent_blocks) < STALLED_BLOCKS
    }
}
