//! The server's side of the web app, whose source is in `clients/web`.
//!
//! A page needs three things from the one origin that it may talk to: [`site`] (its files, the
//! network file and a way to Keelchain), Quay's API, and the [`overview`] for its public page.
//! A relay has the last two itself. `ferry web` and a devnet get them through a [`gateway`].

mod command;
mod files;
mod gateway;
mod keelchain;
pub mod overview;
mod policy;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
pub use command::Arguments;
pub use files::files;
pub use gateway::gateway;
pub use keelchain::keelchain;
use serde_json::json;
use wallet::Public;

/// The app's files, `/network.json` and `/keelchain`. None of them waits for Quay, since a refund
/// must work without it.
pub fn site(public: Public) -> Router {
    let keelchain = keelchain(&public.keelchain_url);
    // The addresses of this node's own sources are nobody else's business.
    let public = Public { quay_urls: Vec::new(), keelchain_url: keelchain::PATH.into(), ..public };
    files().merge(keelchain).route("/network.json", get(async move || Json(public)))
}

/// An error in the form that Quay's API uses.
pub fn problem(status: StatusCode, code: &str, message: impl ToString) -> Response {
    (status, Json(json!({ "code": code, "message": message.to_string() }))).into_response()
}

fn http_client() -> reqwest::Client {
    const CONNECT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(3);
    let builder = reqwest::Client::builder().no_proxy().connect_timeout(CONNECT_TIMEOUT);
    let builder = builder.redirect(reqwest::redirect::Policy::none());
    builder.build().expect("a client without TLS has nothing to set up")
}
