//! Whatever a caller sends, the limiter counts at least the memory that the server allocates for it.
#![allow(clippy::unwrap_used)]

use std::alloc::System;
use std::convert::Infallible;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, OnceLock};

use axum::body::Body;
use axum::extract::Request;
use axum::routing::any;
use axum::{Extension, Router};
use node_runtime::{Caller, Limits, Shutdown};
use tokio::sync::Notify;

#[global_allocator]
static ALLOCATOR: cap::Cap<System> = cap::Cap::new(System, usize::MAX);

const CONNECTIONS: usize = 4;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;
const UNKNOWN: u8 = 0x77;
const ACK: u8 = 1;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const WHOLE: u8 = END_STREAM | END_HEADERS;
const WIDE: u32 = 1 << 30;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

fn preface(window: u32) -> Vec<u8> {
    let settings = frame(SETTINGS, 0, 0, &[&[0, 4][..], &window.to_be_bytes()].concat());
    let widening = frame(WINDOW_UPDATE, 0, 0, &WIDE.to_be_bytes());
    [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), settings, widening].concat()
}

fn head(stream: u32, flags: u8, path: &str, more: &[u8]) -> Vec<u8> {
    let fields = [&[0x83, 0x86, 0x04, path.len() as u8], path.as_bytes(), more].concat();
    frame(HEADERS, flags, stream, &fields)
}

/// A header whose value is `length` zeros, or zero bytes of Huffman's code, of which `sent` follow.
fn long_field(is_coded: bool, length: usize, sent: usize) -> Vec<u8> {
    let (rest, mark, byte) =
        if is_coded { (length - 127, 0xff, 0) } else { (length - 127, 0x7f, b'0') };
    let start = [0, 1, b'y', mark, rest as u8 | 0x80, (rest >> 7) as u8 | 0x80, (rest >> 14) as u8];
    [start.to_vec(), vec![byte; sent]].concat()
}

/// What is sent for each of `count` streams, with the server left to finish each.
fn in_turn(count: u32, each: impl Fn(u32) -> Vec<u8>) -> Vec<Vec<u8>> {
    [preface(WIDE)].into_iter().chain((0..count).map(|nth| each(2 * nth + 1))).collect()
}

fn at_once(window: u32, count: u32, each: impl Fn(u32) -> Vec<u8>) -> Vec<Vec<u8>> {
    vec![preface(window), in_turn(count, each)[1..].concat()]
}

struct Server {
    address: SocketAddr,
    witness: Caller,
    /// Told of each call of `/count`.
    counted: Arc<Notify>,
}

/// Takes nearly all of the budget, and keeps it after being hung up on, as a call that is slow to end does.
async fn hog(Extension(caller): Extension<Caller>) {
    let spare_bytes = Limits::MEMBER.budget_bytes - caller.server_held_bytes();
    std::mem::forget(caller.charge(spare_bytes - (256 << 10)).await.unwrap());
    std::future::pending().await
}

impl Server {
    async fn start() -> Self {
        let seen = Arc::new(OnceLock::new());
        let note = seen.clone();
        let counted = Arc::new(Notify::new());
        let count = counted.clone();
        let drip = || futures::stream::repeat(Ok::<_, Infallible>("x"));
        let sit = async |_held: Request| std::future::pending::<()>().await;
        let routes = Router::new()
            .route("/", any(async || "hello"))
            .route("/sit", any(sit))
            .route("/drip", any(async move || Body::from_stream(drip())))
            .route("/count", any(async move || count.notify_one()))
            .route("/hog", any(hog))
            .route("/who", any(async move |Extension(it): Extension<Caller>| _ = note.set(it)));
        let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(node_runtime::serve(listener, routes, Shutdown::new()));
        let _first = play(address, &[b"GET /who HTTP/1.0\r\n\r\n".to_vec()]).await;
        while seen.get().is_none() {
            tokio::task::yield_now().await;
        }
        Self { address, witness: seen.get().unwrap().clone(), counted }
    }

    async fn until_empty(&self) {
        while self.witness.server_held_bytes() > 0 {
            tokio::task::yield_now().await;
        }
    }

