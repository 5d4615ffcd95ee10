//! A table with a row for each of millions of accounts.
//!
//! Accounts are written at random, so a tree that is shared between states copies a cold path for
//! each. Here a block adds its rows as one sorted layer, which never changes, and layers are merged
//! as they pile up. See `journal/accounts-in-layers.md`.

mod layer;
mod shard;

use std::{
    collections::{HashMap, hash_map},
    sync::{Arc, Weak},
};

use itertools::{EitherOrBoth, Itertools};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Account, AccountId, Blob, Entry, LayerName, ShardLoader, StoredLayer, Subtrie, Writes,
    codec::{self, DecodeError},
    subtrie::start_of,
    table::{Entries, Stored, canonical, check_held},
    wallet_rows::{Layered, WalletTable},
};
use layer::{Layer, Place, Row, SHARDS, path_of, shard_of, within_shard};
use shard::Shard;

/// A map by account, shared between a state and its forks. Only this crate can change its rows. They
/// are in the order of their paths in the Merkle trie, which depend on the table's `PREFIX`.
#[derive(Clone)]
pub struct AccountTable<V, const PREFIX: u8> {
    /// The rows that were written, each after its [`Place::start`], and with `None` for a removal. Each
    /// block ends by emptying it, so a clone has nothing to copy.
    written: HashMap<AccountId, (u64, Option<V>)>,
    shards: Arc<Shards<V, PREFIX>>,
    len: usize,
    /// Whether this is a light state's, which holds no account table.
    is_absent: bool,
}

/// The shards, and the large layer that was last merged into a new one: see [`Shard::push`].
#[derive(Clone)]
struct Shards<V, const PREFIX: u8>([Shard<V, PREFIX>; SHARDS], Weak<Layer<V>>);

impl<V, const PREFIX: u8> Default for AccountTable<V, PREFIX> {
    fn default() -> Self {
        let shards = Arc::new(Shards(std::array::from_fn(|_| Shard(Vec::new())), Weak::new()));
        Self { written: HashMap::new(), shards, len: 0, is_absent: false }
    }
}

impl<V: Clone, const PREFIX: u8> AccountTable<V, PREFIX> {
    pub(crate) const PREFIX: u8 = PREFIX;

    /// The value under `id`.
    pub fn get(&self, id: &AccountId) -> Option<&V> {
        if self.is_empty() {
            return None;
        }
        self.written.get(id).map_or_else(|| self.shards.get(id), |(_, row)| row.as_ref())
    }

    /// Reads the memory that holds these rows, so that their cache misses overlap. Lookups that are
    /// made one by one wait for each in turn.
    pub(crate) fn prefetch(&self, ids: impl Iterator<Item = AccountId>) {
        let starts = Vec::from_iter(ids.map(|id| Place::of(PREFIX, id).start));
        let nearby = Vec::from_iter(starts.iter().flat_map(|&start| {
            let layers = self.shards.0[shard_of(start)].0.iter();
            layers.map(move |layer| layer.around(&(start..=start)))
        }));
        touch(nearby.into_iter());
    }

    /// Whether `id` has a value.
    pub fn contains(&self, id: &AccountId) -> bool {
        self.get(id).is_some()
    }

    /// The number of rows.
    pub fn len(&self) -> usize {
        check_held::<V>(self.is_absent);
        self.len
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// All rows, in an order that all replicas share.
    pub fn iter(&self) -> impl Iterator<Item = (&AccountId, &V)> {
        check_held::<V>(self.is_absent);
        let settled = self.shards.0.iter().flat_map(|shard| shard::newest_rows(&shard.0));
        let written = self.written.iter().map(|(id, (start, row))| (*start, (id, row)));
        let written = written.sorted_by_key(|(start, (id, _))| (*start, **id));
        (settled.map(|(place, value)| (place.start, (&place.id, value))))
            .merge_join_by(written, |old, new| (old.0, old.1.0).cmp(&(new.0, new.1.0)))
            .map(|rows| rows.reduce(|_, new| new))
            .filter_map(|(_, (id, value))| Some((id, value.as_ref()?)))
    }

    /// The rows in `subtrie` as the last block left them, in an order that all replicas share.
    pub(crate) fn settled_under(&self, subtrie: Subtrie) -> impl Iterator<Item = (&AccountId, &V)> {
        self.shards.under(&[subtrie]).map(|(place, value)| (&place.id, value))
    }

    /// Each id whose value differs in `earlier`, in order, with its old value and its new. Layers that
    /// the two tables share are skipped.
    pub fn changes_since<'a>(
        &'a self,
        earlier: &'a Self,
    ) -> impl Iterator<Item = (&'a AccountId, Option<&'a V>, Option<&'a V>)>
    where
        V: PartialEq,
    {
        check_held::<V>(self.is_absent || earlier.is_absent);
        let shards = self.shards.0.iter().zip(&earlier.shards.0);
        let unshared = shards.flat_map(|(Shard(new), Shard(old))| {
            let shared = new.iter().zip(old).take_while(|(new, old)| Arc::ptr_eq(new, old)).count();
            let [new, old] = [new, old].map(|layers| shard::newest_rows(&layers[shared..]));
            let pairs = new.merge_join_by(old, |new, old| new.0.cmp(&old.0));
            pairs.filter(|pair| !matches!(pair, EitherOrBoth::Both(new, old) if new.1 == old.1))
        });
        let ids = unshared.map(|pair| &pair.reduce(|new, _| new).0.id);
        let ids = ids.chain(self.written.keys()).chain(earlier.written.keys()).sorted().dedup();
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
            hash_map::Entry::Occupied(row) => counted(&mut row.into_mut().1),
            hash_map::Entry::Vacant(vacant) => {
                let place = Place::of(PREFIX, id);
                let old = self.shards.at(&place);
                let mut row = old.cloned();
                let result = counted(&mut row);
                if old.is_some() || row.is_some() {
                    vacant.insert((place.start, row));
                }
                result
            }
        }
    }

