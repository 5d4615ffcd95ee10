//! Each sequencer sends the requests that it has admitted to all of its peers, as one stream. No I/O.
//!
//! So every connection carries a part of the load all the time, and a [proposal](crate::proposals) only
//! has to name its requests. Every message also carries the sender's report: how much it holds of each
//! stream, its Keelchain tip, its pace, and any complaint of the leader. A message may be lost, and the
//! receiver then has the sender go back. `journal/request-streams.md` has the design.

mod inflow;
mod outflow;
mod peer;
mod reach;
#[cfg(test)]
pub(crate) mod tests;
mod wire;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use consensus::{Seat, Turn};
pub(crate) use inflow::Delivery;
use outflow::WINDOW_BYTES_MIN;
use params::KeelHeight;
use peer::Peer;
use quay_state::codec;
pub(crate) use reach::Reach;
use wire::{BATCH_BYTES, Heading, Report, Span};
pub(crate) use wire::{Lack, Position, SEATS_MAX, StreamId};

use crate::pool::Pool;

/// The least time between two rounds of messages.
const URGENT_GAP: Duration = Duration::from_millis(10);
/// The most while this sequencer's requests wait, or unreported ones may. A peer notices a lost batch by the
/// next message.
pub(crate) const WAITING_GAP: Duration = Duration::from_millis(250);
const IDLE_GAP: Duration = Duration::from_secs(1);
/// A peer that has sent nothing for this long is down, paused or cut off.
const ABSENT_AFTER: Duration = Duration::from_millis(1_250);
/// Once this much of a stream is unreported, a report is worth a round of messages.
const REPORTED_BYTES: u64 = 8 << 10;
/// So it is once a block has taken this much longer to execute than was reported.
const REPORTED_EXECUTION_MS: u16 = 100;
/// Once this much of a stream is unreported, its sender may be waiting for the report.
const PRESSING_BYTES: u64 = WINDOW_BYTES_MIN / 2;
/// How long a peer that streamed a bad signature is ignored. No honest sequencer does that, and each
/// bad one slows a whole batch of checks.
const FORGER_IGNORED_FOR: Duration = Duration::from_secs(10);

/// One sequencer's end of all the streams.
pub(crate) struct Streams {
    seat: Seat,
    quorum: usize,
    id: StreamId,
    peers: BTreeMap<Seat, Peer>,
    tip: Option<KeelHeight>,
    complaint: Option<Turn>,
    execution_ms: u16,
    /// The last round of messages: when it was, and what it reported.
    last_round: (SystemTime, Report),
    /// Whether that round left requests unsent for want of room.
    is_backlogged: bool,
    /// Whether a lost message has been found since.
    has_found_a_loss: bool,
}

impl Streams {
    /// For `seat` in a committee of `sequencers`. Its stream's `id` must differ from its earlier runs'.
    pub fn new(seat: Seat, (sequencers, quorum): (usize, usize), id: StreamId) -> Self {
        let others = (0..).map(Seat).take(sequencers).filter(|other| *other != seat);
        Self {
            seat,
            quorum,
            id,
            peers: others.map(|other| (other, Peer::default())).collect(),
            tip: None,
            complaint: None,
            execution_ms: 0,
            last_round: (SystemTime::UNIX_EPOCH, Report::default()),
            is_backlogged: false,
            has_found_a_loss: false,
        }
    }

    /// When the next round of messages is due, if requests should wait `gathering` to share one.
    pub fn next_round(&self, pool: &Pool, gathering: Duration, now: SystemTime) -> SystemTime {
        let (last_at, told) = &self.last_round;
        let unreported = self.peers.iter().map(|(seat, Peer { inflow, .. })| {
            let told = told.held.get(usize::from(seat.0)).copied().unwrap_or_default();
            inflow.held.offset.saturating_sub(told.offset_in(inflow.held.stream))
        });
        let unreported_bytes = unreported.max().unwrap_or_default();
        let room_bytes = if pool.has_unsent() { self.room_bytes(pool, now) } else { 0 };
        let is_owed = |Peer { outflow, .. }: &Peer| {
            outflow.cursor < pool.own_end() && outflow.room_bytes(now) > 0
        };
        let gap = if (self.tip, self.complaint) != (told.tip, told.complaint)
            || unreported_bytes >= PRESSING_BYTES
            || (self.is_backlogged && room_bytes >= PRESSING_BYTES)
        {
            URGENT_GAP
        } else if room_bytes > 0
            || self.has_found_a_loss
            || unreported_bytes >= REPORTED_BYTES
            || self.execution_ms.saturating_sub(told.execution_ms) >= REPORTED_EXECUTION_MS
            || self.peers.values().any(is_owed)
        {
            gathering.max(URGENT_GAP)
        } else if pool.floor(self.seat).is_some() || (unreported_bytes > 0 && pool.len() > 0) {
            WAITING_GAP
        } else {
            IDLE_GAP
        };
        *last_at + gap
    }

