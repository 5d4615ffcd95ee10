//! The rows that count stake outputs: unused, assigned and asked for.

use std::collections::{BTreeMap, VecDeque};

use bitcoin::Amount;
use params::KeelHeight;
use serde::{Deserialize, Serialize};
use tx_graph::Claimant;

use crate::bridge::TreeId;

/// One stake output.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StakeOutput {
    /// Its tree.
    pub tree: TreeId,
    /// Its place there.
    pub index: u32,
}

/// The part of a tree that no lot has yet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StakeStock {
    /// The next stake output to hand out.
    pub next: StakeOutput,
    /// How many are left, that one included.
    pub left: u32,
}

/// One lot's stake outputs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StakeAssignment {
    /// The size of the operators' stake outputs.
    pub size: Amount,
    /// Each claimant's, if it had one left.
    pub stake_outputs: BTreeMap<Claimant, StakeOutput>,
    /// How many lots of rival plans share them.
    pub(crate) lots: usize,
    /// The number of the stake target that counts them as given.
    pub(crate) target: u64,
}

/// What Quay has asked for, of one size of stake output.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StakeTargets {
    /// One for each recent Keelchain block, oldest first.
    pub(super) recent: VecDeque<StakeTarget>,
    /// The number of the last of those.
    pub(super) newest: u64,
    /// What each stake target asks for on top of the needs of waiting deposits. It follows the
    /// busiest recent period, so each burst that uses it up must be twice the last.
    pub(super) reserve: u64,
    /// When `reserve` last rose, or was halved.
    pub(super) reserve_since: KeelHeight,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StakeTarget {
    /// How many stake outputs each operator was asked to hold, before any was assigned in this
    /// Keelchain block.
    pub(super) asked: u64,
    /// How many lots took a stake output in this Keelchain block, and have not handed it back.
    pub(super) given: u64,
}

impl StakeTargets {
    /// Each stake target less the stake outputs assigned since it was set, newest first.
    pub(super) fn left(&self) -> impl Iterator<Item = u64> {
        self.recent.iter().rev().scan(0, |given, stake_target| {
            *given += stake_target.given;
            Some(stake_target.asked.saturating_sub(*given))
        })
    }
}