    /// Takes the rows that were written, in order.
    fn take_written(&mut self) -> Vec<Row<V>> {
        let written = std::mem::take(&mut self.written).into_iter();
        let mut rows = Vec::from_iter(written.map(|(id, (start, row))| (Place { start, id }, row)));
        rows.sort_unstable_by_key(|row| row.0);
        rows
    }
}

/// Reads every row before any is tested, which lets their cache misses overlap.
fn touch<'a, V: 'a>(runs: impl Iterator<Item = &'a [Row<V>]>) {
    std::hint::black_box(runs.flatten().fold(0, |all, row| all ^ row.0.start));
}

impl<const PREFIX: u8> AccountTable<Account, PREFIX> {
    /// The sum of all balances. It is counted from the rows, but only once for each layer.
    pub(crate) fn total_units(&self) -> u128 {
        check_held::<Account>(self.is_absent);
        let units = |account: &Account| account.balance.to_sat();
        let settled = self.shards.0.iter().flat_map(|shard| {
            let layers = shard.0.iter().enumerate();
            layers.map(|(level, layer)| *layer.net_units.get_or_init(|| shard.net(level, units)))
        });
        let of = |account: Option<&Account>| i128::from(account.map_or(0, units));
        let written =
            self.written.iter().map(|(id, (_, new))| of(new.as_ref()) - of(self.shards.get(id)));
        settled.chain(written).sum::<i128>().unsigned_abs()
    }
}

impl<V: Clone, const PREFIX: u8> Shards<V, PREFIX> {
    fn get(&self, id: &AccountId) -> Option<&V> {
        self.at(&Place::of(PREFIX, *id))
    }

    fn at(&self, place: &Place) -> Option<&V> {
        self.0[shard_of(place.start)].get(place)
    }

    /// Adds sorted rows as the newest.
    fn push(self: &mut Arc<Self>, rows: impl IntoIterator<Item = Row<V>>) {
        for (shard, rows) in &rows.into_iter().chunk_by(|(place, _)| shard_of(place.start)) {
            let Self(shards, replaced) = Arc::make_mut(self);
            shards[shard].push(shard, rows.collect(), replaced);
        }
    }

    /// The rows in `subtries`, which are in order and apart.
    fn under(
        &self,
        subtries: &[Subtrie],
    ) -> impl Iterator<Item = (&Place, &V)> + use<'_, V, PREFIX> {
        let mut nearby = Vec::new();
        for subtrie in subtries {
            let starts = subtrie.starts();
            for shard in shard_of(*starts.start())..=shard_of(*starts.end()) {
                let (starts, layers) = (within_shard(starts.clone(), shard), &self.0[shard].0);
                nearby.extend(layers.iter().rev().map(|layer| (subtrie, layer.around(&starts))));
            }
        }
        touch(nearby.iter().map(|(_, rows)| *rows));
        let mut found = Vec::new();
        for layers in nearby.chunk_by(|one, next| std::ptr::eq(one.0, next.0)) {
            let (subtrie, first) = (layers[0].0, found.len());
            let (starts, is_deep) = (subtrie.starts(), subtrie.depth() > u64::BITS as usize);
            found.extend(layers.iter().flat_map(|(_, rows)| *rows).filter(|(place, _)| {
                starts.contains(&place.start)
                    && (!is_deep || subtrie.paths().contains(&path_of(PREFIX, &place.id)))
            }));
            found[first..].sort_by(|one: &&Row<V>, other| Place::cmp(&one.0, &other.0));
        }
        found.dedup_by(|older, newer| older.0 == newer.0);
        found.into_iter().filter_map(|(place, value)| Some((place, value.as_ref()?)))
    }
}

/// What an account table's values are.
trait Value: Clone + PartialEq + Serialize + DeserializeOwned + Send + Sync + 'static {}

impl<V: Clone + PartialEq + Serialize + DeserializeOwned + Send + Sync + 'static> Value for V {}

