//! What every node with a replica checks in the background.

use node::{Alarm, Monitor, OUTAGE_MAX};
use replica::Replica;

/// Raises an alarm while a node that calls itself ready gets no blocks. Even an idle Quay makes them.
pub async fn expect_blocks(replica: Replica, monitor: Monitor) {
    let (watchdog, mut last) = (monitor.watchdog(Alarm::QuayStalled, OUTAGE_MAX), None);
    let check = || {
        let height = replica.head().height();
        let is_stalled = last.replace(height) == Some(height) && monitor.is_ready();
        let reason = format!("no block has come since block {height}");
        std::future::ready(if is_stalled { Err(reason) } else { Ok(()) })
    };
    watchdog.keep_checking(check).await;
}
