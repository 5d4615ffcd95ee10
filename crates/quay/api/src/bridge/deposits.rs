//! How far a deposit has come.

use bitcoin::{OutPoint, Txid, XOnlyPublicKey};
use params::KeelHeight;
use quay_state::bridge::{Deposit, DepositStatus, PlanStage, UnburiedSpend};
use quay_state::{AccountAddress, Amount, Blob, State, keys};
use serde::Serialize;
use utoipa::ToSchema;

use crate::schema::{Hex32, OutPointText};

/// Only `minted`, `refunded` and `lost` are final. A reorg can take a deposit back to an earlier state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "`reason` describes each")]
pub enum DepositState {
    Signing,
    Swept,
    Minted,
    Reorged,
    Unsweepable,
    Expiring,
    Refundable,
    Refunding,
    Refunded,
    Held,
    Diverted,
    Lost,
}

/// A payment to a deposit address. Its heights are Keelchain's.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
#[schema(as = Deposit)]
pub struct DepositView {
    /// The payment's output, which names the deposit whatever becomes of its Sweep.
    #[schema(value_type = OutPointText)]
    pub outpoint: OutPoint,
    /// The account that it is for.
    #[schema(value_type = crate::schema::Account)]
    pub account: AccountAddress,
    /// What was paid.
    #[schema(value_type = u64)]
    pub value: Amount,
    /// How far it has come.
    pub state: DepositState,
    /// The same, for people.
    pub reason: &'static str,
    /// The block at which it reached this state. For `reorged`, the newest block.
    #[schema(value_type = u32)]
    pub updated_height: KeelHeight,
    /// The block that holds the payment.
    #[schema(value_type = Option<u32>, required)]
    pub mined_height: Option<KeelHeight>,
    /// Once this block is mined, a Refund can be sent.
    #[schema(value_type = Option<u32>, required)]
    pub refund_height: Option<KeelHeight>,
    /// Its Sweep, its Refund or another spend, once one is mined.
    #[schema(value_type = Option<Hex32>, required)]
    pub txid: Option<Txid>,
    /// How deep that is, counted until it is buried.
    pub confirmations: u32,
    /// The value, less its share of the Sweep's fee. It went to the lender if there was an advance,
    /// and otherwise to the account.
    #[schema(value_type = Option<u64>, required)]
    pub minted: Option<Amount>,
    /// The key that can take it back, which says whose address was paid. Anyone can make an address
    /// for an account with a key of their own.
    #[schema(value_type = Hex32)]
    pub refund_key: XOnlyPublicKey,
    /// Whether a lender may advance it.
    pub fast: bool,
    /// The most of its value that its Sweep may cost it, in percent. Its address commits to that.
    pub fee_cap_percent: u8,
    /// What a lender paid the account for it. That is final, whatever becomes of the deposit.
    #[schema(value_type = Option<u64>, required)]
    pub advanced: Option<Amount>,
    /// The newest block when it did.
    #[schema(value_type = Option<u32>, required)]
    pub advanced_height: Option<KeelHeight>,
}

impl DepositView {
    /// The deposit at `outpoint`, if it is in the state.
    pub fn of(state: &State, outpoint: OutPoint) -> Option<Self> {
        Some(Self::of_row(state, outpoint, state.deposits.get(&outpoint)?))
    }

