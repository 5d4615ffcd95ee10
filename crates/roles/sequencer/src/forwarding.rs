//! Passes requests from the sequencer that took them to the others.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use consensus::{Chain, Inbox, Outbox, Runtime, Status};
use futures::StreamExt;
use quay_state::{MAX_REQUEST_BYTES, Request, codec};

use crate::forward_targets::{ForwardTargets, Signs};
use crate::pool::Budget;
use crate::{Intake, offload};

/// Requests wait at most this long to share a message.
const GATHER: Duration = Duration::from_millis(50);
const MESSAGE: Budget = Budget { requests: 4096, bytes: 2 * MAX_REQUEST_BYTES };
/// The most bytes from one peer in one batch of signature checks, so that a cheat can't hold up the
/// others' requests.
const CHECKED_BYTES_A_PEER: usize = 2 * MESSAGE.bytes;
const MESSAGES_A_CHECK_MAX: usize = 64;
/// Messages from different peers wait at most this long to share a batch of checks.
const CHECK_GAP: Duration = Duration::from_millis(30);
/// A request that has waited this long may have missed the leader, and is sent again.
const OVERDUE: Duration = Duration::from_millis(500);
/// It is given this many round trips to a quorum on top, which is what a confirmation takes.
const OVERDUE_ROUND_TRIPS: u32 = 3;
const TEND_EVERY: Duration = Duration::from_millis(250);
const RESENT: Budget = Budget { requests: 512, ..MESSAGE };
const SWEPT_A_QUEUE: usize = 512;
/// How long a peer that forwarded a bad signature is ignored. No honest sequencer does that, and
/// each bad one slows a whole batch of checks.
const FORGER_IGNORED_FOR: Duration = Duration::from_secs(10);

/// Sends on each request that this node takes, to its [`ForwardTargets`].
pub(crate) async fn send_new(
    context: impl Runtime,
    intake: Intake,
    chain: Chain,
    outbox: Outbox,
    turn: Duration,
) {
    let (mut forward_targets, status) = (ForwardTargets::default(), chain.status());
    let (mut sent_to_all, mut sent_to) = (0, BTreeMap::new());
    loop {
        let now = context.current();
        let cutoff = overdue_cutoff(&status.borrow(), now);
        let is_overdue = intake.pool().own_overdue(cutoff).next().is_some();
        let is_busy = intake.is_quay_busy();
        let leaders = forward_targets
            .leaders(&Signs { status: &status.borrow(), is_busy, is_overdue, turn }, now);
        if let Some(leaders) = leaders {
            for leader in leaders.into_iter().filter(|leader| *leader != intake.seat()) {
                let cursor = sent_to.entry(leader).or_insert(0);
                *cursor = sent_to_all.max(*cursor);
                if let Some(message) = next_message(&intake, cursor) {
                    outbox.send(leader, message);
                }
            }
        } else if let Some(message) = next_message(&intake, &mut sent_to_all) {
            outbox.broadcast(message);
        } else {
            intake.submitted().await;
            continue;
        }
        let gathering = status.borrow().gathering(GATHER);
        context.sleep(gathering).await;
    }
}

/// This node's waiting requests after `cursor`, which moves past them.
fn next_message(intake: &Intake, cursor: &mut u64) -> Option<Bytes> {
    let (pool, mut budget) = (intake.pool(), MESSAGE);
    let fitting = pool.own_after(*cursor).take_while(|(_, request)| budget.spend(request));
    let (marks, batch): (Vec<_>, Vec<_>) = fitting.unzip();
    *cursor = *marks.last()?;
    Some(codec::encode(&batch).into())
}

fn overdue_cutoff(status: &Status, now: SystemTime) -> SystemTime {
    let on_its_way =
        if status.is_far { status.round_trip * OVERDUE_ROUND_TRIPS } else { Duration::ZERO };
    now.checked_sub(OVERDUE + on_its_way).unwrap_or(SystemTime::UNIX_EPOCH)
}

/// Drops requests that can no longer land, and resends this node's that are overdue.
pub(crate) async fn tend(context: impl Runtime, intake: Intake, chain: Chain, outbox: Outbox) {
    let mut resent_at = None;
    loop {
        context.sleep(TEND_EVERY).await;
        let cutoff = overdue_cutoff(&chain.status().borrow(), context.current());
        intake.sweep(cutoff, SWEPT_A_QUEUE);
        // With no new block, the last copies may still be on their way, and more would fill a thin link.
        let height = chain.status().borrow().tip_height;
        if resent_at == Some(height) {
            continue;
        }
        let mut budget = RESENT;
        let pool = intake.pool();
        let overdue = pool.own_overdue(cutoff);
        let overdue: Vec<_> = overdue.take_while(|request| budget.spend(request)).collect();
        if !overdue.is_empty() {
            resent_at = Some(height);
            outbox.broadcast(codec::encode(&overdue).into());
        }
    }
}

/// Pools what the other sequencers send.
pub(crate) async fn receive(context: impl Runtime, intake: Intake, chain: Chain, inbox: Inbox) {
    let mut inbox = inbox.ready_chunks(MESSAGES_A_CHECK_MAX);
    let mut ignored_until = BTreeMap::new();
    while let Some(mut messages) = inbox.next().await {
        let now = context.current();
        let mut sent_bytes = BTreeMap::new();
        messages.retain(|(origin, message)| {
            let sent_bytes = sent_bytes.entry(*origin).or_insert(0);
            *sent_bytes += message.len();
            *sent_bytes <= CHECKED_BYTES_A_PEER
                && ignored_until.get(origin).is_none_or(|&until| until < now)
        });
        let intake = intake.clone();
        let forgers = offload(&context, move || {
            let requests = messages.iter().flat_map(|(origin, message)| {
                let requests = codec::decode::<Vec<Request>>(message).unwrap_or_default();
                requests.into_iter().map(|request| (*origin, request))
            });
            intake.forwarded(requests.collect())
        });
        for forger in forgers.await {
            tracing::warn!(%forger, "a sequencer forwarded a forged request");
            ignored_until.insert(forger, now + FORGER_IGNORED_FOR);
        }
        let gathering = chain.status().borrow().gathering(CHECK_GAP);
        context.sleep_until(now + gathering).await;
    }
}
