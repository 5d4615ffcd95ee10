//! Reading the state.

use async_stream::try_stream;
use axum::Json;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures::Stream;
use quay_client::wire::{Keys, MAX_BATCH, MAX_CALL_BYTES};
use quay_proof::ProvenRead;
use quay_state::{
    Account, AccountAddress, AccountId, Amount, MAX_REQUEST_BYTES, Network, Nonce, QuayHeight,
    codec, keys,
};
use serde::Serialize;
use utoipa::ToSchema;

use super::{
    Problem,
    extract::{Answer, Body, Floor, Listening, Path, Query, Shared},
};
use crate::error::ApiError;
use crate::schema::Hex;
use crate::service::Service;

#[derive(Serialize, ToSchema)]
pub(super) struct NetworkView {
    /// Its `id`, the `sequencers`' keys, `turn_ms` and the least `fee`.
    #[schema(value_type = Object)]
    network: Network,
    /// The lowest height whose block and outcomes this node keeps.
    #[schema(value_type = u64)]
    oldest_height: QuayHeight,
    /// The largest request, in its binary encoding.
    max_request_bytes: usize,
    /// The largest HTTP body.
    max_body_bytes: usize,
    /// The most keys in one read.
    max_keys: usize,
}

/// The network and its limits.
///
/// Nothing proves this answer: get the sequencers' keys from someone you trust.
#[utoipa::path(get, path = "/v1/network", responses((status = 200, body = NetworkView)))]
pub(super) async fn network(service: Shared) -> Json<NetworkView> {
    Json(NetworkView {
        network: service.replica.network().clone(),
        oldest_height: service.replica.oldest(),
        max_request_bytes: MAX_REQUEST_BYTES,
        max_body_bytes: MAX_CALL_BYTES,
        max_keys: MAX_BATCH,
    })
}

#[derive(Serialize, ToSchema)]
pub(super) struct AccountView {
    /// Whose it is.
    #[schema(value_type = crate::schema::Account)]
    account: AccountAddress,
    /// What the account can spend. One that doesn't exist has 0.
    #[schema(value_type = u64)]
    balance: Amount,
    /// Every nonce above this one is free.
    #[schema(value_type = Option<u64>)]
    highest_nonce: Option<Nonce>,
    /// The block after which this holds.
    #[schema(value_type = u64)]
    height: QuayHeight,
    /// The certified header, the stored row and its Merkle path.
    #[schema(value_type = Object)]
    proof: ProvenRead,
}

async fn view_account(
    service: &Service,
    id: &AccountId,
    min_height: QuayHeight,
) -> Result<AccountView, ApiError> {
    let proof = service.read(min_height, vec![keys::accounts(id).bytes().clone()]).await?;
    AccountView::new(service, *id, proof)
}

impl AccountView {
    /// `proof` is of the account's row.
    pub(super) fn new(
        service: &Service,
        id: AccountId,
        proof: ProvenRead,
    ) -> Result<Self, ApiError> {
        let row = proof.values.first().and_then(|row| row.value.as_deref());
        let account: Account = row.map(codec::decode).transpose()?.unwrap_or_default();
        let (balance, highest_nonce) = (account.balance, account.nonces.highest());
        let account = service.replica.network().address_of(id);
        Ok(Self { account, balance, highest_nonce, height: proof.head.header.height, proof })
    }
}

/// An account.
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}",
    params(("id" = crate::schema::Account, Path), Floor),
    responses((status = 200, body = AccountView), (status = "default", body = Problem)),
)]
pub(super) async fn account(
    service: Shared,
    Path(address): Path<AccountAddress>,
    Query(floor): Query<Floor>,
) -> Answer<AccountView> {
    let id = address.on(service.replica.network())?;
    view_account(&service, &id, floor.min_height).await.map(Json)
}

/// An account, pushed now and whenever it changes.
///
/// These are server-sent events named `account`. A slow reader skips to the newest state.
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}/updates",
    params(("id" = crate::schema::Account, Path), Floor),
    responses(
        (status = 200, content_type = "text/event-stream", body = AccountView),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn account_updates(
    service: Shared,
    Path(address): Path<AccountAddress>,
    Query(floor): Query<Floor>,
    _: Listening,
) -> Result<Sse<impl Stream<Item = Result<Event, axum::Error>>>, ApiError> {
    let id = address.on(service.replica.network())?;
    service.full_head(floor.min_height).await?;
    let (mut head, key) = (service.replica.watch(), keys::accounts(&id));
    let events = try_stream! {
        loop {
            let view = view_account(&service, &id, floor.min_height).await;
            let view = view.map_err(|error| axum::Error::new(error.0))?;
            let shown = view.proof.values.first().and_then(|row| row.value.clone());
            yield Event::default().event("account").json_data(view)?;
            if head.wait_for(|head| head.state().is_light() || head.state().read(key.bytes()) != shown).await.is_err() {
                break;
            }
        }
    };
    Ok(Sse::new(events).keep_alive(KeepAlive::default()))
}

/// Rows of any tables, with proofs, all at one height.
#[utoipa::path(
    post,
    path = "/v1/rows",
    params(Floor),
    request_body(content = Vec<Hex>, description = "Stored keys: a table's prefix, then the encoded key"),
    responses(
        (status = 200, body = Object, description = "The certified `head`, and `values` in the keys' order"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn rows(
    service: Shared,
    Query(floor): Query<Floor>,
    Body(Keys(keys)): Body<Keys>,
) -> Answer<ProvenRead> {
    service.read(floor.min_height, keys).await.map(Json)
}
