//! The keys, addresses and configurations of sequencers and relays.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use node_runtime::Secret;
use quay_state::{Amount, Genesis, Network, Rules};
use sequencer::{Peer, Tuning};

use crate::cluster::{Cluster, DATA_FOLDER, KEY_FILE, NodeId};
use crate::shipped;

/// The role of a sequencer. Its index is its place in the genesis.
pub const SEQUENCER: &str = "sequencer";
/// The role of a relay.
pub const RELAY: &str = "relay";
/// The role of a second process with the key of the sequencer of the same index.
const TWIN: &str = "twin";
/// The genesis, in the cluster's folder.
pub const GENESIS_FILE: &str = "genesis";

/// The sequencers' secrets, which must exist before a genesis can.
#[derive(Debug, Clone)]
pub struct Committee(pub Vec<Secret>);

impl Committee {
    /// Fresh secrets for `count` sequencers.
    pub fn generate(count: usize) -> Self {
        Self((0..count).map(|_| Secret::generate()).collect())
    }

    /// The rules of a network that these sequencers run.
    pub fn rules(&self, turn_ms: u64, fee: Amount) -> Rules {
        let sequencers = self.0.iter().map(|secret| sequencer::account_key(secret).id()).collect();
        Rules { sequencers, turn_ms, fee, devnet: true }
    }
}

/// Quay's part of a [`Cluster`].
pub struct Quay {
    /// What clients must know.
    pub network: Network,
    /// In the genesis' order.
    pub sequencers: Vec<NodeId>,
    committee: Committee,
    tuning: Tuning,
    /// Where each sequencer, and each twin, listens for its peers.
    seats: Vec<(NodeId, SocketAddr)>,
}

impl Quay {
    /// Writes the shared files, and adds the sequencers to `cluster` without starting them.
    pub fn lay_out(
        cluster: &Cluster,
        committee: Committee,
        genesis: &Genesis,
        tuning: Tuning,
    ) -> anyhow::Result<Self> {
        let network = genesis.network();
        std::fs::write(cluster.folder().join(GENESIS_FILE), genesis.to_file())?;
        let sequencers: Vec<_> =
            (0..committee.0.len()).map(|index| NodeId { role: SEQUENCER, index }).collect();
        let seats = seats(cluster, &sequencers)?;
        let quay = Self { network, sequencers, committee, tuning, seats };
        quay.seats.iter().try_for_each(|&seat| quay.add_voter(cluster, seat, &quay.seats))?;
        Ok(quay)
    }

    /// Adds a twin for each of `originals`. The twins dial each other and the other sequencers, so
    /// whichever of a pair gets through to a node speaks for their key there.
    pub fn add_twins(
        &self,
        cluster: &Cluster,
        originals: &[NodeId],
    ) -> anyhow::Result<Vec<NodeId>> {
        let twins: Vec<_> = originals.iter().map(|&id| NodeId { role: TWIN, ..id }).collect();
        let twin_seats = seats(cluster, &twins)?;
        let others = self.seats.iter().filter(|(id, _)| !originals.contains(id));
        let peers: Vec<_> = others.chain(&twin_seats).copied().collect();
        for &seat in &twin_seats {
            self.add_voter(cluster, seat, &peers)?;
            cluster.set_command(seat.0, &[SEQUENCER]);
        }
        Ok(twins)
    }

    /// Adds a relay that follows `upstream`, without starting it.
    pub fn add_relay(&self, cluster: &Cluster, upstream: &[NodeId]) -> anyhow::Result<NodeId> {
        let id = NodeId { role: RELAY, index: cluster.nodes_of(RELAY).len() };
        add_relay(cluster, id, cluster.routed_urls(id, upstream)?, None)?;
        Ok(id)
    }

    fn add_voter(
        &self,
        cluster: &Cluster,
        (id, peer_listen): (NodeId, SocketAddr),
        peers: &[(NodeId, SocketAddr)],
    ) -> anyhow::Result<()> {
        let peer = |&(peer, target): &(NodeId, SocketAddr)| {
            anyhow::Ok(Peer {
                index: peer.index.try_into()?,
                address: cluster.route(id, peer, target)?.into(),
            })
        };
        let config = sequencer::Config {
            key_file: KEY_FILE.into(),
            genesis_file: genesis_file(),
            data_dir: DATA_FOLDER.into(),
            api_listen: cluster.new_address()?,
            peer_listen,
            peers: peers
                .iter()
                .filter(|(peer, _)| *peer != id)
                .map(peer)
                .collect::<Result<_, _>>()?,
            bridge: None,
            tuning: self.tuning,
            ..shipped::sequencer()?
        };
        cluster.add(id, config.api_listen, &self.committee.0[id.index], &config)
    }
}

/// Adds a relay that follows the nodes at `upstream`. With a Keelchain node it serves the web app, and
/// keeps an index for it.
pub fn add_relay(
    cluster: &Cluster,
    id: NodeId,
    upstream: Vec<String>,
    keelchain_url: Option<String>,
) -> anyhow::Result<()> {
    let config = relay::Config {
        genesis_file: genesis_file(),
        data_dir: DATA_FOLDER.into(),
        api_listen: cluster.new_address()?,
        upstream,
        index: Some(keelchain_url.is_some()),
        keelchain_url: keelchain_url.map(Into::into),
        ..shipped::relay()?
    };
    cluster.add(id, config.api_listen, &Secret::generate(), &config)
}

fn seats(cluster: &Cluster, ids: &[NodeId]) -> anyhow::Result<Vec<(NodeId, SocketAddr)>> {
    ids.iter().map(|&id| Ok((id, cluster.new_address()?))).collect()
}

/// As seen from a node's own folder.
fn genesis_file() -> PathBuf {
    Path::new("..").join(GENESIS_FILE)
}
