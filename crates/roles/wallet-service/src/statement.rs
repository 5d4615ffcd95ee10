//! An account's entries between two times, with its balance at each, and how a stranger checks that.

use std::ops::Range;

use anyhow::{Context, ensure};
use indexer::history::Cause;
use quay_state::AccountAddress;
use serde::{Deserialize, Serialize};
use time::{
    Date, OffsetDateTime,
    format_description::well_known::{Iso8601, Rfc3339},
};
use utoipa::ToSchema;
use wallet::Bridge;

use crate::{
    account::Account,
    feed::{Checkpoint, Entry, Span},
    history::History,
};

const DAY_MS: u64 = 24 * 60 * 60 * 1_000;

/// An account's changes from `from_ms` until just before `to_ms`. `ferry wallet verify` checks it.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub(crate) struct Statement {
    #[schema(value_type = String)]
    pub account: AccountAddress,
    pub from_ms: u64,
    /// The end that was asked for, or else the time of Quay's newest block.
    pub to_ms: u64,
    /// Whether it reaches the end that was asked for.
    pub is_whole: bool,
    pub opening_balance: u64,
    /// The sum of the positive changes.
    pub credits: u64,
    /// The sum of the negative ones, fees included.
    pub debits: u64,
    pub closing_balance: u64,
    pub entries: Vec<Entry>,
    /// The last certified balance before the period.
    pub before: Checkpoint,
    /// The first after it.
    pub after: Checkpoint,
}

/// What of a verified statement is on an indexer's word.
pub(crate) struct Unproven {
    /// Entries other than fees that have no proof of their own.
    pub entries: usize,
    /// Entries that are proven, and whose address, memo and fee the statement leaves out.
    pub without_details: usize,
    /// The account's requests that no entry explains.
    pub requests: u64,
}

/// The time from the start of `from` to the end of `to`. Each is a day in UTC, or a moment.
pub(crate) fn period_ms(from: Option<&str>, to: Option<&str>) -> anyhow::Result<Range<u64>> {
    let start = from.map_or(Ok(0), |it| time_ms(it, 0))?;
    let end = to.map_or(Ok(u64::MAX), |it| time_ms(it, DAY_MS))?;
    ensure!(start < end, "the period must end after it begins");
    Ok(start..end)
}

fn time_ms(text: &str, into_day_ms: u64) -> anyhow::Result<u64> {
    let parsed = match text.len() == "2027-01-31".len() {
        true => {
            Date::parse(text, &Iso8601::DATE).map(|it| (it.midnight().assume_utc(), into_day_ms))
        }
        false => OffsetDateTime::parse(text, &Rfc3339).map(|it| (it, 0)),
    };
    let (time, later_ms) = parsed.ok().with_context(|| {
        format!("`{text}` is neither a day such as 2027-01-31, nor a time such as 2027-01-31T17:00:00+01:00")
    })?;
    let time_ms = time.unix_timestamp_nanos() / 1_000_000 + i128::from(later_ms);
    Ok(time_ms.try_into().unwrap_or(0))
}

impl Statement {
    /// Brings the feed up to date first. The inner error says why that period has none.
    pub async fn of(
        account: &Account,
        asked_ms: Range<u64>,
        entries_max: u32,
    ) -> anyhow::Result<Result<Self, String>> {
        // Later blocks may have the newest one's time, so that millisecond is over only with another's.
        let now_ms = account.bridge.quay.head().await?.value.time_ms;
        let newest = account.feed.reach(asked_ms.end.min(now_ms + 1)).await?;
        let period_ms = asked_ms.start..asked_ms.end.min(newest.time_ms);
        if period_ms.is_empty() {
            return Ok(Err("that period has not begun".into()));
        }
        let (before, after) = account.feed.around(&period_ms).await?;
        let (opening_balance, entries) =
            account.feed.within(&period_ms, entries_max.saturating_add(1)).await?;
        if entries.len() > entries_max as usize {
            let remedy = "ask for a shorter one, or use `ferry wallet statement`";
            return Ok(Err(format!("that period has over {entries_max} entries; {remedy}")));
        }
        let (credits, debits) = totals(&entries);
        Ok(Ok(Self {
            account: account.address,
            from_ms: period_ms.start,
            to_ms: period_ms.end,
            is_whole: period_ms == asked_ms,
            opening_balance,
            credits,
            debits,
            closing_balance: entries.last().map_or(opening_balance, |it| it.balance),
            entries,
            before,
            after: after.unwrap_or(newest),
        }))
    }

