//! A sequencer's duties when its Keelchain has lost a block that Quay takes as buried: to tell Quay,
//! to send the lost transactions again, and to tell Quay once they are all buried again.

use std::sync::Arc;

use quay_state::bridge::{Aftermath, BridgeAction, Unknown};
use tokio::time::timeout;

use super::Bridge;

pub(super) async fn run(bridge: Arc<Bridge>) {
    let service = &bridge.signer_service;
    let (mut views, mut sent_at) = (service.feed.changes(), None);
    loop {
        // A report can be lost, so one that is still due is offered again after a while.
        let _block_or_time = timeout(bridge.patience, views.changed()).await;
        let head = service.replica.head();
        let (state, buried) = (head.state(), head.state().keelchain().buried.hash);
        if service.feed.view().check(state) != Err(Unknown::DeepReorg) {
            continue;
        }
        if state.may_report_deep_reorg(bridge.index, buried).is_ok() {
            bridge.offer(bridge.request(BridgeAction::ReportDeepReorg { buried }));
        }
        let tip = service.feed.view().tip();
        let aftermath = service.feed.view().aftermath(state);
        match aftermath {
            Aftermath::Reburied(report)
                if state.may_report_reburial(bridge.index, &report).is_ok() =>
            {
                bridge.offer(bridge.request(BridgeAction::ReportReburial(Box::new(report))));
            }
            Aftermath::Missing(txids) if sent_at != tip => {
                let (count, one) = (txids.len(), txids.iter().min().copied());
                tracing::warn!(count, ?one, "Quay waits for transactions that a deep reorg took");
                let send = async {
                    let lost =
                        service.keelchain.lost_transactions(state.settled_block().hash, txids);
                    service.keelchain.send_again(&lost.await?).await
                };
                let sent =
                    service.monitor.note_attempt("sending what a reorg took", (), send.await);
                sent_at = sent.and(tip);
            }
            _ => {}
        }
    }
}
