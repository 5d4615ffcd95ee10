//! Sends this node's blocks as [thin proposals](crate::proposals), and rebuilds the others'.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use consensus::{Channel, Inbox, Outbox, Relay, Runtime, Seat, Timing};
use futures::{FutureExt, StreamExt};
use node_runtime::{Counter, Metrics};
use parking_lot::Mutex;
use quay_state::{Block, Digest, MAX_BLOCK_BYTES, QuayHeight, codec};

use crate::pool::Selected;
use crate::proposals::{Layout, Message, ThinProposal, Unbuilt};
use crate::streaming::Streaming;
use crate::streams::{Lack, Reach};
use crate::{blocks, offload};

/// How many of a leader's proposals are kept, by the leader and by each voter.
const PROPOSALS_KEPT: usize = Timing::BLOCKS_AHEAD_MAX as usize;
/// A voter waits this long, and a round trip, for requests that are still on their way. That is what TCP
/// takes to repair a lost packet, and asking the leader sooner would only send them twice.
const STREAM_PATIENCE: Duration = Duration::from_millis(100);
/// A voter asks once for what has not come, and once more if the rest differs. The last answer spells out
/// every request, since another cheat could otherwise take its stream back meanwhile.
const ANSWERS_MAX: usize = 2;

/// One of this node's blocks.
struct Proposed {
    digest: Digest,
    layout: Arc<Layout>,
    voters: BTreeMap<Seat, Voter>,
}

struct Voter {
    /// Missing if it would be too large.
    first_message: Option<Bytes>,
    /// By seat: the offset from which it is sent whole requests.
    whole_from: Vec<u64>,
    answers: usize,
}

/// This node's last few blocks. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct OwnProposals(Arc<Mutex<VecDeque<Proposed>>>);

impl OwnProposals {
    /// Makes the proposals for a `block` that was built from `selected`. It is slow, so it must not run on
    /// the engine's thread.
    pub fn prepare(&self, block: &Block, selected: Vec<Selected>, reach: Reach) {
        let layout = Layout::new(block, selected, reach.streams);
        let mut messages = BTreeMap::new();
        let voters = reach.whole_from.into_iter().map(|(seat, whole_from)| {
            let message = messages.entry(layout.first_from(&whole_from));
            let first_message = message.or_insert_with(|| layout.message(&whole_from)).clone();
            (seat, Voter { first_message, whole_from, answers: 0 })
        });
        let voters = voters.collect();
        let mut kept = self.0.lock();
        kept.truncate(PROPOSALS_KEPT - 1);
        kept.push_front(Proposed { digest: block.digest(), layout: Arc::new(layout), voters });
    }

    /// Puts out of `reach` the requests of `parent` and of its ancestors above `confirmed`, as far back as
    /// they are this node's blocks.
    pub fn exclude(&self, mut parent: Digest, confirmed: QuayHeight, reach: &mut Reach) {
        let kept = self.0.lock();
        while let Some(Proposed { layout, .. }) = kept.iter().find(|it| it.digest == parent)
            && layout.header().height > confirmed
        {
            layout.exclude_from(reach);
            parent = layout.header().parent;
        }
    }

    /// Sends the proposals for the block with this `digest`, and says whether it had them all.
    fn send(&self, digest: Digest, outbox: &Outbox) -> bool {
        let kept = self.0.lock();
        let messages = kept.iter().find(|it| it.digest == digest).and_then(|proposed| {
            let message =
                |(seat, voter): (&Seat, &Voter)| Some((*seat, voter.first_message.clone()?));
            proposed.voters.iter().map(message).collect::<Option<Vec<_>>>()
        });
        messages.iter().flatten().for_each(|(seat, message)| outbox.send(*seat, message.clone()));
        messages.is_some()
    }

