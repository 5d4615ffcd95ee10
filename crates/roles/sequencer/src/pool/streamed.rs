//! The pool's requests by their places in the streams.
//!
//! A stream is the encodings of one sequencer's requests, end to end, and a request is named by its
//! offset there. Only the requests that still wait are kept, so a stream has holes.

use std::time::SystemTime;

use consensus::Seat;
use quay_state::{Request, State};

use super::offsets::Streamed;
use super::{Place, Pool, Selected, Source, Unpooled, Waiting, nonce_key};

/// A request that a quorum already holds in a peer's stream is sent in this one too only after so many
/// blocks have left it out. In a stall every client tries more sequencers, and their copies would fill
/// the links just when those have a backlog to carry.
const DEFERRED_BLOCKS: u64 = 4;

impl Streamed {
    fn insert(&mut self, waiting: &mut Waiting, offset: u64) {
        waiting.offset = Some(offset);
        let stream = self.streams.entry(waiting.origin).or_default();
        stream.insert(offset, (waiting.request.clone(), waiting.size_bytes));
    }
}

impl Pool {
    /// Adds a signed request from a peer's stream, in place of any earlier one there with its nonce.
    ///
    /// `confirmed` need not admit it yet, since the peer's state may be newer.
    pub fn insert_streamed(
        &mut self,
        (origin, offset): (Seat, u64),
        now: SystemTime,
        request: Request,
        confirmed: &State,
    ) -> Result<(), Unpooled> {
        self.remove_from(origin, &request);
        let source = Source::of(&request, origin, confirmed);
        let mut waiting = Waiting::new(origin, now, request);
        self.check_room_in((source, origin), &waiting.request, waiting.size_bytes)?;
        self.streamed.insert(&mut waiting, offset);
        self.add(source, waiting);
        Ok(())
    }

    /// Drops the stream of a peer that has begun another.
    pub fn forget_stream(&mut self, origin: Seat) {
        for (request, _) in self.streamed.streams.remove(&origin).unwrap_or_default().values() {
            self.remove_from(origin, request);
        }
    }

    fn remove_from(&mut self, origin: Seat, request: &Request) {
        let mut places = self.places.get(&nonce_key(request)).into_iter().flatten().copied();
        if let Some(place) = places.find(|place| self.at(*place).origin == origin) {
            self.remove(place);
        }
    }

    /// The waiting requests of `origin`'s stream, from `offset` on.
    pub fn stream(&self, origin: Seat, offset: u64) -> impl Iterator<Item = Selected> {
        let later = self
            .streamed
            .streams
            .get(&origin)
            .into_iter()
            .flat_map(move |it| it.starting_at(offset));
        later.map(move |(offset, (request, size_bytes))| Selected {
            request: request.clone(),
            origin,
            offset,
            size_bytes: *size_bytes,
        })
    }

    /// The offset of the first request that waits in `origin`'s stream.
    pub fn floor(&self, origin: Seat) -> Option<u64> {
        Some(self.streamed.streams.get(&origin)?.iter().next()?.0)
    }

    /// The length of this sequencer's stream.
    pub fn own_end(&self) -> u64 {
        self.streamed.own_end
    }

    /// Notes, by seat, how much of each stream a quorum has reported.
    pub fn note_spread(&mut self, spread: Vec<u64>) {
        self.streamed.spread = spread;
    }

    pub(super) fn is_spread(&self, waiting: &Waiting) -> bool {
        let spread = self.streamed.spread.get(usize::from(waiting.origin.0));
        waiting.offset.zip(spread).is_some_and(|(offset, spread)| offset < *spread)
    }

    /// Makes one of this sequencer's requests due to be sent, now or after [`DEFERRED_BLOCKS`].
    pub(super) fn schedule(&mut self, (source, arrival): Place, is_deferred: bool) {
        if is_deferred {
            self.deferred.push_back((self.blocks + DEFERRED_BLOCKS, (source, arrival)));
        } else if let Some(queue) = self.queues.get_mut(&source)
            && queue.by_arrival.get(arrival).is_some_and(|waiting| waiting.offset.is_none())
        {
            queue.unsent.insert(arrival);
        }
    }

    pub(super) fn schedule_deferred(&mut self) {
        let blocks = self.blocks;
        while let Some((_, place)) = self.deferred.pop_front_if(|(due, _)| *due <= blocks) {
            self.schedule(place, false);
        }
    }

    /// Whether any of this sequencer's requests is due to be sent.
    pub fn has_unsent(&self) -> bool {
        self.queues.values().any(|queue| !queue.unsent.is_empty())
    }

    /// Adds about `room_bytes` of this sequencer's requests to its stream.
    ///
    /// Queues get equal bytes, from the one that has waited longest. So on a full link a duty or a
    /// reclaim doesn't wait behind users' requests, nor behind another member's duties.
    pub fn extend_stream(&mut self, room_bytes: u64) {
        let streamed = &mut self.streamed;
        let until = streamed.own_end.saturating_add(room_bytes);
        let mut due =
            Vec::from_iter(self.queues.iter_mut().filter(|(_, it)| !it.unsent.is_empty()));
        due.sort_by_key(|(source, queue)| (queue.sent_until, !source.is_bridge_work()));
        while !due.is_empty() && streamed.own_end < until {
            let part_bytes = (until - streamed.own_end).div_ceil(due.len() as u64);
            for (_, queue) in &mut due {
                let part_until = until.min(streamed.own_end.saturating_add(part_bytes));
                while streamed.own_end < part_until
                    && let Some(arrival) = queue.unsent.pop_first()
                {
                    let waiting = queue.by_arrival.get_mut(arrival).expect("it still waits");
                    streamed.insert(waiting, streamed.own_end);
                    streamed.own_end += waiting.size_bytes as u64;
                    queue.sent_until = streamed.own_end;
                }
            }
            due.retain(|(_, queue)| !queue.unsent.is_empty());
        }
    }
}
