//! Confirmed blocks, by page and as they come.

use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::response::sse::{self, KeepAlive, Sse};
use axum::{Extension, Json};
use futures::{Stream, stream};
use node_runtime::Caller;
use quay_client::wire::Code;
use quay_proof::{CertifiedHeader, Run};
use quay_state::{Digest, Event, Outcome, QuayHeight, RequestId, codec};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{
    Problem,
    extract::{Answer, Floor, Query, Shared},
};
use crate::error::ApiError;
use crate::service::charge;

/// The memory that each byte of blocks takes while they are decoded and written out as JSON, in a
/// buffer that doubles.
const JSON_BYTES_A_BYTE: usize = 10;

/// The newest confirmed header.
#[utoipa::path(
    get,
    path = "/v1/head",
    params(Floor),
    responses(
        (status = 200, body = Object, description = "The `header` and its `certificate`"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn head(service: Shared, Query(floor): Query<Floor>) -> Answer<CertifiedHeader> {
    Ok(Json(service.read(floor.min_height, Vec::new()).await?.head))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Known {
    /// How many handovers you have, which is the number of the newest epoch that you know.
    #[serde(default)]
    #[param(value_type = Option<u64>)]
    from: u64,
}

/// The blocks at which a sequencer was replaced, oldest first and up to 256 at once.
///
/// Each is certified by the committee before it, and its header's `successor` gives the next. A
/// certificate is good only at the heights between the handovers that began and ended its `epoch`.
#[utoipa::path(
    get,
    path = "/v1/handovers",
    params(Known),
    responses(
        (status = 200, body = Vec<Object>, description = "Each is a `header` and its `certificate`"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn handovers(
    service: Shared,
    Query(Known { from }): Query<Known>,
) -> Json<Vec<CertifiedHeader>> {
    Json(service.replica.succession().page(from))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Cursor {
    /// The last height that you have.
    #[param(value_type = u64)]
    after: QuayHeight,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Page {
    /// Each has `blocks` in order, and a `certificate` for the last, which confirms them all.
    #[schema(value_type = Vec<Object>)]
    runs: Vec<Run>,
    /// The `after` for the next page.
    #[schema(value_type = u64)]
    next_after: QuayHeight,
}

/// A page of confirmed blocks. It is empty if there are no more yet.
#[utoipa::path(
    get,
    path = "/v1/blocks",
    params(Cursor),
    responses(
        (status = 200, body = Page),
        (status = 410, body = Problem, description = "The node no longer keeps them"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn blocks(
    service: Shared,
    caller: Option<Extension<Caller>>,
    Query(Cursor { after }): Query<Cursor>,
) -> Result<impl IntoResponse, ApiError> {
    let (runs, next_after) =
        service.runs((after, replica::Form::Whole), caller.as_deref(), |runs| runs).await?;
    let work_bytes = JSON_BYTES_A_BYTE * runs.iter().map(Vec::len).sum::<usize>();
    let share = charge(caller.as_deref(), work_bytes).await?;
    let write = move |_: &_| {
        let runs = runs.into_iter().map(|run| codec::decode(&run).ok()).collect::<Option<_>>()?;
        Some((serde_json::to_vec(&Page { runs, next_after }).ok()?, share))
    };
    let unwritten = || ApiError::new(Code::Internal, "the blocks can't be written as JSON");
    let (page, _share) = service.slowly(write).await?.ok_or_else(unwritten)?;
    Ok(([(CONTENT_TYPE, "application/json")], page))
}

#[derive(Serialize, ToSchema)]
struct BlockUpdate<'a> {
    #[schema(value_type = u64)]
    height: QuayHeight,
    #[schema(value_type = String)]
    digest: Digest,
    /// A pair of id and outcome for each request.
    #[schema(value_type = Vec<Vec<Value>>)]
    outcomes: &'a [(RequestId, Outcome)],
    /// What the block did.
    #[schema(value_type = Vec<Object>)]
    events: &'a [Event],
}

/// What each block did, pushed as it is confirmed.
///
/// These are server-sent events named `block`, with no proofs. The stream ends if its reader falls
/// far behind, or the node skips blocks; `/v1/blocks` fills the gap.
#[utoipa::path(
    get,
    path = "/v1/blocks/updates",
    operation_id = "block_updates",
    responses(
        (status = 200, content_type = "text/event-stream", body = BlockUpdate),
        (status = 429, body = Problem, description = "The node has `streams_max` open"),
    ),
)]
pub(super) async fn updates(
    service: Shared,
    caller: Option<Extension<Caller>>,
) -> Result<Sse<impl Stream<Item = Result<sse::Event, axum::Error>>>, ApiError> {
    crate::light::full(service.replica.head())?;
    let place = service.history_worker.open_stream(caller.as_deref()).await?;
    let start = (service.replica.subscribe(), place, service.replica.head().height());
    let events = stream::unfold(start, async |(mut confirmed, place, last)| {
        let applied = confirmed.recv().await.ok()?;
        let (height, digest) = (applied.block.header.height, applied.block.digest());
        if height.0 > last.0 + 1 {
            return None;
        }
        let update =
            BlockUpdate { height, digest, outcomes: &applied.outcomes, events: &applied.events };
        Some((
            sse::Event::default().event("block").id(height.to_string()).json_data(update),
            (confirmed, place, height.max(last)),
        ))
    });
    Ok(Sse::new(events).keep_alive(KeepAlive::default()))
}
