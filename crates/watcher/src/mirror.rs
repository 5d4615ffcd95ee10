//! Copies of the rows of Quay that a challenge needs. All of it can be fetched again.

use std::{num::NonZeroU32, path::Path, sync::Arc};

use anyhow::Context;
use graph::GraphSignatures;
use ledger::{
    Entry, State,
    bridge::{Lot, LotId},
    codec,
};
use parking_lot::RwLock;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

/// Settings, rosters and seed trees, as Quay stores them.
const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");
/// Each lot with its signatures.
const LOTS: TableDefinition<u64, &[u8]> = TableDefinition::new("lots");
/// Every lot below this has been looked at.
const COPIED: TableDefinition<(), u64> = TableDefinition::new("copied");
/// A watcher reads a graph only when its lot is claimed, so a cache buys little.
const CACHE_BYTES: usize = 1 << 20;

/// A lot's row and its signatures.
pub(crate) type Graph = (Arc<Lot>, Arc<GraphSignatures>);

/// The graphs on this node's disk. Clones share them.
#[derive(Clone)]
pub struct Mirror {
    database: Arc<Database>,
    state: Arc<RwLock<State>>,
    one_in: u64,
    share: u64,
}

impl Mirror {
    /// Opens the mirror in `folder`, or starts a new one if that is missing or damaged.
    pub fn open(folder: &Path, one_in: NonZeroU32) -> anyhow::Result<Self> {
        std::fs::create_dir_all(folder)
            .with_context(|| format!("can't make {}", folder.display()))?;
        let file = folder.join("mirror.redb");
        let (database, state) = match load(&file) {
            Err(error)
                if !matches!(
                    error.downcast_ref(),
                    Some(redb::DatabaseError::DatabaseAlreadyOpen)
                ) =>
            {
                tracing::warn!(%error, "starting the mirror again");
                std::fs::remove_file(&file)?;
                load(&file)?
            }
            loaded => loaded?,
        };
        let one_in = u64::from(one_in.get());
        let share = u64::from(std::process::id()) % one_in;
        Ok(Self {
            database: Arc::new(database),
            state: Arc::new(RwLock::new(state)),
            one_in,
            share,
        })
    }

    /// A state with nothing but the settings, rosters and seed trees: enough to derive any graph.
    pub fn state(&self) -> State {
        self.state.read().clone()
    }

    /// A lot as it was when its graph was copied, and the graph's signatures.
    pub fn graph(&self, id: LotId) -> anyhow::Result<Option<Graph>> {
        let table = self.database.begin_read()?.open_table(LOTS)?;
        let row = table.get(id.0)?;
        Ok(row.map(|row| codec::decode(row.value())).transpose()?)
    }

    /// Whether this lot is copied before anyone claims it.
    pub(crate) fn keeps(&self, id: LotId) -> bool {
        id.0 % self.one_in == self.share
    }

    pub(crate) fn copied(&self) -> anyhow::Result<LotId> {
        let table = self.database.begin_read()?.open_table(COPIED)?;
        let row = table.get(())?;
        Ok(LotId(row.map_or(0, |row| row.value())))
    }

    /// Up to `most` of the lots held, from `first` on.
    pub(crate) fn lots_from(&self, first: LotId, most: usize) -> anyhow::Result<Vec<Arc<Lot>>> {
        let table = self.database.begin_read()?.open_table(LOTS)?;
        let rows = table.range(first.0..)?.take(most);
        rows.map(|row| Ok(codec::decode::<Graph>(row?.1.value())?.0)).collect()
    }

    pub(crate) fn add_rows(&self, rows: &[Entry]) -> anyhow::Result<()> {
        let (mut state, write) = (self.state(), self.database.begin_write()?);
        for Entry { key, value } in rows {
            state.restore_entry(key, value)?;
            write.open_table(ROWS)?.insert(&key[..], &value[..])?;
        }
        write.commit()?;
        *self.state.write() = state;
        Ok(())
    }

    pub(crate) fn update(
        &self,
        new: &[Graph],
        gone: &[LotId],
        copied: LotId,
    ) -> anyhow::Result<()> {
        let write = self.database.begin_write()?;
        {
            let mut lots = write.open_table(LOTS)?;
            for graph in new {
                lots.insert(graph.0.output.number, &codec::encode(graph)[..])?;
            }
            for id in gone {
                lots.remove(id.0)?;
            }
            write.open_table(COPIED)?.insert((), copied.0)?;
        }
        Ok(write.commit()?)
    }
}

fn load(file: &Path) -> anyhow::Result<(Database, State)> {
    let database = Database::builder().set_cache_size(CACHE_BYTES).create(file)?;
    let (mut state, write) = (State::default(), database.begin_write()?);
    for row in write.open_table(ROWS)?.iter()? {
        let (key, value) = row?;
        state.restore_entry(key.value(), value.value())?;
    }
    write.open_table(LOTS)?;
    write.open_table(COPIED)?;
    write.commit()?;
    Ok((database, state))
}
