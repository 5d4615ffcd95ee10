//! What a node remembers of its failing duties.

use std::collections::HashMap;

use tokio::time::Instant;

use crate::Alarm;

/// The alarms for a ledger that is out of reach. Most duties fail then, and naming them would only
/// hide the cause.
pub(crate) const OUTAGES: [Alarm; 3] =
    [Alarm::KeelchainLost, Alarm::QuayStalled, Alarm::MirrorStale];

/// The work that failed when it was last tried, by duty and by piece. A loop has no pieces.
pub(crate) type Failures = HashMap<&'static str, HashMap<Option<u64>, Streak>>;

pub(crate) struct Streak {
    pub first: Instant,
    pub last: Instant,
    pub error: String,
}
