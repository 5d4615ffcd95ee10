//! Sequencers come back from copies that no crash could have left.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use harness::bridge::{Blueprint, Bridge, OPERATOR, SEQUENCER};
use harness::cluster::{CONFIG_FILE, Cluster, DATA_FOLDER, Disk};
use harness::quay::TestbedPlan;
use quay_client::Client;
use quay_state::QuayHeight;
use tokio::time::{sleep, timeout};

use crate::quay::old_disks::{ASKS_FOR_CONSENT, LACKS_A_BLOCK, consent, hold_back};
use crate::quay::setup::{Quay, plan};

const PATIENCE: Duration = Duration::from_secs(90);

fn entries(folder: &Path) -> Vec<PathBuf> {
    std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn blocks_in(folder: &Path) -> BTreeSet<Vec<u8>> {
    let files = entries(&folder.join("quay-blocks-values"));
    files.iter().map(|it| std::fs::read(it).unwrap()).collect()
}

/// Each store of blocks has a mark of how much its other files hold. Here those were copied first,
/// when they held nothing, and the marks last.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sequencer_starts_from_a_backup_whose_files_were_copied_at_different_moments() {
    let (quay, traffic) = Quay::under_load(TestbedPlan { sequencers: 4, ..plan() }).await;
    let [restored, other] = [0, 1].map(|index| quay.all()[index]);
    let engine = quay.cluster.folder_of(restored).join(DATA_FOLDER).join("engine.v1");
    // The marks trail the files while a node runs, and are brought up to date when it starts.
    quay.cluster.kill(&[restored]);
    let is_back = quay.restart(&[restored], Disk::Kept).await.is_ok();
    assert!(is_back, "it didn't start before the damage");
    quay.works().await;
    // The first are opened before the engine runs, and the others after.
    for ending in ["-keys", "-key"] {
        quay.cluster.kill(&[restored]);
        let stores =
            entries(&engine).into_iter().filter(|it| it.to_str().unwrap().ends_with(ending));
        stores.flat_map(|it| entries(&it)).for_each(|it| std::fs::write(it, []).unwrap());
        let before = blocks_in(&engine);
        quay.restart(&[restored], Disk::Kept).await.unwrap();
        quay.works().await;
        let copy = engine.with_file_name("torn-blocks-1");
        assert!(ending == "-key" || blocks_in(&copy) == before, "it has lost sound blocks");
    }
    quay.cluster.kill(&[other]);
    quay.works().await;
    quay.restart(&[other], Disk::Kept).await.unwrap();
    quay.passes_audit(traffic).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sequencer_starts_from_a_backup_that_lacks_a_folder() {
    let (quay, _traffic) = Quay::under_load(TestbedPlan { sequencers: 4, ..plan() }).await;
    let restored = quay.all()[0];
    quay.cluster.kill(&[restored]);
    quay.restart(&[restored], Disk::Kept).await.unwrap();
    quay.works().await;
    let engine = quay.cluster.folder_of(restored).join(DATA_FOLDER).join("engine.v1");
    for store in ["blocks", "certificates"] {
        for part in ["keys", "values", "marks"] {
            quay.cluster.kill(&[restored]);
            std::fs::remove_dir_all(engine.join(format!("quay-{store}-{part}"))).unwrap();
            let started = quay.restart(&[restored], Disk::Kept).await;
            assert!(started.is_ok(), "it can't start without its {store}' {part}: {started:?}");
            // As above, this brings the marks up to date.
            quay.restart(&[restored], Disk::Kept).await.unwrap();
        }
    }
}

/// Its blocks were copied long before the rest. Quay can't make a block without it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_whose_blocks_are_older_than_its_votes_ends_a_halt() {
    let (quay, traffic) = Quay::under_load(TestbedPlan { sequencers: 4, ..plan() }).await;
    let [restored, other] = [0, 1].map(|index| quay.all()[index]);
    quay.cluster.copy_disk(restored).unwrap();
    quay.cluster.kill(&[other]);
    quay.works().await;
    quay.cluster.kill(&[restored]);
    let [data, old] = [DATA_FOLDER, "data.old"].map(|it| quay.cluster.folder_of(restored).join(it));
    let stores = ["blocks", "certificates"].into_iter().flat_map(|store| {
        ["keys", "values", "marks"].map(|part| format!("engine.v1/quay-{store}-{part}"))
    });
    for folder in stores.chain(["replica".to_owned()]) {
        std::fs::remove_dir_all(data.join(&folder)).unwrap();
        std::fs::rename(old.join(&folder), data.join(&folder)).unwrap();
    }
    quay.restart(&[restored], Disk::Kept).await.unwrap();
    assert!(!quay.cluster.log(restored).contains("history_lost"), "it raised a false alarm");
    quay.restart(&[other], Disk::Kept).await.unwrap();
    quay.passes_audit(traffic).await;
}

