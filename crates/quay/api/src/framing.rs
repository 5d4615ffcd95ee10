//! Sending an export so that its reader can tell whether it came whole.

use axum::body::Body;
use axum::http::Version;
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use node_runtime::Caller;
use quay_client::wire::Code;

use crate::error::ApiError;
use crate::service::charge;

/// About 50,000 rows.
const GATHERED_MIB_MAX: usize = 16;

/// Leaves a streamed `export` as it is, unless the call is in HTTP/1.0, as nginx's are by default.
/// There a stream that is cut looks like one that has ended, so it is gathered and sent with its length.
pub async fn framed_export(
    version: Version,
    caller: Option<&Caller>,
    export: Response,
) -> Response {
    if version > Version::HTTP_10 {
        return export;
    }
    let (head, body) = export.into_parts();
    gather(caller, body).await.map(|whole| Response::from_parts(head, whole)).into_response()
}

async fn gather(caller: Option<&Caller>, body: Body) -> Result<Body, ApiError> {
    let (mut pieces, mut whole, mut shares) = (body.into_data_stream(), Vec::new(), Vec::new());
    let broken = |error| ApiError::new(Code::Internal, error);
    while let Some(piece) = pieces.try_next().await.map_err(broken)? {
        if whole.len() + piece.len() > GATHERED_MIB_MAX << 20 {
            let message = format!(
                "an export over {GATHERED_MIB_MAX} MiB needs HTTP/1.1: \
                in nginx, set `proxy_http_version 1.1`"
            );
            return Err(ApiError::new(Code::TooLarge, message));
        }
        shares.push(charge(caller, piece.len()).await?);
        whole.extend_from_slice(&piece);
    }
    Ok(whole.into())
}
