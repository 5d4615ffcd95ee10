//! Turning receipts into claims. `journal/claim-policy.md` says how the rules were chosen.

use std::cmp::Reverse;

use bitcoin::Amount;
use cosigner::early::Willing;
use graph::{Coin, Merge, Release};
use ledger::{
    State,
    bridge::{BridgeAction, Hold, Lot, LotId},
};
use params::fee_at;

use super::{
    SeedStatus,
    fees::{LEISURELY, replacing},
    turn::{Outcome, Turn},
};

/// About what a claim puts on Keelchain: its branches, Claim, Release and Take.
const CLAIM_VBYTES: u64 = 1_500;
/// A claim ties up all of its receipts until it is buried, so it should use this share of them.
const CREDIT_PER_LOT_MAX: u64 = 8;
/// With few coins and nothing better to claim, an operator gives up this share of a lot in fees.
const LOT_PER_FEE_IN_NEED: u64 = 100;
/// Lots within this share of the best one's value are as good as it.
const NEAR_ENOUGH: u64 = 16;
/// Each operator starts on its own runs of seeds. One of 16 shares its last two levels of branches.
const RUN_SEEDS: u32 = 16;
/// Each look at a lot costs a few signature checks.
const LOTS_TRIED_MAX: usize = 32;
/// Keeps a Merge inside the limit on a free request.
const MERGED_MAX: usize = 64;

/// A free receipt and what it is worth on Quay.
type Credit = (Coin, Amount);

/// Asks for one more lot if the free receipts pay for one, and otherwise merges them if they are
/// too many for one Release.
pub(super) fn spend(turn: &mut Turn) {
    use BridgeAction::{CashIn, Merge, Release};
    if turn.is_pending(|it| matches!(it, Release { .. } | Merge(_) | CashIn { .. })) {
        return;
    }
    let (state, view) = (turn.sight.state, turn.sight.view);
    let mut free: Vec<Credit> = state
        .receipts_of(turn.keys.id)
        .filter(|(coin, it)| it.hold == Hold::Free && view.spender(&coin.outpoint).is_none())
        .map(|(coin, receipt)| (coin, receipt.credit))
        .collect();
    free.sort_by_key(|(_, credit)| Reverse(*credit));
    let Some((largest, _)) = free.first() else { return };
    if !state.sitting_operators().any(|id| id == turn.keys.id) {
        return turn.request(CashIn { receipt: largest.outpoint });
    }
    let fit = graph::Release::coins_max(turn.context()) - 1;
    match choose_lot(turn, total(&free[..fit.min(free.len())])) {
        Some(lot) => reserve(turn, lot, &free, fit),
        None if free.len() > fit => {
            merge(turn, free.iter().take(MERGED_MAX).map(|(coin, _)| *coin).collect(), None);
        }
        None => {}
    }
}

fn total(receipts: &[Credit]) -> Amount {
    receipts.iter().map(|(_, credit)| *credit).sum()
}

/// The largest lot that `reach` pays for, if that is worth claiming. Lots that are left under an
/// old seal come first, as they hold up the next replacements of sequencers.
fn choose_lot<'a>(turn: &Turn<'a>, reach: Amount) -> Option<&'a Lot> {
    let (state, me) = (turn.sight.state, turn.keys.claimant());
    let fees = fee_at(turn.going_rate(), CLAIM_VBYTES);
    let worth_fees = fees.checked_mul(turn.policy.lot_per_fee)?.min(state.params().lot_max / 2);
    let is_short_of_coins = turn.is_short_of_coins();
    let whole = reach.min(state.params().lot_max);
    let least = if is_short_of_coins { Amount::ZERO } else { whole / CREDIT_PER_LOT_MAX };
    let worth_at_least = |least: Amount| -> Vec<&Lot> {
        let all = state.lots.iter().map(|(_, lot)| &**lot);
        all.filter(|lot| {
            (least..=reach).contains(&lot.output.value)
                && lot.is_free_for(me)
                && !may_be_rolled_away(state, lot)
        })
        .collect()
    };
    let mut lots = Vec::new();
    if !state.successors.is_empty() {
        let all = worth_at_least(fees.checked_mul(LOT_PER_FEE_IN_NEED)?).into_iter();
        let behind = all.filter(|lot| state.is_left_behind(lot));
        let mine = behind.filter(|lot| can_take(turn, lot).unwrap_or(false));
        lots = mine.take(LOTS_TRIED_MAX).collect();
    }
    if lots.is_empty() {
        lots = worth_at_least(least.max(worth_fees));
    }
    if lots.is_empty() && is_short_of_coins && reach >= worth_fees {
        // Claims come one after another, so crumbs are worth it only while there are users to pay.
        let share = if state.batches.is_empty() { whole / CREDIT_PER_LOT_MAX } else { least };
        lots = worth_at_least(share.max(fees.checked_mul(LOT_PER_FEE_IN_NEED)?));
    }
    // While a signer is away, only the lots that were made without it can be taken early.
    let willing = Willing::new(state);
    let is_prompt =
        |lot: &Lot| lot.signers.operators.contains(&turn.keys.id) && willing.can_repay(lot);
    let (_, best) = lots.iter().map(|lot| (is_prompt(lot), lot.output.value)).max()?;
    let operators = state.operators.len() as u32;
    lots.sort_by_cached_key(|lot| {
        let value = lot.output.value;
        let class = if (best - best / NEAR_ENOUGH..=best).contains(&value) { best } else { value };
        let seed = lot.seeds.get(&me).copied();
        let run = seed.map_or(0, |seed| seed.index / RUN_SEEDS);
        let distance = (run + operators - u32::from(turn.keys.id.0) % operators) % operators;
        (Reverse((is_prompt(lot), class)), distance, seed.map(|seed| (seed.tree, seed.index)))
    });
    lots.into_iter().take(LOTS_TRIED_MAX).find(|lot| can_take(turn, lot).unwrap_or(false))
}

