//! The settings that make a node answer as an unusual Bitcoin Core would, and its place for a scan.

use parking_lot::{Condvar, Mutex};
use serde::Deserialize;
use std::time::Duration;

/// What the control `setquirks` takes. With the defaults there is none.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Quirks {
    pub no_estimate: bool,
    pub no_txindex: bool,
    pub no_spender_index: bool,
    /// Above 0, a scan takes this long, and only one runs at a time.
    pub scan_ms: u64,
    /// So many of the next scans end with `success: false`.
    pub aborted_scans: u32,
    /// The `user:password` that the RPC port asks for, which is also what a cookie file holds.
    pub login: Option<String>,
}

/// The one place for a slow scan.
#[derive(Default)]
pub(crate) struct ScanSlot {
    is_taken: Mutex<bool>,
    aborted: Condvar,
}

impl ScanSlot {
    /// Holds the place for `time`, and says whether the scan ran to its end. `None` if it is taken.
    pub fn hold(&self, time: Duration) -> Option<bool> {
        let mut is_taken = self.is_taken.lock();
        if std::mem::replace(&mut *is_taken, true) {
            return None;
        }
        let is_whole = self.aborted.wait_for(&mut is_taken, time).timed_out();
        *is_taken = false;
        Some(is_whole)
    }

    pub fn is_taken(&self) -> bool {
        *self.is_taken.lock()
    }

    /// Says whether there was a scan to end.
    pub fn abort(&self) -> bool {
        self.aborted.notify_one()
    }
}
