//! Asking Quay to cut a lot that fits this operator's credit. See `journal/small-credit.md`.

use bitcoin::{Amount, TxOut};
use quay_state::bridge::BridgeAction;
use tx_graph::Payment;

use super::{fees::LEISURELY, lots, turn::DecisionTurn};

/// How long after its Payout credit that the operator needs back waits for a lot that fits by chance.
const MISSED_BLOCKS: u32 = 24;

/// Whether the operator needs repaying, and has waited long enough for a lot that fits.
pub(super) fn is_missed(turn: &DecisionTurn) -> bool {
    let state = turn.observation.state;
    let mut free = state.receipts_of(turn.keys.id).filter(|(_, receipt)| receipt.is_free());
    free.any(|(_, receipt)| state.tip().since(receipt.mined) >= MISSED_BLOCKS)
        && lots::needs_repaying(turn)
}

/// Asks for a lot worth `credit`, if that is worth its fees and the vault has a larger one to cut.
pub(super) fn ask(turn: &mut DecisionTurn, credit: Amount) {
    let state = turn.observation.state;
    let least = lots::least_in_need(turn.going_rate()).max(state.settings().deposit_min);
    if credit >= least
        && state.sitting_operators().any(|id| id == turn.keys.id)
        && !state.cuts.contains(&turn.keys.id)
        && !turn.is_pending(|action| matches!(action, BridgeAction::CutLot(_)))
        && state.vault().free_worth(credit + Amount::ONE_SAT..=Amount::MAX).next().is_some()
    {
        turn.request(BridgeAction::CutLot(credit));
    }
}

/// A payment of `upkeep` out of the fee reserve, if the operator waits for a cut. One that has fronted
/// all of its float could otherwise never pay for the migration that brings it back.
pub(super) fn pay_from_fee_reserve(turn: &mut DecisionTurn, upkeep: Vec<TxOut>) -> Option<Payment> {
    let cut = turn.observation.state.cuts.get(&turn.keys.id)?;
    (cut.planned.is_none() && !upkeep.is_empty()).then_some(())?;
    let (funding, fee_rate) =
        (turn.funds.take_fee_reserve()?, LEISURELY.bid(turn.patient_rate(0), 0));
    let payment = Payment { funding: vec![funding], outputs: upkeep, fee_rate };
    payment.draft(turn.context().wallet(turn.keys.id).ok()?).is_ok().then_some(payment)
}
