//! Signing the Unsweeps of overdue Sweeps, and sending them if such a Sweep is mined after all.
//!
//! With the seal, this operator's signature moves a Sweep's lots, and a captured Quay could have
//! minted for that Sweep on another fork. So it takes Keelchain's word, and not Quay's, that the
//! Sweep was not mined in time. The addresses need no check, since the Sweep's txid commits to them.

use bitcoin::OutPoint;
use quay_state::{
    State,
    bridge::{BridgeAction, Overdue, UnsweepId},
};
use tx_graph::OperatorId;

use super::{
    Duty, Observation, Spending,
    turn::{DecisionTurn, Outcome, report},
};

/// The most that it signs in one pass.
const SIGNED_MAX: usize = 4;

/// The deposits whose spenders [`sign`] needs to know.
pub(super) fn questions(observation: &Observation, me: OperatorId) -> Vec<OutPoint> {
    unsigned(observation, me).filter_map(|(_, row)| first_deposit(row)).collect()
}

/// The Unsweeps that lack signatures both in the trusted state and in the newest.
fn unsigned<'a>(
    observation: &Observation<'a>,
    me: OperatorId,
) -> impl Iterator<Item = (&'a UnsweepId, &'a Overdue)> + use<'a> {
    let newest = &observation.state.unsweeps;
    let trusted = observation.trusted.into_iter().flat_map(move |state| state.unsweeps_for(me));
    trusted
        .filter(|(id, _)| newest.get(id).is_some_and(|row| row.signatures.is_none()))
        .take(SIGNED_MAX)
}

/// Signs the Unsweeps that Quay has no signatures for.
pub(super) fn sign(turn: &mut DecisionTurn) {
    let Some(trusted) = turn.observation.trusted else { return };
    for (id, row) in unsigned(turn.observation, turn.keys.id) {
        let is_stored =
            |it: &_| matches!(it, BridgeAction::StoreUnsweep { unsweep, .. } if unsweep == id);
        if is_overdue(turn, row) && !turn.is_pending(is_stored) {
            report("unsweep", store(turn, trusted, *id, row), turn);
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

fn store(turn: &mut DecisionTurn, trusted: &State, unsweep: UnsweepId, row: &Overdue) -> Outcome {
    let draft = trusted.unsweep_draft(row, turn.keys.id)?;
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

fn first_deposit(row: &Overdue) -> Option<OutPoint> {
    row.unsweep.sweep.deposits.first().map(|deposit| deposit.coin.outpoint)
}