    /// The layout of a block, and what to spell out for a `voter` that has these `lacks`.
    fn answer(
        &self,
        (voter, digest): (Seat, Digest),
        lacks: &[(Seat, Lack)],
    ) -> Option<(Arc<Layout>, Vec<u64>)> {
        let mut kept = self.0.lock();
        let proposed = kept.iter_mut().find(|it| it.digest == digest)?;
        let voter = proposed.voters.get_mut(&voter).filter(|it| it.answers < ANSWERS_MAX)?;
        voter.answers += 1;
        for (origin, lack) in lacks {
            let offset = voter.whole_from.get_mut(usize::from(origin.0))?;
            *offset = if let Lack::After(held) = lack { *held.min(offset) } else { 0 };
        }
        if voter.answers == ANSWERS_MAX {
            voter.whole_from.fill(0);
        }
        Some((proposed.layout.clone(), voter.whole_from.clone()))
    }
}

/// A leader's proposal that has yet to be rebuilt.
struct Pending {
    digest: Digest,
    proposal: Arc<ThinProposal>,
    /// When to ask the leader for what has not come, unless that has been done.
    ask_at: Option<SystemTime>,
}

#[derive(Default)]
struct Leader {
    pending: VecDeque<Pending>,
    /// A proposal is small and its block is large, so each sender's are rebuilt no faster than it could
    /// have sent them whole.
    rests_until: Option<SystemTime>,
}

pub(crate) struct Relaying<E> {
    context: E,
    streaming: Streaming,
    own: OwnProposals,
    relay: Relay,
    outbox: Outbox,
    leaders: BTreeMap<Seat, Leader>,
    asked: Counter,
}

impl<E: Runtime> Relaying<E> {
    pub fn new(
        context: E,
        (streaming, own): (Streaming, OwnProposals),
        (relay, outbox): (Relay, Outbox),
        metrics: &Metrics,
    ) -> Self {
        let (proposals, voters) = (own.clone(), outbox.clone());
        relay.send_with(move |block| proposals.send(Digest(block.digest), &voters));
        let help = "Times that this sequencer lacked requests of a proposal, and asked its leader";
        let asked = metrics.counter("proposal_fetches", help);
        Self { context, streaming, own, relay, outbox, leaders: BTreeMap::new(), asked }
    }

    pub async fn run(mut self, mut inbox: Inbox) {
        loop {
            let wake_at = self.advance().await;
            let now = self.context.current();
            tokio::select! {
                biased;
                heard = inbox.next() => match heard {
                    Some((peer, message)) => self.hear(peer, &message),
                    None => return,
                },
                () = self.streaming.pooled() => {}
                () = self.context.sleep_until(wake_at.unwrap_or(now)), if wake_at.is_some() => {}
            }
            // Peers take turns in the inbox, so this reads a message of each before anything slow is done.
            for _ in 0..self.leaders.len() {
                let Some(Some((peer, message))) = inbox.next().now_or_never() else { break };
                self.hear(peer, &message);
            }
        }
    }

    fn hear(&mut self, peer: Seat, message: &[u8]) {
        let now = self.context.current();
        match codec::decode(message) {
            Ok(Message::Proposal(proposal)) => {
                let (digest, quay_height) = (proposal.header.digest(), proposal.header.height.0);
                tracing::debug!(target: "views", quay_height, size_bytes = message.len(), "got a proposal");
                let ask_at = Some(now + STREAM_PATIENCE + self.streaming.status().round_trip);
                let pending = &mut self.leaders.entry(peer).or_default().pending;
                pending.retain(|earlier| earlier.digest != digest);
                pending.drain(..pending.len().saturating_sub(PROPOSALS_KEPT - 1));
                pending.push_back(Pending { digest, proposal: proposal.into(), ask_at });
            }
            Ok(Message::Lacks { block, streams }) => {
                let Some((layout, whole_from)) = self.own.answer((peer, block), &streams) else {
                    return;
                };
                for lack in streams {
                    self.streaming.streams().note_lack(peer, lack, now);
                }
                let outbox = self.outbox.clone();
                self.context.child("answer").shared(true).spawn(async move |_| {
                    layout.message(&whole_from).into_iter().for_each(|it| outbox.send(peer, it));
                });
            }
            Err(_) => {}
        }
    }

