//! `ferryd upgrade`: converts the folder of a node that the earlier release ran.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use futures::future::join_all;
use quay_client::{Client, SnapshotDownload};
use quay_proof::Succession;
use quay_state::{Network, QuayHeight, bridge::RULES_VERSION, keys};
use replica::conversion::{self, Converted, OLD_FILES_FOLDER};
use replica::{FINAL_STATE_FILE, FinalState};
use tokio::time::timeout;

use crate::doctor::subject::{Role, Subject};

/// Quay counts as halted once it has made no block for this long. By then every follower has also
/// written its last blocks, which a relay of the earlier release doesn't do as it stops.
const QUIET: Duration = Duration::from_secs(12);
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
    /// and not from the nodes that the configuration names. It is checked.
    #[arg(long, value_name = "FILE")]
    pub from: Option<PathBuf>,
    /// Give the folder back to the earlier release, unless Quay has gone on under the new rules.
    #[arg(long, conflicts_with = "from")]
    pub undo: bool,
}

/// Converts one node's folder, or undoes that, and says what it did.
pub async fn run(Arguments { config, from, undo: is_undoing }: Arguments) -> anyhow::Result<()> {
    if is_undoing {
        undo(config)?;
        println!("The folder holds nothing of this release's.");
        return Ok(());
    }
    let node = Subject::of_file(config)?;
    let folder = replica_folder(&node);
    let (shown, old_files) = (folder.display(), folder.join(OLD_FILES_FOLDER));
    let Some(genesis_file) =
        node.genesis_file.as_ref().filter(|_| conversion::is_unconverted(&folder))
    else {
        ensure!(
            node.genesis_file.is_none() || conversion::has_new_files(&folder),
            "{shown} holds no copy of Quay. Only a new node can start so. If a service runs this \
             one with another `data_dir`, name that, as docs/operating/upgrading.md says"
        );
        println!("{shown} needs no converting. Start the node.");
        return Ok(());
    };
    let last = match from {
        Some(file) => {
            FinalState::read(&file)?.with_context(|| format!("there is no {}", file.display()))?
        }
        None => fetch_and_keep(&node, &folder.join(FETCHED_FILE)).await?,
    };
    let genesis = follower::read_genesis(genesis_file)?;
    // The earlier release marked no folder. An owner who converts one answers for it.
    if node.role == Role::Sequencer {
        sequencer::mark_as_original(&node.data_dir)?;
    }
    let Converted { head, held } = conversion::convert(&folder, &genesis, &last)
        .with_context(|| format!("can't convert {shown}"))?;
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
    let folder = replica_folder(&Subject::of_file(config)?);
    conversion::undo(&folder).with_context(|| format!("can't give {} back", folder.display()))?;
    let _may_not_exist = std::fs::remove_file(folder.join(FETCHED_FILE));
    Ok(())
}

/// Fetches the final state for the node in `config`, and returns its file.
pub async fn fetch_only(config: PathBuf) -> anyhow::Result<PathBuf> {
    let node = Subject::of_file(config)?;
    let file = replica_folder(&node).join(FETCHED_FILE);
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

fn replica_folder(node: &Subject) -> PathBuf {
    match node.role {
        Role::Sequencer => node.data_dir.join("replica"),
        _ => node.data_dir.clone(),
    }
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
    if let Some(kept) = FinalState::read(file)?.filter(|it| Some(it.head.header.height) >= height) {
        return Ok(kept);
    }
    let height = height.context("no node answers: give --from")?;
    let last = fetch(&client, height, node.quay_urls.len()).await.context("give --from")?;
    let _may_not_exist = std::fs::remove_file(file);
    node_runtime::create_file(file, &last.to_file(), 0o644)?;
    Ok(last)
}

/// The last state of a Quay that has halted, under any rules, checked against its certificate.
pub async fn fetch_halted(network: Network, urls: &[String]) -> anyhow::Result<FinalState> {
    let client = Client::new(network, urls)?;
    let height = halted_at(&client, urls).await?.context("no node answers")?;
    fetch(&client, height, urls.len()).await
}

/// The height of the newest block that any of `urls` proves. It fails unless Quay has halted.
async fn halted_at(client: &Client, urls: &[String]) -> anyhow::Result<Option<QuayHeight>> {
    let succession = client.survey_handovers().await;
    let ask = async |url| {
        let one = Client::new(client.network().clone(), [url]).ok()?;
        one.resume(succession.since(0), QuayHeight::GENESIS).ok()?;
        Some(timeout(crate::PATIENCE, one.newest_held()).await.ok()?.ok()??.header)
    };
    let newest = async || {
        let headers = join_all(urls.iter().map(&ask)).await;
        headers.into_iter().flatten().max_by_key(|it| it.height)
    };
    let Some(first) = newest().await else { return Ok(None) };
    let made = UNIX_EPOCH + Duration::from_millis(first.time_ms);
    let age = SystemTime::now().duration_since(made).unwrap_or_default();
    tokio::time::sleep(QUIET.saturating_sub(age)).await;
    let is_still = newest().await.is_none_or(|it| it.height <= first.height);
    ensure!(is_still, "Quay is making blocks: halt it first, as docs/operating/upgrading.md says");
    Ok(Some(first.height))
}

/// The state at `height`, from the first of `client`'s nodes to give a true one.
async fn fetch(client: &Client, height: QuayHeight, nodes: usize) -> anyhow::Result<FinalState> {
    let mut failure = anyhow::anyhow!("no node was asked");
    for _ in 0..nodes {
        let Ok(offer) = client.snapshot(height).await.map_err(|it| failure = it.into()) else {
            break;
        };
        match download(client, offer).await {
            Ok(last) => return Ok(last),
            Err(error) => failure = error,
        }
    }
    Err(failure.context(format!("no node gives the state at block {height}")))
}

async fn download(client: &Client, mut download: SnapshotDownload) -> anyhow::Result<FinalState> {
    let (head, handovers) = (download.evidence().head.clone(), client.succession());
    let handovers = handovers.since(0).to_vec();
    let mut last = FinalState { handovers, head: (*head).clone(), entries: Vec::new() };
    let mut size_bytes = 0;
    loop {
        let chunk = download.next().await?;
        size_bytes += chunk.state_bytes();
        let is_last =
            chunk.last || chunk.state_bytes() == 0 || size_bytes > head.header.state_bytes;
        last.entries.extend(chunk.entries);
        if is_last {
            break;
        }
    }
    last.check(&mut Succession::new(client.network().clone()))
        .inspect_err(|_| download.reject())?;
    Ok(last)
}
