//! Opening a relay's index, and starting the tasks that complete it and read it.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use converter::{FINAL_STATE_FILE, FinalState};
use follower::{Sources, keep_whole, read_genesis};
use indexer::Index;
use node_runtime::{Alarm, Certificate, Monitor, Shutdown, check_writable};
use quay_client::Client;
use quay_proof::Succession;
use quay_state::Network;
use replica::Replica;

use crate::{challenges, config::Config, webhooks};

const INDEX_FILE: &str = "index.sqlite";
const REPLAY_FOLDER: &str = "replay";
const DISK_POLL: Duration = Duration::from_secs(1);
const CARRYING_PAUSE: Duration = Duration::from_secs(10);

/// Whether [`check_index`] has anything to check.
pub fn has_index(config: &Config) -> bool {
    config.index_url.is_some() || !config.webhooks.is_empty() || index_file(config).is_some()
}

/// The built-in index, if there is one. `--index` starts one whatever the configuration says.
fn index_file(config: &Config) -> Option<PathBuf> {
    Some(config.data_dir.join(INDEX_FILE)).filter(|file| file.exists())
}

/// Fails if the index's database or a webhook's settings would keep a relay from starting.
pub async fn check_index(config: &Config, network: &Network) -> anyhow::Result<()> {
    let owner = if let Some(url) = &config.index_url {
        Index::probe(url).await.context("can't open `index_url`")?
    } else if let Some(file) = index_file(config) {
        Index::probe_file(&file).await.with_context(|| format!("can't open {}", file.display()))?
    } else {
        None
    };
    anyhow::ensure!(owner.is_none_or(|it| it == network.id.0), indexer::Error::OtherNetwork);
    for hook in &config.webhooks {
        hook.read(network).with_context(|| format!("can't use the webhook `{}`", hook.name))?;
    }
    Ok(())
}

/// SQLite can't be opened on a full disk, and the relay may take no block before its index does. So
/// until there is room it serves only `/health`, with the alarm.
pub(crate) async fn wait_for_room(
    config: &Config,
    monitor: &Monitor,
    shutdown: &Shutdown,
) -> anyhow::Result<()> {
    let is_built_in = config.has_built_in_index();
    let Some(error) = check_writable(&config.data_dir).err().filter(|_| is_built_in) else {
        return Ok(());
    };
    monitor.raise(Alarm::DiskFailed, format!("the index can't be opened: {error:#}"));
    let room = monitor.condition("room_on_disk");
    let (listener, has_room) = (node_runtime::listen(config.api_listen)?, shutdown.child_token());
    let certificate = Certificate::load(config.tls.as_ref(), monitor)?;
    let waiting = async {
        while !shutdown.is_cancelled() && check_writable(&config.data_dir).is_err() {
            tokio::time::sleep(DISK_POLL).await;
        }
        has_room.cancel();
    };
    let routes = quay_api::waiting_router(monitor);
    let serving = node_runtime::serve_with(listener, certificate, routes, has_room.clone());
    tokio::join!(serving, waiting);
    room.set(true);
    monitor.clear(Alarm::DiskFailed);
    Ok(())
}

/// Opens the index and starts its tasks, if there is to be one. The routes are the webhooks'.
pub(crate) async fn start(
    config: &Config,
    replica: &Replica,
    monitor: &Monitor,
    shutdown: &Shutdown,
) -> anyhow::Result<Option<(Index, axum::Router)>> {
    let (file, network) = (config.data_dir.join(INDEX_FILE), replica.network());
    let index = match &config.index_url {
        Some(url) => Index::connect(url, network.id).await.context("can't open `index_url`")?,
        None if config.has_built_in_index() => {
            let index = Index::open(&file, network.id).await;
            index.with_context(|| format!("can't open {}", file.display()))?
        }
        None if config.webhooks.is_empty() => return Ok(None),
        None => bail!("webhooks need an index: remove `index = false`"),
    };
    let index = index.of(replica.head().state().generation());
    index.skip_to(replica.head().height()).await?;
    let client = |urls: &[String]| (!urls.is_empty()).then(|| Client::new(network.clone(), urls));
    let (genesis, folder) =
        (read_genesis(&config.genesis_file)?, config.data_dir.join(REPLAY_FOLDER));
    let sources = Sources {
        may_begin_late: config.may_begin_late(),
        blocks: Some((config.upstream.clone(), genesis, folder)),
        history: client(&config.trusted_indexers).transpose()?,
        archive: client(&[&config.other_indexers[..], &config.trusted_indexers].concat())
            .transpose()?,
    };
    let mending = keep_whole(index.clone(), replica.clone(), sources, monitor.clone());
    monitor.spawn("mending the index", shutdown.clone().run_until_cancelled_owned(mending));
    let final_state = config.data_dir.join(FINAL_STATE_FILE);
    let carrying = carry_balances(index.clone(), final_state, network.clone(), monitor.clone());
    node_runtime::spawn(shutdown.clone().run_until_cancelled_owned(carrying));
    if let Some(url) = &config.keelchain_url {
        let keelchain = keel_client::Client::new(url);
        let scanning =
            challenges::keep_scanning(index.clone(), replica.clone(), keelchain, monitor.clone());
        monitor.spawn("finding Challenges", shutdown.clone().run_until_cancelled_owned(scanning));
    }
    let (routes, delivering) = webhooks::start(&config.webhooks, network, &index, monitor)?;
    monitor.spawn("webhooks", shutdown.clone().run_until_cancelled_owned(delivering));
    Ok(Some((index, routes)))
}

/// Completes the history that the earlier release indexed, as soon as it has no gap.
async fn carry_balances(index: Index, final_state: PathBuf, network: Network, monitor: Monitor) {
    loop {
        let (file, mut succession) = (final_state.clone(), Succession::new(network.clone()));
        let read = move || {
            anyhow::Ok(FinalState::read(&file)?.map(|it| it.convert(&mut succession)).transpose()?)
        };
        let is_done = async {
            if !index.lacks_old_adjustments().await? {
                return anyhow::Ok(true);
            }
            let is_whole = index.coverage().await?.gaps.is_empty();
            if is_whole && let Some(last) = tokio::task::spawn_blocking(read).await?? {
                index.carry_balances(last.header(), last.state()).await?;
            }
            Ok(is_whole)
        };
        if monitor.note_round("completing the old history", is_done.await) == Some(true) {
            return;
        }
        tokio::time::sleep(CARRYING_PAUSE).await;
    }
}
