//! Making sure that the operator has the graph of every lot that it signed.
//!
//! Only one operator signs a Sweep, and so only that one has to save the lots' graphs first. The
//! others get them from Quay. So the operator follows up each graph in its signing log: it keeps the
//! mirror's copy for as long as the Sweep could be mined, or raises an alarm if the lot is on
//! Keelchain and no valid copy ever came. Nothing here rests on Quay's state.

use std::time::Duration;

use cosigner::{Feed, SignedGraph};
use node_runtime::{Alarm, Monitor, OUTAGE_MAX};
use quay_state::bridge::LotId;
use tokio::task::spawn_blocking;
use watcher::Mirror;

use super::SigningLog;

/// The longest time between two reviews, while Keelchain makes no block.
const PAUSE: Duration = Duration::from_secs(10);

/// Reviews the signing log at each Keelchain block.
pub(super) async fn run(
    signing_log: SigningLog,
    (keelchain, feed): (keel_client::Client, Feed),
    monitor: Monitor,
) {
    // After a restart the mirror takes a moment to copy what Quay stored meanwhile.
    let mut watchdog = monitor.watchdog(Alarm::GraphWithheld, OUTAGE_MAX);
    let mut sightings = feed.changes();
    loop {
        let _block_or_time = tokio::time::timeout(PAUSE, sightings.changed()).await;
        let withheld = signing_log.withheld_graphs(&keelchain).await;
        match monitor.note_round("following up the graphs that it signed", withheld).as_deref() {
            Some([]) => watchdog.note(&Ok::<_, String>(())),
            Some(lots @ [first, ..]) => {
                watchdog.note(&Err::<(), _>(format!("{} in all, such as lot {first}", lots.len())));
            }
            None => {}
        }
    }
}

impl SigningLog {
    /// Follows up the graphs that were signed and not yet seen. Returns the lots that are unspent on
    /// Keelchain, and whose graphs the mirror lacks.
    #[tasks::boxed]
    pub async fn withheld_graphs(
        &self,
        keelchain: &keel_client::Client,
    ) -> anyhow::Result<Vec<LotId>> {
        let signing_log = self.clone();
        let unseen = spawn_blocking(move || signing_log.keep_arrived_graphs()).await??;
        if unseen.is_empty() {
            return Ok(Vec::new());
        }
        let outpoints = Vec::from_iter(unseen.iter().map(|graph| graph.outpoint));
        let (mut withheld, mut ended) = (Vec::new(), Vec::new());
        for (graph, coin) in unseen.into_iter().zip(keelchain.coins(&outpoints, false).await?) {
            if coin.is_some() {
                withheld.push(graph.lot);
            } else if self
                .mirror()
                .is_ruled_out(keelchain, graph.outpoint, Some(graph.deposit))
                .await?
            {
                ended.push(graph);
            }
        }
        let signing_log = self.clone();
        spawn_blocking(move || signing_log.stop_awaiting(&ended)).await??;
        Ok(withheld)
    }

    /// Has the mirror keep each awaited graph that it has copied. Returns the others.
    fn keep_arrived_graphs(&self) -> anyhow::Result<Vec<SignedGraph>> {
        let (mut arrived, mut unseen) = (Vec::new(), Vec::new());
        for graph in self.awaited()? {
            if has_copy(self.mirror(), &graph)? { arrived.push(graph) } else { unseen.push(graph) }
        }
        let deposits = Vec::from_iter(arrived.iter().map(|graph| (graph.lot, graph.deposit)));
        self.mirror().keep_until_spent(&deposits)?;
        self.stop_awaiting(&arrived)?;
        Ok(unseen)
    }
}

/// Whether the mirror holds the very graph that was signed, with valid signatures.
fn has_copy(mirror: &Mirror, signed: &SignedGraph) -> anyhow::Result<bool> {
    let copy = mirror.graph(signed.lot)?.filter(|(lot, _)| lot.output.outpoint == signed.outpoint);
    let Some((lot, signatures)) = copy else { return Ok(false) };
    // A graph that is kept already was checked then, as it is before this operator signs its Sweep.
    Ok(mirror.swept_from(signed.lot)?.is_some()
        || cosigner::graph_batch(&mirror.state(), &lot).is_ok_and(|batch| {
            batch.id() == signed.batch && cosigner::checks::signs_graph(&signatures, &lot, &batch)
        }))
}
