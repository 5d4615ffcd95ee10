//! Asking indexers about the past. Lists are on their word, and all else here is proven.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, ensure};
use backon::{ExponentialBuilder, Retryable};
use bitcoin::OutPoint;
use futures::{StreamExt, TryStreamExt, stream};
use indexer::history::{Cause, Cursor, Position};
use parking_lot::Mutex;
use quay_client::{
    Client, Lookup,
    wire::{Code, Problem},
};
use quay_proof::{CertifiedHeader, ProvenOutcomes};
use quay_state::{
    AccountAddress, AccountId, Blob, Expiry, Generation, Header, Key, LegRole, Nonce, Outcome,
    PaymentKey, QuayHeight, RequestId,
    bridge::{CrossingId, Deposit, Finished, Withdrawal, WithdrawalId},
    codec, keys,
};
use reqwest::StatusCode;
use serde::{Deserialize, de::DeserializeOwned};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};
use wallet::Public;

/// A node gives one caller this many jobs at once.
pub(crate) const CALLS_AT_ONCE: usize = 8;
pub(crate) const ROWS_A_READ: usize = 500;
const PATIENCE: Duration = Duration::from_secs(20);
/// How long an indexer that has failed is asked last.
const PASSED_OVER: Duration = Duration::from_secs(120);
/// Several times the longest honest answer, which is a full block's outcomes in hexadecimal.
const ANSWER_BYTES_MAX: usize = 16 << 20;
/// Several indexers may share a URL, so this many answers must agree that a proof is gone.
const DENIALS: usize = 16;
const LAG_POLL: Duration = Duration::from_millis(50);
/// Bounds the memory that an indexer can fill with one list.
pub(crate) const CHANGES_AT_ONCE: usize = 2_000_000;
/// Far more than one block can do to a balance.
const CHANGES_A_BLOCK_MAX: usize = 500_000;

/// What one indexer says that some blocks did to a balance.
pub(crate) struct Changes {
    /// Oldest first.
    pub changes: Vec<Change>,
    pub last_height: u64,
    /// Blocks that were asked for, and that it lacks.
    pub gap: Option<Gap>,
}

/// One change of a balance, as an indexer lists it.
#[derive(Debug, Clone, Deserialize)]
pub(crate) struct Change {
    cursor: String,
    pub height: u64,
    pub time_ms: u64,
    pub change: i64,
    pub cause: Cause,
    #[serde(flatten)]
    pub subject: Subject,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub(crate) enum Subject {
    Transfer(Transfer),
    Deposit { outpoint: OutPoint },
    Withdrawal { id: WithdrawalId, request: Option<RequestId>, request_fee: Option<u32> },
    Request { request: RequestId },
    Adjustment { reason: Option<indexer::history::AdjustmentReason> },
}

/// Its accounts stay as text. Reading one takes microseconds, and one of the two is known already.
#[derive(Debug, Clone, Deserialize)]
pub(crate) struct Transfer {
    pub request: RequestId,
    pub from: String,
    pub to: String,
    pub amount: u64,
    pub memo: String,
    pub fee: u64,
    pub nonce: u64,
    pub expiry_s: u32,
    pub key: Option<PaymentKey>,
}

impl Transfer {
    /// If Quay made it for a lock or a request that pays many: what it does, and that request.
    pub fn leg(&self) -> Option<(LegRole, RequestId)> {
        Some((LegRole::of(Expiry(self.expiry_s), Nonce(self.nonce))?, RequestId(self.key?.0)))
    }

    /// The request that was signed for it.
    pub fn source(&self) -> RequestId {
        self.leg().map_or(self.request, |(_, source)| source)
    }
}

impl Change {
    /// Whether it is a withdrawal and its reclaim in one block, which an indexer lists as one change.
    pub fn is_made_and_cancelled(&self) -> bool {
        self.cause == Cause::Reclaim && self.change <= 0
    }

    /// The cause and the id of each payment that it stands for. None can be made twice.
    pub fn payments(&self) -> impl Iterator<Item = (Cause, String)> {
        let made = self.is_made_and_cancelled().then_some(Cause::Withdrawal);
        let (causes, id) = ([Some(self.cause), made], self.subject.names().0);
        causes.into_iter().filter_map(move |cause| cause.zip(id.clone()))
    }
}

impl Subject {
    /// The request that was signed for it, by which a payout is found.
    pub fn source(&self) -> Option<RequestId> {
        match self {
            Self::Transfer(transfer) => Some(transfer.source()),
            _ => self.names().1,
        }
    }

