//! Scenario files: what the world does to a bridge. `docs/reference/scenarios.md` is their
//! reference.
//!
//! A file is checked whole before anything starts, and a key that isn't known is an error: a fault
//! that was skipped would be a false pass.

mod checks;
mod crowd;
mod fault;
mod fault_table;
mod ranges;
mod regions;
mod traffic;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

pub use adversary::Cheat;
use anyhow::ensure;
use bitcoin::{Amount, FeeRate};
pub use crowd::Crowd;
pub use fault::{Cheating, Effect, Fault, Reorg, Role, Victims};
use keelchain::Floor;
use params::Params;
use quay_state::bridge::Settings;
pub use regions::{Link, Region};
use serde::Deserialize;
pub use traffic::{Amounts, Phase};

use crate::bridge::{Blueprint, KEELCHAIN_NODE, KeelchainNodes, Override};
use crate::cluster::{Geography, NodeId};

/// One scenario.
#[derive(Debug, Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// Its name.
    pub name: String,
    /// Fixes the draws of traffic and victims.
    pub seed: u64,
    /// How long load is offered for.
    pub blocks: u32,
    /// The longest wait for the work to finish after that.
    pub drain_blocks: u32,
    /// Allows more cheating sequencers than Quay is built to bear.
    ///
    /// A scenario can then play a captured Quay, a gain that has no figure. It is off by default so
    /// that a slip in a file isn't taken for a broken promise. Turn it on to test the lower rows of
    /// the trust table. See `journal/captured-quay.md`.
    pub beyond_assumptions: bool,
    /// What the file's rates have been multiplied by.
    #[serde(skip)]
    pub load: f64,
    /// The base ledger.
    pub keelchain: Keelchain,
    /// The nodes.
    pub cluster: Nodes,
    /// Where they are, if not all in one place.
    #[serde(rename = "region")]
    pub regions: Vec<Region>,
    /// What joins each pair of regions.
    #[serde(rename = "link")]
    pub links: Vec<Link>,
    /// The state before block 0.
    pub ledger: Ledger,
    /// The wallets that listen, and their relays.
    pub crowd: Crowd,
    /// The load. Phases that overlap add up.
    pub traffic: Vec<Phase>,
    /// The faults. Those due in one block start in this order.
    #[serde(rename = "fault")]
    pub faults: Vec<Fault>,
    /// Upper limits on the report's numbers.
    pub expect: BTreeMap<String, f64>,
    /// Lower limits.
    pub expect_min: BTreeMap<String, f64>,
}

/// The `[keelchain]` table.
#[derive(Debug, Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Keelchain {
    /// The miner's pace.
    pub block_ms: u64,
    /// How it keeps that pace.
    pub spacing: Spacing,
    /// The most that a block holds.
    pub block_vbytes: u32,
    /// The fee rate in quiet times, in units per vbyte.
    pub normal_feerate: u32,
    /// The share of each block that strangers ask for.
    pub background_fill: f64,
    /// How long their transactions wait before they give up.
    pub background_blocks: u32,
    /// The most that the mempool holds.
    pub mempool_vbytes: u64,
    /// The rules of its floor.
    pub floor: Floor,
    /// Whether a swamped node serves requests that bring fees first.
    ///
    /// In one claim storm on 4 cores it left Challenges 2 blocks of slack in place of none. It is
    /// off by default because a real node has no such line. Turn it on only to measure what it
    /// would give. See `journal/swamped-node.md`.
    pub favours_payers: bool,
    /// Who has a node that follows the miner.
    pub nodes: NodeOwners,
    /// Whether members list the miner after their own node.
    ///
    /// A fault on a member's node then costs it about a second. It is off by default so that such
    /// faults are felt in full. Turn it on to test moving on. See `journal/keelchain-network.md`.
    pub spare_node: bool,
}

/// Who has a Keelchain node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeOwners {
    /// Everyone calls the miner.
    One,
    /// The members of a region share one.
    EachRegion,
    /// Every sequencer, operator, watcher and lender.
    EachMember,
}

/// How the times of blocks are spread.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Spacing {
    /// Evenly.
    Fixed,
    /// At random.
    Poisson,
}

/// Which block counts the bridge's timelocks have.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Timeouts {
    /// The shortest that are safe.
    Test,
    /// Those that a founded bridge gets.
    Production,
}

