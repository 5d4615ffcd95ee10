//! A payout as callers see it.

use bitcoin::Txid;
use quay_state::{
    Lock, LockState, RequestId, Secret,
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
    /// The id of its latest request to Quay. Once a lock is `accepted`, this is the lock's id.
    #[schema(value_type = Option<String>, required)]
    pub request: Option<RequestId>,
    /// The block of Quay that holds that request.
    #[schema(required)]
    pub height: Option<u64>,
    /// Its withdrawals. A large one is paid in several parts, and a transfer has none.
    pub parts: Vec<Part>,
    /// Whether any of those is still not mined after 12 blocks.
    #[serde(default)]
    #[schema(required)]
    pub overdue: bool,
    /// Whether this copy will take back each of those that times out.
    #[serde(default)]
    #[schema(required)]
    pub reclaims: bool,
    /// What unlocked its lock, in hex.
    #[schema(value_type = Option<String>, required)]
    pub secret: Option<Secret>,
}

/// `pending` is not yet in a block of Quay. `accepted` is a withdrawal that waits for Keelchain,
/// or a lock that has not ended. `paid`, `failed` (proven never to be paid), `returned` (reclaimed or cancelled) and
/// `partly_returned` are final. `unknown` may have been paid, and is never sent again. `stopped` is a
/// file's row that Quay would not take: it is sent again if a file or a call repeats it. `held`
/// lacks coins or the hot key's limit, and goes on by itself once there is enough.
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
    Held,
}

/// One withdrawal.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub(crate) struct Part {
    /// Its id on Quay.
    pub withdrawal: u64,
    /// `accepted`, `paid` or `returned`.
    pub state: PayoutState,
    /// The transaction that pays it, from the mempool on. Until it is `paid`, a fee bump or a reorg
    /// can replace that.
    #[schema(value_type = Option<String>, required)]
    pub txid: Option<Txid>,
    /// How far it has come, while it is `accepted`.
    #[schema(required)]
    pub stage: Option<Stage>,
    /// That transaction's confirmations, while it is `accepted`. It is 0 in the mempool.
    #[schema(required)]
    pub depth: Option<u32>,
    /// The Keelchain block from which it can be reclaimed, while it is `accepted`.
    #[schema(required)]
    pub reclaim_height: Option<u32>,
}

/// `waiting` has no transaction yet, `sent` has one in the mempool, and `mined` in a block.
/// `reclaimable` has timed out. `stalled` waits for the end of a deep reorg.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Stage {
    Waiting,
    Sent,
    Mined,
    Reclaimable,
    Reclaiming,
    Stalled,
}

impl Part {
    pub(super) fn new(withdrawal: u64, state: PayoutState, txid: Option<Txid>) -> Self {
        Self { withdrawal, state, txid, stage: None, depth: None, reclaim_height: None }
    }
}

impl Payout {
    /// Takes in that Quay accepted it. `first` is the id of its first withdrawal, of `parts`.
    pub(super) fn accept(&mut self, height: u64, first: Option<u64>, parts: u64) {
        let part = |withdrawal| Part::new(withdrawal, PayoutState::Accepted, None);
        self.parts = first.into_iter().flat_map(|it| it..it + parts).map(part).collect();
        let is_open = first.is_some() || self.order.lock.is_some();
        self.state = if is_open { PayoutState::Accepted } else { PayoutState::Paid };
        (self.height, self.reason) = (Some(height), None);
    }

    /// Takes in the row of its lock, as proven at a `height` of Quay.
    pub(super) fn see_lock(&mut self, row: Option<&Lock>, height: u64) {
        if self.state != PayoutState::Accepted {
            return;
        }
        match row.map(|row| row.state) {
            Some(LockState::Unlocked { secret, .. }) => {
                (self.state, self.secret) = (PayoutState::Paid, Some(secret));
            }
            Some(LockState::Returned { .. }) => self.state = PayoutState::Returned,
            None if self.height.is_some_and(|made| made <= height) => {
                self.state = PayoutState::Unknown;
                self.reason =
                    Some("its lock ended long ago; if it returned, the feed has that".into());
            }
            _ => {}
        }
    }

    /// Takes in the proven row of one of its withdrawals.
    pub(super) fn see(&mut self, withdrawal: u64, row: &Withdrawal) {
        use PayoutState::*;
        let Some(part) = self.parts.iter_mut().find(|it| it.withdrawal == withdrawal) else {
            return;
        };
        match row.status {
            WithdrawalStatus::Paid(by) => *part = Part::new(withdrawal, Paid, Some(by.txid)),
            WithdrawalStatus::Reclaimed(_) => *part = Part::new(withdrawal, Returned, None),
            _ => {}
        }
        let has = |state| self.parts.iter().any(|part| part.state == state);
        self.state = match (has(Accepted), has(Paid), has(Returned)) {
            (true, ..) => Accepted,
            (false, true, true) => PartlyReturned,
            (false, true, false) => Paid,
            (false, false, _) => Returned,
        };
        if self.state != Accepted {
            (self.overdue, self.reclaims) = (false, false);
        }
    }
}
