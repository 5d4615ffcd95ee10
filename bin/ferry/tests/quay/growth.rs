//! How far one caller, or one sequencer, can grow a node.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use consensus::{Channel, Seat};
use harness::bridge::{Blueprint, OPERATOR, WATCHER};
use harness::cluster::{Disk, Usage};
use harness::quay::{RELAY, TestbedPlan};
use quay_client::wire::{Call, MAX_BATCH, MAX_CALL_BYTES, Read};
use quay_state::{Blob, MAX_BLOCK_BYTES, QuayHeight, codec};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, rustls};

use crate::operating::site::{PATIENCE, Site, first, run_json, until};
use crate::quay::setup::{Quay, plan};
use crate::quay::slow_to_read::take_over;

const GROWTH_BYTES_MAX: u64 = 256 << 20;
/// Nearly all that a node takes.
const CONNECTIONS: usize = 4_000;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
/// Entries of HPACK's static table.
const GET: u8 = 0x82;
const POST: u8 = 0x83;
const ACCEPT_ENCODING: u8 = 0x90;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// The start of an HTTP/2 connection that grants each answer this `window`.
fn preface(window: u32) -> Vec<u8> {
    let settings = frame(SETTINGS, 0, 0, &[&[0, 4][..], &window.to_be_bytes()].concat());
    [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), settings].concat()
}

/// `count` calls, with `more` headers each. With no `body`, a POST never ends.
fn calls(count: u32, (method, path): (u8, &str), more: &[u8], body: Option<&[u8]>) -> Vec<u8> {
    let head = [&[method, 0x86, 0x04, path.len() as u8], path.as_bytes(), more].concat();
    let mut bytes = Vec::new();
    for stream in (0..count).map(|nth| 2 * nth + 1) {
        let flags = if method == GET { END_HEADERS | END_STREAM } else { END_HEADERS };
        bytes.extend(frame(HEADERS, flags, stream, &head));
        bytes.extend(body.map_or(Vec::new(), |body| frame(DATA, END_STREAM, stream, body)));
    }
    bytes
}

/// How a flood sends its bytes on each connection.
#[derive(Clone, Copy, PartialEq)]
enum Order {
    /// As HTTP/1, as soon as it connects. It never reads.
    Plain,
    /// As soon as it connects. It grants no window, and never reads.
    AsEachConnects,
    /// The same, but only once all have connected, so that no call makes room by ending a connection.
    ConnectFirst,
    /// It waits for an answer before it opens the next, and leaves them all idle.
    InTurn,
}

trait Stream: AsyncRead + AsyncWrite + Unpin {}

impl<T: AsyncRead + AsyncWrite + Unpin> Stream for T {}

async fn until_answered(stream: &mut impl Stream) -> std::io::Result<()> {
    let mut head = [0; 9];
    while head[3] != HEADERS {
        stream.read_exact(&mut head).await?;
        let length = u32::from_be_bytes([0, head[0], head[1], head[2]]);
        stream.read_exact(&mut vec![0; length as usize]).await?;
    }
    Ok(())
}

