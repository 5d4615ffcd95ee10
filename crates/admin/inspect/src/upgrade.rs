//! `ferryd upgrade`: converts the folder of a node that the earlier release ran.

use std::path::{Path, PathBuf};

use anyhow::Context;
use futures::future::join_all;
use quay_client::Client;
use quay_state::{QuayHeight, bridge::RULES_VERSION, earlier_rules::LAST_RULES, keys};
use replica::conversion::{self, ConversionError, Converted, OLD_FILES_FOLDER, Release};
use replica::{FINAL_STATE_FILE, FinalState, Replica};
use tokio::time::timeout;

use crate::doctor::subject::{Role, Subject};
use crate::last_state::{each_alone, fetch, halted_at};

/// Holds a final state that was fetched for a node which is still running, or has yet to be converted.
const FETCHED_FILE: &str = "final-state.fetched";

/// Halt Quay first, as docs/operating/upgrading.md says. Run it as the node's user.
#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Arguments {
    /// The node's TOML file.
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Take the final state from this file, which is `final-state` in any converted node's folder,
    /// and not from its own folder or its peers. It is checked.
    #[arg(long, value_name = "FILE")]
    pub from: Option<PathBuf>,
    /// Give the folder back to the earlier release, unless Quay has gone on under the new rules.
    #[arg(long, conflicts_with = "from")]
    pub undo: bool,
    /// The caller runs every node itself, and has stopped them all. So it needs no vote.
    #[arg(skip)]
    pub has_stopped_all: bool,
}

/// Converts one node's folder, or undoes that, and says what it did.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { config, from, undo: is_undoing, has_stopped_all } = arguments;
    let node = Subject::of_file(config.clone())?;
    let folder = node.replica_folder();
    let (shown, old_files) = (folder.display(), folder.join(OLD_FILES_FOLDER));
    if is_undoing {
        undo(config)?;
        println!("{shown} holds nothing of this release's.");
        return Ok(());
    }
    let failure = || format!("can't convert {shown}");
    let genesis = node.genesis_file.as_deref().map(follower::read_genesis).transpose()?;
    // No peer offers a state until Quay has a new block, which may need this very node.
    if let Some(genesis) = &genesis
        && from.as_ref().is_some_and(|it| it.exists())
        && let Err(ConversionError::Empty) = conversion::written_by(&folder)
    {
        Replica::open(&folder, genesis, Default::default()).with_context(failure)?;
    }
    let written_by = genesis.as_ref().map(|_| conversion::written_by(&folder));
    let written_by = written_by.transpose().with_context(failure)?.flatten();
    let Some((genesis, release)) = genesis.filter(|it| it.is_converted()).zip(written_by) else {
        println!("{shown} needs no converting. Start the node.");
        return Ok(());
    };
    let last = if let Some(file) = from {
        FinalState::read(&file)?.with_context(|| format!("there is no {}", file.display()))?
    } else if release == Release::Rules3
        && let Some(own) = conversion::last_state(&folder, &genesis).with_context(failure)?
    {
        own
    } else {
        fetch_and_keep(&node, &folder.join(FETCHED_FILE)).await.with_context(|| {
            format!("{shown} holds no state at which the vote halted Quay, so its peers were asked")
        })?
    };
    if !has_stopped_all && last.next_rules() == LAST_RULES {
        let _may_not_exist = std::fs::remove_file(folder.join(FETCHED_FILE));
        anyhow::bail!(
            "the vote has not halted Quay at block {}, so it can go on from there under the old \
             rules: start the earlier release again, and wait until it raises `unknown_rules`",
            last.head.header.height
        );
    }
    let Converted { head, held } =
        conversion::convert(&folder, &genesis, &last).with_context(failure)?;
    let _may_not_exist = std::fs::remove_file(folder.join(FETCHED_FILE));

    println!("Last block: {} {}", head.height(), head.executed.digest());
    println!("New root: {}", head.own_root());
    println!("Final state, for others' --from: {}", folder.join(FINAL_STATE_FILE).display());
    println!("Old files, to delete once Quay has gone on: {}", old_files.display());
    let has_missed_blocks = held < head.height();
    if has_missed_blocks && node.role == Role::Operator {
        println!(
            "It missed blocks, and claims no lot until another operator has vouched for them."
        );
    } else if has_missed_blocks && node.indexer.is_some() {
        println!(
            "It missed blocks. If its index lacks them too, only `trusted_indexers` can fill that gap."
        );
    }
    Ok(())
}

