//! Members' own Keelchain nodes, which follow the miner, and what can go wrong with one.

use std::time::Duration;

use anyhow::ensure;
use keel_client::{Controls, Link, MiningPace};
use serde::{Deserialize, Serialize};

use super::roles::{KEELCHAIN, KEELCHAIN_NODE};
use crate::cluster::{CONFIG_FILE, Cluster, Disk, NodeId};

/// Who uses which Keelchain node. By default there is only the miner.
#[derive(Debug, Clone, Default)]
pub struct KeelchainNodes {
    /// The members of `keelchain-1`, then those of `keelchain-2`, and so on. The rest use the miner.
    pub members: Vec<Vec<NodeId>>,
    /// Whether they list the miner too, to move on to.
    pub has_spare: bool,
    /// Whether the process of `keelchain-1` runs the later nodes too. None can then be killed alone.
    pub share_a_process: bool,
}

impl KeelchainNodes {
    /// A node for each of `members`.
    pub fn one_each(members: impl IntoIterator<Item = NodeId>) -> Self {
        Self {
            members: members.into_iter().map(|member| vec![member]).collect(),
            ..Self::default()
        }
    }

    /// Every node but the miner.
    pub fn followers(&self) -> Vec<NodeId> {
        (1..=self.members.len()).map(|index| NodeId { role: KEELCHAIN, index }).collect()
    }

    pub(super) fn start(&self, cluster: &Cluster) -> anyhow::Result<()> {
        let mut nodes = self.followers();
        if self.share_a_process && !nodes.is_empty() {
            let file = |id| cluster.folder_of(id).join(CONFIG_FILE);
            let others = nodes.drain(1..).map(|id| format!("--beside={}", file(id).display()));
            let command = Vec::from_iter([KEELCHAIN.to_owned()].into_iter().chain(others));
            cluster.set_command(nodes[0], &Vec::from_iter(command.iter().map(String::as_str)));
        }
        cluster.start(&nodes, Disk::Kept)
    }

    /// The node that `member` uses.
    pub fn node_of(&self, member: NodeId) -> NodeId {
        let place = self.members.iter().position(|members| members.contains(&member));
        place.map_or(KEELCHAIN_NODE, |place| NodeId { role: KEELCHAIN, index: place + 1 })
    }

    /// The member beside which `node` runs, if it is one of the followers.
    pub fn member_of(&self, node: NodeId) -> Option<NodeId> {
        let place = node.index.checked_sub(1).filter(|_| node.role == KEELCHAIN)?;
        self.members.get(place)?.first().copied()
    }
}

/// What can go wrong with a node that follows the miner, while it still answers every call.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::Subcommand)]
#[serde(rename_all = "snake_case")]
pub enum NodeFault {
    /// It stays behind the miner.
    Lag {
        /// By this many blocks.
        #[arg(default_value_t = 1)]
        blocks: u32,
    },
    /// It gets no blocks, and relays nothing.
    Stick,
    /// That, and it mines a branch of its own at half the pace.
    Split,
    /// Its mempool is emptied.
    LoseMempool,
}

impl NodeFault {
    /// Puts `node` under these faults, and ends any others. The miner's blocks are `block` apart.
    pub async fn impose(
        faults: &[Self],
        cluster: &Cluster,
        node: NodeId,
        block: Duration,
    ) -> anyhow::Result<()> {
        ensure!(node != KEELCHAIN_NODE, "it has no Keelchain node of its own");
        let controls = controls_of(cluster, node)?;
        let (mut link, mut pace) = (Link::default(), MiningPace::OnDemand);
        for fault in faults {
            match *fault {
                Self::Lag { blocks } => link.lag_blocks = link.lag_blocks.max(blocks),
                Self::Stick => link.is_cut = true,
                Self::Split => (link.is_cut, pace) = (true, MiningPace::Fixed(block * 2)),
                Self::LoseMempool => controls.clear_mempool().await?,
            }
        }
        controls.set_pace(pace).await?;
        Ok(controls.set_link(link).await?)
    }
}

/// The test controls of one of the cluster's Keelchain nodes.
pub fn controls_of(cluster: &Cluster, node: NodeId) -> anyhow::Result<Controls> {
    let file = cluster.folder_of(node).join(CONFIG_FILE);
    let config: keelchain::Config = node_runtime::config::load(KEELCHAIN, &file)?;
    Ok(Controls::new(config.control))
}