/// The `[cluster]` table.
#[derive(Debug, Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Nodes {
    /// How many sequencers run.
    pub sequencers: usize,
    /// How many operators run.
    pub operators: usize,
    /// How many watchers run besides them.
    pub watchers: usize,
    /// How many lenders run.
    pub lenders: usize,
    /// Each one's opening balance on Quay.
    pub lender_coins: f64,
    /// How many operators together can kill any claim; 0 turns the veto off.
    pub veto_operators: u16,
    /// Whether operators add lanes to a bridge that was founded with few.
    pub adds_lanes: bool,
    /// Whether killed sequencers must raise `history_lost` as they come back, and then get consent.
    pub owners_consent: bool,
    /// A sequencer's turn, if not a twentieth of a block.
    pub turn_ms: Option<u64>,
    /// Each operator's own money.
    pub operator_coins: f64,
    /// Each operator's unused stake outputs of each size. By default, enough for all the deposits.
    pub stake_outputs: Option<u32>,
    /// The timelocks.
    pub timeouts: Timeouts,
}

/// The `[ledger]` table.
#[derive(Debug, Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Ledger {
    /// How many wallets there are.
    pub wallets: usize,
    /// What they hold together.
    pub locked_coins: f64,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            name: "example".to_owned(),
            seed: 1,
            blocks: 60,
            drain_blocks: 200,
            beyond_assumptions: false,
            load: 1.0,
            keelchain: Keelchain::default(),
            cluster: Nodes::default(),
            regions: Vec::new(),
            links: Vec::new(),
            ledger: Ledger::default(),
            crowd: Crowd::default(),
            traffic: Vec::new(),
            faults: Vec::new(),
            expect: BTreeMap::new(),
            expect_min: BTreeMap::new(),
        }
    }
}

impl Default for Keelchain {
    fn default() -> Self {
        Self {
            block_ms: 2_000,
            spacing: Spacing::Fixed,
            block_vbytes: 1_000_000,
            normal_feerate: 10,
            background_fill: 0.2,
            background_blocks: 3,
            mempool_vbytes: 50_000_000,
            floor: Floor::Sound,
            favours_payers: false,
            nodes: NodeOwners::One,
            spare_node: false,
        }
    }
}

impl Default for Nodes {
    fn default() -> Self {
        Self {
            sequencers: 12,
            operators: 40,
            watchers: 12,
            lenders: 0,
            lender_coins: 2_500.0,
            veto_operators: 0,
            adds_lanes: true,
            owners_consent: false,
            turn_ms: None,
            operator_coins: 25_000.0,
            stake_outputs: None,
            timeouts: Timeouts::Test,
        }
    }
}

impl Default for Ledger {
    fn default() -> Self {
        Self { wallets: 400_000, locked_coins: 2_000_000.0 }
    }
}

impl std::str::FromStr for Scenario {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let scenario: Self = toml::from_str(text)?;
        scenario.check()?;
        Ok(scenario)
    }
}

