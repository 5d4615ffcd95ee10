//! Bad requests and floods, beside an honest load. The audit shows that they changed nothing: it
//! fails on any request in a block that no honest client sent, and on any wrong balance.

use std::time::Duration;

use futures::future::join_all;
use harness::cluster::{Disk, NodeId};
use harness::quay::Wallets;
use quay_client::Error;
use quay_client::wire::{Call, Code, Follow, MAX_BATCH, MAX_CALL_BYTES, Problem, Read, Submit};
use quay_state::{AccountKey, Action, Amount, NetworkId, Nonce, QuayHeight, Request, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::quay::setup::{Quay, plan};

const MAX_RSS_BYTES: u64 = 512 << 20;

fn http() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().build().unwrap()
}

async fn with_relay(quay: &Quay) -> [NodeId; 2] {
    let relay = quay.quay.add_relay(&quay.cluster, quay.all()).unwrap();
    quay.restart(&[relay], Disk::Kept).await.unwrap();
    [quay.all()[0], relay]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn bad_requests_get_a_reason_and_change_nothing() {
    let (quay, traffic) = Quay::under_load(plan()).await;
    let targets = with_relay(&quay).await;
    let (network, key) = (&quay.quay.network, Wallets::keys(10).remove(9));
    let pay = |amount| Action::transfer(quay.wallets.ids()[0], amount);
    let (fee, one, fresh) = (network.fee, Amount::ONE_SAT, Nonce(1 << 40));
    let landed = quay.transfer(9, one);
    let height = traffic.send(landed.clone()).await.unwrap();
    let fresh = (fresh, landed.expiry_s);

    let cases = [
        (
            Request { action: pay(one * 2), ..key.sign_until(network.id, fresh, fee, pay(one)) },
            "signature",
        ),
        (key.sign_until(NetworkId([0; 32]), fresh, fee, pay(one)), "another network"),
        (key.sign(network.id, fresh.0, fee, pay(one)), "too far ahead"),
        (key.sign_until(network.id, fresh, fee, pay(Amount::MAX_MONEY)), "but has"),
        (key.sign_until(network.id, fresh, fee, pay(Amount::MAX)), "but has"),
        (key.sign_until(network.id, fresh, Amount::MAX, pay(Amount::MAX)), "can't pay the fee"),
        (key.sign_until(network.id, fresh, Amount::ZERO, pay(one)), "fee must be"),
        (
            AccountKey::from_seed([1; 32]).sign_until(network.id, fresh, fee, pay(one)),
            "can't pay the fee",
        ),
    ];
    let client = quay.client(&quay.cluster.nodes()).unwrap();
    client.raise_floor(height);
    for (request, reason) in cases {
        let answer = crate::verdicts::verdict(&client, request.clone()).await;
        assert!(
            matches!(&answer, Err(error @ Error::Rejected(_)) if error.to_string().contains(reason)),
            "{answer:?}"
        );
        for target in targets {
            let url = format!("{}/v1/requests", quay.cluster.url(target));
            quay.client(&[target]).unwrap().submit(landed.clone()).await.unwrap();
            let problem: Problem =
                http().post(url).json(&request).send().await.unwrap().json().await.unwrap();
            assert!(
                problem.code == Code::Rejected && problem.message.contains(reason),
                "{problem}"
            );
        }
    }

    let too_many = Submit::new(height, vec![landed; MAX_BATCH + 1]);
    let bodies = [
        (vec![0; MAX_CALL_BYTES + 1], Code::TooLarge),
        (codec::encode(&too_many), Code::TooLarge),
        (vec![0xff; 100], Code::Malformed),
    ];
    for ((body, code), target) in
        bodies.iter().flat_map(|body| targets.map(|target| (body, target)))
    {
        let answer = http().post(quay.cluster.url(target) + Submit::PATH).body(body.clone()).send();
        assert_eq!(answer.await.unwrap().json::<Problem>().await.unwrap().code, *code);
    }
    quay.audit(traffic, &quay.cluster.nodes(), &[]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn racing_spends_of_one_balance_pay_only_once() {
    let (quay, traffic) = Quay::under_load(plan()).await;
    let most = Wallets::opening_balance(9_999) * 2 / 3;
    let spends = [(); 8].map(|()| quay.transfer(9_999, most));
    let landed = join_all(spends.iter().map(|spend| traffic.send(spend.clone()))).await;
    assert!(landed.iter().all(Option::is_some), "all were sent in one batch, and so admitted");

    let record = quay.passes_audit(traffic).await;
    let raced = record.sent.iter().filter(|sent| spends.iter().any(|spend| spend.id() == sent.id));
    assert_eq!(raced.filter(|sent| sent.answer.as_ref().unwrap().value.is_accepted()).count(), 1);
}

/// Opens a connection and sends a call's head, and `body` of the `length` that it promises.
async fn begin_call(
    quay: &Quay,
    target: NodeId,
    path: &str,
    length: usize,
    body: &[u8],
) -> TcpStream {
    let mut stream = TcpStream::connect(quay.cluster.address(target)).await.unwrap();
    let head = format!("POST {path} HTTP/1.1\r\nhost: quay\r\ncontent-length: {length}\r\n\r\n");
    let _the_node_may_hang_up = stream.write_all(&[head.as_bytes(), body].concat()).await;
    stream
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn floods_leave_memory_bounded_and_honest_clients_served() {
    let (quay, traffic) = Quay::under_load(plan()).await;
    let targets = with_relay(&quay).await;
    let forge =
        |nonce| Request { nonce: Nonce((1 << 40) + nonce), ..quay.transfer(5, Amount::ONE_SAT) };
    let forgeries = codec::encode(&Submit {
        is_repeat: false,
        min_height: QuayHeight(1),
        requests: (0..MAX_BATCH as u64).map(forge).collect(),
    });
    let (follow, almost_all) =
        (codec::encode(&Follow { after: QuayHeight::GENESIS }), vec![0; MAX_CALL_BYTES - 1]);

    for target in targets {
        // Readers that never read, 1 GB of bodies that never end, and 300,000 forgeries at once.
        let mut held = Vec::new();
        for _ in 0..200 {
            held.push(begin_call(&quay, target, Follow::PATH, follow.len(), &follow).await);
        }
        for _ in 0..1_000 {
            held.push(begin_call(&quay, target, Submit::PATH, MAX_CALL_BYTES, &almost_all).await);
        }
        let mut status = [0; 12];
        let turned_away = held[200..]
            .iter()
            .any(|stream| stream.try_read(&mut status).is_ok() && status.ends_with(b"429"));
        assert!(turned_away, "{target} took every body");
        quay.works().await;
        drop(held);

        let forgers = (0..300).map(async |_| {
            let mut stream =
                begin_call(&quay, target, Submit::PATH, forgeries.len(), &forgeries).await;
            tokio::time::timeout(Duration::from_secs(120), stream.read_u8()).await.unwrap()
        });
        join_all(forgers).await;
        quay.works().await;
        let peak_bytes = quay.cluster.usage(target).peak_rss_bytes;
        assert!((1..MAX_RSS_BYTES).contains(&peak_bytes), "{target} took {peak_bytes} bytes");
        println!("{target} took at most {} MiB", peak_bytes >> 20);
    }
    quay.audit(traffic, &quay.cluster.nodes(), &[]).await.unwrap();
}

/// HTTP/2 lets a caller grant no room at all for an answer, so not a byte of it can leave.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn answers_that_nobody_takes_leave_memory_bounded() {
    let (quay, traffic) = Quay::under_load(plan()).await;
    quay.progress(3_000).await.unwrap();
    let target = quay.all()[0];
    let keys = quay.wallets.ids()[..MAX_BATCH]
        .iter()
        .map(|id| quay_state::keys::accounts(id).bytes().clone());
    let read = codec::encode(&Read { min_height: QuayHeight(1), keys: keys.collect() });
    let follow = codec::encode(&Follow { after: QuayHeight::GENESIS });

    for (path, body) in [(Read::PATH, read), (Follow::PATH, follow)] {
        let mut held = Vec::new();
        for _connection in 0..4 {
            let http = reqwest::Client::builder().no_proxy().http2_prior_knowledge();
            let http = http.http2_initial_stream_window_size(0).build().unwrap();
            let call = |_| http.post(quay.cluster.url(target) + path).body(body.clone()).send();
            held.extend(join_all((0..500).map(call)).await);
        }
        assert!(held.iter().flatten().any(|answer| answer.status().is_success()));
        quay.works().await;
        let peak_bytes = quay.cluster.usage(target).peak_rss_bytes;
        assert!(peak_bytes < MAX_RSS_BYTES, "{path} took {} MiB", peak_bytes >> 20);
        println!("{path} took at most {} MiB", peak_bytes >> 20);
    }
    quay.passes_audit(traffic).await;
}

/// The same, for the routes that the limiter doesn't stand in front of.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn documents_that_nobody_takes_leave_memory_bounded() {
    const CONNECTIONS: usize = 24;
    let quay =
        Quay::start(harness::quay::TestbedPlan { sequencers: 4, wallets: 100, ..plan() }).await;
    let mut peaks = Vec::new();
    for (path, &target) in ["/openapi.json", "/metrics"].into_iter().zip(quay.all()) {
        let url = quay.cluster.url(target) + path;
        let size_bytes = http().get(&url).send().await.unwrap().bytes().await.unwrap().len();
        let (began, mut held) = (std::time::Instant::now(), Vec::new());
        for _ in 0..CONNECTIONS {
            let http = reqwest::Client::builder().no_proxy().http2_prior_knowledge();
            let http = http.http2_initial_stream_window_size(0).build().unwrap();
            held.extend(join_all((0..1_000).map(|_| http.get(&url).send())).await);
        }
        let (took, peak_bytes) = (began.elapsed(), quay.cluster.usage(target).peak_rss_bytes);
        let mib = peak_bytes >> 20;
        println!(
            "{path} has {size_bytes} bytes: {CONNECTIONS} connections held {mib} MiB, in {took:?}"
        );
        peaks.push(peak_bytes);
    }
    assert!(peaks.iter().all(|peak| *peak < MAX_RSS_BYTES), "a stranger can fill a node's memory");
}
