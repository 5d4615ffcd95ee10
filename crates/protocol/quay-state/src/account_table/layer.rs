//! Sorted rows of one shard, found in two cache misses if their ids are evenly spread.

use std::sync::OnceLock;

use crate::AccountId;

/// Ids are divided by this many of their first bits, so that no merge copies much of a table.
const SHARD_BITS: u32 = 4;
pub(super) const SHARDS: usize = 1 << SHARD_BITS;

pub(super) fn shard_of(id: &AccountId) -> usize {
    usize::from(id.0[0] >> (8 - SHARD_BITS))
}

pub(super) struct Layer<V> {
    /// `None` hides an older layer's row.
    rows: Vec<(AccountId, Option<V>)>,
    /// Where the rows of each of the shard's equal parts start. Ids that were chosen to fall in one
    /// part cost only a binary search.
    starts: OnceLock<Vec<u32>>,
}

impl<V> From<Vec<(AccountId, Option<V>)>> for Layer<V> {
    fn from(rows: Vec<(AccountId, Option<V>)>) -> Self {
        Self { rows, starts: OnceLock::new() }
    }
}

impl<V> Layer<V> {
    pub(super) fn len(&self) -> usize {
        self.rows.len()
    }

    pub(super) fn get(&self, id: &AccountId) -> Option<&Option<V>> {
        let (starts, part) = (self.starts.get_or_init(|| self.find_starts()), self.part_of(id));
        let rows = &self.rows[starts[part] as usize..starts[part + 1] as usize];
        Some(&rows[rows.binary_search_by(|(other, _)| other.cmp(id)).ok()?].1)
    }

    /// Its rows after an id, or all of them.
    pub(super) fn after(
        &self,
        after: Option<AccountId>,
    ) -> impl Iterator<Item = (&AccountId, &Option<V>)> {
        let start = after.map_or(0, |after| self.rows.partition_point(|(id, _)| *id <= after));
        self.rows[start..].iter().map(|(id, value)| (id, value))
    }

    pub(super) fn ends_before(&self, id: &AccountId) -> bool {
        self.rows.last().is_none_or(|(last, _)| last < id)
    }

    /// Adds a row that it [ends before](Self::ends_before).
    pub(super) fn append(&mut self, id: AccountId, value: V) {
        self.rows.push((id, Some(value)));
        self.starts.take();
    }

    fn parts(&self) -> usize {
        self.rows.len() / 2 + 1
    }

    fn part_of(&self, id: &AccountId) -> usize {
        let fraction = u64::from_be_bytes(id.0.as_chunks().0[0]) << SHARD_BITS >> 32;
        ((fraction * self.parts() as u64) >> 32) as usize
    }

    fn find_starts(&self) -> Vec<u32> {
        let mut starts = vec![0; self.parts() + 1];
        self.rows.iter().for_each(|(id, _)| starts[self.part_of(id) + 1] += 1);
        (1..starts.len()).for_each(|part| starts[part] += starts[part - 1]);
        starts
    }
}
