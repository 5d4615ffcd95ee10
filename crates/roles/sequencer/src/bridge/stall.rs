//! Tells Quay that Keelchain has gone on without it, or may have. Facts can't, since they need a
//! quorum of Keelchain nodes.

use std::{sync::Arc, time::Duration};

use node_runtime::{Alarm, KEELCHAIN_LAG_BLOCKS_MAX};
use quay_state::bridge::BridgeAction;

use super::Bridge;

const CHECK_GAP: Duration = Duration::from_secs(1);
/// A burst of blocks is over in fewer checks than this, and needs no report.
const CHECKS_MIN: u32 = 4;

pub(super) async fn run(bridge: Arc<Bridge>) {
    let (service, mut checks) = (&bridge.signer_service, 0);
    loop {
        tokio::time::sleep(CHECK_GAP).await;
        if !service.monitor.is_ready() {
            continue;
        }
        let head = service.replica.head();
        let state = head.state();
        let seen = service.feed.view().tip().map(|tip| tip.height);
        // With no word from its node, it assumes the worst.
        let is_blind = service.monitor.is_raised(Alarm::KeelchainLost);
        let feared = is_blind.then(|| state.tip() + KEELCHAIN_LAG_BLOCKS_MAX + 1u32);
        let reached = seen.max(feared).filter(|height| state.is_far_short_of(*height));
        checks = if reached.is_some() { CHECKS_MIN.min(checks + 1) } else { 0 };
        if reached != state.stall_reported_by(bridge.index) && matches!(checks, 0 | CHECKS_MIN) {
            bridge.offer(bridge.request(BridgeAction::ReportStall { reached }));
        }
    }
}
