//! Tells Quay this sequencer's budget of work. Deposits can't be turned away at a door, so Quay itself
//! holds their signing to its share of the median.

use std::sync::Arc;
use std::time::Duration;

use quay_state::bridge::BridgeAction;

use super::Bridge;

const REPORT_GAP: Duration = Duration::from_secs(1);

pub(super) async fn run(bridge: Arc<Bridge>) {
    let help = "The work that Quay takes on, in nominal ms of CPU a second, or 0 with no limit";
    let gauge = bridge.signer_service.monitor.metrics().gauge("work_budget", help);
    let mut heads = bridge.signer_service.replica.watch();
    while heads.changed().await.is_ok() {
        let (head, own) = (bridge.signer_service.replica.head(), bridge.intake.pool().own_budget());
        let reported = head.state().work_budgets.get(&bridge.index).copied();
        gauge.set(head.state().work_budget().map_or(0, |budget| budget.0.into()));
        drop(head);
        if reported != own {
            bridge.offer(bridge.request(BridgeAction::ReportWorkBudget(own)));
            tokio::time::sleep(REPORT_GAP).await;
        }
    }
}
