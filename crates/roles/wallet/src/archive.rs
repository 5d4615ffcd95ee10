//! Looking up finished deposits and withdrawals, which have left Quay's state, in the indexers'
//! archive. The wallet does without them when no indexer answers.

use params::KeelHeight;
use quay_client::{Found, Lookup};
use quay_state::AccountId;
use quay_state::bridge::{CrossingId, Cursor, Finished};

use crate::Bridge;

/// A list of up to this many is read to its end, however few are wanted, since only that proves it whole.
pub(crate) const CHECKED_MAX: u64 = 1_000;

impl Bridge {
    /// A finished crossing, if an indexer proves it.
    pub async fn finished(&self, id: CrossingId) -> Option<Finished> {
        let found = self.indexers.client(&self.quay)?.look_up(id, self.quay.floor()).await;
        match self.indexers.note(found.ok())? {
            Lookup::Proven(crossing) => Some(*crossing),
            Lookup::Lacked | Lookup::Unknown(_) => None,
        }
    }

    /// At least `wanted` of an account's finished crossings of the kind of `from`, if it has so many,
    /// newest first. They are whole if they and Quay's state lack none. `None` if no indexer answers.
    pub async fn finished_of(
        &self,
        account: AccountId,
        from: Cursor,
        wanted: usize,
    ) -> Option<Found> {
        // A crossing that ended after Quay had seen this block is still in the state.
        let tip = self.seen_by_quay().await.ok()?.tip.height;
        let since = KeelHeight((tip.0 + 1).saturating_sub(self.settings().finished_blocks));
        let indexers = self.indexers.client(&self.quay)?;
        let found = indexers.finished_of((account, from), (wanted, CHECKED_MAX), since).await;
        self.indexers.note(found.ok())
    }
}
