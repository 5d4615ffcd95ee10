//! Hashing the changed nodes of a trie in rounds, from the leaves up.
//!
//! One SHA-256 keeps a processor waiting on its own steps. The nodes of a round don't depend on
//! each other, so a library can hash up to sixteen of them side by side.

use nomt_core::{
    hasher::{set_msb, unset_msb},
    trie::TERMINATOR,
};

use super::{
    arena::Branch,
    rows::{Hash, Row, hash_each, split},
};

/// The place of a hash among those of a [`Hashing`]. It may not have been worked out yet.
#[derive(Clone, Copy)]
pub(super) struct Slot(u32);

impl Slot {
    /// The hash of an empty subtrie.
    pub(super) const EMPTY: Self = Self(0);
}

pub(super) struct Hashing {
    hashes: Vec<Hash>,
    /// For each hash, the first round that can use it.
    ready: Vec<u16>,
    /// The first is of leaves, and the rest of inner nodes.
    rounds: Vec<Vec<Job>>,
}

struct Job {
    inputs: [Slot; 2],
    output: Slot,
    /// The branch that keeps the inputs. A node inside a bucket has none.
    branch: Option<u32>,
}

impl Default for Hashing {
    fn default() -> Self {
        Self { hashes: vec![TERMINATOR], ready: vec![0], rounds: Vec::new() }
    }
}

impl Hashing {
    pub(super) fn known(&mut self, hash: Hash) -> Slot {
        self.hashes.push(hash);
        self.ready.push(0);
        Slot(self.hashes.len() as u32 - 1)
    }

    /// The hash of the subtrie at `depth` that holds these sorted rows.
    pub(super) fn of_rows(&mut self, rows: &[Row], depth: usize) -> Slot {
        match rows {
            [] => Slot::EMPTY,
            [row] => {
                let inputs = [self.known(row.path), self.known(row.value_hash)];
                self.add(0, inputs, None)
            }
            _ => {
                let [left, right] = split(rows, depth);
                let children = [self.of_rows(left, depth + 1), self.of_rows(right, depth + 1)];
                self.of_children(children, None)
            }
        }
    }

    pub(super) fn of_children(&mut self, children: [Slot; 2], branch: Option<u32>) -> Slot {
        let [left, right] = children.map(|Slot(at)| self.ready[at as usize]);
        self.add(left.max(right).max(1), children, branch)
    }

    fn add(&mut self, round: u16, inputs: [Slot; 2], branch: Option<u32>) -> Slot {
        let output = self.known(TERMINATOR);
        self.ready[output.0 as usize] = round + 1;
        let round = usize::from(round);
        if self.rounds.len() <= round {
            self.rounds.resize_with(round + 1, Vec::new);
        }
        self.rounds[round].push(Job { inputs, output, branch });
        output
    }

    /// Works out every hash, fills in the `branches`, and gives the hash in `wanted`. All slots are
    /// then void, and it can be used again.
    pub(super) fn finish(&mut self, branches: &mut [Branch], wanted: Slot) -> Hash {
        let mut pairs = Vec::new();
        for (round, jobs) in self.rounds.iter_mut().enumerate().filter(|(_, jobs)| !jobs.is_empty())
        {
            pairs.clear();
            pairs.extend(jobs.iter().map(|job| job.inputs.map(|at| self.hashes[at.0 as usize])));
            let hashes = hash_each(pairs.as_flattened().as_flattened().as_chunks::<64>().0);
            for ((job, pair), mut hash) in jobs.drain(..).zip(&pairs).zip(hashes) {
                if round == 0 {
                    set_msb(&mut hash)
                } else {
                    unset_msb(&mut hash)
                }
                self.hashes[job.output.0 as usize] = hash;
                if let Some(at) = job.branch {
                    branches[at as usize].hashes = *pair;
                }
            }
        }
        let hash = self.hashes[wanted.0 as usize];
        self.hashes.truncate(1);
        self.ready.truncate(1);
        hash
    }
}
