//! Charging each HTTP call for the memory that it holds, from its first byte until the last of its
//! answer has left.
//!
//! A call is charged for its headers, for its body as that arrives, for what the body may be
//! decoded into, and for each piece of its answer. So neither a flood nor a slow reader adds to a
//! node's memory. Its route, and the stream of its answer, both run in the caller's time and places.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::Request;
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use futures::future::Either;
use futures::{StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use tokio::sync::Semaphore;
use tower::ServiceExt;

use super::time_slices::Work;
use super::{Caller, Share};

/// The largest body that a node reads.
pub const BODY_BYTES_MAX: usize = 1 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// What a call costs before its first byte: its task, its stream and their buffers.
const CALL_BYTES: usize = 8 << 10;
/// What a header, or room for one, costs besides its text. HTTP/2 can repeat one for a byte.
const HEADER_BYTES: usize = 128;
/// A decoded body takes at most this many times its size, unless its route pays for more. `fuzz`'s
/// `dearest` test holds decoders to it.
const DECODED_BYTES_A_BYTE: usize = 4;
/// Besides that, a list may have a thousand items of one byte that each take this many.
const ITEM_BYTES: usize = 48;
const ITEMS_MAX: usize = 1024;
/// So many pieces of an answer may wait to leave. Each has a slot that is far larger than a small piece.
const PIECES_MAX: usize = 2;

/// Why a call gets no answer from its route.
#[derive(Debug, thiserror::Error)]
enum Refusal {
    #[error("the node has too many calls in progress")]
    NoRoom,
    #[error("the body came too slowly")]
    Slow,
    #[error("the body is over the limit of {BODY_BYTES_MAX} bytes")]
    TooLarge,
    #[error("the body broke off")]
    Broken,
    #[error("the call's path or headers can't be read")]
    Unreadable,
    #[error("the node couldn't make its answer")]
    Failed,
}

/// Bytes that hold on to what paid for them, for as long as anything holds them.
struct Paid<T>(Bytes, T);

impl<T> AsRef<[u8]> for Paid<T> {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// The memory that a route may take to decode a body of this size.
pub fn decoding_bytes(body_bytes: usize) -> usize {
    DECODED_BYTES_A_BYTE * body_bytes + ITEM_BYTES * body_bytes.min(ITEMS_MAX)
}

fn head_bytes(head: &Parts) -> usize {
    let headers = head.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
    let target_bytes = head.uri.path_and_query().map_or(0, |target| target.as_str().len());
    let slots = head.headers.len() + head.headers.capacity();
    CALL_BYTES + 2 * target_bytes + headers.sum::<usize>() + slots * HEADER_BYTES
}

/// Gives `head` its own copy of its text, a byte of which could keep a whole read buffer alive.
fn detach(head: &mut Parts) -> Result<(), axum::http::Error> {
    let mut uri = std::mem::take(&mut head.uri).into_parts();
    uri.authority = uri.authority.map(|it| it.as_str().parse()).transpose()?;
    uri.path_and_query = uri.path_and_query.map(|it| it.as_str().parse()).transpose()?;
    head.uri = Uri::from_parts(uri)?;
    for value in head.headers.values_mut() {
        *value = HeaderValue::from_bytes(value.as_bytes())?;
    }
    Ok(())
}

impl Caller {
    /// Has `routes` answer a call, if there is room for it. A call with no room is dropped before
    /// the future is first polled, which may be long after.
    pub(crate) fn call(
        mut self,
        routes: Router,
        request: Request,
    ) -> impl Future<Output = Response> {
        let (mut head, body) = request.into_parts();
        if detach(&mut head).is_err() {
            return Either::Left(std::future::ready(self.refuse(&Refusal::Unreadable)));
        }
        (self.listening, self.in_use) = (Arc::default(), Some(self.line.in_use.clone()));
        *self.line.called_at.lock() = std::time::Instant::now();
        self.line.is_new.fetch_and(head.uri.path() == "/health", Ordering::Relaxed);
        let Some(share) = self.reserve(head_bytes(&head)) else {
            return Either::Left(std::future::ready(self.refuse(&Refusal::NoRoom)));
        };
        Either::Right(Box::pin(async move {
            self.pass(routes, (head, body), share).await.unwrap_or_else(|why| self.refuse(&why))
        }))
    }

    async fn pass(
        &self,
        routes: Router,
        (mut head, body): (Parts, Body),
        share: Share,
    ) -> Result<Response, Refusal> {
        let mut share = self.collect_before_body(share).await?;
        let body = tokio::time::timeout(BODY_TIMEOUT, self.read(body, &mut share)).await;
        let body = body.map_err(|_| Refusal::Slow)??;
        let decoding = self.pay(decoding_bytes(body.len())).await?;
        head.extensions.insert(self.clone());
        let kind = Work::call(body.len());
        let answering = routes.oneshot(Request::from_parts(head, Body::from(body)));
        let Ok(response) = self.work(kind, answering).await;
        drop(decoding);

        if response.body().size_hint().exact().is_none() {
            return Ok(response.map(|body| self.clone().metered(body, share)));
        }
        let (head, body) = response.into_parts();
        let bytes = to_bytes(body, usize::MAX).await.map_err(|_| Refusal::Failed)?;
        share.merge(self.pay(bytes.len()).await?);
        // The route's own buffer may have grown to twice the size that was paid for.
        let bytes = Bytes::copy_from_slice(&bytes);
        Ok(Response::from_parts(head, Bytes::from_owner(Paid(bytes, share)).into()))
    }

    async fn read(&self, body: Body, share: &mut Share) -> Result<Bytes, Refusal> {
        let announced = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let (mut chunks, mut whole) = (body.into_data_stream(), Vec::new());
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|_| Refusal::Broken)?;
            let length = whole.len() + chunk.len();
            if length > BODY_BYTES_MAX {
                return Err(Refusal::TooLarge);
            }
            if length > whole.capacity() {
                // Spare room is memory too, so the call pays for it.
                let room = length.max(announced).max(2 * whole.capacity()).min(BODY_BYTES_MAX);
                let more = self.reserve(room - whole.capacity()).ok_or(Refusal::NoRoom)?;
                share.merge(self.collect_before_body(more).await?);
                whole.reserve_exact(room - whole.len());
            }
            whole.extend_from_slice(&chunk);
        }
        Ok(whole.into())
    }

    /// Waits for the room that `share` needs, while no more of the call's body is read.
    async fn collect_before_body(&self, share: Share) -> Result<Share, Refusal> {
        let _pause = share.permit.is_none().then(|| self.line.backpressure.pause());
        self.collect(share).await.ok_or(Refusal::NoRoom)
    }

    /// Runs a route's code in this caller's time slices and worker places.
    async fn work<T>(&self, kind: Work, work: impl Future<Output = T>) -> T {
        self.line.run(kind, pin!(self.line.processor().workers.clone().lend(work))).await
    }

    /// An answer that the budget can't cover is cut off, and its caller tries another node.
    fn metered(self, body: Body, held_to_the_end: Share) -> Body {
        let next = async |(caller, mut body, held, slots): (Self, Body, Share, Arc<Semaphore>)| {
            let slot = slots.clone().acquire_owned().await.map_err(axum::Error::new)?;
            let Some(frame) = caller.work(Work::Stream, body.frame()).await.transpose()? else {
                return Ok::<_, axum::Error>(None);
            };
            let share = caller.pay(frame.data_ref().map_or(0, Bytes::len)).await;
            let share = share.map_err(axum::Error::new)?;
            let frame = frame.map_data(|bytes| Bytes::from_owner(Paid(bytes, (share, slot))));
            Ok(Some((frame, (caller, body, held, slots))))
        };
        let slots = Arc::new(Semaphore::new(PIECES_MAX));
        Body::new(StreamBody::new(stream::try_unfold((self, body, held_to_the_end, slots), next)))
    }

    async fn pay(&self, size_bytes: usize) -> Result<Share, Refusal> {
        self.charge(size_bytes).await.ok_or(Refusal::NoRoom)
    }

    /// Says why, in the form of Quay's API. A refusal that nobody takes is memory too, so when too
    /// many are waiting the connection is closed instead.
    fn refuse(&self, refusal: &Refusal) -> Response {
        self.limiter.refused.fetch_add(1, Ordering::Relaxed);
        let place = self.limiter.refusals.clone().try_acquire_owned();
        if place.is_err() {
            self.line.hung_up.cancel();
        }
        let (status, code) = match refusal {
            Refusal::NoRoom | Refusal::Slow => (StatusCode::TOO_MANY_REQUESTS, "busy"),
            Refusal::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
            Refusal::Broken | Refusal::Unreadable => (StatusCode::BAD_REQUEST, "malformed"),
            Refusal::Failed => (StatusCode::INTERNAL_SERVER_ERROR, "internal"),
        };
        let problem = serde_json::json!({ "code": code, "message": refusal.to_string() });
        let headers = [
            (header::CONTENT_TYPE, "application/json"),
            (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        ];
        let retry = (status == StatusCode::TOO_MANY_REQUESTS).then_some([
            (header::RETRY_AFTER, "1"),
            (header::ACCESS_CONTROL_EXPOSE_HEADERS, "retry-after"),
        ]);
        (status, headers, retry, Bytes::from_owner(Paid(problem.to_string().into(), place)))
            .into_response()
    }
}
