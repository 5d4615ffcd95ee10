//! A state as encoded rows, which need not be in today's formats.

use std::collections::BTreeMap;

use quay_proof::Leaf;
use quay_state::{
    EntryError, Key, State,
    codec::{self, DecodeError},
    is_wallet_key,
};
use serde::{Serialize, de::DeserializeOwned};

/// Encoded values by stored key. A stored key is a table's prefix and then the encoded key.
///
/// The encoding is positional, so a tuple reads any struct with the same fields in the same order.
#[derive(Default)]
pub struct Rows(BTreeMap<Vec<u8>, Vec<u8>>);

impl<'a> FromIterator<(&'a [u8], &'a [u8])> for Rows {
    fn from_iter<I: IntoIterator<Item = (&'a [u8], &'a [u8])>>(rows: I) -> Self {
        Self(rows.into_iter().map(|(key, value)| (key.to_vec(), value.to_vec())).collect())
    }
}

impl Rows {
    /// One row of the table `prefix`.
    pub fn get<V: DeserializeOwned>(
        &self,
        prefix: u8,
        key: &impl Serialize,
    ) -> Result<Option<V>, DecodeError> {
        self.0.get(&codec::encode(&(prefix, key))).map(|value| codec::decode(value)).transpose()
    }

    /// Every row of the table `prefix`.
    pub fn table<K: DeserializeOwned + Ord, V: DeserializeOwned>(
        &self,
        prefix: u8,
    ) -> Result<BTreeMap<K, V>, DecodeError> {
        let rows = self.0.range(vec![prefix]..).take_while(|(key, _)| key[0] == prefix);
        rows.map(|(key, value)| Ok((codec::decode(&key[1..])?, codec::decode(value)?))).collect()
    }

    /// Sets one row of the table `prefix`.
    pub fn put(&mut self, prefix: u8, key: &impl Serialize, value: &impl Serialize) {
        self.0.insert(codec::encode(&(prefix, key)), codec::encode(value));
    }

    /// Sets one of today's rows, named by [`quay_state::keys`].
    pub fn insert<V: Serialize>(&mut self, key: &Key<V>, value: &V) {
        self.0.insert(key.bytes().to_vec(), codec::encode(value));
    }

    /// Removes one row of the table `prefix`.
    pub fn remove(&mut self, prefix: u8, key: &impl Serialize) {
        self.0.remove(&codec::encode(&(prefix, key)));
    }

    /// Removes the table `prefix`.
    pub fn clear(&mut self, prefix: u8) {
        self.0.retain(|key, _| key[0] != prefix);
    }

    /// Replaces each value in the table `prefix`.
    pub fn map<K: DeserializeOwned, Old: DeserializeOwned, New: Serialize>(
        &mut self,
        prefix: u8,
        mut new: impl FnMut(K, Old) -> New,
    ) -> Result<(), DecodeError> {
        self.map_bytes(prefix, |key, old| {
            Ok(codec::encode(&new(codec::decode(key)?, codec::decode(old)?)))
        })
    }

    /// As [`Rows::map`], on the encoded key and value. Adding a last field needs no old type this way.
    pub fn map_bytes(
        &mut self,
        prefix: u8,
        mut new: impl FnMut(&[u8], &[u8]) -> Result<Vec<u8>, DecodeError>,
    ) -> Result<(), DecodeError> {
        for (key, value) in self.0.range_mut(vec![prefix]..).take_while(|row| row.0[0] == prefix) {
            *value = new(&key[1..], value)?;
        }
        Ok(())
    }

    /// Every stored key and value.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
        self.0.iter().map(|(key, value)| (&key[..], &value[..]))
    }

    /// The state with these rows. It fails unless every row is in today's format.
    pub fn state(&self) -> Result<State, EntryError> {
        let (mut wallets, others): (Vec<_>, Vec<_>) =
            self.iter().partition(|(key, _)| is_wallet_key(key));
        // Account tables take rows fastest in the trie's order.
        wallets.sort_by_cached_key(|(key, _)| Leaf::path_of(key));
        let mut state = State::default();
        state.restore_more(wallets.into_iter().chain(others))?;
        Ok(state)
    }
}
