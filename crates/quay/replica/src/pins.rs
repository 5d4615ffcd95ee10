//! Pins: past states that are kept for peers which are downloading them while the chain moves on.

use quay_proof::CertifiedHeader;
use quay_state::{QuayHeight, State};

use crate::Head;

/// The most pins at once. Each can grow to a whole copy of the state as the head drifts away from
/// it.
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
}

/// Oldest first.
#[derive(Default)]
pub(crate) struct Pins(Vec<Pin>);

impl Pins {
    /// As [`Pins::pin`], but it cuts no download short. While all pins are busy, it names the newest.
    pub(crate) fn share(&mut self, head: &Head) -> Option<CertifiedHeader> {
        let is_busy = |pin: &Pin| pin.used_at.0 + BUSY_BLOCKS > head.height().0;
        if self.0.len() < MAX_PINS || !self.0.iter().all(is_busy) {
            return self.pin(head);
        }
        let newest = self.0.last_mut()?;
        newest.used_at = head.height();
        Some(newest.head.clone())
    }

    /// Holds a state at or just below `head`, and names it.
    pub(crate) fn pin(&mut self, head: &Head) -> Option<CertifiedHeader> {
        let now = head.height();
        let is_fresh = |pin: &Pin| pin.head.header.height.0 + SHARED_BLOCKS > now.0;
        if !self.0.last().is_some_and(is_fresh) {
            let pin = Pin { head: head.certified()?, state: head.state().clone(), used_at: now };
            if self.0.len() == MAX_PINS {
                self.0.remove((0..MAX_PINS).min_by_key(|&index| self.0[index].used_at)?);
            }
            self.0.push(pin);
        }
        let pin = self.0.last_mut()?;
        pin.used_at = now;
        Some(pin.head.clone())
    }

    pub(crate) fn state(&mut self, height: QuayHeight, now: QuayHeight) -> Option<State> {
        let pin = self.0.iter_mut().find(|pin| pin.head.header.height == height)?;
        pin.used_at = now;
        Some(pin.state.clone())
    }

    /// Drops idle pins, and those from which the log no longer leads to the head.
    pub(crate) fn expire(&mut self, now: QuayHeight, oldest: QuayHeight) {
        self.0.retain(|pin| {
            pin.used_at.0 + IDLE_BLOCKS > now.0 && pin.head.header.height.next() >= oldest
        });
    }
}
