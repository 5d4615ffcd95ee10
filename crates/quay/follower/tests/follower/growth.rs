//! How far one leader's full blocks can grow a node that follows them, or serves them.
//!
//! These read the process's peak memory, so each needs a process to itself, as nextest gives it.

use std::sync::Arc;
use std::time::Duration;

use node_runtime::Monitor;
use quay_client::wire::{Call, Follow, Submit};
use quay_state::{MAX_BODY_BYTES, QuayHeight, codec};
use tokio::task::JoinSet;

use crate::follower::chain::{Chain, serve};
use crate::follower::following::reaches;

const GROWTH_BYTES_MAX: usize = 256 << 20;

fn peak_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() << 10
}

async fn assert_bounded(name: &str, work: impl Future<Output = ()>) {
    std::fs::write("/proc/self/clear_refs", "5").unwrap();
    let before = peak_bytes();
    work.await;
    let grown = peak_bytes().saturating_sub(before);
    println!("{name}: {} MiB", grown >> 20);
    assert!(grown < GROWTH_BYTES_MAX);
}

/// Blocks that are full of the shortest requests, which take the most room once they are decoded.
fn full_blocks(count: u64) -> Arc<Chain> {
    let leader = Chain::started();
    let each = (MAX_BODY_BYTES / leader.pay(1 << 20, 1).size_bytes()) as u64;
    for block in 0..count {
        let nonces = block * each..(block + 1) * each;
        leader.grow(nonces.map(|nonce| leader.pay(nonce, 1)).collect());
    }
    leader
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_that_is_behind_full_blocks_holds_few_of_them() {
    let (leader, follower) = (full_blocks(24), Chain::at_genesis());
    let client = leader.client(&[leader.serve()]);
    let mut blocks = client.blocks(QuayHeight(1));
    let first = blocks.next().await.unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    let ahead = std::iter::from_fn(|| blocks.next_ready()).count();
    println!("it read {ahead} full blocks ahead");
    drop((first, blocks));

    assert_bounded("following, and serving it", async {
        tokio::spawn(follower::follow(follower.replica.clone(), client, &Monitor::new("test")));
        reaches(&follower.replica, &leader.replica).await;
    })
    .await;
    assert!(ahead <= 1);
}

async fn ask_and_never_read(call: impl Fn(&reqwest::Client, &str) -> reqwest::RequestBuilder) {
    let url = full_blocks(3).serve();
    let http = reqwest::Client::builder().no_proxy().http2_prior_knowledge();
    let http = http.http2_initial_stream_window_size(0).build().unwrap();
    assert_bounded("serving a stranger", async {
        let mut calls = JoinSet::new();
        (0..300).for_each(|_| drop(calls.spawn(call(&http, &url).send())));
        tokio::time::sleep(Duration::from_secs(15)).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stranger_that_asks_for_full_blocks_and_never_reads_them_grows_a_node_little() {
    let call = codec::encode(&Follow { after: QuayHeight(1) });
    ask_and_never_read(|http, url| http.post(format!("{url}{}", Follow::PATH)).body(call.clone()))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_one_that_asks_for_them_as_json() {
    ask_and_never_read(|http, url| http.get(format!("{url}/v1/blocks?after=1"))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_one_that_asks_an_indexer_for_proofs_from_a_full_block() {
    let (leader, copy, folder) =
        (full_blocks(1), Chain::at_genesis(), tempfile::tempdir().unwrap());
    let (replica, monitor) = (copy.replica.clone(), Monitor::new("test"));
    let index = indexer::Index::open(&folder.path().join("index"), replica.network().id).await.ok();
    let upstream = leader.client(&[leader.serve()]);
    tokio::spawn(follower::follow_into(replica.clone(), index.clone(), upstream, &monitor));
    let url = serve(quay_api::router_with(
        replica,
        leader.clone(),
        &Monitor::new("test"),
        index,
        <_>::default(),
    ));
    let http = reqwest::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
    let proof = format!("{url}/v1/history/request/{}/proof", leader.pay(0, 1).id());
    let status = async || http.get(&proof).send().await.unwrap().status();
    while status().await != 200 {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert_bounded("proving", async {
        let statuses = futures::future::join_all((0..800).map(|_| status())).await;
        assert!(statuses.iter().all(|it| *it == 200));
    })
    .await;
}

#[tokio::test]
async fn an_unread_answer_to_a_submission_keeps_no_state_in_memory() {
    let chain = Chain::started();
    let (url, head) = (chain.serve(), chain.replica.head().executed);
    let http = reqwest::Client::builder().no_proxy().http2_prior_knowledge();
    let http = http.http2_initial_stream_window_size(0).build().unwrap();
    let (call, mut unread) = (codec::encode(&Submit::new(QuayHeight(1), Vec::new())), Vec::new());
    for _ in 0..100 {
        let answer = http.post(format!("{url}{}", Submit::PATH)).body(call.clone()).send().await;
        unread.push(answer.unwrap().error_for_status().unwrap());
    }
    assert!(Arc::strong_count(&head) < 10, "{} hold it", Arc::strong_count(&head));
}
