//! A rejoining sequencer votes only once some views have passed, and an idle Quay passes them slowly.
//! So it asks for blocks, and the leader makes them without waiting for work.

use std::sync::Arc;

use commonware_consensus::types::{View, ViewDelta};
use parking_lot::Mutex;

use crate::Timing;

/// One request lasts for the most views that a running Quay needs to end a doubt.
const VIEWS_A_REQUEST: ViewDelta = ViewDelta::new(2 * Timing::LOOKAHEAD.get() + 2);

/// The last view that a peer has asked to pass quickly. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Haste(Arc<Mutex<View>>);

impl Haste {
    /// Notes a request that came while this node was in `view`.
    pub fn request(&self, view: View) {
        *self.0.lock() = view.saturating_add(VIEWS_A_REQUEST);
    }

    pub fn covers(&self, view: View) -> bool {
        view <= *self.0.lock()
    }
}
