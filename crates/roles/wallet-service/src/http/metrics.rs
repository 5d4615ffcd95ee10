//! `/metrics`, worked out at each scrape. `deploy/prometheus/wallet-alerts.yml` has the alerts.

use std::time::Duration;

use axum::{http::header::CONTENT_TYPE, response::IntoResponse};
use node_runtime::{Metrics, Monitor};
use strum::IntoEnumIterator;

use super::{
    duties::SUBJECTS,
    problem::Problem,
    service::{Service, Shared},
};
use crate::{account::Account, deposit::DepositState, events, payouts::Outlook};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// A scrape must report a Quay that is down, and not wait for it.
const QUAY_PATIENCE: Duration = Duration::from_secs(2);

pub(super) async fn metrics(service: Shared) -> Result<impl IntoResponse, Problem> {
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], measure(&service).await?.encode()))
}

async fn measure(service: &Service) -> anyhow::Result<Metrics> {
    let (Account { address, bridge, database, journal, feed, .. }, metrics) =
        (&service.account, Monitor::new("wallet").metrics().clone());
    let set =
        |name: &str, help: &str, value: u64| _ = metrics.gauge(name, help).set(value.cast_signed());

    let problems = service.problems();
    let by_subject =
        metrics.gauges("wallet_problem", "1 while /v1/status has such a problem", "subject");
    for subject in SUBJECTS {
        let has = problems.iter().any(|problem| problem.split(':').next() == Some(subject));
        by_subject.set(subject, has.into());
    }

    let newest = feed.newest().await?;
    set("wallet_balance_units", "The certified balance at the feed's end", newest.balance);
    set("wallet_low_balance_units", "What --low-balance is", service.settings.low_balance.to_sat());
    set(
        "wallet_feed_time_seconds",
        "The date of the block that the feed has reached",
        newest.time_ms / 1_000,
    );
    let outlook =
        tokio::time::timeout(QUAY_PATIENCE, Outlook::read(&bridge.quay, address.id())).await;
    if let Some((limit, left)) = outlook.ok().and_then(|read| read.ok()?.daily_limit()) {
        set("wallet_daily_limit_units", "The hot key's daily limit", limit.to_sat());
        set("wallet_daily_limit_left_units", "What is left of that", left.to_sat());
    }

    let by_state = metrics.gauges("wallet_payouts", "Payouts that have not ended", "state");
    journal
        .count_open()
        .await?
        .into_iter()
        .for_each(|(state, count)| by_state.set(state, count.into()));
    let overdue = journal.overdue(None, u32::MAX).await?.len() as u64;
    set("wallet_overdue_payouts", "Payouts that are not mined after 12 blocks", overdue);

    if let Ok(started) = service.started() {
        let (counts, overdue) = started.deposits.count().await?;
        let by_state =
            metrics.gauges("wallet_deposits", "Deposits that /v1/deposits lists", "state");
        for state in DepositState::iter() {
            by_state.set(state, counts.get(&state.to_string()).copied().unwrap_or(0).into());
        }
        set(
            "wallet_overdue_deposits",
            "Deposits that are not credited after 12 blocks",
            overdue.into(),
        );
    }
    set(
        "wallet_queued_events",
        "Events that the webhook has yet to take",
        events::count_queued(database).await?,
    );
    Ok(metrics)
}
