//! A node's settings.

use crate::{Floor, NodeError, Rules, Spacing, Strangers};
use serde::{Deserialize, Serialize};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

/// A node's settings. The controls can change the pace and the strangers until the next start.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// Where Bitcoin Core's calls are served. Port 0 takes a free one.
    pub rpc: SocketAddr,
    /// Where the test controls are served, which must be on loopback.
    pub control: SocketAddr,
    /// Whether there are controls at all. Without them, nobody can favour a transaction either.
    pub has_controls: bool,
    /// The chain's folder. With none, the chain ends with the process.
    pub data: Option<PathBuf>,
    /// The URLs of the nodes that it follows. With any, it mines only when its controls say so.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub follow: Vec<String>,
    /// Each `user:password` whose holder has turns of its own, whoever else calls from its address.
    ///
    /// A member's calls then don't wait behind a flood from that address. There are none by default,
    /// since each is a secret to hand out. Set them on a node that members share with strangers. See
    /// `journal/bugs/K40-shared-keelchain-node.md`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub logins: Vec<String>,
    /// The pace.
    pub block_ms: u64,
    /// How blocks keep it.
    pub spacing: Spacing,
    /// The most that a block holds.
    pub block_vbytes: u32,
    /// The most that the mempool holds.
    pub mempool_vbytes: u64,
    /// The rules of its floor.
    ///
    /// [`Floor::Hostile`] shows what still gets through a floor that anyone can raise, a gain that
    /// has no figure. It is not the default because no real node is that bad. Choose it to test
    /// Challenges, Vetoes and bumps. See `journal/late-challenges.md`.
    pub floor: Floor,
    /// The going fee rate while blocks have room, in units per vbyte.
    pub normal_feerate: u32,
    /// The share of each block that strangers ask for.
    ///
    /// Their transactions make a fee market, a gain that has no figure. It is 0 by default so that
    /// blocks hold only what a test sent. Raise it to test bidding; scenarios use 0.2. See
    /// `journal/keelchain-fee-market.md`.
    pub background_fill: f64,
    /// How long their transactions wait before they give up.
    pub background_blocks: u32,
    /// Whether requests that bring fees go ahead of others when the node is swamped.
    pub favours_payers: bool,
    /// Fixes the strangers' fees and the Poisson draws.
    pub seed: u64,
}

impl Default for Config {
    fn default() -> Self {
        let rules = Rules::default();
        Self {
            rpc: (Ipv4Addr::LOCALHOST, 18443).into(),
            control: (Ipv4Addr::LOCALHOST, 18453).into(),
            has_controls: true,
            data: None,
            follow: Vec::new(),
            logins: Vec::new(),
            block_ms: 2_000,
            spacing: Spacing::Fixed,
            block_vbytes: rules.block_vbytes,
            mempool_vbytes: rules.mempool_vbytes,
            floor: Floor::default(),
            normal_feerate: rules.normal_units_per_vbyte,
            background_fill: 0.0,
            background_blocks: rules.stranger_patience_blocks,
            favours_payers: true,
            seed: rules.seed,
        }
    }
}

impl Config {
    /// Free ports, no disk, no strangers, and blocks only on demand.
    pub fn for_tests() -> Self {
        let free = (Ipv4Addr::LOCALHOST, 0).into();
        Self { rpc: free, control: free, spacing: Spacing::OnDemand, ..Self::default() }
    }

    pub(super) fn rules(&self) -> Result<Rules, NodeError> {
        if !(1_000..=1_000_000).contains(&self.block_vbytes) {
            return Err(NodeError::Config("block_vbytes must be from 1,000 to 1,000,000"));
        }
        Ok(Rules {
            block_vbytes: self.block_vbytes,
            mempool_vbytes: self.mempool_vbytes,
            normal_units_per_vbyte: self.normal_feerate,
            stranger_patience_blocks: self.background_blocks,
            seed: self.seed,
        })
    }

    pub(super) fn peers(&self) -> Result<Vec<reqwest::Url>, NodeError> {
        let parse = |url: &String| reqwest::Url::parse(url).ok().filter(|it| it.scheme() == "http");
        let peers: Option<_> = self.follow.iter().map(parse).collect();
        peers.ok_or(NodeError::Config("`follow` takes URLs such as http://127.0.0.1:18443"))
    }

    pub(super) fn strangers(&self) -> Result<Strangers, NodeError> {
        Strangers::new(self.background_fill, 1.0).map_err(NodeError::Config)
    }
}
