//! `ferry devnet upgrade`: converts every node of a kept devnet.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use harness::bridge::{GENESIS_FILE, KEELCHAIN};
use harness::cluster::CONFIG_FILE;
use inspect::upgrade::{self, Arguments};
use quay_state::Genesis;

use super::folder::Folder;

/// Only the release that made a devnet's blocks can execute them, so that release has to save the last state.
const NOT_HALTED: &str = "the vote has not halted this devnet. Halt it with the release that kept it, \
    as \"A kept devnet\" in docs/operating/upgrading.md says";

/// Converts the devnet in `dir`, which the earlier release has halted by the vote.
pub(super) async fn run(dir: &Path) -> anyhow::Result<()> {
    ensure!(Folder::is_kept(dir), "{} holds no kept devnet", dir.display());
    let (folder, _) = Folder::claim(dir, true)?;
    let genesis = Genesis::from_owned_file(std::fs::read(folder.path.join(GENESIS_FILE))?)?;
    if genesis.earlier_version().is_none() {
        println!("This release made that devnet, so it needs no converting.");
        return Ok(());
    }
    let mut configs = Vec::<PathBuf>::new();
    for node in std::fs::read_dir(&folder.path)? {
        let node = node?;
        if !node.file_name().to_string_lossy().starts_with(KEELCHAIN) {
            configs.extend(Some(node.path().join(CONFIG_FILE)).filter(|file| file.exists()));
        }
    }
    configs.sort();
    let mut states = configs.iter().filter_map(|file| upgrade::final_state_of(file).transpose());
    let last = states.next().context(NOT_HALTED)??;
    // Some nodes may have stopped just short of the halt.
    let from = folder.path.join("final-state");
    std::fs::write(&from, last.to_file())?;
    for config in configs {
        upgrade::run(Arguments { config, from: Some(from.clone()), accept_gap: true }).await?;
    }
    println!("Go on with `ferry devnet --keep`.");
    Ok(())
}
