//! The TCP proxies of one process.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::BytesMut;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use super::rules::{End, LinkFault, Rule, Rules};

const THREADS: usize = 4;
const CHUNK_BYTES: usize = 32 << 10;
const CHUNKS_IN_FLIGHT_MAX: usize = 512;

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Change {
    /// Forward what `from` dials at `entry` to `to`, which listens at `target`.
    Open {
        from: End,
        to: End,
        entry: SocketAddr,
        target: SocketAddr,
    },
    Start(LinkFault, Rule),
    Undo(LinkFault),
}

/// They have threads of their own, so that a busy load generator doesn't slow the network.
pub(super) struct Proxies {
    runtime: Option<Runtime>,
    rules: watch::Sender<Rules>,
}

impl Proxies {
    pub fn new() -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(THREADS)
            .enable_all()
            .build()?;
        Ok(Self { runtime: Some(runtime), rules: watch::Sender::default() })
    }

    /// The faults in force, now and later.
    pub fn rules(&self) -> watch::Receiver<Rules> {
        self.rules.subscribe()
    }

    pub fn apply(&self, change: Change) -> anyhow::Result<()> {
        match change {
            Change::Open { from, to, entry, target } => {
                let runtime = self.runtime.as_ref().expect("the runtime lasts until the drop");
                let _entered = runtime.enter();
                let direction = |from, to| Direction { from, to, rules: self.rules() };
                let both = [direction(from, to), direction(to, from)];
                runtime.spawn(accept(node_runtime::listen(entry)?, target, both));
            }
            Change::Start(fault, rule) => self.rules.send_modify(|it| _ = it.0.insert(fault, rule)),
            Change::Undo(fault) => self.rules.send_modify(|it| _ = it.0.remove(&fault)),
        }
        Ok(())
    }
}

impl Drop for Proxies {
    fn drop(&mut self) {
        // An ordinary drop blocks, which is not allowed inside the caller's own runtime.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

async fn accept(listener: TcpListener, target: SocketAddr, both: [Direction; 2]) {
    loop {
        match listener.accept().await {
            Ok((caller, _)) => {
                let (both, Direction { from, to, mut rules, .. }) = (both.clone(), both[0].clone());
                tokio::spawn(async move {
                    tokio::select! {
                        biased;
                        _severed = rules.wait_for(|rules| rules.severs(from, to)) => {}
                        _closed = connect(caller, target, both) => {}
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "a link can't accept a connection");
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
    }
}

async fn connect(
    caller: TcpStream,
    target: SocketAddr,
    [mut outward, inward]: [Direction; 2],
) -> io::Result<()> {
    outward.until_open().await?;
    // TCP's handshake: the caller's first byte can't leave until a round trip has passed.
    let round_trip = outward.delay() + inward.delay();
    if !round_trip.is_zero() {
        tokio::time::sleep(round_trip).await;
    }
    let callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let (from_caller, to_caller) = caller.into_split();
    let (from_callee, to_callee) = callee.into_split();
    tokio::try_join!(outward.carry(from_caller, to_callee), inward.carry(from_callee, to_caller))?;
    Ok(())
}

#[derive(Clone)]
struct Direction {
    from: End,
    to: End,
    rules: watch::Receiver<Rules>,
}

impl Direction {
    fn delay(&self) -> Duration {
        self.rules.borrow().delay(self.from, self.to)
    }

    async fn until_open(&mut self) -> io::Result<()> {
        let open = self.rules.wait_for(|rules| !rules.cuts(self.from, self.to)).await;
        open.map(drop).map_err(io::Error::other)
    }

    /// Reads on while earlier bytes wait out their delay, so that a delay costs no bandwidth.
    async fn carry(
        mut self,
        mut source: OwnedReadHalf,
        mut sink: OwnedWriteHalf,
    ) -> io::Result<()> {
        let (in_flight, mut arriving) = mpsc::channel(CHUNKS_IN_FLIGHT_MAX);
        let reading = self.clone();
        let read = async move {
            let mut buffer = BytesMut::new();
            loop {
                buffer.reserve(CHUNK_BYTES / 2);
                if source.read_buf(&mut buffer).await.unwrap_or(0) == 0 {
                    return io::Result::Ok(());
                }
                let due = Instant::now() + reading.delay();
                in_flight.send((due, buffer.split())).await.map_err(io::Error::other)?;
            }
        };
        let write = async move {
            while let Some((due, chunk)) = arriving.recv().await {
                if due > Instant::now() {
                    tokio::time::sleep_until(due).await;
                }
                self.until_open().await?;
                sink.write_all(&chunk).await?;
            }
            self.until_open().await?;
            sink.shutdown().await
        };
        tokio::try_join!(read, write).map(drop)
    }
}
