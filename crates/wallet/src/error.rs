//! Why a user's request came to nothing.

use bitcoin::Amount;
use ledger::{Refusal, bridge::BridgeRefusal};

/// Each message says what happened and, where there is something to do, what.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum Error {
    #[error("Quay: {0}")]
    Quay(#[from] quay_client::Error),
    #[error("Keelchain: {0}")]
    Keelchain(#[from] keel_client::Error),
    #[error("the request {0}")]
    Refused(#[from] Refusal),
    #[error("the transaction can't be built: {0}")]
    Graph(#[from] graph::Error),
    #[error("Quay has no {0}; check that the network file is this bridge's")]
    Missing(&'static str),
    #[error("Quay names operators or timeouts that the network file doesn't; don't deposit")]
    ForeignRoster,
    #[error("the wallet has {held} confirmed on Keelchain, too little for {needed} and the fee")]
    TooFewCoins { held: Amount, needed: Amount },
}

impl From<BridgeRefusal> for Error {
    fn from(refusal: BridgeRefusal) -> Self {
        Self::Refused(refusal.into())
    }
}
