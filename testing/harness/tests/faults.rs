//! The faults really happen: a fault that did nothing would let every fault test pass.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use harness::cluster::{Cluster, DATA_FOLDER, Disk, NodeId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

const ANN: NodeId = NodeId { role: "node", index: 0 };
const BOB: NodeId = NodeId { role: "node", index: 1 };
const SILENCE: Duration = Duration::from_millis(300);

async fn stays_silent(stream: &mut TcpStream) -> bool {
    timeout(SILENCE, stream.read_u8()).await.is_err()
}

#[tokio::test]
async fn links_are_cut_delayed_and_severed() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::new("unused", folder.path()).unwrap().with_links().unwrap();
    let links = cluster.links().unwrap();
    let target = cluster.new_address().unwrap();
    let listener = node_runtime::listen(target).unwrap();
    let route = cluster.route(ANN, BOB, target).unwrap();
    let mut ann = TcpStream::connect(route).await.unwrap();
    let (mut bob, _) = listener.accept().await.unwrap();

    let cut = links.cut(&[BOB], &[ANN, BOB], true);
    ann.write_u8(1).await.unwrap();
    bob.write_u8(2).await.unwrap();
    assert_eq!(bob.read_u8().await.unwrap(), 1);
    assert!(stays_silent(&mut ann).await);
    links.undo(cut);
    assert_eq!(ann.read_u8().await.unwrap(), 2);

    let cut = links.cut(&[BOB], &[ANN], false);
    ann.write_u8(3).await.unwrap();
    assert!(stays_silent(&mut bob).await);
    links.undo(cut);
    assert_eq!(bob.read_u8().await.unwrap(), 3);

    links.delay(&[BOB], SILENCE);
    let sent = Instant::now();
    ann.write_u8(4).await.unwrap();
    assert_eq!(bob.read_u8().await.unwrap(), 4);
    assert!(sent.elapsed() >= SILENCE);

    let dialled = Instant::now();
    let mut again = TcpStream::connect(route).await.unwrap();
    again.write_u8(5).await.unwrap();
    assert_eq!(listener.accept().await.unwrap().0.read_u8().await.unwrap(), 5);
    assert!(dialled.elapsed() >= 3 * SILENCE, "a first byte waits for the handshake's round trip");

    links.sever(&[BOB], &[ANN]);
    assert!(ann.read_u8().await.is_err() && bob.read_u8().await.is_err());
}

#[test]
fn nodes_come_back_with_kept_old_and_empty_disks() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::new("sh", folder.path()).unwrap();
    let config = BTreeMap::from([("threads", 1)]);
    cluster
        .add(ANN, cluster.new_address().unwrap(), &node_runtime::Secret::generate(), &config)
        .unwrap();
    cluster.set_command(ANN, &["-c", "exec sleep 600"]);
    let file = cluster.folder_of(ANN).join(DATA_FOLDER).join("file");
    let restart = |disk| {
        cluster.start(&[ANN], disk).unwrap();
        std::fs::read_to_string(&file).ok()
    };

    assert!(cluster.start(&[ANN], Disk::Old).is_err(), "no copy was taken");
    assert_eq!(restart(Disk::Kept), None);
    std::fs::write(&file, "old").unwrap();
    cluster.copy_disk(ANN).unwrap();
    std::fs::write(&file, "new").unwrap();
    assert_eq!(restart(Disk::Kept).as_deref(), Some("new"));
    assert_eq!(restart(Disk::Empty), None);
    assert_eq!(restart(Disk::Old).as_deref(), Some("old"));

    assert!(cluster.is_running(ANN));
    cluster.kill(&[ANN]);
    assert!(!cluster.is_running(ANN));
    cluster.check_none_crashed().unwrap();
}
