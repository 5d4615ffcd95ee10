//! One stranger against an indexer and its other callers.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use indexer::Index;
use indexer::history::{
    Address, Direction, Entry, Kind, Position, Record, Term, Transfer, Withdrawal, WithdrawalStep,
};
use quay_client::wire::{Call, CopyHistory};
use quay_state::{AccountAddress, AccountId, Digest, RequestId, codec};

use crate::databases::Engine;
use crate::served::Served;

const STRANGER: [u8; 4] = [127, 0, 1, 1];
const SHOP: AccountId = AccountId([7; 32]);
/// Above the world's own blocks.
const HEIGHT: u64 = 1_000;

struct Indexer {
    served: Served,
    index: Index,
    shop: AccountAddress,
    url: String,
}

impl Indexer {
    async fn new() -> Self {
        let mut served = Served::new().indexed(Engine::Sqlite).await;
        served.catch_up().await;
        let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(node_runtime::serve(
            listener,
            served.router.clone(),
            node_runtime::Shutdown::new(),
        ));
        let (index, shop) = (served.index.clone().unwrap(), served.world.state.address_of(SHOP));
        Self { served, index, shop, url }
    }

    async fn add(&self, height: u64, records: impl IntoIterator<Item = Record>) {
        let entry = |(number, record)| Entry::new(Position::new(height, number), 0, None, record);
        let entries = (1..).zip(records).map(entry).collect();
        self.index.copy(height..=height, entries).await.unwrap();
    }

    fn payment(&self, nonce: u64, memo_bytes: usize) -> Record {
        Record::Transfer(Transfer {
            salt: 0,
            key: None,
            expiry_s: 1,
            request: RequestId(Digest::of("test", &nonce).0),
            from: self.shop,
            to: self.shop,
            amount: 1,
            memo: "m".repeat(memo_bytes),
            fee: 1,
            nonce,
        })
    }

    /// The stranger keeps this many calls open for good. One with a body is posted.
    fn flood(&self, calls: usize, path: &str, body: Option<Vec<u8>>) {
        for _connection in 0..calls.div_ceil(1_000) {
            let http = tls::client().http2_prior_knowledge().local_address(IpAddr::from(STRANGER));
            let (http, url) = (http.build().unwrap(), format!("{}{path}", self.url));
            for _ in 0..calls.min(1_000) {
                let call = body.clone().map_or(http.get(&url), |it| http.post(&url).body(it));
                tokio::spawn(async move {
                    while let Ok(answer) = call.try_clone().unwrap().send().await {
                        _ = answer.bytes().await;
                    }
                });
            }
        }
    }

    async fn answers_promptly(&self, path: &str) {
        let (http, began) = (tls::client().build().unwrap(), Instant::now());
        let status = http.get(format!("{}{path}", self.url)).send().await.unwrap().status();
        let wait = began.elapsed();
        println!("{status} after {wait:?}");
        assert!(status.is_success() && wait < Duration::from_secs(2), "{status} after {wait:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stranger_that_holds_every_stream_gives_way_to_an_export() {
    let indexer = Indexer::new().await;
    let http = tls::client().local_address(IpAddr::from(STRANGER)).build().unwrap();
    let updates = format!("{}/v1/bridge/accounts/{}/updates", indexer.url, indexer.shop);
    let mut held = Vec::new();
    while let Ok(stream) = http.get(&updates).send().await.unwrap().error_for_status() {
        held.push(stream);
    }
    assert_eq!(held.len(), 256);
    indexer.answers_promptly(&format!("/v1/history/account/{}/csv", indexer.shop)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stranger_that_asks_for_pages_by_the_thousand_holds_up_only_itself() {
    let indexer = Indexer::new().await;
    indexer.add(HEIGHT, (0..2_000).map(|nonce| indexer.payment(nonce, 32))).await;
    indexer.flood(10_000, "/v1/history/items?limit=100", None);
    tokio::time::sleep(Duration::from_secs(5)).await;
    indexer.answers_promptly("/v1/history/search?q=1").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stranger_that_copies_the_history_by_the_thousand_holds_up_only_itself() {
    let indexer = Indexer::new().await;
    indexer.add(HEIGHT, (0..2_000).map(|nonce| indexer.payment(nonce, 32))).await;
    let network = indexer.served.replica.network().id;
    let call = codec::encode(&CopyHistory { network, cursor: format!("{HEIGHT}-0") });
    indexer.flood(8_000, CopyHistory::PATH, Some(call));
    tokio::time::sleep(Duration::from_secs(5)).await;
    indexer.answers_promptly(&format!("/v1/bridge/accounts/{}/deposits", indexer.shop)).await;
}

/// SQLite starts its log afresh only at a moment when nobody is reading from it. The long memos stand
/// for the many pages that a busy block dirties.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_that_never_pause_dont_make_sqlites_log_grow_for_good() {
    let indexer = Indexer::new().await;
    indexer.add(HEIGHT, (0..2_000).map(|nonce| indexer.payment(nonce, 32))).await;
    for _ in 0..8 {
        let index = indexer.index.clone();
        tokio::spawn(async move {
            while index.portion_after(Position::new(HEIGHT, 0)).await.is_ok() {}
        });
    }
    let url = &indexer.served.database.as_ref().unwrap().url;
    let log = url.replace("sqlite://", "").replace("?mode=rwc", "-wal");
    let mut most_mib = 0;
    for nth in 1..=40 {
        indexer.add(HEIGHT + nth, [indexer.payment(nth, 16 << 20)]).await;
        most_mib = most_mib.max(std::fs::metadata(&log).unwrap().len() >> 20);
    }
    println!("the log reached {most_mib} MiB");
    assert!(most_mib < 400, "the log reached {most_mib} MiB");
}

/// A stranger can give its deposit and its account the same 64 bits in about 2^32 tries. A withdrawal
/// with a chosen number stands for that deposit, and rows that can't be decoded show what was read.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_crossing_whose_key_collides_with_an_accounts_is_read_without_that_accounts_list() {
    let indexer = Indexer::new().await;
    indexer.add(HEIGHT, (0..100).map(|nonce| indexer.payment(nonce, 32))).await;
    let hash = Digest::of("indexer/term", &Term::Account(SHOP, Kind::Transfer, Direction::In)).0;
    let bits = u64::from_be_bytes(std::array::from_fn(|nth| hash[nth]));
    indexer.served.database.as_ref().unwrap().execute("UPDATE entries SET body = x'ff'").await;
    for (height, id) in (HEIGHT + 1..).zip([bits, bits ^ 1 << 63]) {
        let withdrawal = Withdrawal {
            request_fee: None,
            id,
            account: indexer.shop,
            address: Address(<_>::default()),
            amount: 1,
            fee: 1,
            request: None,
            state: WithdrawalStep::Waiting,
            txid: None,
            txid_height: None,
            waited_blocks: None,
        };
        indexer.add(height, [Record::Withdrawal(withdrawal)]).await;
        assert!(indexer.index.first(Term::Withdrawal(id)).await.unwrap().is_some());
    }
}
