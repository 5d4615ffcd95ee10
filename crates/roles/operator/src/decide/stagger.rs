//! Standing in line for a neglected batch, so that the operators don't all pay for the same one.

use std::collections::{BTreeSet, VecDeque};

use quay_state::{
    State,
    bridge::{LANES, Member, Payer},
};
use tx_graph::OperatorId;

use super::{
    Observation, OpenBatch, offers::is_swamped, triage::should_split_first, turn::DecisionTurn,
};

/// Once a batch has waited this many blocks, every operator bids at once, but for one whose coins
/// have a better use.
const STAGGER_BLOCKS: u32 = 4;
/// A split and its offer take about as long as this many places in line.
const SPLITTING_GAPS: u64 = 3;
/// A busy Quay that keeps up makes a block this often.
const USUAL_GAP_MS: u64 = 350;
/// An offer takes about so many of Quay's blocks to be approved, sealed and seen in the mempool.
const BLOCKS_AN_OFFER: u64 = 4;
/// Quay's pace is the median of this many gaps between blocks, so neither a stall nor a dead leader
/// moves it.
const GAPS_KEPT: usize = 5;

/// The times of Quay's latest blocks, oldest first.
///
/// An operator must wait for those ahead of it in line for as long as their offers take to reach
/// the mempool. Otherwise a slow Quay has every operator offer for every batch, and checking those
/// offers is what keeps it slow.
#[derive(Debug, Default)]
pub(super) struct QuayPace(VecDeque<u64>);

impl QuayPace {
    pub(super) fn note(&mut self, time_ms: u64) {
        self.0.push_back(time_ms);
        self.0.drain(..self.0.len().saturating_sub(GAPS_KEPT + 1));
    }

    /// The next block follows a rest, which says nothing of how fast Quay is.
    pub(super) fn forget(&mut self) {
        self.0.clear();
    }

    /// How much longer than usual an offer takes.
    pub(super) fn lag_ms(&self) -> u64 {
        let pairs = self.0.iter().zip(self.0.iter().skip(1));
        let mut gaps = Vec::from_iter(pairs.map(|(older, newer)| newer.saturating_sub(*older)));
        gaps.sort_unstable();
        let gap_ms = gaps.get(GAPS_KEPT / 2).copied().unwrap_or(0);
        gap_ms.saturating_sub(USUAL_GAP_MS).saturating_mul(BLOCKS_AN_OFFER)
    }
}

/// How long this operator leaves an unattended batch to others, while offers lag by `lag_ms`.
pub(super) fn delay_ms(
    turn: &DecisionTurn,
    open: OpenBatch,
    waited_blocks: u32,
    lag_ms: u64,
) -> u64 {
    let (state, me) = (turn.observation.state, turn.keys.id);
    let is_mine = open.batch.assigned == Some(me)
        || state.attempts_at(open.id).any(|(_, it)| it.payer.offer_by(me).is_some());
    let grace_ms = turn.policy.stagger_ms.saturating_mul(SPLITTING_GAPS).saturating_add(lag_ms);
    if is_mine {
        return 0;
    } else if waited_blocks >= STAGGER_BLOCKS {
        return if is_swamped(turn) { grace_ms } else { 0 };
    }
    let substitutes = substitutes(state);
    let delay_ms = if substitutes.contains(&me) {
        // In a run, dozens of offers are on their way when a block comes, and soon every operator
        // is a substitute. They would each make all of those offers again.
        let gap_ms = if state.batches.len() > LANES { turn.policy.stagger_ms } else { 0 };
        let rank = rank(turn.observation, me, open, substitutes.into_iter());
        rank.saturating_mul(lag_ms.saturating_add(gap_ms))
    } else {
        let rank = rank(turn.observation, me, open, state.sitting_operators());
        rank.saturating_mul(turn.policy.stagger_ms).saturating_add(lag_ms.saturating_mul(rank + 1))
    };
    let least_ms = if should_split_first(turn, open.batch) { grace_ms } else { 0 };
    least_ms.max(delay_ms / u64::from(waited_blocks.max(1).pow(2)))
}

/// The operators that have lately paid batches which were not assigned to them. (They have nothing
/// to do with a lot's substitute signers.) They get a line of their own, so that a lone honest one
/// doesn't wait behind 39 others for every batch.
fn substitutes(state: &State) -> BTreeSet<OperatorId> {
    let substitutes = state.batches.iter().filter_map(|(id, batch)| {
        match state.attempts.get(&(*id, batch.mined?.txid))?.payer {
            Payer::Operator(payer, _) if batch.assigned != Some(payer) => Some(payer),
            _ => None,
        }
    });
    substitutes.collect()
}

/// This operator's place in line for a batch. The line starts somewhere else for each batch, and
/// leaves out those who are known to be unable.
fn rank(
    observation: &Observation,
    me: OperatorId,
    open: OpenBatch,
    line: impl Iterator<Item = OperatorId>,
) -> u64 {
    let state = observation.state;
    let is_able = |id: &OperatorId| {
        Some(*id) != open.batch.assigned
            && !state.is_unavailable(Member::Operator(*id))
            && observation.may_pay(*id, open.batch)
    };
    let line: Vec<_> = line.filter(is_able).collect();
    let length = line.len() as u64;
    let place = line.iter().position(|id| *id == me);
    place.map_or(length, |place| (place as u64 + open.id.0 % length) % length)
}
