//! The state of one game.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use bitcoin::{Amount, OutPoint, Txid};
use crew::{Crew, Running, Watch};
use fastrand::Rng;
use quay_state::{State, bridge::View};
use simulation::Coverage;
use testkit::world::World;
use tx_graph::{Claimant, OperatorId};

use crate::{hoard::Hoard, rules::Rules};

pub(crate) struct Game {
    pub(crate) rules: Rules,
    pub(crate) dice: Rng,
    pub(crate) crew: Crew,
    pub(crate) watch: Watch,
    pub(crate) hoard: Hoard,
    pub(crate) books: Books,
    pub(crate) coverage: Coverage,
    /// The side of a fork that isn't being played.
    pub(crate) other_side: Option<Side>,
    /// Each lot and claimant whose spends have been signed, and whether it was released by then.
    pub(crate) harvested: HashSet<(OutPoint, Claimant, bool)>,
    /// The tip's height at the last reorg.
    pub(crate) reorged_at: u32,
    /// The adversary's blocks since the last honest one.
    pub(crate) own_blocks: u32,
    /// Whether Quay falls behind whenever the adversary mines a run of empty blocks.
    pub(crate) is_quay_overloaded: bool,
    pub(crate) tastes: BTreeMap<&'static str, u8>,
}

impl Game {
    pub(crate) fn world(&self) -> &World {
        &self.crew.world
    }

    pub(crate) fn pick<T>(&mut self, all: impl IntoIterator<Item = T>) -> Option<T> {
        let mut all = Vec::from_iter(all);
        (!all.is_empty()).then(|| all.swap_remove(self.dice.usize(..all.len())))
    }

    /// Counts a path, and shows it in the trace.
    pub(crate) fn note(&mut self, path: &'static str, details: impl std::fmt::Debug) {
        tracing::info!("{path}: {details:?}");
        self.coverage.reach(path);
    }
}

#[derive(Default)]
pub(crate) struct Books {
    pub(crate) honest_claims: BTreeSet<Txid>,
    pub(crate) earned: BTreeMap<OperatorId, Amount>,
    pub(crate) repaid: BTreeMap<OperatorId, Amount>,
    /// The bonds and credit that cheats have thrown away.
    pub(crate) abandoned: Amount,
}

/// A side of the fork, and those who follow it.
pub(crate) struct Side {
    pub(crate) state: State,
    pub(crate) view: View,
    pub(crate) operators: BTreeMap<u16, Running>,
    pub(crate) watch: Watch,
}
