//! Signing the Unsweeps of overdue Sweeps, and sending them if such a Sweep is mined after all.
//!
//! With the seal, this operator's signature moves a Sweep's lots, and a captured Quay could have
//! minted for that Sweep on another fork. So it takes Keelchain's word, and not Quay's, that the
//! Sweep was not mined in time, and for whose addresses its deposits paid.

use bitcoin::OutPoint;
use quay_state::bridge::{BridgeAction, Overdue, UnsweepId};
use tx_graph::{OperatorId, SweptDeposit, output::DepositOutput};

use super::{
    Duty, Observation, Spending,
    turn::{DecisionTurn, Outcome, report},
};

/// The most that it signs in one pass.
const SIGNED_MAX: usize = 4;

/// The deposits whose spenders [`sign`] needs to know.
pub(super) fn questions(observation: &Observation, me: OperatorId) -> Vec<OutPoint> {
    let unsigned = observation.checked.unsweeps_for(me).take(SIGNED_MAX);
    unsigned.filter_map(|(_, row)| first_deposit(row)).collect()
}

/// The deposits whose outputs [`sign`] needs to know.
pub(super) fn deposits(observation: &Observation, me: OperatorId) -> Vec<OutPoint> {
    let unsigned = observation.checked.unsweeps_for(me).take(SIGNED_MAX);
    let deposits = unsigned.flat_map(|(_, row)| &row.unsweep.sweep.deposits);
    deposits.map(|it| it.coin.outpoint).collect()
}

/// Signs the Unsweeps that Quay has no signatures for. Only for a state that is to be trusted.
pub(super) fn sign(turn: &mut DecisionTurn) {
    for (id, row) in turn.observation.checked.unsweeps_for(turn.keys.id).take(SIGNED_MAX) {
        let is_stored =
            |it: &_| matches!(it, BridgeAction::StoreUnsweep { unsweep, .. } if unsweep == id);
        if is_overdue(turn, row) && names_true_addresses(turn, row) && !turn.is_pending(is_stored) {
            report("unsweep", store(turn, *id, row));
        }
    }
}

/// Sends the signed Unsweeps whose Sweeps are buried.
pub(super) fn send(turn: &mut DecisionTurn) {
    let Observation { state, view, .. } = *turn.observation;
    let rows = state.unsweeps.iter().map(|(_, row)| row);
    let due = rows.filter(|row| row.is_swept && view.spender(&row.first_lot()).is_none());
    turn.duties.extend(due.filter_map(|row| Some(Duty::Send(vec![state.signed_unsweep(row)?]))));
}

fn store(turn: &mut DecisionTurn, unsweep: UnsweepId, row: &Overdue) -> Outcome {
    let draft = turn.observation.checked.unsweep_draft(row, turn.keys.id)?;
    let draft = Box::new(draft.sign(&turn.keys.keypair)?);
    turn.duties.push(Duty::StoreUnsweep { unsweep, operator: turn.keys.id, draft });
    Ok(())
}

/// Whether the Sweep's last block is buried without it. If it is swept, that is a fact which has
/// been checked, height and all. But no check shows that Quay has left a spend out.
fn is_overdue(turn: &DecisionTurn, row: &Overdue) -> bool {
    let depth = row.unsweep.sweep.due().map_or(0, |due| due.depth_at(turn.observation.tip()));
    let spending = first_deposit(row).and_then(|it| turn.mempool.spendings.get(&it));
    depth >= turn.observation.checked.params().burial_blocks.into()
        && (row.is_swept || matches!(spending, Some(Spending::Unspent | Spending::Waiting(_))))
}

/// A Sweep's txid doesn't commit to what its deposits paid, so a fork could name its own addresses
/// for them. One that Keelchain lacks can't be checked, but signers saw it days ago if ever.
fn names_true_addresses(turn: &DecisionTurn, row: &Overdue) -> bool {
    let is_true = |deposit: &SweptDeposit| match turn.mempool.outputs.get(&deposit.coin.outpoint) {
        Some(Some(paid)) => turn.observation.checked.context(deposit.roster).is_ok_and(|context| {
            *paid == DepositOutput::new(context, &deposit.terms).holding(deposit.coin.value)
        }),
        Some(None) => !row.is_swept,
        None => false,
    };
    row.unsweep.sweep.deposits.iter().all(is_true)
}

fn first_deposit(row: &Overdue) -> Option<OutPoint> {
    row.unsweep.sweep.deposits.first().map(|deposit| deposit.coin.outpoint)
}
