//! Getting the last state of a Quay that has halted, from running nodes or from a stopped one's
//! folder. Upgrading and refounding both start from it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use converter::FinalState;
use futures::future::join_all;
use quay_client::{Client, SnapshotDownload};
use quay_proof::Succession;
use quay_state::{Network, QuayHeight};
use tokio::time::timeout;

use crate::doctor::subject::{Role, Subject};

/// Quay counts as halted once it has made no block for this long. By then every follower has also
/// written its last blocks, which a relay of the earlier release doesn't do as it stops.
const QUIET: Duration = Duration::from_secs(12);
/// It is watched for this long whatever this machine's clock says: several blocks of a Quay that has been woken.
const WATCHED_MIN: Duration = Duration::from_secs(3);

/// The last state in the folder of the stopped node that `config` describes, checked against its certificate.
pub fn from_folder(config: PathBuf, network: Network) -> anyhow::Result<FinalState> {
    let node = Subject::of_file(config)?;
    let folder = node.replica_folder();
    let genesis = follower::read_genesis(&node.genesis_file.context("a watcher keeps no state")?)?;
    let read = || {
        let last = converter::last_state(&folder, &genesis)?;
        if node.role == Role::Sequencer && (last.is_some() || genesis.earlier_version().is_none()) {
            let saved = last.as_ref().map_or(QuayHeight::GENESIS, |it| it.head.header.height);
            check_is_level_with_the_engine(&node.data_dir, saved)?;
        }
        let last = last.context("it has no block that this release can execute")?;
        last.check(&mut Succession::new(network))?;
        anyhow::Ok(last)
    };
    read().with_context(|| format!("can't read the state in {}", folder.display()))
}

/// A sequencer's newest blocks are only in its engine's files, until its replica next flushes.
fn check_is_level_with_the_engine(data_dir: &Path, saved: QuayHeight) -> anyhow::Result<()> {
    const REMEDY: &str = "start it and ask it, or read an operator's or a relay's folder";
    let newest = sequencer::newest_height(data_dir).with_context(|| {
        format!("a copy of a sequencer's folder may hold blocks above its saved {saved}: {REMEDY}")
    })?;
    ensure!(newest <= saved.0, "it confirmed block {newest}, and has saved only {saved}: {REMEDY}");
    Ok(())
}

/// A client for each of `urls`, which knows the handovers that any of `client`'s nodes does.
pub(crate) async fn each_alone(client: &Client, urls: &[String]) -> Vec<Client> {
    let succession = client.survey_handovers().await;
    let alone = |url| {
        let one = Client::new(client.network().clone(), [url]).ok()?;
        one.resume(succession.since(0), QuayHeight::GENESIS).ok()?;
        Some(one)
    };
    urls.iter().filter_map(alone).collect()
}

/// The last state of a Quay that has halted, under any rules, checked against its certificate.
#[tasks::boxed]
pub async fn from_nodes(network: Network, urls: &[String]) -> anyhow::Result<FinalState> {
    let client = Client::new(network, urls)?;
    let height = halted_at(&client, urls).await?.context("no node answers")?;
    fetch(&client, height, urls.len()).await
}

/// The same, from the founders at `urls` and from every member that has joined or moved since. Any of
/// those may hold a later block.
#[tasks::boxed]
pub async fn from_members(network: Network, urls: &[String]) -> anyhow::Result<FinalState> {
    let mut urls = urls.to_vec();
    loop {
        let last = from_nodes(network.clone(), &urls).await?;
        let mut succession = Succession::new(network.clone());
        let head = last.convert(&mut succession)?;
        let operators = head.state().operators.iter().filter(|(_, it)| it.is_serving());
        let named = operators.filter_map(|(_, it)| it.url.as_ref());
        let mut new = BTreeSet::from_iter(succession.successors().map(|it| &it.url).chain(named));
        new.retain(|url| !urls.contains(url) && Client::new(network.clone(), [url]).is_ok());
        if new.is_empty() {
            return Ok(last);
        }
        urls.extend(new.into_iter().cloned());
    }
}

/// The height of the newest block that any of `urls` proves. It fails unless Quay has halted.
pub(crate) async fn halted_at(
    client: &Client,
    urls: &[String],
) -> anyhow::Result<Option<QuayHeight>> {
    let nodes = each_alone(client, urls).await;
    let ask = async |one: &Client| {
        Some(timeout(crate::PATIENCE, one.newest_held()).await.ok()?.ok()??.header)
    };
    let newest = async || {
        let headers = join_all(nodes.iter().map(&ask)).await;
        headers.into_iter().flatten().max_by_key(|it| it.height)
    };
    let Some(first) = newest().await else { return Ok(None) };
    let made = UNIX_EPOCH + Duration::from_millis(first.time_ms);
    let age = SystemTime::now().duration_since(made).unwrap_or_default();
    client.wake();
    tokio::time::sleep(QUIET.saturating_sub(age).max(WATCHED_MIN)).await;
    let is_still = newest().await.is_none_or(|it| it.height <= first.height);
    ensure!(is_still, "Quay is making blocks: halt it first, as docs/operating/upgrading.md says");
    Ok(Some(first.height))
}

/// The state at `height`, from the first of `client`'s nodes to give a true one.
pub(crate) async fn fetch(
    client: &Client,
    height: QuayHeight,
    nodes: usize,
) -> anyhow::Result<FinalState> {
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
