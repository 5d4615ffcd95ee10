//! A sequencer's duties when its Keelchain has lost a block that Quay takes as buried: to tell Quay,
//! to send the lost transactions again, and to tell Quay once they are all buried again.

use std::{collections::HashSet, sync::Arc};

use bitcoin::Txid;
use params::KeelHeight;
use quay_state::State;
use quay_state::bridge::{Aftermath, BridgeAction, Unknown};
use tokio::time::timeout;

use super::Bridge;

/// How many blocks a lost Refund or donation is sent again for, before it is given up.
const GIVE_UP_BLOCKS: u32 = 12;
/// The most that are given up in one round, which leaves room for the sequencer's other requests.
const GIVEN_UP_MAX: usize = 16;

pub(super) async fn run(bridge: Arc<Bridge>) {
    let service = &bridge.signer_service;
    let (mut views, mut sent_at) = (service.feed.changes(), None);
    let mut first_sent: Option<KeelHeight> = None;
    loop {
        // A report can be lost, so one that is still due is offered again after a while.
        let _block_or_time = timeout(bridge.patience, views.changed()).await;
        let head = service.replica.head();
        let (state, buried) = (head.state(), head.state().keelchain().buried.hash);
        if service.feed.view().check(state) != Err(Unknown::DeepReorg) {
            first_sent = None;
            continue;
        }
        if state.may_report_deep_reorg(bridge.index, buried).is_ok() {
            bridge.offer(bridge.request(BridgeAction::ReportDeepReorg { buried }));
        }
        let tip = service.feed.view().tip();
        let aftermath = service.feed.view().aftermath(state);
        let missing = match aftermath {
            Aftermath::TooDeep => {
                let recalled = recall(&bridge, state).await;
                service.monitor.note_attempt("finding what a reorg took", (), recalled);
                continue;
            }
            Aftermath::Missing(txids) => txids,
            Aftermath::Shallow => HashSet::new(),
            Aftermath::Reburied(report) => {
                if state.may_report_reburial(bridge.index, &report).is_ok() {
                    bridge.offer(bridge.request(BridgeAction::ReportReburial(Box::new(report))));
                }
                HashSet::new()
            }
        };
        if first_sent.zip(tip).is_some_and(|(first, tip)| tip.height >= first + GIVE_UP_BLOCKS) {
            let due = missing.iter().filter(|it| state.may_give_up(bridge.index, **it).is_ok());
            for &txid in due.take(GIVEN_UP_MAX) {
                bridge.offer(bridge.request(BridgeAction::GiveUpSettled { txid }));
            }
        }
        if sent_at != tip {
            let (count, one) = (missing.len(), missing.iter().min().copied());
            tracing::warn!(count, ?one, "Quay waits for transactions that a deep reorg took");
            let sent = send_again(&service.keelchain, state, missing).await;
            sent_at = service.monitor.note_attempt("sending what a reorg took", (), sent).and(tip);
            first_sent = first_sent.or(sent_at.map(|tip| tip.height));
        }
    }
}

/// Tells Quay what it settled in the oldest block that it remembers, and which block came before.
async fn recall(bridge: &Bridge, state: &State) -> anyhow::Result<()> {
    let Some(oldest) = state.block_to_recall() else {
        anyhow::bail!("the reorg is too deep for Quay to go on, so the bridge must be refounded");
    };
    let block = bridge.signer_service.keelchain.patient(0).block(oldest.hash).await?;
    let report = state.recollection_of(&block);
    if state.may_recall(bridge.index, &report).is_ok() {
        bridge.offer(bridge.request(BridgeAction::RecallSettled(Box::new(report))));
    }
    Ok(())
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