    /// What one connection that sends `parts` makes the server allocate, and what it is charged.
    async fn cost_and_price(&self, parts: &[Vec<u8>]) -> [usize; 2] {
        let measure = || [ALLOCATOR.allocated(), self.witness.server_held_bytes()];
        self.until_empty().await;
        let (mut held, before) = (Vec::with_capacity(CONNECTIONS), measure());
        for _ in 0..CONNECTIONS {
            held.push(play(self.address, parts).await);
        }
        let after = measure();
        [0, 1].map(|it| after[it].saturating_sub(before[it]) / CONNECTIONS)
    }
}

/// The server runs on the test's own thread, so it has finished once it stops allocating.
async fn settle(socket: &mut TcpStream) {
    let mut quiet_rounds = 0;
    while quiet_rounds < 20 {
        let before = ALLOCATOR.allocated();
        tokio::task::yield_now().await;
        let has_read = socket.read(&mut [0; 16 << 10]).is_ok_and(|length| length > 0);
        let is_quiet = !has_read && ALLOCATOR.allocated() == before;
        quiet_rounds = if is_quiet { quiet_rounds + 1 } else { 0 };
    }
}

async fn play(address: SocketAddr, parts: &[Vec<u8>]) -> TcpStream {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_nonblocking(true).unwrap();
    socket.set_nodelay(true).unwrap();
    for part in parts {
        send(&mut socket, part).await;
    }
    socket
}

async fn send(socket: &mut TcpStream, mut rest: &[u8]) {
    while !rest.is_empty() {
        match socket.write(rest) {
            Ok(length) => rest = &rest[length..],
            Err(error) => assert_eq!(error.kind(), ErrorKind::WouldBlock),
        }
        settle(socket).await;
    }
}

fn uses() -> Vec<(&'static str, Vec<Vec<u8>>)> {
    let call = |stream| head(stream, WHOLE, "/", &[]);
    let post = |stream, frames: Vec<u8>| {
        [head(stream, END_HEADERS, "/", &[]), frames, frame(DATA, END_STREAM, stream, &[])].concat()
    };
    let filler = frame(UNKNOWN, 0, 0, &[0; 16_000]);
    let (entry, coded_entry) = ([0x41, 1, b'0'], [0x41, 0x81, 0x07]);
    let coded = [coded_entry.to_vec(), long_field(true, 9_000, 9_000)].concat();
    let spread = [
        head(1, 0, "/", &[vec![0x90; 250], long_field(false, 99_000, 15_000)].concat()),
        frame(CONTINUATION, 0, 1, &[b'0'; 16_000]).repeat(5),
    ];
    let http1 = |path: &str, headers: String| format!("GET {path} HTTP/1.1\r\n{headers}\r\n");
    let text = |text: String| vec![text.into_bytes()];
    let long_header = format!("x: {}\r\n", "x".repeat(16_000));
    vec![
        ("HTTP/1: a call", text(http1("/", String::new()))),
        ("HTTP/1: many headers", text(http1("/", "x:\r\n".repeat(99)))),
        ("HTTP/1: long heads", text(http1("/", long_header.clone()).repeat(3))),
        ("HTTP/1: half a head", text(format!("GET / HTTP/1.1\r\n{long_header}"))),
        ("HTTP/1: a call that lasts", text(http1("/sit", long_header))),
        ("no call", in_turn(0, call)),
        ("a call", in_turn(1, call)),
        ("65 calls at once", at_once(WIDE, 65, call)),
        ("1,000 calls at once", at_once(WIDE, 1_000, call)),
        ("answers that can't leave", at_once(0, 513, call)),
        ("answers of a byte a piece", at_once(300, 33, |it| head(it, WHOLE, "/drip", &[]))),
        ("a byte a frame", in_turn(1, |it| post(it, frame(DATA, 0, it, &[0]).repeat(1_025)))),
        ("a long body", in_turn(1, |it| post(it, frame(DATA, 0, it, &[0; 16_384]).repeat(3)))),
        (
            "calls that are given up",
            at_once(WIDE, 513, |it| [call(it), frame(RST_STREAM, 0, it, &[0, 0, 0, 8])].concat()),
        ),
        ("malformed calls", in_turn(513, |it| head(it, WHOLE, "/", b"\0\x07upgrade\x01x"))),
        (
            "lasting calls, far apart",
            in_turn(100, |it| {
                [head(it, WHOLE, "/sit", &[0, 1, b'x', 1, b'0']), filler.clone()].concat()
            }),
        ),
        (
            "entries of the table, far apart",
            in_turn(120, |it| [head(it, WHOLE, "/", &entry), filler.clone()].concat()),
        ),
        ("entries behind long headers", in_turn(120, |it| head(it, WHOLE, "/", &coded))),
        ("a head that never ends", vec![preface(WIDE), spread.concat()]),
    ]
}

