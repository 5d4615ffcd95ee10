//! The tables that have a row for each wallet, as the Merkle trie and checkpoints see them.
//!
//! They are nearly all of a large state. Their rows lie in the trie's order, so the trie reads them
//! from here and keeps no copy. Their layers never change, so a checkpoint saves only the new ones.
//! See `journal/ten-million-wallets.md`.

use std::sync::Arc;

use crate::{Subtrie, Writes, codec::DecodeError};

/// The length of such a row's stored key.
pub(crate) const KEY_BYTES: usize = 34;

/// One state's [account tables](crate::AccountTable), as bytes. The default has no rows.
#[derive(Clone, Default)]
pub struct WalletRows(pub(crate) Arc<[Arc<dyn WalletTable>]>);

/// A layer's table, shard, and level above the shard's oldest layer.
pub type LayerName = [u8; 3];

impl WalletRows {
    /// The rows in `subtries`, which must be in order and apart.
    pub fn under(&self, subtries: &[Subtrie]) -> Writes {
        self.under_except(subtries, &[])
    }

    /// The same, but for those whose paths are in the sorted `skipped`.
    pub fn under_except(&self, subtries: &[Subtrie], skipped: &[[u8; 32]]) -> Writes {
        let mut rows = Writes::default();
        self.0.iter().for_each(|table| table.encode_under(subtries, skipped, &mut rows));
        rows
    }

    /// Every layer of every table.
    pub fn layers(&self) -> impl Iterator<Item = (LayerName, &dyn StoredLayer)> {
        self.0.iter().flat_map(|table| table.layers())
    }
}

pub(crate) trait WalletTable: Send + Sync {
    fn encode_under(&self, subtries: &[Subtrie], skipped: &[[u8; 32]], rows: &mut Writes);

    fn layers(&self) -> Vec<(LayerName, &dyn StoredLayer)>;
}

/// Some rows of a table, which never change.
pub trait StoredLayer: Send + Sync {
    /// No layer with other rows has the same, while this process lives.
    fn id(&self) -> u64;

    /// Its rows, for a [`LayerLoader`]. There is always one part at least.
    fn encoded_parts(&self) -> Box<dyn Iterator<Item = Vec<u8>> + '_>;
}

/// Takes back one shard's layers from a node's own disk, oldest first.
pub trait LayerLoader: Send {
    /// Takes the next of the [parts](StoredLayer::encoded_parts) of the layer at `level`.
    fn load(&mut self, level: u8, part: &[u8]) -> Result<(), DecodeError>;
}

/// A table's prefix, a shard's number, and that shard's loader.
pub type ShardLoader<'a> = ([u8; 2], &'a mut dyn LayerLoader);

/// What the state does to all of its account tables at once.
pub(crate) trait Layered {
    /// Its rows, those that were just written too.
    fn settled(&self) -> Arc<dyn WalletTable>;

    /// Empties the table. Call [`Layered::recount`] once the loaders have filled it.
    fn loaders(&mut self) -> Vec<ShardLoader<'_>>;

    fn recount(&mut self);

    /// Makes those of `rows` that have its prefix its only rows in `subtrie`.
    fn restore_under(
        &mut self,
        subtrie: Subtrie,
        rows: &[(&[u8], &[u8])],
    ) -> Result<(), DecodeError>;
}
