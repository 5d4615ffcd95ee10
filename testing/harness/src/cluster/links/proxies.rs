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

    pub fn apply(&self, change: Change) -> anyhow::Result<()> {
        match change {
            Change::Open { from, to, entry, target } => {
                let runtime = self.runtime.as_ref().expect("the runtime lasts until the drop");
                let _entered = runtime.enter();
                let direction = Direction { from, to, rules: self.rules.subscribe() };
                runtime.spawn(accept(node_runtime::listen(entry)?, target, direction));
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

async fn accept(listener: TcpListener, target: SocketAddr, outward: Direction) {
    loop {
        match listener.accept().await {
            Ok((caller, _)) => {
                let (outward, Direction { from, to, mut rules }) =
                    (outward.clone(), outward.clone());
                tokio::spawn(async move {
                    tokio::select! {
                        biased;
                        _severed = rules.wait_for(|rules| rules.severs(from, to)) => {}
                        _closed = connect(caller, target, outward) => {}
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

async fn connect(caller: TcpStream, target: SocketAddr, mut outward: Direction) -> io::Result<()> {
    outward.until_open().await?;
    let delay = outward.rules.borrow().connecting_delay();
    if !delay.is_zero() {
        tokio::time::sleep(delay).await;
    }
    let callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let (from_caller, to_caller) = caller.into_split();
    let (from_callee, to_callee) = callee.into_split();
    let inward = Direction { from: outward.to, to: outward.from, rules: outward.rules.clone() };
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
        let Self { from, to, rules } = self.clone();
        let read = async move {
            let mut buffer = BytesMut::new();
            loop {
                buffer.reserve(CHUNK_BYTES / 2);
                if source.read_buf(&mut buffer).await.unwrap_or(0) == 0 {
                    return io::Result::Ok(());
                }
                let due = Instant::now() + rules.borrow().delay(from, to);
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
