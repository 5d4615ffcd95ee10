//! The node that is being checked: what all roles' configurations have in common, each read by the
//! role's own code.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use network_file::Public;
use quay_state::{Network, State, bridge::RULES_VERSION};

use crate::bridge_summary::{self, BridgeSummary};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Sequencer,
    Operator,
    Relay,
    Watcher,
    Lender,
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
            Self::Sequencer => "sequencer",
            Self::Operator => "operator",
            Self::Relay => "relay",
            Self::Watcher => "watcher",
            Self::Lender => "lender",
        }
    }

    /// Each role's file has one key that it needs and no later role in this list has.
    fn of(file: &Path) -> anyhow::Result<Self> {
        let read = || anyhow::Ok(toml::from_str::<toml::Table>(&std::fs::read_to_string(file)?)?);
        let table = read().with_context(|| format!("can't read {}", file.display()))?;
        let marks = [
            ("peer_listen", Self::Sequencer),
            ("sequencers", Self::Operator),
            ("upstream", Self::Relay),
            ("network_file", Self::Watcher),
            ("quay_urls", Self::Lender),
        ];
        match marks.into_iter().find(|(key, _)| table.contains_key(*key)) {
            Some((_, role)) => Ok(role),
            None => bail!(
                "{} is no sequencer's, operator's, relay's, watcher's or lender's",
                file.display()
            ),
        }
    }
}

pub(crate) struct Subject {
    pub role: Role,
    pub network: Network,
    /// Quay's first state, if it has a bridge. A watcher has no genesis.
    pub genesis: Option<State>,
    /// The network file that it has, or that its genesis makes.
    pub public: Option<Public>,
    pub key_file: Option<PathBuf>,
    pub genesis_file: Option<PathBuf>,
    pub data_dir: PathBuf,
    /// Where it serves `/health`.
    pub listen: SocketAddr,
    pub tls: Option<tls::Config>,
    /// A relay's configuration, if it has more to open than its `data_dir`.
    pub indexer: Option<relay::Config>,
    pub peer_listen: Option<SocketAddr>,
    pub quay_urls: Vec<String>,
    /// Whom it asks for the sequencers of today, if none of those answers.
    pub handover_urls: Vec<String>,
    pub keelchain_url: Option<keel_client::NodeUrls>,
    /// A member's addresses of the founding sequencers and operators.
    pub founder_urls: (Vec<String>, Vec<String>),
    /// The newest version of the rules that it would execute.
    pub known_rules: u32,
}

impl Subject {
    pub fn load(arguments: watcher::Arguments) -> anyhow::Result<Self> {
        match arguments.config.clone() {
            Some(file) => Self::of_file(file),
            None => Self::watcher(arguments.into_config()?),
        }
    }

    pub fn of_file(file: PathBuf) -> anyhow::Result<Self> {
        match Role::of(&file)? {
            Role::Watcher => Self::watcher(watcher::Config::load(&file)?),
            Role::Sequencer => Self::sequencer(sequencer::Config::load(&file)?),
            role @ Role::Operator => {
                let it = operator::Config::load(&file)?;
                it.check_operators(&follower::read_genesis(&it.genesis_file)?)?;
                Ok(Self {
                    handover_urls: it.handover_urls(),
                    founder_urls: (it.sequencers.clone(), it.operators),
                    key_file: Some(it.key_file),
                    tls: it.tls,
                    quay_urls: it.sequencers,
                    known_rules: it.replica.known_rules(),
                    keelchain_url: Some(it.keelchain),
                    ..Self::replica(role, &it.genesis_file, it.data_dir, it.api_listen)?
                })
            }
            role @ Role::Lender => {
                let it = lender::Config::load(&file)?;
                Ok(Self {
                    key_file: Some(it.key_file),
                    quay_urls: it.quay_urls,
                    keelchain_url: Some(it.keelchain_url),
                    known_rules: it.replica.known_rules(),
                    ..Self::replica(role, &it.genesis_file, it.data_dir, it.listen)?
                })
            }
            role @ Role::Relay => {
                let it = relay::Config::load(&file)?;
                Ok(Self {
                    indexer: relay::has_index(&it).then(|| it.clone()),
                    tls: it.tls,
                    quay_urls: it.upstream,
                    known_rules: it.replica.known_rules(),
                    keelchain_url: it.keelchain_url,
                    ..Self::replica(role, &it.genesis_file, it.data_dir, it.api_listen)?
                })
            }
        }
    }

    /// Where its copy of Quay is.
    pub fn replica_folder(&self) -> PathBuf {
        match self.role {
            Role::Sequencer => self.data_dir.join("replica"),
            _ => self.data_dir.clone(),
        }
    }

    /// Whom it calls now. Members take new addresses from Quay, and others keep those they were given.
    pub fn peer_urls(
        &self,
        quay: &quay_client::Client,
        bridge_summary: &BridgeSummary,
    ) -> Vec<String> {
        let by_seat = bridge_summary::with_successors(quay, &self.quay_urls);
        match self.role {
            Role::Sequencer => bridge_summary.with_present_operators(&by_seat),
            Role::Operator => by_seat,
            Role::Relay | Role::Watcher | Role::Lender => self.quay_urls.clone(),
        }
    }

    fn sequencer(it: sequencer::Config) -> anyhow::Result<Self> {
        let bridge = it.bridge.context("with no [bridge], it would run Quay alone")?;
        Ok(Self {
            key_file: Some(it.key_file),
            tls: it.tls,
            peer_listen: Some(it.peer_listen),
            known_rules: it.tuning.replica().known_rules(),
            founder_urls: (bridge.sequencer_urls.clone(), bridge.operator_urls.clone()),
            quay_urls: [bridge.sequencer_urls, bridge.operator_urls].concat(),
            keelchain_url: Some(bridge.keelchain_url),
            ..Self::replica(Role::Sequencer, &it.genesis_file, it.data_dir, it.api_listen)?
        })
    }

    fn watcher(it: watcher::Config) -> anyhow::Result<Self> {
        let public = Public::load(&it.network_file)?;
        let network = public.network.clone();
        Ok(Self {
            public: Some(public),
            key_file: it.key_file,
            quay_urls: it.quay_urls,
            keelchain_url: Some(it.keelchain_url),
            ..Self::bare(Role::Watcher, network, it.data_dir, it.listen)
        })
    }

    fn replica(
        role: Role,
        genesis_file: &Path,
        data_dir: PathBuf,
        listen: SocketAddr,
    ) -> anyhow::Result<Self> {
        let genesis = follower::read_genesis(genesis_file)?;
        let state = Some(genesis.state()?).filter(State::has_bridge);
        let describe = |state| Public::new(genesis.network(), state, Vec::new(), String::new());
        let public = state.as_ref().map(describe);
        Ok(Self {
            genesis: state,
            public,
            genesis_file: Some(genesis_file.into()),
            ..Self::bare(role, genesis.network(), data_dir, listen)
        })
    }

    fn bare(role: Role, network: Network, data_dir: PathBuf, listen: SocketAddr) -> Self {
        Self {
            role,
            network,
            genesis: None,
            public: None,
            key_file: None,
            genesis_file: None,
            data_dir,
            listen,
            tls: None,
            indexer: None,
            peer_listen: None,
            quay_urls: Vec::new(),
            handover_urls: Vec::new(),
            keelchain_url: None,
            founder_urls: Default::default(),
            known_rules: RULES_VERSION,
        }
    }
}