    pub(crate) fn of_row(state: &State, outpoint: OutPoint, deposit: &Deposit) -> Self {
        let params = state.params();
        let buried = |txid| Some((txid, params.burial_blocks.into()));
        let (spend, minted) = match deposit.status {
            DepositStatus::Minted { amount, sweep, .. } => (buried(sweep), Some(amount)),
            DepositStatus::Refunded { refund: spend, .. } | DepositStatus::Lost { spend, .. } => {
                (buried(spend), None)
            }
            DepositStatus::Waiting | DepositStatus::Unsweepable => (
                state.spender(&outpoint).map(|by| (by.txid, by.height.depth_at(state.tip()))),
                None,
            ),
        };
        let (named, updated_height, reason) = progress(state, outpoint, deposit);
        Self {
            outpoint,
            account: state.address_of(deposit.account()),
            value: deposit.value,
            state: named,
            reason,
            updated_height,
            mined_height: deposit.mined,
            refund_height: deposit.mined.map(|mined| refund_height(state, mined)),
            txid: spend.map(|(txid, _)| txid),
            confirmations: spend.map_or(0, |(_, depth)| depth),
            minted,
            refund_key: deposit.terms.refund_key,
            fast: deposit.fast,
            fee_cap_percent: deposit.terms.fee_cap.percent(),
            advanced: deposit.advance.map(|it| it.paid),
            advanced_height: deposit.advance.map(|it| it.at),
        }
    }

    /// The rows from which a client checks it.
    pub fn keys(&self) -> Vec<Blob> {
        let outpoint = &self.outpoint;
        vec![keys::deposits(outpoint).bytes().clone(), keys::watches(outpoint).bytes().clone()]
    }
}

fn refund_height(state: &State, mined: KeelHeight) -> KeelHeight {
    mined + state.params().refund_blocks.saturating_sub(1)
}

fn progress(
    state: &State,
    outpoint: OutPoint,
    deposit: &Deposit,
) -> (DepositState, KeelHeight, &'static str) {
    use DepositState::*;
    let tip = state.tip();
    match (deposit.status, state.unburied_spend(&outpoint), deposit.mined) {
        (DepositStatus::Minted { at, .. }, ..) if deposit.advance.is_some() => {
            (Minted, at, "the account had an advance, so the mint went to its lender")
        }
        (DepositStatus::Minted { at, .. }, ..) => (Minted, at, "the coins are in the account"),
        (DepositStatus::Refunded { at, .. }, ..) => (
            Refunded,
            at,
            "its depositor took it back, or its Sweep came a week late and is undone",
        ),
        (DepositStatus::Lost { at, .. }, ..) => (
            Lost,
            at,
            "it was spent by neither its Refund nor a Sweep that Quay knows, so nobody is credited",
        ),
        (_, Some((by, UnburiedSpend::Sweep)), _) => {
            (Swept, by.height, "it is in the vault, and is minted once that is buried")
        }
        (_, Some((by, UnburiedSpend::Refund)), _) => {
            (Refunding, by.height, "a spend after its timeout is mined, and is checked once buried")
        }
        (_, Some((by, UnburiedSpend::Unknown)), _) => (
            Diverted,
            by.height,
            "an unknown transaction spent it before its timeout; it is lost if that is buried",
        ),
        (.., None) => (Reorged, tip, "a reorg took the payment; it goes on if it is mined again"),
        (.., Some(mined)) if tip >= refund_height(state, mined) => {
            (Refundable, refund_height(state, mined), "it has timed out, and can be taken back")
        }
        (DepositStatus::Unsweepable, _, Some(mined)) => {
            (Unsweepable, mined, "it is too small or too large; take it back after its timeout")
        }
        (.., Some(mined)) if tip > state.last_planning_height(deposit, mined) => {
            let since = state.last_planning_height(deposit, mined) + 1u32;
            (Expiring, since, "it is too late for a new Sweep; take it back after its timeout")
        }
        (.., Some(mined)) if state.over_fee_cap.contains(&outpoint) => (
            Held,
            mined,
            "a Sweep would cost more than its address allows; it is swept when fees fall, or can be \
             taken back after its timeout",
        ),
        (.., Some(mined)) => {
            let reason = match deposit.plans.iter().find_map(|id| state.open_plans.get(id)) {
                Some(PlanStage::Signing { .. }) => "the operators are signing its Sweep",
                Some(PlanStage::Sent { .. }) => "its Sweep is signed, and waits for a block",
                None => "it waits for signers",
            };
            (Signing, mined, reason)
        }
    }
}
