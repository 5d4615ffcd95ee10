//! An ordered map for keys that come in rising order and mostly leave from the front.
//!
//! Every request passes through two of these under the pool's lock. A `BTreeMap` moves a node's
//! entries at each removal, and misses the cache at each level.

use std::collections::VecDeque;

/// So many gaps, and so much spare room, are never worth closing.
const SLACK: usize = 64;

pub(super) struct Line<T> {
    /// In rising order, one for each of `items`.
    keys: VecDeque<u64>,
    /// One that has left from the middle leaves a gap. At most about half are gaps, and never the first.
    items: VecDeque<Option<T>>,
    len: usize,
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        Self { keys: VecDeque::new(), items: VecDeque::new(), len: 0 }
    }
}

impl<T> Line<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn insert(&mut self, key: u64, item: T) {
        let is_last = self.keys.back().is_none_or(|last| *last < key);
        match if is_last { Err(self.keys.len()) } else { self.position(key) } {
            Ok(at) => self.len += usize::from(self.items[at].replace(item).is_none()),
            Err(at) => {
                self.keys.insert(at, key);
                self.items.insert(at, Some(item));
                self.len += 1;
            }
        }
    }

    pub fn get(&self, key: u64) -> Option<&T> {
        self.items[self.position(key).ok()?].as_ref()
    }

    pub fn get_mut(&mut self, key: u64) -> Option<&mut T> {
        let at = self.position(key).ok()?;
        self.items[at].as_mut()
    }

    pub fn remove(&mut self, key: u64) -> Option<T> {
        let at = self.position(key).ok()?;
        let item = self.items[at].take()?;
        self.len -= 1;
        while self.items.pop_front_if(|front| front.is_none()).is_some() {
            self.keys.pop_front();
        }
        if self.items.len() > 2 * self.len + SLACK {
            let mut items = self.items.iter();
            self.keys.retain(|_| items.next().is_some_and(Option::is_some));
            self.items.retain(Option::is_some);
        }
        if self.items.capacity() > 8 * (self.items.len() + SLACK) {
            self.keys.shrink_to(2 * self.keys.len());
            self.items.shrink_to(2 * self.items.len());
        }
        Some(item)
    }

    /// The entries from `key` on.
    pub fn starting_at(&self, key: u64) -> impl Iterator<Item = (u64, &T)> {
        let (Ok(at) | Err(at)) = self.position(key);
        let entries = self.keys.range(at..).zip(self.items.range(at..));
        entries.filter_map(|(key, item)| Some((*key, item.as_ref()?)))
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        self.starting_at(0)
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.items.iter().flatten()
    }

    fn position(&self, key: u64) -> Result<usize, usize> {
        if self.keys.front() == Some(&key) { Ok(0) } else { self.keys.binary_search(&key) }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_answers_as_a_btree_map_does_and_one_stuck_entry_holds_no_memory_behind_it() {
        let (mut line, mut map) = (Line::default(), BTreeMap::new());
        let mut random = fastrand::Rng::with_seed(0);
        for step in 0..20_000_u64 {
            let recent = step.saturating_sub(random.u64(0..100));
            for key in [step].into_iter().chain((step % 7 == 0).then_some(recent)) {
                line.insert(key, step);
                map.insert(key, step);
            }
            for key in [recent, step.saturating_sub(100)].into_iter().filter(|key| *key != 50) {
                assert_eq!(line.get(key), map.get(&key));
                assert_eq!(line.remove(key), map.remove(&key));
            }
            let from = random.u64(0..=step);
            assert!(line.starting_at(from).eq(map.range(from..).map(|(key, item)| (*key, item))));
            assert_eq!(line.len(), map.len());
            assert!(line.items.capacity() < 1_000);
        }
    }
}
