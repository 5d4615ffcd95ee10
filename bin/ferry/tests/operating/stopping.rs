//! Nodes that are stopped or killed.

use harness::bridge::{Blueprint, GENESIS_FILE, LENDER, OPERATOR, WATCHER};
use harness::cluster::{Cluster, DATA_FOLDER, Disk, NodeId};
use harness::quay::{RELAY, SEQUENCER};
use quay_state::QuayHeight;

use crate::operating::site::{Site, first, until};

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_told_to_stop_keeps_every_block_that_it_has_shown() {
    keeps_every_block(|cluster, node| cluster.terminate(&[node]).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_killed_keeps_every_block_that_it_has_shown() {
    keeps_every_block(|cluster, node| cluster.kill(&[node])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hangup_ends_no_node() {
    let site = Site::found(Blueprint { lenders: 1, ..Blueprint::new(4, 2, 1, 500) }).await;
    site.start().await;
    let cluster = &site.bridge.cluster;
    for node in [SEQUENCER, OPERATOR, RELAY, LENDER, WATCHER].map(first) {
        cluster.hang_up(&[node]).unwrap();
        let is_decided = async || !cluster.is_running(node) || cluster.health(node).await.is_ok();
        until(is_decided, |it| *it).await;
        assert!(cluster.is_running(node), "{node} has ended");
    }
}

/// Sequencers that all come back from backups learn from these nodes' blocks that they lack some.
async fn keeps_every_block(stop: impl Fn(&Cluster, NodeId)) {
    let site = Site::found(Blueprint { lenders: 1, ..Blueprint::new(4, 2, 0, 500) }).await;
    site.start().await;
    let cluster = &site.bridge.cluster;
    let genesis_file = site.folder.path().join(GENESIS_FILE);
    let mut short = Vec::new();
    for node in [OPERATOR, RELAY, LENDER].map(first) {
        let height = async || cluster.health(node).await.ok()?.details.get("height")?.as_u64();
        let before = until(height, Option::is_some).await;
        let shown = QuayHeight(until(height, |it| *it > before).await.unwrap());
        stop(cluster, node);
        until(async || cluster.is_running(node), |is_running| !is_running).await;

        let data_dir = cluster.folder_of(node).join(DATA_FOLDER);
        let replica = follower::open_replica(&genesis_file, &data_dir, &Default::default());
        let kept = replica.unwrap().head().height();
        short.extend((kept < shown).then(|| format!("{node} showed {shown} and kept {kept}")));
    }
    assert!(short.is_empty(), "{short:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_indexer_starts_again_on_a_full_disk() {
    let site = Site::found(Blueprint::new(4, 2, 0, 500)).await;
    site.start().await;
    let (cluster, indexer) = (&site.bridge.cluster, first(RELAY));
    cluster.terminate(&[indexer]).unwrap();
    until(async || cluster.is_running(indexer), |is_running| !is_running).await;

    cluster.set_writable(indexer, false).unwrap();
    cluster.start(&[indexer], Disk::Kept).unwrap();
    let is_decided = async || !cluster.is_running(indexer) || cluster.health(indexer).await.is_ok();
    until(is_decided, |it| *it).await;
    assert!(cluster.is_running(indexer), "the indexer has ended");
    let waiting = cluster.health(indexer).await.unwrap();
    assert!(waiting.alarms.contains_key("disk_failed"));
    assert!(!waiting.ready);
    let answer = reqwest::get(format!("{}/v1/withdrawals/0", cluster.url(indexer))).await.unwrap();
    assert_eq!(answer.status(), 503);
    assert_eq!(answer.headers()["access-control-allow-origin"], "*");
    let problem: serde_json::Value = answer.json().await.unwrap();
    assert_eq!(problem["code"], "behind");
    assert!(problem["message"].as_str().unwrap().contains("disk_failed"), "{problem}");

    cluster.set_writable(indexer, true).unwrap();
    let health = async || cluster.health(indexer).await.ok();
    let follows =
        |it: &node_runtime::Health| it.problems().is_empty() && it.details.contains_key("height");
    let health = until(health, |it| it.as_ref().is_some_and(follows)).await.unwrap();
    assert_eq!(health.details["history_gaps"], serde_json::json!([]));
}
