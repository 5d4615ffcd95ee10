//! Sending the Payouts that Quay has approved, when their operators haven't.
//!
//! An operator hears of its approval, asks for the seal and sends: two round trips that the
//! sequencers don't need. They also send again after a reorg, whatever has become of the operator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bitcoin::Txid;
use cosigner::payout_relay::{self, Load};
use futures::future::join_all;
use quay_state::bridge::{Approval, BatchId, KeelBlockId};
use replica::Head;
use tokio::task::JoinHandle;

use super::Bridge;

/// How long the operator is left to send its own Payout. One that is near has done so by then, so
/// the Payout is sealed only once.
const OPERATORS_START: Duration = Duration::from_millis(200);
/// Each sequencer waits this much longer than the one before it in a batch's line.
const STAGGER: Duration = Duration::from_millis(100);
/// This many of a batch's best Payouts have their funding checked before anyone asks for a seal. A
/// late batch has offers from every operator, and a call for each would swamp a Keelchain node that
/// is slow already.
const CHECKED_AHEAD: usize = 2;

/// Only the look at Keelchain counts as its failure: a cheat can offer a Payout that can't be sent.
const DUTY: &str = "carrying Payouts";

/// One try at sending a batch's Payout. Another follows with each new offer, and each new Keelchain
/// block.
struct Trip {
    load: Load,
    at: Option<KeelBlockId>,
    task: JoinHandle<()>,
}

pub(super) async fn run(bridge: Arc<Bridge>) {
    let (mut heads, mut sightings) =
        (bridge.signer_service.replica.watch(), bridge.signer_service.feed.changes());
    let mut trips = BTreeMap::<BatchId, Trip>::new();
    loop {
        tokio::select! {
            Ok(()) = heads.changed() => {}
            Ok(()) = sightings.changed() => {}
            else => return,
        }
        let Ok(head) = bridge.signer_service.fit_head() else { continue };
        let (loads, at) = {
            let view = bridge.signer_service.feed.view();
            (payout_relay::loads(head.state(), &view), view.tip())
        };
        trips.retain(|batch, trip| {
            !trip.task.is_finished() || loads.iter().any(|load| load.batch == *batch)
        });
        if loads.is_empty() {
            bridge.signer_service.monitor.note_round(DUTY, anyhow::Ok(()));
        }
        for load in loads {
            let is_done =
                |trip: &Trip| !trip.task.is_finished() || (&trip.load, trip.at) == (&load, at);
            if !trips.get(&load.batch).is_some_and(is_done) {
                let task = node_runtime::spawn(carry(bridge.clone(), head.clone(), load.clone()));
                trips.insert(load.batch, Trip { load, at, task });
            }
        }
    }
}

async fn carry(bridge: Arc<Bridge>, head: Head, load: Load) {
    let (signer_service, state, batch) = (&bridge.signer_service, head.state(), load.batch);
    let place = (u64::from(bridge.index.0) + batch.0) % state.sequencers().count() as u64;
    let look = async {
        tokio::time::sleep(OPERATORS_START + STAGGER * place as u32).await;
        signer_service.keelchain.spenders(&[load.baton]).await
    };
    // Check the funding now, so that whoever asks for the seal finds this node's answer ready.
    let check = |(txid, _): &_| {
        signer_service.check_funding(state, Approval::Attempt { batch, txid: *txid })
    };
    let checks = join_all(load.payouts.iter().take(CHECKED_AHEAD).map(check));
    let (spenders, _) = tokio::join!(look, checks);
    let spenders = signer_service.monitor.note_round(DUTY, spenders);
    let Some(&[spender]) = spenders.as_deref() else { return };
    if spender.is_some_and(|it| it.block.is_some()) {
        return;
    }
    for txid in load.outbidding(state, spender.map(|it| it.txid)) {
        match send(&bridge, &head, batch, txid).await {
            Ok(()) => {
                let help = "Operators' Payouts that this sequencer has sent to Keelchain";
                signer_service.monitor.metrics().counter("payouts_carried", help).inc();
                return;
            }
            Err(error) => tracing::debug!(%batch, %txid, %error, "a Payout wasn't carried"),
        }
    }
}

async fn send(bridge: &Bridge, head: &Head, batch: BatchId, txid: Txid) -> anyhow::Result<()> {
    let approval = Approval::Attempt { batch, txid };
    bridge.signer_service.check_funding(head.state(), approval).await?;
    let draft =
        payout_relay::signed_payout(head.state(), batch, txid).context("it is ill signed")?;
    let mut sealed = bridge.peers.seal_drafts(head, approval, vec![draft]).await?;
    bridge
        .signer_service
        .keelchain
        .send(&sealed.pop().context("no draft came back")?.finish()?)
        .await?;
    Ok(())
}
