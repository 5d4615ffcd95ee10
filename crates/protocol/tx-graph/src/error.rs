use bitcoin::{Amount, OutPoint};

use crate::{OperatorId, RosterId};

/// Why a transaction can't be derived or completed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its variant means")]
pub enum Error {
    #[error(transparent)]
    Params(#[from] params::InvalidParams),
    #[error(transparent)]
    Signing(#[from] signing::Error),
    #[error("the roster can't be used: {0}")]
    Roster(&'static str),
    #[error("roster {0} is not known")]
    UnknownRoster(RosterId),
    #[error("operator {0} is not on the roster")]
    UnknownOperator(OperatorId),
    #[error("there is no sequencer {0}")]
    UnknownSequencer(u16),
    #[error("the transaction needs at least one {0}")]
    Empty(&'static str),
    #[error("{0} is spent twice")]
    DuplicateInput(OutPoint),
    #[error("an amount or a fee is beyond the supply of coins")]
    Overflow,
    #[error("the inputs hold {available} but {needed} is needed")]
    InsufficientFunds { available: Amount, needed: Amount },
    #[error("output {vout} would be dust at {value}")]
    Dust { vout: usize, value: Amount },
    #[error("the transaction has {vbytes} vbytes, over the limit of {limit}")]
    TooLarge { vbytes: u64, limit: u64 },
    #[error("a lot of {0} is dust or over lot_max")]
    LotValue(Amount),
    #[error("a stake output of {0} is of the wrong size")]
    StakeSize(Amount),
    #[error("lot number {0} does not fit in a Claim's tag")]
    LotNumber(u64),
    #[error("the Sweep would pay its fee out of the escape output")]
    FeeFromVault,
    #[error("there is no stake output {index} in a tree of {count}")]
    NoSuchStakeOutput { index: u32, count: u32 },
    #[error("the transaction has no anchor")]
    NoAnchor,
    #[error("the veto is off")]
    VetoOff,
    #[error("Escape is off while the veto is on")]
    EscapeOff,
    #[error("the output has no recovery leaf")]
    NoRecoveryLeaf,
    #[error("the signatures are for a graph with other claimants or paths")]
    OtherGraph,
    #[error("{got} sequencers signed but a seal takes {quorum}")]
    NoQuorum { got: usize, quorum: usize },
    #[error("the seal is for another transaction or other sequencers")]
    OtherSeal,
    #[error("input {0} lacks a signature or the seal")]
    Unsigned(usize),
}
