//! TCP proxies between nodes, which can cut and delay their links.
//!
//! A cut holds bytes back and closes nothing, as a real partition does: nodes must notice the
//! silence themselves, and what was held arrives late when the cut ends.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::BytesMut;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use super::NodeId;

const THREADS: usize = 4;
const CHUNK_BYTES: usize = 32 << 10;
const CHUNKS_IN_FLIGHT_MAX: usize = 512;

/// Names a fault on links, so that it can be undone while others last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkFault(u64);

enum Rule {
    Cut { victims: BTreeSet<NodeId>, others: BTreeSet<NodeId>, one_way: bool },
    Delay { victims: BTreeSet<NodeId>, delay: Duration },
    Sever { these: Vec<NodeId>, those: Vec<NodeId> },
}

#[derive(Default)]
struct Rules(BTreeMap<LinkFault, Rule>);

impl Rules {
    fn cuts(&self, from: NodeId, to: NodeId) -> bool {
        self.0.values().any(|rule| match rule {
            Rule::Cut { victims, others, one_way } => {
                let outward = |from, to| victims.contains(from) && others.contains(to);
                outward(&from, &to) || (!one_way && outward(&to, &from))
            }
            _ => false,
        })
    }

    fn severs(&self, one: NodeId, other: NodeId) -> bool {
        self.0.values().any(|rule| {
            let Rule::Sever { these, those } = rule else { return false };
            let between = |this, that| these.contains(this) && those.contains(that);
            between(&one, &other) || between(&other, &one)
        })
    }

    fn delay(&self, from: NodeId, to: NodeId) -> Duration {
        let delay = |rule: &Rule| match rule {
            Rule::Delay { victims, delay } if victims.contains(&from) || victims.contains(&to) => {
                *delay
            }
            _ => Duration::ZERO,
        };
        self.0.values().map(delay).sum()
    }
}

/// The proxies of one cluster. They have threads of their own, so that a busy load generator
/// doesn't slow the network.
pub struct Links {
    runtime: Option<Runtime>,
    rules: watch::Sender<Rules>,
    faults_made: AtomicU64,
}

impl Links {
    pub(super) fn new() -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(THREADS)
            .enable_all()
            .build()?;
        Ok(Self {
            runtime: Some(runtime),
            rules: watch::Sender::default(),
            faults_made: AtomicU64::new(0),
        })
    }

    /// Stops what `victims` send to `others` and, unless `one_way`, what they hear from them.
    /// A node in both lists counts as a victim.
    pub fn cut(&self, victims: &[NodeId], others: &[NodeId], one_way: bool) -> LinkFault {
        let victims: BTreeSet<_> = victims.iter().copied().collect();
        let others = others.iter().copied().filter(|other| !victims.contains(other)).collect();
        self.add(Rule::Cut { victims, others, one_way })
    }

    /// Delays every link of `victims` by `delay` each way.
    pub fn delay(&self, victims: &[NodeId], delay: Duration) -> LinkFault {
        self.add(Rule::Delay { victims: victims.iter().copied().collect(), delay })
    }

    /// Closes every connection between `these` and `those`, now and until it is undone.
    pub fn sever(&self, these: &[NodeId], those: &[NodeId]) -> LinkFault {
        self.add(Rule::Sever { these: these.to_vec(), those: those.to_vec() })
    }

    /// Ends a fault.
    pub fn undo(&self, fault: LinkFault) {
        self.rules.send_modify(|rules| drop(rules.0.remove(&fault)));
    }

    fn add(&self, rule: Rule) -> LinkFault {
        let fault = LinkFault(self.faults_made.fetch_add(1, Ordering::Relaxed));
        self.rules.send_modify(|rules| drop(rules.0.insert(fault, rule)));
        fault
    }

    /// Forwards what `from` dials at `entry` to `to`, which listens at `target`.
    pub(super) fn open(
        &self,
        from: NodeId,
        to: NodeId,
        entry: SocketAddr,
        target: SocketAddr,
    ) -> anyhow::Result<()> {
        let runtime = self.runtime.as_ref().expect("the runtime lasts until the drop");
        let _entered = runtime.enter();
        let direction = Direction { from, to, rules: self.rules.subscribe() };
        runtime.spawn(accept(node::listen(entry)?, target, direction));
        Ok(())
    }
}

impl Drop for Links {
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
    from: NodeId,
    to: NodeId,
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
