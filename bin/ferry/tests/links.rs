//! Links whose proxies are in child processes: between regions, and past one process's open files.

use std::time::{Duration, Instant};

use harness::cluster::{Cluster, Geography, NodeId, ROUTES_PER_PROCESS, Trunk};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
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

#[tokio::test]
async fn a_trunk_delays_connecting_and_its_connections_share_its_bandwidth() {
    const BYTES: usize = 250_000;
    let trunk = Trunk { delay: Duration::from_millis(100), bits_per_second: Some(8e6) };
    let regions = [(node(2), 1), (node(3), 1)].into();
    let geography = Geography { regions, trunks: [((0, 1), trunk)].into() };
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::new(env!("CARGO_BIN_EXE_ferry"), folder.path()).unwrap();
    let cluster = cluster.with_links_of([].into(), geography).unwrap();
    let target = cluster.new_address().unwrap();
    let listener = node_runtime::listen(target).unwrap();
    let route = |from, to| cluster.route(node(from), node(to), target).unwrap();
    assert_eq!([route(0, 1), route(2, 3)], [target; 2], "a region has no proxies inside it");
    let (outward, inward) = (route(0, 2), route(3, 1));

    let began = Instant::now();
    let mut near_caller = TcpStream::connect(outward).await.unwrap();
    near_caller.write_u8(1).await.unwrap();
    let (mut far_callee, _) = listener.accept().await.unwrap();
    assert_eq!(far_callee.read_u8().await.unwrap(), 1);
    assert!(began.elapsed() >= 3 * trunk.delay);

    let far_caller = TcpStream::connect(inward).await.unwrap();
    let (near_callee, _) = listener.accept().await.unwrap();
    let carry = async |mut from: TcpStream, mut to: TcpStream| {
        let (sent, mut arrived) = (vec![7; BYTES], vec![0; BYTES]);
        tokio::try_join!(from.write_all(&sent), to.read_exact(&mut arrived)).unwrap();
        assert!(arrived == sent);
    };
    let began = Instant::now();
    tokio::join!(carry(near_caller, far_callee), carry(near_callee, far_caller));
    assert!(began.elapsed() >= Duration::from_millis(500) + trunk.delay);
}