    /// Its own id, and that of the request which made it.
    pub fn names(&self) -> (Option<String>, Option<RequestId>) {
        match *self {
            Self::Transfer(Transfer { request, .. }) | Self::Request { request } => {
                (Some(request.to_string()), Some(request))
            }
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

#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Gap {
    pub first_height: u64,
    pub last_height: u64,
}

/// The positions of a list that one series of calls has yet to read.
#[derive(Clone, Copy)]
struct Stretch {
    after: Position,
    last: Position,
}

impl Stretch {
    /// What its first page has of it, and what is left.
    fn read(
        self,
        page: Page,
        generation: Generation,
    ) -> anyhow::Result<(Vec<Change>, Option<Self>)> {
        let position = |text: &str| {
            Cursor::parse(text, generation).map(|it| it.position).map_err(anyhow::Error::msg)
        };
        let (mut cursor, mut changes) = (self.after, Vec::new());
        for change in page.items {
            let at = position(&change.cursor)?;
            ensure!(at > cursor && at.height() == change.height, "its list is out of order");
            cursor = at;
            changes.extend((at <= self.last).then_some(change));
        }
        let next = page.next_cursor.as_deref().map(position).transpose()?;
        let after = next.map(|it| it.max(cursor)).filter(|it| *it < self.last);
        ensure!(after != Some(self.after), "its list doesn't go on");
        Ok((changes, after.map(|after| Self { after, ..self })))
    }

    /// It, cut between two blocks, unless it is within one.
    fn halves(self) -> Option<[Self; 2]> {
        let height = self.after.height().midpoint(self.last.height());
        let cut = *Position::of_blocks(height..=height).end();
        (self.after < cut && cut < self.last)
            .then_some([Self { last: cut, ..self }, Self { after: cut, ..self }])
    }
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
    /// A list with more is cut short, between two blocks.
    pub changes_at_once: usize,
    /// Whether a feed takes a counted payment that nobody proves. See `--trust-indexers`.
    pub trusts_indexers: bool,
    pub generation: Generation,
    urls: Arc<[String]>,
    /// When each last gave no answer.
    failures: Arc<Mutex<HashMap<String, Instant>>>,
    http: reqwest::Client,
    /// Those that keep the archive: the indexers, and then the operators.
    archives: [Option<Client>; 2],
}

impl History {
    pub fn new(quay: Client, public: &Public) -> anyhow::Result<Self> {
        let urls = &public.index_urls;
        let archives = [urls, public.operator_urls()]
            .map(|urls| Client::new(quay.network().clone(), urls).ok());
        let urls = urls.iter().map(|url| url.trim_end_matches('/').to_owned()).collect();
        Ok(Self {
            quay,
            changes_at_once: CHANGES_AT_ONCE,
            trusts_indexers: false,
            generation: public.generation,
            urls,
            failures: Arc::default(),
            http: tls::client().timeout(PATIENCE).build()?,
            archives,
        })
    }

    /// The indexers in the network file's order, but with those last that lately gave no answer.
    pub fn urls(&self) -> Vec<&str> {
        let (mut urls, failures) =
            (Vec::from_iter(self.urls.iter().map(String::as_str)), self.failures.lock());
        urls.sort_by_key(|url| failures.get(*url).copied().filter(|at| at.elapsed() < PASSED_OVER));
        urls
    }

    fn pass_over(&self, url: &str) {
        self.failures.lock().insert(url.to_owned(), Instant::now());
    }

    pub fn address_of(&self, account: AccountId) -> AccountAddress {
        self.quay.network().address_of(account)
    }

    /// The changes of these blocks or, if those are too many, of the first of them.
    pub async fn changes(
        &self,
        url: &str,
        account: AccountId,
        heights: RangeInclusive<u64>,
    ) -> anyhow::Result<Changes> {
        let (after, last) = Position::of_blocks(heights.clone()).into_inner();
        let (mut unread, mut calls) = (vec![Stretch { after, last }], JoinSet::new());
        let (mut pages, mut count, mut lacking) = (BTreeMap::new(), 0, None);
        // Where each stretch begins that is unread, or being read.
        let mut open = BTreeSet::from([after]);
        loop {
            let (is_full, first_open) = (count > self.changes_at_once, open.first().copied());
            let last_height = first_open.map_or(*heights.end(), |it| it.height().saturating_sub(1));
            if first_open.is_none()
                || is_full
                    && pages
                        .values()
                        .next()
                        .is_some_and(|it: &Vec<Change>| it[0].height <= last_height)
            {
                let mut changes = Vec::with_capacity(count);
                changes.extend(
                    pages.into_values().flatten().take_while(|it| it.height <= last_height),
                );
                return Ok(Changes { changes, last_height, gap: lacking });
            }
            for stretch in
                Vec::from_iter(unread.extract_if(.., |it| !is_full || Some(it.after) == first_open))
            {
                let (own, url, heights) = (self.clone(), url.to_owned(), heights.clone());
                calls.spawn(async move {
                    let page = own.page(&url, account, stretch.after, *heights.end()).await;
                    let page = page.inspect_err(|_| own.pass_over(&url))?;
                    let gap = page.gaps.iter().copied().find(|it| {
                        it.last_height >= *heights.start() && it.first_height <= *heights.end()
                    });
                    anyhow::Ok((stretch.after, gap, stretch.read(page, own.generation)?))
                });
            }
            let answer = calls.join_next().await.expect("the first open stretch is being read");
            let (after, gap, (changes, rest)) = answer??;
            lacking = lacking.or(gap);
            count += changes.len();
            let most = self.changes_at_once.saturating_add(CHANGES_A_BLOCK_MAX);
            ensure!(count <= most, "it lists too many changes in one block");
            pages.extend((!changes.is_empty()).then_some((after, changes)));
            // Nothing says which blocks hold the changes, so a stretch is halved when a call is free.
            match rest.and_then(Stretch::halves) {
                Some(halves) if calls.len() + halves.len() <= CALLS_AT_ONCE => {
                    unread.extend(halves)
                }
                _ => unread.extend(rest),
            }
            open.remove(&after);
            open.extend(unread.iter().map(|it| it.after));
        }
    }

    /// The changes after `cursor`, from an indexer that has reached `height`.
    async fn page(
        &self,
        url: &str,
        account: AccountId,
        position: Position,
        height: u64,
    ) -> anyhow::Result<Page> {
        let cursor = Cursor { position, generation: self.generation };
        let (account, began) = (self.address_of(account), Instant::now());
        let list = format!("account/{account}?order=oldest&limit=100&cursor={cursor}");
        loop {
            let page: Page = self.get(url, &list).await?.context("it is not an indexer")?;
            if page.height < height {
                ensure!(began.elapsed() < PATIENCE, "it is behind, at block {}", page.height);
                sleep(LAG_POLL).await;
                continue;
            }
            return Ok(page);
        }
    }

    /// The outcomes of the block that holds a request, unless nobody can prove them.
    pub async fn block_of(&self, id: RequestId) -> anyhow::Result<Option<BlockOutcomes>> {
        self.block_from_any(id, "").await
    }

    /// The same, for a request that is listed at `height`. It fails if an indexer may have the proof
    /// later, since the feed stores the lack of one for good.
    pub async fn listed_block_of(
        &self,
        id: RequestId,
        height: u64,
    ) -> anyhow::Result<Option<BlockOutcomes>> {
        let mut answer = self.block_of(id).await;
        if !matches!(answer, Ok(None)) || height < self.quay.succession().believed_from().0 {
            return answer;
        }
        for _ in 1..DENIALS {
            match self.block_from_any(id, &format!("&min_height={height}")).await {
                Ok(None) => {}
                Ok(found) => return Ok(found),
                failure => answer = failure,
            }
        }
        answer
    }

    async fn block_from_any(
        &self,
        id: RequestId,
        floor: &str,
    ) -> anyhow::Result<Option<BlockOutcomes>> {
        let mut answer = Ok(None);
        for url in self.urls() {
            match self.block_at(url, id, floor).await {
                Ok(None) => {}
                Ok(found) => return Ok(found),
                failure => {
                    self.pass_over(url);
                    answer = failure;
                }
            }
        }
        answer
    }

    async fn block_at(
        &self,
        url: &str,
        id: RequestId,
        floor: &str,
    ) -> anyhow::Result<Option<BlockOutcomes>> {
        let answer = self.get(url, &format!("request/{id}/proof?whole_block=true{floor}")).await?;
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
        let [Some(indexers), operators] = &self.archives else { return Ok(rows) };
        for archive in self.archives.iter().flatten() {
            archive.resume(self.quay.succession().since(0), QuayHeight::GENESIS)?;
        }
        let height = self.quay.floor();
        let complete = |(row, id): (Option<V>, CrossingId)| async move {
            if row.is_some() {
                return Ok(row);
            }
            let mut found = indexers.look_up(id, height).await;
            // Some operator is always away, so only a proof of theirs changes the verdict.
            if !matches!(found, Ok(Lookup::Proven(_)))
                && let Some(operators) = operators
                && let proven @ Ok(Lookup::Proven(_)) = operators.look_up(id, height).await
            {
                found = proven;
            }
            match found? {
                Lookup::Proven(crossing) => Ok(row_of(*crossing)),
                Lookup::Lacked => Ok(None),
                Lookup::Unknown(why) => {
                    anyhow::bail!("an indexer may yet prove a crossing, but {why}")
                }
            }
        };
        let rows = stream::iter(rows.into_iter().zip(ids));
        rows.map(complete).buffered(CALLS_AT_ONCE).try_collect().await
    }

    async fn get<T: DeserializeOwned>(&self, url: &str, path: &str) -> anyhow::Result<Option<T>> {
        let call = || async {
            let answer = self.http.get(format!("{url}/v1/history/{path}")).send().await?;
            match answer.status() {
                StatusCode::NOT_FOUND => Ok(answer),
                _ => answer.error_for_status(),
            }
        };
        let is_busy = |it: &reqwest::Error| it.status() == Some(StatusCode::TOO_MANY_REQUESTS);
        let answer = call.retry(ExponentialBuilder::default()).when(is_busy).await?;
        if answer.status() != StatusCode::NOT_FOUND {
            return Ok(Some(json_of(answer).await?));
        }
        let is_own = json_of::<Problem>(answer).await.is_ok_and(|it| it.code == Code::NotFound);
        ensure!(is_own, "something other than Quay's API, such as a proxy, answers 404");
        Ok(None)
    }
}

async fn json_of<T: DeserializeOwned>(answer: reqwest::Response) -> anyhow::Result<T> {
    Ok(serde_json::from_slice(&tls::read_at_most(answer, ANSWER_BYTES_MAX).await?)?)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[tokio::test]
    async fn an_answer_is_read_only_up_to_a_bound() {
        let padded =
            |size_bytes| axum::http::Response::new(" ".repeat(size_bytes - 1) + "7").into();
        assert_eq!(json_of::<u8>(padded(ANSWER_BYTES_MAX)).await.unwrap(), 7);
        let error = json_of::<u8>(padded(ANSWER_BYTES_MAX + 1)).await.unwrap_err();
        assert_eq!(error.to_string(), "its answer is too long");
    }

    fn page_after(list: &[Position], cursor: Position, limit: usize) -> Page {
        let rest = &list[list.partition_point(|it| *it <= cursor)..];
        let items = rest.iter().take(limit).map(|at| {
            json!({ "cursor": at.to_string(), "height": at.height(), "time_ms": 0, "change": 1,
                    "cause": "adjustment", "kind": "adjustment" })
        });
        let next_cursor = (rest.len() > limit).then(|| rest[limit - 1].to_string());
        let items = serde_json::from_value(items.collect()).unwrap();
        Page { items, next_cursor, height: 0, gaps: Vec::new() }
    }

    fn read_by_halves(list: &[Position], stretch: Stretch, limit: usize) -> Vec<Position> {
        let (changes, rest) =
            stretch.read(page_after(list, stretch.after, limit), Generation(0)).unwrap();
        let parts = rest.and_then(Stretch::halves).map_or(Vec::from_iter(rest), Vec::from);
        let later = parts.into_iter().flat_map(|it| read_by_halves(list, it, limit));
        changes.iter().map(|it| it.cursor.parse().unwrap()).chain(later).collect()
    }

    #[test]
    fn halves_give_each_change_of_their_blocks_once() {
        let block = |height: u64| (1..=height as u32 % 5).map(move |it| Position::new(height, it));
        let list = Vec::from_iter((1..20).flat_map(block));
        for (limit, first) in [(1, 1), (2, 4), (3, 1), (7, 5)] {
            for end in first..22 {
                let wanted = Position::of_blocks(first..=end);
                let stretch = Stretch { after: *wanted.start(), last: *wanted.end() };
                let expected = list.iter().copied().filter(|it| wanted.contains(it));
                assert_eq!(read_by_halves(&list, stretch, limit), Vec::from_iter(expected));
            }
        }
    }
}
