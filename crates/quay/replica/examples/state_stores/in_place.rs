//! A hash map and a trie that are changed in place, with an undo log for each unconfirmed block.
//!
//! This is the design at its best: the trie's top is an array with no pointers, which suits only
//! evenly spread paths, and there are no locks, no ordered ranges and no states older than the logs.

use std::{
    collections::{HashMap, VecDeque},
    mem::replace,
    path::Path,
};

use anyhow::{Context, Result};
use commonware_cryptography::{Hasher as _, Sha256};
use commonware_parallel::Sequential;
use nomt_core::{
    hasher::{set_msb, unset_msb},
    trie::{TERMINATOR, is_internal},
};
use quay_proof::{Hasher, Leaf, Proof};
use quay_state::{Account, AccountId, Digest, Writes, codec, keys};

use crate::{Proven, Rows, Store, UNCONFIRMED_BLOCKS};

type Hash = [u8; 32];
/// Leaves' paths and hashes, by path.
type Bucket = Vec<(Hash, Hash)>;

pub struct InPlace {
    accounts: HashMap<AccountId, Account>,
    /// The children of node `n` are `2n` and `2n + 1`. The second half are the buckets' hashes.
    nodes: Vec<Hash>,
    buckets: Vec<Bucket>,
    /// Oldest first.
    undo: VecDeque<Undo>,
}

/// What one block replaced. Each list is sorted.
#[derive(Default)]
struct Undo {
    accounts: Rows,
    /// A list for each level, from the buckets up.
    nodes: Vec<Vec<(usize, Hash)>>,
    buckets: Vec<(usize, Bucket)>,
}

impl InPlace {
    fn depth(&self) -> usize {
        self.buckets.len().ilog2() as usize
    }

    fn hash_writes(&mut self, writes: &[(AccountId, Account)], undo: &mut Undo) {
        let (mut stored, prefix) = (Writes::default(), keys::accounts(&writes[0].0).bytes()[0]);
        writes.iter().for_each(|(id, account)| stored.push(&(prefix, id), Some(account)));
        let paths = hash_each(stored.iter().map(|write| write.key));
        let values = hash_each(stored.iter().filter_map(|write| write.value));
        let pairs = Vec::from_iter(paths.iter().zip(values).map(|(path, value)| [*path, value]));
        let mut leaves = hash_each(pairs.iter().map(|pair| pair.as_flattened()));
        leaves.iter_mut().for_each(set_msb);
        let mut leaves = Bucket::from_iter(paths.into_iter().zip(leaves));
        leaves.sort_unstable_by_key(|leaf| Digest(leaf.0));

        let (depth, mut changed) = (self.depth(), Vec::new());
        for leaves in leaves.chunk_by(|a, b| bits(&a.0, depth) == bits(&b.0, depth)) {
            let at = bits(&leaves[0].0, depth);
            let bucket = &mut self.buckets[at];
            undo.buckets.push((at, bucket.clone()));
            for leaf in leaves {
                match bucket.binary_search_by_key(&Digest(leaf.0), |old| Digest(old.0)) {
                    Ok(place) => bucket[place] = *leaf,
                    Err(place) => {
                        bucket.reserve_exact(1);
                        bucket.insert(place, *leaf);
                    }
                }
            }
            changed.push(((1 << depth) + at, hash_bucket(bucket, depth)));
        }
        loop {
            let swap = |&(at, hash): &(usize, Hash)| (at, replace(&mut self.nodes[at], hash));
            undo.nodes.push(changed.iter().map(swap).collect());
            if changed[0].0 == 1 {
                return;
            }
            changed.dedup_by_key(|(at, _)| *at / 2);
            let pairs = self.nodes.as_chunks::<2>().0;
            let hashes = hash_each(changed.iter().map(|(at, _)| pairs[at / 2].as_flattened()));
            for (node, hash) in changed.iter_mut().zip(hashes) {
                *node = (node.0 / 2, parent(pairs[node.0 / 2], hash));
            }
        }
    }

    /// What the oldest undo log that has `key` says of it.
    fn undone<'a, K: Ord + 'a, V>(
        &'a self,
        list: impl Fn(&'a Undo) -> &'a [(K, V)],
        key: &K,
    ) -> Option<&'a V> {
        let find =
            |list: &'a [(K, V)]| Some(&list[list.binary_search_by(|it| it.0.cmp(key)).ok()?].1);
        self.undo.iter().map(list).find_map(find)
    }

