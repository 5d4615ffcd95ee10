//! An account's history as CSV.

use async_stream::try_stream;
use axum::Extension;
use axum::body::Body;
use axum::http::Version;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::IntoResponse;
use futures::TryStreamExt;
use indexer::history::{Cause, Direction, Item, Order, Paging, Record, Term, as_cell, date_of};
use node_runtime::Caller;
use quay_client::wire::{Code, Problem};
use quay_state::{AccountAddress, AccountId, QuayHeight};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    ApiError, Path, Query, Shared,
    filters::{cursor_of, lists_of},
    floor::check_reaches,
    rejected,
};
use crate::framing::framed_export;

const HEADER: &str = "cursor,time,kind,state,id,from,to,amount,fee,txid,memo,change\n";
const ROWS_AT_ONCE: usize = 200;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Export {
    /// Only the rows after this one.
    #[param(pattern = "^[0-9]{1,11}-[0-9]{1,7}(g[0-9]{1,2})?$")]
    cursor: Option<String>,
    /// The kinds to list, with commas between.
    #[param(example = "transfer")]
    kind: Option<String>,
    /// Only what came in, or only what went out.
    #[param(inline)]
    direction: Option<Direction>,
    /// Whether to answer although the indexer lacks some blocks.
    #[serde(default)]
    allow_gaps: bool,
    /// The answer is drawn from this height or a later one, or there is none.
    #[param(value_type = Option<u64>)]
    min_height: Option<QuayHeight>,
}

/// Each change of an account's balance as CSV, oldest first.
///
/// Amounts are in units. `change` adds up to the balance, and `time` is when it was made. `amount` is
/// what `to` gets, and `fee` is what is charged on top: for a withdrawal, Quay's fee and its
/// operator's. A withdrawal that is reclaimed gets a second row, whose `state` is `returned`.
/// A memo that a spreadsheet would run as a formula has a `'` put before it, and so has such a piece
/// after a semicolon, tab or line break.
#[utoipa::path(
    get,
    path = "/v1/history/account/{id}/csv",
    params(("id" = crate::schema::Account, Path), Export),
    responses(
        (status = 200, content_type = "text/csv", body = String),
        (status = 422, body = Problem, description = "Rows could be missing: see `allow_gaps`"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn csv(
    service: Shared,
    version: Version,
    caller: Option<Extension<Caller>>,
    Path(address): Path<AccountAddress>,
    Query(export): Query<Export>,
) -> Result<impl IntoResponse, ApiError> {
    let account = address.on(service.replica.network())?;
    let index = service.index_from(export.min_height).await?.clone();
    let terms = lists_of(account, export.kind.as_deref(), export.direction, Term::movements)?;
    let mut cursor = cursor_of(&index, export.cursor.as_deref())?;
    let since = cursor.unwrap_or_default().height();
    let check = move |gaps: &[indexer::history::Gap]| {
        let gap = gaps.iter().find(|gap| gap.last_height >= since && !export.allow_gaps);
        gap.map_or(Ok(()), |gap| {
            let (first, last) = (gap.first_height, gap.last_height);
            Err(rejected(format!("this indexer lacks blocks {first} to {last}: see `allow_gaps`")))
        })
    };
    let at_first = index.coverage().await?;
    check(&at_first.gaps)?;
    let place = service.history_worker.open_stream(caller.as_deref()).await?;
    // An error cuts the answer short, which a client sees as a broken transfer.
    let text = try_stream! {
        let _place = place;
        yield HEADER.as_bytes().to_vec();
        loop {
            let turn = node_runtime::worker_place().await;
            let page = index.changes(&terms, Paging { cursor, limit: ROWS_AT_ONCE, order: Order::Oldest }).await?;
            drop(turn);
            check_reaches(&page.coverage, at_first.height)?;
            check(&page.coverage.gaps)?;
            yield rows(&page.items, account).map_err(|error| ApiError::new(Code::Internal, error))?;
            let Some(next) = page.next_cursor else { break };
            cursor = Some(next.position);
        }
    };
    let name = format!("attachment; filename=\"{address}.csv\"");
    let headers =
        [(CONTENT_TYPE, "text/csv; charset=utf-8".to_owned()), (CONTENT_DISPOSITION, name)];
    let body = Body::from_stream(TryStreamExt::map_err::<_, fn(ApiError) -> _>(text, |it| it.0));
    Ok(framed_export(version, caller.as_deref(), (headers, body).into_response()).await)
}

fn rows(items: &[Item], account: AccountId) -> csv::Result<Vec<u8>> {
    let mut out = csv::Writer::from_writer(Vec::new());
    for item in items {
        let (kind, state): (&str, _) = (item.record.kind().into(), item.record.state());
        let start = (item.cursor.to_string(), date_of(item.time_ms), kind);
        let none = None::<()>;
        let moved = item.change.map(i64::unsigned_abs).filter(|units| *units > 0);
        // Each row's columns from `state` to `memo` have types of their own.
        macro_rules! row {
            ($($column:expr),*) => { out.serialize((start, $($column,)* item.change)) };
        }
        match (&item.record, item.cause) {
            (Record::Deposit(it), Some(Cause::Advance))
                if it.lender.is_some_and(|lender| lender.id() == account) =>
            {
                row!(
                    "advanced",
                    it.outpoint,
                    it.lender,
                    it.account,
                    moved.or(it.advanced),
                    none,
                    none,
                    none
                )
            }
            (Record::Deposit(it), Some(Cause::Mint)) if it.lender.is_some() => {
                row!(state, it.outpoint, &it.address, it.lender, it.minted, none, it.txid, none)
            }
            (Record::Deposit(it), _) => {
                let got = moved.or(it.advanced).or(it.minted);
                let fee = got.map(|got| it.value.saturating_sub(got));
                row!(state, it.outpoint, &it.address, it.account, got, fee, it.txid, none)
            }
            (Record::Withdrawal(it), Some(Cause::Reclaim)) => {
                let back = it.amount.saturating_add(it.fee);
                row!("returned", it.id, none, it.account, back, 0, none, none)
            }
            (Record::Withdrawal(it), _) => {
                let fee = it.fee.saturating_add(it.request_fee.unwrap_or(0));
                row!(state, it.id, it.account, &it.address, it.amount, fee, it.txid, none)
            }
            (Record::Transfer(it), _) => {
                row!(none, it.request, it.from, it.to, it.amount, it.fee, none, as_cell(&it.memo))
            }
            (Record::Request(it), _) => {
                let state = if it.refusal.is_some() { "refused" } else { "accepted" };
                row!(state, it.request, it.account, none, none, it.fee, none, &it.action)
            }
            (Record::Adjustment(it), _) => {
                let side = |way| (it.direction == way).then_some(it.account);
                let (from, to) = (side(Direction::Out), side(Direction::In));
                row!(it.reason, none, from, to, it.amount, 0, none, none)
            }
            _ => Ok(()),
        }?;
    }
    out.into_inner().map_err(|error| error.into_error().into())
}
