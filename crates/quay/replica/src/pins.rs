//! Pins: past states that are kept for peers which are downloading them while the chain moves on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quay_proof::{CertifiedHeader, SnapshotChunk};
use quay_state::{QuayHeight, SequencerIndex};

use crate::{Head, pieces::Pieces};

/// The most pins at once, besides the sequencers'. Each can grow to a whole copy of the state as the
/// head drifts away from it.
const MAX_PINS: usize = 4;

/// Peers that ask within this many blocks of each other share a pin.
const SHARED_BLOCKS: u64 = 32;

/// A pin that nobody reads for this long is dropped: some seconds even at the fastest blocks.
const IDLE_BLOCKS: u64 = 1024;

/// A pin that was read this lately may be in the middle of a download: 6 s at the fastest blocks.
const BUSY_BLOCKS: u64 = 128;

/// How many of the newest states can still be pinned. A node takes an offer from one peer, and then
/// asks the others for the same state, which they have passed by then.
const RECENT_BLOCKS: u64 = 16;
/// A state goes sooner once so many requests have come after it, since it holds all that they replaced.
const RECENT_REQUESTS: usize = 1_024;

#[derive(Clone)]
struct Pin {
    head: CertifiedHeader,
    pieces: Arc<Pieces>,
    /// Where the chain was when the pin was last asked for.
    used_at: QuayHeight,
    /// Quay's time when a download of it last began.
    offered_ms: u64,
}

impl Pin {
    fn new(head: &Head) -> Option<Self> {
        let certified = head.certified().filter(|_| head.is_provable())?;
        let (pieces, offered_ms) = (Arc::new(Pieces::of(head)), head.header().time_ms);
        Some(Self { head: certified, pieces, used_at: head.height(), offered_ms })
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
    /// The attested checkpoint, while it is being downloaded.
    attested: Option<Pin>,
    /// Each with how many requests have come after it.
    recent: Vec<(Pin, usize)>,
}

impl Pins {
    /// As [`Pins::pin`], but it cuts no download short. While all pins are busy, it names the newest.
    /// If that is under `min_height` it names the head, which needs no pin while Quay is halted.
    pub(crate) fn share(&mut self, head: &Head, min_height: QuayHeight) -> Option<CertifiedHeader> {
        let pinned = match self.has_room(head) {
            true => self.pin(head)?,
            false => self.shared.last_mut()?.offer(head),
        };
        [pinned].into_iter().chain(head.certified()).find(|it| it.header.height >= min_height)
    }

    /// Holds a state at or just below `head`, and names it.
    pub(crate) fn pin(&mut self, head: &Head) -> Option<CertifiedHeader> {
        let is_fresh = |pin: &Pin| pin.head.header.height.0 + SHARED_BLOCKS > head.height().0;
        if !self.shared.last().is_some_and(is_fresh) {
            self.add_shared(Pin::new(head)?, head);
        }
        Some(self.shared.last_mut()?.offer(head))
    }

    fn has_room(&self, head: &Head) -> bool {
        self.shared.len() < MAX_PINS || !self.shared.iter().all(|pin| pin.is_busy(head))
    }

    fn add_shared(&mut self, pin: Pin, head: &Head) {
        self.shared.sort_by_key(|pin| std::cmp::Reverse((pin.is_busy(head), pin.used_at)));
        self.shared.truncate(MAX_PINS - 1);
        self.shared.push(pin);
        self.shared.sort_by_key(|pin| pin.head.header.height);
    }

    /// Holds the state at `head` for `seat`, in place of its last.
    pub(crate) fn pin_for(&mut self, seat: SequencerIndex, head: &Head) -> Option<CertifiedHeader> {
        self.by_seat.insert(seat, Pin::new(head)?);
        head.certified()
    }

    /// Holds the attested checkpoint, which has just been loaded.
    pub(crate) fn pin_attested(&mut self, checkpoint: &Head, head: &Head) {
        self.attested = Pin::new(checkpoint);
        if let Some(pin) = &mut self.attested {
            pin.offer(head);
        }
    }

    /// The header of the attested checkpoint that is held, and whether a download may be under way.
    pub(crate) fn attested(&self, head: &Head) -> Option<(CertifiedHeader, bool)> {
        self.attested.as_ref().map(|pin| (pin.head.clone(), pin.is_busy(head)))
    }

    /// The state at `height`. A recent one is pinned now if it wasn't yet: for `seat`, or else if that
    /// cuts no download short.
    pub(crate) fn pieces(
        &mut self,
        height: QuayHeight,
        seat: Option<SequencerIndex>,
        head: &Head,
    ) -> Option<Arc<Pieces>> {
        if let Some(pin) = self.attested.as_mut().filter(|pin| pin.head.header.height == height) {
            pin.used_at = head.height();
            return Some(pin.pieces.clone());
        }
        let (pins, mut found) = (self.shared.iter_mut().chain(self.by_seat.values_mut()), None);
        for pin in pins.filter(|pin| pin.head.header.height == height) {
            pin.used_at = head.height();
            found = Some(pin.clone());
        }
        let is_pinned = found.is_some();
        let recent = || {
            self.recent.iter().map(|it| &it.0).find(|pin| pin.head.header.height == height).cloned()
        };
        let pin = found.or_else(recent)?;
        let pieces = pin.pieces.clone();
        match seat {
            Some(seat) => drop(self.by_seat.insert(seat, pin)),
            None if is_pinned => {}
            None if self.has_room(head) => self.add_shared(pin, head),
            None if height == head.height() => {}
            None => return None,
        }
        Some(pieces)
    }

    /// Notes a new head. Drops idle pins, and those from which the log no longer leads to it.
    pub(crate) fn advance(&mut self, head: &Head, oldest: QuayHeight) {
        let now = head.height();
        let is_kept = |pin: &Pin| {
            pin.used_at.0 + IDLE_BLOCKS > now.0 && pin.head.header.height.next() >= oldest
        };
        self.recent.retain_mut(|(pin, requests)| {
            *requests += head.executed.requests();
            *requests < RECENT_REQUESTS && pin.used_at.0 + RECENT_BLOCKS > now.0 && is_kept(pin)
        });
        self.recent.extend(Pin::new(head).map(|pin| (pin, 0)));
        self.attested.take_if(|pin| pin.used_at.0 + IDLE_BLOCKS <= now.0);
        self.shared.retain(is_kept);
        self.by_seat.retain(|_, pin| is_kept(pin));
    }
}
