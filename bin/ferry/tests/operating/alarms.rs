//! What `/health` and `doctor` say of faults that leave a node answering every call.

use std::collections::BTreeMap;
use std::path::Path;

use harness::bridge::{Blueprint, KEELCHAIN_NODE, OPERATOR, SEQUENCER, WATCHER};
use harness::cluster::{Disk, NodeId};
use harness::quay::RELAY;
use keel_client::Quirks;
use tokio::process::Command;

use crate::operating::doctor::{doctor, failures, healthy};
use crate::operating::site::{FERRY, PATIENCE, Site, first, run, until};

impl Site {
    async fn alarms(&self, node: NodeId) -> BTreeMap<String, String> {
        self.bridge.cluster.health(node).await.map(|it| it.alarms).unwrap_or_default()
    }

    pub async fn until_raised(&self, node: NodeId, alarm: &str) -> String {
        let look = async || (node, self.alarms(node).await);
        until(look, |(_, alarms)| alarms.contains_key(alarm)).await.1.remove(alarm).unwrap()
    }

    /// Restarts `nodes` on a Keelchain node that has today's blocks, and will get no more.
    async fn strand(&self, nodes: &[NodeId]) -> (keelchain::Node, tempfile::TempDir) {
        let (cluster, copy) = (&self.bridge.cluster, tempfile::tempdir().unwrap());
        let config = self.config(KEELCHAIN_NODE);
        let config: keelchain::Config = node_runtime::config::load("keelchain", &config).unwrap();
        let data = cluster.folder_of(KEELCHAIN_NODE).join(config.data.unwrap());
        for file in std::fs::read_dir(data).unwrap().map(Result::unwrap) {
            std::fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
        }
        let data = Some(copy.path().into());
        let stuck =
            keelchain::Node::start(keelchain::Config { data, ..keelchain::Config::for_tests() })
                .unwrap();
        cluster.kill(nodes);
        for node in nodes {
            let file = self.config(*node);
            replace_in(&file, &file, &cluster.url(KEELCHAIN_NODE), &stuck.rpc_url());
        }
        cluster.start(nodes, Disk::Kept).unwrap();
        cluster.wait_ready(nodes, PATIENCE).await.unwrap();
        (stuck, copy)
    }
}

