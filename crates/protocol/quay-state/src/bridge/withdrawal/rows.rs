//! The rows of withdrawals, batches, lanes and escape outputs.

use std::sync::Arc;

use bitcoin::{Amount, FeeRate, OutPoint, Script, ScriptBuf, TxOut, secp256k1::schnorr::Signature};
use params::KeelHeight;
use serde::{Deserialize, Serialize};
use tx_graph::{Coin, OperatorId, RosterId, Void};

use crate::{
    AccountId,
    bridge::{BatchId, LaneId, Mined, SweepPlanId, WithdrawalId},
};

/// What a v3 transaction has left for users, beside its baton, funding, receipt and change.
pub(super) const USER_BYTES_MAX: usize = 9_000;
/// The size of the largest output that a withdrawal can ask for.
const USER_BYTES: usize = 43;
/// A batch has room for this many withdrawals, whatever their scripts.
pub(super) const BATCH_WITHDRAWALS: usize = USER_BYTES_MAX / USER_BYTES;
/// A batch grows to this many withdrawals at most. Each replacement pays to relay the whole Payout
/// again, so beyond that a second Payout is cheaper.
pub(crate) const GROWN_WITHDRAWALS_MAX: usize = 32;
/// Kept for escape payouts, which must get through when every other lane is stuck.
pub(crate) const ESCAPE_LANE: LaneId = LaneId(0);

/// A withdrawal, or one part of a large one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawal {
    /// Whose it is.
    pub account: AccountId,
    /// Where it is paid.
    pub script: ScriptBuf,
    /// What is paid there.
    pub amount: Amount,
    /// What its operator gets on top. Escrow holds both.
    pub fee: Amount,
    /// Keelchain's height when it was asked for, from which its timeout counts. It rises if Quay
    /// then learns of blocks whose timestamps are older than the request.
    pub requested: KeelHeight,
    /// How many parts of the same request follow it, under the next numbers.
    pub parts_after: u32,
    /// The account's withdrawal before it, of those that Quay still has.
    pub earlier: Option<WithdrawalId>,
    /// The one after it.
    pub later: Option<WithdrawalId>,
    /// The timeout path that its owner chose, if it came to that.
    pub reclaim: Option<ReclaimForm>,
    /// How far it has come.
    pub status: WithdrawalStatus,
}

/// When a withdrawal was asked for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Asked {
    /// The time of its Quay block.
    pub(super) time_s: u64,
    /// Keelchain's height as Quay knew it then, which may have been stale.
    pub(super) height: KeelHeight,
    /// The first and last of the latest run of blocks that Quay seemed to see as they were made,
    /// though their timestamps were earlier.
    pub(super) paced_run: Option<(Sighting, Sighting)>,
}

/// A Keelchain block, and when Quay learnt of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Sighting {
    pub(super) height: KeelHeight,
    pub(super) header_time_s: u32,
    pub(super) at_ms: u64,
}

/// The state of a withdrawal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WithdrawalStatus {
    /// It waits for a batch.
    Queued,
    /// It is in this batch, whose row shows a payout once one is mined.
    Batched(BatchId),
    /// No operator can pay it any more, and it waits to be paid from escape outputs.
    Escaping,
    /// Its payout is buried.
    Paid(Mined),
    /// Its amount and fee went back to its account when Quay reached this Keelchain block.
    Reclaimed(KeelHeight),
}

impl Withdrawal {
    /// Its key in the escape queue. The highest fee sorts first, so that withdrawals which can't
    /// pay for an escape batch don't hold up those that can.
    pub fn escape_rank(&self) -> Amount {
        Amount::MAX - self.fee
    }

    /// Its output in a payout.
    pub fn output(&self) -> TxOut {
        TxOut { value: self.amount, script_pubkey: self.script.clone() }
    }
}

/// Where a user wants the coins of a withdrawal that nobody paid.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReclaimForm {
    /// Back in the account.
    OnQuay,
    /// Paid on Keelchain out of the vault. If an operator vetoes that, back in the account.
    FromVault,
}

/// A chain of batons.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lane {
    /// The newest buried baton.
    pub baton: Coin,
    /// The batches that aren't settled, oldest first.
    pub batches: Vec<BatchId>,
    /// The roster of the baton that they leave.
    pub roster: RosterId,
}

/// Withdrawals that are paid together. A batch of none asks an operator to refill its lane's baton,
/// and perhaps to add lanes. In the escape lane it may join escape outputs instead.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// Its lane.
    pub lane: LaneId,
    /// In the order of their outputs.
    pub withdrawals: Arc<[WithdrawalId]>,
    /// What its Payout pays out: its withdrawals' amounts, or the batons of the lanes that it adds.
    pub amount: Amount,
    /// The sum of their fees.
    pub fees: Amount,
    /// Keelchain's height when it was made, or a little before for one that was split off.
    /// From the next block on, any operator may pay it.
    pub made: KeelHeight,
    /// The operator that alone may pay it until the block after `made`. With none, any may.
    pub assigned: Option<OperatorId>,
    /// How many operators have passed it on, or [`Batch::SPLIT_PASSES`].
    pub passes: u16,
    /// The escape outputs that pay it, if it is an escape batch whose announcement is buried.
    pub escape_outputs: Vec<Coin>,
    /// Whether it is to be voided, as when one of its users has taken the timeout path.
    pub is_reclaimed: bool,
    /// The attempt that is mined, though not yet buried.
    pub mined: Option<Mined>,
    /// The roster of the baton that it spends.
    pub baton_roster: RosterId,
    /// The roster of the baton that it makes, and of an escape payout's change. All of its attempts
    /// use the same one.
    pub roster: RosterId,
}

