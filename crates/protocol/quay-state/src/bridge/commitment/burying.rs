//! A buried commitment moves its lane's baton on, whether or not Quay approved it.
//!
//! One that Quay didn't approve comes from blocks that were dropped, or from the other side of a fork.
//! It pays nobody and leaves the baton under the same seal, so Quay adopts that baton. Any other spend
//! that follows is a rogue seal as usual.

use bitcoin::{OutPoint, Txid};

use super::rows::next_baton;
use crate::OutputKey;
use crate::bridge::{ESCAPE_LANE, LaneId, MinedCommitment, Step, Subject};

impl Step<'_> {
    /// Settles the buried spend of `baton` by `txid` if that is a commitment, and says whether it was.
    /// Whatever it was, the other commitments that spend `baton` can no longer be mined.
    pub(crate) fn bury_commitment(
        &mut self,
        lane: LaneId,
        (baton, txid): (OutPoint, Txid),
        unapproved: &[MinedCommitment],
    ) -> bool {
        let approved = self.commitments.remove(&(baton, txid));
        for key @ (_, rival) in self.commitments_from(baton) {
            if let Some(row) = self.commitments.remove(&key) {
                self.watches.remove(&next_baton(rival, &row.says).outpoint);
            }
        }
        let Some(row) = approved else {
            let found = unapproved.iter().find(|commitment| commitment.txid == txid);
            return found.and_then(|found| self.adopt(lane, baton, found)).is_some();
        };
        self.lanes.update(&lane, |lane| lane.baton = next_baton(txid, &row.says));
        self.committing.update(&(), |all| all.buried = all.buried.max(row.approved_at()));
        true
    }

    /// Makes the output of `commitment` the lane's baton, if an honest Quay could have approved it.
    fn adopt(&mut self, id: LaneId, baton: OutPoint, commitment: &MinedCommitment) -> Option<()> {
        let lane = self.lanes.get(&id)?.clone();
        let first = lane.batches.first().and_then(|batch| self.batches.get(batch));
        let context = self.context(first.map_or(lane.roster, |batch| batch.baton_roster)).ok()?;
        let is_lawful = id != ESCAPE_LANE
            && lane.baton.outpoint == baton
            && OutputKey::of(context.baton().script_pubkey()) == Some(commitment.key)
            && commitment.says.next_baton_value < lane.baton.value
            && !lane.batches.iter().any(|batch| self.mined_parts.contains(batch));
        is_lawful.then_some(())?;
        lane.batches.iter().for_each(|batch| self.drop_attempts(*batch, |_| true));
        self.lanes.update(&id, |lane| lane.baton = commitment.next_baton());
        self.watch(commitment.next_baton().outpoint, Subject::Baton(id));
        let time_ms = self.slot.time_ms;
        self.adopted_commitment.insert((), (*commitment, time_ms));
        Some(())
    }
}
