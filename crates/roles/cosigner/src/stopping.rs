//! A planned stop that costs no Sweep plan.
//!
//! A member that is told to stop says so in its answers to heartbeats, and goes on signing until the
//! sequencers have listed it and its open plans are done.

use std::time::Duration;

use node_runtime::{Monitor, Shutdown};
use quay_state::bridge::Member;
use replica::{Head, Replica};
use tokio::{sync::watch, time::timeout};

use crate::duties;

/// The sequencers list the member in under a second, unless Quay is slow or has halted. With no block
/// for this long, it has halted, and the member doesn't wait.
const BLOCK_GAP_MAX: Duration = Duration::from_secs(2);
/// How long the listing and its open plans have together. Docker kills a process 10 seconds after SIGTERM.
const STOPPING_MAX: Duration = Duration::from_secs(7);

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
            let is_listed = |head: &Head| head.state().is_away(me);
            let is_done = |head: &Head| !duties::awaited_signers(head.state()).contains(&me);
            until_free(replica.watch(), is_listed, is_done).await;
        }
        trigger.cancel();
    });
    shutdown
}

async fn until_free<H>(
    mut heads: watch::Receiver<H>,
    is_listed: impl Fn(&H) -> bool,
    is_done: impl Fn(&H) -> bool,
) {
    let waiting = async {
        while !is_listed(&heads.borrow_and_update()) {
            let Ok(Ok(())) = timeout(BLOCK_GAP_MAX, heads.changed()).await else { return };
        }
        _ = heads.wait_for(is_done).await;
    };
    _ = timeout(STOPPING_MAX, waiting).await;
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    /// How long a member stays, on a Quay that makes `blocks` more, a second apart.
    async fn stay_s(blocks: u32, listed_at: u32, done_at: u32) -> u64 {
        let ((quay, heads), began) = (watch::channel(0), Instant::now());
        let making = async {
            for height in 1..=blocks {
                sleep(Duration::from_secs(1)).await;
                quay.send_replace(height);
            }
            std::future::pending().await
        };
        tokio::select! {
            () = until_free(heads, |height| *height >= listed_at, |height| *height >= done_at) => {}
            () = making => {}
        }
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn a_member_waits_for_a_slow_quay_and_not_for_a_halted_one() {
        assert_eq!(stay_s(99, 4, 6).await, 6);
        assert_eq!(stay_s(99, 99, 0).await, STOPPING_MAX.as_secs());
        assert_eq!(stay_s(99, 1, 99).await, STOPPING_MAX.as_secs());
        assert_eq!(stay_s(0, 1, 0).await, BLOCK_GAP_MAX.as_secs());
    }
}
