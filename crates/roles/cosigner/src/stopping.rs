//! A planned stop that costs no Sweep plan.
//!
//! A member that is told to stop says so in its answers to heartbeats, and goes on signing until the
//! sequencers have listed it and its open plans are done.

use std::time::Duration;

use node_runtime::{Monitor, Shutdown};
use quay_state::bridge::Member;
use replica::{Head, Replica};
use tokio::time::timeout;

use crate::duties;

/// How long the sequencers have to list the member. They need under a second, unless Quay has halted.
const LISTING_MAX: Duration = Duration::from_secs(2);
/// How long its open plans then have. Docker kills a process 10 seconds after SIGTERM.
const SIGNING_MAX: Duration = Duration::from_secs(5);

/// A [`Shutdown`] that fires after `asked` has, as soon as no Sweep plan needs `me`.
pub fn after_open_plans(
    asked: Shutdown,
    me: Member,
    replica: Replica,
    monitor: Monitor,
) -> Shutdown {
    let shutdown = Shutdown::new();
    let trigger = shutdown.clone();
    node_runtime::spawn(async move {
        asked.cancelled().await;
        monitor.begin_stopping();
        let is_member = |head: &Head| {
            head.state().has_bridge() && head.state().members().any(|member| member == me)
        };
        if monitor.is_ready() && replica.stopped().is_none() && is_member(&replica.head()) {
            let mut heads = replica.watch();
            let is_listed = |head: &Head| head.state().is_away(me);
            let is_done = |head: &Head| !duties::awaited_signers(head.state()).contains(&me);
            if timeout(LISTING_MAX, heads.wait_for(is_listed)).await.is_ok() {
                _ = timeout(SIGNING_MAX, heads.wait_for(is_done)).await;
            }
        }
        trigger.cancel();
    });
    shutdown
}
