//! Sequencers that are far apart find each other.

use std::time::Duration;

use harness::cluster::Disk;
use harness::quay::TestbedPlan;
use tokio::time::{sleep, timeout};

use crate::quay::setup::{Quay, plan};

const ROUND_TRIP: Duration = Duration::from_millis(400);
const LINKED_WITHIN: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(90);

/// Waits until every sequencer answers, and has a number of links that is as `wanted`.
async fn until_links(quay: &Quay, wanted: impl Fn(usize) -> bool) {
    let is_link = |line: &&str| line.contains("directory_connected{");
    'again: loop {
        for &id in quay.all() {
            let metrics = quay.cluster.get_text(id, "/metrics").await;
            if !metrics.is_ok_and(|it| wanted(it.lines().filter(is_link).count())) {
                sleep(Duration::from_millis(100)).await;
                continue 'again;
            }
        }
        return;
    }
}

async fn all_link(quay: &Quay, when: &str) {
    let began = std::time::Instant::now();
    let linked = timeout(LINKED_WITHIN, until_links(quay, |links| links + 1 == quay.all().len()));
    assert!(linked.await.is_ok(), "they don't link {when}");
    println!("linked {when} in {:?}", began.elapsed());
    quay.next_block(|_| true).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn twelve_sequencers_400_ms_apart_link_from_cold_and_after_a_cut() {
    let quay = Quay::start(TestbedPlan { with_links: true, wallets: 10, ..plan() }).await;
    let links = quay.cluster.links().unwrap();
    quay.cluster.kill(quay.all());
    links.delay(quay.all(), ROUND_TRIP / 2);
    quay.cluster.start(quay.all(), Disk::Kept).unwrap();
    timeout(PATIENCE, until_links(&quay, |_| true)).await.unwrap();
    all_link(&quay, "from cold").await;

    let cuts = Vec::from_iter(quay.all().iter().map(|&id| links.cut(&[id], quay.all(), false)));
    timeout(PATIENCE, until_links(&quay, |links| links == 0)).await.unwrap();
    cuts.into_iter().for_each(|cut| links.undo(cut));
    all_link(&quay, "after a cut").await;
}

/// It has the highest key, so its peers would be the ones to dial.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sequencer_that_nobody_can_dial_links_to_all() {
    let quay = Quay::start(TestbedPlan { sequencers: 4, wallets: 10, ..plan() }).await;
    let keys = &quay.quay.network.sequencers;
    let highest = quay.all()[(0..4).max_by_key(|&index| keys[index].0).unwrap()];
    let file = quay.cluster.folder_of(highest).join(harness::cluster::CONFIG_FILE);
    let listed = sequencer::Config::load(&file).unwrap().peer_listen;
    let [listed, moved] =
        [listed, quay.cluster.new_address().unwrap()].map(|it| format!("\"{it}\""));
    std::fs::write(&file, std::fs::read_to_string(&file).unwrap().replace(&listed, &moved))
        .unwrap();
    quay.cluster.kill(quay.all());
    quay.cluster.start(&[highest], Disk::Kept).unwrap();
    while quay.cluster.health(highest).await.is_err() {
        sleep(Duration::from_millis(100)).await;
    }
    let others = Vec::from_iter(quay.all().iter().copied().filter(|&id| id != highest));
    quay.cluster.start(&others, Disk::Kept).unwrap();
    timeout(PATIENCE, until_links(&quay, |links| links == 3)).await.unwrap();
}
