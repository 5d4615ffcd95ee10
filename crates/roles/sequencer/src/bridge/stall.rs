//! Tells Quay that Keelchain has gone on without it, or may have. Facts can't, since they need a
//! quorum of Keelchain nodes.

use std::{sync::Arc, time::Duration};

use node_runtime::{Alarm, KEELCHAIN_LAG_BLOCKS_MAX};
use parking_lot::Mutex;
use quay_state::bridge::BridgeAction;
use tokio::time::{Instant, sleep, timeout};

use super::Bridge;

const CHECK_GAP: Duration = Duration::from_secs(1);
/// A burst of blocks is over in fewer checks than this, and needs no report.
const CHECKS_MIN: u32 = 4;
/// A Keelchain node that has answered nothing for this long is reported. That can be short, because
/// a report refuses no withdrawal until it has stood for some seconds, beside other sequencers'.
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// A call that was made during an outage may never be answered, and must not hide the outage's end.
const CALL_MAX: Duration = Duration::from_secs(4);

pub(super) async fn run(bridge: Arc<Bridge>) {
    let last_answer = Mutex::new(Instant::now());
    tokio::join!(call_keelchain(&bridge, &last_answer), report(&bridge, &last_answer));
}

async fn call_keelchain(bridge: &Bridge, last_answer: &Mutex<Instant>) {
    loop {
        if let Ok(Ok(_)) = timeout(CALL_MAX, bridge.signer_service.keelchain.tip()).await {
            *last_answer.lock() = Instant::now();
        }
        sleep(CHECK_GAP).await;
    }
}

async fn report(bridge: &Bridge, last_answer: &Mutex<Instant>) {
    let (service, mut checks) = (&bridge.signer_service, 0);
    loop {
        sleep(CHECK_GAP).await;
        if !service.monitor.is_ready() {
            continue;
        }
        let head = service.replica.head();
        let state = head.state();
        let seen = service.feed.view().tip().map(|tip| tip.height);
        // With no word from its node, the sequencer assumes the worst.
        let is_blind = last_answer.lock().elapsed() >= SILENCE_MAX
            || service.monitor.is_raised(Alarm::KeelchainLost);
        let feared = is_blind.then(|| state.tip() + KEELCHAIN_LAG_BLOCKS_MAX + 1u32);
        let reached = seen.max(feared).filter(|height| state.is_far_short_of(*height));
        checks = if reached.is_some() { CHECKS_MIN.min(checks + 1) } else { 0 };
        let is_settled = is_blind || matches!(checks, 0 | CHECKS_MIN);
        if reached != state.stall_reported_by(bridge.index) && is_settled {
            bridge.offer(bridge.request(BridgeAction::ReportStall { reached }));
        }
    }
}
