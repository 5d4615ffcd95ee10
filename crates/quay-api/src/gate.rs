//! What every call passes first: the node must be ready, and the call must fit in memory.
//!
//! All calls share one budget of bytes. A call pays for its body as that arrives, and for each
//! piece of its answer until the piece has left, so neither a flood nor a slow reader adds to it.
//! When it runs out, an address that holds little takes room from the one that holds most.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::StreamExt;
use http_body_util::{BodyStream, StreamBody};
use node::{Caller, Counter, Gauge, Held, Monitor};
use quay_client::wire::{Code, MAX_CALL_BYTES};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::ApiError;

const BUDGET_BYTES: usize = 128 << 20;
/// What a call costs before its first byte: its task, its stream and their buffers.
const CALL_BYTES: usize = 8 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// For the calls of a connection that was hung up on to end.
const ROOM_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Gate {
    monitor: Monitor,
    budget: Arc<Semaphore>,
    calls: Counter,
    errors: Counter,
    budget_used: Gauge,
}

/// A part of the budget, which is also held against the caller if the server knows who that is.
struct Share(OwnedSemaphorePermit, Option<Held>);

impl Share {
    fn merge(&mut self, Self(permit, held): Self) {
        self.0.merge(permit);
        if let Some((own, more)) = self.1.as_mut().zip(held) {
            own.merge(more);
        }
    }
}

/// Bytes that hold their share of the budget for as long as anything holds them.
struct Paid {
    bytes: Bytes,
    _share: Share,
}

impl AsRef<[u8]> for Paid {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub(crate) async fn guard(State(gate): State<Arc<Gate>>, request: Request, next: Next) -> Response {
    gate.calls.inc();
    gate.budget_used.set((BUDGET_BYTES - gate.budget.available_permits()) as i64);
    let response = gate.clone().pass(request, next).await.into_response();
    if !response.status().is_success() {
        gate.errors.inc();
    }
    response
}

impl Gate {
    pub(crate) fn new(monitor: &Monitor) -> Self {
        let metrics = monitor.metrics();
        Self {
            monitor: monitor.clone(),
            budget: Arc::new(Semaphore::new(BUDGET_BYTES)),
            calls: metrics.counter("api_calls", "Calls to the API"),
            errors: metrics.counter("api_errors", "Calls that were answered with an error"),
            budget_used: metrics.gauge("api_memory_bytes", "Memory held by calls, at the last one"),
        }
    }

    async fn pass(self: Arc<Self>, request: Request, next: Next) -> Result<Response, ApiError> {
        // Handovers never go stale, and a sequencer may need them to help Quay start again.
        if !self.monitor.is_ready() && !request.uri().path().ends_with("/handovers") {
            return Err(ApiError::new(Code::Behind, "the node is not caught up: see /health"));
        }
        let caller = request.extensions().get::<Caller>().cloned();
        let mut share = self.charge(caller.as_ref(), CALL_BYTES).await?;
        let (parts, body) = request.into_parts();
        let body = self.read(body, caller.as_ref(), &mut share);
        let body = tokio::time::timeout(BODY_TIMEOUT, body).await;
        let body = body.map_err(|_| ApiError::new(Code::Busy, "the body came too slowly"))??;
        let response = next.run(Request::from_parts(parts, body.into())).await;
        if response.body().size_hint().exact().is_none() {
            return Ok(response.map(|body| self.metered(body, caller, share)));
        }
        let (parts, body) = response.into_parts();
        let bytes =
            to_bytes(body, usize::MAX).await.map_err(|it| ApiError::new(Code::Internal, it))?;
        share.merge(self.charge(caller.as_ref(), bytes.len()).await?);
        Ok(Response::from_parts(parts, Bytes::from_owner(Paid { bytes, _share: share }).into()))
    }

    async fn read(
        &self,
        body: Body,
        caller: Option<&Caller>,
        share: &mut Share,
    ) -> Result<Bytes, ApiError> {
        let (mut chunks, mut whole) = (body.into_data_stream(), Vec::new());
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|error| ApiError::new(Code::Malformed, error))?;
            let length = whole.len() + chunk.len();
            if length > MAX_CALL_BYTES {
                let message = format!("the body is over the limit of {MAX_CALL_BYTES} bytes");
                return Err(ApiError::new(Code::TooLarge, message));
            }
            if length > whole.capacity() {
                // Spare room is memory too, so the call pays for it.
                let room = length.max(2 * whole.capacity()).min(MAX_CALL_BYTES);
                share.merge(self.charge(caller, room - whole.capacity()).await?);
                whole.reserve_exact(room - whole.len());
            }
            whole.extend_from_slice(&chunk);
        }
        Ok(whole.into())
    }

    /// An answer that the budget can't cover is cut off, and its caller tries another node.
    fn metered(self: Arc<Self>, body: Body, caller: Option<Caller>, share: Share) -> Body {
        Body::new(StreamBody::new(BodyStream::new(body).then(move |frame| {
            let (_held_to_the_end, gate, caller) = (&share, self.clone(), caller.clone());
            async move {
                let frame = frame?;
                let share = gate.charge(caller.as_ref(), frame.data_ref().map_or(0, Bytes::len));
                let _share = share.await.map_err(|error| axum::Error::new(error.0))?;
                let paid = |bytes| Bytes::from_owner(Paid { bytes, _share });
                Ok::<_, axum::Error>(frame.map_data(paid))
            }
        })))
    }

    async fn charge(&self, caller: Option<&Caller>, size_bytes: usize) -> Result<Share, ApiError> {
        let permits = u32::try_from(size_bytes).unwrap_or(u32::MAX);
        let mut permit = self.budget.clone().try_acquire_many_owned(permits).ok();
        if permit.is_none() && caller.is_some_and(|caller| caller.make_room(size_bytes)) {
            // Waiters are served first, so whoever was hung up on can't take the room back.
            let freed = self.budget.clone().acquire_many_owned(permits);
            permit = tokio::time::timeout(ROOM_TIMEOUT, freed).await.ok().and_then(Result::ok);
        }
        let busy = || ApiError::new(Code::Busy, "the node has too many calls in progress");
        Ok(Share(permit.ok_or_else(busy)?, caller.map(|caller| caller.hold(size_bytes))))
    }
}
