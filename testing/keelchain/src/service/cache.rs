//! Answers that every follower asks for at the same moment, worked out once.

use parking_lot::Mutex;
use serde_json::value::RawValue;
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

/// Followers ask about the same few newest blocks.
const SLOTS: usize = 16;

type Slot = Arc<OnceLock<Arc<RawValue>>>;

/// The newest few answers. A key must fix its answer for ever.
pub(crate) struct Cache<K>(Mutex<VecDeque<(K, Slot)>>);

impl<K> Default for Cache<K> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: PartialEq> Cache<K> {
    /// Those who ask while the answer is being made wait for it; other keys are not held up.
    pub fn get<T: serde::Serialize>(&self, key: K, make: impl FnOnce() -> T) -> Arc<RawValue> {
        let encode = || serde_json::value::to_raw_value(&make()).expect("an answer is JSON").into();
        self.slot(key).get_or_init(encode).clone()
    }

    fn slot(&self, key: K) -> Slot {
        let mut slots = self.0.lock();
        if let Some((_, slot)) = slots.iter().find(|(known, _)| *known == key) {
            return slot.clone();
        }
        slots.truncate(SLOTS - 1);
        slots.push_front((key, Slot::default()));
        slots[0].1.clone()
    }
}