    /// Checks both certificates, proves the entries between them afresh, and compares every figure.
    pub async fn verify(&self, bridge: &Bridge, history: &History) -> anyhow::Result<Unproven> {
        let (account, from, to) =
            (self.account.on(bridge.quay.network())?, &self.before, &self.after);
        from.verify(history, account).and_then(|()| to.verify(history, account))?;
        let is_enclosed = (from.height == 0 || from.time_ms < self.from_ms)
            && self.from_ms < self.to_ms
            && self.to_ms <= to.time_ms;
        ensure!(is_enclosed, "its certified balances don't enclose its period");
        let span = Span { bridge, history, account, from, to, journal: None };
        let listing = span.entries(None).await?;
        let (requests, mut opening, mut within) =
            (listing.doubt.unlisted_requests, from.balance, Vec::new());
        for part in listing.into_parts()? {
            for entry in part?.into_iter().filter(|it| it.time_ms < self.to_ms) {
                match entry.time_ms < self.from_ms {
                    true => opening = entry.balance,
                    false => within.push(entry),
                }
            }
        }
        let closing = within.last().map_or(opening, |it| it.balance);
        ensure!(is_listed(&self.entries, &within), "its entries are not Quay's");
        let figures = (self.opening_balance, (self.credits, self.debits), self.closing_balance);
        let proven = (opening, totals(&self.entries), closing);
        ensure!(figures == proven, "its balances or totals are not those of its entries");
        let payments = within.iter().filter(|it| it.change != 0 && it.cause != Cause::Fee);
        let entries = payments.filter(|it| !it.proven).count();
        let [listed, stated] =
            [&within, &self.entries].map(|it| it.iter().filter(|it| it.change != 0));
        let without_details =
            listed.zip(stated).filter(|(listed, it)| listed.proven && !it.proven).count();
        Ok(Unproven { entries, without_details, requests })
    }
}

/// Whether `stated` is what `listed` has. It may leave out changes of nothing, and either side may have
/// had a proof that the other lacks.
fn is_listed(stated: &[Entry], listed: &[Entry]) -> bool {
    let mut stated = stated.iter().map(Entry::public).peekable();
    let is_whole = listed.iter().all(|listed| {
        let has_details = listed.address.is_some();
        let is_same = |it: &Entry| {
            *it == Entry { proven: it.proven && has_details, ..listed.public() }.without_hearsay()
        };
        stated.next_if(is_same).is_some() || listed.change == 0
    });
    is_whole && stated.next().is_none()
}

fn totals(entries: &[Entry]) -> (u64, u64) {
    let sum = |side: fn(i64) -> i64| entries.iter().map(|it| side(it.change).unsigned_abs()).sum();
    (sum(|it| it.max(0)), sum(|it| it.min(0)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn transfer(change: i64) -> Entry {
        let entry = serde_json::json!({
            "number": 0, "height": 1, "time_ms": 1, "cause": "transfer", "change": change,
            "balance": 9, "fee": 0, "address": "a", "memo": "m", "proven": true,
        });
        serde_json::from_value(entry).unwrap()
    }

    #[test]
    fn a_statement_may_leave_out_a_change_of_nothing_and_no_other() {
        let [nothing, some] = [0, 5].map(|it| [transfer(it)]);
        let both = [nothing.clone(), some.clone()].concat();
        assert!(is_listed(&both, &both) && is_listed(&some, &both));
        assert!(!is_listed(&nothing, &both) && !is_listed(&both, &some));
    }

    #[test]
    fn a_statement_outlasts_the_proof_of_a_transfer_and_still_cannot_alter_it() {
        let listed = [Entry { proven: false, ..transfer(5) }];
        assert!(is_listed(&[transfer(5)], &listed));
        assert!(is_listed(&[listed[0].clone().without_hearsay()], &[transfer(5)]));
        assert!(!is_listed(&[Entry { memo: None, ..transfer(5) }], &listed));
    }

    #[test]
    fn a_period_takes_in_the_whole_of_its_last_day() {
        let period = |from, to| period_ms(Some(from), Some(to)).ok();
        assert_eq!(period("1970-01-02", "1970-01-02"), Some(DAY_MS..2 * DAY_MS));
        let in_paris = period("1970-01-02T01:00:00+01:00", "1970-01-02T00:00:01.5Z");
        assert_eq!(in_paris, Some(DAY_MS..DAY_MS + 1_500));
        for (from, to) in [
            ("1970-01-03", "1970-01-02"),
            ("01/02/1970", "1970-03-01"),
            ("1970-02-30", "1970-03-01"),
            ("1970-01-02T01:00:00", "1970-03-01"),
        ] {
            assert_eq!(period(from, to), None, "{from}");
        }
    }
}
