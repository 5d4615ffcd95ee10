//! Sorted rows of one shard, which never change and are found in two cache misses.

use std::{
    ops::RangeInclusive,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use serde::Serialize;
use sha2::{Digest as _, Sha256};

use crate::{AccountId, StoredLayer, codec, subtrie::start_of};

/// Paths are divided by this many of their first bits, so that no merge copies much of a table.
const SHARD_BITS: u32 = 4;
pub(super) const SHARDS: usize = 1 << SHARD_BITS;
/// Just under a power of two, which a store rounds a large value up to.
const PART_BYTES: usize = 250_000;

pub(super) fn shard_of(start: u64) -> usize {
    (start >> (u64::BITS - SHARD_BITS)) as usize
}

/// The part of `starts` that lies in `shard`.
pub(super) fn within_shard(starts: RangeInclusive<u64>, shard: usize) -> RangeInclusive<u64> {
    let first = (shard as u64) << (u64::BITS - SHARD_BITS);
    first.max(*starts.start())..=(first | u64::MAX >> SHARD_BITS).min(*starts.end())
}

/// An account's place in a table. Rows lie as they do in the Merkle trie.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    /// The first 64 bits of the row's path.
    pub(super) start: u64,
    pub(super) id: AccountId,
}

impl Place {
    pub(super) fn of(prefix: u8, id: AccountId) -> Self {
        Self { start: start_of(&path_of(prefix, &id)), id }
    }
}

/// The hash of the stored key, which is the table's prefix, the id's length and the id.
pub(super) fn path_of(prefix: u8, id: &AccountId) -> [u8; 32] {
    let mut key = [id.0.len() as u8; crate::wallet_rows::KEY_BYTES];
    key[0] = prefix;
    key[2..].copy_from_slice(&id.0);
    Sha256::digest(key).into()
}

/// `None` hides an older layer's row.
pub(super) type Row<V> = (Place, Option<V>);

pub(super) struct Layer<V> {
    id: u64,
    rows: Vec<Row<V>>,
    /// Where the rows of each of the shard's equal parts begin.
    directory: OnceLock<Vec<u32>>,
    /// What it adds to the balances of the layers below it, which are the same for all its life.
    pub(super) net_units: OnceLock<i128>,
}

impl<V> From<Vec<Row<V>>> for Layer<V> {
    fn from(rows: Vec<Row<V>>) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let id = NEXT_ID.fetch_add(1, Relaxed);
        Self { id, rows, directory: OnceLock::new(), net_units: OnceLock::new() }
    }
}

impl<V> Layer<V> {
    pub(super) fn len(&self) -> usize {
        self.rows.len()
    }

    pub(super) fn rows(&self) -> &[Row<V>] {
        &self.rows
    }

    pub(super) fn get(&self, place: &Place) -> Option<&Option<V>> {
        let rows = self.around(&(place.start..=place.start));
        Some(&rows[rows.binary_search_by(|(other, _)| other.cmp(place)).ok()?].1)
    }

    /// The rows in `starts`, and a few on each side. It reads only the directory.
    pub(super) fn around(&self, starts: &RangeInclusive<u64>) -> &[Row<V>] {
        let directory = self.directory();
        let (first, last) = (self.part_of(*starts.start()), self.part_of(*starts.end()));
        &self.rows[directory[first] as usize..directory[last + 1] as usize]
    }

    pub(super) fn directory(&self) -> &[u32] {
        self.directory.get_or_init(|| self.make_directory())
    }

    /// Makes this another layer, which has the rows that `add` puts at the end too.
    pub(super) fn extend<T>(&mut self, add: impl FnOnce(&mut Vec<Row<V>>) -> T) -> T {
        let result = add(&mut self.rows);
        *self = std::mem::take(&mut self.rows).into();
        result
    }

    fn parts(&self) -> usize {
        self.rows.len() / 2 + 1
    }

    fn part_of(&self, start: u64) -> usize {
        (((start << SHARD_BITS >> 32) * self.parts() as u64) >> 32) as usize
    }

    fn make_directory(&self) -> Vec<u32> {
        let mut begins = vec![0; self.parts() + 1];
        self.rows.iter().for_each(|(place, _)| begins[self.part_of(place.start) + 1] += 1);
        (1..begins.len()).for_each(|part| begins[part] += begins[part - 1]);
        begins
    }
}

impl<V: Serialize + Send + Sync> StoredLayer for Layer<V> {
    fn id(&self) -> u64 {
        self.id
    }

    /// Each is the whole layer's number of rows, and then some of them.
    fn encoded_parts(&self) -> Box<dyn Iterator<Item = Vec<u8>> + '_> {
        let mut rest = Some(self.rows.iter());
        Box::new(std::iter::from_fn(move || {
            let (rows, mut part) = (rest.as_mut()?, codec::encode(&self.len()));
            while part.len() < PART_BYTES
                && let Some((place, value)) = rows.next()
            {
                codec::append(&mut part, &(place.id, value));
            }
            rest.take_if(|rows| rows.len() == 0);
            Some(part)
        }))
    }
}
