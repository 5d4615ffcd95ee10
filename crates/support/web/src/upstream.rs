//! Charging a caller for the connection that the gateway makes for it.

use axum::Extension;
use axum::body::Body;
use axum::extract::Request;
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use http_body_util::BodyExt;
use node_runtime::Caller;

use crate::http::problem;

/// What a connection to a node takes. It also bounds their number, and so the open files.
const CONNECTION_BYTES: usize = 64 << 10;
/// What its buffer can grow to while it reads a long answer.
const BUFFER_BYTES_MAX: usize = 448 << 10;

/// The charge lasts as long as the answer.
pub(crate) async fn charge(
    caller: Option<Extension<Caller>>,
    call: Request,
    next: Next,
) -> Response {
    let Some(caller) = caller else { return next.run(call).await };
    let path = call.uri().path();
    let is_news = path.ends_with("/updates") && !path.ends_with("/blocks/updates");
    let size_bytes = CONNECTION_BYTES + if is_news { 0 } else { BUFFER_BYTES_MAX };
    let Some(share) = caller.charge(size_bytes).await else {
        let why = problem(StatusCode::TOO_MANY_REQUESTS, "busy", "too many calls are in progress");
        return ([(header::RETRY_AFTER, "1")], why).into_response();
    };
    let holding = move |error| {
        let _share = &share;
        error
    };
    next.run(call).await.map(|body| Body::new(body.map_err(holding)))
}

#[cfg(test)]
mod tests {
    use axum::Router;

    use super::*;

    #[tokio::test]
    async fn one_caller_gets_no_more_streams_passed_on_than_a_member_takes() {
        let live = tokio::sync::watch::Sender::new(());
        let counter = live.clone();
        let endless = async move || {
            let counted = counter.subscribe();
            Body::from_stream(futures::stream::once(async move {
                let _counted = counted;
                std::future::pending::<std::io::Result<Vec<u8>>>().await
            }))
        };
        let routes = Router::new().fallback(endless).layer(axum::middleware::from_fn(charge));
        let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let url = format!("http://{}/v1/wallets/x/updates", listener.local_addr().unwrap());
        tokio::spawn(node_runtime::serve(listener, routes, node_runtime::Shutdown::new()));
        // The server may hang up on the caller, so only it knows how many are still open.
        let (mut open, mut at_once) = (Vec::new(), 0);
        for _connection in 0..3 {
            let stranger = tls::client().http2_prior_knowledge().build().unwrap();
            for _ in 0..1_000 {
                open.extend(stranger.get(&url).send().await.and_then(|it| it.error_for_status()));
                at_once = at_once.max(live.receiver_count());
            }
        }
        let most = node_runtime::Limits::MEMBER.listeners;
        assert!((1_500..=most).contains(&at_once), "{at_once}");
    }
}
