//! Rows that may be hundreds of kilobytes, kept in parts.
//!
//! redb rounds a row up to a power of two, and writes one that overflows its cache twice. Parts that
//! each fill a page of its own are written once, with no padding. See `journal/operator-cpu.md`.

use crate::{Batch, Error, Fault, Store, Table};

/// With its key, its checksum and redb's header, a part just fits in 32 KiB.
const PART_BYTES: usize = (32 << 10) - 64;

/// Parts sort after `key`, and before any greater key of its length.
fn key_of(key: &[u8], part: u32) -> Vec<u8> {
    [key, &part.to_be_bytes()].concat()
}

impl Batch<'_> {
    /// Adds a long row, or replaces it. Its table must hold only such rows, with keys of one length.
    /// [`Batch::remove_below`] and [`Batch::clear`] work on them as on others.
    pub fn insert_long(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<(), Fault> {
        let mut rest = value;
        for part in 0.. {
            let bytes;
            (bytes, rest) = rest.split_at(rest.len().min(PART_BYTES));
            self.insert(table, &key_of(key, part), bytes)?;
            // A part that isn't full is the last, so one that is missing is never taken for the end.
            if bytes.len() < PART_BYTES {
                break;
            }
        }
        Ok(())
    }
}

impl Store {
    /// The value of a row that [`Batch::insert_long`] added, unless any part of it is gone.
    pub fn get_long(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        self.read(|rows| {
            let mut value = Vec::new();
            for part in 0.. {
                let Some(bytes) = rows.get(table, &key_of(key, part))? else { return Ok(None) };
                value.extend_from_slice(&bytes);
                if bytes.len() < PART_BYTES {
                    break;
                }
            }
            Ok(Some(value))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: Table = Table(1);

    fn value_of(size_bytes: usize) -> Vec<u8> {
        (0..size_bytes).map(|at| (at % 251) as u8).collect()
    }

    #[test]
    fn a_long_row_is_read_whole_or_not_at_all() {
        let store = Store::on(redb::backends::InMemoryBackend::new()).unwrap();
        let sizes = [3 * PART_BYTES + 1, 2 * PART_BYTES, PART_BYTES, PART_BYTES - 1, 1, 0];
        for (key, size_bytes) in (0..).zip(sizes) {
            for key in [[key], [9]] {
                store.write(|batch| batch.insert_long(TABLE, &key, &value_of(size_bytes))).unwrap();
                assert_eq!(store.get_long(TABLE, &key).unwrap(), Some(value_of(size_bytes)));
            }
        }
        store.write(|batch| batch.remove(TABLE, &key_of(&[1], 2))).unwrap();
        assert_eq!(store.get_long(TABLE, &[1]).unwrap(), None);

        store.write(|batch| batch.remove_below(TABLE, &[2])).unwrap();
        assert_eq!(store.rows(TABLE, &[]).next().unwrap().unwrap().0, key_of(&[2], 0));
        assert_eq!(store.get_long(TABLE, &[2]).unwrap(), Some(value_of(PART_BYTES)));
    }

    #[test]
    fn a_full_part_fits_its_page() {
        let database = redb::Builder::new()
            .create_with_backend(redb::backends::InMemoryBackend::new())
            .unwrap();
        let value = value_of(100 * PART_BYTES);
        crate::rows::write(&database, false, |it| it.insert_long(TABLE, &[0; 8], &value)).unwrap();
        let stats = database.begin_write().unwrap().stats().unwrap();
        let used_bytes = stats.allocated_pages() as usize * stats.page_size();
        assert!(used_bytes < value.len() * 11 / 10, "{used_bytes} bytes");
    }
}