    /// Extends this sequencer's stream as far as there is room, and returns a message for each peer.
    pub fn round(&mut self, pool: &mut Pool, now: SystemTime) -> Vec<(Seat, Bytes)> {
        pool.extend_stream(self.room_bytes(pool, now));
        pool.note_spread(self.spreads());
        let Self { tip, complaint, execution_ms, .. } = *self;
        let report = Report { held: self.held(pool), tip, complaint, execution_ms };
        // Peers that keep up are all due the same batch, which is encoded once.
        let mut whole_batches = BTreeMap::<u64, Bytes>::new();
        let mut messages = Vec::new();
        for (seat, Peer { outflow, inflow, .. }) in &mut self.peers {
            let (from, room_bytes) = (outflow.cursor, outflow.room_bytes(now));
            let (batch, left_out) = match whole_batches.get(&from) {
                Some(whole) if whole.len() as u64 <= room_bytes => (whole.clone(), None),
                _ => {
                    let requests = pool.stream(self.seat, from);
                    let (batch, left_out) = wire::encode_batch(requests, from, room_bytes);
                    (Bytes::from(batch), left_out)
                }
            };
            whole_batches.extend(left_out.is_none().then(|| (from, batch.clone())));
            let to = left_out.unwrap_or(pool.own_end());
            let span = Span { stream: self.id, pass: outflow.pass, from, to };
            outflow.note_sent(span, batch.len() as u64, now);
            let heading = Heading { span, lost_in: inflow.lost_in, report: report.clone() };
            messages.push((*seat, [&codec::encode(&heading)[..], &batch].concat().into()));
        }
        (self.is_backlogged, self.has_found_a_loss) = (pool.has_unsent(), false);
        self.last_round = (now, report);
        messages
    }

    /// How far the stream may be extended: by what a quorum can be sent now. So whatever a leader holds
    /// of an honest stream is on its way to enough voters, and a backlog waits where it can be sorted.
    fn room_bytes(&self, pool: &Pool, now: SystemTime) -> u64 {
        let rooms = self.peers.values().map(|Peer { outflow, .. }| {
            let unsent_from = outflow.cursor.max(pool.floor(self.seat).unwrap_or(pool.own_end()));
            outflow.room_bytes(now).saturating_sub(pool.own_end() - unsent_from)
        });
        // A sequencer that reaches the leader and too few others still gets its requests through.
        let least_bytes = if pool.floor(self.seat).is_none() { PRESSING_BYTES } else { 0 };
        self.reached_by_quorum(u64::MAX, rooms).clamp(least_bytes, BATCH_BYTES)
    }

    /// Takes a peer's message in. Its requests wait for [`Streams::deliveries`].
    pub fn hear(&mut self, sender: Seat, message: &Bytes, now: SystemTime) {
        let Some(peer) = self.peers.get_mut(&sender) else { return };
        let Some((Heading { span, lost_in, report }, batch)) = Heading::split(message) else {
            return;
        };
        let own = report.held.get(usize::from(self.seat.0)).filter(|held| held.stream == self.id);
        if let Some(own) = own {
            peer.outflow.note_report(own.offset, lost_in, now);
        }
        peer.note_report(report, now);
        if peer.ignored_until.is_none_or(|until| now >= until) {
            peer.inflow.push(span, batch);
        }
    }

    /// Whether any message waits to be checked.
    pub fn has_deliveries(&self) -> bool {
        self.peers.values().any(|peer| !peer.inflow.is_empty())
    }

    /// Whether they should be checked now. A peer may be waiting to hear that they have been. And some 500
    /// signatures cost little more than in any larger batch, while a block that waited for more would be late.
    pub fn are_deliveries_pressing(&self) -> bool {
        self.peers.values().map(|peer| peer.inflow.queued_bytes).sum::<u64>() >= PRESSING_BYTES
    }

    /// The next stretch of each stream. Pool them, and [say so](Streams::note_pooled) before asking again.
    pub fn deliveries(&mut self) -> Vec<Delivery> {
        let mut deliveries = Vec::new();
        for (seat, Peer { inflow, .. }) in &mut self.peers {
            let lost_before = inflow.lost_in;
            deliveries.extend(inflow.take(*seat));
            self.has_found_a_loss |= inflow.lost_in.is_some() && inflow.lost_in != lost_before;
        }
        deliveries
    }

    pub fn note_pooled(&mut self, delivery: &Delivery) {
        if let Some(peer) = self.peers.get_mut(&delivery.origin) {
            peer.inflow.held = delivery.end;
        }
    }

