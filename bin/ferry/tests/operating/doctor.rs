//! Each check passes on a healthy node, and fails when its one thing is spoiled.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use axum::{Json, Router, http::header};
use bitcoin::Amount;
use harness::bridge::{Blueprint, GENESIS_FILE, OPERATOR, SEQUENCER, WATCHER};
use harness::cluster::{Disk, KEY_FILE};
use harness::quay::RELAY;
use keel_client::Controls;
use quay_state::{Genesis, Rules};
use serde_json::Value;
use tokio::process::Command;

use crate::operating::site::{FERRY, Site, first, run_json, until};

pub fn doctor(config: &Path) -> Command {
    let mut command = Command::new(FERRY);
    command.arg("doctor").arg("--config").arg(config);
    command
}

/// The checks that failed, each of which must say what to do.
pub async fn failures(command: &mut Command) -> Vec<String> {
    let (is_fit, findings) = run_json(command).await;
    let failed = findings.as_array().unwrap().iter().filter(|it| it["verdict"] == "fail");
    let name = |finding: &Value| {
        assert!(finding["remedy"].is_string(), "{finding}");
        finding["check"].as_str().unwrap().to_owned()
    };
    let failed = Vec::from_iter(failed.map(name));
    assert_eq!(is_fit, failed.is_empty());
    failed
}

/// The checks that fail once one key of the node's configuration is changed.
async fn spoiled(site: &Site, role: &'static str, key: &str, value: impl ToString) -> Vec<String> {
    let variable = format!("FERRY_{role}_{key}").to_uppercase();
    failures(doctor(&site.config(first(role))).env(variable, value.to_string())).await
}

