//! Quay as it stood at the halt that ended rules 4, for a node that was down then.
//!
//! That node's owner gives release 0.3.0 this node's URL with [`PREFIX`] added. The old program then
//! finds the three calls that it needs to catch up, and halts where the others did.

use std::sync::Arc;

use async_stream::try_stream;
use axum::body::Body;
use axum::extract::State;
use axum::routing::post;
use axum::{Extension, Router};
use bytes::Bytes;
use converter::Rules4Blocks;
use futures::TryStreamExt;
use node_runtime::Caller;
use parking_lot::Mutex;
use quay_client::wire::{self, Code, Follow, Handovers, Read};
use quay_proof::{MAX_HANDOVERS, ProvenRead};
use quay_state::{MAX_BLOCK_BYTES, QuayHeight};

use crate::error::ApiError;
use crate::service::{Service, charge};

const PREFIX: &str = "/v1/rules-4";

/// The file is opened by the first call, since most nodes never get one.
type Opened = Arc<Mutex<Option<Arc<Rules4Blocks>>>>;

pub(super) fn routes() -> Router<Arc<Service>> {
    let calls = Router::new()
        .route("/v1/binary/read", post(read))
        .route("/v1/binary/handovers", post(handovers))
        .route("/v1/binary/follow-rules-4", post(follow));
    Router::new().nest(PREFIX, calls.layer(Extension(Opened::default())))
}

fn not_kept() -> ApiError {
    ApiError::new(Code::Pruned, "this node doesn't keep those blocks of rules 4")
}

fn unreadable(error: converter::Error) -> ApiError {
    ApiError::new(Code::Internal, error)
}

async fn kept(service: &Service, opened: Opened) -> Result<Arc<Rules4Blocks>, ApiError> {
    let open = move |replica: &replica::Replica| {
        let mut opened = opened.lock();
        if let (None, Some(folder)) = (&*opened, replica.folder()) {
            *opened = Rules4Blocks::open(folder).map_err(unreadable)?.map(Arc::new);
        }
        opened.clone().ok_or_else(not_kept)
    };
    service.slowly(open).await?
}

/// It proves the last header, and no row.
async fn read(
    State(service): State<Arc<Service>>,
    Extension(opened): Extension<Opened>,
    body: Bytes,
) -> Result<Bytes, ApiError> {
    let Read { keys, .. } = wire::decode_call(&body).map_err(ApiError)?;
    if !keys.is_empty() {
        return Err(ApiError::new(Code::Pruned, "no state of rules 4 is served"));
    }
    let head = kept(&service, opened).await?.head.clone();
    Ok(wire::frames(&[ProvenRead { head, values: Vec::new() }]))
}

async fn handovers(
    State(service): State<Arc<Service>>,
    Extension(opened): Extension<Opened>,
    body: Bytes,
) -> Result<Bytes, ApiError> {
    let Handovers { from } = wire::decode_call(&body).map_err(ApiError)?;
    let kept = kept(&service, opened).await?;
    let page = kept.handovers.iter().filter(|handover| handover.certificate.epoch >= from);
    Ok(wire::frames(&[Vec::from_iter(page.take(MAX_HANDOVERS))]))
}

async fn follow(
    State(service): State<Arc<Service>>,
    Extension(opened): Extension<Opened>,
    caller: Option<Extension<Caller>>,
    body: Bytes,
) -> Result<Body, ApiError> {
    let Follow { after } = wire::decode_call(&body).map_err(ApiError)?;
    let kept = kept(&service, opened).await?;
    let last = kept.head.header.height;
    let run_after = move |after: QuayHeight| {
        let (service, kept, caller) = (service.clone(), kept.clone(), caller.clone());
        async move {
            if after >= last {
                // A halted Quay's stream stays open, with no further block.
                std::future::pending::<()>().await;
            }
            let _reading = charge(caller.as_deref(), MAX_BLOCK_BYTES).await?;
            let run = service.slowly(move |_| kept.run_after(after)).await?;
            run.map_err(unreadable)?.ok_or_else(not_kept)
        }
    };
    let (mut run, mut reached) = run_after(after).await?;
    let frames = try_stream! {
        loop {
            yield wire::frames_of_encoded([run]);
            (run, reached) = run_after(reached).await?;
        }
    };
    Ok(Body::from_stream(TryStreamExt::map_err::<_, fn(ApiError) -> _>(frames, |error| error.0)))
}
