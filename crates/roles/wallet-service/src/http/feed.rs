//! The balance, its changes, and statements of them.

use std::{collections::BTreeMap, time::Duration};

use axum::Json;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use utoipa::{IntoParams, ToSchema};

use super::{
    problem::{Answer, Problem, Query},
    service::{Shared, page_size, patience},
};
use crate::{
    account::Account,
    feed::Entry,
    statement::{Statement, period_ms},
};

/// Another process may add to the feed, so a caller that waits looks at the database.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How long a call from past the feed's end waits to learn whether the feed is merely behind.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(5);
/// Some 25 MB of JSON.
const STATEMENT_ENTRIES_MAX: u32 = 50_000;

#[derive(Serialize, ToSchema)]
pub(super) struct Status {
    account: String,
    /// The certified balance at the feed's end.
    balance: u64,
    /// The block of Quay that the feed has reached.
    height: u64,
    /// That block's time.
    time_ms: u64,
    /// How many payouts are `pending`, `held`, `accepted` and `unknown`.
    payouts: BTreeMap<String, u32>,
    /// What needs attention: a halt of Quay, held or overdue payouts, deposits that have timed out, or whatever
    /// holds the service up. `/health` answers 503 while there is anything.
    problems: Vec<String>,
}

/// The account and the service at a glance.
#[utoipa::path(
    get,
    path = "/v1/status",
    responses((status = 200, body = Status), (status = "default", body = Problem)),
)]
pub(super) async fn status(service: Shared) -> Answer<Status> {
    let newest = service.account.feed.newest().await?;
    Ok(Json(Status {
        account: service.account.address.to_string(),
        balance: newest.balance,
        height: newest.height,
        time_ms: newest.time_ms,
        payouts: service.account.journal.count_open().await?,
        problems: service.problems(),
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Following {
    /// The `number` of the last entry that you have.
    #[param(default = 0)]
    after: Option<u64>,
    #[param(maximum = 1000, default = 1000)]
    limit: Option<u32>,
    /// Only the entries with this reference.
    reference: Option<String>,
    /// Seconds to wait for an entry, if there is none yet.
    #[param(maximum = 30, default = 0)]
    wait_s: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Entries {
    entries: Vec<Entry>,
}

/// Each credit and debit once, oldest first, whichever program made it.
#[utoipa::path(
    get,
    path = "/v1/feed",
    params(Following),
    responses((status = 200, body = Entries), (status = "default", body = Problem)),
)]
pub(super) async fn entries(service: Shared, Query(asked): Query<Following>) -> Answer<Entries> {
    service.started()?;
    let (limit, deadline) = (page_size(asked.limit)?, Instant::now() + patience(asked.wait_s)?);
    let (after, reference) = (asked.after.unwrap_or(0), asked.reference.as_deref());
    let Account { feed, bridge, .. } = &service.account;
    let catch_up = async {
        bridge.quay.refresh().await?;
        feed.catch_up().await?;
        // Another copy may have seen a block that only nodes which are now silent have.
        if after > feed.last_number().await? {
            feed.reach(feed.newest().await?.time_ms + 1).await?;
        }
        anyhow::Ok(())
    };
    if after > feed.last_number().await?
        && matches!(timeout(CATCH_UP_PATIENCE, catch_up).await, Ok(Ok(())))
        && let last = feed.last_number().await?
        && after > last
    {
        return Err(Problem::invalid(format!(
            "the feed ends at entry {last}, so {after} is another feed's, such as one from before a refounding"
        )));
    }
    loop {
        let entries = feed.page(after, limit, reference).await?;
        if (1..feed.last_number().await?).contains(&after) && !feed.has(after).await? {
            return Err(Problem::invalid(format!(
                "the feed has no entry {after}, so that is another feed's: one from before a refounding, \
                 or a lost one that release b1c5baa3 began. Find your place by an entry's `id`"
            )));
        }
        if !entries.is_empty() || Instant::now() >= deadline {
            return Ok(Json(Entries { entries }));
        }
        sleep(LOOK_EVERY).await;
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Period {
    /// Its first day in UTC, or its first moment in RFC 3339. By default, the account's beginning.
    #[param(example = "2027-01-01")]
    from: Option<String>,
    /// Its last day, or the moment at which it ends. By default, now.
    #[param(example = "2027-01-31")]
    to: Option<String>,
}

/// The entries of a period, up to 50,000, with its proven opening and closing balances.
#[utoipa::path(
    get,
    path = "/v1/statement",
    params(Period),
    responses((status = 200, body = Statement), (status = "default", body = Problem)),
)]
pub(super) async fn statement(service: Shared, Query(period): Query<Period>) -> Answer<Statement> {
    service.started()?;
    let period =
        period_ms(period.from.as_deref(), period.to.as_deref()).map_err(Problem::invalid)?;
    let statement = Statement::of(&service.account, period, STATEMENT_ENTRIES_MAX).await?;
    statement.map(Json).map_err(Problem::invalid)
}