/// A withheld roll would leave a Claim's stake in its gate. Sweeping the roll's fare ends that risk,
/// so the lot is passed over for as long as Quay may do so, and no longer.
fn may_be_rolled_away(state: &State, lot: &Lot) -> bool {
    let plans = lot.rolls.iter().filter_map(|id| state.plans.get(id));
    let fares = plans.flat_map(|plan| &plan.sweep.deposits);
    let mut mined = fares.filter_map(|fare| state.deposits.get(&fare.coin.outpoint)?.mined);
    mined.any(|mined| state.tip() < mined + state.params().refund_blocks)
}

/// An operator that was benched never checked the lot's graph.
fn can_take(turn: &Turn, lot: &Lot) -> Result<bool, graph::Error> {
    let (state, me) = (turn.sight.state, turn.keys.id);
    let seed =
        turn.wallet.seed_status(turn.context(), state.seed_of(lot, turn.keys.claimant())?)?;
    let signatures = state.graphs.get(&LotId(lot.output.number)).and_then(|it| it.claims.get(&me));
    state.claim_graph(lot, me)?.verify(signatures.ok_or(graph::Error::OtherGraph)?)?;
    Ok(!matches!(seed, SeedStatus::Gone) && turn.sight.view.spender(&lot.output.outpoint).is_none())
}

/// Receipts that would be left over, and couldn't pay for another such lot, come along: the change
/// receipt merges them for less than a Merge would.
fn reserve(turn: &mut Turn, lot: &Lot, free: &[Credit], fit: usize) {
    let value = lot.output.value;
    let enough = (1..=free.len()).find(|count| total(&free[..*count]) >= value).unwrap_or(fit);
    let count = if total(&free[enough..]) >= value { enough } else { fit };
    let Some(petty) = turn.funds.take_petty() else { return };
    let release = Release {
        receipts: free.iter().take(count).map(|(coin, _)| *coin).collect(),
        funding: vec![petty],
        fee_rate: LEISURELY.bid(turn.patient_rate(0), 0),
    };
    turn.request(BridgeAction::Release { lot: LotId(lot.output.number), release });
}

fn merge(turn: &mut Turn, receipts: Vec<Coin>, replaced: Option<&Merge>) {
    let kept = replaced.map(|old| old.funding.clone()).filter(|coins| turn.wallet.has(coins));
    let Some(funding) = kept.or_else(|| Some(vec![turn.funds.take_petty()?])) else { return };
    let bid = LEISURELY.bid(turn.patient_rate(0), 0);
    let fee_rate = replaced.map_or(bid, |old| bid.max(replacing(old.fee_rate)));
    turn.request(BridgeAction::Merge(Merge {
        operator: turn.keys.id,
        receipts,
        funding,
        fee_rate,
    }));
}

/// Gets the receipts that Quay holds for a Merge merged. `asked` is the last Merge that this
/// operator asked for: Quay keeps only its id, so after a restart the operator asks for another.
pub(super) fn finish_merge(turn: &mut Turn, asked: Option<&Merge>) -> Outcome {
    let (state, view) = (turn.sight.state, turn.sight.view);
    let waiting =
        state.receipts_of(turn.keys.id).filter_map(|(coin, receipt)| match receipt.hold {
            Hold::Merge(merged) if view.spender(&coin.outpoint).is_none() => Some((coin, merged)),
            _ => None,
        });
    let (receipts, merged): (Vec<_>, Vec<_>) = waiting.take(MERGED_MAX).unzip();
    if receipts.is_empty() || turn.is_pending(|it| matches!(it, BridgeAction::Merge(_))) {
        return Ok(());
    }
    if let Some(asked) = asked {
        let draft = asked.draft(turn.context())?;
        if merged.iter().all(|coin| coin.outpoint.txid == draft.txid())
            && turn.wallet.has(&asked.funding)
            && asked.fee_rate >= turn.patient_rate(0)
        {
            return turn.send(draft);
        }
    }
    merge(turn, receipts, asked);
    Ok(())
}
