//! Pins: past states that are kept for peers which are downloading them while the chain moves on.

use std::collections::BTreeMap;
use std::time::Duration;

use quay_proof::{CertifiedHeader, SnapshotChunk};
use quay_state::{QuayHeight, SequencerIndex, State};

use crate::Head;

/// The most pins at once, besides the sequencers'. Each can grow to a whole copy of the state as the
/// head drifts away from it.
const MAX_PINS: usize = 4;

/// Peers that ask within this many blocks of each other share a pin.
const SHARED_BLOCKS: u64 = 32;

/// A pin that nobody reads for this long is dropped: some seconds even at the fastest blocks.
const IDLE_BLOCKS: u64 = 1024;

/// A pin that was read this lately may be in the middle of a download: 6 s at the fastest blocks.
const BUSY_BLOCKS: u64 = 128;

struct Pin {
    head: CertifiedHeader,
    state: State,
    /// Where the chain was when the pin was last asked for.
    used_at: QuayHeight,
    /// Quay's time when a download of it last began.
    offered_ms: u64,
}

impl Pin {
    fn new(head: &Head) -> Option<Self> {
        let (state, offered_ms) = (head.state().clone(), head.header().time_ms);
        let certified = head.certified().filter(|_| head.is_provable())?;
        Some(Self { head: certified, state, used_at: head.height(), offered_ms })
    }

    fn offer(&mut self, head: &Head) -> CertifiedHeader {
        (self.used_at, self.offered_ms) = (head.height(), head.header().time_ms);
        self.head.clone()
    }

    /// Whether an honest download of it may be under way. One gets twice the time that a follower
    /// gives its source, or a stranger who read on for ever would keep newer states from everyone.
    fn is_busy(&self, head: &Head) -> bool {
        let spent = Duration::from_millis(head.header().time_ms.saturating_sub(self.offered_ms));
        self.used_at.0 + BUSY_BLOCKS > head.height().0
            && spent < 2 * SnapshotChunk::time_allowed(self.head.header.state_bytes)
    }
}

#[derive(Default)]
pub(crate) struct Pins {
    /// Oldest first.
    shared: Vec<Pin>,
    /// A sequencer needs a recent state, so each has a pin that takes no other's place.
    by_seat: BTreeMap<SequencerIndex, Pin>,
}

impl Pins {
    /// As [`Pins::pin`], but it cuts no download short. While all pins are busy, it names the newest.
    pub(crate) fn share(&mut self, head: &Head) -> Option<CertifiedHeader> {
        if self.shared.len() < MAX_PINS || !self.shared.iter().all(|pin| pin.is_busy(head)) {
            return self.pin(head);
        }
        Some(self.shared.last_mut()?.offer(head))
    }

    /// Holds a state at or just below `head`, and names it.
    pub(crate) fn pin(&mut self, head: &Head) -> Option<CertifiedHeader> {
        let is_fresh = |pin: &Pin| pin.head.header.height.0 + SHARED_BLOCKS > head.height().0;
        if !self.shared.last().is_some_and(is_fresh) {
            let pin = Pin::new(head)?;
            if self.shared.len() == MAX_PINS {
                let worth = |pin: &Pin| (pin.is_busy(head), pin.used_at);
                self.shared.remove((0..MAX_PINS).min_by_key(|&index| worth(&self.shared[index]))?);
            }
            self.shared.push(pin);
        }
        Some(self.shared.last_mut()?.offer(head))
    }

    /// Holds the state at `head` for `seat`, in place of its last.
    pub(crate) fn pin_for(&mut self, seat: SequencerIndex, head: &Head) -> Option<CertifiedHeader> {
        self.by_seat.insert(seat, Pin::new(head)?);
        head.certified()
    }

    pub(crate) fn state(&mut self, height: QuayHeight, now: QuayHeight) -> Option<State> {
        let (pins, mut found) = (self.shared.iter_mut().chain(self.by_seat.values_mut()), None);
        for pin in pins.filter(|pin| pin.head.header.height == height) {
            pin.used_at = now;
            found = Some(&pin.state);
        }
        found.cloned()
    }

    /// Drops idle pins, and those from which the log no longer leads to the head.
    pub(crate) fn expire(&mut self, now: QuayHeight, oldest: QuayHeight) {
        let is_kept = |pin: &Pin| {
            pin.used_at.0 + IDLE_BLOCKS > now.0 && pin.head.header.height.next() >= oldest
        };
        self.shared.retain(is_kept);
        self.by_seat.retain(|_, pin| is_kept(pin));
    }
}