    /// Rebuilds at most one proposal of each leader's. Returns when there may be more to do, if that
    /// needs no message and no request to come.
    async fn advance(&mut self) -> Option<SystemTime> {
        let mut wake_at = None;
        for seat in Vec::from_iter(self.leaders.keys().copied()) {
            let mut leader = self.leaders.remove(&seat).unwrap_or_default();
            let due = self.advance_one(seat, &mut leader).await;
            wake_at = wake_at.into_iter().chain(due).min();
            self.leaders.insert(seat, leader);
        }
        wake_at
    }

    async fn advance_one(&self, seat: Seat, leader: &mut Leader) -> Option<SystemTime> {
        let (now, intake) = (self.context.current(), self.streaming.intake());
        leader.pending.retain(|it| it.proposal.header.height > intake.height());
        leader.pending.front()?;
        if leader.rests_until.is_some_and(|until| now < until) {
            return leader.rests_until;
        }
        let held = self.streaming.streams().held(&intake.pool());
        let ready = leader.pending.iter().position(|it| it.proposal.awaited(&held).is_empty());
        if let Some(pending) = ready.and_then(|position| leader.pending.remove(position)) {
            let size_bytes = self.rebuild(seat, pending).await;
            let rest = size_bytes as f64 / Channel::Blocks.bytes_a_second() as f64;
            leader.rests_until = Some(now + Duration::from_secs_f64(rest));
            return leader.pending.front().and(leader.rests_until);
        }
        // Small checks cost more, so only the leader can have them made for batches that are yet to come.
        if self.streaming.status().leader == Some(seat) || self.streaming.streams().has_deliveries()
        {
            self.streaming.press();
        }
        // A node that is only slow to check what has come would be slower still if it were sent it twice.
        let received = self.streaming.streams().received(&intake.pool());
        for pending in &mut leader.pending {
            if pending.ask_at.take_if(|at| *at <= now).is_some() {
                match pending.proposal.awaited(&received) {
                    lacks if lacks.is_empty() => pending.ask_at = Some(now + STREAM_PATIENCE),
                    lacks => self.ask(seat, pending, lacks),
                }
            }
        }
        leader.pending.iter().filter_map(|pending| pending.ask_at).min()
    }

    /// Hands the engine the block of `pending`, or asks for what differs. Returns the bytes to charge.
    async fn rebuild(&self, leader: Seat, pending: Pending) -> usize {
        let (proposal, intake) = (pending.proposal.clone(), self.streaming.intake().clone());
        let rebuild = move || {
            let found = proposal.look_up(&intake.pool())?;
            let block = proposal.rebuild(found)?;
            // The header must name these very requests, or a cheat could vouch for another block's.
            if proposal.is_all_named()
                && let Some(id) = blocks::identify(&block)
            {
                intake.note_signed(Digest(id.digest));
            }
            Ok(block)
        };
        match offload(&self.context, rebuild).await {
            Ok(block) => {
                let quay_height = pending.proposal.header.height.0;
                tracing::debug!(target: "views", quay_height, "rebuilt a block");
                self.relay.deliver(leader, block.clone()).await;
                return block.len();
            }
            Err(Unbuilt::Differs(origins)) => {
                self.ask(
                    leader,
                    &pending,
                    origins.into_iter().map(|it| (it, Lack::Differs)).collect(),
                );
            }
            Err(Unbuilt::Malformed) => {}
        }
        MAX_BLOCK_BYTES
    }

    /// Asks the leader, unless the block is confirmed. The engine then fetches it from any peer.
    fn ask(&self, leader: Seat, pending: &Pending, streams: Vec<(Seat, Lack)>) {
        if pending.proposal.header.height.0 > self.streaming.status().tip_height {
            tracing::debug!(%leader, ?streams, "asking for a proposal's requests");
            self.asked.inc();
            let message = Message::Lacks { block: pending.digest, streams };
            self.outbox.send(leader, codec::encode(&message).into());
        }
    }
}