/// It is the only test in its program, since it counts all that the process allocates.
#[tokio::test]
async fn each_connection_is_charged_what_it_costs_and_plain_use_little_more() {
    let (server, mut wrong) = (Server::start().await, Vec::new());
    for (name, parts) in uses() {
        let [cost, price] = server.cost_and_price(&parts).await;
        println!("{name}: costs {} KiB, and is charged {}", cost >> 10, price >> 10);
        if cost > price {
            wrong.push(name);
        }
    }
    assert_eq!(wrong, [""; 0]);

    server.until_empty().await;
    let http = tls::client().http2_prior_knowledge().build().unwrap();
    for _ in 0..1_000 {
        let call = http.post(format!("http://{}/", server.address)).body(vec![0; 200]);
        assert_eq!(call.send().await.unwrap().text().await.unwrap(), "hello");
    }
    let price = server.witness.server_held_bytes();
    assert!(price < 80 << 10, "a connection with one call at a time is charged {price}");

    // A caller whose idle connections fill the server loses those, and not the one that it uses.
    let burst = at_once(WIDE, 1_000, |stream| head(stream, WHOLE, "/", &[]));
    let mut idle = Vec::new();
    for _ in 0..50 {
        idle.push(play(server.address, &burst).await);
    }
    let is_open = |it: &mut TcpStream| {
        it.read_to_end(&mut Vec::new()).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
    };
    let open = Vec::from_iter(idle.iter_mut().map(is_open));
    assert!(open[49] && open.contains(&false), "{open:?}");

    a_call_that_waits_for_room_holds_none_of_its_body().await;
}

async fn a_call_that_waits_for_room_holds_none_of_its_body() {
    let server = Server::start().await;
    server.until_empty().await;
    // An earlier call pays for the frames' slots and buffers, so the later one adds nothing to the price.
    let frames = [frame(DATA, 0, 1, &[0]).repeat(40), frame(DATA, END_STREAM, 1, &[0; 16_384])];
    let earlier = [head(1, END_HEADERS, "/", &[]), frames.concat()].concat();
    let mut socket =
        play(server.address, &[preface(WIDE), frame(SETTINGS, ACK, 0, &[]), earlier]).await;

    let greedy = tokio::net::TcpSocket::new_v4().unwrap();
    greedy.bind(([127, 0, 0, 2], 0).into()).unwrap();
    let mut greedy = greedy.connect(server.address).await.unwrap().into_std().unwrap();
    greedy.write_all(b"GET /hog HTTP/1.1\r\n\r\n").unwrap();
    while server.witness.server_held_bytes() < Limits::MEMBER.budget_bytes / 2 {
        tokio::task::yield_now().await;
    }

    let content_length = [&[0x0f, 0x0d, 7][..], b"1000000"].concat();
    let body = frame(DATA, 0, 3, &[0; 16_384]).repeat(32);
    let call = [head(3, END_HEADERS, "/", &content_length), body].concat();
    let before = ALLOCATOR.allocated();
    send(&mut socket, &call).await;
    let cost = ALLOCATOR.allocated().saturating_sub(before);
    assert!(cost < 64 << 10, "a call that waits for room holds {} KiB", cost >> 10);

    // The wait ends in a refusal, and the connection is then read again.
    while server.witness.server_refusals() == 0 {
        tokio::task::yield_now().await;
    }
    send(&mut socket, &head(5, WHOLE, "/count", &[])).await;
    server.counted.notified().await;
}
