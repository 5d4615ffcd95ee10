//! A sequencer's duties when its Keelchain has lost a block that Quay takes as buried: to tell Quay,
//! to send the lost transactions again, and to tell Quay once they are all buried again.

use std::{collections::HashSet, sync::Arc};

use bitcoin::Txid;
use quay_state::State;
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
        let missing = match aftermath {
            Aftermath::TooDeep => continue,
            Aftermath::Missing(txids) => txids,
            Aftermath::Shallow => HashSet::new(),
            Aftermath::Reburied(report) => {
                if state.may_report_reburial(bridge.index, &report).is_ok() {
                    bridge.offer(bridge.request(BridgeAction::ReportReburial(Box::new(report))));
                }
                HashSet::new()
            }
        };
        if sent_at != tip {
            let (count, one) = (missing.len(), missing.iter().min().copied());
            tracing::warn!(count, ?one, "Quay waits for transactions that a deep reorg took");
            let sent = send_again(&service.keelchain, state, missing).await;
            sent_at = service.monitor.note_attempt("sending what a reorg took", (), sent).and(tip);
        }
    }
}

/// Sends the `missing` transactions, those that Quay had seen and not yet settled, such as deposits,
/// and the roots of stake trees.
async fn send_again(
    keelchain: &keel_client::Client,
    state: &State,
    mut missing: HashSet<Txid>,
) -> Result<(), keel_client::Error> {
    for (outpoint, watch) in state.watches.iter() {
        missing.extend(watch.spender.map(|by| by.txid).into_iter().chain([outpoint.txid]));
    }
    missing.extend(state.stake_trees.iter().map(|(_, tree)| tree.root.txid));
    // The node may never have had Quay's tip, and after a second reorg the two are on different branches.
    for newest in [state.settled_block(), state.keelchain().tip] {
        let lost = keelchain.lost_transactions(newest.hash, missing.clone()).await?;
        keelchain.send_again(&lost).await?;
    }
    Ok(())
}
