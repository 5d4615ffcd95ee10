//! A state as a sequence of chunks, and back. Checkpoints on disk and syncs from a peer use the
//! same chunks and the same check against a certified root.

use std::{iter::Peekable, sync::Arc, time::Duration};

use quay_proof::{CertifiedHeader, Committees, MAX_CHUNK_ENTRIES, SnapshotChunk};
use quay_state::{Blob, Entry, State, codec};

use crate::{Executed, Head, SnapshotError, tree::Tree};

/// A [`SnapshotChunk`] that is decoded with no copy of its keys and values.
type BorrowedChunk<'a> = (Vec<(&'a [u8], &'a [u8])>, bool);

/// Takes the next chunk's worth of entries.
pub(crate) fn next_chunk(
    entries: &mut Peekable<impl Iterator<Item = Entry>>,
    bytes_max: usize,
) -> SnapshotChunk {
    let (mut taken, mut size_bytes) = (Vec::new(), 0);
    while let Some(entry) = entries.next_if(|entry| {
        size_bytes += codec::encoded_bytes(entry);
        (size_bytes <= bytes_max && taken.len() < MAX_CHUNK_ENTRIES) || taken.is_empty()
    }) {
        taken.push(entry);
    }
    SnapshotChunk { entries: taken, last: entries.peek().is_none() }
}

impl Head {
    /// Its state, as the chunks that a [`Restore`] takes.
    pub fn chunks(&self) -> impl Iterator<Item = SnapshotChunk> {
        let mut entries = self.state().entries().peekable();
        std::iter::from_fn(move || {
            entries.peek()?;
            Some(next_chunk(&mut entries, quay_proof::MAX_CHUNK_BYTES))
        })
    }
}

/// A whole state that matches a certified header.
pub struct Snapshot(pub(crate) Head);

impl Snapshot {
    /// The header that certifies it.
    pub fn header(&self) -> &quay_state::Header {
        self.0.header()
    }

    /// Its rows.
    pub fn state(&self) -> &State {
        self.0.state()
    }
}

/// A snapshot on its way from a peer that may be lying.
///
/// The header bounds how much a peer can make this hold. A false entry shows only at the end, so
/// take all chunks from one peer, and start again with another on any error.
pub struct Restore {
    head: CertifiedHeader,
    state: State,
    received_bytes: u64,
    cursor: Option<Blob>,
    complete: bool,
}

impl Restore {
    /// Checks the header's certificate, and starts with no entries.
    pub fn new(committees: &impl Committees, head: CertifiedHeader) -> Result<Self, SnapshotError> {
        head.verify(committees)?;
        Ok(Self { head, state: State::default(), received_bytes: 0, cursor: None, complete: false })
    }

    /// The key after which the next chunk starts: none for the first.
    pub fn cursor(&self) -> Option<&[u8]> {
        self.cursor.as_deref()
    }

    /// How long the peer may have taken over the chunks so far and the next.
    pub fn time_allowed(&self) -> Duration {
        SnapshotChunk::time_allowed(self.received_bytes)
    }

    /// Whether the last chunk is in.
    pub fn is_complete(&self) -> bool {
        self.complete
    }

    /// Takes the next chunk.
    pub fn add(&mut self, chunk: SnapshotChunk) -> Result<(), SnapshotError> {
        self.received_bytes += chunk.state_bytes();
        if self.received_bytes > self.head.header.state_bytes {
            return Err(SnapshotError::TooLarge);
        }
        let entries =
            Vec::from_iter(chunk.entries.iter().map(|entry| (&*entry.key, &*entry.value)));
        self.add_own((entries, chunk.last))
    }

    /// Takes the next chunk from the node's own disk, whatever size the header claims.
    pub(crate) fn add_own(
        &mut self,
        (entries, is_last): BorrowedChunk,
    ) -> Result<(), SnapshotError> {
        let (last, _) =
            entries.last().filter(|_| !self.complete).ok_or(SnapshotError::NoProgress)?;
        (self.cursor, self.complete) = (Some(last.to_vec().into()), is_last);
        Ok(self.state.restore_more(entries)?)
    }

    /// Checks the state against the header, which takes a second for each few million rows. It hashes the
    /// tables and not the chunks, so a key that came twice can't have left a false value.
    pub fn finish(self) -> Result<Snapshot, SnapshotError> {
        let head = self.finish_unchecked();
        let is_named = head.executed.tree.hashed().root() == head.header().state_root;
        is_named.then_some(Snapshot(head)).ok_or(SnapshotError::WrongRoot)
    }

    pub(crate) fn finish_unchecked(self) -> Head {
        let CertifiedHeader { header, certificate } = self.head;
        let tree = Tree::of(&self.state);
        let executed = Arc::new(Executed::loaded(header, self.state, tree));
        Head { executed, certificate: Some(certificate) }
    }
}
