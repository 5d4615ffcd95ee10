//! Finding an account's locks.

use std::{collections::BTreeSet, time::Duration};

use bitcoin::Amount;
use futures::future::join_all;
use quay_state::{AccountId, Lock, LockId, keys};
use serde::Deserialize;
use tokio::time::timeout;

use crate::{Bridge, Error};

/// For all of one indexer's pages.
const PATIENCE: Duration = Duration::from_secs(15);
const MONTH_MS: u64 = 30 * 24 * 60 * 60 * 1_000;
const HELD_MAX: usize = 10_000;
/// Several times a page of 100 locks with the longest memos.
const PAGE_BYTES_MAX: usize = 1 << 20;
pub(crate) const ROWS_A_READ: usize = 500;

#[derive(Deserialize)]
struct Page {
    items: Vec<Listed>,
    next_cursor: Option<String>,
}

#[derive(Deserialize)]
struct Listed {
    request: LockId,
    amount: Amount,
    state: String,
    time_ms: u64,
}

/// Which of an account's locks to list.
#[derive(Clone, Copy)]
struct Wanted {
    most: usize,
    /// Only those that hold at least this for the account, and were made since this time.
    held: Option<(Amount, u64)>,
}

impl Bridge {
    /// The locks from and to `account` that Quay still has, newest first, among the newest `most` that
    /// each indexer lists. Each row is proven, and one honest indexer makes the list whole.
    pub async fn locks_of(
        &self,
        account: AccountId,
        most: usize,
    ) -> Result<Vec<(LockId, Lock)>, Error> {
        let (locks, _) = self.wanted_locks(account, Wanted { most, held: None }).await?;
        Ok(locks)
    }

    /// The last month's locks that hold `least` or more for `account`, and whether an indexer listed
    /// them to the end. Small locks take no place in the list, so a stranger's can't push one out.
    pub(crate) async fn locks_held_for(
        &self,
        account: AccountId,
        least: Amount,
    ) -> Result<(Vec<(LockId, Lock)>, bool), Error> {
        let since_ms = quay_client::wall_clock_ms().saturating_sub(MONTH_MS);
        let wanted = Wanted { most: HELD_MAX, held: Some((least, since_ms)) };
        let (mut locks, is_whole) = self.wanted_locks(account, wanted).await?;
        locks.retain(|(_, lock)| lock.terms.to == account && lock.holds_coins());
        Ok((locks, is_whole))
    }

    async fn wanted_locks(
        &self,
        account: AccountId,
        wanted: Wanted,
    ) -> Result<(Vec<(LockId, Lock)>, bool), Error> {
        let list = async |url: &String| {
            let mut ids = None;
            let listing = timeout(PATIENCE, self.list_locks(url, account, wanted, &mut ids)).await;
            let is_whole = listing == Ok(Some(true));
            // Only a caller that is told so gets part of what it asked for.
            (ids.filter(|_| wanted.held.is_some() || matches!(listing, Ok(Some(_)))), is_whole)
        };
        let lists = join_all(self.index_urls().iter().map(list)).await;
        lists.iter().any(|(ids, _)| ids.is_some()).then_some(()).ok_or(Error::NoIndexer)?;
        let (is_whole, mut seen) = (lists.iter().any(|(_, is_whole)| *is_whole), BTreeSet::new());
        let ids = lists.into_iter().filter_map(|(ids, _)| ids).flatten();
        let ids = Vec::from_iter(ids.filter(|id| seen.insert(*id)));
        let rows = ids.iter().copied().zip(self.read_locks(&ids).await?);
        let rows = rows.filter_map(|(id, row)| Some((id, row?)));
        let own = rows.filter(|(_, lock)| [lock.payer, lock.terms.to].contains(&account));
        Ok((own.collect(), is_whole))
    }

    /// The proven row of each lock.
    pub async fn read_locks(&self, ids: &[LockId]) -> Result<Vec<Option<Lock>>, Error> {
        let mut rows = Vec::new();
        for ids in ids.chunks(ROWS_A_READ) {
            rows.extend(
                self.quay.read_many(&Vec::from_iter(ids.iter().map(keys::locks))).await?.value,
            );
        }
        Ok(rows)
    }

    /// Adds each page to `ids`, and says whether it reached the list's end.
    async fn list_locks(
        &self,
        url: &str,
        account: AccountId,
        Wanted { most, held }: Wanted,
        ids: &mut Option<Vec<LockId>>,
    ) -> Option<bool> {
        let (http, address) =
            (tls::client().build().ok()?, self.quay.network().address_of(account));
        let list = format!("{}/v1/history/account/{address}", url.trim_end_matches('/'));
        let mut cursor = None;
        loop {
            let call = http
                .get(&list)
                .query(&[("kind", "lock"), ("limit", "100")])
                .query(&[("cursor", &cursor)])
                .query(&[("direction", held.map(|_| "in"))]);
            let answer = call.send().await.ok()?.error_for_status().ok()?;
            let page: Page =
                serde_json::from_slice(&tls::read_at_most(answer, PAGE_BYTES_MAX).await.ok()?)
                    .ok()?;
            let ids = ids.get_or_insert_default();
            for item in page.items {
                let is_live = ["open", "overdue"].contains(&item.state.as_str());
                match held {
                    Some((_, since_ms)) if item.time_ms < since_ms => return Some(true),
                    Some((least, _)) if item.amount < least || !is_live => {}
                    _ if ids.len() == most => return Some(false),
                    _ => ids.push(item.request),
                }
            }
            cursor = page.next_cursor;
            if cursor.is_none() {
                return Some(true);
            }
        }
    }
}
