//! A whole bridge on one machine: Keelchain, sequencers, operators and watchers, each a process.
//!
//! Its genesis is signed in this one process, for speed. The outputs and signatures are real.

mod blueprint;
mod endowment;
mod genesis;
mod keelchain_nodes;
mod layout;
mod members;
mod roles;
mod saved;
mod wallets;

use std::{sync::Arc, time::Duration};

use anyhow::Context as _;
use bitcoin::TxOut;
pub use blueprint::Blueprint;
pub use ceremony::Override;
use endowment::Endowment;
use genesis::Makings;
use keel_client::{Controls, MiningPace};
use keelchain::Spacing;
pub use keelchain_nodes::{KeelchainNodes, NodeFault, controls_of};
use layout::Layout;
use members::Members;
use params::KeelHeight;
use quay_state::bridge::{Change, KeelBlockId, RosterVersion};
pub use saved::SavedBridge;
use tx_graph::{Coin, Context, RosterAnnouncement, RosterId};
use wallet::Public;
pub use wallets::Wallets;

use crate::cluster::{Cluster, Disk, NodeId};
pub use crate::quay::{GENESIS_FILE, SEQUENCER};
pub use roles::{KEELCHAIN, KEELCHAIN_NODE, LENDER, OPERATOR, PUBLIC_FILE, USERS, WATCHER};

/// Fifty replicas, each hashing millions of accounts, take minutes on one machine.
const START_TIMEOUT: Duration = Duration::from_secs(600);

/// A founded bridge. Dropping it kills its nodes.
pub struct Bridge {
    /// The processes.
    pub cluster: Cluster,
    /// What it was made from.
    pub blueprint: Blueprint,
    /// What a user must know. Its addresses are those that faults on links apply to.
    pub public: Public,
    /// The wallets with opening balances.
    pub wallets: Wallets,
    /// The Keelchain block that Quay starts from.
    pub founded_on: KeelBlockId,
    /// The change that gave its genesis deposit keys, if it has any.
    first_change: Option<Change>,
    /// Keelchain's miner, with no proxy on the way.
    pub keelchain: keel_client::Client,
    /// Keelchain's faucet, miner and reorgs.
    pub controls: Controls,
}

impl Bridge {
    /// Starts Keelchain, funds and signs the genesis, and lays out the other nodes in an empty
    /// `cluster`. Each of `gifts` is paid and buried first, and comes back as a coin.
    pub async fn found(
        cluster: Cluster,
        blueprint: Blueprint,
        gifts: &[TxOut],
    ) -> anyhow::Result<(Self, Vec<Coin>)> {
        let controls = Controls::new(layout::add_keelchain(&cluster, &blueprint, KEELCHAIN_NODE)?);
        let keelchain = keel_client::Client::new(cluster.url(KEELCHAIN_NODE));
        cluster.start(&[KEELCHAIN_NODE], Disk::Kept)?;
        let members = Members::generate(&blueprint);
        let context = Context::new(members.roster(), blueprint.settings.params.clone())?;
        cluster.wait_ready(&[KEELCHAIN_NODE], START_TIMEOUT).await?;

        let gifts = endowment::fund(&controls, gifts).await?;
        let endowment = Endowment::fund(&controls, &blueprint, &context).await?;
        let deposit_keys = members.deposit_keys(context.params());
        if let Some(keys) = &deposit_keys {
            let announcement = RosterAnnouncement::of(keys.roster.context()?);
            endowment::fund(&controls, &announcement.outputs(&context)).await?;
        }
        let buried = tip_of(&keelchain).await?;
        controls.mine(u32::from(context.params().burial_blocks) - 1).await?;
        let tip = tip_of(&keelchain).await?;

        let makings = Makings {
            blueprint: &blueprint,
            members: &members,
            context: &context,
            deposit_keys: deposit_keys.as_ref(),
            endowment,
            tip,
            buried,
        };
        let (genesis, wallets) = makings.into_genesis()?;

        Layout::add_nodes(&cluster, &blueprint, &members)?;
        let url = |to| layout::routed_url(&cluster, USERS, to, cluster.address(to));

        let public = Public {
            version: params::formats::NETWORK_FILE.version,
            network: genesis.network(),
            settings: blueprint.settings.clone(),
            roster: context.roster().clone(),
            generation: Default::default(),
            quay_urls: servers(&cluster).into_iter().map(url).collect::<Result<_, _>>()?,
            index_urls: Vec::new(),
            keelchain_url: url(KEELCHAIN_NODE)?,
        };
        std::fs::write(cluster.folder().join(GENESIS_FILE), genesis.to_file())?;
        std::fs::write(cluster.folder().join(PUBLIC_FILE), serde_json::to_vec_pretty(&public)?)?;
        let founded_on = tip;
        let first_change = deposit_keys.and_then(|keys| keys.roster.change().cloned());
        Ok((
            Self {
                cluster,
                blueprint,
                public,
                wallets,
                founded_on,
                first_change,
                keelchain,
                controls,
            },
            gifts,
        ))
    }

