//! Rows with checksums. All are in one redb table, so that they can be salvaged without knowing them.

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use crate::{Fault, contain};

const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");
/// Has one row from a salvage until the owner has made up for what was lost.
pub(crate) const LOSS: Table = Table(0);
/// A page of rows ends with the row that passes this.
const PAGE_BYTES: usize = 1 << 20;

/// One kind of row. An owner numbers its own from 1.
#[derive(Clone, Copy)]
pub struct Table(pub u8);

/// A key and its value.
pub type Row = (Vec<u8>, Vec<u8>);

impl Table {
    fn key(self, key: &[u8]) -> Vec<u8> {
        [&[self.0], key].concat()
    }
}

fn checksum(key: &[u8], value: &[u8]) -> [u8; 8] {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme);
    digest.update(key);
    digest.update(value);
    digest.finalize().to_le_bytes()
}

fn verified<'a>(key: &[u8], stored: &'a [u8]) -> Result<&'a [u8], Fault> {
    let row = stored.split_last_chunk().filter(|(value, sum)| checksum(key, value) == **sum);
    row.map(|(value, _)| value).ok_or_else(|| Fault::Corrupted("a row has changed".to_owned()))
}

/// Changes that are saved together, or not at all.
pub struct Batch<'a> {
    rows: redb::Table<'a, &'static [u8], &'static [u8]>,
    is_changed: bool,
}

impl Batch<'_> {
    /// A row's value, with this batch's changes.
    pub fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
        look_up(&self.rows, &table.key(key))
    }

    /// Adds a row, or replaces it.
    pub fn insert(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<(), Fault> {
        let key = table.key(key);
        self.rows.insert(&*key, &*[value, &checksum(&key, value)].concat())?;
        self.is_changed = true;
        Ok(())
    }

    /// Removes a row, if it is there.
    pub fn remove(&mut self, table: Table, key: &[u8]) -> Result<(), Fault> {
        self.is_changed |= self.rows.remove(&*table.key(key))?.is_some();
        Ok(())
    }

    /// Removes the rows whose keys sort before `key`.
    pub fn remove_below(&mut self, table: Table, key: &[u8]) -> Result<(), Fault> {
        self.remove_between(&[table.0], &table.key(key))
    }

    /// Removes all of a table's rows.
    pub fn clear(&mut self, table: Table) -> Result<(), Fault> {
        self.remove_between(&[table.0], &[table.0 + 1])
    }

    /// Whether no row has been lost to damage since [`Batch::mark_whole`].
    pub fn is_whole(&self) -> Result<bool, Fault> {
        Ok(self.get(LOSS, &[])?.is_none())
    }

    /// Says that rows are missing, though the file shows no damage.
    pub fn mark_lost(&mut self) -> Result<(), Fault> {
        self.insert(LOSS, &[], &[])
    }

    /// Says that whatever damage took has been made up for.
    pub fn mark_whole(&mut self) -> Result<(), Fault> {
        self.remove(LOSS, &[])
    }

    fn remove_between(&mut self, first: &[u8], end: &[u8]) -> Result<(), Fault> {
        self.is_changed = true;
        Ok(self.rows.retain_in(first..end, |_, _| false)?)
    }
}

/// A table can't be read until a write has created it.
pub(crate) fn prepare(database: Database) -> Result<Database, Fault> {
    let exists = database.begin_read()?.open_table(ROWS).is_ok();
    if !exists {
        write(&database, false, |batch| batch.clear(LOSS))?;
    }
    Ok(database)
}

pub(crate) fn write<T>(
    database: &Database,
    is_irreplaceable: bool,
    change: impl FnOnce(&mut Batch) -> Result<T, Fault>,
) -> Result<T, Fault> {
    let mut transaction = database.begin_write()?;
    transaction.set_quick_repair(is_irreplaceable);
    let mut batch = Batch { rows: transaction.open_table(ROWS)?, is_changed: false };
    let (outcome, is_changed) = (change(&mut batch)?, batch.is_changed);
    drop(batch);
    if is_changed {
        transaction.commit()?;
    }
    Ok(outcome)
}

/// The rows as one commit left them.
pub(crate) struct Committed(redb::ReadOnlyTable<&'static [u8], &'static [u8]>);

impl Committed {
    pub(crate) fn of(database: &Database) -> Result<Self, Fault> {
        Ok(Self(database.begin_read()?.open_table(ROWS)?))
    }

    pub(crate) fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
        look_up(&self.0, &table.key(key))
    }
}

fn look_up(
    rows: &impl ReadableTable<&'static [u8], &'static [u8]>,
    key: &[u8],
) -> Result<Option<Vec<u8>>, Fault> {
    rows.get(key)?.map(|stored| verified(key, stored.value()).map(<[u8]>::to_vec)).transpose()
}

/// The next few rows from the key `first` on.
pub(crate) fn page(database: &Database, table: Table, first: &[u8]) -> Result<Vec<Row>, Fault> {
    let (rows, mut page, mut bytes) = (database.begin_read()?.open_table(ROWS)?, Vec::new(), 0);
    for row in rows.range(&*table.key(first)..&[table.0 + 1][..])? {
        let (key, stored) = row?;
        let value = verified(key.value(), stored.value())?;
        page.push((key.value()[1..].to_vec(), value.to_vec()));
        bytes += key.value().len() + value.len();
        if bytes > PAGE_BYTES {
            break;
        }
    }
    Ok(page)
}

/// Copies the intact rows of `damaged`: from each end, as far as its pages can be followed.
pub(crate) fn salvage(damaged: Option<&Database>, new: &Database) -> Result<(), Fault> {
    write(new, false, |batch| {
        for (damaged, is_backward) in damaged.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let _at_the_damage = contain(|| {
                let rows = damaged.begin_read()?.open_table(ROWS)?;
                let mut rows = rows.iter()?;
                while let Some(row) = if is_backward { rows.next_back() } else { rows.next() } {
                    let (key, stored) = row?;
                    let (key, stored) = (key.value(), stored.value());
                    if verified(key, stored).is_ok() && batch.rows.insert(key, stored)?.is_some() {
                        break;
                    }
                }
                Ok(())
            });
        }
        batch.mark_lost()
    })
}
