//! Putting a state together from pieces, each of which is checked against a certified root.

use std::sync::Arc;

use quay_proof::{CertifiedHeader, Committees, SnapshotPiece};
use quay_state::{Digest, State, Subtrie};

use crate::{
    Executed, Head, SnapshotError,
    tree::{self, Tree},
};

/// A state that matches a certified header.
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

/// A subtrie that has yet to come.
pub(crate) struct Wanted {
    pub(crate) subtrie: Subtrie,
    hash: Digest,
    /// Whose piece told of it.
    pub(crate) source: usize,
}

/// A snapshot on its way from peers that may be lying. A false piece is refused as it comes, and
/// costs nothing but asking again.
pub struct Restore {
    head: CertifiedHeader,
    state: State,
    pub(crate) received_bytes: u64,
    pub(crate) wanted: Vec<Wanted>,
}

impl Restore {
    /// Checks the header's certificate, and starts with no entries.
    pub fn new(committees: &impl Committees, head: CertifiedHeader) -> Result<Self, SnapshotError> {
        head.verify(committees)?;
        let all = Wanted { subtrie: Subtrie::default(), hash: head.header.state_root, source: 0 };
        Ok(Self { head, state: State::default(), received_bytes: 0, wanted: vec![all] })
    }

    /// Has the accounts that are the same in `own` share its memory, so that a node doesn't hold
    /// them twice. Call it before the first piece. No row of `own` is taken on trust.
    pub fn sharing(self, own: &State) -> Self {
        Self { state: own.wallets_alone(), ..self }
    }

    /// Has it keep only the bridge's tables. Every piece is still fetched and checked, since a piece
    /// mixes the rows of all tables. Call it before the first piece.
    pub fn light(self) -> Self {
        Self { state: State::default().to_light(), ..self }
    }

    /// The subtrie that [`Restore::add`] takes a piece of next.
    pub fn cursor(&self) -> Subtrie {
        self.wanted.last().map(|wanted| wanted.subtrie).unwrap_or_default()
    }

    /// Whether the last piece is in.
    pub fn is_complete(&self) -> bool {
        self.wanted.is_empty()
    }

    /// Takes the first piece of [`Restore::cursor`].
    pub fn add(&mut self, piece: SnapshotPiece) -> Result<(), SnapshotError> {
        self.add_from(0, self.cursor(), &piece)
    }

    /// Takes the first piece of `asked`. After [`SnapshotError::FalsePiece`] nothing has changed.
    pub(crate) fn add_from(
        &mut self,
        source: usize,
        asked: Subtrie,
        piece: &SnapshotPiece,
    ) -> Result<(), SnapshotError> {
        let at = self.wanted.iter().rposition(|wanted| wanted.subtrie == asked);
        let at = at.ok_or(SnapshotError::NoSuchSubtrie)?;
        let own = piece.subtrie_in(asked).ok_or(SnapshotError::FalsePiece)?;
        if tree::hash_above(own, piece) != Some(self.wanted[at].hash) {
            return Err(SnapshotError::FalsePiece);
        }
        let rows = Vec::from_iter(piece.entries.iter().map(|entry| (&*entry.key, &*entry.value)));
        self.received_bytes +=
            rows.iter().map(|row| (row.0.len() + row.1.len()) as u64).sum::<u64>();
        if self.received_bytes > self.head.header.state_bytes {
            return Err(SnapshotError::TooLarge);
        }
        self.state.restore_under(own, &rows)?;
        self.wanted.remove(at);
        for (subtrie, hash) in piece.others_in(asked) {
            match hash {
                Some(hash) => self.wanted.push(Wanted { subtrie, hash, source }),
                None => self.state.restore_under(subtrie, &[])?,
            }
        }
        Ok(())
    }

    /// Builds the trie, and checks it against the header. It hashes the tables and not the pieces,
    /// so no row can have been read in another way than it was hashed. A light state has only the checks
    /// of its pieces.
    pub fn finish(self) -> Result<Snapshot, SnapshotError> {
        let CertifiedHeader { header, certificate } = self.head;
        let tree = (!self.state.is_light()).then(|| Tree::of(&self.state));
        if !self.wanted.is_empty() && tree.is_none()
            || tree.as_ref().is_some_and(|tree| tree.root() != header.state_root)
        {
            return Err(SnapshotError::WrongRoot);
        }
        let executed = Arc::new(Executed::loaded(header, self.state, tree));
        Ok(Snapshot(Head { executed, certificate: Some(certificate) }))
    }
}