    /// The roster that wallets make addresses under at the genesis.
    pub fn first_roster(&self) -> (RosterId, Arc<RosterVersion>) {
        let Public { roster, settings, .. } = &self.public;
        let founders = RosterVersion::new(roster.clone(), settings.params.clone());
        match self.first_change.clone().and_then(|change| founders.amend(change).ok()) {
            Some(with_keys) => (RosterId(1), Arc::new(with_keys)),
            None => (RosterId(0), Arc::new(founders)),
        }
    }

    /// Starts every node but Keelchain's miner, and waits until all are ready. Keelchain
    /// stands still until [`Bridge::start_mining`].
    pub async fn start_nodes(&self) -> anyhow::Result<()> {
        let keelchain_nodes = &self.blueprint.keelchain_nodes;
        keelchain_nodes.start(&self.cluster)?;
        self.cluster.wait_ready(&keelchain_nodes.followers(), START_TIMEOUT).await?;
        let followers = [WATCHER, LENDER].map(|role| self.cluster.nodes_of(role)).concat();
        for nodes in [servers(&self.cluster), followers] {
            self.cluster.start(&nodes, Disk::Kept)?;
            self.cluster.wait_ready(&nodes, START_TIMEOUT).await?;
        }
        Ok(())
    }

    /// Starts the sequencers alone, and waits until they are ready.
    pub async fn start_sequencers(&self, within: Duration) -> anyhow::Result<()> {
        let sequencers = self.cluster.nodes_of(SEQUENCER);
        self.cluster.start(&sequencers, Disk::Kept)?;
        self.cluster.wait_ready(&sequencers, within).await
    }

    /// Sets the blueprint's pace and strangers going. A Keelchain that restarts needs this again.
    pub async fn start_mining(&self) -> anyhow::Result<()> {
        let keelchain::Config { spacing, block_ms, background_fill, .. } = self.blueprint.keelchain;
        let pace = match spacing {
            Spacing::Fixed => MiningPace::Fixed(Duration::from_millis(block_ms)),
            Spacing::Poisson => MiningPace::Poisson(Duration::from_millis(block_ms)),
            Spacing::OnDemand => MiningPace::OnDemand,
        };
        self.controls.set_strangers(background_fill, 1.0).await?;
        self.controls.set_pace(pace).await.context("can't start the miner")
    }
}

/// The nodes that serve Quay's API: the sequencers, and then the operators.
pub(crate) fn servers(cluster: &Cluster) -> Vec<NodeId> {
    [cluster.nodes_of(SEQUENCER), cluster.nodes_of(OPERATOR)].concat()
}

async fn tip_of(keelchain: &keel_client::Client) -> anyhow::Result<KeelBlockId> {
    let tip = keelchain.tip().await?;
    Ok(KeelBlockId { height: KeelHeight(tip.height), hash: tip.hash })
}
