//! Asking indexers about the past. Lists are on their word, and all else here is proven.

use std::{collections::HashMap, ops::RangeInclusive, sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use backon::{ExponentialBuilder, Retryable};
use bitcoin::OutPoint;
use futures::{StreamExt, TryStreamExt, stream};
use indexer::history::Position;
use quay_client::{Client, wire::Search};
use quay_proof::{CertifiedHeader, ProvenOutcomes};
use quay_state::{
    AccountAddress, AccountId, Blob, Header, Key, Outcome, QuayHeight, RequestId,
    bridge::{CrossingId, Deposit, Finished, Withdrawal, WithdrawalId},
    codec, keys,
};
use reqwest::StatusCode;
use serde::{Deserialize, de::DeserializeOwned};
use tokio::time::{Instant, sleep};

/// A node gives one caller this many jobs at once.
pub(crate) const CALLS_AT_ONCE: usize = 8;
const ROWS_A_READ: usize = 500;
const PATIENCE: Duration = Duration::from_secs(20);
const LAG_POLL: Duration = Duration::from_millis(50);
/// Bounds the memory that an indexer can fill with one list.
const CHANGES_MAX: usize = 2_000_000;

/// One change of a balance, as an indexer lists it.
#[derive(Debug, Clone, Deserialize)]
pub(crate) struct Change {
    cursor: String,
    pub height: u64,
    pub time_ms: u64,
    pub change: i64,
    pub cause: indexer::history::Cause,
    #[serde(flatten)]
    pub subject: Subject,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub(crate) enum Subject {
    Transfer(indexer::history::Transfer),
    Deposit { outpoint: OutPoint },
    Withdrawal { id: WithdrawalId, request: Option<RequestId>, request_fee: Option<u32> },
    Request { request: RequestId },
    Adjustment { reason: Option<indexer::history::AdjustmentReason> },
}

impl Subject {
    /// Its own id, and that of the request which made it.
    pub fn names(&self) -> (Option<String>, Option<RequestId>) {
        match *self {
            Self::Transfer(indexer::history::Transfer { request, .. })
            | Self::Request { request } => (Some(request.to_string()), Some(request)),
            Self::Deposit { outpoint } => (Some(outpoint.to_string()), None),
            Self::Withdrawal { id, request, .. } => (Some(id.0.to_string()), request),
            Self::Adjustment { .. } => (None, None),
        }
    }
}

#[derive(Deserialize)]
struct Page {
    items: Vec<Change>,
    next_cursor: Option<String>,
    height: u64,
    gaps: Vec<Gap>,
}

#[derive(Deserialize)]
struct Gap {
    first_height: u64,
    last_height: u64,
}

#[derive(Deserialize)]
struct TransferProof {
    proof: ProvenOutcomes,
    encoded_outcomes: Blob,
}

/// A block's header, and the outcome of each of its requests.
pub(crate) type BlockOutcomes = (Header, HashMap<RequestId, Outcome>);

#[derive(Clone)]
pub(crate) struct History {
    pub quay: Client,
    pub urls: Arc<[String]>,
    http: reqwest::Client,
    archive: Option<Client>,
}

impl History {
    pub fn new(quay: Client, urls: &[String]) -> anyhow::Result<Self> {
        let archive = Client::new(quay.network().clone(), urls).ok();
        let urls = urls.iter().map(|url| url.trim_end_matches('/').to_owned()).collect();
        Ok(Self { quay, urls, http: tls::client().timeout(PATIENCE).build()?, archive })
    }

    pub fn address_of(&self, account: AccountId) -> AccountAddress {
        self.quay.network().address_of(account)
    }

    /// What one indexer says that these blocks did to a balance, oldest first.
    pub async fn changes(
        &self,
        url: &str,
        account: AccountId,
        heights: RangeInclusive<u64>,
    ) -> anyhow::Result<Vec<Change>> {
        let position = |text: &str| text.parse::<Position>().map_err(anyhow::Error::msg);
        let (mut cursor, last) = Position::of_blocks(heights.clone()).into_inner();
        let (mut changes, account, began) = (Vec::new(), self.address_of(account), Instant::now());
        loop {
            let list = format!("account/{account}?order=oldest&limit=100&cursor={cursor}");
            let page: Page = self.get(url, &list).await?.context("it is not an indexer")?;
            if page.height < *heights.end() {
                ensure!(began.elapsed() < PATIENCE, "it is behind, at block {}", page.height);
                sleep(LAG_POLL).await;
                continue;
            }
            if let Some(gap) = page.gaps.iter().find(|it| it.last_height >= *heights.start()) {
                bail!("it lacks blocks {} to {}", gap.first_height, gap.last_height);
            }
            let asked_after = cursor;
            for change in page.items {
                let at = position(&change.cursor)?;
                ensure!(at > cursor && at.height() == change.height, "its list is out of order");
                cursor = at;
                changes.extend((at <= last).then_some(change));
            }
            ensure!(changes.len() <= CHANGES_MAX, "it lists over {CHANGES_MAX} changes");
            match page.next_cursor.as_deref().map(position).transpose()? {
                Some(next) if next <= last => cursor = cursor.max(next),
                _ => return Ok(changes),
            }
            ensure!(cursor > asked_after, "its list doesn't go on");
        }
    }

    /// The outcomes of the block that holds a request, unless nobody can prove them.
    pub async fn block_of(&self, id: RequestId) -> anyhow::Result<Option<BlockOutcomes>> {
        let mut answer = Ok(None);
        for url in self.urls.iter() {
            match self.block_at(url, id).await {
                Ok(None) => {}
                Ok(found) => return Ok(found),
                failure => answer = failure,
            }
        }
        answer
    }

    async fn block_at(&self, url: &str, id: RequestId) -> anyhow::Result<Option<BlockOutcomes>> {
        let answer = self.get(url, &format!("request/{id}/proof?whole_block=true")).await?;
        let Some(TransferProof { proof, encoded_outcomes }) = answer else { return Ok(None) };
        let outcomes: HashMap<_, _> =
            codec::decode::<Vec<_>>(&encoded_outcomes)?.into_iter().collect();
        // A path that is worked out from the list leads to the root only if all of the list is true.
        let path = replica::prove_outcome(&Vec::from_iter(outcomes.clone()), id);
        let proof =
            ProvenOutcomes { outcomes: vec![path.context("it is another block")?], ..proof };
        proof.verify(&*self.quay.succession())?;
        Ok(self.believes(&proof.head).then(|| (proof.header().clone(), outcomes)))
    }

    /// False if so many of its signers have retired that their old keys could have forged it.
    pub fn believes(&self, head: &CertifiedHeader) -> bool {
        head.header.height >= self.quay.succession().believed_from()
    }

    /// Each deposit's row, from Quay's state or else from the archive.
    pub async fn deposits(&self, ids: &[OutPoint]) -> anyhow::Result<Vec<Option<Deposit>>> {
        let names = ids.iter().map(|id| (keys::deposits(id), CrossingId::Deposit(*id))).unzip();
        self.rows(names, |it| if let Finished::Deposit(_, row) = it { Some(row) } else { None })
            .await
    }

    /// The same for withdrawals.
    pub async fn withdrawals(
        &self,
        ids: &[WithdrawalId],
    ) -> anyhow::Result<Vec<Option<Withdrawal>>> {
        let names =
            ids.iter().map(|id| (keys::withdrawals(id), CrossingId::Withdrawal(*id))).unzip();
        self.rows(names, |it| if let Finished::Withdrawal(_, row) = it { Some(row) } else { None })
            .await
    }

    async fn rows<V: DeserializeOwned>(
        &self,
        (keys, ids): (Vec<Key<V>>, Vec<CrossingId>),
        row_of: fn(Finished) -> Option<V>,
    ) -> anyhow::Result<Vec<Option<V>>> {
        let mut rows = Vec::new();
        for keys in keys.chunks(ROWS_A_READ) {
            rows.extend(self.quay.read_many(keys).await?.value);
        }
        let Some(archive) = &self.archive else { return Ok(rows) };
        archive.resume(self.quay.succession().since(0), QuayHeight::GENESIS)?;
        let complete = |(row, id): (Option<V>, CrossingId)| async move {
            if row.is_some() {
                return Ok(row);
            }
            Ok(archive.finished(&Search::One(id)).await?.crossings.pop().and_then(row_of))
        };
        let rows = stream::iter(rows.into_iter().zip(ids));
        rows.map(complete).buffered(CALLS_AT_ONCE).try_collect().await
    }

    async fn get<T: DeserializeOwned>(&self, url: &str, path: &str) -> anyhow::Result<Option<T>> {
        let call = || async {
            let answer = self.http.get(format!("{url}/v1/history/{path}")).send().await?;
            match answer.status() {
                StatusCode::NOT_FOUND => Ok(None),
                _ => answer.error_for_status()?.json().await.map(Some),
            }
        };
        let is_busy = |it: &reqwest::Error| it.status() == Some(StatusCode::TOO_MANY_REQUESTS);
        Ok(call.retry(ExponentialBuilder::default()).when(is_busy).await?)
    }
}
