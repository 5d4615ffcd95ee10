//! The bridge log: all that a light replica needs of each block.
//!
//! A block that has facts or writes a `bridge` table makes a [`BridgeEntry`], and execution folds that
//! into a running hash, which is a row of the state. So one Merkle proof of that row checks every
//! entry before it, and other blocks pay nothing. See `journal/light-operators.md`.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use crate::{Blob, Digest, EntryError, Event, QuayHeight, State, Writes};
use crate::{bridge::BridgeEvent, codec};

/// One block's facts, what the block did to operators' money, and its writes to the bridge's tables.
/// The running hash covers these very bytes.
#[derive(Debug, Clone, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct BridgeEntry {
    bytes: Blob,
    /// A follower's client, its replica and its state each fold the entry, and share one hashing.
    #[serde(skip)]
    digest: OnceLock<Digest>,
}

impl PartialEq for BridgeEntry {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

#[derive(Serialize, Deserialize)]
struct EntryContents<'a> {
    height: QuayHeight,
    #[serde(borrow)]
    facts: Option<&'a Bytes>,
    events: Vec<BridgeEvent>,
    /// Stored keys, each with its new value unless the row is gone.
    writes: Vec<(&'a Bytes, Option<&'a Bytes>)>,
}

impl BridgeEntry {
    /// The running hash after this entry, if it was `previous` before.
    pub fn fold_into(&self, previous: Digest) -> Digest {
        let own = self.digest.get_or_init(|| Digest::of_encoded("quay/bridge-entry", &self.bytes));
        Digest::of("quay/bridge-log", &(previous, own))
    }

    /// Whether it says that the block at `height` made it.
    pub fn is_of(&self, height: QuayHeight) -> bool {
        codec::decode_prefix::<QuayHeight>(&self.bytes).is_ok_and(|(own, _)| own == height)
    }

    /// The block's [`crate::Body::facts`], and those of its events that change an operator's credit or
    /// take its bond.
    pub fn facts_and_events(&self) -> Result<(Option<Blob>, Vec<Event>), EntryError> {
        let ((_, facts, events), _) =
            codec::decode_prefix::<(QuayHeight, Option<Blob>, Vec<BridgeEvent>)>(&self.bytes)?;
        Ok((facts, events.into_iter().map(Event::Bridge).collect()))
    }
}

/// An operator logs these for its owner.
fn is_about_an_operator(event: &BridgeEvent) -> bool {
    use BridgeEvent::*;
    matches!(
        event,
        Credited { .. } | Taken { .. } | CashedIn { .. } | Forfeited { .. } | Slashed { .. }
    )
}

impl State {
    /// The running hash of the bridge log. It is all zeros until the first entry.
    pub fn bridge_log(&self) -> Digest {
        self.bridge_log.get(&()).copied().unwrap_or(Digest([0; 32]))
    }

    /// Ends a block: moves its changes to the bridge's tables into the empty `writes`, and makes its
    /// entry, if it needs one.
    pub(crate) fn log_block(
        &mut self,
        height: QuayHeight,
        facts: Option<&Blob>,
        events: &[Event],
        writes: &mut Writes,
    ) -> Option<BridgeEntry> {
        self.take_bridge_writes(writes);
        if facts.is_none() && writes.iter().len() == 0 {
            return None;
        }
        let events = events.iter().filter_map(|event| match event {
            Event::Bridge(event) if is_about_an_operator(event) => Some(event.clone()),
            _ => None,
        });
        let rows = writes.iter().map(|write| (Bytes::new(write.key), write.value.map(Bytes::new)));
        let contents = EntryContents {
            height,
            facts: facts.map(|facts| Bytes::new(facts)),
            events: events.collect(),
            writes: rows.collect(),
        };
        let mut bytes = Vec::with_capacity(codec::encoded_bytes(&contents));
        codec::append(&mut bytes, &contents);
        let entry = BridgeEntry { bytes: bytes.into(), digest: OnceLock::new() };
        self.bridge_log.insert((), entry.fold_into(self.bridge_log()));
        Some(entry)
    }

    /// The light state after a block that is dated `time_ms` and made `entry`. Only a proof of the
    /// running hash shows that the entry is the block's.
    pub fn after_entry(
        &self,
        time_ms: u64,
        entry: Option<&BridgeEntry>,
    ) -> Result<Self, EntryError> {
        let mut state = Self { time_ms, ..self.to_light() };
        if let Some(entry) = entry {
            for (key, value) in codec::decode::<EntryContents>(&entry.bytes)?.writes {
                state.put_bridge_row(key, value.map(|value| &**value))?;
            }
            state.bridge_log.insert((), entry.fold_into(self.bridge_log()));
            state.forget_writes();
        }
        Ok(state)
    }
}
