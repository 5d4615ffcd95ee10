//! Getting Quay's commitments into Keelchain's mempool, and telling the owner when that fails.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use bitcoin::{OutPoint, Txid};
use node_runtime::{Alarm, OUTAGE_MAX};
use quay_state::bridge::Approval;
use replica::Head;
use tokio::time::{sleep, timeout};

use super::Bridge;

/// Each sequencer looks this much later than the one before it, so that usually only one gathers the seal.
const STAGGER: Duration = Duration::from_millis(100);

/// Keeps the unmined commitments in this node's mempool, whoever else sends them.
pub(super) async fn run(bridge: Arc<Bridge>) {
    let (replica, monitor) = (&bridge.signer_service.replica, &bridge.signer_service.monitor);
    let (mut heads, mut unmined) = (replica.watch(), Vec::new());
    let mut watchdog = monitor.watchdog(Alarm::CommitmentStuck, OUTAGE_MAX);
    loop {
        let changes = heads.wait_for(|head| head.state().unmined_commitments() != unmined);
        let _news_or_time = timeout(bridge.patience, changes).await.map(drop);
        let head = replica.head();
        unmined = head.state().unmined_commitments();
        if !unmined.is_empty() {
            let turn = usize::from(bridge.index.0) + head.state().tip().0 as usize;
            sleep(STAGGER * (turn % head.state().sequencers().count()) as u32).await;
        }
        bridge.published.lock().await.clear();
        let is_blocked = head.state().committing.get(&()).is_some_and(|row| row.is_blocked);
        let outcome = match publish(&bridge).await {
            // A ledger that is out of reach has an alarm of its own, which names the cause.
            _ if [Alarm::KeelchainLost, Alarm::QuayStalled]
                .iter()
                .any(|it| monitor.is_raised(*it)) =>
            {
                Ok(())
            }
            Ok(()) if is_blocked => {
                Err(anyhow!("no lane's baton is free to pay for a Quay commitment"))
            }
            outcome => outcome,
        };
        watchdog.note(&outcome);
    }
}

/// Tries once to get each of Quay's unmined commitments into the mempool.
pub(super) async fn publish(bridge: &Bridge) -> anyhow::Result<()> {
    let mut published = bridge.published.lock().await;
    // A node that can't sign is catching up, or has raised another alarm.
    let Ok(head) = bridge.signer_service.fit_head() else { return Ok(()) };
    let mut outcome = Ok(());
    // The lane that is in use is likelier to be sealed than one that an earlier committee left.
    let mut unmined = head.state().unmined_commitments();
    unmined.sort_by_key(|key| {
        std::cmp::Reverse(head.state().commitments.get(key).map(|row| row.says.height))
    });
    for (baton, txid) in unmined {
        if !published.contains(&txid) {
            let sent = send(bridge, &head, baton, txid).await;
            published.extend(sent.is_ok().then_some(txid));
            outcome = outcome
                .and(sent.with_context(|| format!("the Quay commitment {txid} is in no mempool")));
        }
    }
    outcome
}

async fn send(bridge: &Bridge, head: &Head, baton: OutPoint, txid: Txid) -> anyhow::Result<()> {
    let keelchain = &bridge.signer_service.keelchain;
    let spender = keelchain.spenders(&[baton]).await?.pop().flatten();
    // If a rival is mined, Quay approves another commitment once it learns of that block.
    if spender.is_some_and(|spender| spender.txid == txid || spender.block.is_some()) {
        return Ok(());
    }
    let mut sealed = bridge.peers.seal(head, Approval::Commitment { baton, txid }).await?;
    keelchain.send(&sealed.pop().context("no draft came back")?.finish()?).await?;
    let help = "Quay commitments that this sequencer has sent to Keelchain";
    bridge.signer_service.monitor.metrics().counter("commitments_sent", help).inc();
    Ok(())
}
