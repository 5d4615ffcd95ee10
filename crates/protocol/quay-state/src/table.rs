//! A typed map that clones in constant time and remembers what changed.

use std::{borrow::Borrow, marker::PhantomData, ops::RangeBounds, sync::Arc};

use imbl::{OrdMap, ordmap::DiffItem};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::Writes;
use crate::codec::{self, Blob, DecodeError};

/// One row of a table in its stored form.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The table's prefix, then the encoded key.
    pub key: Blob,
    /// The encoded value.
    pub value: Blob,
}

impl Entry {
    pub(crate) fn of(prefix: u8, key: &impl Serialize, value: &impl Serialize) -> Self {
        Self { key: stored_key(prefix, key), value: codec::encode(value).into() }
    }
}

/// Why stored bytes are not a row of any table.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EntryError {
    /// The key is empty, or starts with a byte that no table has.
    #[error("the key names no table")]
    UnknownTable,
    /// The key or the value doesn't have the table's type.
    #[error("the row doesn't fit its table: {0}")]
    Malformed(#[from] DecodeError),
}

/// Where a value of type `V` is kept, in the form that proofs use. Made by [`crate::keys`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Key<V> {
    bytes: Blob,
    value: PhantomData<fn() -> V>,
}

impl<V> Key<V> {
    pub(crate) fn new<K: Serialize>(prefix: u8, key: &K) -> Self {
        Self { bytes: stored_key(prefix, key), value: PhantomData }
    }

    /// The stored key.
    pub fn bytes(&self) -> &Blob {
        &self.bytes
    }
}

fn stored_key<K: Serialize>(prefix: u8, key: &K) -> Blob {
    codec::encode(&(prefix, key)).into()
}

/// The key that `bytes` encode. A padded spelling of a key is another key as far as a proof is concerned.
pub(crate) fn canonical<K: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<K> {
    codec::decode(bytes).ok().filter(|key| codec::encode(key) == bytes)
}

/// How a table's tree holds a value: in its node, or behind an [`Arc`].
///
/// A node has room for 16 rows and is often half empty, and the first write to a shared node clones
/// them all. So a table with many large rows takes less of both memory and time with the `Arc`.
pub trait Holder<V>: Clone + Borrow<V> + From<V> {
    /// The value, made this table's own.
    fn value_mut(&mut self) -> &mut V;

    /// The value alone.
    fn into_value(self) -> V;
}

impl<V: Clone> Holder<V> for V {
    fn value_mut(&mut self) -> &mut V {
        self
    }

    fn into_value(self) -> V {
        self
    }
}

impl<V: Clone> Holder<V> for Arc<V> {
    fn value_mut(&mut self) -> &mut V {
        Arc::make_mut(self)
    }

    fn into_value(self) -> V {
        Arc::unwrap_or_clone(self)
    }
}

/// An ordered map, shared between a state and its forks. Only this crate can change its rows.
#[derive(Clone)]
pub struct Table<K, V, S = V> {
    rows: OrdMap<K, S>,
    /// The keys that were written, with repeats. Each block ends by emptying it, so a clone has
    /// nothing to copy.
    changed: Vec<K>,
    /// Whether this is a table that a light state doesn't hold.
    is_absent: bool,
    value: PhantomData<fn() -> V>,
}

impl<K, V, S> Default for Table<K, V, S> {
    fn default() -> Self {
        Self { rows: OrdMap::new(), changed: Vec::new(), is_absent: false, value: PhantomData }
    }
}

impl<K: Ord + Clone, V: Clone, S: Holder<V>> Table<K, V, S> {
    fn rows(&self) -> &OrdMap<K, S> {
        check_held::<V>(self.is_absent);
        &self.rows
    }

    /// Whether it is a clone of `earlier` that nothing has written since. If not, the two may still
    /// have the same rows.
    pub(crate) fn is_clone_of(&self, earlier: &Self) -> bool {
        self.rows().ptr_eq(earlier.rows())
    }

    /// Whether the present block has written it.
    pub(crate) fn has_writes(&self) -> bool {
        !self.changed.is_empty()
    }

    /// The rows that the present block has written and not removed, with repeats.
    pub(crate) fn written(&self) -> impl Iterator<Item = &V> {
        self.changed.iter().filter_map(|key| self.rows.get(key)).map(S::borrow)
    }

    /// The value under `key`.
    pub fn get(&self, key: &K) -> Option<&V> {
        self.rows().get(key).inspect(count_visit).map(S::borrow)
    }

    /// Whether `key` has a value.
    pub fn contains(&self, key: &K) -> bool {
        self.rows().contains_key(key)
    }

    /// The number of rows.
    pub fn len(&self) -> usize {
        self.rows().len()
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.rows().is_empty()
    }

