//! Each node's addresses and configuration.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::Context;
use node_runtime::Secret;

use super::keelchain_nodes::KeelchainNodes;
use super::members::Members;
use super::{
    Blueprint, GENESIS_FILE, KEELCHAIN_NODE, LENDER, OPERATOR, PUBLIC_FILE, SEQUENCER, WATCHER,
};
use crate::cluster::{Cluster, DATA_FOLDER, KEY_FILE, NodeId};
use crate::shipped;

const VETO_KEY_FILE: &str = "veto-key";
/// Beyond this many, watchers share out the mirroring of graphs and each knows only some of
/// Quay's nodes: one machine has neither the disk nor the sockets for more.
const FULL_WATCHERS_MAX: usize = 24;
/// More sequencers than may fail at once, and no operator, since most are light and prove no rows.
const SOURCES_OF_A_SHARING_WATCHER: (usize, usize) = (4, 0);

/// Where the nodes that serve Quay's API listen.
pub(super) struct Layout<'a> {
    cluster: &'a Cluster,
    keelchain_nodes: &'a KeelchainNodes,
    sequencers: Vec<NodeId>,
    operators: Vec<NodeId>,
    api: BTreeMap<NodeId, SocketAddr>,
}

impl Blueprint {
    /// Each watcher keeps one in this many of the graphs, and fetches the others when it must.
    pub fn mirror_one_in(&self) -> NonZeroU32 {
        let groups = self.watchers.div_ceil(FULL_WATCHERS_MAX) as u32;
        NonZeroU32::new(groups).unwrap_or(NonZeroU32::MIN)
    }
}

/// Adds a Keelchain node that mines only when told to, and returns the address of its controls.
pub(super) fn add_keelchain(
    cluster: &Cluster,
    blueprint: &Blueprint,
    id: NodeId,
) -> anyhow::Result<SocketAddr> {
    // A node that is never restarted needs no disk.
    let has_own_process = id.index <= 1 || !blueprint.keelchain_nodes.share_a_process;
    let miner = Some(KEELCHAIN_NODE).filter(|miner| *miner != id);
    let config = keelchain::Config {
        follow: cluster.routed_urls(id, miner.as_slice())?,
        rpc: cluster.new_address_of(id)?,
        control: cluster.new_address()?,
        data: has_own_process.then(|| DATA_FOLDER.into()),
        spacing: keelchain::Spacing::OnDemand,
        background_fill: 0.0,
        // TOML has no larger integers.
        seed: blueprint.keelchain.seed & i64::MAX.cast_unsigned(),
        ..blueprint.keelchain.clone()
    };
    cluster.add(id, config.rpc, &Secret::generate(), &config)?;
    Ok(config.control)
}

impl<'a> Layout<'a> {
    /// Adds every sequencer, operator, lender and watcher to the cluster, and their Keelchain nodes.
    pub fn add_nodes(
        cluster: &'a Cluster,
        blueprint: &'a Blueprint,
        members: &Members,
    ) -> anyhow::Result<()> {
        let ids = |role, count| Vec::from_iter((0..count).map(|index| NodeId { role, index }));
        let sequencers = ids(SEQUENCER, blueprint.sequencers);
        let operators = ids(OPERATOR, blueprint.operators);
        let api = addresses(cluster, sequencers.iter().chain(&operators))?;
        let peers = addresses(cluster, &sequencers)?;
        let keelchain_nodes = &blueprint.keelchain_nodes;
        for id in keelchain_nodes.followers() {
            add_keelchain(cluster, blueprint, id)?;
        }
        let layout = Self { cluster, keelchain_nodes, sequencers, operators, api };
        for (id, secret) in layout.sequencers.iter().zip(&members.committee.0) {
            layout.add_sequencer(*id, secret, &peers)?;
        }
        for (id, secret) in layout.operators.iter().zip(&members.operators) {
            layout.add_operator(*id, secret, members.veto.as_ref())?;
        }
        for (id, secret) in ids(LENDER, blueprint.lenders).into_iter().zip(&members.lenders) {
            layout.add_lender(id, secret)?;
        }
        let watchers = ids(WATCHER, blueprint.watchers);
        watchers.into_iter().try_for_each(|id| layout.add_watcher(id, blueprint.mirror_one_in()))
    }

