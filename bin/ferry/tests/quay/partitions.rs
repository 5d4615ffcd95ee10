//! Links between sequencers fail. Clients still reach every node, also those that are cut off.

use std::time::Duration;

use harness::quay::TestbedPlan;

use crate::quay::setup::{Quay, plan};

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_side_with_a_quorum_goes_on_and_the_other_catches_up() {
    let (quay, traffic) = Quay::under_load(TestbedPlan { with_links: true, ..plan() }).await;
    let links = quay.cluster.links().unwrap();
    // Each cut needs the votes of those that the last one left behind.
    for (victims, one_way) in quay.all().chunks(3).zip([false, true, false]) {
        let cut = links.cut(victims, quay.all(), one_way);
        quay.progress(2_500).await.unwrap();
        links.undo(cut);
    }
    let slow = links.delay(&quay.all()[..4], Duration::from_millis(50));
    quay.works().await;
    links.undo(slow);
    quay.passes_audit(traffic).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn with_no_quorum_on_either_side_it_halts_and_then_resumes() {
    let (quay, traffic) = Quay::under_load(TestbedPlan { with_links: true, ..plan() }).await;
    let links = quay.cluster.links().unwrap();
    for victims in [&quay.all()[..6], &quay.all()[8..]] {
        let cut = links.cut(victims, quay.all(), false);
        quay.halts_until(&traffic, async { links.undo(cut) }).await;
        quay.works().await;
    }
    quay.passes_audit(traffic).await;
}