    /// All rows, in the order of their keys.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> {
        self.rows().iter().inspect(count_visit).map(|(key, held)| (key, held.borrow()))
    }

    /// The rows whose keys are in `range`, in order.
    pub fn range(&self, range: impl RangeBounds<K>) -> impl DoubleEndedIterator<Item = (&K, &V)> {
        self.rows().range(range).inspect(count_visit).map(|(key, held)| (key, held.borrow()))
    }

    /// Each key whose value differs in `earlier`, with its old value and its new. Rows that the two
    /// tables share are skipped in bulk.
    pub fn changes_since<'a>(
        &'a self,
        earlier: &'a Self,
    ) -> impl Iterator<Item = (&'a K, Option<&'a V>, Option<&'a V>)>
    where
        S: PartialEq,
    {
        earlier.rows().diff(self.rows()).inspect(count_visit).map(|change| match change {
            DiffItem::Add(key, new) => (key, None, Some(new.borrow())),
            DiffItem::Update { old, new } => (new.0, Some(old.1.borrow()), Some(new.1.borrow())),
            DiffItem::Remove(key, old) => (key, Some(old.borrow()), None),
        })
    }

    /// Sets the value under `key`, and returns the one it replaces.
    pub(crate) fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.changed.push(key.clone());
        self.rows.insert(key, value.into()).map(S::into_value)
    }

    /// Removes and returns the value under `key`.
    pub(crate) fn remove(&mut self, key: &K) -> Option<V> {
        let value = self.rows.remove(key)?.into_value();
        self.changed.push(key.clone());
        Some(value)
    }

    /// Changes the value under `key` in place, if there is one.
    pub(crate) fn update<T>(&mut self, key: &K, change: impl FnOnce(&mut V) -> T) -> Option<T> {
        let value = self.rows.get_mut(key)?.value_mut();
        self.changed.push(key.clone());
        Some(change(value))
    }

    /// Changes the value under `key` in place, starting from the default if there is none.
    pub(crate) fn upsert<T>(&mut self, key: K, change: impl FnOnce(&mut V) -> T) -> T
    where
        V: Default,
    {
        self.changed.push(key.clone());
        match self.rows.get_mut(&key) {
            Some(held) => change(held.value_mut()),
            None => change(self.rows.entry(key).or_insert_with(|| V::default().into()).value_mut()),
        }
    }
}

/// An empty answer would pass for the truth, so reading an absent table of `V` is a defect.
#[inline]
pub(crate) fn check_held<V>(is_absent: bool) {
    assert!(!is_absent, "a light state doesn't hold the table of {}", std::any::type_name::<V>());
}

thread_local! {
    pub(crate) static ROWS_VISITED: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

fn count_visit<Row>(_: &Row) {
    ROWS_VISITED.set(ROWS_VISITED.get() + 1);
}

/// A table seen as bytes. Keys going in have lost their prefix; keys coming out carry `prefix`.
pub(crate) trait Stored {
    fn read(&self, key: &[u8]) -> Option<Blob>;

    /// Adds a row without counting it as a change.
    fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError>;

    /// Removes a row without counting that as a change.
    fn erase(&mut self, key: &[u8]) -> Result<(), DecodeError>;

    fn is_absent(&self) -> bool;

    /// An absent table has no rows, and reading it panics.
    fn set_absent(&mut self, is_absent: bool);

    fn row_count(&self) -> usize;

    fn entries(&self, prefix: u8) -> Entries<'_>;

    fn encode_all(&self, prefix: u8, take: &mut dyn FnMut(&Writes));

    fn take_writes(&mut self, prefix: u8, writes: &mut Writes);

    fn forget_writes(&mut self);
}

pub(crate) type Entries<'a> = Box<dyn Iterator<Item = Entry> + 'a>;

impl<K, V, S: Holder<V>> Stored for Table<K, V, S>
where
    K: Ord + Clone + Serialize + DeserializeOwned,
    V: Clone + Serialize + DeserializeOwned,
{
    fn read(&self, key: &[u8]) -> Option<Blob> {
        self.get(&canonical(key)?).map(|value| codec::encode(value).into())
    }

    fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        self.rows.insert(codec::decode(key)?, codec::decode::<V>(value)?.into());
        Ok(())
    }

    fn erase(&mut self, key: &[u8]) -> Result<(), DecodeError> {
        self.rows.remove(&codec::decode::<K>(key)?);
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
        Box::new(self.iter().map(move |(key, value)| Entry::of(prefix, key, value)))
    }

    fn row_count(&self) -> usize {
        self.len()
    }

    fn encode_all(&self, prefix: u8, take: &mut dyn FnMut(&Writes)) {
        Writes::in_batches(prefix, self.iter(), take);
    }

    fn take_writes(&mut self, prefix: u8, writes: &mut Writes) {
        let mut changed = std::mem::take(&mut self.changed);
        changed.sort_unstable();
        changed.dedup();
        changed.iter().for_each(|key| writes.push(&(prefix, key), self.get(key)));
    }

    fn forget_writes(&mut self) {
        self.changed = Vec::new();
    }
}
