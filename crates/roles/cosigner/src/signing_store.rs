//! What a signer saves before it signs, so as to stay safe if Quay is captured.

use bitcoin::OutPoint;
use params::KeelHeight;
use quay_state::State;
use quay_state::bridge::{LotId, SweepPlan};
use serde::{Deserialize, Serialize};
use signing::SigningBatchId;

use crate::Refusal;

/// A graph that a signer is about to sign.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedGraph {
    /// The lot's number.
    pub lot: LotId,
    /// Where the lot will be on Keelchain.
    pub outpoint: OutPoint,
    /// An input of the lot's Sweep. Once another spend of it is buried, the lot can never exist.
    pub deposit: OutPoint,
    /// The name of the graph's messages.
    pub batch: SigningBatchId,
}

/// A signer's own disk, which no word of Quay's can change.
pub trait SigningStore: Send + Sync + 'static {
    /// Records that `graph` is the only one that may be signed for its lot. It refuses if
    /// another is recorded. The lot's Sweep is in no Keelchain block up to `unmined_at`.
    fn keep_to_one_graph(&self, graph: SignedGraph, unmined_at: KeelHeight) -> Result<(), Refusal>;

    /// Saves the graphs of a plan's new lots, or refuses.
    fn keep_graphs(&self, state: &State, plan: &SweepPlan) -> Result<(), Refusal>;

    /// Whether `plan` is in a state that this node has checked, back to its first, and still trusts.
    fn has_checked(&self, plan: &SweepPlan) -> bool;
}