impl<V: Value, const PREFIX: u8> WalletTable for Shards<V, PREFIX> {
    fn encode_under(&self, subtries: &[Subtrie], skipped: &[[u8; 32]], rows: &mut Writes) {
        for (place, value) in self.under(subtries) {
            if skipped.binary_search_by_key(&place.start, start_of).is_err()
                || skipped.binary_search(&path_of(PREFIX, &place.id)).is_err()
            {
                rows.push(&(PREFIX, place.id), Some(value));
            }
        }
    }

    fn layers(&self) -> Vec<(LayerName, &dyn StoredLayer)> {
        Vec::from_iter((0..).zip(&self.0).flat_map(|(shard, Shard(layers))| {
            (0..).zip(layers).map(move |(level, layer)| ([PREFIX, shard, level], &**layer as _))
        }))
    }
}

impl<V: Value, const PREFIX: u8> Layered for AccountTable<V, PREFIX> {
    fn settled(&self) -> Arc<dyn WalletTable> {
        let mut table = self.clone();
        table.forget_writes();
        table.shards
    }

    fn loaders(&mut self) -> Vec<ShardLoader<'_>> {
        *self = Self::default();
        let shards = (0..).zip(&mut Arc::make_mut(&mut self.shards).0);
        shards.map(|(number, shard)| ([PREFIX, number], shard as _)).collect()
    }

    fn recount(&mut self) {
        let shards = self.shards.0.iter();
        let nets = shards.flat_map(|shard| (0..shard.0.len()).map(|level| shard.net(level, |_| 1)));
        self.len = nets.sum::<i128>() as usize;
    }

    /// It writes only the rows that differ, so the rest stay shared with the table's clones.
    fn restore_under(
        &mut self,
        subtrie: Subtrie,
        rows: &[(&[u8], &[u8])],
    ) -> Result<(), DecodeError> {
        self.forget_writes();
        let mut new = Vec::new();
        for (key, value) in rows {
            if let Some(id) = key.strip_prefix(&[PREFIX]) {
                new.push((Place::of(PREFIX, codec::decode(id)?), codec::decode::<V>(value)?));
            }
        }
        new.sort_by_key(|(place, _)| *place);
        new.dedup_by_key(|(place, _)| *place);
        self.len += new.len();
        let old = self.shards.under(&[subtrie]).inspect(|_| self.len -= 1);
        let pairs = old.merge_join_by(new, |old, new| old.0.cmp(&new.0));
        let changes = Vec::from_iter(pairs.filter_map(|pair| match pair {
            EitherOrBoth::Both((_, old), (_, new)) if *old == new => None,
            EitherOrBoth::Both(_, (place, new)) | EitherOrBoth::Right((place, new)) => {
                Some((place, Some(new)))
            }
            EitherOrBoth::Left((place, _)) => Some((*place, None)),
        }));
        self.shards.push(changes);
        Ok(())
    }
}

impl<V: Value, const PREFIX: u8> Stored for AccountTable<V, PREFIX> {
    fn read(&self, key: &[u8]) -> Option<Blob> {
        self.get(&canonical(key)?).map(|value| codec::encode(value).into())
    }

    fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        let (id, value) = (codec::decode(key)?, codec::decode(value)?);
        if self.written.contains_key(&id) {
            self.insert(id, value);
            return Ok(());
        }
        let place = Place::of(PREFIX, id);
        let shard = &mut Arc::make_mut(&mut self.shards).0[shard_of(place.start)];
        if let [only] = &mut shard.0[..]
            && only.rows().last().is_none_or(|(last, _)| *last < place)
            && let Some(only) = Arc::get_mut(only)
        {
            self.len += 1;
            only.extend(|rows| rows.push((place, Some(value))));
        } else {
            self.len += usize::from(shard.get(&place).is_none());
            self.shards.push([(place, Some(value))]);
        }
        Ok(())
    }

    fn erase(&mut self, key: &[u8]) -> Result<(), DecodeError> {
        self.remove(&codec::decode(key)?);
        self.forget_writes();
        Ok(())
    }

    fn is_absent(&self) -> bool {
        self.is_absent
    }

    fn set_absent(&mut self, is_absent: bool) {
        if self.is_absent != is_absent {
            *self = Self { is_absent, ..Self::default() };
        }
    }

    fn entries(&self, prefix: u8) -> Entries<'_> {
        Box::new(self.iter().map(move |(id, value)| Entry::of(prefix, id, value)))
    }

    fn row_count(&self) -> usize {
        self.len()
    }

    fn encode_all(&self, prefix: u8, take: &mut dyn FnMut(&Writes)) {
        Writes::in_batches(prefix, self.iter(), take);
    }

    fn take_writes(&mut self, prefix: u8, writes: &mut Writes) {
        let rows = self.take_written();
        rows.iter().for_each(|(place, value)| writes.push(&(prefix, place.id), value.as_ref()));
        self.shards.push(rows);
    }

    fn forget_writes(&mut self) {
        let rows = self.take_written();
        self.shards.push(rows);
    }
}

#[cfg(test)]
mod tests;
