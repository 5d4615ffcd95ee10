//! Answers that Bitcoin Core gives when it is new, busy or set up otherwise, for tests to ask for.

use super::call::{Answer, Call, Code, Fault, answer};
use super::coins;
use crate::Ledger;
use axum::http::{HeaderMap, header};
use bitcoin::base64::prelude::{BASE64_STANDARD, Engine};
use parking_lot::{Condvar, Mutex};
use serde::Deserialize;
use serde_json::json;
use std::time::Duration;

/// What the control `setquirks` takes. With the defaults there is none.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Quirks {
    no_estimate: bool,
    no_txindex: bool,
    no_spender_index: bool,
    /// Above 0, a scan takes this long, and only one runs at a time.
    pub(super) scan_ms: u64,
    /// So many of the next scans end with `success: false`.
    pub(super) aborted_scans: u32,
    /// The `user:password` that the RPC port asks for, which is also what a cookie file holds.
    login: Option<String>,
}

impl Quirks {
    pub(super) fn admits(&self, headers: &HeaderMap) -> bool {
        self.login.as_ref().is_none_or(|login| {
            let wanted = format!("Basic {}", BASE64_STANDARD.encode(login));
            headers.get(header::AUTHORIZATION).is_some_and(|given| given == &wanted)
        })
    }

    /// The answer to a look-up, if a quirk changes it.
    pub(super) fn answer(&self, ledger: &Ledger, call: &Call) -> Option<Answer> {
        Some(match call.method.as_str() {
            "estimatesmartfee" if self.no_estimate => {
                answer(json!({ "errors": ["Insufficient data or no feerate found"], "blocks": 0 }))
            }
            "getrawtransaction" if self.no_txindex => coins::transaction_unindexed(ledger, call),
            "gettxspendingprevout" if self.no_spender_index => coins::spenders(ledger, call, false),
            _ => return None,
        })
    }

    /// `getindexinfo`.
    pub(super) fn indexes(&self, height: u32) -> Answer {
        let indexes = [("txindex", self.no_txindex), ("txospenderindex", self.no_spender_index)];
        let kept = indexes.into_iter().filter(|(_, is_off)| !is_off).map(|(name, _)| {
            (name.to_owned(), json!({ "synced": true, "best_block_height": height }))
        });
        answer(serde_json::Map::from_iter(kept))
    }
}

/// The one place for a slow scan.
#[derive(Default)]
pub(crate) struct ScanSlot {
    is_taken: Mutex<bool>,
    aborted: Condvar,
}

impl ScanSlot {
    /// Holds the place for `time`, and says whether the scan ran to its end.
    pub(super) fn hold(&self, time: Duration) -> Result<bool, Fault> {
        let mut is_taken = self.is_taken.lock();
        if std::mem::replace(&mut *is_taken, true) {
            return Err(Code::InvalidParameter
                .because("Scan already in progress, use action \"abort\" or \"status\""));
        }
        let is_whole = self.aborted.wait_for(&mut is_taken, time).timed_out();
        *is_taken = false;
        Ok(is_whole)
    }

    pub(super) fn is_taken(&self) -> bool {
        *self.is_taken.lock()
    }

    /// Says whether there was a scan to end.
    pub(super) fn abort(&self) -> bool {
        self.aborted.notify_one()
    }
}
