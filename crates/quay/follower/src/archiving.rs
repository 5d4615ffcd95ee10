//! Keeping an operator's archive of finished crossings. The operator's other work never waits for it.

use std::sync::Arc;
use std::time::Duration;

use indexer::LeafStore;
use node_runtime::{Alarm, Monitor};
use parking_lot::Mutex;
use quay_client::Client;
use quay_state::bridge::Archive;
use quay_state::{Entry, State};
use replica::Replica;
use serde_json::{Value, json};
use tasks::tick;

use crate::OtherNodes;

const DUTY: &str = "keeping the archive";
/// The leaves of this long go into one write.
const WRITING_GAP: Duration = Duration::from_secs(1);
/// About 16 MB. While more wait for a failing disk, later ones are left to be fetched from other nodes.
const WAITING_LEAVES_MAX: usize = 1 << 16;
/// The pause after a search for missing leaves doubles while none is found. Nobody may have them: no
/// operator kept the leaves from before rules 5.
const SEARCH_GAP: Duration = Duration::from_secs(2);
const SEARCH_GAP_MAX: Duration = Duration::from_secs(3_600);

/// The leaves that blocks have added and the store has yet to take: runs of consecutive ones, each
/// after the range that it follows.
#[derive(Default)]
struct Waiting(Vec<(Archive, Vec<Entry>)>);

impl Waiting {
    /// A replica that catches up takes many blocks at once, so a crossing's row can come and go
    /// between two heads. This sees every block.
    fn see(&mut self, before: &State, after: &State) {
        let prefix = before.archive();
        if after.archive().leaves == prefix.leaves
            || self.0.iter().map(|(_, leaves)| leaves.len()).sum::<usize>() > WAITING_LEAVES_MAX
        {
            return;
        }
        let Some(new) = after.finished_since(prefix.leaves) else { return };
        match self.0.last_mut() {
            Some((start, leaves)) if start.leaves + leaves.len() as u64 == prefix.leaves => {
                leaves.extend(new);
            }
            _ => self.0.push((prefix.clone(), new)),
        }
    }
}

/// Gives `store` each crossing that ends in `replica`, and fetches those that it missed from `others`.
/// Call it before the replica follows Quay.
pub fn keep_archive(
    store: LeafStore,
    replica: Replica,
    others: OtherNodes,
    monitor: Monitor,
) -> impl Future<Output = ()> + Send + use<> {
    let waiting = Arc::new(Mutex::new(Waiting::default()));
    let seen = waiting.clone();
    replica.observe_blocks(move |before, after, _| seen.lock().see(before, after));
    // What was waiting when the last run ended is still in this state.
    let first_state = replica.head().state().clone();
    async move {
        monitor.note_round(DUTY, store.absorb(&{ first_state }).await);
        let writing = async {
            loop {
                let written = match write(&store, &replica, &waiting).await {
                    Err(error) if LeafStore::is_spoilt_by(&error) => {
                        tracing::warn!(%error, file = %store.file().display(), "setting it aside");
                        store.set_aside().await
                    }
                    written => written,
                };
                // A failing disk has an alarm of its own.
                if written.is_ok() || !monitor.is_raised(Alarm::DiskFailed) {
                    monitor.note_round(DUTY, written);
                }
                tick(WRITING_GAP).await;
            }
        };
        Box::pin(async {
            tokio::join!(writing, keep_filling(&store, &replica, &others, &monitor))
        })
        .await;
    }
}

async fn write(
    store: &LeafStore,
    replica: &Replica,
    waiting: &Mutex<Waiting>,
) -> Result<(), indexer::Error> {
    let mut runs = std::mem::take(&mut waiting.lock().0).into_iter();
    while let Some(run) = runs.next() {
        if let Err(error) = store.append(&run.0, &run.1).await {
            waiting.lock().0.splice(..0, std::iter::once(run).chain(runs));
            return Err(error);
        }
    }
    // A snapshot brings leaves with no block.
    store.absorb(replica.head().state()).await
}

async fn keep_filling(
    store: &LeafStore,
    replica: &Replica,
    others: &OtherNodes,
    monitor: &Monitor,
) {
    let (mut pause, mut unfilled) = (SEARCH_GAP, Vec::new());
    let mut searched = tokio::time::Instant::now();
    loop {
        // The newest leaves get their turn to be written first.
        let whole = replica.head().state().archive().clone();
        tokio::time::sleep(SEARCH_GAP).await;
        let Ok(gaps) = store.gaps(whole.leaves).await else { continue };
        let bounds = gaps.iter().map(|gap| json!({ "first": gap.start, "last": gap.end - 1 }));
        monitor.show("archive_gaps", Value::from_iter(bounds));
        if gaps.is_empty() || gaps == unfilled && searched.elapsed() < pause {
            continue;
        }
        let urls = others(replica.head().state());
        if let Ok(others) = Client::new(replica.network().clone(), urls) {
            for gap in gaps.iter().rev() {
                if let Err(error) = fill(store, &others, gap.clone(), &whole).await {
                    tracing::debug!(?gap, %error, "no node gives those leaves of the archive");
                }
            }
        }
        pause = if gaps == unfilled { SEARCH_GAP_MAX.min(2 * pause) } else { SEARCH_GAP };
        (unfilled, searched) = (gaps, tokio::time::Instant::now());
    }
}

/// Fetches the leaves of `gap`, from the first that any of `others` has. `newest` is Quay's range.
async fn fill(
    store: &LeafStore,
    others: &Client,
    gap: std::ops::Range<u64>,
    newest: &Archive,
) -> anyhow::Result<()> {
    let end = match gap.end == newest.leaves {
        true => Some(newest.clone()),
        false => store.archive_of(gap.end).await?,
    };
    let (Some(mut prefix), Some(whole)) = (store.archive_of(gap.start).await?, end) else {
        anyhow::bail!("the peaks at its ends are missing");
    };
    while prefix.leaves < whole.leaves {
        let stretch;
        (prefix, stretch) = others.first_stretch(&prefix, &whole).await?;
        let leaves = [stretch.entries, vec![stretch.last.entry]].concat();
        store.append(&prefix, &leaves).await?;
        leaves.iter().for_each(|leaf| drop(prefix.push(leaf)));
    }
    Ok(())
}
