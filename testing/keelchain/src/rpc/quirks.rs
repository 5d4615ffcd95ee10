//! Answers that Bitcoin Core gives when it is new, busy or set up otherwise, for tests to ask for.

use super::call::{Answer, Call, answer};
use super::caller::authorization;
use super::coins;
use crate::Ledger;
use crate::service::Quirks;
use axum::http::{HeaderMap, header};
use serde_json::json;

impl Quirks {
    pub(super) fn admits(&self, headers: &HeaderMap) -> bool {
        self.login.as_ref().is_none_or(|login| {
            let wanted = authorization(login);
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
