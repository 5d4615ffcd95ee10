//! Looking at the account's locks, and unlocking them. A payout makes one.

use axum::{Extension, Json};
use quay_state::{Lock as Row, LockId, LockRefusal, Network, Secret};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    access::Access,
    payouts::watch_only,
    problem::{Answer, Body, Code, Path, Problem},
    service::{ITEMS_MAX, Service, Shared},
};
use crate::payouts::Condition;

/// A lock from or to the account, as Quay proves it. Credit its coins only from the feed.
#[derive(Serialize, ToSchema)]
pub(super) struct Lock {
    #[schema(value_type = String)]
    id: LockId,
    payer: String,
    payee: String,
    amount: u64,
    /// Anyone can write any, so escape it before you show it.
    #[schema(required)]
    memo: Option<String>,
    condition: Condition,
    state: LockState,
    /// What unlocked it, in hex.
    #[schema(value_type = Option<String>, required)]
    secret: Option<Secret>,
}

/// `overdue` is past its timeout: the secret still works, but it may return at any moment. `unlocked`
/// and `returned` are final.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(super) enum LockState {
    Open,
    Overdue,
    Unlocked,
    Returned,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Locks {
    locks: Vec<Lock>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Unlocking {
    /// 32 bytes, in hex.
    #[schema(value_type = String)]
    secret: Secret,
}

impl Lock {
    fn new(id: LockId, Row { payer, terms, state, .. }: Row, network: &Network) -> Self {
        let (state, secret) = match state {
            quay_state::LockState::Open => (LockState::Open, None),
            quay_state::LockState::Overdue { .. } => (LockState::Overdue, None),
            quay_state::LockState::Unlocked { secret, .. } => (LockState::Unlocked, Some(secret)),
            quay_state::LockState::Returned { .. } => (LockState::Returned, None),
        };
        Self {
            id,
            payer: network.address_of(payer).to_string(),
            payee: network.address_of(terms.to).to_string(),
            amount: terms.amount.to_sat(),
            memo: Some(terms.memo).filter(|memo| !memo.is_empty()),
            condition: Condition::new(terms.hash, terms.timeout),
            state,
            secret,
        }
    }
}

/// The newest 1,000 locks from and to the account, but for those that ended over 30 days ago.
///
/// The list is whole if one indexer is honest. A payer can also tell you a lock's id.
#[utoipa::path(
    get,
    path = "/v1/locks",
    responses((status = 200, body = Locks), (status = "default", body = Problem)),
)]
pub(super) async fn list_locks(service: Shared) -> Answer<Locks> {
    let (bridge, account) = (&service.account.bridge, service.account.address.id());
    let rows = bridge.locks_of(account, ITEMS_MAX as usize).await.map_err(anyhow::Error::from)?;
    let locks = rows.into_iter().map(|(id, row)| Lock::new(id, row, bridge.quay.network()));
    Ok(Json(Locks { locks: locks.collect() }))
}

/// One lock from or to the account. Check its payee, amount, hash and timeout before you act on it.
#[utoipa::path(
    get,
    path = "/v1/locks/{id}",
    params(("id" = String, Path)),
    responses((status = 200, body = Lock), (status = "default", body = Problem)),
)]
pub(super) async fn lock(service: Shared, Path(id): Path<LockId>) -> Answer<Lock> {
    let row = own_row(&service, id).await?;
    Ok(Json(Lock::new(id, row, service.account.bridge.quay.network())))
}

/// Shows the secret to everyone, which pays the lock to its payee. It costs nothing.
///
/// The service doesn't keep the secret, so repeat the call until it answers.
#[utoipa::path(
    post,
    path = "/v1/locks/{id}/unlock",
    params(("id" = String, Path)),
    request_body = Unlocking,
    responses((status = 200, body = Lock), (status = "default", body = Problem)),
)]
pub(super) async fn unlock(
    service: Shared,
    Extension(access): Extension<Access>,
    Path(id): Path<LockId>,
    Body(Unlocking { secret }): Body<Unlocking>,
) -> Answer<Lock> {
    access.may_pay.then_some(()).ok_or_else(watch_only)?;
    let (quay, row) = (&service.account.bridge.quay, own_row(&service, id).await?);
    let refused = |why: LockRefusal| Err(Problem::invalid(format!("the call {why}")));
    let row = match row.state {
        _ if secret.hash() != row.terms.hash => return refused(LockRefusal::WrongSecret),
        quay_state::LockState::Returned { .. } => return refused(LockRefusal::AlreadyReturned),
        quay_state::LockState::Unlocked { .. } => row,
        _ => quay.unlock(id, secret).await.map_err(anyhow::Error::from)?.value,
    };
    Ok(Json(Lock::new(id, row, quay.network())))
}

async fn own_row(service: &Service, id: LockId) -> Result<Row, Problem> {
    let (quay, account) = (&service.account.bridge.quay, service.account.address.id());
    quay.refresh().await.map_err(anyhow::Error::from)?;
    let row = quay.read_lock(id).await.map_err(anyhow::Error::from)?.value;
    row.filter(|row| [row.payer, row.terms.to].contains(&account))
        .ok_or_else(|| Problem::new(Code::NotFound, "the account has no lock with that id"))
}
