//! `ferryd upgrade`: converts the folder of a node that the earlier release ran.

use std::path::{Path, PathBuf};

use anyhow::Context;
use converter::{Converted, FINAL_STATE_FILE, FinalState, Folder, OLD_FILES_FOLDER, OldFormat};
use futures::future::join_all;
use quay_client::Client;
use quay_state::{Genesis, QuayHeight, bridge::RULES_VERSION, keys};
use tokio::time::timeout;

use crate::doctor::subject::{Role, Subject};
use crate::last_state::{each_alone, fetch, halted_at};

/// Holds a final state that was fetched for a node which is still running, or has yet to be converted.
const FETCHED_FILE: &str = "final-state.fetched";

const LATE_INDEXER: &str = "this indexer has not reached the block at which the vote halted Quay, and \
    only the earlier release can index the blocks up to that. Run that release until it raises \
    `unknown_rules`. It can catch up even after Quay has gone on: see \"A node that missed the last \
    block\" in docs/operating/upgrading.md. Or give --accept-gap";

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
    /// Convert an indexer that missed the last blocks, though its history will then lack them.
    #[arg(long)]
    pub accept_gap: bool,
}

/// Converts one node's folder, and says what it did.
#[tasks::boxed(?Send)]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { config, from, accept_gap } = arguments;
    let node = subject_of(&config)?;
    let folder = node.replica_folder();
    let (shown, old_files) = (folder.display(), folder.join(OLD_FILES_FOLDER));
    let failure = || format!("can't convert {shown}");
    let genesis = node.genesis_file.as_deref().map(follower::read_genesis).transpose()?;
    let found = genesis.as_ref().map(|_| Folder::of(&folder)).transpose().with_context(failure)?;
    // No peer offers a state until Quay has a new block, which may need this very node. So `--from`
    // fills an empty folder too.
    anyhow::ensure!(
        found != Some(Folder::Missing) || from.is_some(),
        "{}: it holds no copy of Quay. If a service runs this node with another `data_dir`, name \
         that, as docs/operating/upgrading.md says. If its disk was lost, give --from",
        failure()
    );
    let is_due =
        |genesis: &Genesis| genesis.earlier_version().is_some() && found != Some(Folder::Current);
    let Some(genesis) = genesis.filter(is_due) else {
        println!("{shown} needs no converting. Start the node.");
        return Ok(());
    };
    let own = match found {
        Some(Folder::Old(OldFormat::Version2)) => {
            let own = converter::last_state(&folder, &genesis).with_context(failure)?;
            anyhow::ensure!(own.is_some() || node.indexer.is_none() || accept_gap, LATE_INDEXER);
            own
        }
        _ => None,
    };
    let last = if let Some(file) = from {
        FinalState::read(&file)?.with_context(|| format!("there is no {}", file.display()))?
    } else if let Some(own) = own {
        own
    } else {
        fetch_and_keep(&node, &folder.join(FETCHED_FILE)).await.with_context(|| {
            format!("{shown} holds no state at which the vote halted Quay, so its peers were asked")
        })?
    };
    // Rules 2 had no vote.
    if (3..RULES_VERSION).contains(&last.rules()) && !last.is_halted_by_vote() {
        let _may_not_exist = std::fs::remove_file(folder.join(FETCHED_FILE));
        anyhow::bail!(
            "the vote has not halted Quay at block {}, so it can go on from there under the old \
             rules: start the earlier release again, and wait until it raises `unknown_rules`",
            last.head.header.height
        );
    }
    if node.role == Role::Sequencer && found == Some(Folder::Old(OldFormat::Version1)) {
        copy_votes(&node).await.with_context(failure)?;
    }
    let Converted { head, held } =
        converter::convert(&folder, &genesis, &last).with_context(failure)?;
    let _may_not_exist = std::fs::remove_file(folder.join(FETCHED_FILE));

    println!("Last block: {} {}", head.height(), head.executed.digest());
    println!("New root: {}", head.own_root());
    println!("Final state, for others' --from: {}", folder.join(FINAL_STATE_FILE).display());
    println!("Old files, to delete once Quay has gone on: {}", old_files.display());
    let has_missed_blocks = held < head.height();
    if has_missed_blocks && node.role == Role::Operator {
        println!(
            "It missed blocks, and claims no lot until another operator has attested to a later one."
        );
    } else if has_missed_blocks && node.indexer.is_some() {
        println!(
            "It missed blocks. If its index lacks them too, only `trusted_indexers` can fill that gap."
        );
    }
    Ok(())
}

/// Reads a configuration, once the settings that only earlier releases read are out of it.
fn subject_of(config: &Path) -> anyhow::Result<Subject> {
    let removed = converter::remove_old_settings(config);
    for name in removed.with_context(|| format!("can't change {}", config.display()))? {
        eprintln!("Removed `{name}` from {}, since it is no longer a setting.", config.display());
    }
    Subject::of_file(config.to_owned())
}

/// The state at which the vote halted Quay, if the stopped node in `config` saved it or was converted from it.
pub fn final_state_of(config: &Path) -> anyhow::Result<Option<FinalState>> {
    let node = subject_of(config)?;
    let (folder, Some(genesis)) = (node.replica_folder(), node.genesis_file) else {
        return Ok(None);
    };
    Ok(match Folder::of(&folder)? {
        Folder::Old(_) => converter::last_state(&folder, &follower::read_genesis(&genesis)?)?,
        _ => FinalState::read(&folder.join(FINAL_STATE_FILE))?,
    })
}

/// Release 0.1.0 kept a sequencer's votes in other files. They are copied before the replica is
/// converted, so that the sequencer can never start without them.
async fn copy_votes(node: &Subject) -> anyhow::Result<()> {
    let _stopped = replica::stopped::lock(&node.replica_folder(), OldFormat::Version1 as u32)?;
    let (data_dir, seats) = (node.data_dir.clone(), node.network.sequencers.len());
    tokio::task::spawn_blocking(move || sequencer::copy_earlier_votes(&data_dir, seats)).await?
}

/// Whether `client`'s nodes prove a block under the new rules.
async fn has_gone_on(client: &Client) -> bool {
    let read = async {
        client.refresh_if_up().await.ok()?;
        client.read(&keys::rules_began(&RULES_VERSION)).await.ok()?.value
    };
    timeout(crate::PATIENCE, read).await.is_ok_and(|began| began.is_some())
}

/// Release bb0feab3 marked no sequencer's folder as the original. One is marked here, while so many
/// sequencers still run that release at `height` that Quay can't have gone on without them. At any
/// other time it may be a backup, in the place of a folder that has since voted.
async fn mark_during_the_halt(
    node: &Subject,
    client: &Client,
    height: QuayHeight,
) -> anyhow::Result<()> {
    let found = Folder::of(&node.replica_folder());
    if node.role != Role::Sequencer || !matches!(found, Ok(Folder::Old(OldFormat::Version1))) {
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
