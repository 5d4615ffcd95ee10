//! Tells Quay which block was the first to be made after this sequencer started.

use std::sync::Arc;

use quay_state::Header;
use quay_state::bridge::{BridgeAction, Restart};
use replica::Replica;

use super::Bridge;

/// How much of the blocks that the head has skipped is searched for that first one.
const SEARCHED_BYTES: usize = 1 << 20;

pub(super) async fn run(bridge: Arc<Bridge>) {
    let (replica, monitor) = (&bridge.signer_service.replica, &bridge.signer_service.monitor);
    let Some(first) = first_block_since(replica, bridge.block_time.now_ms()).await else { return };
    let restart = Restart { height: first.height, time_ms: first.time_ms };
    let mut request = bridge.request(BridgeAction::ReportRestart(restart));
    let mut heads = replica.watch();
    while replica.head().state().may_report_restart(bridge.index, restart).is_ok() {
        if monitor.is_ready() {
            bridge.offer_again(&mut request);
            tokio::time::sleep(bridge.patience).await;
        } else if heads.changed().await.is_err() {
            return;
        }
    }
}

async fn first_block_since(replica: &Replica, started_ms: u64) -> Option<Header> {
    let mut heads = replica.watch();
    let mut head = heads.borrow_and_update().header().clone();
    loop {
        heads.changed().await.ok()?;
        let older = std::mem::replace(&mut head, heads.borrow_and_update().header().clone());
        if head.time_ms >= started_ms {
            let replica = replica.clone();
            let read = move || replica.facts_after(older.height, SEARCHED_BYTES);
            let skipped = tokio::task::spawn_blocking(read).await.ok()?;
            let mut headers = skipped.into_iter().map(|block| block.header);
            return headers.find(|header| header.time_ms >= started_ms).or(Some(head));
        }
    }
}
