//! The lanes that are lent to commitments, and how far each one's commitments have come.

use bitcoin::{Amount, OutPoint, Txid, hashes::Hash};
use tx_graph::{Coin, Draft};

use super::rows::next_baton;
use crate::bridge::defect::Checked;
use crate::bridge::{BLOCK_BATCHES, BridgeRefusal, Commitment, ESCAPE_LANE, Lane, LaneId, Subject};
use crate::{QuayHeight, State};

/// A lent lane takes more commitments until its baton holds only this share of a full one. That
/// happens only if every other lane is busy: a low baton is otherwise handed back to be refilled.
const FULL_PER_LAST_BATON: u64 = 8;

/// A lane's commitments, on the branch of Keelchain that Quay last saw.
pub(super) struct Progress<'a> {
    /// The unspent baton that the lane's next commitment would spend.
    pub baton: Coin,
    /// The newest mined commitment.
    mined: Option<&'a Commitment>,
    /// The dearest approved commitment that spends `baton`, which is also the newest.
    pub unmined: Option<(Txid, &'a Commitment)>,
}

impl State {
    /// The transaction of an approved commitment.
    pub(crate) fn approved_commitment(
        &self,
        baton: OutPoint,
        txid: Txid,
    ) -> Result<Draft, BridgeRefusal> {
        let row = self.commitments.get(&(baton, txid)).ok_or(BridgeRefusal::Unknown)?;
        let lane = self.lanes.get(&row.lane).ok_or(BridgeRefusal::Unknown)?;
        Ok(row.says.draft(row.baton, self.context(lane.roster)?)?)
    }

    /// The commitments that should be in Keelchain's mempool, each after the baton that it spends.
    pub fn unmined_commitments(&self) -> Vec<(OutPoint, Txid)> {
        let unmined = self.lent_lanes().filter_map(|(_, progress)| progress.unmined);
        unmined.map(|(txid, row)| (row.baton.outpoint, txid)).collect()
    }

    /// The block that approved the newest commitment that is mined, or could be next.
    pub fn committed_height(&self) -> QuayHeight {
        let newest = self.lent_lanes().filter_map(|(_, progress)| {
            progress.unmined.map(|(_, row)| row).or(progress.mined).map(Commitment::approved_at)
        });
        newest.chain(self.committing.get(&()).map(|row| row.buried)).max().unwrap_or_default()
    }

    /// Whether commitments have the lane, so that it may take no batch.
    pub(crate) fn is_lent(&self, lane: &Lane) -> bool {
        self.commitments_on(lane.baton.outpoint).next().is_some()
    }

    pub(super) fn commitments_on(
        &self,
        baton: OutPoint,
    ) -> impl Iterator<Item = (Txid, &Commitment)> {
        let from_baton = self.commitments.range((baton, Txid::all_zeros())..);
        from_baton.take_while(move |(key, _)| key.0 == baton).map(|(key, row)| (key.1, row))
    }

    /// The keys of all the commitments that spend `baton`, and of their descendants.
    pub(super) fn commitments_from(&self, baton: OutPoint) -> Vec<(OutPoint, Txid)> {
        let (mut batons, mut found) = (vec![baton], Vec::new());
        while let Some(baton) = batons.pop() {
            for (txid, row) in self.commitments_on(baton) {
                batons.push(next_baton(txid, &row.says).outpoint);
                found.push((baton, txid));
            }
        }
        found
    }

    /// The lent lanes, apart from any whose baton was spent in a way that Quay didn't approve.
    pub(super) fn lent_lanes(&self) -> impl Iterator<Item = (LaneId, Progress<'_>)> {
        let firsts = self.commitments.iter().filter_map(|((baton, txid), row)| {
            let lane = self.lanes.get(&row.lane).filter(|lane| lane.baton.outpoint == *baton)?;
            let (first, _) = self.commitments_on(*baton).next()?;
            (first == *txid).then_some((row.lane, lane))
        });
        firsts.filter_map(|(id, lane)| Some((id, self.progress_of(lane)?)))
    }

    fn progress_of(&self, lane: &Lane) -> Option<Progress<'_>> {
        let (mut baton, mut mined) = (lane.baton, None);
        while let Some(spender) = self.watches.get(&baton.outpoint)?.spender {
            let row = self.commitments.get(&(baton.outpoint, spender.txid))?;
            (baton, mined) = (next_baton(spender.txid, &row.says), Some(row));
        }
        let rivals = self.commitments_on(baton.outpoint);
        let unmined = rivals.min_by_key(|(_, row)| row.says.next_baton_value);
        Some(Progress { baton, mined, unmined })
    }

    /// Whether the bridge has more lanes than the admission of withdrawals counts on.
    pub(super) fn has_a_lane_to_spare(&self) -> bool {
        self.lanes.len() > 1 + BLOCK_BATCHES
    }

    /// The lane for the next commitment. It is the lent one for as long as that has the sitting
    /// committee's seal and a baton that isn't low. Batches use the highest lanes last.
    pub(super) fn lane_for_commitment(&self) -> Option<(LaneId, Progress<'_>)> {
        let rank = |(id, progress): &(LaneId, Progress)| {
            let lane = self.lanes.get(id)?;
            let can_pay = progress.baton.value >= self.last_baton_value();
            (can_pay && self.can_seal(lane.roster)).then(|| {
                (self.has_moved(lane), !self.is_low(progress.baton), self.is_lent(lane), *id)
            })
        };
        let best = |lanes: Vec<_>| {
            lanes.into_iter().filter_map(|lane| Some((rank(&lane)?, lane))).max_by_key(|it| it.0)
        };
        let (_, lane) = match best(self.lent_lanes().collect()) {
            Some(lent @ ((true, true, ..), _)) => lent,
            lent => best(self.spare_lanes().chain(lent.map(|(_, lane)| lane)).collect())?,
        };
        Some(lane)
    }

    fn last_baton_value(&self) -> Amount {
        self.settings().baton_value / FULL_PER_LAST_BATON
    }

    /// The idle lanes, if one more could be lent and leave a block's worth of batches their lanes.
    fn spare_lanes(&self) -> impl Iterator<Item = (LaneId, Progress<'_>)> {
        let ready = self.lanes.iter().filter(|(id, lane)| {
            **id != ESCAPE_LANE && !self.is_lent(lane) && !self.is_low(lane.baton)
        });
        let ready = Vec::from_iter(ready);
        let has_spare = ready.len() > BLOCK_BATCHES;
        let idle = ready.into_iter().filter(move |(_, lane)| has_spare && lane.batches.is_empty());
        idle.filter_map(|(id, lane)| Some((*id, self.progress_of(lane)?)))
    }

    /// Whatever follows an approved commitment would be noticed.
    pub(crate) fn check_commitments(&self) -> Checked {
        self.commitments.iter().try_for_each(|((_, txid), row)| {
            self.check_watched(next_baton(*txid, &row.says).outpoint, Subject::Baton(row.lane))
        })
    }
}
