//! The keys of the deposit addresses that were derived lately.
//!
//! Every signer derives an address when it is opened and again when it is swept, and nearly all of
//! the cost is one multiplication on the curve.

use std::collections::HashMap;

use bitcoin::TapNodeHash;
use parking_lot::Mutex;

use crate::Taproot;

/// Over an hour of the peak's deposits, in about a megabyte.
const GENERATION_MAX: usize = 3_584;

/// By script tree, so one serves a single internal key. When the newer generation is full the older
/// is dropped.
#[derive(Debug, Default)]
pub(crate) struct DepositKeys(Mutex<[HashMap<TapNodeHash, Taproot>; 2]>);

impl DepositKeys {
    pub(crate) fn get_or(&self, tree: TapNodeHash, derive: impl FnOnce() -> Taproot) -> Taproot {
        if let Some(known) = self.0.lock().iter().find_map(|generation| generation.get(&tree)) {
            return known.clone();
        }
        let derived = derive();
        let [newer, older] = &mut *self.0.lock();
        if newer.len() == GENERATION_MAX {
            *older = std::mem::take(newer);
        }
        newer.insert(tree, derived.clone());
        derived
    }
}
