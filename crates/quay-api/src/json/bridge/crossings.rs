//! Deposits and withdrawals, singly and by the page.

use axum::Json;
use bitcoin::OutPoint;
use ledger::bridge::WithdrawalId;
use ledger::{AccountAddress, Blob, Height, keys};
use quay_client::wire::{Code, Problem};
use quay_proof::ProvenRead;
use replica::Head;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::head_from;
use crate::bridge::{DepositView, WithdrawalView, withdrawals_of};
use crate::error::ApiError;
use crate::json::{Answer, Path, Query, Shared};
use crate::schema::{Hex, OutPointText};

pub(super) const PAGE_MAX: usize = 100;
const PAGE_DEFAULT: usize = 25;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Lookup {
    /// The answer comes from this height of Quay or a later one, or not at all.
    #[serde(default)]
    #[param(value_type = Option<u64>)]
    min_height: Height,
    /// Whether to add the rows that prove the answer.
    #[serde(default)]
    proof: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Paging {
    /// The last page's `next_cursor`.
    cursor: Option<String>,
    /// The most crossings to list.
    #[param(minimum = 1, maximum = 100, default = 25)]
    limit: Option<usize>,
    /// The answer comes from this height of Quay or a later one, or not at all.
    #[serde(default)]
    #[param(value_type = Option<u64>)]
    min_height: Height,
    /// Whether to add the rows that prove the answer.
    #[serde(default)]
    proof: bool,
}

impl Paging {
    fn cursor<T: std::str::FromStr>(&self) -> Result<Option<T>, ApiError> {
        let cursor = self.cursor.as_deref().map(str::parse).transpose();
        cursor.map_err(|_| ApiError::new(Code::Rejected, "no page of this list gave that cursor"))
    }
}

pub(super) fn page_size(limit: Option<usize>) -> Result<usize, ApiError> {
    let size = Some(limit.unwrap_or(PAGE_DEFAULT)).filter(|size| (1..=PAGE_MAX).contains(size));
    size.ok_or_else(|| ApiError::new(Code::Malformed, format!("limit must be 1 to {PAGE_MAX}")))
}

/// When an answer held.
#[derive(Serialize, ToSchema)]
struct AsOf {
    /// The block of Quay after which this holds.
    #[schema(value_type = u64)]
    height: Height,
    /// The newest Keelchain block that Quay had seen by then.
    #[schema(value_type = u32)]
    keelchain_height: params::Height,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    proof: Option<ProvenRows>,
}

/// The rows behind an answer: `keys`, their `values` with Merkle paths, and the certified `head`.
#[derive(Serialize, ToSchema)]
struct ProvenRows {
    #[schema(value_type = Vec<Hex>)]
    keys: Vec<Blob>,
    #[serde(flatten)]
    #[schema(value_type = Object)]
    read: Option<ProvenRead>,
}

impl AsOf {
    fn new(head: &Head, proof: bool, keys: impl IntoIterator<Item = Blob>) -> Self {
        let proof = proof.then(|| {
            let mut keys: Vec<_> = keys.into_iter().collect();
            keys.push(keys::keelchain(&()).bytes().clone());
            keys.sort_unstable();
            keys.dedup();
            ProvenRows { read: head.read(&keys), keys }
        });
        Self { height: head.height(), keelchain_height: head.state().tip(), proof }
    }
}

#[derive(Serialize, ToSchema)]
pub(super) struct Found<T> {
    item: T,
    #[serde(flatten)]
    as_of: AsOf,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Listed<T> {
    /// Newest first.
    items: Vec<T>,
    /// The `cursor` for the next page, if there is one.
    #[schema(required)]
    next_cursor: Option<String>,
    #[serde(flatten)]
    as_of: AsOf,
}

/// A deposit.
#[utoipa::path(
    get,
    path = "/v1/bridge/deposits/{outpoint}",
    params(("outpoint" = OutPointText, Path), Lookup),
    responses(
        (status = 200, body = Found<DepositView>),
        (status = 404, body = Problem, description = "It is not mined, its address is not open, or it ended long ago"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn deposit(
    service: Shared,
    Path(outpoint): Path<OutPoint>,
    Query(lookup): Query<Lookup>,
) -> Answer<Found<DepositView>> {
    let head = head_from(&service, lookup.min_height).await?;
    let item = DepositView::of(head.state(), outpoint).ok_or_else(|| {
        let why = "it is not mined, its address is not open, or it ended long ago";
        ApiError::new(Code::NotFound, format!("Quay has no deposit {outpoint}: {why}"))
    })?;
    Ok(Json(Found { as_of: AsOf::new(&head, lookup.proof, item.keys()), item }))
}

/// A withdrawal.
#[utoipa::path(
    get,
    path = "/v1/bridge/withdrawals/{id}",
    params(("id" = u64, Path, description = "The `number` in its request's outcome"), Lookup),
    responses(
        (status = 200, body = Found<WithdrawalView>),
        (status = 404, body = Problem, description = "There is none yet, or it ended long ago"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn withdrawal(
    service: Shared,
    Path(id): Path<WithdrawalId>,
    Query(lookup): Query<Lookup>,
) -> Answer<Found<WithdrawalView>> {
    let head = head_from(&service, lookup.min_height).await?;
    let item = WithdrawalView::of(head.state(), id).ok_or_else(|| {
        let why = "there is none yet, or it ended long ago";
        ApiError::new(Code::NotFound, format!("Quay has no withdrawal {id}: {why}"))
    })?;
    Ok(Json(Found { as_of: AsOf::new(&head, lookup.proof, item.keys(head.state())), item }))
}

/// An account's deposits, by the blocks that hold them.
///
/// A reorg can move a deposit to another page. A proof shows that each is as stated, but not that
/// none was left out.
#[utoipa::path(
    get,
    path = "/v1/bridge/accounts/{id}/deposits",
    params(("id" = crate::schema::Account, Path), Paging),
    responses((status = 200, body = Listed<DepositView>), (status = "default", body = Problem)),
)]
pub(super) async fn deposits(
    service: Shared,
    Path(address): Path<AccountAddress>,
    Query(paging): Query<Paging>,
) -> Answer<Listed<DepositView>> {
    let account = address.on(service.replica.network())?;
    let (from, size) = (paging.cursor()?, page_size(paging.limit)?);
    head_from(&service, paging.min_height).await?;
    let page = service.desk.work(&service.replica, move |head, index| {
        let mut places = index.deposits_of(head.state(), account, from);
        let listed = places.by_ref().take(size);
        let items: Vec<_> =
            listed.filter_map(|place| DepositView::of(head.state(), place.outpoint)).collect();
        let as_of = AsOf::new(head, paging.proof, items.iter().flat_map(DepositView::keys));
        Listed { next_cursor: places.next().map(|place| place.to_string()), items, as_of }
    });
    page.await.map(Json)
}

/// An account's withdrawals.
///
/// Each row names the one before it, so a proof also shows that none was left out.
#[utoipa::path(
    get,
    path = "/v1/bridge/accounts/{id}/withdrawals",
    params(("id" = crate::schema::Account, Path), Paging),
    responses((status = 200, body = Listed<WithdrawalView>), (status = "default", body = Problem)),
)]
pub(super) async fn withdrawals(
    service: Shared,
    Path(address): Path<AccountAddress>,
    Query(paging): Query<Paging>,
) -> Answer<Listed<WithdrawalView>> {
    let account = address.on(service.replica.network())?;
    let (from, size) = (paging.cursor()?.map(WithdrawalId), page_size(paging.limit)?);
    head_from(&service, paging.min_height).await?;
    let page = service.desk.work(&service.replica, move |head, _| {
        let state = head.state();
        let mut ids = withdrawals_of(state, account, from);
        let items: Vec<_> =
            ids.by_ref().take(size).filter_map(|id| WithdrawalView::of(state, id)).collect();
        let start = match from {
            Some(id) => keys::withdrawals(&id).bytes().clone(),
            None => keys::newest_withdrawals(&account).bytes().clone(),
        };
        let keys = items.iter().flat_map(|item| item.keys(state)).chain([start]);
        let as_of = AsOf::new(head, paging.proof, keys);
        Listed { next_cursor: ids.next().map(|id| id.to_string()), items, as_of }
    });
    page.await.map(Json)
}
