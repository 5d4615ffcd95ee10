//! The layers that hold one range of a table's paths.

use std::sync::{Arc, Weak};

use itertools::Itertools;
use serde::de::DeserializeOwned;

use super::layer::{Layer, Place, Row};
use crate::{
    LayerLoader,
    codec::{self, DecodeError},
};

/// A shard's share of a million rows. Tests' small tables have layers on both sides of it.
const LARGE_ROWS: usize = if cfg!(test) { 8 } else { 65_536 };

/// From the oldest layer, which is usually the largest.
#[derive(Clone)]
pub(super) struct Shard<V, const PREFIX: u8>(pub(super) Vec<Arc<Layer<V>>>);

fn find<'a, V>(layers: &'a [Arc<Layer<V>>], place: &Place) -> Option<&'a V> {
    layers.iter().rev().find_map(|layer| layer.get(place))?.as_ref()
}

/// The newest row that `layers` have in each place, in order.
pub(super) fn newest_rows<V>(layers: &[Arc<Layer<V>>]) -> impl Iterator<Item = &Row<V>> {
    let none: Box<dyn Iterator<Item = &Row<V>>> = Box::new(std::iter::empty());
    layers.iter().rfold(none, |newer, older| {
        let both = older.rows().iter().merge_join_by(newer, |old, new| old.0.cmp(&new.0));
        Box::new(both.map(|rows| rows.reduce(|_, new| new)))
    })
}

impl<V: Clone, const PREFIX: u8> Shard<V, PREFIX> {
    pub(super) fn get(&self, place: &Place) -> Option<&V> {
        find(&self.0, place)
    }

    /// Adds sorted rows as the newest layer, merged with those that aren't several times larger.
    ///
    /// A merge copies the older layer, and a checkpoint, a download or a sync may still hold that. So a
    /// large bottom layer waits until the last one that was `replaced` in its table has been freed.
    pub(super) fn push(
        &mut self,
        number: usize,
        mut rows: Vec<Row<V>>,
        replaced: &mut Weak<Layer<V>>,
    ) {
        // It varies, so that the shards don't all merge their largest layers in one block.
        let times_larger = 6 + number / 2;
        while let Some(older) = self.0.pop_if(|older| older.len() < times_larger * rows.len()) {
            if self.0.is_empty() && older.len() >= LARGE_ROWS {
                if replaced.strong_count() > 0 {
                    self.0.push(older);
                    break;
                }
                *replaced = Arc::downgrade(&older);
            }
            // A removal is kept for as long as an older layer may have the row.
            rows = merge(older.rows(), rows, !self.0.is_empty());
        }
        self.0.push(Arc::new(rows.into()));
    }

    /// What the layer at `level` adds to the sum of `measure` over all values.
    pub(super) fn net(&self, level: usize, measure: impl Fn(&V) -> u64) -> i128 {
        let of = |value: Option<&V>| i128::from(value.map_or(0, &measure));
        let rows = self.0[level].rows().iter();
        rows.map(|(place, new)| of(new.as_ref()) - of(find(&self.0[..level], place))).sum()
    }
}

fn merge<V: Clone>(mut older: &[Row<V>], newer: Vec<Row<V>>, keeps_removals: bool) -> Vec<Row<V>> {
    let mut rows = Vec::with_capacity(older.len() + newer.len());
    for row in newer {
        let before = older.iter().position(|old| old.0 >= row.0).unwrap_or(older.len());
        rows.extend_from_slice(&older[..before]);
        let is_replaced = older.get(before).is_some_and(|old| old.0 == row.0);
        older = &older[before + usize::from(is_replaced)..];
        if keeps_removals || row.1.is_some() {
            rows.push(row);
        }
    }
    rows.extend_from_slice(older);
    rows
}

impl<V: DeserializeOwned + Send + Sync, const PREFIX: u8> LayerLoader for Shard<V, PREFIX> {
    fn load(&mut self, level: u8, part: &[u8]) -> Result<(), DecodeError> {
        let (count, mut rest) = codec::decode_prefix(part)?;
        if self.0.len() <= level.into() {
            self.0.push(Arc::new(Vec::with_capacity(count).into()));
        }
        let layer = self.0.last_mut().and_then(Arc::get_mut).expect("a loader has its own layers");
        layer.extend(|rows| {
            while !rest.is_empty() {
                let (id, value);
                ((id, value), rest) = codec::decode_prefix(rest)?;
                rows.push((Place::of(PREFIX, id), value));
            }
            Ok::<_, DecodeError>(())
        })?;
        // Here it is made beside the other shards', and not by the first read.
        if layer.len() == count {
            layer.directory();
        }
        Ok(())
    }
}
