//! Operators choose the addresses at which sequencers call them.

use std::{net::ToSocketAddrs, process::Command, time::Duration};

use cosigner::{Call, Peers};
use futures::future::join_all;
use quay_state::{QuayHeight, bridge::SeatAction};
use testkit::world::World;
use tokio::time::{sleep, timeout};

use crate::cosigner::{
    over_http::Network,
    table::{operator, sequencer},
};

/// glibc reads this file before it asks a server about a name with no dots. If it is a pipe that
/// nobody writes to, the lookup hangs as it does when the name's server never answers.
const ALIASES: &str = "HOSTALIASES";

#[test]
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn names_that_never_resolve_hold_up_no_seal() {
    if std::env::var_os(ALIASES).is_none() {
        let folder = tempfile::tempdir().unwrap();
        let pipe = folder.path().join("aliases");
        assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        let mut again = Command::new(std::env::current_exe().unwrap());
        again.arg("names_that_never_resolve_hold_up_no_seal").env(ALIASES, pipe);
        return assert!(again.status().unwrap().success());
    }
    let control = std::thread::spawn(|| ("cheat", 80).to_socket_addrs());
    let sealed = node_runtime::run(2, async |_| {
        let network = Network::start().await;
        network.controls.mine(1).await?;
        let by_name =
            network.urls.iter().map(|(it, url)| (*it, url.replace("127.0.0.1", "localhost")));
        let cheats = (1..40).map(|id| (operator(id), format!("http://cheat{id}")));
        let peers =
            Peers::new(network.operator(), network.replica.head().state(), by_name.chain(cheats))?;
        join_all((1..40).map(|id| peers.call(operator(id), QuayHeight(0), Call::Heartbeat))).await;
        let head = network.replica.head();
        Ok(timeout(Duration::from_secs(20), peers.seal(&head, network.payout)).await??)
    });
    sealed.unwrap();
    assert!(!control.is_finished(), "no lookup hung, so nothing was shown");
}

#[tokio::test]
async fn an_operator_that_keeps_moving_is_left_no_more_than_one_connection() {
    let (network, mut world) = (Network::start().await, World::new());
    let (peers, server) = (network.peers_of(sequencer(0)), network.serve_forger(operator(1), 100));
    let mut relays = Vec::new();
    for _ in 0..20 {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let mut outward = tokio::net::TcpStream::connect(server).await.unwrap();
        relays.push(tokio::spawn(async move {
            let (mut inward, _) = listener.accept().await.unwrap();
            let _closed = tokio::io::copy_bidirectional(&mut inward, &mut outward).await;
        }));
        world.about_seat(1, SeatAction::Announce(url)).unwrap();
        peers.learn(&world.state);
        peers.call(operator(1), QuayHeight(0), Call::Heartbeat).await.unwrap();
    }
    let open = || relays.iter().filter(|it| !it.is_finished()).count();
    let closing = async {
        while open() > 1 {
            sleep(Duration::from_millis(20)).await;
        }
    };
    assert!(timeout(Duration::from_secs(10), closing).await.is_ok(), "{} are open", open());
}