pub async fn healthy() -> Site {
    let site = Site::found(Blueprint::new(4, 2, 1, 500)).await;
    site.start().await;
    site.bridge.controls.mine(8).await.unwrap();
    for role in [SEQUENCER, OPERATOR, RELAY, WATCHER] {
        until(async || failures(&mut doctor(&site.config(first(role)))).await, Vec::is_empty).await;
    }
    site
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_file_key_or_machine_fails_its_own_check() {
    let site = healthy().await;
    let cluster = &site.bridge.cluster;
    assert_eq!(failures(&mut site.ferry("doctor --listen 127.0.0.1:0")).await, [""; 0]);
    assert_eq!(spoiled(&site, RELAY, "treads", 2).await, ["configuration"]);
    assert_eq!(spoiled(&site, RELAY, "genesis_file", "nowhere").await, ["configuration"]);
    assert_eq!(spoiled(&site, WATCHER, "key_file", "nowhere").await, ["key"]);

    let key_of = |role| cluster.folder_of(first(role)).join(KEY_FILE);
    assert_eq!(spoiled(&site, OPERATOR, "key_file", key_of(WATCHER).display()).await, ["seat"]);
    assert_eq!(spoiled(&site, SEQUENCER, "key_file", key_of(OPERATOR).display()).await, ["seat"]);
    std::fs::set_permissions(key_of(WATCHER), PermissionsExt::from_mode(0o644)).unwrap();
    assert_eq!(failures(&mut doctor(&site.config(first(WATCHER)))).await, ["key_privacy"]);

    assert_eq!(
        spoiled(&site, RELAY, "api_listen", cluster.address(first(WATCHER))).await,
        ["ports"]
    );
    for full_or_no_folder in ["/proc", "config.toml"] {
        assert_eq!(spoiled(&site, RELAY, "data_dir", full_or_no_folder).await, ["disk"]);
    }
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"ulimit -n 1024 && exec "$@""#, "sh", FERRY, "doctor", "--config"]);
    assert_eq!(failures(limited.arg(site.config(first(RELAY)))).await, ["open_files"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_peers_clocks_and_chains_fail_their_own_checks() {
    let site = healthy().await;
    let (bridge, cluster) = (&site.bridge, &site.bridge.cluster);
    assert_eq!(spoiled(&site, RELAY, "upstream", r#"["http://127.0.0.1:9"]"#).await, ["peers"]);
    let state =
        follower::read_genesis(&site.folder.path().join(GENESIS_FILE)).unwrap().state().unwrap();
    let other = Genesis::new(Rules { turn_ms: 77, ..state.rules().clone() }, &state);
    let other_file = site.folder.path().join("other-genesis");
    std::fs::write(&other_file, other.to_file()).unwrap();
    assert_eq!(
        spoiled(&site, RELAY, "genesis_file", other_file.display()).await,
        ["index", "peers"]
    );

    // It says that it is of this network and that it is 2001, and proves nothing.
    let body = serde_json::json!({
        "role": "sequencer", "ready": true, "waiting_for": [], "alarms": {},
        "network": bridge.public.network,
    });
    let answer = async move || ([(header::DATE, "Mon, 01 Jan 2001 00:00:00 GMT")], Json(body));
    let address = cluster.new_address().unwrap();
    let impostor = Router::new().fallback(answer);
    tokio::spawn(node_runtime::serve(
        node_runtime::listen(address).unwrap(),
        impostor,
        node_runtime::Shutdown::new(),
    ));
    let mut misled = doctor(&site.config(first(SEQUENCER)));
    misled.env("FERRY_SEQUENCER_BRIDGE__SEQUENCER_URLS", format!(r#"["http://{address}"]"#));
    misled.env("FERRY_SEQUENCER_BRIDGE__OPERATOR_URLS", "[]");
    assert_eq!(failures(&mut misled).await, ["clock", "quay"]);

    let with_chain = async |url: &str| spoiled(&site, WATCHER, "keelchain_url", url).await;
    assert_eq!(with_chain("http://127.0.0.1:9").await, ["keelchain"]);
    let rival = keelchain::Node::start(keelchain::Config::for_tests()).unwrap();
    assert_eq!(with_chain(&rival.rpc_url()).await, ["keelchain"], "it is behind");
    let height = bridge.keelchain.tip().await.unwrap().height;
    Controls::new(rival.control_url()).mine(height).await.unwrap();
    assert_eq!(with_chain(&rival.rpc_url()).await, ["keelchain"], "it is another chain");

    crate::operating::site::reorg_past_the_founding(bridge).await;
    let look = async || failures(&mut doctor(&site.config(first(SEQUENCER)))).await;
    until(look, |failed| failed == &["keelchain", "health"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_short_of_bond_coins_and_seeds_is_told_so() {
    let mut blueprint = Blueprint::new(4, 2, 0, 500);
    (blueprint.bond, blueprint.operator_coins) = (Amount::ZERO, Amount::ZERO);
    blueprint.settings.stake_stock_min = 100_000;
    let site = Site::found(blueprint).await;
    site.start().await;
    let look = async || failures(&mut doctor(&site.config(first(OPERATOR)))).await;
    until(look, |failed| failed == &["bond", "coins", "seeds"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_lists_too_few_operators_to_start_is_told_so() {
    let site = Site::found(Blueprint::new(4, 2, 0, 500)).await;
    assert_eq!(spoiled(&site, OPERATOR, "operators", "[]").await, ["configuration"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_whose_sequencers_are_out_of_order_is_told_so() {
    let site = healthy().await;
    let (cluster, operator) = (&site.bridge.cluster, first(OPERATOR));
    let mut urls = cluster.routed_urls(operator, &cluster.nodes_of(SEQUENCER)).unwrap();
    let short = Value::from(&urls[..3]);
    assert_eq!(spoiled(&site, OPERATOR, "sequencers", short).await, ["order"]);
    urls.swap(1, 2);
    assert_eq!(spoiled(&site, OPERATOR, "sequencers", Value::from(&*urls)).await, ["order"]);

    cluster.kill(&[operator]);
    let file = site.config(operator);
    let [one, other] = [1, 2].map(|place| format!("{:?}", urls[place]));
    let config = std::fs::read_to_string(&file).unwrap();
    let parts = Vec::from_iter(config.split(&one).map(|part| part.replace(&other, &one)));
    std::fs::write(&file, parts.join(&other)).unwrap();
    cluster.start(&[operator], Disk::Kept).unwrap();
    let look = async || run_json(&mut doctor(&file)).await.1.to_string();
    until(look, |it| it.contains("sequencers_misplaced") && it.contains("places [1, 2]")).await;
}
