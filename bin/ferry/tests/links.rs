//! Links between regions, and proxies past one process's open files.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use harness::cluster::{Cluster, Geography, NodeId, ROUTES_PER_PROCESS, Trunk, enter_own_network};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

const SILENCE: Duration = Duration::from_millis(300);

fn node(index: usize) -> NodeId {
    NodeId { role: "node", index }
}

#[tokio::test]
async fn later_links_take_none_of_this_processs_files_and_still_fail() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::new(env!("CARGO_BIN_EXE_ferry"), folder.path()).unwrap();
    let cluster = cluster.with_links().unwrap();
    let (links, target) = (cluster.links().unwrap(), cluster.new_address().unwrap());
    let listener = node_runtime::listen(target).unwrap();
    let (server, last) = (node(0), 3 * ROUTES_PER_PROCESS);

    // The last caller's process starts while this cut is in force.
    let cut = links.cut(&[node(last)], &[server], false);
    let routes = (1..=last).map(|index| cluster.route(node(index), server, target).unwrap());
    let routes = Vec::from_iter(routes);
    assert!(std::fs::read_dir("/proc/self/fd").unwrap().count() < ROUTES_PER_PROCESS + 100);

    let mut caller = TcpStream::connect(routes[last - 1]).await.unwrap();
    assert!(timeout(SILENCE, listener.accept()).await.is_err());
    links.undo(cut);
    let (mut callee, _) = listener.accept().await.unwrap();

    let cut = links.cut(&[server], &[node(last)], false);
    caller.write_u8(1).await.unwrap();
    assert!(timeout(SILENCE, callee.read_u8()).await.is_err());
    links.undo(cut);
    assert_eq!(callee.read_u8().await.unwrap(), 1);
    cluster.check_none_crashed().unwrap();
}

/// Nodes 0 and 1 in one region, 2 and 3 in another, and a listener that stands for any of them.
struct TwoRegions {
    cluster: Cluster,
    listener: TcpListener,
    target: SocketAddr,
    _folder: tempfile::TempDir,
}

impl TwoRegions {
    fn joined_by(trunk: Trunk) -> Self {
        enter_own_network().unwrap();
        let regions = [(node(2), 1), (node(3), 1)].into();
        let geography = Geography { regions, trunks: [((0, 1), trunk)].into() };
        let folder = tempfile::tempdir().unwrap();
        let cluster = Cluster::new(env!("CARGO_BIN_EXE_ferry"), folder.path()).unwrap();
        let cluster = cluster.with_links_of([].into(), geography).unwrap();
        let target = cluster.new_address().unwrap();
        Self { cluster, listener: node_runtime::listen(target).unwrap(), target, _folder: folder }
    }

    fn route(&self, from: usize, to: usize) -> SocketAddr {
        self.cluster.route(node(from), node(to), self.target).unwrap()
    }

    /// The caller's end, and the callee's.
    async fn connect(&self, from: usize, to: usize) -> (TcpStream, TcpStream) {
        let caller = TcpStream::connect(self.route(from, to)).await.unwrap();
        (caller, self.listener.accept().await.unwrap().0)
    }
}

async fn carry(mut from: TcpStream, mut to: TcpStream, bytes: usize) {
    let sent = Vec::from_iter((0..bytes).map(|place| (place % 251) as u8));
    let mut arrived = vec![0; bytes];
    tokio::try_join!(from.write_all(&sent), to.read_exact(&mut arrived)).unwrap();
    assert!(arrived == sent);
}

#[tokio::test]
async fn a_trunk_delays_connecting_and_its_connections_share_its_bandwidth() {
    let delay = Duration::from_millis(100);
    let net =
        TwoRegions::joined_by(Trunk { delay, bits_per_second: Some(8e6), ..Trunk::default() });
    assert_eq!([net.route(0, 1), net.route(2, 3)], [net.target; 2], "a region has no links");

    let began = Instant::now();
    let (near_caller, far_callee) = net.connect(0, 2).await;
    assert!(began.elapsed() >= 3 * delay);

    let (far_caller, near_callee) = net.connect(3, 1).await;
    let began = Instant::now();
    tokio::join!(
        carry(near_caller, far_callee, 2_000_000),
        carry(near_callee, far_caller, 2_000_000)
    );
    assert!(began.elapsed() >= Duration::from_secs(4) + delay);
}

#[tokio::test]
async fn a_new_connection_across_a_trunk_starts_slowly() {
    let delay = Duration::from_millis(50);
    let net = TwoRegions::joined_by(Trunk { delay, ..Trunk::default() });
    let (caller, callee) = net.connect(0, 2).await;
    let began = Instant::now();
    // Ten packets, doubled each round trip, need five rounds for these 208.
    carry(caller, callee, 300_000).await;
    assert!(began.elapsed() >= 9 * delay, "{:?}", began.elapsed());
}

#[tokio::test]
async fn a_trunk_loses_packets_and_tcp_sends_them_again() {
    let delay = Duration::from_millis(1);
    let net = TwoRegions::joined_by(Trunk { delay, loss: 0.02, ..Trunk::default() });
    let (caller, callee) = net.connect(2, 0).await;
    carry(caller, callee, 3_000_000).await;
    let packets = net.cluster.links().unwrap().packets();
    assert!(packets.offered > 2_000 && packets.lost > 0 && packets.overflowed == 0, "{packets:?}");
}

#[tokio::test]
async fn faults_fall_on_single_routes_of_a_trunk() {
    let net = TwoRegions::joined_by(Trunk { delay: Duration::from_millis(1), ..Trunk::default() });
    let links = net.cluster.links().unwrap();
    let (mut victim, mut peer) = net.connect(0, 2).await;

    let cut = links.cut(&[node(0)], &[node(2)], true);
    victim.write_u8(1).await.unwrap();
    assert!(timeout(SILENCE, peer.read_u8()).await.is_err());
    // More than one window, so the victim's acknowledgements must get through.
    let (sent, mut heard) = (vec![7; 100_000], vec![0; 100_000]);
    tokio::try_join!(peer.write_all(&sent), victim.read_exact(&mut heard)).unwrap();
    links.undo(cut);
    assert_eq!(peer.read_u8().await.unwrap(), 1);

    let cut = links.cut(&[node(0)], &[node(2)], false);
    assert!(timeout(SILENCE, TcpStream::connect(net.route(2, 0))).await.is_err());
    let (bystander, callee) = net.connect(1, 2).await;
    carry(bystander, callee, 1).await;
    links.undo(cut);

    links.delay(&[node(0)], SILENCE);
    let began = Instant::now();
    carry(victim, peer, 1).await;
    assert!(began.elapsed() >= SILENCE);
}

#[test]
fn a_bridge_keeps_its_promises_across_a_link_that_loses_packets() {
    let out = tempfile::tempdir().unwrap();
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/lossy-link.toml");
    let mut bench = std::process::Command::new(env!("CARGO_BIN_EXE_ferry"));
    let output = bench.args(["bench", scenario, "--out"]).arg(out.path()).output().unwrap();
    let printed = [output.stderr, output.stdout].concat();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&printed));
}
