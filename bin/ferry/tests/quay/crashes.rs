//! Sequencers are killed or paused, and come back on their own disks.

use harness::cluster::Disk;
use harness::quay::TestbedPlan;

use crate::quay::setup::{Quay, plan};

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn leaders_are_killed_at_handoffs() {
    let (quay, traffic) = Quay::under_load(plan()).await;
    for _ in 0..8 {
        let outgoing = quay.next_block(|_| true).await.unwrap();
        let incoming =
            quay.next_block(|block| usize::from(block.header.proposer.0) != outgoing.index);
        let victims = [outgoing, incoming.await.unwrap()];
        quay.cluster.kill(&victims);
        quay.progress(100).await.unwrap();
        quay.restart(&victims, Disk::Kept).await.unwrap();
    }
    quay.passes_audit(traffic).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_paused_leader_is_skipped_long_before_its_turn_would_end() {
    let (quay, traffic) = Quay::under_load(TestbedPlan { turn_ms: 3_600_000, ..plan() }).await;
    for _ in 0..2 {
        let leader = [quay.next_block(|_| true).await.unwrap()];
        quay.cluster.pause(&leader).unwrap();
        quay.works().await;
        quay.cluster.resume(&leader).unwrap();
        quay.works().await;
    }
    quay.passes_audit(traffic).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn it_works_with_three_down_halts_with_four_and_resumes() {
    let (quay, traffic) = Quay::under_load(plan()).await;
    let (three, fourth) = (&quay.all()[..3], &quay.all()[3..4]);
    quay.cluster.kill(three);
    quay.progress(5_000).await.unwrap();

    quay.cluster.kill(fourth);
    // The node that returns is one that is far behind, and the quorum needs its vote.
    quay.halts_until(&traffic, async { quay.restart(&three[..1], Disk::Kept).await.unwrap() })
        .await;
    quay.works().await;

    quay.restart(&quay.all()[1..4], Disk::Kept).await.unwrap();
    quay.passes_audit(traffic).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn all_twelve_are_killed_at_once() {
    let (quay, traffic) = Quay::under_load(plan()).await;
    for _ in 0..3 {
        quay.cluster.kill(quay.all());
        quay.restart(quay.all(), Disk::Kept).await.unwrap();
        quay.works().await;
    }
    quay.passes_audit(traffic).await;
}