    pub fn note_forger(&mut self, forger: Seat, now: SystemTime) {
        if let Some(peer) = self.peers.get_mut(&forger) {
            peer.ignored_until = Some(now + FORGER_IGNORED_FOR);
        }
    }

    /// By seat: how much of each stream is in `pool`.
    pub fn held(&self, pool: &Pool) -> Vec<Position> {
        self.positions(pool, |peer| peer.inflow.held)
    }

    /// The same, with what has come and only waits for its checks.
    pub fn received(&self, pool: &Pool) -> Vec<Position> {
        self.positions(pool, |peer| peer.inflow.received)
    }

    fn positions(&self, pool: &Pool, of_peer: fn(&Peer) -> Position) -> Vec<Position> {
        let own = Position { stream: self.id, offset: pool.own_end() };
        self.seats().map(|seat| self.peers.get(&seat).map_or(own, of_peer)).collect()
    }

    pub fn set_tip(&mut self, tip: Option<KeelHeight>) {
        self.tip = tip;
    }

    /// The highest Keelchain block that a quorum has reported. One that follows no Keelchain holds
    /// nobody back.
    pub fn shared_tip(&self) -> KeelHeight {
        let any = KeelHeight(u32::MAX);
        let tip =
            |peer: &Peer| peer.heard.map_or(KeelHeight(0), |_| peer.report.tip.unwrap_or(any));
        self.reached_by_quorum(self.tip.unwrap_or(any), self.peers.values().map(tip))
    }

    /// Notes the longest that a block has taken to execute here in this turn.
    pub fn set_execution(&mut self, took: Duration) {
        self.execution_ms = took.as_millis().try_into().unwrap_or(u16::MAX);
    }

    /// The same at the slowest of the quickest quorum, or `None` if no quorum is heard from. While a quorum
    /// is honest and up, cheats can't raise it above an honest sequencer's.
    pub fn quorums_execution(&self, now: SystemTime) -> Option<Duration> {
        let is_present = |peer: &Peer| peer.heard.is_some_and(|at| now < at + ABSENT_AFTER);
        let told = |peer: &Peer| is_present(peer).then_some(Reverse(peer.report.execution_ms));
        let own = Some(Reverse(self.execution_ms));
        let Reverse(took_ms) = self.reached_by_quorum(own, self.peers.values().map(told))?;
        Some(Duration::from_millis(took_ms.into()))
    }

    /// By seat: how much of each stream a quorum has reported.
    pub fn spreads(&self) -> Vec<u64> {
        self.seats().map(|origin| self.spread(origin)).collect()
    }

    /// The peers that have complained of `turn`.
    pub fn plaintiffs(&self, turn: Turn) -> impl Iterator<Item = Seat> {
        let peers = self.peers.iter().filter(move |(_, it)| it.report.complaint == Some(turn));
        peers.map(|(seat, _)| *seat)
    }

    pub fn complain(&mut self, turn: Turn) {
        self.complaint = Some(turn);
    }

    pub fn has_complained(&self, turn: Turn) -> bool {
        self.complaint == Some(turn)
    }

    /// Whether to give `turn` up. As in Bracha's broadcast, this node joins the complaints once one must
    /// be honest, and acts once enough are honest that all will join. So no voter gives up alone, which
    /// would cost a bare quorum a timeout.
    pub fn is_ousted(&mut self, turn: Turn) -> bool {
        let cheats = self.peers.len() + 1 - self.quorum;
        let others = self.plaintiffs(turn).count();
        if others > cheats {
            self.complain(turn);
        }
        others + usize::from(self.has_complained(turn)) > 2 * cheats
    }

    fn seats(&self) -> impl Iterator<Item = Seat> + use<> {
        (0..).map(Seat).take(self.peers.len() + 1)
    }

    /// How much a peer that reported `held` has of the stream of `origin`'s that this node knows.
    fn offset_among(&self, held: &[Position], origin: Seat) -> u64 {
        let stream = self.peers.get(&origin).map_or(self.id, |owner| owner.inflow.held.stream);
        held.get(usize::from(origin.0)).map_or(0, |held| held.offset_in(stream))
    }

    fn spread(&self, origin: Seat) -> u64 {
        self.reached_by_quorum(
            u64::MAX,
            self.peers.values().map(|it| self.offset_among(&it.report.held, origin)),
        )
    }

    /// The greatest value that a quorum reaches, among this node's `own` and its peers'.
    fn reached_by_quorum<T: Ord>(&self, own: T, peers: impl Iterator<Item = T>) -> T {
        let mut values = Vec::from_iter(peers.chain([own]));
        values.sort_unstable();
        values.swap_remove(values.len() - self.quorum)
    }
}
