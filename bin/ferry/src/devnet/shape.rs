//! What kind of devnet to start.

use clap::Args;
use harness::bridge::{Blueprint, KeelchainNodes, Override};
use serde::{Deserialize, Serialize};

/// What a devnet is founded with.
#[derive(Args, Clone, Serialize, Deserialize)]
pub(super) struct Shape {
    /// How many sequencers run Quay.
    #[arg(long, default_value_t = 4)]
    pub(super) sequencers: usize,
    /// How many operators sign graphs and front withdrawals.
    #[arg(long, default_value_t = 4)]
    pub(super) operators: usize,
    /// How many watchers there are besides the operators.
    #[arg(long, default_value_t = 1)]
    pub(super) watchers: usize,
    /// How many lenders advance fast deposits.
    #[arg(long, default_value_t = 1)]
    lenders: usize,
    /// Milliseconds between Keelchain blocks.
    #[arg(long, default_value_t = 2_000)]
    block_ms: u64,
    /// Give each member a Keelchain node of its own, which `ferry devnet node` can spoil.
    // Turn it on to see how a member copes with a node that lags or sticks. It is off because each
    // node holds a chain and a mempool of its own. See `journal/keelchain-network.md`.
    #[arg(long)]
    #[serde(default)]
    own_nodes: bool,
    /// Change one of the bridge's settings, such as `take_blocks=144`.
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
}

impl Shape {
    pub(super) fn blueprint(&self) -> anyhow::Result<Blueprint> {
        let Self { sequencers, operators, watchers, lenders, block_ms, .. } = *self;
        let mut blueprint =
            Blueprint { lenders, ..Blueprint::new(sequencers, operators, watchers, block_ms) };
        if self.own_nodes {
            blueprint.keelchain_nodes = KeelchainNodes::one_each(blueprint.members());
        }
        blueprint.set(&self.set)?;
        Ok(blueprint)
    }
}