    fn confirmed_node(&self, at: usize) -> Digest {
        let level = self.depth() - at.ilog2() as usize;
        Digest(*self.undone(|undo| &undo.nodes[level], &at).unwrap_or(&self.nodes[at]))
    }
}

impl Store for InPlace {
    fn open(_: &Path, state: impl Iterator<Item = Rows>) -> Result<Self> {
        let rows = Rows::from_iter(state.flatten());
        let width = (rows.len() / 3).next_power_of_two();
        let (nodes, buckets) = (vec![TERMINATOR; 2 * width], vec![Bucket::new(); width]);
        let mut store = Self { accounts: HashMap::new(), nodes, buckets, undo: VecDeque::new() };
        rows.chunks(500_000).for_each(|rows| store.hash_writes(rows, &mut Undo::default()));
        store.accounts.extend(rows);
        Ok(store)
    }

    fn execute(&mut self, writes: &Rows) -> Result<Digest> {
        let mut undo = Undo::default();
        for (id, account) in writes {
            let old = self.accounts.insert(*id, account.clone());
            undo.accounts.push((*id, old.context("no such account")?));
        }
        self.hash_writes(writes, &mut undo);
        self.undo.push_back(undo);
        if self.undo.len() > UNCONFIRMED_BLOCKS {
            self.undo.pop_front();
        }
        Ok(Digest(self.nodes[1]))
    }

    fn prove(&self, accounts: &[AccountId]) -> Result<(Digest, Vec<Proven>)> {
        let prove = |id| {
            let path = Leaf::path_of(keys::accounts(id).bytes()).0;
            let sibling =
                |depth: usize| self.confirmed_node(((1_usize << depth) + bits(&path, depth)) ^ 1);
            let mut siblings = Vec::from_iter((1..=self.depth()).map(sibling));
            let at = bits(&path, self.depth());
            let mut leaves =
                &self.undone(|undo| &undo.buckets, &at).unwrap_or(&self.buckets[at])[..];
            while leaves.len() > 1 {
                let depth = siblings.len();
                let (halves, side) = (split(leaves, depth), bits(&path, depth + 1) & 1);
                siblings.push(Digest(hash_bucket(halves[1 - side], depth + 1)));
                leaves = halves[side];
            }
            while siblings.pop_if(|last| last.0 == TERMINATOR).is_some() {}
            let account = self.undone(|undo| &undo.accounts, id).unwrap_or(&self.accounts[id]);
            (codec::encode(account), Proof { siblings, other: None })
        };
        Ok((self.confirmed_node(1), accounts.iter().map(prove).collect()))
    }
}

/// The first `count` bits of a path.
fn bits(path: &Hash, count: usize) -> usize {
    (u64::from_be_bytes(path.as_chunks().0[0]) >> (64 - count)) as usize
}

fn split(leaves: &[(Hash, Hash)], depth: usize) -> [&[(Hash, Hash)]; 2] {
    leaves.split_at(leaves.partition_point(|leaf| bits(&leaf.0, depth + 1) & 1 == 0)).into()
}

fn hash_bucket(leaves: &[(Hash, Hash)], depth: usize) -> Hash {
    match leaves {
        [] => TERMINATOR,
        [(_, hash)] => *hash,
        _ => {
            let pair = split(leaves, depth).map(|half| hash_bucket(half, depth + 1));
            parent(pair, Sha256::hash(&[pair.as_flattened()]).0)
        }
    }
}

/// The node above `pair`, given the pair's `hash`. A leaf with no sibling moves up.
fn parent(pair: [Hash; 2], mut hash: Hash) -> Hash {
    unset_msb(&mut hash);
    match pair {
        [TERMINATOR, only] | [only, TERMINATOR] if !is_internal::<Hasher>(&only) => only,
        _ => hash,
    }
}

fn hash_each<'a>(messages: impl Iterator<Item = &'a [u8]>) -> Vec<Hash> {
    Sha256::hash_many(&Vec::from_iter(messages), &Sequential).into_iter().map(|it| it.0).collect()
}
