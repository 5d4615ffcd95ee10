//! What a block does when it meets a state that no block should lead to.
//!
//! Every node executes the same block, so a panic would halt them all, and a silent return would
//! lose someone's coins unseen. The step is skipped, and the state keeps a record of it.

use bitcoin::{Amount, OutPoint, Txid};
use serde::{Deserialize, Serialize};
use tx_graph::OperatorId;

use super::{AddressId, BatchId, LaneId, LotId, SweepPlanId, WithdrawalId};

/// Names a row of the state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant is named for its table, and holds the key")]
pub enum Row {
    Watch(OutPoint),
    Operator(OperatorId),
    Address(AddressId),
    Deposit(OutPoint),
    Plan(SweepPlanId),
    Lot(LotId),
    Graph(LotId),
    Receipt(OutPoint),
    ReceiptSpend(Txid),
    EscapeOutput(OutPoint),
    Withdrawal(WithdrawalId),
    Lane(LaneId),
    Batch(BatchId),
    Advanced(params::KeelHeight),
    Locks,
}

/// How a state breaks an invariant.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum Defect {
    #[error("solvency: Quay owes {owed}, but its rows put {vault} in the vault")]
    Insolvent { owed: Amount, vault: Amount },
    #[error("credit: lot {lot} is promised against only {credit}")]
    Unbacked { lot: LotId, credit: Amount },
    #[error("the row {0:?} is missing")]
    Missing(Row),
    #[error("the row {0:?} is at odds with the rows that it names, or that name it")]
    Inconsistent(Row),
}

pub(super) type Checked = Result<(), Defect>;

pub(super) fn present<T>(found: Option<T>, row: Row) -> Result<T, Defect> {
    found.ok_or(Defect::Missing(row))
}

pub(super) fn agrees(does: bool, row: Row) -> Checked {
    if does { Ok(()) } else { Err(Defect::Inconsistent(row)) }
}

pub(super) fn sum(amounts: impl Iterator<Item = Amount>) -> Amount {
    Amount::from_sat(amounts.map(Amount::to_sat).fold(0, u64::saturating_add))
}
