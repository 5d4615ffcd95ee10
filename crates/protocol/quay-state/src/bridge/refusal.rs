//! Why the bridge turns a request down.

use bitcoin::Amount;
use params::KeelHeight;
use params::coins;
use serde::{Deserialize, Serialize};

/// Each message completes "the request ...".
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum BridgeRefusal {
    #[error("needs a bridge, and this Quay has none")]
    NoBridge,
    #[error("is larger than any of its kind needs to be")]
    TooLarge,
    #[error("is for operators only")]
    NotAnOperator,
    #[error("is for sequencers only")]
    NotASequencer,
    #[error("comes from an operator that was ejected")]
    Ejected,
    #[error("names something that doesn't exist, or is finished")]
    Unknown,
    #[error("names something that belongs to someone else")]
    NotYours,
    #[error("asks for what is already so")]
    AlreadyDone,
    #[error("must wait for Keelchain block {until}")]
    TooEarly { until: KeelHeight },
    #[error("pays a script that is not a standard address")]
    UnpayableScript,
    #[error("must be for {} to {}", coins(*least), coins(*most))]
    AmountOutOfRange { least: Amount, most: Amount },
    #[error("costs {}, which is over its cap", coins(*fee))]
    FeeOverCap { fee: Amount },
    #[error("spends a baton that the lane's previous batch can't have made")]
    WrongBaton,
    #[error(
        "is funded by a coin that is set aside, or that another batch's Payout may still spend"
    )]
    #[serde(rename = "funding_pledged")]
    FundingLocked,
    #[error("is one too many of its kind")]
    TooMany,
    #[error("names a receipt that backs something else")]
    ReceiptHeld,
    #[error("has receipts for only {}", coins(*credit))]
    TooLittleCredit { credit: Amount },
    #[error("names a lot that is not free for this operator")]
    LotUnavailable,
    #[error("describes a transaction that can't be built")]
    Unbuildable,
    #[error("is for an operator that has given up its seat")]
    NotSitting,
    #[error("has the consent of {got} sitting operators, and needs {needed}")]
    TooFewConsents { got: u32, needed: u32 },
    #[error("carries a signature that is not that key's, or is for another bridge")]
    BadStatement,
    #[error("names a key or an account that has had a seat already")]
    KeyUsed,
    #[error("needs an http:// or https:// address of at most 200 characters")]
    BadUrl,
    #[error("comes from an operator whose bond is {} short", coins(*short))]
    BondShort { short: Amount },
    #[error(
        "can't be paid within 2 hours, as too many withdrawals wait, operators have too few coins or Quay is behind Keelchain; try again after the next Keelchain block"
    )]
    NoRoom,
    #[error("can't be granted, since Keelchain has shown a seal that Quay never approved")]
    RogueSeal,
    #[error("carries a seal that is not a quorum's, or is for another transaction")]
    BadSeal,
    #[error("names a Keelchain block or a Sweep that Quay has moved on from")]
    Outdated,
    #[error(
        "names a deposit that didn't ask for an advance, is too old for one, or has no Sweep ready"
    )]
    NotAdvanceable,
    #[error("would take the advances on one Keelchain block past its own limit")]
    OverLimit,
    #[error(
        "can't be granted, since a Keelchain reorg has removed a block that Quay took as final, and nothing crosses until that is resolved"
    )]
    DeepReorg,
    #[error("comes from an operator that waits to rotate to another key")]
    RotationPending,
    #[error("names a withdrawal that has left the queue, and that may be paid at any moment")]
    NotQueued,
    #[error("asks for `fast`, which now has an address of its own: send `open_address_with`")]
    FastIsATerm,
    #[error("pays {script}, where the coins would be lost: that is no deposit address")]
    PaysTheBridge { script: tx_graph::BridgeScript },
    #[error(
        "pays a deposit address, which is credited only for {} to {}",
        coins(*least),
        coins(*most)
    )]
    UnsweepableDeposit { least: Amount, most: Amount },
    #[error("names an operator that the sequencers don't list as away")]
    NotAway,
    #[error("would retire a seat, and with the veto on every seat counts")]
    VetoNeedsEverySeat,
    #[error("names a batch that has stopped growing, or has no room for those withdrawals")]
    NotGrowing,
    #[error("would spend coins that withdrawals with a deadline were promised")]
    CoinsPromised,
}

/// Drops the error's detail: outcomes are hashed, so they must not depend on a library's wording. A
/// sender that wants the reason can build the same draft itself.
impl From<tx_graph::Error> for BridgeRefusal {
    fn from(_: tx_graph::Error) -> Self {
        Self::Unbuildable
    }
}
