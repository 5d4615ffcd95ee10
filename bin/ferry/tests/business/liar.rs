//! A node that passes each call on, and may change the answer.

use axum::{
    body::Bytes,
    http::{Method, StatusCode, Uri},
};

pub type Answer = (StatusCode, Bytes);

/// Starts one in front of `url`, and returns its own. `lie` gets a call's path and body.
pub fn liar(
    url: String,
    lie: impl Fn(&str, &[u8], &mut Answer) + Clone + Send + Sync + 'static,
) -> String {
    proxy(url, |_| false, lie)
}

/// The same, but it tells no lie, and passes on no call to a path that `is_shut`.
pub fn gate(url: String, is_shut: impl Fn(&str) -> bool + Clone + Send + Sync + 'static) -> String {
    proxy(url, is_shut, |_, _, _| {})
}

fn proxy(
    url: String,
    is_shut: impl Fn(&str) -> bool + Clone + Send + Sync + 'static,
    lie: impl Fn(&str, &[u8], &mut Answer) + Clone + Send + Sync + 'static,
) -> String {
    let http = tls::client().build().unwrap();
    let pass = async move |method: Method, uri: Uri, body: Bytes| {
        if is_shut(uri.path()) {
            return (StatusCode::BAD_GATEWAY, Bytes::new());
        }
        let call = http
            .request(method, format!("{url}{}", uri.path_and_query().unwrap()))
            .body(body.clone());
        let response = call.send().await.unwrap();
        let mut answer = (response.status(), response.bytes().await.unwrap());
        lie(uri.path(), &body, &mut answer);
        answer
    };
    let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let own = format!("http://{}", listener.local_addr().unwrap());
    let router = axum::Router::new().fallback(pass);
    tokio::spawn(node_runtime::serve(listener, router, node_runtime::Shutdown::new()));
    own
}
