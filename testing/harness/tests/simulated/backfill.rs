//! Machines that have missed many blocks, but too few for a snapshot.

use std::time::Duration;

use consensus::Channel;
use quay_state::QuayHeight;

use crate::simulated::quay::{SHORT_TURN_MS, SimulatedQuay, simulate};

const MISSED_BLOCKS: u64 = 150;

/// Checks that machine 0 is soon level, with every block, and that its engine had few to fetch.
async fn catches_up(quay: &SimulatedQuay) {
    quay.network.wires.lock().sent.clear();
    let (since, setup) = (quay.now(), &quay.running[&0].setup);
    let is_level = |quay: &SimulatedQuay| setup.replica.head().height().0 >= quay.record.height();
    quay.until("it to catch up", |quay| setup.monitor.is_ready() && is_level(quay)).await;
    let took = quay.now().duration_since(since).unwrap();
    let fetches = quay.network.wires.lock().sent.get(&(Channel::BlockRepair as u8)).copied();
    println!("it took {took:?}, and its engine {fetches:?} messages");
    assert!(took < Duration::from_secs(2), "{took:?}");
    assert!(fetches.unwrap_or_default() < MISSED_BLOCKS as usize, "{fetches:?}");
    assert_eq!(setup.replica.oldest(), QuayHeight(1));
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
        // No block is now confirmed without its vote, and a crash loses none that it took.
        let disks = quay.kill([0, 2]).await;
        quay.restart(disks.into_iter().take(1)).await;
        assert!(quay.running[&0].setup.replica.head().height().0 >= MISSED_BLOCKS);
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
