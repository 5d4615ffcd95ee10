//! The server's side of the web app, whose source is in `clients/web`.
//!
//! A page needs three things from the one origin that it may talk to: [`site`] (its files, the
//! network file and a way to Keelchain), Quay's API, and the [`overview`] for its public page.
//! A relay has the last two itself. `ferry web` and a devnet get them through a [`gateway()`].
#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod command;
mod files;
mod gateway;
mod http;
mod keelchain;
pub mod overview;
mod policy;
mod upstream;

use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
pub use command::Arguments;
pub use files::files;
pub use gateway::gateway;
pub use http::problem;
pub use keelchain::keelchain;

use network_file::Public;

/// The app's files, `/network.json` and `/keelchain`. None of them waits for Quay, since a refund
/// must work without it.
pub fn site(public: Public) -> Router {
    let node = public.keelchain_url.as_str().into();
    site_for(public, node)
}

/// As [`site`], in front of this Keelchain node.
pub fn site_for(public: Public, node: keel_client::NodeUrls) -> Router {
    site_with(public, Vec::new(), Vec::new()).merge(keelchain(node))
}

/// The whole app, for a server that has no copy of Quay.
pub fn standalone(public: Public) -> Router {
    let quay = gateway::following(&public);
    let (nodes, mut paths) =
        gateway::to_each(&[quay.clone(), gateway::fixed(&public.index_urls)].concat());
    let indexers = paths.split_off(public.quay_urls.len());
    let unrouted = async || problem(StatusCode::NOT_FOUND, "not_found", "there is no such route");
    let quay = gateway::passing_to(quay)
        .merge(quay_api::docs())
        .merge(nodes)
        .layer(axum::middleware::from_fn(upstream::charge))
        .merge(keelchain(&public.keelchain_url));
    quay.merge(site_with(public, paths, indexers)).fallback(unrouted)
}

/// The page is told only paths: the addresses of this node's own sources are nobody else's business.
fn site_with(public: Public, quay_urls: Vec<String>, index_urls: Vec<String>) -> Router {
    let public = Public { quay_urls, index_urls, keelchain_url: keelchain::PATH.into(), ..public };
    files().route("/network.json", get(async move || Json(public)))
}
