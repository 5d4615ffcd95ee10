//! Hashing the changed nodes of a trie in rounds, from the leaves up.
//!
//! One SHA-256 keeps a processor waiting on its own steps. The nodes of a round don't depend on
//! each other, so a library can hash up to sixteen of them side by side.

use nomt_core::{
    hasher::{set_msb, unset_msb},
    trie::TERMINATOR,
};

use super::rows::{Hash, Row, hash_nodes, split};

/// A subtrie's hash. One that is pending can be used only once, since it is written straight there.
pub(super) enum Slot {
    Known(Hash),
    Pending(Job),
}

impl Slot {
    /// The hash of an empty subtrie.
    pub(super) const EMPTY: Self = Self::Known(TERMINATOR);
}

/// A node that is to be hashed.
#[derive(Clone, Copy)]
pub(super) struct Job {
    round: u32,
    number: u32,
}

/// Where a job's hash goes: among the inputs of a later round, or if that is 0, among the results.
#[derive(Clone, Copy, Default)]
struct Output {
    round: u32,
    place: u32,
}

#[derive(Default)]
struct Round {
    inputs: Vec<[Hash; 2]>,
    outputs: Vec<Output>,
}

#[derive(Default)]
pub(super) struct Hashing {
    /// The first is of leaves, and the rest of inner nodes.
    rounds: Vec<Round>,
    results: Vec<Hash>,
}

impl Hashing {
    /// Forgets every job, and keeps the buffers.
    pub(super) fn clear(&mut self) {
        for round in &mut self.rounds {
            round.inputs.clear();
            round.outputs.clear();
        }
        self.results.clear();
    }

    /// The hash of the subtrie at `depth` that holds these sorted rows.
    pub(super) fn of_rows(&mut self, rows: &[Row], depth: usize) -> Slot {
        match rows {
            [] => Slot::EMPTY,
            [row] => self.of_leaf(row),
            _ => {
                let [left, right] = split(rows, depth);
                let (left, right) = (self.of_rows(left, depth + 1), self.of_rows(right, depth + 1));
                Slot::Pending(self.of_children(left, right))
            }
        }
    }

    pub(super) fn of_leaf(&mut self, row: &Row) -> Slot {
        Slot::Pending(self.add(0, [row.path, row.value_hash]))
    }

    #[inline(always)]
    pub(super) fn of_children(&mut self, left: Slot, right: Slot) -> Job {
        let start = |slot: &Slot| match slot {
            Slot::Known(hash) => (1, *hash),
            Slot::Pending(job) => (job.round + 1, TERMINATOR),
        };
        let ((left_round, left_hash), (right_round, right_hash)) = (start(&left), start(&right));
        let job = self.add(left_round.max(right_round), [left_hash, right_hash]);
        self.direct(left, Output { round: job.round, place: 2 * job.number });
        self.direct(right, Output { round: job.round, place: 2 * job.number + 1 });
        job
    }

    /// As [`Hashing::of_children`], where `child` replaces one of `hashes`.
    #[inline(always)]
    pub(super) fn above(&mut self, child: Job, side: usize, hashes: [Hash; 2]) -> Job {
        let job = self.add(child.round + 1, hashes);
        self.direct(
            Slot::Pending(child),
            Output { round: job.round, place: 2 * job.number + side as u32 },
        );
        job
    }

    /// Makes `slot` the next of the results of [`Hashing::run`].
    pub(super) fn want(&mut self, slot: Slot) {
        let place = self.results.len() as u32;
        self.results.push(if let Slot::Known(hash) = slot { hash } else { TERMINATOR });
        self.direct(slot, Output { round: 0, place });
    }

    fn direct(&mut self, slot: Slot, output: Output) {
        if let Slot::Pending(job) = slot {
            self.rounds[job.round as usize].outputs[job.number as usize] = output;
        }
    }

    #[inline(always)]
    fn add(&mut self, round: u32, inputs: [Hash; 2]) -> Job {
        if self.rounds.len() <= round as usize {
            self.rounds.resize_with(round as usize + 1, Round::default);
        }
        let jobs = &mut self.rounds[round as usize];
        jobs.inputs.push(inputs);
        jobs.outputs.push(Output::default());
        Job { round, number: jobs.inputs.len() as u32 - 1 }
    }

    /// Works out every hash, and gives those that were wanted.
    pub(super) fn run(&mut self) -> &[Hash] {
        for round in 0..self.rounds.len() {
            let ([.., jobs], later) = self.rounds.split_at_mut(round + 1) else { continue };
            if jobs.inputs.is_empty() {
                continue;
            }
            for (output, mut hash) in jobs.outputs.iter().zip(hash_nodes(&jobs.inputs)) {
                if round == 0 {
                    set_msb(&mut hash)
                } else {
                    unset_msb(&mut hash)
                }
                let places = match output.round as usize {
                    0 => &mut self.results,
                    next => later[next - round - 1].inputs.as_flattened_mut(),
                };
                places[output.place as usize] = hash;
            }
        }
        &self.results
    }

    /// The hashes of a node's children, once it has run.
    pub(super) fn inputs(&self, job: Job) -> [Hash; 2] {
        self.rounds[job.round as usize].inputs[job.number as usize]
    }
}
