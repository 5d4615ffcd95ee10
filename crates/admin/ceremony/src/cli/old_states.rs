//! `ferry ceremony state`, and reading the files that it writes.

use std::path::PathBuf;

use anyhow::Context;
use converter::FinalState;
use inspect::last_state;
use quay_proof::Succession;
use quay_state::{AccountAddress, AccountId, Digest, NetworkId};
use wallet::Public;

use super::files;
use crate::refounding::OldBridge;

#[derive(clap::Args)]
pub struct Arguments {
    /// Your own copy of the old bridge's network.json.
    #[arg(long, value_name = "FILE")]
    old_network: PathBuf,
    /// Ask only this node, and not those in that file or Quay's later members. After a fork, name the nodes of one side.
    #[arg(long = "quay", value_name = "URL")]
    quay_urls: Vec<String>,
    /// Ask nobody, and read the folder of the stopped node that has this TOML file.
    #[arg(long, value_name = "FILE", conflicts_with = "quay_urls")]
    config: Option<PathBuf>,
    /// Where to write the state.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub(super) async fn run(
    Arguments { old_network, quay_urls, config, out }: Arguments,
) -> anyhow::Result<()> {
    let public = Public::load(&old_network)?;
    let last = match config {
        Some(config) => last_state::from_folder(config, public.network)?,
        None if quay_urls.is_empty() => {
            last_state::from_members(public.network, &public.quay_urls).await?
        }
        None => last_state::from_nodes(public.network, &quay_urls).await?,
    };
    files::write(&out, &last.to_file())?;
    println!("Last block: {} {}", last.head.header.height, last.head.header.digest());
    Ok(())
}

/// The bridge that a deed replaces.
#[derive(clap::Args)]
pub(super) struct OldFiles {
    /// To refound a bridge: your own copy of its network.json, by which the states are checked.
    #[arg(long, value_name = "FILE", requires = "states")]
    old_network: Option<PathBuf>,
    /// Its last state, from `ceremony state`. After a fork give each side's, the one to keep first.
    #[arg(long = "state", value_name = "FILE", requires = "old_network")]
    states: Vec<PathBuf>,
}

impl OldFiles {
    pub fn is_given(&self) -> bool {
        self.old_network.is_some()
    }

    /// The account that `address` names on the old bridge, and so on the new.
    pub fn account(&self, address: AccountAddress) -> anyhow::Result<AccountId> {
        let file = self.old_network.as_ref().context("give --old-network")?;
        Ok(address.on(&Public::load(file)?.network)?)
    }

    /// The bridge, its id and each state's block, once each state has matched its certificate.
    pub fn read(&self) -> anyhow::Result<Option<(OldBridge, NetworkId, Vec<Digest>)>> {
        let Some(file) = &self.old_network else { return Ok(None) };
        let network = Public::load(file)?.network;
        let read = |file: &PathBuf| {
            let last = FinalState::read(file)?.context("there is no such file")?;
            let head = last.convert(&mut Succession::new(network.clone()))?;
            anyhow::ensure!(last.rules() > 2, "it is under the rules of release 0.1.0");
            anyhow::Ok((head.state().clone(), last.head.header.digest()))
        };
        let all = self
            .states
            .iter()
            .map(|it| read(it).with_context(|| format!("can't use {}", it.display())));
        let (sides, blocks) = all.collect::<anyhow::Result<(Vec<_>, Vec<_>)>>()?;
        Ok(Some((OldBridge::new(sides)?, network.id, blocks)))
    }
}