/// While a file stands in for a folder of blocks, reading that folder is an I/O error.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_start_that_fails_for_a_passing_reason_leaves_the_blocks_in_place() {
    let (quay, _traffic) = Quay::under_load(TestbedPlan { sequencers: 4, ..plan() }).await;
    let node = quay.all()[0];
    quay.cluster.kill(&[node]);
    let folder = quay.cluster.folder_of(node);
    let engine = folder.join(DATA_FOLDER).join("engine.v1");
    let (blocks, away) = (engine.join("quay-blocks-values"), folder.join("away"));
    std::fs::rename(&blocks, &away).unwrap();
    std::fs::write(&blocks, []).unwrap();
    let before = entries(&engine);

    let started = quay.restart(&[node], Disk::Kept).await;
    assert!(started.is_err(), "it went on without its blocks");
    assert!(before.iter().all(|it| it.exists()), "it moved some of its files");
    assert!(!quay.cluster.log(node).contains("move that folder"), "it advises moving them");

    std::fs::remove_file(&blocks).unwrap();
    std::fs::rename(&away, &blocks).unwrap();
    quay.restart(&[node], Disk::Kept).await.unwrap();
    quay.works().await;
}

/// Four sequencers and two operators, running in a folder.
pub async fn small_bridge() -> (tempfile::TempDir, Bridge) {
    crate::quay::failures::repeat_reasons_last();
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::new(env!("CARGO_BIN_EXE_ferry"), folder.path()).unwrap();
    let (bridge, _) = Bridge::found(cluster, Blueprint::new(4, 2, 0, 2_000), &[]).await.unwrap();
    bridge.start_nodes().await.unwrap();
    (folder, bridge)
}

/// The digest of block 1, as the sequencers give it.
pub async fn block_1(bridge: &Bridge) -> quay_state::Digest {
    let urls = bridge.cluster.nodes_of(SEQUENCER).into_iter().map(|id| bridge.cluster.url(id));
    let client = Client::new(bridge.public.network.clone(), urls).unwrap();
    client.blocks(QuayHeight::GENESIS).next().await.unwrap().value.blocks[0].digest()
}

/// The steps are the runbook's, under `history_lost`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sequencers_that_have_all_lost_their_disks_go_on_from_the_operators_copies() {
    let (_folder, bridge) = small_bridge().await;
    let cluster = &bridge.cluster;
    let [sequencers, operators] = [SEQUENCER, OPERATOR].map(|role| cluster.nodes_of(role));
    let first = block_1(&bridge).await;
    cluster.kill(&sequencers);
    cluster.kill(&operators);

    let data = |id| cluster.folder_of(id).join(DATA_FOLDER);
    sequencers.iter().for_each(|&id| std::fs::remove_dir_all(data(id)).unwrap());
    for (&operator, &sequencer) in operators.iter().zip(&sequencers) {
        let replica = data(sequencer).join("replica");
        std::fs::create_dir_all(&replica).unwrap();
        for file in ["blocks.v3.redb", "checkpoint.v3.redb"] {
            std::fs::copy(data(operator).join(file), replica.join(file)).unwrap();
        }
    }
    let all = [&operators[..], &sequencers[..]].concat();
    cluster.start(&all, Disk::Kept).unwrap();
    hold_back(cluster, &sequencers, ASKS_FOR_CONSENT).await;
    consent(cluster, &sequencers[..2]);
    cluster.wait_ready(&all, PATIENCE).await.unwrap();
    assert_eq!(timeout(PATIENCE, block_1(&bridge)).await.unwrap(), first);
}

