//! Machines that have missed many blocks, but too few for a snapshot.

use std::time::Duration;

use quay_state::QuayHeight;

use crate::simulated::quay::{SHORT_TURN_MS, SimulatedQuay, simulate};

const MISSED_BLOCKS: u64 = 150;

/// Checks that machine 0 gets every block with no help from its engine, which a slow disk holds back.
async fn catches_up(quay: &SimulatedQuay) {
    quay.network.wires.lock().unrepaired.insert(0);
    let (since, height) = (quay.now(), QuayHeight(quay.record.height()));
    let replica = &quay.running[&0].setup.replica;
    quay.until("it to catch up", |_| replica.durable_height() >= height).await;
    let took = quay.now().duration_since(since).unwrap();
    assert_eq!(replica.oldest(), QuayHeight(1), "it took a snapshot");
    assert!(took < Duration::from_secs(2), "{took:?}");
    quay.network.wires.lock().unrepaired.clear();
    quay.all_ready().await;
}

#[test]
fn an_empty_disk_gets_every_block_by_the_page_while_a_peer_is_down() {
    simulate(7, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        quay.kill([0]).await;
        quay.progress(MISSED_BLOCKS).await;
        quay.kill([1]).await;
        quay.network.wires.lock().delay = Duration::from_millis(10);
        quay.start(0, None).await;
        catches_up(&quay).await;
        // No block is now confirmed without its vote.
        quay.kill([2]).await;
        quay.progress(10).await;
        quay.settle(&[]).await;
    });
}

#[test]
fn so_does_a_machine_that_was_cut_off() {
    simulate(7, SHORT_TURN_MS, async |mut quay| {
        quay.launch().await;
        quay.partition(&[0], &[1, 2, 3, 4, 5, 6]);
        quay.progress(MISSED_BLOCKS).await;
        quay.kill([1]).await;
        quay.network.wires.lock().delay = Duration::from_millis(10);
        quay.heal();
        catches_up(&quay).await;
        quay.settle(&[]).await;
    });
}
