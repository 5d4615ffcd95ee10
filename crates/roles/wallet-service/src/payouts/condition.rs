//! What makes a payout a lock.

use anyhow::bail;
use params::KeelHeight;
use quay_state::{Digest, Expiry, Timeout};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The payee gets the coins if the secret is shown, and otherwise they return. Give one timeout.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Condition {
    /// The SHA-256 of a secret of 32 bytes, in hex.
    #[schema(value_type = String)]
    pub hash: Digest,
    /// A date, in seconds of Unix time.
    pub timeout_s: Option<u32>,
    /// A Keelchain block.
    pub timeout_height: Option<u32>,
}

impl Condition {
    pub fn new(hash: Digest, timeout: Timeout) -> Self {
        let (timeout_s, timeout_height) = match timeout {
            Timeout::TimeS(date) => (Some(date.0), None),
            Timeout::KeelchainHeight(height) => (None, Some(height.0)),
        };
        Self { hash, timeout_s, timeout_height }
    }

    pub fn timeout(&self) -> anyhow::Result<Timeout> {
        Ok(match (self.timeout_s, self.timeout_height) {
            (Some(date), None) => Timeout::TimeS(Expiry(date)),
            (None, Some(height)) => Timeout::KeelchainHeight(KeelHeight(height)),
            _ => bail!("a lock needs either timeout_s or timeout_height"),
        })
    }
}
