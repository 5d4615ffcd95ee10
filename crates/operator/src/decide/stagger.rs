//! Standing in line for a neglected batch, so that the operators don't all pay for the same one.

use graph::OperatorId;
use ledger::{State, bridge::Member};

use super::{OpenBatch, Sight, turn::Turn};

/// After this many blocks nobody waits for its rank.
const STAGGER_BLOCKS: u32 = 4;

/// How long this operator leaves an unattended batch to others.
pub(super) fn delay_ms(turn: &Turn, open: OpenBatch, waited_blocks: u32) -> u64 {
    let (state, me) = (turn.sight.state, turn.keys.id);
    let is_mine = open.batch.assigned == Some(me)
        || state.attempts_at(open.id).any(|(_, it)| it.payer.offer_by(me).is_some());
    if is_mine || waited_blocks >= STAGGER_BLOCKS || has_just_stood_in(state, me) {
        return 0;
    }
    let haste = u64::from(waited_blocks.max(1).pow(2));
    rank(turn.sight, me, open).saturating_mul(turn.policy.stagger_ms) / haste
}

/// An operator that has had to pay for others goes first, so that a lone honest one doesn't wait
/// out 39 ranks for every batch.
fn has_just_stood_in(state: &State, me: OperatorId) -> bool {
    state.batches.iter().filter(|(_, batch)| batch.assigned != Some(me)).any(|(id, batch)| {
        let winner = batch.mined.and_then(|mined| state.attempts.get(&(*id, mined.txid)));
        winner.is_some_and(|attempt| attempt.payer.offer_by(me).is_some())
    })
}

/// This operator's place in line for a batch. The line starts somewhere else for each batch, and
/// leaves out those who are known to be unable.
fn rank(sight: &Sight, me: OperatorId, open: OpenBatch) -> u64 {
    let state = sight.state;
    let is_able = |id: &OperatorId| {
        Some(*id) != open.batch.assigned
            && !state.is_benched(Member::Operator(*id))
            && sight.may_pay(*id, open.batch)
    };
    let line: Vec<_> = state.sitting_operators().filter(is_able).collect();
    let length = line.len() as u64;
    let place = line.iter().position(|id| *id == me);
    place.map_or(length, |place| (place as u64 + open.id.0 % length) % length)
}
