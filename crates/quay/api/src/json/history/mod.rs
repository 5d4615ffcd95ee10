//! An indexer's routes for its history. Only a transfer has a proof.

mod export;
mod filters;
mod floor;
mod proofs;
mod search;
mod timeouts;

use std::sync::Arc;

use axum::Json;
use axum::extract::Request;
use axum::middleware::{self, Next};
use axum::response::Response;
use indexer::Index;
use indexer::history::{Bucket, Coverage, Direction, Order, Page, Paging, Period, Term};
use quay_client::wire::{Code, Problem};
use quay_state::QuayHeight;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::search::{Name, PageType};
use super::{
    bridge::page_size,
    extract::{Answer, Path, Query, Shared, rejected},
};
use crate::error::ApiError;
use crate::service::Service;
pub(super) use filters::lists_of;
use filters::{cursor_of, kinds};
use timeouts::with_timeouts;

const BUCKETS_MAX: usize = 400;
const BUCKETS_DEFAULT: usize = 48;

pub(super) fn routes() -> OpenApiRouter<Arc<Service>> {
    OpenApiRouter::new()
        .routes(routes!(search::search))
        .routes(routes!(items))
        .routes(routes!(page))
        .routes(routes!(export::csv))
        .routes(routes!(stats))
        .route_layer(middleware::from_fn(in_turn))
        // It takes two turns, and calls that held the first while they waited would deadlock.
        .routes(routes!(proofs::proof))
}

/// Middleware that admits only a few of one caller's calls at once, since the index has one queue
/// for all its readers.
async fn in_turn(request: Request, route: Next) -> Response {
    let _turn = node_runtime::worker_place().await;
    route.run(request).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Listing {
    /// The last page's `next_cursor`, or any item's `cursor`.
    #[param(pattern = "^[0-9]{1,11}-[0-9]{1,7}(g[0-9]{1,2})?$")]
    cursor: Option<String>,
    /// The most items to list.
    #[param(minimum = 1, maximum = 100, default = 25)]
    limit: Option<usize>,
    /// To be told once of each change of an account's balance, ask for `oldest`, and pass the last
    /// item's `cursor`.
    #[param(inline)]
    order: Option<Order>,
    /// For `items` and an account: the kinds to list, with commas between.
    #[param(example = "deposit,withdrawal")]
    kind: Option<String>,
    /// For an account: only what came in, or only what went out.
    #[param(inline)]
    direction: Option<Direction>,
    /// The answer is drawn from this height or a later one, or there is none.
    #[param(value_type = Option<u64>)]
    min_height: Option<QuayHeight>,
}

impl Listing {
    fn paging(&self, index: &Index) -> Result<Paging, ApiError> {
        let (limit, order) = (page_size(self.limit)?, self.order.unwrap_or_default());
        Ok(Paging { cursor: cursor_of(index, self.cursor.as_deref())?, limit, order })
    }
}

/// Everything, in the order in which it began.
#[utoipa::path(
    get,
    path = "/v1/history/items",
    params(Listing),
    responses((status = 200, body = Page), (status = "default", body = Problem)),
)]
async fn items(service: Shared, Query(listing): Query<Listing>) -> Answer<Page> {
    let terms = Vec::from_iter(kinds(listing.kind.as_deref())?.into_iter().map(Term::Kind));
    if listing.direction.is_some() {
        return Err(rejected("only an account's page has a `direction`"));
    }
    let index = service.index_from(listing.min_height).await?;
    Ok(with_timeouts(&service, index.page(&terms, listing.paging(index)?).await?))
}

/// All that concerns one account, address, transaction, request, block or crossing.
///
/// An account's page with `order=oldest` is only ever added to. It has one item for each change of the
/// balance, so a deposit comes when it is credited, and a withdrawal again if it is reclaimed. Their
/// `change`s add up to the balance. Add `kind=transfer&direction=in` for payments, with their memos.
///
/// Each item is as it stands now, so one that a reorg has moved stays on its old block's page too.
#[utoipa::path(
    get,
    path = "/v1/history/{type}/{id}",
    operation_id = "history_page",
    params(
        ("type" = inline(PageType), Path, example = "block"),
        ("id" = String, Path, description = "As a search gives it. A block's is its height.", example = "1"),
        Listing,
    ),
    responses(
        (status = 200, body = Page, description = "It is empty if nothing is known"),
        (status = "default", body = Problem),
    ),
)]
async fn page(
    service: Shared,
    Path((page_type, id)): Path<(PageType, String)>,
    Query(listing): Query<Listing>,
) -> Answer<Page> {
    let index = service.index_from(listing.min_height).await?;
    let paging = listing.paging(index)?;
    let name = Name::parse(page_type, &id, service.replica.network())?;
    let (terms, subject) = match name {
        Name::Account(it) => {
            let lists = |term| lists_of(it.id(), listing.kind.as_deref(), listing.direction, term);
            return Ok(with_timeouts(
                &service,
                match paging.order {
                    Order::Newest => index.page(&lists(Term::Account)?, paging).await?,
                    Order::Oldest => index.changes(&lists(Term::movements)?, paging).await?,
                },
            ));
        }
        _ if listing.kind.is_some() || listing.direction.is_some() => {
            return Err(rejected("only an account's page has a `kind` or a `direction`"));
        }
        Name::Block(height) => {
            return Ok(with_timeouts(&service, index.block_page(height, paging).await?));
        }
        Name::Address(it) => (vec![Term::Address(it)], None),
        Name::Transaction(it) => (vec![Term::Transaction(it)], None),
        Name::Request(it) => (vec![Term::Request(it)], None),
        Name::KeelchainBlock(it) => (vec![Term::MinedAt(it)], Some(Term::KeelchainBlock(it))),
        Name::Deposit(it) => (Vec::new(), Some(Term::Deposit(it))),
        Name::Withdrawal(it) => (Vec::new(), Some(Term::Withdrawal(it))),
    };
    let mut page = index.page(&terms, paging).await?;
    if let Some(term) = subject {
        page.subject = index.first(term).await?;
    }
    Ok(with_timeouts(&service, page))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Span {
    /// The length of a bucket: an hour unless you say.
    #[param(inline)]
    period: Option<Period>,
    /// The most buckets to give.
    #[param(minimum = 1, maximum = 400, default = 48)]
    limit: Option<usize>,
    /// None that began after this is given.
    until_ms: Option<u64>,
    /// The answer is drawn from this height or a later one, or there is none.
    #[param(value_type = Option<u64>)]
    min_height: Option<QuayHeight>,
}

#[derive(Serialize, ToSchema)]
struct Stats {
    /// The newest that hold something, oldest first.
    buckets: Vec<Bucket>,
    #[serde(flatten)]
    coverage: Coverage,
}

/// Volume, waits and fees over time.
#[utoipa::path(
    get,
    path = "/v1/history/stats",
    params(Span),
    responses((status = 200, body = Stats), (status = "default", body = Problem)),
)]
async fn stats(service: Shared, Query(span): Query<Span>) -> Answer<Stats> {
    let index = service.index_from(span.min_height).await?;
    let limit = span.limit.unwrap_or(BUCKETS_DEFAULT);
    if !(1..=BUCKETS_MAX).contains(&limit) {
        return Err(ApiError::new(Code::Malformed, format!("limit must be 1 to {BUCKETS_MAX}")));
    }
    let (coverage, until_ms) = (index.coverage().await?, span.until_ms.unwrap_or(u64::MAX));
    let buckets = index.stats(span.period.unwrap_or_default(), until_ms, limit).await?;
    Ok(Json(Stats { buckets, coverage }))
}
