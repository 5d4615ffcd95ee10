//! Which votes a restarted sequencer may sign.

use std::sync::Arc;

use commonware_consensus::types::{TermLength, View};
use parking_lot::Mutex;

/// The views in which this key may have signed votes that its disk doesn't show.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Doubt {
    frontier: View,
    clear_from: View,
    skip_from: View,
}

impl Doubt {
    /// The doubt of a key whose peers have proved the view `frontier`. To vote in a view, this key
    /// had to enter it with a certificate, and one of that certificate's honest signers has
    /// answered. So the certificate is from `frontier` at the latest, and it led no further than
    /// the first view of the next turn. A vote to skip that view would rule out finalizing for the
    /// rest of its turn, so the doubt lasts through that turn.
    pub fn new(frontier: View, views_a_turn: TermLength) -> Self {
        let clear_from = frontier.next_term_start(views_a_turn).next_term_start(views_a_turn);
        Self { frontier, clear_from, skip_from: frontier.next() }
    }

    /// Whether a vote to notarize or finalize in `view` can contradict nothing.
    pub fn may_endorse(&self, view: View) -> bool {
        view >= self.clear_from
    }

    /// Whether a vote to skip `view` can contradict nothing. It contradicts only a vote to
    /// finalize, which this key can't have cast beyond the frontier: the block's notarization would
    /// have put an answering peer there too.
    pub fn may_skip(&self, view: View) -> bool {
        view >= self.skip_from
    }

    /// Allows a vote to skip the frontier itself. The engine still refuses if its log shows a vote
    /// to finalize there.
    pub fn trust_log(&mut self) {
        self.trust_log_from(self.frontier);
    }

    /// The same for the views from `view` on.
    pub fn trust_log_from(&mut self, view: View) {
        self.skip_from = self.skip_from.min(view);
    }

    /// Shortens the doubt, given a block that was confirmed in `view`. One beyond the frontier is
    /// at or after every forgotten vote: if it is in the frontier's turn, no certificate can have
    /// led from there into the next.
    pub fn confirmed(&mut self, view: View) {
        if view > self.frontier {
            self.clear_from = self.clear_from.min(view.next());
        }
    }
}

/// The [`Doubt`] that the signing key obeys. Until it has one, the key signs nothing.
#[derive(Clone, Debug, Default)]
pub(crate) struct Guard(Arc<Mutex<Option<Doubt>>>);

impl Guard {
    pub fn set(&self, doubt: Doubt) {
        *self.0.lock() = Some(doubt);
    }

    pub fn update(&self, change: impl FnOnce(&mut Doubt)) {
        self.0.lock().as_mut().map(change);
    }

    pub fn may_endorse(&self, view: View) -> bool {
        self.0.lock().is_some_and(|doubt| doubt.may_endorse(view))
    }

    pub fn may_skip(&self, view: View) -> bool {
        self.0.lock().is_some_and(|doubt| doubt.may_skip(view))
    }
}
