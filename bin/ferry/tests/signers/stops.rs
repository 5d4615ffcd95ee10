//! Members that stop on purpose, or stall for a moment.

use std::time::Duration;

use harness::cluster::Disk;
use quay_state::keys;

use super::{
    is_by_covenant,
    yard::{PATIENCE, Yard, operator, sequencer, until},
};

/// Each member gets SIGTERM just as a deposit is mined, so some have a plan in hand.
#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_costs_no_plan_and_leaves_nobody_out() {
    let yard = Yard::start().await;
    let cluster = &yard.bridge.cluster;
    yard.cross().await;
    let mut crossings = 1;
    for node in (0..4).flat_map(|index| [operator(index), sequencer(index)]) {
        let deposit = yard.deposit(&[2]).await[0];
        cluster.terminate(&[node]).unwrap();
        yard.swept(deposit).await;
        crossings += 1;
        until("its exit", async || (!cluster.is_running(node)).then_some(())).await;
        yard.quay.refresh().await.unwrap();
        assert!(yard.listers_of(node).await > 1, "{node} left before it was listed");
        cluster.start(&[node], Disk::Kept).unwrap();
        cluster.wait_ready(&[node], PATIENCE).await.unwrap();
        until("its return", async || (yard.listers_of(node).await == 0).then_some(())).await;
    }
    assert_eq!(yard.read(keys::counters(&())).await.unwrap().plans, crossings);
    assert_eq!(yard.named_in_logs("spoilt a plan"), [].into());
    assert!(is_by_covenant(&*yard.cross().await));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_stalls_again_and_again_is_back_each_time_with_no_block_mined() {
    let yard = Yard::start().await;
    let (cluster, victim) = (&yard.bridge.cluster, operator(3));
    yard.cross().await;
    for _ in 0..3 {
        cluster.pause(&[victim]).unwrap();
        until("a listing", async || (yard.listers_of(victim).await > 1).then_some(())).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.resume(&[victim]).unwrap();
        until("its return", async || (yard.listers_of(victim).await == 0).then_some(())).await;
        assert!(is_by_covenant(&*yard.cross().await));
    }
}
