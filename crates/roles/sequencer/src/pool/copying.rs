//! Copies to this sequencer's stream the requests that a leader leaves waiting in its peers'. No I/O.
//!
//! A sequencer complains only of its own stream, and it takes four complaints to end a turn. So the
//! others take up a request that is left out, as PBFT's backups forward one to the primary. If a cheat
//! hid it from an honest leader, it then lands. If the leader censors it, all come to complain.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use consensus::Seat;
use quay_state::{QuayHeight, Request, State};

use super::look::Look;
use super::waits::{Progress, Waits};
use super::{Pool, Source, Waiting, nonce_key};

/// How much of one peer's stream is copied in a second, beyond the front of each queue. Every sequencer
/// copies the same requests, and does so under a slow honest leader too, so it is small.
const BYTES_A_SECOND: f64 = 16_384.0;
/// The same, of a peer that has complained of the turn. At most three have, or the turn would be over.
const PLAINTIFFS_BYTES_A_SECOND: f64 = 32.0 * BYTES_A_SECOND;

#[derive(Default)]
pub(super) struct Copying {
    queues: BTreeMap<Source, Progress>,
    /// The leader's newest block at the last look.
    height: QuayHeight,
    /// By peer: when its copies so far will have been paid for, at the rates above.
    paid_at: BTreeMap<Seat, SystemTime>,
}

impl Copying {
    /// Copies what has waited for half of the patience, in queues that are moving too slowly.
    pub fn copy(&mut self, pool: &mut Pool, waits: &Waits, newest: &State, look: &Look) {
        let (now, span) = (look.now, look.patience / 2);
        // In a stall or an overload every queue is slow, and more than their fronts would add to it.
        let is_new_block = std::mem::replace(&mut self.height, look.height) != look.height;
        let goes_beyond_fronts = is_new_block && pool.budget(newest).is_none();
        let mut copies = Vec::new();
        for (&source, queue) in &pool.queues {
            let Some(front) = queue.by_arrival.values().next() else { continue };
            if !source.is_duty() && source.takes_from(pool.seat) {
                continue;
            }
            let progress = self.queues.entry(source).or_default();
            let earlier_bytes = progress.note((source, queue), front, (now, span));
            let moved_bytes = queue.served_bytes(source, front) - earlier_bytes;
            if 2 * moved_bytes >= source.pace_bytes() && !look.plaintiffs.contains(&front.origin) {
                continue;
            }
            let may_land = |waiting: &&Waiting| newest.admit_to_pool(&waiting.request).is_ok();
            let mut overdue = waits.over(queue, span, now);
            let lacks_copy = |waiting: &&Waiting| !pool.streams_own(&waiting.request);
            copies.extend(overdue.find(may_land).filter(lacks_copy).map(|it| it.request.clone()));
            if goes_beyond_fronts {
                let paid = overdue.filter(lacks_copy).filter(may_land);
                copies.extend(paid.map_while(|waiting| self.pay_for(waiting, look)));
            }
        }
        for request in copies {
            pool.copy_to_own_stream(Arc::unwrap_or_clone(request), now, newest);
        }
    }

    /// The request of `waiting`, unless a second's worth of its stream has been copied already.
    fn pay_for(&mut self, waiting: &Waiting, look: &Look) -> Option<Arc<Request>> {
        let is_plaintiff = look.plaintiffs.contains(&waiting.origin);
        let rate = if is_plaintiff { PLAINTIFFS_BYTES_A_SECOND } else { BYTES_A_SECOND };
        let paid_at = self.paid_at.entry(waiting.origin).or_insert(look.now);
        *paid_at = look.now.max(*paid_at);
        let owed = paid_at.duration_since(look.now).unwrap_or_default();
        (owed.as_secs() == 0).then(|| {
            *paid_at += Duration::from_secs_f64(waiting.size_bytes as f64 / rate);
            waiting.request.clone()
        })
    }
}

impl Pool {
    /// Whether a request with the nonce of `request` is in this sequencer's stream.
    fn streams_own(&self, request: &Request) -> bool {
        self.rivals(request).any(|waiting| waiting.origin == self.seat && waiting.offset.is_some())
    }

    fn copy_to_own_stream(&mut self, request: Request, now: SystemTime, state: &State) {
        let nonce_key = nonce_key(&request);
        let _its_owner_still_holds_it = self.insert_own(None, now, request, state);
        let mut places = self.places.get(&nonce_key).into_iter().flatten().copied();
        if let Some(own) = places.find(|place| self.at(*place).origin == self.seat) {
            self.schedule(own, false);
        }
    }
}