/// Gives the folder of the node in `config` back to the earlier release.
pub fn undo(config: PathBuf) -> anyhow::Result<()> {
    let node = Subject::of_file(config)?;
    if node.role == Role::Watcher {
        return Ok(());
    }
    let folder = node.replica_folder();
    conversion::undo(&folder).with_context(|| format!("can't give {} back", folder.display()))?;
    let _may_not_exist = std::fs::remove_file(folder.join(FETCHED_FILE));
    Ok(())
}

/// Fetches the final state for the node in `config`, and returns its file.
pub async fn fetch_only(config: PathBuf) -> anyhow::Result<PathBuf> {
    let node = Subject::of_file(config)?;
    let file = node.replica_folder().join(FETCHED_FILE);
    fetch_and_keep(&node, &file).await.map(|_| file)
}

/// Whether `client`'s nodes prove a block under the new rules.
async fn has_gone_on(client: &Client) -> bool {
    let read = async {
        client.refresh_if_up().await.ok()?;
        client.read(&keys::upgrades(&())).await.ok()?.value
    };
    let upgrades = timeout(crate::PATIENCE, read).await.ok().flatten();
    upgrades.is_some_and(|it| it.version >= RULES_VERSION)
}

/// Release bb0feab3 marked no sequencer's folder as the original. One is marked here, while so many
/// sequencers still run that release at `height` that Quay can't have gone on without them. At any
/// other time it may be a backup, in the place of a folder that has since voted.
async fn mark_during_the_halt(
    node: &Subject,
    client: &Client,
    height: QuayHeight,
) -> anyhow::Result<()> {
    let written_by = conversion::written_by(&node.replica_folder());
    if node.role != Role::Sequencer || !matches!(written_by, Ok(Some(Release::Rules2))) {
        return Ok(());
    }
    // A converted node offers no state until it has a later block.
    let is_halted = async |one: &Client| {
        let offer = timeout(crate::PATIENCE, one.snapshot(height)).await;
        matches!(offer, Ok(Ok(offer)) if offer.evidence().head.header.height == height)
    };
    let sequencers = each_alone(client, &node.founder_urls.0).await;
    let halted = join_all(sequencers.iter().map(is_halted)).await.into_iter().filter(|it| *it);
    let seats = node.network.sequencers.len();
    if halted.count() > seats - params::quorum(seats) {
        sequencer::mark_as_original(&node.data_dir)?;
    }
    Ok(())
}

/// The final state from the node's peers. It is kept in `file`, since they may be gone by the next run.
async fn fetch_and_keep(node: &Subject, file: &Path) -> anyhow::Result<FinalState> {
    let client = Client::new(node.network.clone(), &node.quay_urls)?;
    if has_gone_on(&client).await {
        return FinalState::read(file)?.context(
            "Quay has gone on under the new rules: give --from, with any converted node's `final-state`",
        );
    }
    let height = halted_at(&client, &node.quay_urls).await?;
    if let Some(height) = height {
        mark_during_the_halt(node, &client, height).await?;
    }
    if let Some(kept) = FinalState::read(file)?.filter(|it| Some(it.head.header.height) >= height) {
        return Ok(kept);
    }
    let height = height.context("no node answers: give --from")?;
    let last = fetch(&client, height, node.quay_urls.len()).await.context("give --from")?;
    let _may_not_exist = std::fs::remove_file(file);
    node_runtime::create_file(file, &last.to_file(), 0o644)?;
    Ok(last)
}
