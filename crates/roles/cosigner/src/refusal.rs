//! Why a signer won't answer.

use bitcoin::OutPoint;
use quay_state::bridge::{LotId, Unknown};
use serde::{Deserialize, Serialize};

/// Why a call was refused.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum Refusal {
    #[error("the call is malformed, or not signed for this node by a member of the bridge")]
    Unauthenticated,
    #[error("this call is not the caller's to make")]
    NotYours,
    #[error("this node has no part in that")]
    NotMine,
    #[error("the caller has too many calls waiting")]
    Busy,
    #[error("this node has not caught up with Quay or with Keelchain")]
    Behind,
    #[error("a reorg removed a block that Quay had taken as buried")]
    DeepReorg,
    #[error("the plan is not being signed")]
    NotBeingSigned,
    #[error("the plan's signers are too few to guard a lot")]
    WrongSigners,
    #[error("the plan's lots are not its Sweep's outputs")]
    WrongLots,
    #[error("lot {0} was planned at a block that is too old, or that this node never saw")]
    Stale(LotId),
    #[error("deposit {0} is not on this node's chain, or is spent there")]
    NoDeposit(OutPoint),
    #[error("Quay has not stored the graph of lot {0}")]
    GraphNotStored(LotId),
    #[error("the stored graph of lot {0} is not valid")]
    GraphInvalid(LotId),
    #[error("this node holds no nonces for that: it never drew them, or has restarted since")]
    NoNonces,
    #[error("the nonces have been used already")]
    NoncesUsed,
    #[error("Quay has not approved that, or no longer does")]
    NotApproved,
    #[error("funding coin {0} is not a confirmed and unspent output")]
    FundingUnconfirmed(OutPoint),
    #[error("it can't be built or signed: {0}")]
    Unsignable(String),
    #[error("the plan's roster doesn't follow from the founders by the operators' own signatures")]
    ForeignRoster,
    #[error("this node can't save what it would sign: {0}")]
    Unkept(String),
    #[error("this node has signed another graph for the lot at {0}")]
    SecondGraph(OutPoint),
    #[error(
        "Keelchain shows no unreleased claim by operator {0}, whose ejection Quay takes as proven"
    )]
    UnprovenEjection(tx_graph::OperatorId),
    #[error("this operator signs lots over alone only on a state of Quay's that it has checked")]
    Unchecked,
    #[error("this node's Keelchain node has yet to get the block at which the plan was made")]
    Lagging,
    #[error("the Sweep would charge deposit {0} more than its address allows")]
    OverFeeCap(OutPoint),
}

impl From<Unknown> for Refusal {
    fn from(unknown: Unknown) -> Self {
        match unknown {
            Unknown::Behind => Self::Behind,
            Unknown::DeepReorg => Self::DeepReorg,
        }
    }
}

impl From<tx_graph::Error> for Refusal {
    fn from(error: tx_graph::Error) -> Self {
        Self::Unsignable(error.to_string())
    }
}

impl From<signing::Error> for Refusal {
    fn from(error: signing::Error) -> Self {
        Self::Unsignable(error.to_string())
    }
}
