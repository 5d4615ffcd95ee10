//! Nodes come back with old and empty disks. Each time three others then go down, so that Quay
//! works only if those that came back really vote.

use harness::cluster::Disk;
use harness::quay::{TestbedPlan, Traffic};
use sequencer::Tuning;

use crate::quay::setup::{LOAD, Quay, plan};

async fn two_at_a_time_lose_their_disks(plan: TestbedPlan, disks: [Disk; 3]) -> Quay {
    let (quay, traffic) = Quay::under_load(plan).await;
    quay.all().iter().for_each(|&id| quay.cluster.copy_disk(id).unwrap());
    quay.works().await;
    for disk in disks {
        // The leader has the most to contradict: it has just proposed.
        let leader = quay.next_block(|_| true).await.unwrap().index;
        let [first, second, others @ ..] =
            [0, 1, 3, 5, 7].map(|step| quay.all()[(leader + step) % 12]);
        quay.restart(&[first, second], disk).await.unwrap();
        quay.cluster.kill(&others);
        quay.works().await;
        quay.restart(&others, Disk::Kept).await.unwrap();
    }
    quay.passes_audit(traffic).await;
    quay
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn sequencers_come_back_with_old_disks() {
    two_at_a_time_lose_their_disks(plan(), [Disk::Old; 3]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn sequencers_come_back_with_empty_disks() {
    two_at_a_time_lose_their_disks(plan(), [Disk::Empty; 3]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn sequencers_come_back_when_the_others_keep_little_history() {
    let tuning = Tuning { history_blocks: 128, ..Tuning::default() };
    two_at_a_time_lose_their_disks(
        TestbedPlan { tuning, ..plan() },
        [Disk::Empty, Disk::Old, Disk::Empty],
    )
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn all_twelve_are_killed_and_two_lose_their_disks() {
    let (quay, traffic) = Quay::under_load(plan()).await;
    quay.cluster.copy_disk(quay.all()[0]).unwrap();
    quay.works().await;

    quay.cluster.kill(quay.all());
    quay.cluster.start(&quay.all()[..1], Disk::Old).unwrap();
    quay.cluster.start(&quay.all()[1..2], Disk::Empty).unwrap();
    quay.restart(&quay.all()[2..], Disk::Kept).await.unwrap();
    quay.works().await;
    quay.passes_audit(traffic).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn clients_of_relays_alone_outlast_the_relays_disks() {
    let quay = Quay::start(plan()).await;
    let relays = [(); 2].map(|()| quay.quay.add_relay(&quay.cluster, quay.all()).unwrap());
    quay.restart(&relays, Disk::Kept).await.unwrap();
    let client = quay.client(&relays).unwrap();
    let traffic = Traffic::start(client, quay.wallets.clone(), LOAD).unwrap();
    quay.works().await;
    quay.cluster.copy_disk(relays[0]).unwrap();

    for (relay, disk) in [(1, Disk::Empty), (0, Disk::Old), (1, Disk::Kept)] {
        quay.restart(&[relays[relay]], disk).await.unwrap();
        quay.works().await;
    }
    quay.audit(traffic, &quay.cluster.nodes(), &[]).await.unwrap();
}
