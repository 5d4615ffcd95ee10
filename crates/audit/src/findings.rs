//! What an audit found.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

/// The names in [`Findings::numbers`].
pub const NUMBERS: &[&str] = &[
    "violations",
    "violations_promise_1",
    "violations_promise_2",
    "violations_promise_3",
    "violations_promise_4",
    "violations_promise_5",
    "deposits_offered",
    "deposits_minted",
    "deposits_refunded",
    "deposits_double_spent",
    "withdrawals_offered",
    "withdrawals_paid",
    "withdrawals_reclaimed",
    "honest_requests_refused",
    "unfinished",
    "crossings",
    "crossings_per_block",
    "crossings_per_second",
    "signing_backlog_max",
    "deposit_wait_blocks_p50",
    "deposit_wait_blocks_p99",
    "deposit_wait_blocks_max",
    "deposit_mining_wait_blocks_p99",
    "withdrawal_wait_blocks_p50",
    "withdrawal_wait_blocks_p99",
    "withdrawal_wait_blocks_max",
    "quay_confirm_ms_p50",
    "quay_confirm_ms_p99",
    "quay_confirm_ms_max",
    "quay_read_ms_p99",
    "quay_stall_ms_max",
    "refund_wait_blocks_max",
    "reclaim_wait_blocks_max",
    "claims_reimbursed",
    "reimbursement_wait_blocks_p99",
    "coins_fronted_max",
    "operator_credit_coins_end",
    "false_claims_mined",
    "false_claims_reimbursed",
    "challenge_slack_blocks_min",
    "honest_operator_loss_coins",
    "vbytes_per_crossing",
];

/// One of the bridge's promises.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// Coins on Quay never exceed the buried vault.
    Backed = 1,
    /// A deposit is minted once or refunded, never both.
    MintedOnce,
    /// A withdrawal is paid in time or can be reclaimed, and is never lost.
    Paid,
    /// No operator is reimbursed for a payout that it did not make.
    Earned,
    /// Confirmed blocks stay, and a client sees its own accepted requests.
    Final,
}

/// A broken promise.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How.
    pub text: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "promise {}: {}", self.promise as u8, self.text)
    }
}

/// What an audit found.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Findings {
    /// A value for each of [`NUMBERS`]. A wait that never ended is infinite.
    pub numbers: BTreeMap<String, f64>,
    /// The first few violations of each promise. `numbers` counts them all.
    pub violations: Vec<Violation>,
    /// The first few pieces of work that had no outcome. `numbers` counts them all.
    pub unfinished: Vec<String>,
}
