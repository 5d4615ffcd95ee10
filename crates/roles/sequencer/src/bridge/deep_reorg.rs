//! Tells Quay when this sequencer's Keelchain has lost the block that Quay takes as buried.

use std::sync::Arc;

use quay_state::bridge::{BridgeAction, Unknown};
use tokio::time::timeout;

use super::Bridge;

pub(super) async fn run(bridge: Arc<Bridge>) {
    let service = &bridge.signer_service;
    let mut views = service.feed.changes();
    loop {
        // A report can be lost, so one that is still due is offered again after a while.
        let _block_or_time = timeout(bridge.patience, views.changed()).await;
        let head = service.replica.head();
        let (state, buried) = (head.state(), head.state().keelchain().buried.hash);
        let is_lost = service.feed.view().check(state) == Err(Unknown::DeepReorg);
        if is_lost && state.may_report_deep_reorg(bridge.index, buried).is_ok() {
            bridge.offer(bridge.request(BridgeAction::ReportDeepReorg { buried }));
        }
    }
}
