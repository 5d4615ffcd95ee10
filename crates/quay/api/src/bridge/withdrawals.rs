//! How far a withdrawal has come.

use bitcoin::{Address, Txid};
use params::KeelHeight;
use quay_state::bridge::{BatchId, Mined, ReclaimForm, Withdrawal, WithdrawalId, WithdrawalStatus};
use quay_state::{AccountAddress, Amount, Blob, State, keys};
use serde::Serialize;
use utoipa::ToSchema;

use super::ADDRESSES;
use crate::schema::{self, Hex32};

/// Only `paid` and `reclaimed` are final. A reorg can take a withdrawal back to an earlier state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "`reason` describes each")]
pub enum WithdrawalState {
    Queued,
    Batched,
    Mined,
    Paid,
    Reclaimable,
    Reclaiming,
    Reclaimed,
}

/// A withdrawal, or one part of a large one. Its heights are Keelchain's.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
#[schema(as = Withdrawal)]
pub struct WithdrawalView {
    /// Its number, which names it through fee bumps, rival payouts and reorgs.
    #[schema(value_type = u64)]
    pub id: WithdrawalId,
    /// Whose it is.
    #[schema(value_type = crate::schema::Account)]
    pub account: AccountAddress,
    /// Where it is paid.
    pub address: String,
    /// What is paid there.
    #[schema(value_type = u64)]
    pub amount: Amount,
    /// What its operator gets on top.
    #[schema(value_type = u64)]
    pub fee: Amount,
    /// How many parts of the same request follow it, under the next numbers.
    pub parts_after: u32,
    /// How far it has come.
    pub state: WithdrawalState,
    /// The same, for people.
    pub reason: &'static str,
    /// The block at which it reached this state. For `reclaiming`, the newest block.
    #[schema(value_type = u32)]
    pub updated_height: KeelHeight,
    /// The newest block when it was asked for.
    #[schema(value_type = u32)]
    pub requested_height: KeelHeight,
    /// From this block on, its owner may reclaim it.
    #[schema(value_type = u32)]
    pub reclaim_height: KeelHeight,
    /// The timeout path that its owner chose.
    #[schema(value_type = Option<schema::ReclaimForm>, required)]
    pub reclaim_form: Option<ReclaimForm>,
    /// Its payout, once one is mined.
    #[schema(value_type = Option<Hex32>, required)]
    pub txid: Option<Txid>,
    /// How deep that is, counted until it is buried.
    pub confirmations: u32,
    #[serde(skip)]
    batch: Option<BatchId>,
}

impl WithdrawalView {
    /// The withdrawal with this number, if it is in the state.
    pub fn of(state: &State, id: WithdrawalId) -> Option<Self> {
        Self::of_row(state, id, state.withdrawals.get(&id)?)
    }

    pub(crate) fn of_row(state: &State, id: WithdrawalId, row: &Withdrawal) -> Option<Self> {
        let params = state.params();
        let batch = if let WithdrawalStatus::Batched(id) = row.status { Some(id) } else { None };
        let payout = state.payout_of(id, row.status);
        let (named, updated_height, reason) = progress(state, (id, row), batch, payout);
        let depth = payout.map_or(0, |by| by.height.depth_at(state.tip()));
        Some(Self {
            id,
            account: state.address_of(row.account),
            address: Address::from_script(&row.script, ADDRESSES).ok()?.to_string(),
            amount: row.amount,
            fee: row.fee,
            parts_after: row.parts_after,
            state: named,
            reason,
            updated_height,
            requested_height: row.requested,
            reclaim_height: row.requested + params.reclaim_blocks,
            reclaim_form: row.reclaim,
            txid: payout.map(|by| by.txid),
            confirmations: depth.min(params.burial_blocks.into()),
            batch,
        })
    }

    /// The rows from which a client checks it.
    pub fn keys(&self, state: &State) -> Vec<Blob> {
        let mut keys = vec![keys::withdrawals(&self.id).bytes().clone()];
        if let Some(batch) = self.batch {
            keys.push(keys::batches(&batch).bytes().clone());
            keys.push(keys::mined_parts(&batch).bytes().clone());
            let mined = state.batches.get(&batch).and_then(|batch| batch.mined);
            keys.extend(mined.map(|by| keys::attempts(&(batch, by.txid)).bytes().clone()));
        }
        keys
    }
}

fn progress(
    state: &State,
    (id, row): (WithdrawalId, &Withdrawal),
    batch: Option<BatchId>,
    payout: Option<Mined>,
) -> (WithdrawalState, KeelHeight, &'static str) {
    use WithdrawalState::*;
    let (params, tip) = (state.params(), state.tip());
    let due = row.requested + params.reclaim_blocks;
    match (row.status, payout, row.reclaim) {
        (WithdrawalStatus::Paid(by), ..) => {
            (Paid, by.height + params.burial_blocks.saturating_sub(1), "its payout is buried")
        }
        (WithdrawalStatus::Reclaimed(at), ..) => {
            (Reclaimed, at, "it is back in the account, with its fee")
        }
        (_, Some(by), _) => (Mined, by.height, "its payout is mined, but not yet buried"),
        (.., Some(ReclaimForm::OnQuay)) => (Reclaiming, tip, "it is on its way back to Quay"),
        (.., Some(ReclaimForm::FromVault)) => {
            (Reclaiming, tip, "it will be paid out of the vault, unless an operator returns")
        }
        _ if tip >= due => (Reclaimable, due, "nobody paid it in time, so it can be reclaimed"),
        _ => match batch.and_then(|batch| state.batches.get(&batch)) {
            Some(batch) => (Batched, batch.made, "it is in a batch that waits for its payout"),
            None if state.standby.contains(&id) => {
                (Queued, row.requested, "it has no deadline, and waits behind those that do")
            }
            None => (Queued, row.requested, "it waits for the next batch"),
        },
    }
}
