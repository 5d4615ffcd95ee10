//! The bridge's routes.

mod crossings;
mod quotes;
mod terms;
mod updates;

use std::sync::Arc;

pub(super) use crossings::{AsOf, PAGE_MAX, page_size};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::service::Service;

pub(super) fn routes() -> OpenApiRouter<Arc<Service>> {
    OpenApiRouter::new()
        .routes(routes!(terms::parameters))
        .routes(routes!(terms::limits))
        .routes(routes!(terms::address))
        .routes(routes!(quotes::deposit_quote))
        .routes(routes!(quotes::withdrawal_quote))
        .routes(routes!(crossings::deposit))
        .routes(routes!(crossings::withdrawal))
        .routes(routes!(crossings::deposits))
        .routes(routes!(crossings::withdrawals))
        .routes(routes!(updates::updates))
}
