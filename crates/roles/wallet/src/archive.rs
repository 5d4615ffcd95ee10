//! Looking up finished deposits and withdrawals, which have left Quay's state, in the archive.
//! Indexers are asked first, and then operators. The wallet does without them when none answers.

use params::KeelHeight;
use quay_client::{Found, Lookup};
use quay_state::AccountId;
use quay_state::bridge::{CrossingId, Cursor, Finished};

use crate::Bridge;

/// A list of up to this many is read to its end, however few are wanted, since only that proves it whole.
pub(crate) const CHECKED_MAX: u64 = 1_000;

impl Bridge {
    /// A finished crossing, if an indexer or an operator proves it.
    pub async fn finished(&self, id: CrossingId) -> Option<Finished> {
        for keepers in self.indexers.iter() {
            let Some(client) = keepers.client(&self.quay) else { continue };
            let found = client.look_up(id, self.quay.floor()).await;
            if let Some(Lookup::Proven(crossing)) = keepers.note(found.ok()) {
                return Some(*crossing);
            }
        }
        None
    }

    /// At least `wanted` of an account's finished crossings of the kind of `from`, if it has so many,
    /// newest first. They are whole if they and Quay's state lack none. `None` if nobody answers.
    pub async fn finished_of(
        &self,
        account: AccountId,
        from: Cursor,
        wanted: usize,
    ) -> Option<Found> {
        // A crossing that ended after Quay had seen this block is still in the state.
        let tip = self.seen_by_quay().await.ok()?.tip.height;
        let since = KeelHeight((tip.0 + 1).saturating_sub(self.settings().finished_blocks));
        let mut longest = None::<Found>;
        for keepers in self.indexers.iter() {
            let Some(client) = keepers.client(&self.quay) else { continue };
            let found = client.finished_of((account, from), (wanted, CHECKED_MAX), since).await;
            let Some(found) = keepers.note(found.ok()) else { continue };
            let is_too_long_to_check = found.total > CHECKED_MAX && found.crossings.len() >= wanted;
            if found.is_whole || is_too_long_to_check {
                return Some(found);
            }
            if longest.as_ref().is_none_or(|other| other.crossings.len() < found.crossings.len()) {
                longest = Some(found);
            }
        }
        longest
    }
}
