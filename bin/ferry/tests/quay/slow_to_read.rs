//! Messages that are cheap to send and dear to decode, with production's turns.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bitcoin::secp256k1::{Keypair, XOnlyPublicKey};
use commonware_codec::Encode;
use consensus::{Channel, Seat, Taps};
use harness::cluster::{CONFIG_FILE, NodeId};
use harness::quay::TestbedPlan;
use quay_client::wire::{Call, Submit};
use quay_state::bridge::BridgeAction;
use quay_state::{
    AccountKey, Amount, Blob, Body, MAX_REQUEST_BYTES, Nonce, QuayHeight, Request, codec,
};

use crate::quay::setup::{Quay, plan};

pub fn production(sequencers: usize) -> TestbedPlan {
    TestbedPlan { sequencers, wallets: 100, turn_ms: 30_000, ..plan() }
}

/// Runs `cheat` in this process instead, as an honest sequencer whose links the test can use.
pub async fn take_over(quay: &Quay, cheat: NodeId) -> Taps {
    quay.cluster.kill(&[cheat]);
    let config = sequencer::Config::load(&quay.cluster.folder_of(cheat).join(CONFIG_FILE)).unwrap();
    let (started, taps) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        sequencer::run(&config, |node| {
            let _ = started.send(node.taps.clone());
            Ok(node.plain())
        })
    });
    let taps = taps.await.unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    taps
}

/// A request of legal size that is nearly all keys. Reading each takes a square root.
fn full_of_keys(quay: &Quay) -> Request {
    let key = |_| Keypair::new(&signing::SECP, &mut bitcoin::key::rand::thread_rng());
    let keys = (0..7_900).map(key).map(|it| (it.x_only_public_key().0, Blob::default()));
    let dealing: BTreeMap<XOnlyPublicKey, Blob> = keys.collect();
    let contribution = codec::decode(&codec::encode(&([0u8; 32], 1u8, dealing))).unwrap();
    let action = BridgeAction::MakeSealKey(contribution).into();
    let request =
        AccountKey::from_seed([1; 32]).sign(quay.quay.network.id, Nonce(0), Amount::ZERO, action);
    assert!(request.size_bytes() <= MAX_REQUEST_BYTES);
    request
}

/// The heights that `node` gains in each of some spells of ten seconds, in which Quay is kept awake.
pub async fn blocks_gained(quay: &Quay, node: NodeId, spells: usize) -> Vec<u64> {
    let client = quay.client(&[node]).unwrap();
    let waker =
        quay_client::Client::new(quay.quay.network.clone(), [quay.cluster.url(node)]).unwrap();
    let mut gained = Vec::new();
    let mut height = client.survey().await;
    for _ in 0..spells {
        for _ in 0..10 {
            waker.wake();
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let now = client.survey().await;
        gained.push(now.0.saturating_sub(std::mem::replace(&mut height, now).0));
    }
    gained
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_sequencer_cant_halt_quay_with_blocks_that_are_slow_to_read() {
    outlast_blocks_of(|quay| Body { facts: None, requests: vec![full_of_keys(quay); 16] }).await;
}

/// The control: as many bytes, with nothing to decode.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_with_blocks_that_are_only_large() {
    let junk = Some(vec![0; 4_173_000].into());
    outlast_blocks_of(|_| Body { facts: junk, requests: Vec::new() }).await;
}

async fn outlast_blocks_of(body: impl FnOnce(&Quay) -> Body) {
    const GAP: Duration = Duration::from_millis(250);
    let quay = Quay::start(production(12)).await;
    let (taps, bystander) = (take_over(&quay, quay.all()[0]).await, quay.all()[11]);
    let mut block = quay.quay.network.genesis_block();
    block.body = body(&quay);
    block.header.body = block.body.digest();
    let block = sequencer::blocks::encode(&block);
    let began = Instant::now();
    assert!((sequencer::blocks::FORMAT.identify)(&block.bytes).is_some());
    println!("identifying {} bytes takes {:?}", block.bytes.len(), began.elapsed());

    // It need not lead, and it goes on voting honestly.
    let (message, victims) = (block.encode(), [1, 2, 3, 4].map(Seat));
    let flood = tokio::spawn(async move {
        loop {
            victims.iter().for_each(|&it| taps.outbox(Channel::Blocks).send(it, message.clone()));
            tokio::time::sleep(GAP).await;
        }
    });
    let gained = blocks_gained(&quay, bystander, 15).await;
    println!("blocks in each 10 s during: {gained:?}");
    flood.abort();
    assert!(gained.iter().all(|blocks| *blocks > 0), "one cheat halted Quay");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stranger_cant_stop_a_sequencers_calls_with_bodies_that_are_slow_to_read() {
    const CALLS_AT_ONCE: usize = 64;
    let quay = Quay::start(production(4)).await;
    let target = quay.cluster.url(quay.all()[0]);
    let http = || reqwest::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
    let requests = vec![full_of_keys(&quay); 4];
    let body = bytes::Bytes::from(codec::encode(&Submit::new(QuayHeight(1), requests)));
    let (began, (count, sent)) = (Instant::now(), tokio::sync::watch::channel(0));
    let mut flood = tokio::task::JoinSet::new();
    for _ in 0..CALLS_AT_ONCE {
        let (http, url, body) = (http(), format!("{target}{}", Submit::PATH), body.clone());
        let count = count.clone();
        flood.spawn(async move {
            loop {
                let _ = http.post(&url).body(body.clone()).send().await;
                count.send_modify(|count| *count += 1);
            }
        });
    }
    tokio::time::sleep(Duration::from_secs(5)).await;
    let (honest, mut waits) = (http(), Vec::new());
    while began.elapsed() < Duration::from_secs(40) {
        let asked = Instant::now();
        // A quick refusal is no answer.
        honest.get(format!("{target}/v1/head")).send().await.unwrap().error_for_status().unwrap();
        waits.push(asked.elapsed());
    }
    waits.sort();
    let (median, seconds) = (waits[waits.len() / 2], began.elapsed().as_secs_f64());
    println!("the stranger made {:.1} calls a second", f64::from(*sent.borrow()) / seconds);
    println!("an honest call waited {median:?}, and at most {:?}", waits.last().unwrap());
    assert!(median < Duration::from_secs(1), "the thread that serves seals and blocks is taken");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn answers_that_nobody_asked_for_take_no_memory() {
    const ENTRIES: usize = 2_000_000;
    let quay = Quay::start(production(4)).await;
    let (taps, victim) = (take_over(&quay, quay.all()[0]).await, quay.all()[1]);
    let before = quay.cluster.usage(victim).peak_rss_bytes;
    // `Message::Answer(0, Answer::Chunk(..))`, whose entries are empty.
    let chunk = (1u8, 0u64, 1u8, vec![(0u8, 0u8); ENTRIES], false);
    let message = bytes::Bytes::from(codec::encode(&chunk));
    for _ in 0..20 {
        taps.outbox(Channel::Snapshots).send(Seat(1), message.clone());
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    let after = quay.cluster.usage(victim).peak_rss_bytes;
    println!("it took {} MiB before, and {} MiB after", before >> 20, after >> 20);
    assert!(after < before + (512 << 20), "80 MB from one peer filled its memory");
}
