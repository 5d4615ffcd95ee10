//! The graphs that a guard finds: its own copies, and those that stand in while its disk fails.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use quay_state::{
    State,
    bridge::{Lot, LotId},
};
use tx_graph::GraphSignatures;

/// A lot's row and its signatures.
pub type Graph = (Arc<Lot>, Arc<GraphSignatures>);

/// A graph, and what it is derived from.
#[derive(Clone)]
pub struct Found {
    /// The settings, rosters and stake trees.
    pub state: State,
    /// The lot and its signatures.
    pub graph: Graph,
    /// Whether it is the node's own copy. If not, Quay gave it just now, and the disk may yet give another.
    pub is_kept: bool,
}

#[derive(Default)]
pub(crate) struct StandIns {
    /// The mirror's settings, rosters and stake trees, and those that have been fetched since.
    pub(crate) state: State,
    /// The lots that were asked for in vain since the last round.
    pub(crate) wanted: BTreeSet<LotId>,
    pub(crate) held: BTreeMap<LotId, Found>,
    pub(crate) held_bytes: usize,
}

impl StandIns {
    pub(crate) fn find(&mut self, id: LotId) -> Option<Found> {
        let found = self.held.get(&id).cloned();
        self.wanted.extend(found.is_none().then_some(id));
        found
    }
}
