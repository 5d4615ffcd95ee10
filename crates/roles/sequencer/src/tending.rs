//! Looks over the pool from time to time: for requests that can't land, and for a leader that keeps
//! requests waiting.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use consensus::{Runtime, Status, Turn};
use parking_lot::Mutex;
use quay_state::Digest;
use replica::Replica;

use crate::pool::{Look, TurnWatch};
use crate::streaming::Streaming;

const SWEEP_GAP: Duration = Duration::from_millis(250);
const SWEPT_A_QUEUE: usize = 2_048;
/// A request is swept only if this node's state is as new as any that was confirmed this long after it
/// came. A peer may have admitted it under a state that this node has yet to reach.
const SWEPT_AFTER: Duration = Duration::from_millis(250);
const LOOK_GAP: Duration = Duration::from_millis(50);
const RESTING_LOOK_GAP: Duration = Duration::from_millis(250);
/// How much a leader may let a queue's wait grow, on top of a round trip to a quorum. Three censors in
/// a row cost about three times this.
const PATIENCE: Duration = Duration::from_secs(1);

/// What this node knows of the blocks that it made or voted for. Clones share it.
pub(crate) type LastVoted = Arc<Mutex<Voted>>;

#[derive(Default)]
pub(crate) struct Voted {
    newest: Option<Digest>,
    /// The longest that one took to execute here, since the watch last saw a turn begin.
    slowest: Duration,
}

impl Voted {
    pub fn note(&mut self, block: Digest, took: Duration) {
        (self.newest, self.slowest) = (Some(block), self.slowest.max(took));
    }

    /// How much a leader may let a wait grow. Its block is executed by it and then by each voter, and on
    /// starved machines that alone takes over [`PATIENCE`]. A next leader would be no quicker.
    pub fn patience(&self, round_trip: Duration, backoff: u32) -> Duration {
        // It grows faster than the timeouts do, so that it soon stays out of their way.
        (PATIENCE + round_trip) * 4_u32.pow(backoff) + 2 * self.slowest
    }
}

/// Drops requests that can no longer land.
pub(crate) async fn sweep(context: impl Runtime, streaming: Streaming) {
    let (mut cutoff, mut noted) = (SystemTime::UNIX_EPOCH, (context.current(), 0));
    loop {
        context.sleep(SWEEP_GAP).await;
        let (noted_at, tip_height) = noted;
        if streaming.intake().height().0 >= tip_height {
            cutoff = noted_at.checked_sub(SWEPT_AFTER).unwrap_or(cutoff);
            noted = (context.current(), streaming.status().tip_height);
        }
        streaming.intake().sweep(cutoff, SWEPT_A_QUEUE);
    }
}

/// Complains of a leader that censors or trickles. See [`TurnWatch`].
pub(crate) async fn watch_leaders(
    context: impl Runtime,
    streaming: Streaming,
    (replica, last_voted): (Replica, LastVoted),
    cheats: usize,
) {
    let network = replica.network();
    let turn_length = Duration::from_millis(network.turn_ms);
    if turn_length <= PATIENCE {
        return std::future::pending().await;
    }
    let mut watch = TurnWatch::new(cheats, turn_length * network.sequencers.len() as u32);
    let mut watched = Turn::default();
    loop {
        let is_idle = streaming.status().is_resting && streaming.intake().pool().len() == 0;
        context.sleep(if is_idle { RESTING_LOOK_GAP } else { LOOK_GAP }).await;
        let Status { turn, view, leader, backoff, round_trip, tip_height, .. } = streaming.status();
        if std::mem::replace(&mut watched, turn) != turn {
            last_voted.lock().slowest = Duration::ZERO;
        }
        let voted = last_voted.lock().newest.and_then(|digest| replica.executed(&digest));
        let newest = voted.unwrap_or_else(|| replica.head().executed);
        let Some(leader) = leader.filter(|_| newest.height().0 >= tip_height) else { continue };
        if streaming.streams().has_complained(turn) {
            continue;
        }
        let patience = last_voted.lock().patience(round_trip, backoff);
        let (now, is_first_view) = (context.current(), view == turn.first_view);
        let look = Look { now, turn, leader, is_first_view, patience };
        let is_late = watch.is_late(&streaming.intake().pool(), newest.state(), look);
        if is_late {
            tracing::warn!(%leader, view, "the leader keeps requests waiting: asking to end its turn");
            streaming.streams().complain(turn);
            streaming.heed_complaints();
        }
    }
}
