//! Deposits and withdrawals, singly and by the page.

use axum::Json;
use bitcoin::OutPoint;
use quay_client::wire::{Code, Problem, Search};
use quay_proof::ProvenRead;
use quay_state::bridge::{Archived, CrossingId, Cursor, Finished, WithdrawalId};
use quay_state::{AccountAddress, AccountId, Blob, QuayHeight, State, keys};
use replica::Head;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::bridge::{Crossing, DepositView, Page, WithdrawalView, text_of};
use crate::error::ApiError;
use crate::json::extract::{Answer, Path, Query, Shared};
use crate::schema::{Hex, OutPointText};
use crate::service::Service;

pub(crate) const PAGE_MAX: usize = 100;
const PAGE_DEFAULT: usize = 25;

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Lookup {
    /// The answer comes from this height of Quay or a later one, or not at all.
    #[serde(default)]
    #[param(value_type = Option<u64>)]
    min_height: QuayHeight,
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
    min_height: QuayHeight,
    /// Whether to add the rows that prove the answer.
    #[serde(default)]
    proof: bool,
}

pub(crate) fn page_size(limit: Option<usize>) -> Result<usize, ApiError> {
    let size = Some(limit.unwrap_or(PAGE_DEFAULT)).filter(|size| (1..=PAGE_MAX).contains(size));
    size.ok_or_else(|| ApiError::new(Code::Malformed, format!("limit must be 1 to {PAGE_MAX}")))
}

/// When an answer held.
#[derive(Serialize, ToSchema)]
pub(crate) struct AsOf {
    /// The block of Quay after which this holds.
    #[schema(value_type = u64)]
    height: QuayHeight,
    /// The newest Keelchain block that Quay had seen by then.
    #[schema(value_type = u32)]
    keelchain_height: params::KeelHeight,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    proof: Option<ProvenRows>,
}

/// The rows behind an answer: `keys`, their `values` with Merkle paths, and the certified `head`.
#[derive(Serialize, ToSchema)]
struct ProvenRows {
    #[schema(value_type = Vec<Hex>)]
    keys: Vec<Blob>,
    /// The final row of each crossing that has left the state: its `index`, its `entry`, and a `path`
    /// to one of the archive's peaks. The peaks are one of the rows.
    #[schema(value_type = Vec<Object>)]
    archived: Vec<Archived>,
    /// The peaks' row under earlier certified heads. The path of a crossing from before a gap in this
    /// indexer's archive leads to one of those.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Object>, required = false)]
    earlier: Vec<ProvenRead>,
    #[serde(flatten)]
    #[schema(value_type = Object)]
    read: Option<ProvenRead>,
}

impl AsOf {
    pub(crate) fn new(
        head: &Head,
        proof: bool,
        keys: impl IntoIterator<Item = Blob>,
        (archived, earlier): (Vec<Archived>, Vec<ProvenRead>),
    ) -> Self {
        let proof = proof.then(|| {
            let mut keys: Vec<_> = keys.into_iter().collect();
            keys.push(keys::keelchain(&()).bytes().clone());
            keys.extend(archived.first().map(|_| keys::archive(&()).bytes().clone()));
            keys.sort_unstable();
            keys.dedup();
            ProvenRows { read: head.read(&keys), keys, archived, earlier }
        });
        Self { height: head.height(), keelchain_height: head.state().tip(), proof }
    }

