//! Copies of the rows of Quay that a challenge needs. All of it can be fetched again.

use std::{num::NonZeroU32, path::Path, sync::Arc};

use anyhow::Context;
use bitcoin::OutPoint;
use graph::{GraphSignatures, RosterId};
use ledger::{
    Blob, Entry, State,
    bridge::{Lot, LotId, Plan, TreeId},
    codec, keys,
};
use parking_lot::RwLock;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

/// Settings, rosters and seed trees, as Quay stores them.
const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");
/// Each lot with its signatures.
const LOTS: TableDefinition<u64, &[u8]> = TableDefinition::new("lots");
/// For each lot of a roll that this node signed, an old lot that the roll spends. While that is
/// unspent the roll can still be mined, whatever Quay says.
const ROLLED: TableDefinition<u64, &[u8]> = TableDefinition::new("rolled");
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

    /// Saves the graphs of a roll's new lots, with the rows that they are derived from. A captured
    /// Quay could otherwise hold the signed roll back, drop its graphs, and then claim its lots.
    pub fn keep_roll(&self, state: &State, plan: &Plan) -> anyhow::Result<()> {
        let old = plan.sweep.rolled_coins().first().context("the plan rolls no lot")?.outpoint;
        let trees = state.seed_trees.len() as u64;
        let entry = |key: Blob| Some(Entry { value: state.read(&key)?, key });
        let lacking = self.lacking_rows(plan.signers.roster, trees).into_iter().map(entry);
        self.add_rows(&lacking.collect::<Option<Vec<_>>>().context("Quay lacks a row")?)?;
        let (own, write) = (self.state(), self.database.begin_write()?);
        for id in &plan.lots {
            let graph =
                state.lots.get(id).zip(state.graphs.get(id)).context("no graph is stored")?;
            let is_same =
                own.lot_graph(graph.0)?.messages() == state.lot_graph(graph.0)?.messages();
            anyhow::ensure!(is_same, "Quay has changed rows that lot {id} depends on");
            let (row, mut lots) = (codec::encode(&graph), write.open_table(LOTS)?);
            let was_other = lots.insert(id.0, &row[..])?.is_some_and(|was| was.value() != row);
            anyhow::ensure!(!was_other, "Quay has given the number {id} to a second lot");
            write.open_table(ROLLED)?.insert(id.0, &codec::encode(&old)[..])?;
        }
        Ok(write.commit()?)
    }

    /// The old lot that must be spent before this one's graph is dropped, if there is one.
    pub(crate) fn rolled_from(&self, id: LotId) -> anyhow::Result<Option<OutPoint>> {
        let table = self.database.begin_read()?.open_table(ROLLED)?;
        let row = table.get(id.0)?;
        Ok(row.map(|row| codec::decode(row.value())).transpose()?)
    }

    /// The keys of the rows that it lacks, of a Quay with this newest roster and this many trees.
    pub(crate) fn lacking_rows(&self, roster: RosterId, trees: u64) -> Vec<Blob> {
        let known = self.state();
        let rosters = (known.rosters.len() as u32..=roster.0)
            .map(|id| keys::rosters(&RosterId(id)).bytes().clone());
        let trees = (known.seed_trees.len() as u64..trees)
            .map(|id| keys::seed_trees(&TreeId(id)).bytes().clone());
        // The settings come last: once they are there, so is the founding roster.
        let settings = (!known.has_bridge()).then(|| keys::settings(&()).bytes().clone());
        rosters.chain(trees).chain(settings).collect()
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

    /// A row that it has already stays as it is.
    pub(crate) fn add_rows(&self, rows: &[Entry]) -> anyhow::Result<()> {
        let mut shared = self.state.write();
        let (mut state, write) = (shared.clone(), self.database.begin_write()?);
        for Entry { key, value } in rows.iter().filter(|row| shared.read(&row.key).is_none()) {
            state.restore_entry(key, value)?;
            write.open_table(ROWS)?.insert(&key[..], &value[..])?;
        }
        write.commit()?;
        *shared = state;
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
            let (mut lots, mut rolled) = (write.open_table(LOTS)?, write.open_table(ROLLED)?);
            for graph in new {
                if rolled.get(graph.0.output.number)?.is_none() {
                    lots.insert(graph.0.output.number, &codec::encode(graph)[..])?;
                }
            }
            for id in gone {
                rolled.remove(id.0)?;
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
    write.open_table(ROLLED)?;
    write.open_table(COPIED)?;
    write.commit()?;
    Ok((database, state))
}
