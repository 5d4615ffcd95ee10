//! Cutting a state into pieces that can each be checked alone.

use std::sync::{Arc, LazyLock, OnceLock};

use quay_proof::{Leaf, MAX_CHUNK_BYTES, MAX_CHUNK_ENTRIES, SnapshotPiece};
use quay_state::{Blob, Digest, Entry, State, Subtrie, codec};

use crate::{Head, SnapshotError, tree::Outline};

/// A subtrie isn't cut if it is under both this size and this share of the state. Nodes ask for far more.
const UNCUT_BYTES: u64 = 64 << 10;
const UNCUT_ONE_IN: u64 = 8_192;

/// A state that is being served.
pub(crate) struct Pieces {
    state: Arc<State>,
    state_bytes: u64,
    /// Takes the trie's place at the first question. The head soon shares no node with a trie that is held.
    outline: LazyLock<Outline, Box<dyn FnOnce() -> Outline + Send>>,
    /// The keys of the rows that are not wallets', by their paths. Their tables have another order.
    other_keys: OnceLock<Vec<(Digest, Blob)>>,
}

impl Pieces {
    pub(crate) fn of(head: &Head) -> Self {
        let (state, tree) = (head.executed.shared_state(), head.executed.tree().clone());
        let state_bytes = tree.size_bytes();
        let outline = move || tree.outline(UNCUT_BYTES.min(state_bytes / UNCUT_ONE_IN));
        Self {
            state,
            state_bytes,
            outline: LazyLock::new(Box::new(outline)),
            other_keys: OnceLock::new(),
        }
    }

    /// The first piece of `asked`, of at most `bytes_max` unless it can't be cut further.
    pub(crate) fn first_of(
        &self,
        asked: Subtrie,
        bytes_max: usize,
    ) -> Result<SnapshotPiece, SnapshotError> {
        let siblings = self.outline.siblings(asked.paths().start());
        let mut below = siblings.get(asked.depth()..).unwrap_or_default().iter();
        let (mut subtrie, mut siblings) = (asked, Vec::new());
        loop {
            let next = below.next().zip(subtrie.halves());
            let bytes_max = if next.is_some() { bytes_max } else { usize::MAX };
            if let Some(entries) = self.entries_within(subtrie, bytes_max) {
                let is_there = !(entries.is_empty() && siblings.is_empty());
                let piece = is_there.then_some(SnapshotPiece { siblings, entries });
                return piece.ok_or(SnapshotError::NoSuchSubtrie);
            }
            let (sibling, [left, _]) = next.ok_or(SnapshotError::NoSuchSubtrie)?;
            siblings.push(*sibling);
            subtrie = left;
        }
    }

    /// All the entries of `subtrie`, unless they take over `bytes_max`.
    fn entries_within(&self, subtrie: Subtrie, bytes_max: usize) -> Option<Vec<Entry>> {
        // Paths are hashes, so a subtrie's share of the state is known without reading it.
        if self.state_bytes.unbounded_shr(subtrie.depth() as u32) > bytes_max as u64 {
            return None;
        }
        let (state, keys, paths) = (&self.state, self.other_keys(), subtrie.paths());
        let keys = &keys[keys.partition_point(|(path, _)| path.0 < *paths.start())..];
        let others = (keys.iter().take_while(|(path, _)| paths.contains(&path.0)))
            .filter_map(|(_, key)| Some(Entry { key: key.clone(), value: state.read(key)? }));
        let wallets = state
            .wallet_rows()
            .under(&[subtrie])
            .into_rows()
            .map(|(key, value)| Entry { key, value });
        let (mut entries, mut size_bytes) = (Vec::new(), 0);
        for entry in others.chain(wallets) {
            size_bytes += codec::encoded_bytes(&entry);
            if size_bytes > bytes_max || entries.len() == MAX_CHUNK_ENTRIES {
                return None;
            }
            entries.push(entry);
        }
        Some(entries)
    }

    fn other_keys(&self) -> &[(Digest, Blob)] {
        self.other_keys.get_or_init(|| {
            let mut keys = Vec::new();
            self.state.encode_other_rows(|rows| {
                keys.extend(
                    rows.iter().map(|row| (Leaf::path_of(row.key), row.key.to_vec().into())),
                );
            });
            keys.sort_unstable();
            keys
        })
    }
}

impl Head {
    /// Its state, as the pieces that [`crate::Restore::add`] takes.
    pub fn pieces(&self) -> impl Iterator<Item = SnapshotPiece> + use<> {
        let (pieces, mut wanted) = (Pieces::of(self), vec![Subtrie::default()]);
        std::iter::from_fn(move || {
            let asked = wanted.pop()?;
            let piece = pieces.first_of(asked, MAX_CHUNK_BYTES).ok()?;
            wanted.extend(piece.rest_of(asked));
            Some(piece)
        })
    }
}
