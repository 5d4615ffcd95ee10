//! When a request can no longer land.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

/// How long a request lives unless its signer says otherwise. That is four times a client's timeout,
/// and also the longest that it waits for a verdict on a request that a node holds back.
pub const USUAL_LIFETIME: Duration = Duration::from_secs(120);

/// Nodes take no request whose expiry is further ahead of their newest block.
pub const MAX_LIFETIME: Duration = Duration::from_secs(30 * 24 * 60 * 60);

/// Seconds of Unix time. Only a block that is dated earlier may hold a request with this expiry.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Expiry(pub u32);

impl Expiry {
    /// The year 2106.
    pub const LATEST: Self = Self(u32::MAX);

    /// The first whole second that is at least `lifetime` after `time_ms`.
    pub fn after(time_ms: u64, lifetime: Duration) -> Self {
        let seconds = (u128::from(time_ms) + lifetime.as_millis()).div_ceil(1_000);
        seconds.try_into().map_or(Self::LATEST, Self)
    }

    /// The same moment, as a header would give it.
    pub fn time_ms(self) -> u64 {
        u64::from(self.0) * 1_000
    }

    /// Whether a block dated `time_ms` is too late. Its descendants are too, as time never goes back.
    pub fn has_passed(self, time_ms: u64) -> bool {
        time_ms >= self.time_ms()
    }

    /// Whether every request that was alive together with one of this expiry has expired too.
    pub(crate) fn has_no_rival_at(self, time_ms: u64) -> bool {
        self.has_passed(time_ms.saturating_sub(MAX_LIFETIME.as_secs() * 1_000))
    }
}

impl fmt::Display for Expiry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Whole days of Unix time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Day(pub u16);

impl Day {
    const SECONDS: u32 = 86_400;

    /// The day that this moment is in.
    pub fn of(time_ms: u64) -> Self {
        Self((time_ms / 1_000 / u64::from(Self::SECONDS)).try_into().unwrap_or(u16::MAX))
    }

    /// The first day that starts later than `expiry`.
    pub(crate) fn after(expiry: Expiry) -> Self {
        Self(Self::of(expiry.time_ms()).0 + 1)
    }

    /// Its first second.
    pub fn start(self) -> Expiry {
        Expiry(u32::from(self.0).saturating_mul(Self::SECONDS))
    }
}
