//! What every node with a replica checks in the background.

use std::time::Duration;

use node_runtime::{Alarm, KeelchainKnown, Monitor, OUTAGE_MAX};
use quay_client::{Client, Error};
use quay_proof::{CertifiedHeader, Succession};
use quay_state::{bridge::Upgrades, keys};
use replica::{ConfirmError, Replica};

const RULES_CHECK_GAP: Duration = Duration::from_millis(500);
/// Once no block has come for this much longer than Quay may rest, the node asks its peers about the rules.
const STALLED_AFTER: Duration = Duration::from_secs(5);

/// Raises an alarm while a node that calls itself ready gets no blocks. Even an idle Quay makes them.
#[tasks::boxed]
pub async fn expect_blocks(replica: Replica, monitor: Monitor) {
    let (watchdog, mut last) = (monitor.watchdog(Alarm::QuayStalled, OUTAGE_MAX), None);
    let check = || {
        let height = replica.head().height();
        let is_stalled = last.replace(height) == Some(height) && monitor.is_ready();
        let reason = format!("no block has come since block {height}");
        std::future::ready(if is_stalled { Err(reason) } else { Ok(()) })
    };
    watchdog.keep_checking(check).await;
}

/// What `replica` knows of Keelchain, for [`Monitor::watch_keelchain`].
pub fn keelchain_known(replica: Replica) -> impl Fn() -> Option<KeelchainKnown> {
    move || {
        let row = replica.head().state().keelchain().clone();
        Some(KeelchainKnown::new(row.tip.height, (row.buried.height, row.buried.hash)))
    }
}

/// Warns of a deep reorg that Quay has recorded, and of rules that `replica` doesn't know. Once they are in force it stops the replica, makes the
/// node unready, and ends with the reason.
///
/// Blocks and snapshots under such rules may not even decode, so a node that gets none asks `peers`.
pub fn heed_rules(
    replica: Replica,
    peers: Option<Client>,
    monitor: &Monitor,
) -> futures::future::BoxFuture<'static, ConfirmError> {
    let (monitor, known) = (monitor.clone(), replica.known_rules());
    let is_known = monitor.condition("known_rules");
    is_known.set(replica.check_rules(replica.head().state()).is_ok());
    monitor.show("rules_known", known);
    Box::pin(async move {
        let mut warning = monitor.watchdog(Alarm::UpgradeDue, Duration::ZERO);
        let stalled_after = STALLED_AFTER + replica.network().rest_max();
        let (mut height, mut idle_checks) = (replica.head().height(), 0);
        loop {
            let head = replica.head();
            let (mut upgrades, last) = (head.state().upgrades(), height);
            height = head.height();
            monitor.note_deep_reorg(head.state().deep_reorg.get(&()).copied());
            drop(head);
            idle_checks = if height == last { idle_checks + 1 } else { 0 };
            if let Some(peers) =
                peers.as_ref().filter(|_| RULES_CHECK_GAP * idle_checks >= stalled_after)
            {
                idle_checks = 0;
                let theirs = ask_peers(peers, &replica).await;
                upgrades = theirs.filter(|it| it.check_known(known).is_err()).unwrap_or(upgrades);
            }
            if let Some(ConfirmError::UnknownRules(unknown)) = replica.stopped() {
                upgrades = Upgrades::at(unknown.version);
            }
            monitor.show("rules", upgrades.version);
            warning.note(&upgrades.check_prepared(known));
            if let Err(unknown) = upgrades.check_known(known) {
                is_known.set(false);
                monitor.raise(Alarm::UnknownRules, unknown);
                let stopped = tokio::task::spawn_blocking(move || replica.heed(upgrades)).await;
                return stopped.ok().and_then(Result::err).unwrap_or(unknown.into());
            }
            tasks::tick(RULES_CHECK_GAP).await;
        }
    })
}

async fn ask_peers(peers: &Client, replica: &Replica) -> Option<Upgrades> {
    // Raise the floor first, or the answer could come from a node that has stopped too.
    let _raises_the_floor = peers.refresh_if_up().await;
    match peers.read(&keys::upgrades(&())).await {
        Ok(row) => row.value.filter(|_| is_believed(&row.evidence.head, peers, replica)),
        Err(Error::Refused(problem)) => {
            tracing::warn!(%problem, "no blocks come, and the peers refuse to be read");
            None
        }
        Err(_) => None,
    }
}

/// Whether `head` is certified by a committee that is still believed. It goes by the replica's
/// handovers first, since `peers` may not have heard that its signers have been replaced.
fn is_believed(head: &CertifiedHeader, peers: &Client, replica: &Replica) -> bool {
    let mut known = Succession::clone(&replica.succession());
    peers.succession().since(known.epoch()).iter().all(|handover| known.learn(handover).is_ok())
        && head.header.height >= known.believed_from()
        && head.verify(&known).is_ok()
}
