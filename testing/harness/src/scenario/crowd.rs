//! The `[crowd]` table.

use serde::Deserialize;

use super::ranges::within;

/// Each wallet has a loopback address of its own, and there are this many.
const WALLETS_MAX: usize = 65_000;

/// Wallets that stay open and listen for their news, and the relays that serve them.
#[derive(Debug, Clone, Copy, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Crowd {
    /// How many listen. They are spread evenly over the ranks, starting with the busiest wallet.
    pub wallets: usize,
    /// How many relays they can use. They all try the same one first.
    pub relays: usize,
    /// How many more relays stand between those and the sequencers.
    pub upstream_relays: usize,
}

impl Crowd {
    pub(super) fn check(&self, all_wallets: usize) -> anyhow::Result<()> {
        within("wallets", self.wallets, 0, all_wallets.min(WALLETS_MAX))?;
        within("relays", self.relays, self.wallets.min(1), 100)?;
        within("upstream_relays", self.upstream_relays, 0, 100)
    }
}
