//! Too many sequencers come back on old or empty disks for the rest to know every block.

use std::time::Duration;

use bitcoin::Transaction;
use harness::bridge::{Blueprint, Bridge, OPERATOR, SEQUENCER};
use harness::cluster::{Cluster, DATA_FOLDER, Disk, NodeId};
use harness::quay::TestbedPlan;
use quay_client::Client;
use quay_state::{SequencerIndex, keys};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use tx_graph::{OperatorId, QuayCommitment};

use crate::operating::site::until;
use crate::quay::setup::{LOAD, Quay, plan};

const PATIENCE: Duration = Duration::from_secs(90);
/// The owner's file, which the alarm names.
pub const ASKS_FOR_CONSENT: &str = "accept-history";
pub const LACKS_A_BLOCK: &str = "has proved a block";
pub const SHOWS_A_COMMITMENT: &str = "Keelchain holds a Quay commitment";
const LACKS_A_WITNESS: &str = "no operator that was following has answered";

/// Waits until each sequencer raises `history_lost` for `reason`. None may be ready meanwhile.
pub async fn hold_back(cluster: &Cluster, sequencers: &[NodeId], reason: &str) {
    let all_say_so = async {
        for &id in sequencers {
            while !cluster.health(id).await.is_ok_and(|health| {
                assert!(!health.ready, "it has begun a second chain");
                health.alarms.get("history_lost").is_some_and(|it| it.contains(reason))
            }) {
                sleep(Duration::from_millis(100)).await;
            }
        }
    };
    timeout(PATIENCE, all_say_so).await.expect(reason);
}

pub fn consent(cluster: &Cluster, sequencers: &[NodeId]) {
    for &id in sequencers {
        std::fs::write(cluster.folder_of(id).join(DATA_FOLDER).join(ASKS_FOR_CONSENT), []).unwrap();
    }
}

pub async fn height(cluster: &Cluster, id: NodeId) -> u64 {
    cluster.health(id).await.unwrap().details["height"].as_u64().unwrap()
}

/// Backs the sequencers up, and waits until `follower` has blocks that no backup has.
async fn back_up(cluster: &Cluster, follower: NodeId) {
    let sequencers = cluster.nodes_of(SEQUENCER);
    sequencers.iter().for_each(|&id| cluster.copy_disk(id).unwrap());
    let goal = height(cluster, sequencers[0]).await + 5;
    while height(cluster, follower).await < goal {
        sleep(Duration::from_millis(50)).await;
    }
}

async fn running_bridge() -> (Bridge, [Vec<NodeId>; 2], TempDir) {
    crate::quay::failures::repeat_reasons_last();
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::new(env!("CARGO_BIN_EXE_ferry"), folder.path()).unwrap();
    let (bridge, _) = Bridge::found(cluster, Blueprint::new(4, 2, 0, 2_000), &[]).await.unwrap();
    bridge.start_nodes().await.unwrap();
    let members = [SEQUENCER, OPERATOR].map(|role| bridge.cluster.nodes_of(role));
    (bridge, members, folder)
}

/// The operator that comes back was killed, so it holds only what it had flushed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sequencers_on_backups_drop_no_block_however_late_its_holder_comes() {
    let (bridge, [sequencers, operators], _folder) = running_bridge().await;
    let cluster = &bridge.cluster;
    back_up(cluster, operators[0]).await;
    cluster.kill(&[&sequencers[..], &operators[..]].concat());

    cluster.start(&sequencers, Disk::Old).unwrap();
    hold_back(cluster, &sequencers, ASKS_FOR_CONSENT).await;
    // A restart doesn't make a copy the original.
    cluster.start(&sequencers, Disk::Kept).unwrap();
    hold_back(cluster, &sequencers, ASKS_FOR_CONSENT).await;
    cluster.start(&operators[..1], Disk::Kept).unwrap();
    hold_back(cluster, &sequencers, LACKS_A_BLOCK).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_second_chain_begins_though_every_member_says_that_it_has_no_block() {
    let (bridge, [sequencers, operators], _folder) = running_bridge().await;
    let all = [&sequencers[..], &operators[..]].concat();
    bridge.cluster.kill(&all);
    bridge.cluster.start(&all, Disk::Empty).unwrap();
    hold_back(&bridge.cluster, &sequencers, ASKS_FOR_CONSENT).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sequencer_without_its_original_says_so_though_no_peer_answers() {
    let quay = Quay::start(TestbedPlan { sequencers: 4, wallets: 10, ..plan() }).await;
    quay.cluster.kill(quay.all());
    quay.cluster.start(&quay.all()[..1], Disk::Empty).unwrap();
    hold_back(&quay.cluster, &quay.all()[..1], ASKS_FOR_CONSENT).await;
}

/// One of the three has replaced its disk before, and counts as any other since it caught up.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bare_quorum_resumes_unaided_after_a_power_cut_with_one_operator_back() {
    let (bridge, [sequencers, operators], _folder) = running_bridge().await;
    let cluster = &bridge.cluster;
    cluster.start(&sequencers[..1], Disk::Empty).unwrap();
    cluster.wait_ready(&sequencers, PATIENCE).await.unwrap();
    back_up(cluster, sequencers[0]).await;
    back_up(cluster, operators[0]).await;
    cluster.kill(&[&sequencers[..], &operators[..]].concat());

    cluster.start(&[sequencers[0], sequencers[1], operators[0]], Disk::Kept).unwrap();
    cluster.start(&sequencers[2..3], Disk::Empty).unwrap();
    cluster.wait_ready(&sequencers[..3], PATIENCE).await.unwrap();
}

