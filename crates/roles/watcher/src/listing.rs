//! The lots that the mirror has copied, in memory, by number and by outpoint.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use quay_state::bridge::LotId;

#[derive(Default)]
pub(crate) struct Listing {
    by_id: BTreeMap<LotId, OutPoint>,
    /// A captured Quay can show two lots at one outpoint, and dropping one must not hide the other.
    by_outpoint: BTreeSet<(OutPoint, LotId)>,
}

impl Listing {
    pub(crate) fn of(by_id: BTreeMap<LotId, OutPoint>) -> Self {
        Self { by_outpoint: by_id.iter().map(|(id, outpoint)| (*outpoint, *id)).collect(), by_id }
    }

    pub(crate) fn by_id(&self) -> &BTreeMap<LotId, OutPoint> {
        &self.by_id
    }

    pub(crate) fn has(&self, outpoint: OutPoint) -> bool {
        self.by_outpoint.range((outpoint, LotId(0))..).next().is_some_and(|it| it.0 == outpoint)
    }

    pub(crate) fn extend(&mut self, lots: &BTreeMap<LotId, OutPoint>) {
        for (id, outpoint) in lots {
            self.remove(id);
            self.by_id.insert(*id, *outpoint);
            self.by_outpoint.insert((*outpoint, *id));
        }
    }

    pub(crate) fn remove(&mut self, id: &LotId) {
        if let Some(outpoint) = self.by_id.remove(id) {
            self.by_outpoint.remove(&(outpoint, *id));
        }
    }
}
