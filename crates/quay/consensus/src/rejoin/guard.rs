//! Which votes a restarted sequencer may sign.

use std::sync::Arc;

use commonware_consensus::types::{TermLength, View, ViewDelta};
use parking_lot::Mutex;

/// How far ahead of its current view a sequencer's votes can be.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reach {
    pub views_a_turn: TermLength,
    /// A sequencer votes for blocks up to this many views ahead, within the same turn.
    pub lookahead: ViewDelta,
}

impl Reach {
    /// The first view that a sequencer in `view` can't have voted in.
    fn beyond(self, view: View) -> View {
        view.saturating_add(self.lookahead).next().min(self.next_turn(view))
    }

    /// The earliest view that a sequencer can have been in when it voted for a block in `view`.
    pub fn earliest_voter(self, view: View) -> View {
        view.saturating_sub(self.lookahead).max(view.term_start(self.views_a_turn))
    }

    pub fn next_turn(self, view: View) -> View {
        view.next_term_start(self.views_a_turn)
    }
}

/// The views in which this key may have signed votes that its disk doesn't show.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Doubt {
    reach: Reach,
    frontier: View,
    clear_from: View,
    skip_from: View,
}

impl Doubt {
    /// The doubt of a key whose peers have proved the view `frontier`.
    ///
    /// Each certificate that the forgotten run held has an honest signer that has answered, and that
    /// signer was in `frontier` at the latest. So the run got no further than the first view of the
    /// next turn. A vote to skip that view would rule out finalizing for the rest of its turn, so the
    /// doubt lasts through that turn.
    pub fn new(frontier: View, reach: Reach) -> Self {
        let clear_from = reach.next_turn(reach.next_turn(frontier));
        Self { reach, frontier, clear_from, skip_from: reach.beyond(frontier) }
    }

    /// Whether a vote to notarize or finalize in `view` can contradict nothing.
    pub fn may_endorse(&self, view: View) -> bool {
        view >= self.clear_from
    }

    /// Whether a vote to skip `view` can contradict nothing. A skip contradicts only a vote to
    /// finalize, which needs a notarization, and an answering peer has signed each of those.
    pub fn may_skip(&self, view: View) -> bool {
        view >= self.skip_from
    }

    /// Allows a vote to skip any view from the frontier on. The engine still refuses if its log shows
    /// a vote to finalize there.
    pub fn trust_log(&mut self) {
        self.trust_log_from(self.frontier);
    }

    /// The same for the views from `view` on.
    pub fn trust_log_from(&mut self, view: View) {
        self.skip_from = self.skip_from.min(view);
    }

    /// Shortens the doubt, given a block that was confirmed in `view`.
    ///
    /// A block at or after the furthest view that the forgotten run can have been in voids all of its
    /// skips. What is left are its votes for blocks ahead of that view.
    pub fn confirmed(&mut self, view: View) {
        let next_turn = self.reach.next_turn(self.frontier);
        // A block in the frontier's own turn shows that no skip led from there into the next.
        let furthest = if view < next_turn { self.reach.beyond(self.frontier) } else { next_turn };
        if view >= furthest {
            self.clear_from = self.clear_from.min(self.reach.beyond(furthest).max(view.next()));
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

    /// Whether only later views keep the key from voting for blocks after `view`.
    pub fn awaits_views(&self, view: View) -> bool {
        self.0.lock().is_some_and(|doubt| !doubt.may_endorse(view))
    }
}
