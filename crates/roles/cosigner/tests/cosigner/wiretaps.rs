//! What someone on the link between two members can do with the bytes that pass.

use std::net::SocketAddr;
use std::sync::Arc;

use cosigner::{Answer, Call, CallError, Peers};
use parking_lot::Mutex;
use quay_state::QuayHeight;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::cosigner::over_http::Network;
use crate::cosigner::table::sequencer;

#[derive(Default)]
struct Tap {
    /// All that the caller has sent.
    overheard: Vec<u8>,
    /// Whether the last bit of whatever comes back is flipped.
    garbles: bool,
}

/// An operator's client that reaches sequencer 1 through a tap, on one connection and no other.
async fn tapped(network: &Network, server: SocketAddr) -> (Peers, Arc<Mutex<Tap>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = [(sequencer(1), format!("http://{}", listener.local_addr().unwrap()))];
    let peers = Peers::new(network.operator(), network.replica.head().state(), urls).unwrap();
    let tap = Arc::<Mutex<Tap>>::default();
    tokio::spawn(carry(listener, server, tap.clone()));
    (peers, tap)
}

async fn carry(listener: TcpListener, server: SocketAddr, tap: Arc<Mutex<Tap>>) -> Option<()> {
    let (mut caller, _) = listener.accept().await.ok()?;
    drop(listener);
    let mut callee = TcpStream::connect(server).await.ok()?;
    loop {
        let [mut asked, mut answered] = [(); 2].map(|()| Vec::with_capacity(1 << 16));
        tokio::select! {
            read = caller.read_buf(&mut asked) => read.ok().filter(|bytes| *bytes > 0)?,
            read = callee.read_buf(&mut answered) => read.ok().filter(|bytes| *bytes > 0)?,
        };
        tap.lock().overheard.extend(&asked);
        if let Some(last) = answered.last_mut() {
            *last ^= u8::from(tap.lock().garbles);
        }
        callee.write_all(&asked).await.ok()?;
        caller.write_all(&answered).await.ok()?;
    }
}

async fn call(peers: &Peers) -> Result<Answer, CallError> {
    peers.call(sequencer(1), QuayHeight(0), Call::Heartbeat).await
}

/// A share that arrives wrong has its signer accused at once. A broken link is dialled again.
#[tokio::test]
async fn an_answer_that_was_changed_on_the_way_is_a_broken_link_and_not_the_signers() {
    let network = Network::start().await;
    let (peers, tap) = tapped(&network, network.serve_forger(sequencer(1), 100)).await;
    assert!(matches!(call(&peers).await, Ok(Answer::Seal(_))));
    tap.lock().garbles = true;
    let answer = call(&peers).await;
    assert!(matches!(answer, Err(CallError::Unreachable(_))), "{answer:?}");
}

#[tokio::test]
async fn a_stranger_that_replays_a_members_call_costs_it_no_connection() {
    const CONNECTIONS_MAX: usize = 4;
    let network = Network::start().await;
    let server = network.serve_forger(sequencer(1), CONNECTIONS_MAX);
    let (peers, tap) = tapped(&network, server).await;
    call(&peers).await.unwrap();
    let (overheard, mut strangers) = (tap.lock().overheard.clone(), Vec::new());
    for sent in [&overheard[..], b"POST /v1/cosign HTTP/1.1\r\n\r\n"].repeat(2 * CONNECTIONS_MAX) {
        let mut stranger = TcpStream::connect(server).await.unwrap();
        stranger.write_all(sent).await.unwrap();
        let _answered_or_dropped = stranger.read_u8().await;
        strangers.push(stranger);
    }
    call(&peers).await.unwrap();
}
