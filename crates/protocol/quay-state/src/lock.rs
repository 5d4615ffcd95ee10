//! A lock: coins that Quay holds for a payee until a secret is shown, or else returns.

use std::time::Duration;

use bitcoin::Amount;
use params::KeelHeight;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::{AccountId, Day, Digest, Expiry, RequestId, Secret};

/// The furthest ahead that a timeout may be.
pub const MAX_LOCK_LIFETIME: Duration = Duration::from_secs(365 * 24 * 60 * 60);
/// The same in Keelchain blocks.
pub const MAX_LOCK_BLOCKS: u32 = 365 * 144;
/// How many days the row of a lock that has ended is kept, at least.
pub const LOCK_RETENTION_DAYS: u16 = 30;

/// A lock is named by the request that made it.
pub type LockId = RequestId;

impl AccountId {
    /// The account that holds the coins of all open locks. It is a point of small order, so Quay takes
    /// no signature of it and no transfer to it.
    pub const LOCKS: Self = Self(crate::account_key::SMALL_ORDER_YS[5]);
}

impl Secret {
    /// Its plain SHA-256, as Keelchain's scripts and Lightning work it out.
    pub fn hash(&self) -> Digest {
        Digest(Sha256::digest(self.0).into())
    }
}

/// When a lock starts to return.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Timeout {
    /// With the first block that has this date or a later one.
    TimeS(Expiry),
    /// Once Quay has seen a Keelchain block at this height.
    KeelchainHeight(KeelHeight),
}

/// What a payer locks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LockTerms {
    /// The payee.
    pub to: AccountId,
    /// What it gets, which must be more than nothing.
    pub amount: Amount,
    /// [`Secret::hash`] of the secret that pays it.
    pub hash: Digest,
    /// The secret works until the coins have returned, which is some time after this.
    pub timeout: Timeout,
    /// The memo of the transfer that pays the payee. It can't be an invoice's code.
    #[serde(default)]
    pub memo: String,
}

/// A lock's row.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    /// Who gets the coins back.
    pub payer: AccountId,
    /// They never change, but for the amount in a refounding that can't pay every balance in full.
    pub terms: LockTerms,
    /// Whether a bridge that this one replaces made it. Its grace is then longer.
    pub is_inherited: bool,
    /// How far it has got.
    pub state: LockState,
}

/// The last two are final.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LockState {
    /// Its timeout hasn't come.
    Open,
    /// Its timeout has come, and the secret still works.
    Overdue {
        /// The beat of the [`crate::LockClock`] with which it returns.
        until_beat: u64,
    },
    /// The payee has the coins.
    Unlocked {
        /// What was shown.
        secret: Secret,
        /// The date of the block.
        time_ms: u64,
    },
    /// The payer has the coins.
    Returned {
        /// Whether the payee gave them back, and didn't wait for the timeout.
        declined: bool,
        /// The date of the block.
        time_ms: u64,
    },
}

/// What a lock's next step waits for. Each lock has one place in the agenda, under this.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockDue {
    /// To become overdue.
    Timeout(Timeout),
    /// To return.
    Beat(u64),
    /// To be deleted.
    Day(Day),
}

impl Lock {
    /// Whether it holds its coins, so that the secret would pay them.
    pub fn holds_coins(&self) -> bool {
        matches!(self.state, LockState::Open | LockState::Overdue { .. })
    }

    pub(crate) fn due(&self) -> LockDue {
        match self.state {
            LockState::Open => LockDue::Timeout(self.terms.timeout),
            LockState::Overdue { until_beat } => LockDue::Beat(until_beat),
            LockState::Unlocked { time_ms, .. } | LockState::Returned { time_ms, .. } => {
                LockDue::Day(Day(Day::of(time_ms).0.saturating_add(LOCK_RETENTION_DAYS + 1)))
            }
        }
    }
}

/// Why a lock can't be made, unlocked or declined. Each message completes "the request ...".
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum LockRefusal {
    #[error("has a timeout that has passed")]
    TimeoutPassed,
    #[error("has a timeout over a year from now")]
    TooFarAhead,
    #[error("has a timeout in Keelchain blocks, and this Quay has no bridge")]
    NoKeelchain,
    #[error("has an invoice's code for its memo, and a lock can't pay an invoice")]
    NamesAnInvoice,
    #[error("names a lock that Quay doesn't have")]
    Unknown,
    #[error("names a lock that is unlocked already")]
    AlreadyUnlocked,
    #[error("names a lock that has returned to its payer")]
    AlreadyReturned,
    #[error("has a secret whose SHA-256 is not the lock's hash")]
    WrongSecret,
    #[error("names a lock that is for another account")]
    NotThePayee,
}