fn replace_in(from: &Path, to: &Path, old: &str, new: &str) {
    let text = std::fs::read_to_string(from).unwrap();
    assert!(text.contains(old), "{old} is not in {text}");
    std::fs::write(to, text.replace(old, new)).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stuck_keelchain_node_is_named_by_its_own_member_and_by_no_other() {
    let site = healthy().await;
    let stranded = [SEQUENCER, OPERATOR, WATCHER].map(first);
    let _stuck = site.strand(&stranded).await;
    site.bridge.controls.mine(3).await.unwrap();
    for node in stranded {
        site.until_raised(node, "keelchain_behind").await;
    }

    // With two of four stuck, Quay's own tip no longer moves.
    let second = NodeId { role: SEQUENCER, index: 1 };
    let _stuck = site.strand(&[second]).await;
    site.bridge.controls.mine(3).await.unwrap();
    site.until_raised(second, "keelchain_behind").await;
    assert_eq!(failures(&mut doctor(&site.config(second))).await, ["keelchain", "health"]);
    for (role, index) in [(SEQUENCER, 2), (SEQUENCER, 3), (OPERATOR, 1), (RELAY, 0)] {
        assert_eq!(site.alarms(NodeId { role, index }).await, BTreeMap::new(), "{role} {index}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_process_with_a_members_key_starts_only_once_the_first_is_gone() {
    let site = healthy().await;
    let cluster = &site.bridge.cluster;
    for node in [OPERATOR, SEQUENCER].map(first) {
        // Every mention of its address changes, so only the sequencers know where the first one is.
        let (file, address) =
            (cluster.folder_of(node).join("twin.toml"), cluster.new_address().unwrap());
        replace_in(
            &site.config(node),
            &file,
            &cluster.address(node).to_string(),
            &address.to_string(),
        );
        let mut settings = vec![("DATA_DIR", "twin".to_owned())];
        settings.extend(
            (node.role == SEQUENCER)
                .then(|| ("PEER_LISTEN", cluster.new_address().unwrap().to_string())),
        );
        let name = |key| format!("FERRY_{}_{key}", node.role.to_uppercase());
        let settings = Vec::from_iter(settings.into_iter().map(|(key, value)| (name(key), value)));
        let mut twin = Command::new(FERRY);
        twin.args([node.role, "--config"]).arg(&file).envs(settings.clone()).kill_on_drop(true);

        assert_eq!(failures(doctor(&file).envs(settings)).await, ["twin"]);
        let (is_success, said) = run(&mut twin).await;
        assert!(!is_success && said.contains("another process is running with this key"), "{said}");

        // A stranger at the old address can show no signature by the key.
        cluster.kill(&[node]);
        let squatter = node_runtime::Shutdown::new();
        let claims_all = axum::Router::new().fallback(async || [7; 65]);
        let listener = node_runtime::listen(cluster.address(node)).unwrap();
        let squatting = tokio::spawn(node_runtime::serve(listener, claims_all, squatter.clone()));
        let _running = twin.stderr(std::process::Stdio::null()).spawn().unwrap();
        until(async || reqwest::get(format!("http://{address}/health")).await.is_ok(), |it| *it)
            .await;
        squatter.cancel();
        squatting.await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_twin_that_started_while_the_first_was_out_of_reach_raises_an_alarm() {
    let site = healthy().await;
    let (cluster, node) = (&site.bridge.cluster, first(OPERATOR));
    let address = cluster.new_address().unwrap();
    cluster.pause(&[node]).unwrap();
    let mut twin = Command::new(FERRY);
    twin.args([OPERATOR, "--config"]).arg(site.config(node)).stderr(std::process::Stdio::null());
    twin.env("FERRY_OPERATOR_DATA_DIR", "twin")
        .env("FERRY_OPERATOR_API_LISTEN", address.to_string());
    let _running = twin.kill_on_drop(true).spawn().unwrap();
    let health =
        async || reqwest::get(format!("http://{address}/health")).await.ok()?.text().await.ok();
    until(&health, Option::is_some).await;
    cluster.resume(&[node]).unwrap();
    let (is_well, said) = run(&mut site.ferry(&format!("status --node http://{address}"))).await;
    assert!(!is_well && said.contains("operator 0 is running twice"), "{said}");
    until(&health, |it| it.as_ref().is_some_and(|it| it.contains("key_in_use"))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_role_shows_a_deep_reorg_even_after_a_restart() {
    let site = healthy().await;
    let cluster = &site.bridge.cluster;
    let tip = site.bridge.keelchain.tip().await.unwrap().height;
    let seen = async || cluster.get_text(first(SEQUENCER), "/metrics").await.unwrap();
    until(seen, |it| it.contains(&format!("ferry_quay_keelchain_height {tip}\n"))).await;
    crate::operating::site::reorg_past_the_founding(&site.bridge).await;
    let nodes = [SEQUENCER, OPERATOR, RELAY, WATCHER].map(first);
    for node in nodes {
        site.until_raised(node, "deep_reorg").await;
    }
    // An operator's view then starts after the block that Quay buried.
    cluster.kill(&nodes);
    site.bridge.controls.mine(330).await.unwrap();
    cluster.start(&nodes, Disk::Kept).unwrap();
    for node in nodes {
        site.until_raised(node, "deep_reorg").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_index_fails_doctor_and_the_duty_that_needs_it() {
    let site = Site::found(Blueprint::new(4, 2, 0, 500)).await;
    site.start().await;
    let (controls, operator) = (&site.bridge.controls, first(OPERATOR));
    for (no_txindex, no_spender_index) in [(true, false), (false, true)] {
        controls
            .set_quirks(&Quirks { no_txindex, no_spender_index, ..Quirks::default() })
            .await
            .unwrap();
        let failed = failures(&mut doctor(&site.config(operator))).await;
        assert!(failed.iter().any(|check| check == "indexes"), "{failed:?}");
    }
    // The index isn't needed for coins that the mempool spends, as it may all of the operator's by now.
    controls.mine(1).await.unwrap();
    let reason = site.until_raised(operator, "duty_failing").await;
    assert!(
        reason.contains("reading the mempool") && reason.contains("txospenderindex"),
        "{reason}"
    );
    controls.set_quirks(&Quirks::default()).await.unwrap();
    until(async || site.alarms(operator).await, BTreeMap::is_empty).await;
}
