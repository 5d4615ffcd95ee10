//! The rows that count stake outputs: unused, assigned and asked for.

use std::collections::BTreeMap;

use bitcoin::Amount;
use params::KeelHeight;
use serde::{Deserialize, Serialize};
use tx_graph::{Claimant, OperatorId};

use crate::bridge::{SweepPlanId, TreeId};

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
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StakeAssignment {
    /// Each claimant's, if it had one left.
    pub stake_outputs: BTreeMap<Claimant, StakeOutput>,
    /// The rival plans that share them, each for one of its lots.
    pub(crate) plans: Vec<SweepPlanId>,
}

/// Which stake outputs new lots get.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StakeTerms {
    /// The value of each of an operator's.
    pub size: Amount,
    /// Quay's trees before this one were paid for before the bridge was upgraded.
    pub first_tree: TreeId,
}

/// Stake outputs that an operator has been asked to buy.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StakeShortage {
    /// When it was asked.
    pub(super) since: KeelHeight,
    /// How many of them it has yet to register.
    pub(super) lacking: u64,
}

/// What Quay still owes the operator that funded one transaction (a tree) of Quay's stake outputs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StakeDebt {
    /// Who fronted the tree.
    pub operator: OperatorId,
    /// What it paid for each stake output.
    pub price_each: Amount,
    /// What is owed for those that Quay has had a use for.
    pub due: Amount,
    /// What it paid for the others.
    pub not_yet_due: Amount,
}
