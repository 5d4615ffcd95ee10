//! Finding an account's locks.

use std::time::Duration;

use futures::future::join_all;
use quay_state::{AccountId, Lock, LockId, keys};
use serde::Deserialize;

use crate::{Bridge, Error};

const PATIENCE: Duration = Duration::from_secs(10);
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
}

impl Bridge {
    /// The locks from and to `account` that Quay still has, newest first, among the newest `most` that
    /// each indexer lists. Each row is proven, and one honest indexer makes the list whole.
    pub async fn locks_of(
        &self,
        account: AccountId,
        most: usize,
    ) -> Result<Vec<(LockId, Lock)>, Error> {
        let lists =
            join_all(self.index_urls().iter().map(|url| self.listed_locks(url, account, most)))
                .await;
        lists.iter().any(Option::is_some).then_some(()).ok_or(Error::NoIndexer)?;
        let mut seen = std::collections::BTreeSet::new();
        let ids =
            Vec::from_iter(lists.into_iter().flatten().flatten().filter(|id| seen.insert(*id)));
        let rows = ids.iter().copied().zip(self.read_locks(&ids).await?);
        let rows = rows.filter_map(|(id, row)| Some((id, row?)));
        Ok(rows.filter(|(_, lock)| [lock.payer, lock.terms.to].contains(&account)).collect())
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

    async fn listed_locks(
        &self,
        url: &str,
        account: AccountId,
        most: usize,
    ) -> Option<Vec<LockId>> {
        let (http, address) = (
            tls::client().timeout(PATIENCE).build().ok()?,
            self.quay.network().address_of(account),
        );
        let list = format!("{}/v1/history/account/{address}", url.trim_end_matches('/'));
        let (mut ids, mut cursor) = (Vec::new(), None);
        for _ in 0..most.div_ceil(100) {
            let call = http
                .get(&list)
                .query(&[("kind", "lock"), ("limit", "100")])
                .query(&[("cursor", &cursor)]);
            let answer = call.send().await.ok()?.error_for_status().ok()?;
            let page: Page =
                serde_json::from_slice(&tls::read_at_most(answer, PAGE_BYTES_MAX).await.ok()?)
                    .ok()?;
            ids.extend(page.items.into_iter().map(|item| item.request));
            cursor = page.next_cursor;
            if cursor.is_none() {
                break;
            }
        }
        ids.truncate(most);
        Some(ids)
    }
}