    fn add_sequencer(
        &self,
        id: NodeId,
        secret: &Secret,
        peers: &BTreeMap<NodeId, SocketAddr>,
    ) -> anyhow::Result<()> {
        let peer = |(&peer, &target): (&NodeId, &SocketAddr)| {
            let address = self.cluster.route(id, peer, target)?.into();
            anyhow::Ok(sequencer::Peer { index: peer.index.try_into()?, address })
        };
        let others = peers.iter().filter(|(peer, _)| **peer != id);
        let shipped = shipped::sequencer()?;
        let bridge = shipped.bridge.context("the shipped sequencer serves no bridge")?;
        let config = sequencer::Config {
            key_file: KEY_FILE.into(),
            genesis_file: shared(GENESIS_FILE),
            data_dir: DATA_FOLDER.into(),
            api_listen: self.api[&id],
            peer_listen: peers[&id],
            peers: others.map(peer).collect::<Result<_, _>>()?,
            bridge: Some(sequencer::bridge::Config {
                keelchain_url: self.keelchain_url(id)?.into(),
                sequencer_urls: self.urls(id, &self.sequencers)?,
                operator_urls: self.urls(id, &self.operators)?,
                ..bridge
            }),
            ..shipped
        };
        self.cluster.add(id, self.api[&id], secret, &config)
    }

    fn add_operator(
        &self,
        id: NodeId,
        secret: &Secret,
        veto: Option<&Secret>,
    ) -> anyhow::Result<()> {
        let shipped = shipped::operator()?;
        let config = operator::Config {
            key_file: KEY_FILE.into(),
            veto_key_file: veto.map(|_| VETO_KEY_FILE.into()),
            genesis_file: shared(GENESIS_FILE),
            data_dir: DATA_FOLDER.into(),
            api_listen: self.api[&id],
            console_listen: Some(self.cluster.new_address_of(id)?),
            keelchain: self.keelchain_url(id)?.into(),
            sequencers: self.urls(id, &self.sequencers)?,
            operators: self.urls(id, &self.operators)?,
            ..shipped
        };
        self.cluster.add(id, self.api[&id], secret, &config)?;
        let veto_key_file = self.cluster.folder_of(id).join(VETO_KEY_FILE);
        Ok(veto.map_or(Ok(()), |veto| veto.save_as_test_key(&veto_key_file))?)
    }

    fn add_lender(&self, id: NodeId, secret: &Secret) -> anyhow::Result<()> {
        let shipped = shipped::lender()?;
        let config = lender::Config {
            key_file: KEY_FILE.into(),
            genesis_file: shared(GENESIS_FILE),
            data_dir: DATA_FOLDER.into(),
            listen: self.cluster.new_address_of(id)?,
            console_listen: Some(self.cluster.new_address_of(id)?),
            keelchain_url: self.keelchain_url(id)?.into(),
            quay_urls: self.urls(id, &self.sequencers)?,
            ..shipped
        };
        self.cluster.add(id, config.listen, secret, &config)
    }

    fn add_watcher(&self, id: NodeId, mirror_one_in: NonZeroU32) -> anyhow::Result<()> {
        let (sequencers, operators) = match mirror_one_in {
            NonZeroU32::MIN => (usize::MAX, usize::MAX),
            _ => SOURCES_OF_A_SHARING_WATCHER,
        };
        let some = |all: &[NodeId], count: usize| {
            Vec::from_iter(all.iter().copied().cycle().skip(id.index).take(count.min(all.len())))
        };
        let sources = [some(&self.sequencers, sequencers), some(&self.operators, operators)];
        let config = watcher::Config {
            key_file: Some(KEY_FILE.into()),
            network_file: shared(PUBLIC_FILE),
            data_dir: DATA_FOLDER.into(),
            listen: self.cluster.new_address_of(id)?,
            keelchain_url: self.keelchain_url(id)?.into(),
            quay_urls: self.urls(id, &sources.concat())?,
            mirror_one_in,
            ..shipped::watcher()?
        };
        self.cluster.add(id, config.listen, &Secret::generate(), &config)
    }

    fn urls(&self, from: NodeId, to: &[NodeId]) -> anyhow::Result<Vec<String>> {
        to.iter().map(|to| routed_url(self.cluster, from, *to, self.api[to])).collect()
    }

    fn keelchain_url(&self, from: NodeId) -> anyhow::Result<String> {
        let mut nodes = vec![self.keelchain_nodes.node_of(from)];
        nodes.extend(self.keelchain_nodes.has_spare.then_some(KEELCHAIN_NODE));
        Ok(self.cluster.routed_urls(from, &nodes)?.join(","))
    }
}

pub(super) fn routed_url(
    cluster: &Cluster,
    from: NodeId,
    to: NodeId,
    target: SocketAddr,
) -> anyhow::Result<String> {
    Ok(format!("http://{}", cluster.route(from, to, target)?))
}

fn addresses<'a>(
    cluster: &Cluster,
    ids: impl IntoIterator<Item = &'a NodeId>,
) -> anyhow::Result<BTreeMap<NodeId, SocketAddr>> {
    ids.into_iter().map(|id| Ok((*id, cluster.new_address_of(*id)?))).collect()
}

/// A file in the cluster's folder, as seen from a node's.
fn shared(file: &str) -> PathBuf {
    Path::new("..").join(file)
}
