//! Looks over the pool from time to time: for requests that can't land, and for a leader that keeps
//! requests waiting.

use std::time::{Duration, SystemTime};

use consensus::{Runtime, Status, Turn};
use replica::Replica;

use crate::executions::Executions;
use crate::pool::{Lateness, Look, TurnWatch};
use crate::streaming::Streaming;
use crate::streams::WAITING_GAP;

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
/// It also gets this many times what a block takes the quorum to execute, since a next leader would be no
/// quicker. A request that just misses a block waits for that one's votes, for the next to be made, and
/// for that to be executed here.
const EXECUTIONS: u32 = 3;
/// A slower block than this misses its view, and the timeouts grow.
const EXECUTION_MAX: Duration = Duration::from_millis(2_400);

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
    (replica, executions): (Replica, Executions),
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
            executions.begin_turn();
        }
        let (now, mut streams) = (context.current(), streaming.streams());
        streams.set_execution(executions.slowest(now));
        // With no quorum there are no blocks, whoever leads.
        let execution = streams.quorums_execution(now).unwrap_or(EXECUTION_MAX).min(EXECUTION_MAX);
        let (spread, plaintiffs) = (streams.spreads(), streams.plaintiffs(turn).collect());
        drop(streams);
        let voted = executions.newest().and_then(|digest| replica.executed(&digest));
        let newest = voted.unwrap_or_else(|| replica.head().executed);
        let Some(leader) = leader.filter(|_| newest.height().0 >= tip_height) else { continue };
        // It grows faster than the timeouts do, so that it soon stays out of their way.
        let patience = (PATIENCE + round_trip) * 4_u32.pow(backoff) + EXECUTIONS * execution;
        let (height, is_first_view) = (newest.height(), view == turn.first_view);
        let look = Look {
            now,
            turn,
            leader,
            height,
            is_first_view,
            patience,
            spread,
            report_gap: WAITING_GAP,
            plaintiffs,
        };
        let lateness = watch.look(&mut streaming.intake().pool(), newest.state(), &look);
        if let Some(Lateness { queue, wait }) = lateness
            && !streaming.streams().has_complained(turn)
        {
            let message = "the leader keeps requests waiting: asking to end its turn";
            tracing::warn!(%leader, view, queue, ?wait, ?patience, "{message}");
            streaming.streams().complain(turn);
        }
        streaming.heed_complaints();
    }
}
