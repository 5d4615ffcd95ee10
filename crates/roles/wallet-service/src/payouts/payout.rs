//! A payout as callers see it.

use bitcoin::Txid;
use quay_state::{
    RequestId,
    bridge::{Withdrawal, WithdrawalStatus},
};
use serde::{Deserialize, Serialize};
use strum::Display;
use utoipa::ToSchema;

use super::order::Order;

/// A payment, and how far it has come.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub(crate) struct Payout {
    /// Its idempotency key, as it was first given.
    pub key: String,
    pub order: Order,
    pub state: PayoutState,
    /// Why it waits or has failed, for people.
    #[schema(required)]
    pub reason: Option<String>,
    /// When it was first asked for, in milliseconds of Unix time.
    pub created_ms: u64,
    /// The id of its latest request to Quay.
    #[schema(value_type = Option<String>, required)]
    pub request: Option<RequestId>,
    /// The block of Quay that holds that request.
    #[schema(required)]
    pub height: Option<u64>,
    /// Its withdrawals. A large one is paid in several parts, and a transfer has none.
    pub parts: Vec<Part>,
}

/// `pending` is not yet in a block of Quay. `accepted` is a withdrawal that waits for Keelchain.
/// `paid`, `failed` (proven never to be paid), `returned` (reclaimed or cancelled) and
/// `partly_returned` are final. `unknown` may have been paid, and is never sent again. `stopped` is a
/// file's row that Quay would not take: it is sent again if a file or a call repeats it.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema, Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub(crate) enum PayoutState {
    Pending,
    Accepted,
    Paid,
    Failed,
    Returned,
    PartlyReturned,
    Unknown,
    Stopped,
}

/// One withdrawal.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub(crate) struct Part {
    /// Its id on Quay.
    pub withdrawal: u64,
    /// `accepted`, `paid` or `returned`.
    pub state: PayoutState,
    /// The buried transaction that paid it.
    #[schema(value_type = Option<String>, required)]
    pub txid: Option<Txid>,
}

impl Payout {
    /// Takes in that Quay accepted it. `first` is the id of its first withdrawal, of `parts`.
    pub(super) fn accept(&mut self, height: u64, first: Option<u64>, parts: u64) {
        let part = |withdrawal| Part { withdrawal, state: PayoutState::Accepted, txid: None };
        self.parts = first.into_iter().flat_map(|it| it..it + parts).map(part).collect();
        self.state = if first.is_some() { PayoutState::Accepted } else { PayoutState::Paid };
        (self.height, self.reason) = (Some(height), None);
    }

    /// Takes in the proven row of one of its withdrawals.
    pub(super) fn see(&mut self, withdrawal: u64, row: &Withdrawal) {
        use PayoutState::*;
        let Some(part) = self.parts.iter_mut().find(|it| it.withdrawal == withdrawal) else {
            return;
        };
        match row.status {
            WithdrawalStatus::Paid(by) => (part.state, part.txid) = (Paid, Some(by.txid)),
            WithdrawalStatus::Reclaimed(_) => part.state = Returned,
            _ => {}
        }
        let has = |state| self.parts.iter().any(|part| part.state == state);
        self.state = match (has(Accepted), has(Paid), has(Returned)) {
            (true, ..) => Accepted,
            (false, true, true) => PartlyReturned,
            (false, true, false) => Paid,
            (false, false, _) => Returned,
        };
    }
}
