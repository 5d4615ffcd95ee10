//! Bumping the Challenges and Vetoes that are running late, oldest first.

use bitcoin::{Amount, FeeRate, hashes::Hash};
use graph::ClaimTag;
use params::{ANCHOR_VALUE, Height};
use watcher::OpenClaim;

use super::{bumps::Bumps, fees::Ladder, objection::Objection, turn::Turn};

/// A stake already pays a hundred times the normal rate, so this matters only when the block is
/// full of other stakes. The going rate is then theirs.
const LADDER: Ladder = Ladder { calm_blocks: 0, step_percent: 120, steps_max: 8 };
/// How many blocks a Challenge or a Veto may miss before it is late.
const GRACE_BLOCKS: u32 = 2;
/// Leaves petty coins for this operator's own Releases.
const BUMPS_MAX: usize = 4;

pub(super) fn bump<'a>(
    turn: &mut Turn<'a>,
    bumps: &mut Bumps,
    objections: impl Iterator<Item = &'a Objection>,
) {
    let (sight, release_blocks) = (turn.sight, turn.sight.state.params().release_blocks);
    let is_open = |it: &&OpenClaim| sight.view.spender(&ClaimTag::gate_of(it.txid)).is_none();
    let challenges = sight.open_claims.iter().filter(is_open).filter_map(|claim| {
        let due = claim.mined + release_blocks;
        rate(turn, due)?;
        Some((due, claim.txid, claim.challenge.as_deref()?, stake(turn, claim)?))
    });
    let vetoes = objections.filter_map(|it| {
        Some((it.claim.height + 1u32, it.claim.txid, it.veto.as_ref()?, it.fee()))
    });
    let mut late: Vec<_> = challenges.chain(vetoes).collect();
    // Among claims of one age each operator has its own order, so that they don't all bump the same.
    let own_byte = usize::from(turn.keys.id.0);
    late.sort_by_key(|(due, txid, ..)| {
        (*due, txid.as_byte_array()[own_byte % 32].wrapping_add(own_byte as u8))
    });
    for (due, _, transaction, fee) in late.into_iter().take(BUMPS_MAX) {
        if let Some(rate) = rate(turn, due) {
            bumps.raise(turn, (transaction, fee), rate);
        }
    }
}

/// The rate for a transaction that could have been mined at `due`, if it is late.
fn rate(turn: &Turn, due: Height) -> Option<FeeRate> {
    let late_blocks = due.depth_at(turn.sight.tip()).checked_sub(GRACE_BLOCKS)?;
    Some(LADDER.bid(turn.going_rate(), late_blocks))
}

/// A Challenge's fee: all of the seed but the anchor.
fn stake(turn: &Turn, claim: &OpenClaim) -> Option<Amount> {
    let state = turn.sight.state;
    let lot = state.lots.get(&claim.lot).or_else(|| turn.sight.checked.lots.get(&claim.lot))?;
    Some(state.params().seed_size_for(lot.output.value)? - ANCHOR_VALUE)
}
