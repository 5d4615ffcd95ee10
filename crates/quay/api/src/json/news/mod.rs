//! The one stream that a wallet listens to. See `journal/wallet-stream.md`.

mod crossings;
mod cursor;
mod events;
mod hub;
mod listener;
mod proofs;

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use bitcoin::ScriptBuf;
use coin_index::CoinIndex;
use futures::TryStreamExt;
use quay_client::wire::{Code, Problem};
use quay_state::{AccountAddress, QuayHeight};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::cursor::Cursor;
use self::events::News;
use self::hub::Slot;
use self::listener::Listener;
use super::extract::{Listening, Path, Query, Shared};
use crate::error::ApiError;
use crate::service::Service;

const SCRIPTS_MAX: usize = 64;
/// How long a new stream waits for the hub to reach a block that the replica has.
const HUB_WAIT: Duration = Duration::from_secs(10);

pub(super) fn routes() -> OpenApiRouter<Arc<Service>> {
    OpenApiRouter::new().routes(routes!(updates)).route_layer(Extension(Slot::default()))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Interests {
    /// The id of the last event that you had, from any node. The header `Last-Event-ID` overrides it.
    cursor: Option<String>,
    /// Up to 64 Keelchain scripts, in hexadecimal with commas between: your own, and your deposit addresses'.
    scripts: Option<String>,
    /// Nothing comes from below this height of Quay.
    #[serde(default)]
    #[param(value_type = Option<u64>)]
    min_height: QuayHeight,
}

fn scripts_in(list: &str) -> Result<Vec<ScriptBuf>, ApiError> {
    let scripts = list.split(',').filter(|it| !it.is_empty()).map(ScriptBuf::from_hex);
    let scripts = scripts.collect::<Result<Vec<_>, _>>().ok().filter(|it| it.len() <= SCRIPTS_MAX);
    let why = || format!("`scripts` holds up to {SCRIPTS_MAX}, in hexadecimal with commas between");
    let mut scripts = scripts.ok_or_else(|| ApiError::new(Code::Malformed, why()))?;
    scripts.sort_unstable();
    scripts.dedup();
    Ok(scripts)
}

/// All that a wallet needs to hear: its balance, payments, crossings and Keelchain coins.
///
/// These are server-sent events. The stream opens with `account`, the `payments` since `cursor`, the
/// `crossings` that are in Quay's state or have ended since `cursor`, `bridge` and `coins`. Then comes
/// a `head`, and after that whatever changes. A slow reader gets every payment and every ending, but
/// may skip other states.
///
/// Another `head` comes every 15 seconds. If none with a newer block comes for 45, open the stream at
/// another node. Only an indexer sends `payments`, and only a relay with a Keelchain node `coins`.
#[utoipa::path(
    get,
    path = "/v1/wallets/{id}/updates",
    operation_id = "wallet_updates",
    params(("id" = crate::schema::Account, Path), Interests),
    responses(
        (status = 200, content_type = "text/event-stream", body = News),
        (status = 429, body = Problem, description = "The node has all the listeners that it takes"),
        (status = "default", body = Problem),
    ),
)]
async fn updates(
    service: Shared,
    Extension(slot): Extension<Slot>,
    coins: Option<Extension<CoinIndex>>,
    Path(address): Path<AccountAddress>,
    Query(asked): Query<Interests>,
    headers: HeaderMap,
    Listening(caller): Listening,
) -> Result<Response, ApiError> {
    let account = address.on(service.replica.network())?;
    let scripts = scripts_in(asked.scripts.as_deref().unwrap_or_default())?;
    let resent = headers.get("last-event-id").map(|it| it.to_str().unwrap_or_default());
    let generation = service.replica.head().state().generation();
    let cursor = resent.or(asked.cursor.as_deref()).map(|it| Cursor::parse(it, generation));
    let cursor = cursor.transpose();
    let cursor = cursor.map_err(|why| ApiError::new(Code::Malformed, why))?;
    let floor =
        asked.min_height.max(QuayHeight(cursor.map_or(0, |it| it.payments.position.height())));
    let height = service.full_head(floor).await?.height();
    let hub = slot.hub(&service, coins.map(|it| it.0)).await?;
    let mut views = hub.view.subscribe();
    let reached = async { drop(views.wait_for(|it| it.head.height() >= height).await) };
    tokio::time::timeout(HUB_WAIT, reached).await.map_err(|_| service.behind(height))?;
    let events = Listener::new((service.0, hub, caller), account, scripts, cursor).stream();
    let headers =
        [(header::CONTENT_TYPE, "text/event-stream"), (header::CACHE_CONTROL, "no-store")];
    Ok((headers, Body::from_stream(events.map_err(|error| error.0))).into_response())
}