/// Waits until each sequencer's disk shows that an operator has run.
async fn until_an_operator_has_run(bridge: &Bridge) {
    let quay = Client::new(bridge.public.network.clone(), &bridge.public.quay_urls).unwrap();
    let row = quay.read(&keys::operators(&OperatorId(0))).await.unwrap().value.unwrap();
    while quay.account(&row.account).await.unwrap().value.nonces.highest().is_none() {
        sleep(Duration::from_millis(50)).await;
    }
}

/// Kills every member. Keelchain mines nothing here, so with its mempool goes every Quay commitment, and
/// only a witness can tell that the sequencers lack blocks.
async fn kill_without_a_trace(bridge: &Bridge, members: [&[NodeId]; 2]) {
    bridge.cluster.kill(&members.concat());
    bridge.controls.clear_mempool().await.unwrap();
}

/// Leaves the killed `sequencers` on `disk`, with the true marks that an image of a disk would keep.
pub fn put_back_images(cluster: &Cluster, sequencers: &[NodeId], disk: Disk) {
    for &id in sequencers {
        cluster.start(&[id], disk).unwrap();
        cluster.kill(&[id]);
        sequencer::mark_as_original(&cluster.folder_of(id).join(DATA_FOLDER)).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sequencers_on_old_images_wait_for_an_operator_and_drop_none_of_its_blocks() {
    let (bridge, [sequencers, operators], _folder) = running_bridge().await;
    let cluster = &bridge.cluster;
    until_an_operator_has_run(&bridge).await;
    back_up(cluster, operators[0]).await;
    kill_without_a_trace(&bridge, [&sequencers, &operators]).await;

    put_back_images(cluster, &sequencers, Disk::Old);
    cluster.start(&sequencers, Disk::Kept).unwrap();
    hold_back(cluster, &sequencers, LACKS_A_WITNESS).await;
    cluster.start(&operators[..1], Disk::Kept).unwrap();
    hold_back(cluster, &sequencers, LACKS_A_BLOCK).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_quorum_that_repeats_its_first_start_begins_no_second_chain() {
    let (bridge, [sequencers, operators], _folder) = running_bridge().await;
    let cluster = &bridge.cluster;
    kill_without_a_trace(&bridge, [&sequencers, &operators]).await;
    put_back_images(cluster, &sequencers[1..], Disk::Empty);
    cluster.start(&sequencers[1..], Disk::Kept).unwrap();
    hold_back(cluster, &sequencers[1..], LACKS_A_WITNESS).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_every_operator_away_a_bare_quorum_resumes_by_its_owners_consent() {
    let (bridge, [sequencers, operators], _folder) = running_bridge().await;
    let (cluster, quorum) = (&bridge.cluster, &sequencers[..3]);
    cluster.kill(&[&sequencers[..], &operators[..]].concat());
    cluster.start(quorum, Disk::Kept).unwrap();
    hold_back(cluster, quorum, LACKS_A_WITNESS).await;
    consent(cluster, quorum);
    cluster.wait_ready(quorum, PATIENCE).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sequencer_that_returns_long_after_its_blocks_were_dropped_raises_the_alarm() {
    let (bridge, [sequencers, operators], _folder) = running_bridge().await;
    let (cluster, holder, rest) = (&bridge.cluster, sequencers[0], &sequencers[1..]);
    back_up(cluster, holder).await;
    let held = height(cluster, holder).await;
    kill_without_a_trace(&bridge, [&sequencers, &operators]).await;
    put_back_images(cluster, rest, Disk::Old);
    cluster.start(rest, Disk::Kept).unwrap();
    hold_back(cluster, rest, LACKS_A_WITNESS).await;
    consent(cluster, rest);
    cluster.wait_ready(rest, PATIENCE).await.unwrap();

    // It takes a snapshot once it is a quarter of this behind.
    let file = cluster.folder_of(holder).join("config.toml");
    let config = std::fs::read_to_string(&file).unwrap();
    std::fs::write(file, config.replace("history_blocks = 2048", "history_blocks = 128")).unwrap();
    while height(cluster, rest[0]).await < held + 40 {
        sleep(Duration::from_millis(100)).await;
    }
    cluster.start(&[holder], Disk::Kept).unwrap();
    let says_so = async {
        while !cluster.log(holder).contains("quay_forked") {
            sleep(Duration::from_millis(100)).await;
        }
    };
    assert!(timeout(PATIENCE, says_so).await.is_ok(), "it is silent: {}", cluster.log(holder));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn operators_that_know_nothing_make_up_for_no_silent_sequencer() {
    let (bridge, [sequencers, operators], _folder) = running_bridge().await;
    let (cluster, quorum) = (&bridge.cluster, &sequencers[1..]);
    cluster.kill(&[&sequencers[..], &operators[..]].concat());
    cluster.start(&operators, Disk::Empty).unwrap();
    cluster.start(quorum, Disk::Kept).unwrap();
    hold_back(cluster, quorum, LACKS_A_WITNESS).await;
    cluster.start(&sequencers[..1], Disk::Kept).unwrap();
    cluster.wait_ready(&sequencers, PATIENCE).await.unwrap();
}

/// They can't tell this from images whose later blocks the absent operator holds.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "Quay waits for consent")] // Known issue TD1.
async fn quay_resumes_unaided_with_one_operator_that_had_not_kept_up() {
    let (bridge, [sequencers, operators], _folder) = running_bridge().await;
    let cluster = &bridge.cluster;
    until_an_operator_has_run(&bridge).await;
    cluster.kill(&operators);
    let quay = Client::new(bridge.public.network.clone(), [cluster.url(sequencers[0])]).unwrap();
    let later_ms = quay_client::wall_clock_ms() + 8_000;
    while quay.head().await.unwrap().value.time_ms < later_ms {
        sleep(Duration::from_millis(100)).await;
    }
    cluster.kill(&sequencers);
    cluster.start(&[&sequencers[..], &operators[..1]].concat(), Disk::Kept).unwrap();
    while !cluster.health(sequencers[0]).await.is_ok_and(|health| {
        assert!(!health.alarms.contains_key("history_lost"), "Quay waits for consent");
        health.ready
    }) {
        sleep(Duration::from_millis(100)).await;
    }
}

/// The Quay commitment that waits in Keelchain's mempool, if one does.
pub async fn unmined_commitment(bridge: &Bridge) -> Option<Transaction> {
    let keelchain = &bridge.keelchain;
    let waiting = keelchain.transactions(&keelchain.mempool().await.unwrap()).await.unwrap();
    waiting.into_iter().flatten().find(|waiting| QuayCommitment::read(waiting).is_some())
}

/// Waits until the mempool has a commitment to a block that was made after `time_ms`.
async fn until_committed_since(bridge: &Bridge, time_ms: u64) {
    let quay = Client::new(bridge.public.network.clone(), &bridge.public.quay_urls).unwrap();
    let resumed = async || {
        let starts = quay.read(&keys::restarts(&SequencerIndex(0))).await.unwrap().value;
        starts?.pop().filter(|restart| restart.time_ms >= time_ms)
    };
    let resumed = until(resumed, Option::is_some).await.unwrap().height.0;
    let named = async || Some(QuayCommitment::read(&unmined_commitment(bridge).await?)?.height);
    until(named, |height| *height >= Some(resumed)).await;
}

/// Only the commitment to their restart tells this from a power cut after which the other operator
/// never returns.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sequencers_on_old_images_are_not_misled_by_an_operator_that_stopped_at_that_moment() {
    let (bridge, [sequencers, operators], _folder) = running_bridge().await;
    let cluster = &bridge.cluster;
    back_up(cluster, operators[0]).await;
    cluster.kill(&[&sequencers[..], &operators[..1]].concat());
    sequencers.iter().for_each(|&id| cluster.copy_disk(id).unwrap());
    let imaged_ms = quay_client::wall_clock_ms();
    cluster.start(&sequencers, Disk::Kept).unwrap();
    cluster.wait_ready(&sequencers, PATIENCE).await.unwrap();
    until_committed_since(&bridge, imaged_ms).await;
    cluster.kill(&[&sequencers[..], &operators[1..]].concat());

    put_back_images(cluster, &sequencers, Disk::Old);
    cluster.start(&[&sequencers[..], &operators[..1]].concat(), Disk::Kept).unwrap();
    hold_back(cluster, &sequencers, SHOWS_A_COMMITMENT).await;
}

/// The same, but they stop again as soon as they are ready, and no commitment has reached a mempool that
/// lasts. This is the limit in the trust table.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn but_blocks_that_no_commitment_has_followed_are_dropped_unnoticed() {
    let (bridge, [sequencers, operators], _folder) = running_bridge().await;
    let cluster = &bridge.cluster;
    back_up(cluster, operators[0]).await;
    cluster.kill(&[&sequencers[..], &operators[..1]].concat());
    sequencers.iter().for_each(|&id| cluster.copy_disk(id).unwrap());
    cluster.start(&sequencers, Disk::Kept).unwrap();
    cluster.wait_ready(&sequencers, PATIENCE).await.unwrap();
    kill_without_a_trace(&bridge, [&sequencers, &operators[1..]]).await;

    put_back_images(cluster, &sequencers, Disk::Old);
    cluster.start(&[&sequencers[..], &operators[..1]].concat(), Disk::Kept).unwrap();
    cluster.wait_ready(&sequencers, PATIENCE).await.expect("they go on without those blocks");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn four_lost_disks_of_twelve_need_no_consent_and_lose_nothing() {
    let (quay, traffic) = Quay::under_load(plan()).await;
    let lost = &quay.all()[..4];
    quay.cluster.kill(lost);
    quay.restart(lost, Disk::Empty).await.unwrap();
    quay.works().await;
    quay.passes_audit(traffic).await;
}

/// The halt leaves thousands of transfers waiting, so Quay may shed calls as it resumes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn six_lost_disks_of_twelve_wait_for_an_owners_consent_and_lose_nothing() {
    let quay = Quay::start(plan()).await;
    let traffic = quay.load(LOAD).unwrap();
    quay.works().await;
    traffic.allow_shedding();
    let lost = &quay.all()[..6];
    quay.cluster.kill(lost);
    quay.cluster.start(lost, Disk::Empty).unwrap();
    hold_back(&quay.cluster, lost, ASKS_FOR_CONSENT).await;
    consent(&quay.cluster, &lost[..1]);
    quay.cluster.wait_ready(lost, PATIENCE).await.unwrap();
    quay.works().await;
    let shedding_ends = async {
        let mut shed = None;
        while shed.replace(traffic.shed()) != Some(traffic.shed()) {
            quay.works().await;
        }
    };
    timeout(PATIENCE, shedding_ends).await.expect("Quay sheds for good");
    quay.passes_audit(traffic).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_consent_drops_a_block_that_a_relay_has_shown() {
    let quay = Quay::start(TestbedPlan { sequencers: 4, wallets: 10, ..plan() }).await;
    let cluster = &quay.cluster;
    let relay = quay.quay.add_relay(cluster, quay.all()).unwrap();
    quay.restart(&[relay], Disk::Kept).await.unwrap();
    back_up(cluster, relay).await;
    cluster.kill(quay.all());

    cluster.start(quay.all(), Disk::Old).unwrap();
    hold_back(cluster, quay.all(), LACKS_A_BLOCK).await;
    consent(cluster, quay.all());
    let resumed = cluster.wait_ready(quay.all(), Duration::from_secs(5)).await;
    assert!(resumed.is_err(), "it has begun a second chain");
}
