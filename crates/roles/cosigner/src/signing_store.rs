//! What a signer saves before it signs, so as to stay safe if Quay is captured.

use bitcoin::OutPoint;
use params::KeelHeight;
use quay_state::{State, bridge::SweepPlan};
use signing::SigningBatchId;

use crate::Refusal;

/// A signer's own disk, which no word of Quay's can change.
pub trait SigningStore: Send + Sync + 'static {
    /// Records that `graph` is the only one that may be signed for the lot at `lot`. It refuses if
    /// another is recorded. The lot's Sweep is in no Keelchain block up to `unmined_at`.
    fn keep_to_one_graph(
        &self,
        lot: OutPoint,
        graph: SigningBatchId,
        unmined_at: KeelHeight,
    ) -> Result<(), Refusal>;

    /// Saves the graphs of a plan's new lots, or refuses.
    fn keep_graphs(&self, state: &State, plan: &SweepPlan) -> Result<(), Refusal>;

    /// Whether `plan` is in a state that this node has checked, back to its first, and still trusts.
    fn has_checked(&self, plan: &SweepPlan) -> bool;
}
