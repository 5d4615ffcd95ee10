//! Turning receipts into claims.

use std::cmp::Reverse;

use bitcoin::Amount;
use graph::{Coin, Merge, OperatorId, Release};
use ledger::bridge::{BridgeAction, Hold, Lot, LotId, Stragglers};

use super::{
    fees::{LEISURELY, replacing},
    lots,
    turn::{Outcome, Turn},
};

/// Keeps a Merge inside the limit on a free request.
const MERGED_MAX: usize = 64;

/// A free receipt and what it is worth on Quay.
type Credit = (Coin, Amount);

/// Asks for one more lot if the free receipts pay for one, or sends them to the earlier key that
/// can. Otherwise it merges them if they are too many for one Release.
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
    if !has_use_for_credit(turn) {
        return turn.request(CashIn { receipt: largest.outpoint });
    }
    let (me, fit) = (turn.keys.id, graph::Release::coins_max(turn.context()) - 1);
    let reach = total(&free[..fit.min(free.len())]);
    let first = |count| free.iter().take(count).map(|(coin, _)| *coin).collect();
    match lots::choose(turn, reach).filter(|it| it.cost <= reach) {
        Some(it) if it.claimant == me => reserve(turn, it.lot, &free, fit),
        Some(it) => merge(turn, (first(enough(&free, it.cost)), it.claimant), None),
        None if free.len() > fit => merge(turn, (first(MERGED_MAX), me), None),
        None => {}
    }
}

fn total(receipts: &[Credit]) -> Amount {
    receipts.iter().map(|(_, credit)| *credit).sum()
}

/// A key that has given up its seat keeps its credit only while it has a use for it.
fn has_use_for_credit(turn: &Turn) -> bool {
    let (state, me) = (turn.sight.state, turn.keys.id);
    match state.operators.get(&me).filter(|row| row.is_serving()) {
        None => false,
        Some(row) if row.is_sitting() => true,
        Some(row) if row.heir.is_some() => {
            state.lots.iter().any(|(_, lot)| lot.is_free_for(turn.keys.claimant()))
        }
        Some(_) => !turn.is_short_of_coins() && Stragglers::new(state).await_claim_by(me),
    }
}

/// How many of the first receipts it takes to pay `cost`.
fn enough(free: &[Credit], cost: Amount) -> usize {
    (1..=free.len()).find(|count| total(&free[..*count]) >= cost).unwrap_or(free.len())
}

/// Receipts that would be left over, and couldn't pay for another such lot, come along: the change
/// receipt merges them for less than a Merge would.
fn reserve(turn: &mut Turn, lot: &Lot, free: &[Credit], fit: usize) {
    let value = lot.output.value;
    let enough = enough(free, value);
    let count = if total(&free[enough..]) >= value { enough } else { fit };
    let Some(petty) = turn.funds.take_petty() else { return };
    let release = Release {
        receipts: free.iter().take(count).map(|(coin, _)| *coin).collect(),
        funding: vec![petty],
        fee_rate: LEISURELY.bid(turn.patient_rate(0), 0),
    };
    turn.request(BridgeAction::Release { lot: LotId(lot.output.number), release });
}

fn merge(turn: &mut Turn, (receipts, to): (Vec<Coin>, OperatorId), replaced: Option<&Merge>) {
    let kept = replaced.map(|old| old.funding.clone()).filter(|coins| turn.wallet.has(coins));
    let Some(funding) = kept.or_else(|| Some(vec![turn.funds.take_petty()?])) else { return };
    let bid = LEISURELY.bid(turn.patient_rate(0), 0);
    let fee_rate = replaced.map_or(bid, |old| bid.max(replacing(old.fee_rate)));
    turn.request(BridgeAction::Merge(Merge {
        operator: turn.keys.id,
        to,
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
            Hold::Merge { merged, to } if view.spender(&coin.outpoint).is_none() => {
                Some((to, (coin, merged)))
            }
            _ => None,
        });
    let mut waiting = waiting.peekable();
    let Some(&(to, _)) = waiting.peek() else { return Ok(()) };
    let bound_alike = waiting.filter(|it| it.0 == to).map(|it| it.1);
    let (receipts, merged): (Vec<_>, Vec<_>) = bound_alike.take(MERGED_MAX).unzip();
    if turn.is_pending(|it| matches!(it, BridgeAction::Merge(_))) {
        return Ok(());
    }
    // A key that has gone meanwhile has no use for the credit.
    let to = if state.serving_operators().any(|id| id == to) { to } else { turn.keys.id };
    // A Merge can't be mined once an earlier one has spent some of its receipts.
    if let Some(asked) = asked.filter(|it| it.to == to && it.receipts.len() == receipts.len()) {
        let draft = asked.draft(turn.context())?;
        if merged.iter().all(|coin| coin.outpoint.txid == draft.txid())
            && turn.wallet.has(&asked.funding)
            && asked.fee_rate >= turn.patient_rate(0)
        {
            return turn.send(draft);
        }
    }
    merge(turn, (receipts, to), asked);
    Ok(())
}
