//! A table with a row for each of millions of accounts.
//!
//! Accounts are written at random, so a tree that is shared between states copies a cold path for
//! each. Here a block adds its rows as one sorted layer, which never changes, and layers are merged
//! as they pile up. See `journal/accounts-in-layers.md`.

mod layer;

use std::{
    collections::{BTreeMap, btree_map},
    ops::Bound,
    sync::Arc,
};

use itertools::Itertools;
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    AccountId, Blob, Entry, Writes,
    codec::{self, DecodeError},
    table::{Entries, Stored, canonical},
};
use layer::{Layer, SHARDS, shard_of};

/// An ordered map by account, shared between a state and its forks. Only this crate can change its rows.
#[derive(Clone)]
pub struct AccountTable<V> {
    /// The rows that were written, with `None` for a removal. Each block ends by emptying it, so a
    /// clone has nothing to copy.
    written: BTreeMap<AccountId, Option<V>>,
    shards: Arc<Shards<V>>,
    len: usize,
}

/// For each range of ids, its layers from the oldest, which is the largest.
#[derive(Clone)]
struct Shards<V>([Vec<Arc<Layer<V>>>; SHARDS]);

type Rows<'a, V> = Box<dyn Iterator<Item = (&'a AccountId, &'a Option<V>)> + 'a>;

impl<V> Default for AccountTable<V> {
    fn default() -> Self {
        Self { written: BTreeMap::new(), shards: Arc::new(Shards(Default::default())), len: 0 }
    }
}

impl<V: Clone> AccountTable<V> {
    /// The value under `id`.
    pub fn get(&self, id: &AccountId) -> Option<&V> {
        self.written.get(id).map_or_else(|| self.shards.get(id), Option::as_ref)
    }

    /// Whether `id` has a value.
    pub fn contains(&self, id: &AccountId) -> bool {
        self.get(id).is_some()
    }

    /// The number of rows.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// All rows, in the order of their ids.
    pub fn iter(&self) -> impl Iterator<Item = (&AccountId, &V)> {
        self.after(None)
    }

    fn after(&self, after: Option<AccountId>) -> impl Iterator<Item = (&AccountId, &V)> {
        let settled = self.shards.0.iter().flat_map(move |layers| {
            let none: Rows<V> = Box::new(std::iter::empty());
            layers.iter().rfold(none, |newer, older| Box::new(overlay(older.after(after), newer)))
        });
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        overlay(settled, self.written.range((start, Bound::Unbounded)))
            .filter_map(|(id, value)| Some((id, value.as_ref()?)))
    }

    /// Each id whose value differs in `earlier`, with its old value and its new. Layers that the two
    /// tables share are skipped.
    pub fn changes_since<'a>(
        &'a self,
        earlier: &'a Self,
    ) -> impl Iterator<Item = (&'a AccountId, Option<&'a V>, Option<&'a V>)>
    where
        V: PartialEq,
    {
        let unshared = self.shards.0.iter().zip(&earlier.shards.0).flat_map(|(new, old)| {
            let shared = new.iter().zip(old).take_while(|(new, old)| Arc::ptr_eq(new, old)).count();
            let layers = new[shared..].iter().chain(&old[shared..]);
            layers.map(|layer| layer.after(None).map(|(id, _)| id)).kmerge()
        });
        let ids = unshared.merge(self.written.keys()).merge(earlier.written.keys()).dedup();
        ids.map(|id| (id, earlier.get(id), self.get(id))).filter(|(_, old, new)| old != new)
    }

    /// Sets the value under `id`, and returns the one it replaces.
    pub(crate) fn insert(&mut self, id: AccountId, value: V) -> Option<V> {
        self.write(id, |row| row.replace(value))
    }

    /// Removes and returns the value under `id`.
    pub(crate) fn remove(&mut self, id: &AccountId) -> Option<V> {
        self.write(*id, Option::take)
    }

    /// Changes the value under `id` in place, if there is one.
    pub(crate) fn update<T>(
        &mut self,
        id: &AccountId,
        change: impl FnOnce(&mut V) -> T,
    ) -> Option<T> {
        self.write(*id, |row| row.as_mut().map(change))
    }

    /// Changes the value under `id` in place, starting from the default if there is none.
    pub(crate) fn upsert<T>(&mut self, id: AccountId, change: impl FnOnce(&mut V) -> T) -> T
    where
        V: Default,
    {
        self.write(id, |row| change(row.get_or_insert_default()))
    }

    /// A row that neither was nor comes to be doesn't count as written.
    fn write<T>(&mut self, id: AccountId, change: impl FnOnce(&mut Option<V>) -> T) -> T {
        let counted = |row: &mut Option<V>| {
            self.len -= usize::from(row.is_some());
            let result = change(row);
            self.len += usize::from(row.is_some());
            result
        };
        match self.written.entry(id) {
            btree_map::Entry::Occupied(row) => counted(row.into_mut()),
            btree_map::Entry::Vacant(place) => {
                let old = self.shards.get(&id);
                let mut row = old.cloned();
                let result = counted(&mut row);
                if old.is_some() || row.is_some() {
                    place.insert(row);
                }
                result
            }
        }
    }
}