/// The same steps, when the last copy of Quay is a checkpoint whose log is lost.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sequencers_go_on_from_a_checkpoint_alone() {
    let (_folder, bridge) = small_bridge().await;
    let cluster = &bridge.cluster;
    let (sequencers, operator) = (cluster.nodes_of(SEQUENCER), cluster.nodes_of(OPERATOR)[0]);
    let file = cluster.folder_of(operator).join(CONFIG_FILE);
    let mut config: toml::Table = std::fs::read_to_string(&file).unwrap().parse().unwrap();
    let often = toml::toml! { checkpoint_bytes = 0
    background_checkpoints = false };
    config.insert("replica".into(), often.into());
    std::fs::write(file, config.to_string()).unwrap();
    cluster.start(&[operator], Disk::Kept).unwrap();
    cluster.wait_ready(&[operator], PATIENCE).await.unwrap();
    let height = async |id| cluster.health(id).await.unwrap().details["height"].as_u64().unwrap();
    let saved = height(operator).await;
    while height(operator).await < saved + 10 {
        sleep(Duration::from_millis(100)).await;
    }
    cluster.kill(&[sequencers.clone(), cluster.nodes_of(OPERATOR)].concat());

    let data = |id| cluster.folder_of(id).join(DATA_FOLDER);
    sequencers.iter().for_each(|&id| std::fs::remove_dir_all(data(id)).unwrap());
    let (replica, file) = (data(sequencers[0]).join("replica"), "checkpoint.v3.redb");
    std::fs::create_dir_all(&replica).unwrap();
    std::fs::copy(data(operator).join(file), replica.join(file)).unwrap();
    cluster.start(&sequencers, Disk::Kept).unwrap();
    hold_back(cluster, &sequencers, "").await;
    consent(cluster, &sequencers);
    cluster.wait_ready(&sequencers, PATIENCE).await.unwrap();
    assert!(height(sequencers[1]).await > saved);
}

/// The operators stay up. That the sequencers have wrong addresses for them stands for their having moved.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sequencers_with_old_disks_drop_no_block_that_operators_hold_at_addresses_they_lack() {
    let (_folder, bridge) = small_bridge().await;
    let cluster = &bridge.cluster;
    let [sequencers, operators] = [SEQUENCER, OPERATOR].map(|role| cluster.nodes_of(role));
    sequencers.iter().for_each(|&id| cluster.copy_disk(id).unwrap());
    let client = |id| Client::new(bridge.public.network.clone(), [cluster.url(id)]).unwrap();
    let goal = client(sequencers[0]).refresh().await.unwrap().0 + 5;
    let operator = client(operators[0]);
    while operator.newest_held().await.unwrap().is_none_or(|it| it.header.height.0 < goal) {
        sleep(Duration::from_millis(100)).await;
    }
    cluster.kill(&sequencers);

    let moves = Vec::from_iter(operators.iter().map(|&id| {
        (
            format!("\"{}\"", cluster.url(id)),
            format!("\"http://{}\"", cluster.new_address().unwrap()),
        )
    }));
    for file in sequencers.iter().map(|&id| cluster.folder_of(id).join(CONFIG_FILE)) {
        let mut config = std::fs::read_to_string(&file).unwrap();
        for (old, new) in &moves {
            assert!(config.contains(old));
            config = config.replace(old, new);
        }
        std::fs::write(file, config).unwrap();
    }
    cluster.start(&sequencers, Disk::Old).unwrap();
    hold_back(cluster, &sequencers, LACKS_A_BLOCK).await;
}
