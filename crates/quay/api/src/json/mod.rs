//! The JSON routes. Their OpenAPI document is made from the handlers themselves.

mod blocks;
mod bounds;
mod bridge;
mod extract;
mod history;
mod news;
pub(crate) mod reference;
mod requests;
mod state;

use std::sync::Arc;

pub(crate) use bounds::tightened;
use quay_client::wire::Problem;
use utoipa::openapi::{InfoBuilder, OpenApi, OpenApiBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::Service;

const DESCRIPTION: &str = "Every sequencer and relay serves this API. Amounts are integers with \
    no decimal point, in units of a hundred-millionth of a coin. Bytes are hexadecimal. Answers about accounts, \
    requests and crossings can carry proofs: a caller that doesn't check them trusts the node. Only an \
    indexer has `/v1/history/`, and those answers are on its word. Any call may fail with 429 or 503, which mean \
    that another node should be tried.";

/// The JSON routes. A Quay with no bridge neither serves nor describes the bridge's routes, and
/// only an indexer has the history's.
pub(crate) fn routes(has_bridge: bool, has_index: bool) -> OpenApiRouter<Arc<Service>> {
    let info =
        InfoBuilder::new().title("The Ferrybridge API").version("1").description(Some(DESCRIPTION));
    OpenApiRouter::with_openapi(OpenApiBuilder::new().info(info).build())
        .routes(routes!(state::network))
        .routes(routes!(state::account))
        .routes(routes!(state::account_updates))
        .routes(routes!(state::rows))
        .routes(routes!(requests::submit))
        .routes(routes!(requests::status))
        .routes(routes!(blocks::head))
        .routes(routes!(blocks::handovers))
        .routes(routes!(blocks::blocks))
        .routes(routes!(blocks::updates))
        .merge(news::routes())
        .merge(if has_bridge { bridge::routes() } else { OpenApiRouter::new() })
        .merge(if has_index { history::routes() } else { OpenApiRouter::new() })
}

/// The document served at `/openapi.json`.
pub fn openapi() -> OpenApi {
    routes(true, true).into_openapi()
}

/// `/docs` for a server that passes calls on to nodes, and so can't take a page from them.
pub fn docs() -> axum::Router {
    reference::routes(&tightened(&openapi()))
}