impl Batch {
    /// The `passes` of a batch that a split made. It gives nobody a head start, so none is left.
    pub const SPLIT_PASSES: u16 = u16::MAX;

    /// Whether a split made it, of withdrawals that were taken from a late batch or left in one.
    pub fn is_split(&self) -> bool {
        self.passes == Self::SPLIT_PASSES
    }

    /// What its users gave up on Quay.
    pub fn escrow(&self) -> Amount {
        self.amount + self.fees
    }

    /// Whether Quay cut it to be paid out of the vault, or to join escape outputs, so that no
    /// operator may pay it.
    pub fn is_from_vault(&self) -> bool {
        self.lane == ESCAPE_LANE && !(self.withdrawals.is_empty() && self.escape_outputs.is_empty())
    }

    /// Whether it is an escape batch whose announcement is not yet buried. Its Voids are then
    /// announcements: the one that is buried doesn't settle the batch, but makes the baton that its
    /// payout spends.
    pub fn awaits_announcement(&self) -> bool {
        self.is_from_vault() && self.escape_outputs.is_empty() && !self.is_reclaimed
    }
}

/// A partial Payout in a block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MinedPart {
    /// The Payout.
    pub by: Mined,
    /// The withdrawals that it pays.
    pub withdrawals: Arc<[WithdrawalId]>,
}

/// What an operator chooses about its Payout. Quay fills in the users.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The baton that it spends; see [`crate::State::baton_for`].
    pub baton: Coin,
    /// Confirmed coins of the operator's wallet. Sequencers check that before they seal.
    pub funding: Vec<Coin>,
    /// What the receipt holds on Keelchain.
    pub receipt_value: Amount,
    /// The fee rate.
    pub fee_rate: FeeRate,
    /// The operator's signature for each funding UTXO, or none at all. With them anyone can send
    /// the sealed Payout. Quay keeps them without checking.
    pub signatures: Vec<Signature>,
}

/// Who settles a batch, and how.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Payer {
    /// An operator fronts it.
    Operator(OperatorId, Offer),
    /// Quay pays it from escape outputs, spending this baton at this rate.
    EscapeOutput(Coin, FeeRate),
    /// Nobody does: it is voided.
    Nobody(Void),
}

/// An approved transaction that spends a baton.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// What it is.
    pub payer: Payer,
    /// The baton that it makes.
    pub next_baton: Coin,
}

impl Payer {
    /// The offer, if this is a Payout of `operator`'s.
    pub fn offer_by(&self, operator: OperatorId) -> Option<&Offer> {
        match self {
            Self::Operator(by, offer) if *by == operator => Some(offer),
            _ => None,
        }
    }

    /// The baton that the attempt spends.
    pub fn baton(&self) -> Coin {
        match self {
            Self::Operator(_, Offer { baton, .. })
            | Self::EscapeOutput(baton, _)
            | Self::Nobody(Void { baton, .. }) => *baton,
        }
    }
}

/// An operator's coin that funds an attempt. Spending it another way while that attempt could
/// still be mined is how a cheat would keep an honest Payout out, so it gets the operator barred.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FundingLock {
    /// The batch that it is for.
    pub batch: BatchId,
    /// The attempt's baton. Once that is spent, the coin may fund another batch.
    pub baton: OutPoint,
}

/// The operator that batches go to, until it has been given a full lot's worth.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayerTurn {
    /// Whose turn it is.
    pub operator: OperatorId,
    /// What it has been given in this turn.
    pub given: Amount,
    /// The turn ends with this Keelchain block at the latest.
    pub until: KeelHeight,
}

/// An operator's own account of its coins. Quay checks none of it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Float {
    /// The newest Keelchain block that it allows for.
    pub as_of: KeelHeight,
    /// Its confirmed coins that may fund Payouts, those of its unmined Payouts included.
    pub coins: Amount,
    /// The blocks in which it expects the Takes of its released lots, each with what those bring.
    pub takes: Arc<[(KeelHeight, Amount)]>,
    /// The blocks from its next Payout to the Take that would repay it.
    pub repayment_blocks: u16,
}

/// Coins of the vault that the seal alone can spend.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EscapeOutput {
    /// What it holds.
    pub value: Amount,
    /// The batch that it pays.
    pub batch: Option<BatchId>,
    /// The plans that would sweep it back into a lot. Once Quay has given up on them, a payout may race them.
    pub plans: Vec<SweepPlanId>,
    /// The roster whose seal spends it.
    pub roster: RosterId,
    /// Whether it has a recovery leaf.
    pub kind: tx_graph::EscapeKind,
}

/// A request to withdraw, of either kind.
#[derive(Debug, Clone, Copy)]
pub struct Withdrawing<'a> {
    /// Where it is paid.
    pub script: &'a Script,
    /// What is paid there.
    pub amount: Amount,
    /// The most that its owner pays on top.
    pub fee_max: Amount,
    /// Whether it must be paid within 2 hours, and so needs room in the lanes.
    pub has_deadline: bool,
}