/// Sends `bytes` on each of many connections.
async fn flood(
    (address, tls): (SocketAddr, Option<&TlsConnector>),
    connections: usize,
    order: Order,
    bytes: &[u8],
) {
    let (first, later) = match order {
        Order::Plain => (bytes.to_vec(), &[][..]),
        Order::AsEachConnects => ([&preface(0), bytes].concat(), &[][..]),
        Order::ConnectFirst => (preface(0), bytes),
        Order::InTurn => ([&preface(1 << 16), bytes].concat(), &[][..]),
    };
    let mut held = Vec::new();
    for _ in 0..connections {
        let stream = TcpStream::connect(address).await.unwrap();
        let mut stream: Box<dyn Stream> = match tls {
            Some(tls) => match tls.connect("localhost".try_into().unwrap(), stream).await {
                Ok(stream) => Box::new(stream),
                Err(_hung_up) => continue,
            },
            None => Box::new(stream),
        };
        let _the_node_may_hang_up = stream.write_all(&first).await;
        if order == Order::InTurn {
            let _the_node_may_hang_up = until_answered(&mut stream).await;
        }
        held.push(stream);
    }
    assert!(!held.is_empty(), "no handshake succeeded");
    for stream in &mut held {
        let _the_node_may_hang_up = stream.write_all(later).await;
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
}

/// Each has a name, its connections, and what it sends on each.
fn attacks() -> [(&'static str, usize, Order, Vec<u8>); 10] {
    let long_head = [&b"GET /health HTTP/1.1\r\nx: "[..], &[b'x'; 16_000]].concat();
    let keys = vec![Blob::default(); MAX_BATCH];
    let read = codec::encode(&Read { min_height: QuayHeight(u64::MAX), keys });
    let head = format!("POST {} HTTP/1.1\r\ncontent-length: {MAX_CALL_BYTES}\r\n\r\n", Read::PATH);
    let long_body = [head.into_bytes(), vec![0; MAX_CALL_BYTES - 1]].concat();
    let documents = calls(8, (GET, "/metrics"), &[], None);
    let crumbs = [
        calls(1, (POST, Read::PATH), &[], None),
        frame(DATA, 0, 1, &[0]).repeat(1_900),
        frame(DATA, END_STREAM, 1, &[]),
    ];
    use Order::*;
    [
        ("bodies that never end", 1_000, Plain, long_body),
        ("heads that never end", CONNECTIONS, Plain, long_head),
        ("documents on every connection", CONNECTIONS, AsEachConnects, documents.clone()),
        ("documents once all have connected", CONNECTIONS, ConnectFirst, documents),
        ("idle after a byte a frame", 1_500, InTurn, crumbs.concat()),
        ("idle after many calls", 1_000, InTurn, calls(500, (GET, "/v1/handovers"), &[], None)),
        (
            "refusals that nobody takes",
            400,
            AsEachConnects,
            calls(1_000, (GET, "/openapi.json"), &[], None),
        ),
        (
            "headers of one byte",
            100,
            AsEachConnects,
            calls(1_000, (POST, Read::PATH), &[ACCEPT_ENCODING; 250], None),
        ),
        (
            "bodies that never begin",
            CONNECTIONS,
            AsEachConnects,
            calls(32, (POST, Read::PATH), &[], None),
        ),
        (
            "reads of empty keys",
            1_000,
            AsEachConnects,
            calls(50, (POST, Read::PATH), &[], Some(&read)),
        ),
    ]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_caller_or_single_sequencer_grows_a_node_by_256_mib() {
    drop(
        node_runtime::listen(([127, 0, 0, 1], 0).into())
            .expect("it raises the limit on open files"),
    );
    let quay = Quay::start(TestbedPlan { sequencers: 12, wallets: 100, ..plan() }).await;
    let peak_bytes = |node| quay.cluster.usage(node).peak_rss_bytes;
    let mut grown = Vec::new();
    for ((name, connections, order, bytes), &target) in attacks().into_iter().zip(&quay.all()[2..])
    {
        let before = peak_bytes(target);
        flood((quay.cluster.address(target), None), connections, order, &bytes).await;
        grown.push((name, peak_bytes(target) - before));
    }

    let (taps, victim) = (take_over(&quay, quay.all()[0]).await, quay.all()[1]);
    let (before, mut block) = (peak_bytes(victim), quay.quay.network.genesis_block());
    for round in 0..24 {
        block.body.facts = Some(vec![round; MAX_BLOCK_BYTES - 2048].into());
        block.header.body = block.body.digest();
        let message: Bytes = commonware_codec::Encode::encode(&sequencer::blocks::encode(&block));
        for channel in [Channel::Blocks, Channel::Requests, Channel::Snapshots, Channel::Votes] {
            taps.outbox(channel).send(Seat(1), message.clone());
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    grown.push(("a peer's largest messages", peak_bytes(victim) - before));

    grown.iter().for_each(|(name, bytes)| println!("{name}: {} MiB", bytes >> 20));
    assert!(grown.iter().all(|(_, bytes)| *bytes < GROWTH_BYTES_MAX), "{grown:?}");
}

/// Each attack has a new process. With `EVERY_ATTACK` set it takes ten minutes, so by default it makes two.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_caller_grows_any_other_server_by_256_mib_with_tls_or_without() {
    let site = Site::found(Blueprint::new(4, 2, 1, 500)).await;
    site.start().await;
    let cluster = &site.bridge.cluster;
    let issued = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let [certificate_file, key_file] = ["chain", "key"].map(|it| site.folder.path().join(it));
    std::fs::write(&certificate_file, issued.cert.pem()).unwrap();
    std::fs::write(&key_file, issued.signing_key.serialize_pem()).unwrap();
    let files = toml::Value::try_from(tls::Config { certificate_file, key_file }).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(issued.cert.der().clone()).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let client = rustls::ClientConfig::builder_with_provider(provider);
    let client = client.with_safe_default_protocol_versions().unwrap();
    let client = client.with_root_certificates(roots).with_no_client_auth();
    let connector = TlsConnector::from(std::sync::Arc::new(client));

    let (_, wallet) = run_json(&mut site.ferry("wallet --wallet shop new --no-passphrase")).await;
    let path = format!("/v1/wallets/{}/updates", wallet["account"].as_str().unwrap());
    let streams = ("wallets' streams", 10, Order::InTurn, calls(1_000, (GET, &path), &[], None));
    let count = if std::env::var_os("EVERY_ATTACK").is_some() { usize::MAX } else { 2 };
    let attacks = Vec::from_iter([streams].into_iter().chain(attacks()).take(count));
    let mut grown = Vec::new();
    for (role, tls) in [
        (RELAY, None),
        (RELAY, Some(&connector)),
        (OPERATOR, None),
        (OPERATOR, Some(&connector)),
        (WATCHER, None),
    ] {
        let node = first(role);
        if tls.is_some() {
            let text = std::fs::read_to_string(site.config(node)).unwrap();
            let mut config: toml::Table = text.parse().unwrap();
            config.insert("tls".into(), files.clone());
            std::fs::write(site.config(node), config.to_string()).unwrap();
        }
        for (name, connections, order, bytes) in &attacks {
            cluster.kill(&[node]);
            cluster.start(&[node], Disk::Kept).unwrap();
            cluster.wait_ready(&[node], PATIENCE).await.unwrap();

            let flood = flood((cluster.address(node), tls), *connections, *order, bytes);
            grown.push((
                role,
                tls.is_some(),
                *name,
                growth_bytes(|| cluster.usage_of_this_life(node), flood).await,
            ));
        }
    }
    let service = "wallet --wallet shop serve --tls-certificate chain --tls-key key";
    for (command, tls) in [("web", None), (service, None), (service, Some(&connector))] {
        for (name, connections, order, bytes) in &attacks {
            let address = cluster.new_address().unwrap();
            let server = site.ferry(&format!("{command} --listen {address}")).spawn().unwrap();
            until(async || TcpStream::connect(address).await.is_ok(), |it| *it).await;
            let flood = flood((address, tls), *connections, *order, bytes);
            let bytes = growth_bytes(|| Usage::of_process(server.id().unwrap()), flood).await;
            grown.push((command, tls.is_some(), *name, bytes));
        }
    }
    for (server, has_tls, attack, bytes) in &grown {
        println!("{server}, TLS {has_tls}, {attack}: {} MiB", bytes >> 20);
    }
    assert!(grown.iter().all(|(.., bytes)| *bytes < GROWTH_BYTES_MAX), "{grown:?}");
}

async fn growth_bytes(usage: impl Fn() -> Usage, flood: impl Future<Output = ()>) -> u64 {
    let before = usage().peak_rss_bytes;
    flood.await;
    usage().peak_rss_bytes.checked_sub(before).expect("the server has ended")
}
