//! The configuration that a founder's node starts with.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use node_runtime::logs::LogConfig;

use crate::member_keys::Party;
use crate::{GenesisSpec, Seat};

pub(crate) const GENESIS_FILE: &str = "genesis";
pub(crate) const DATA_FOLDER: &str = "data";

/// What only the node's own party knows.
pub(crate) struct Site {
    pub key_file: PathBuf,
    pub veto_key_file: Option<PathBuf>,
    pub keelchain_url: keel_client::NodeUrls,
    pub bind: IpAddr,
}

impl GenesisSpec {
    pub(crate) fn sequencer_urls(&self) -> Vec<String> {
        self.sequencers().map(|(party, _)| party.url.clone()).collect()
    }

    pub(crate) fn operator_urls(&self) -> Vec<String> {
        self.operators().map(|(_, party)| party.url.clone()).collect()
    }

    /// The party's role, and its TOML.
    pub(crate) fn config(
        &self,
        party: &Party,
        site: Site,
    ) -> anyhow::Result<(&'static str, String)> {
        let api_listen = SocketAddr::new(site.bind, party.port()?);
        Ok(match &party.seat {
            Seat::Sequencer { peer_address } => {
                let peer_listen = SocketAddr::new(site.bind, peer_address.port());
                (
                    "sequencer",
                    toml::to_string(&sequencer::Config {
                        tls: party.tls(),
                        ..self.sequencer(site, api_listen, peer_listen)
                    })?,
                )
            }
            Seat::Operator { .. } => (
                "operator",
                toml::to_string(&operator::Config {
                    tls: party.tls(),
                    ..self.operator(site, api_listen)
                })?,
            ),
        })
    }

    fn sequencer(
        &self,
        site: Site,
        api_listen: SocketAddr,
        peer_listen: SocketAddr,
    ) -> sequencer::Config {
        let peers = (0..=u8::MAX).zip(self.sequencers());
        sequencer::Config {
            key_file: site.key_file,
            genesis_file: GENESIS_FILE.into(),
            data_dir: DATA_FOLDER.into(),
            api_listen,
            tls: None,
            peer_listen,
            peers: peers.map(|(index, (_, address))| sequencer::Peer { index, address }).collect(),
            bridge: Some(sequencer::bridge::Config {
                keelchain_url: site.keelchain_url,
                sequencer_urls: self.sequencer_urls(),
                operator_urls: self.operator_urls(),
                tuning: sequencer::bridge::Tuning::default(),
            }),
            tuning: sequencer::Tuning::default(),
            log: LogConfig::default(),
        }
    }

    fn operator(&self, site: Site, api_listen: SocketAddr) -> operator::Config {
        operator::Config {
            key_file: site.key_file,
            veto_key_file: site.veto_key_file,
            genesis_file: GENESIS_FILE.into(),
            data_dir: DATA_FOLDER.into(),
            api_listen,
            tls: None,
            console_listen: None,
            keelchain: site.keelchain_url,
            sequencers: self.sequencer_urls(),
            operators: self.operator_urls(),
            threads: operator::Config::default_threads(),
            policy: operator::Policy::default(),
            replica: replica::Options::default(),
            log: LogConfig::default(),
        }
    }
}
