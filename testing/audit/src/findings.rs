//! What an audit found.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

/// One wrong balance can show in every later read, so only so many of a kind are spelt out.
pub(crate) const TEXTS_MAX: usize = 20;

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
    "withdrawals_late_excused",
    "withdrawals_overtaken",
    "honest_requests_refused",
    "unfinished",
    "crossings",
    "crossings_per_block",
    "deposits_per_block",
    "withdrawals_per_block",
    "crossings_per_second",
    "signing_backlog_max",
    "left_out_blocks_max",
    "signers_struck",
    "deposit_wait_blocks_p50",
    "deposit_wait_blocks_p99",
    "deposit_wait_blocks_max",
    "deposit_spendable_wait_blocks_mean",
    "deposit_spendable_wait_blocks_p50",
    "deposit_spendable_wait_blocks_p99",
    "deposit_mining_wait_blocks_p99",
    "deposits_advanced",
    "deposits_fast",
    "deposit_fast_wait_blocks_mean",
    "lender_loss_coins",
    "lender_loss_over_limits_coins",
    "withdrawal_wait_blocks_p50",
    "withdrawal_wait_blocks_p99",
    "withdrawal_wait_blocks_max",
    "withdrawal_wait_blocks_mean",
    "withdrawal_next_block_share",
    "withdrawal_fee_units_p50",
    "quay_confirm_ms_p50",
    "quay_confirm_ms_p99",
    "quay_confirm_ms_max",
    "quay_verdict_ms_p99",
    "quay_verdict_ms_max",
    "requests_expired",
    "quay_read_ms_p99",
    "quay_stall_ms_max",
    "machine_paused_ms",
    "machine_clock_stepped_ms",
    "refund_wait_blocks_max",
    "reclaim_wait_blocks_max",
    "claims_reimbursed",
    "claims_reimbursed_early",
    "lots_redeemed",
    "coins_reimbursed",
    "claimed_coins_share",
    "reimbursement_wait_blocks_p50",
    "reimbursement_wait_blocks_p99",
    "coins_fronted_mean",
    "payouts_mined",
    "payouts_at_a_loss",
    "payout_income_coins",
    "lots_made",
    "lots_end",
    "lots_end_if_full",
    "coins_fronted_max",
    "operator_credit_coins_end",
    "operator_stake_coins_max",
    "false_claims_mined",
    "false_claims_reimbursed",
    "false_claims_matured",
    "challenge_slack_blocks_min",
    "honest_operator_loss_coins",
    "vbytes_per_crossing",
    "vbytes_deposits",
    "vbytes_sweeps",
    "vbytes_payouts",
    "vbytes_commitments",
    "vbytes_claims",
    "vbytes_stakes",
    "vbytes_migrations",
    "vbytes_upkeep",
    "vbytes_other",
    "books_checked",
    "books_closed",
    "books_wrong",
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
    /// The first few figures in operators' and lenders' books that the record doesn't bear out.
    pub misstated: Vec<String>,
}

impl Findings {
    /// How many times a promise was broken.
    pub fn count(&self, promise: Promise) -> usize {
        self.numbers.get(&promise.number_name()).map_or(0, |count| *count as usize)
    }

    /// Whether every promise held, all work finished, and all books were right.
    pub fn is_clean(&self) -> bool {
        self.violations.is_empty() && self.unfinished.is_empty() && self.misstated.is_empty()
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.numbers.iter().try_for_each(|(name, value)| writeln!(out, "{name:<32}{value}"))?;
        self.violations.iter().try_for_each(|violation| writeln!(out, "broken {violation}"))?;
        self.unfinished.iter().try_for_each(|what| writeln!(out, "unfinished: {what}"))?;
        self.misstated.iter().try_for_each(|what| writeln!(out, "misstated: {what}"))?;
        Promise::ALL.into_iter().try_for_each(|promise| match self.count(promise) {
            0 => writeln!(out, "promise {} held", promise as u8),
            count => writeln!(out, "promise {} BROKE (violations: {count})", promise as u8),
        })
    }
}

impl Promise {
    /// In the order of their numbers.
    pub const ALL: [Self; 5] =
        [Self::Backed, Self::MintedOnce, Self::Paid, Self::Earned, Self::Final];

    fn number_name(self) -> String {
        format!("violations_promise_{}", self as u8)
    }
}

/// The violations so far.
#[derive(Default)]
pub(crate) struct Violations(BTreeMap<Promise, (usize, Vec<String>)>);

impl Violations {
    pub fn add(&mut self, promise: Promise, text: String) {
        self.add_many(promise, 1, [text]);
    }

    pub fn absorb(&mut self, other: Self) {
        other
            .0
            .into_iter()
            .for_each(|(promise, (count, texts))| self.add_many(promise, count, texts));
    }

    fn add_many(&mut self, promise: Promise, more: usize, new: impl IntoIterator<Item = String>) {
        let (count, texts) = self.0.entry(promise).or_default();
        *count += more;
        texts.extend(new.into_iter().take(TEXTS_MAX - texts.len()));
    }

    /// Adds the counts of violations to `numbers`.
    pub fn conclude(
        mut self,
        mut numbers: BTreeMap<String, f64>,
        unfinished: Vec<String>,
    ) -> Findings {
        let total: usize = self.0.values().map(|(count, _)| count).sum();
        numbers.insert("violations".to_owned(), total as f64);
        let mut violations = Vec::new();
        for promise in Promise::ALL {
            let (count, texts) = self.0.remove(&promise).unwrap_or_default();
            numbers.insert(promise.number_name(), count as f64);
            violations.extend(texts.into_iter().map(|text| Violation { promise, text }));
        }
        Findings { numbers, violations, unfinished, misstated: Vec::new() }
    }
}