impl<V: Clone> Shards<V> {
    fn get(&self, id: &AccountId) -> Option<&V> {
        self.0[shard_of(id)].iter().rev().find_map(|layer| layer.get(id))?.as_ref()
    }

    /// Adds sorted rows as a shard's newest layer, merged with those that aren't several times larger.
    fn push(&mut self, shard: usize, rows: Vec<(AccountId, Option<V>)>) {
        // It varies, so that the shards don't all merge their largest layers in one block.
        let times_larger = 6 + shard / 2;
        let (layers, mut newer) = (&mut self.0[shard], Layer::from(rows));
        while let Some(older) = layers.pop_if(|older| older.len() < times_larger * newer.len()) {
            let mut rows = Vec::with_capacity(older.len() + newer.len());
            // A removal is kept for as long as an older layer may have the row.
            overlay(older.after(None), newer.after(None))
                .filter(|(_, value)| value.is_some() || !layers.is_empty())
                .for_each(|(id, value)| rows.push((*id, value.clone())));
            newer = rows.into();
        }
        layers.push(Arc::new(newer));
    }
}

/// Merges sorted rows. Where both have an id, the newer counts.
fn overlay<'a, V: 'a>(
    older: impl Iterator<Item = (&'a AccountId, &'a V)>,
    newer: impl Iterator<Item = (&'a AccountId, &'a V)>,
) -> impl Iterator<Item = (&'a AccountId, &'a V)> {
    older.merge_join_by(newer, |old, new| old.0.cmp(new.0)).map(|rows| rows.reduce(|_, new| new))
}

impl<V: Clone + Serialize + DeserializeOwned> Stored for AccountTable<V> {
    fn read(&self, key: &[u8]) -> Option<Blob> {
        self.get(&canonical(key)?).map(|value| codec::encode(value).into())
    }

    fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        let (id, value) = (codec::decode(key)?, codec::decode(value)?);
        if self.written.contains_key(&id) {
            self.insert(id, value);
            return Ok(());
        }
        let shards = Arc::make_mut(&mut self.shards);
        if let [only] = &mut shards.0[shard_of(&id)][..]
            && let Some(only) = Arc::get_mut(only).filter(|only| only.ends_before(&id))
        {
            self.len += 1;
            only.append(id, value);
        } else {
            self.len += usize::from(shards.get(&id).is_none());
            shards.push(shard_of(&id), vec![(id, Some(value))]);
        }
        Ok(())
    }

    fn is_best_restored_in_order(&self) -> bool {
        true
    }

    fn entries_after(&self, prefix: u8, key: Option<&[u8]>) -> Result<Entries<'_>, DecodeError> {
        let rows = self.after(key.map(codec::decode).transpose()?);
        Ok(Box::new(rows.map(move |(id, value)| Entry::of(prefix, id, value))))
    }

    fn row_count(&self) -> usize {
        self.len()
    }

    fn encode_all(&self, prefix: u8, take: &mut dyn FnMut(&Writes)) {
        Writes::in_batches(prefix, self.iter(), take);
    }

    fn take_writes(&mut self, prefix: u8, writes: &mut Writes) {
        self.written.iter().for_each(|(id, value)| writes.push(&(prefix, id), value.as_ref()));
        self.forget_writes();
    }

    fn forget_writes(&mut self) {
        let written = std::mem::take(&mut self.written);
        for (shard, rows) in &written.into_iter().chunk_by(|(id, _)| shard_of(id)) {
            Arc::make_mut(&mut self.shards).push(shard, rows.collect());
        }
    }
}

#[cfg(test)]
mod tests;
