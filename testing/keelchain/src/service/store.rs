//! The chain on disk: its changes, numbered in order, in one redb table.

use crate::chain::Change;
use crate::{Ledger, NodeError};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use std::path::Path;

const CHANGES: TableDefinition<u64, &[u8]> = TableDefinition::new("changes");
const FILE: &str = "chain.redb";
/// Changes are read once, at start; redb's default would keep a gigabyte of them.
const CACHE_BYTES: usize = 16 << 20;

pub(crate) struct Store {
    database: Database,
    count: u64,
}

impl Store {
    /// Opens or creates the chain in `folder`, and replays it into a ledger that has only genesis.
    pub fn open(folder: &Path, ledger: &mut Ledger) -> Result<Self, NodeError> {
        let mut store = Self { database: create(folder)?, count: 0 };
        while let Some(bytes) = store.read(store.count)? {
            ledger.apply(&Change::decode(&bytes, ledger.chain())?);
            store.count += 1;
        }
        // Replaying a reorg returns its lost transactions to the mempool, which a restart loses.
        ledger.lose_mempool();
        Ok(store)
    }

    /// Returns once the change is on disk. A reorg is one change, so no crash leaves half of it.
    pub fn append(&mut self, change: &Change) -> Result<(), redb::Error> {
        let writing = self.database.begin_write()?;
        writing.open_table(CHANGES)?.insert(self.count, change.encode().as_slice())?;
        writing.commit()?;
        self.count += 1;
        Ok(())
    }

    fn read(&self, number: u64) -> Result<Option<Vec<u8>>, redb::Error> {
        let changes = self.database.begin_read()?.open_table(CHANGES)?;
        Ok(changes.get(number)?.map(|bytes| bytes.value().to_vec()))
    }
}

/// A new file is set up under another name, so that a crash meanwhile leaves no half-made chain.
fn create(folder: &Path) -> Result<Database, redb::Error> {
    let path = folder.join(FILE);
    if !path.try_exists()? {
        std::fs::create_dir_all(folder)?;
        let fresh = path.with_extension("new");
        std::fs::File::create(&fresh)?;
        let database = Database::create(&fresh)?;
        let writing = database.begin_write()?;
        writing.open_table(CHANGES)?;
        writing.commit()?;
        drop(database);
        std::fs::rename(fresh, &path)?;
        std::fs::File::open(folder)?.sync_all()?;
    }
    Ok(Database::builder().set_cache_size(CACHE_BYTES).open(path)?)
}
