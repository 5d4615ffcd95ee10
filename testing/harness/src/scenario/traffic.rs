//! The `[[traffic]]` tables.

use serde::Deserialize;

use super::ranges::within;

const RATE_MAX: f64 = 10_000_000.0;
const COINS_MAX: f64 = 1_000_000.0;

/// A steady load. Its rates are means for one block.
#[derive(Debug, Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Phase {
    /// Its first block.
    pub from_block: u32,
    /// The block after its last. No phase outlasts the scenario's `blocks`.
    pub to_block: u32,
    /// Payments into the bridge.
    pub deposits: f64,
    /// Payments out of it.
    pub withdrawals: f64,
    /// Payments inside Quay.
    pub transfers: f64,
    /// Reads of balances and statuses.
    pub reads: f64,
    /// How unevenly wallets are chosen; 0 is evenly.
    pub zipf: f64,
    /// The sizes of deposits.
    pub deposit_coins: Amounts,
    /// The sizes of withdrawals, before a wallet's balance caps them.
    pub withdrawal_coins: Amounts,
    /// The share of deposits whose owners ask for an advance.
    pub fast: f64,
    /// The share of deposits that pay an address of the founders' roster, which has no deposit keys.
    pub old_addresses: f64,
    /// Bad requests, as a share of all the others, on top of them.
    pub hostile: f64,
}

/// A log-normal spread of amounts, in coins.
#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Amounts {
    /// Half are smaller than this.
    pub median: f64,
    /// The standard deviation of their logarithm; 0 makes them all the median.
    #[serde(default)]
    pub sigma: f64,
    /// Larger ones are cut down to this.
    pub max: Option<f64>,
}

impl Default for Phase {
    fn default() -> Self {
        Self {
            from_block: 0,
            to_block: u32::MAX,
            deposits: 0.0,
            withdrawals: 0.0,
            transfers: 0.0,
            reads: 0.0,
            zipf: 1.1,
            deposit_coins: Amounts { median: 0.4, sigma: 1.5, max: Some(500.0) },
            withdrawal_coins: Amounts { median: 0.2, sigma: 1.5, max: Some(500.0) },
            fast: 0.0,
            old_addresses: 0.0,
            hostile: 0.0,
        }
    }
}

impl Phase {
    /// Bad requests in a block.
    pub fn hostile_rate(&self) -> f64 {
        self.hostile * (self.deposits + self.withdrawals + self.transfers + self.reads)
    }

    pub(super) fn at_load(&self, load: f64) -> Self {
        Self {
            deposits: self.deposits * load,
            withdrawals: self.withdrawals * load,
            transfers: self.transfers * load,
            reads: self.reads * load,
            ..*self
        }
    }

    pub(super) fn check(&self) -> anyhow::Result<()> {
        within("from_block", self.from_block, 0, self.to_block)?;
        within("deposits", self.deposits, 0.0, RATE_MAX)?;
        within("withdrawals", self.withdrawals, 0.0, RATE_MAX)?;
        within("transfers", self.transfers, 0.0, RATE_MAX)?;
        within("reads", self.reads, 0.0, RATE_MAX)?;
        within("zipf", self.zipf, 0.0, 100.0)?;
        within("fast", self.fast, 0.0, 1.0)?;
        within("old_addresses", self.old_addresses, 0.0, 1.0)?;
        within("hostile", self.hostile, 0.0, 100.0)?;
        [self.deposit_coins, self.withdrawal_coins].iter().try_for_each(|amounts| {
            within("median", amounts.median, 1e-8, COINS_MAX)?;
            within("sigma", amounts.sigma, 0.0, 100.0)?;
            within("max", amounts.largest(), 1e-8, f64::MAX)
        })
    }
}

impl Amounts {
    /// The cap on one amount.
    pub fn largest(&self) -> f64 {
        self.max.unwrap_or(COINS_MAX)
    }
}