    /// Adds the proof that a light `head` couldn't give.
    async fn complete(mut self, service: &Service, head: &Head) -> Result<Self, ApiError> {
        if let Some(proof) = self.proof.as_mut().filter(|_| head.state().is_light()) {
            let read = service.prove(head, proof.keys.clone()).await?;
            (self.height, proof.read) = (read.head.header.height, Some(read));
        }
        Ok(self)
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
    /// Whether this node says that it has the whole archive. If not, the list may lack crossings that
    /// ended over `finished_blocks` ago.
    has_archive: bool,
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
        (status = 404, body = Problem, description = "It is not mined, its address is not open, or only an indexer has it now"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn deposit(
    service: Shared,
    Path(outpoint): Path<OutPoint>,
    Query(lookup): Query<Lookup>,
) -> Answer<Found<DepositView>> {
    find(&service, CrossingId::Deposit(outpoint), lookup).await
}

/// A withdrawal.
#[utoipa::path(
    get,
    path = "/v1/bridge/withdrawals/{id}",
    params(("id" = u64, Path, description = "The `number` in its request's outcome"), Lookup),
    responses(
        (status = 200, body = Found<WithdrawalView>),
        (status = 404, body = Problem, description = "There is none yet"),
        (status = 410, body = Problem, description = "It has ended, and only an indexer has it now"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn withdrawal(
    service: Shared,
    Path(id): Path<WithdrawalId>,
    Query(lookup): Query<Lookup>,
) -> Answer<Found<WithdrawalView>> {
    find(&service, CrossingId::Withdrawal(id), lookup).await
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
    list(&service, address, paging).await
}

/// An account's withdrawals.
///
/// Each row names the one before it, so a proof also shows that none in the state was left out. An
/// indexer could leave out one that has ended.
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
    list(&service, address, paging).await
}

async fn find<T: Crossing>(service: &Service, id: CrossingId, lookup: Lookup) -> Answer<Found<T>> {
    service.reach(lookup.min_height).await?;
    service.with_tries(|| find_once(service, id, lookup)).await
}

async fn find_once<T: Crossing>(
    service: &Service,
    id: CrossingId,
    lookup: Lookup,
) -> Answer<Found<T>> {
    let (mut head, mut _turn) = (service.replica.head(), None);
    if T::current(head.state(), id).is_none() {
        // A call that waits must not keep an old state in memory.
        drop(head);
        _turn = node_runtime::worker_place().await;
        head = service.replica.head();
    }
    let (state, mut archived) = (head.state(), (Vec::new(), Vec::new()));
    let mut item = T::current(state, id);
    if item.is_none() {
        archived = service.archived(&head, &Search::One(id), 1, lookup.proof).await?;
        item = archived.0.first().and_then(|leaf| T::finished(state, &Finished::of(&leaf.entry)?));
    }
    let item = item.ok_or_else(|| absence(state, id))?;
    let as_of = AsOf::new(&head, lookup.proof, item.rows(state), archived);
    Ok(Json(Found { as_of: as_of.complete(service, &head).await?, item }))
}

/// Why a node has no such crossing. Withdrawals are numbered, so the state shows which there have been.
fn absence(state: &State, id: CrossingId) -> ApiError {
    match id {
        CrossingId::Withdrawal(id) if id < state.generation().first_withdrawal() => ApiError::new(
            Code::NotFound,
            format!("withdrawal {id} would be from before a refounding"),
        ),
        CrossingId::Withdrawal(id) if id.0 < state.next_numbers().withdrawals => {
            let why = format!("withdrawal {id} has ended and is archived: ask an indexer");
            ApiError::new(Code::Archived, why)
        }
        CrossingId::Withdrawal(id) => {
            ApiError::new(Code::NotFound, format!("there is no withdrawal {id} yet"))
        }
        CrossingId::Deposit(outpoint) => {
            let why = "it is not mined, its address is not open, or only an indexer has it now";
            ApiError::new(Code::NotFound, format!("this node has no deposit {outpoint}: {why}"))
        }
    }
}

async fn list<T: Crossing>(
    service: &Service,
    address: AccountAddress,
    paging: Paging,
) -> Answer<Listed<T>> {
    let (account, size) = (address.on(service.replica.network())?, page_size(paging.limit)?);
    let from = T::start(paging.cursor.as_deref())
        .ok_or_else(|| ApiError::new(Code::Rejected, "no page of this list gave that cursor"))?;
    service.reach(paging.min_height).await?;
    service.with_tries(|| list_once(service, (account, from), size, paging.proof)).await
}

async fn list_once<T: Crossing>(
    service: &Service,
    (account, from): (AccountId, Cursor),
    size: usize,
    proof: bool,
) -> Answer<Listed<T>> {
    let mut seat = service.history_worker.sit(&service.replica).await;
    seat.head = service.with_lists_of(&seat.head, account).await?;
    let head = seat.head.clone();
    let search = Search::OfAccount { account, from };
    let has_archive = service.has_archive(&seat.head, &search).await?;
    let (archived, earlier) = service.archived(&seat.head, &search, size + 1, proof).await?;
    let page = seat.work(move |head, index| {
        let state = head.state();
        let Page { items, archived, next } =
            Page::<T>::merge(state, T::in_state(state, index, account, from), archived, size);
        let keys =
            items.iter().flat_map(|it| it.rows(state)).chain(T::anchor(state, account, from));
        let keys = keys.chain([quay_state::keys::finished_counts(&account).bytes().clone()]);
        let as_of = AsOf::new(head, proof, keys, (archived, earlier));
        Listed { next_cursor: next.map(text_of), has_archive, items, as_of }
    });
    let page = page.await?;
    Ok(Json(Listed { as_of: page.as_of.complete(service, &head).await?, ..page }))
}