impl Scenario {
    /// Reads and checks a file.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        std::fs::read_to_string(path)?.parse()
    }

    /// The time that one block stands for.
    pub fn block(&self) -> Duration {
        Duration::from_millis(self.keelchain.block_ms)
    }

    /// The same scenario with every rate multiplied by `load`.
    #[must_use]
    pub fn at_load(&self, load: f64) -> Self {
        let traffic = self.traffic.iter().map(|phase| phase.at_load(load)).collect();
        Self { traffic, load: self.load * load, ..self.clone() }
    }

    /// The nodes that have this role.
    pub fn nodes_of(&self, role: Role) -> Vec<NodeId> {
        let count = match role {
            Role::Sequencer => self.cluster.sequencers,
            Role::Operator => self.cluster.operators,
            Role::Watcher => self.cluster.watchers,
            Role::Lender => self.cluster.lenders,
            Role::Relay => self.crowd.relays,
            Role::Keelchain => 1 + self.keelchain_nodes().members.len(),
        };
        (0..count).map(|index| role.node(index)).collect()
    }

    /// Who uses which Keelchain node.
    pub fn keelchain_nodes(&self) -> KeelchainNodes {
        let all = || Role::MEMBERS.into_iter().flat_map(|role| self.nodes_of(role));
        let in_region = |region| all().filter(|id| self.region_of(*id) == Some(region)).collect();
        let members = match self.keelchain.nodes {
            NodeOwners::One => Vec::new(),
            NodeOwners::EachRegion => (0..self.regions.len()).map(in_region).collect(),
            NodeOwners::EachMember => KeelchainNodes::one_each(all()).members,
        };
        // A fault on a region may kill its nodes.
        let share_a_process = self.regions.is_empty();
        KeelchainNodes { members, has_spare: self.keelchain.spare_node, share_a_process }
    }

    /// The number of a node's region. The users and Keelchain's miner have none: they are as near as
    /// the first, but stand for the world outside the bridge, so a fault on a region spares them.
    pub fn region_of(&self, id: NodeId) -> Option<usize> {
        let role = Role::ALL.into_iter().find(|role| role.node(id.index) == id)?;
        if role == Role::Keelchain {
            return self.region_of(self.keelchain_nodes().member_of(id)?);
        }
        let mut placed = 0;
        self.regions.iter().position(|region| {
            placed += region.count(role);
            id.index < placed
        })
    }

    /// The nodes that a fault may fall on.
    pub fn candidates(&self, fault: &Fault) -> anyhow::Result<Vec<NodeId>> {
        let mut nodes = match fault.victims {
            Victims::Region => self.nodes().collect(),
            Victims::Drawn(Role::Keelchain, _) => vec![KEELCHAIN_NODE],
            victims => victims.role().map_or_else(Vec::new, |role| self.nodes_of(role)),
        };
        if let Some(name) = &fault.region {
            let region = regions::find(&self.regions, name)?;
            nodes.retain(|id| self.region_of(*id) == Some(region));
            ensure!(!nodes.is_empty(), "the region `{name}` has no node for a fault to fall on");
        }
        if let Some(index) = fault.index {
            ensure!(
                matches!(fault.victims, Victims::Drawn(_, 1)),
                "`index` names one node of a `role`"
            );
            nodes.retain(|id| id.index == index);
            ensure!(!nodes.is_empty(), "there is no such node with `index` {index}");
        }
        Ok(nodes)
    }

    /// Where the nodes are, for the cluster's proxies.
    pub fn geography(&self) -> anyhow::Result<Geography> {
        Ok(Geography {
            regions: self.nodes().filter_map(|id| Some((id, self.region_of(id)?))).collect(),
            trunks: regions::trunks(&self.regions, &self.links)?,
        })
    }

    fn nodes(&self) -> impl Iterator<Item = NodeId> {
        Role::ALL.into_iter().flat_map(|role| self.nodes_of(role))
    }

    /// The highest multiple of the normal fee rate that strangers ever pay.
    pub fn fee_times_max(&self) -> f64 {
        let times = self.faults.iter().map(|fault| match fault.effect {
            Effect::Fees { times } => times,
            _ => 1.0,
        });
        times.fold(1.0, f64::max)
    }

    /// The bridge that this scenario is played on.
    pub fn blueprint(&self, overrides: &[Override]) -> anyhow::Result<Blueprint> {
        let Self { keelchain, cluster, ledger, .. } = self;
        let Nodes { sequencers, operators, watchers, .. } = *cluster;
        let mut blueprint = Blueprint::new(sequencers, operators, watchers, keelchain.block_ms);
        blueprint.turn_ms = cluster.turn_ms.unwrap_or(blueprint.turn_ms);
        blueprint.stake_outputs = cluster.stake_outputs;
        blueprint.operator_coins = coins(cluster.operator_coins);
        (blueprint.lenders, blueprint.lender_coins) =
            (cluster.lenders, coins(cluster.lender_coins));
        (blueprint.wallets, blueprint.locked) = (ledger.wallets, coins(ledger.locked_coins));
        blueprint.keelchain = keelchain::Config {
            spacing: match keelchain.spacing {
                Spacing::Fixed => keelchain::Spacing::Fixed,
                Spacing::Poisson => keelchain::Spacing::Poisson,
            },
            block_vbytes: keelchain.block_vbytes,
            normal_feerate: keelchain.normal_feerate,
            background_fill: keelchain.background_fill,
            background_blocks: keelchain.background_blocks,
            mempool_vbytes: keelchain.mempool_vbytes,
            floor: keelchain.floor,
            favours_payers: keelchain.favours_payers,
            seed: self.seed,
            ..blueprint.keelchain
        };
        blueprint.keelchain_nodes = self.keelchain_nodes();
        blueprint.adds_lanes = cluster.adds_lanes;
        blueprint.settings = Settings::new(match cluster.timeouts {
            Timeouts::Test => Params::test(),
            Timeouts::Production => Params::production(),
        });
        // As at a real founding, long turns lengthen the time to sign.
        let least_ms = Settings::least_signing_ms(cluster.sequencers, blueprint.turn_ms);
        blueprint.settings.signing_ms = blueprint.settings.signing_ms.max(least_ms);
        let params = &mut blueprint.settings.params;
        params.veto_operators = cluster.veto_operators;
        params.block_vbytes = keelchain.block_vbytes.into();
        params.normal_fee_rate = FeeRate::from_sat_per_vb_u32(keelchain.normal_feerate);
        blueprint.set(overrides)?;
        Ok(blueprint)
    }
}

/// An amount that a file gives in coins.
pub fn coins(coins: f64) -> Amount {
    Amount::from_sat((coins * Amount::ONE_BTC.to_sat() as f64).round() as u64)
}
