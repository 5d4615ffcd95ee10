//! A crossing of either kind, for streams that tell of both.

use quay_state::State;
use quay_state::bridge::{CrossingId, Finished};
use serde::Serialize;
use utoipa::ToSchema;

use super::deposits::{DepositState, DepositView};
use super::listing::Crossing;
use super::withdrawals::{WithdrawalState, WithdrawalView};

#[derive(Clone, PartialEq, Serialize, ToSchema)]
#[serde(untagged)]
#[schema(as = Crossing)]
pub(crate) enum AnyCrossing {
    Deposit(DepositView),
    Withdrawal(WithdrawalView),
}

impl AnyCrossing {
    pub(crate) fn current(state: &State, id: CrossingId) -> Option<Self> {
        let deposit = DepositView::current(state, id).map(Self::Deposit);
        deposit.or_else(|| WithdrawalView::current(state, id).map(Self::Withdrawal))
    }

    pub(crate) fn finished(state: &State, row: &Finished) -> Option<Self> {
        let deposit = DepositView::finished(state, row).map(Self::Deposit);
        deposit.or_else(|| WithdrawalView::finished(state, row).map(Self::Withdrawal))
    }

    pub(crate) fn id(&self) -> CrossingId {
        match self {
            Self::Deposit(it) => CrossingId::Deposit(it.outpoint),
            Self::Withdrawal(it) => CrossingId::Withdrawal(it.id),
        }
    }

    pub(crate) fn has_ended(&self) -> bool {
        match self {
            Self::Deposit(it) => {
                matches!(
                    it.state,
                    DepositState::Minted | DepositState::Refunded | DepositState::Lost
                )
            }
            Self::Withdrawal(it) => {
                matches!(it.state, WithdrawalState::Paid | WithdrawalState::Reclaimed)
            }
        }
    }
}
