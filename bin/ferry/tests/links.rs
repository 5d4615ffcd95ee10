//! A cluster with more links than one process has open files for.

use std::time::Duration;

use harness::cluster::{Cluster, NodeId, ROUTES_PER_PROCESS};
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
