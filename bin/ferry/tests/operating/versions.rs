//! Files and nodes of another release: each is refused with both versions, and nothing is changed.

use std::path::Path;

use axum::{Json, Router, http::StatusCode, routing::get};
use harness::bridge::{Blueprint, GENESIS_FILE, OPERATOR, PUBLIC_FILE, SEQUENCER, WATCHER};
use harness::cluster::DATA_FOLDER;
use params::formats::WIRE_HEADER;
use serde_json::json;
use tokio::process::Command;

use crate::operating::doctor::doctor;
use crate::operating::site::{FERRY, Site, first, run};

const NEWER: &str = "is of version 2, and this release has version 1: install a newer release";
const NEWER_THAN_3: &str =
    "is of version 4, and this release has version 3: install a newer release";

async fn assert_refused(command: &mut Command, words: &str) {
    let (is_success, text) = run(command).await;
    assert!(!is_success && text.contains(words) && !text.contains("damaged"), "{text}");
}

fn start(site: &Site, role: &'static str) -> Command {
    let mut command = Command::new(FERRY);
    command.args([role, "--config"]).arg(site.config(first(role)));
    command
}

fn names_in(folder: &Path) -> Vec<String> {
    let entries = std::fs::read_dir(folder).unwrap();
    entries.map(|it| it.unwrap().file_name().into_string().unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_of_another_version_is_neither_read_nor_replaced() {
    let site = Site::found(Blueprint::new(4, 2, 1, 500)).await;
    let stores = [
        (SEQUENCER, "engine.v2", NEWER),
        (SEQUENCER, "replica/blocks.v4.redb", NEWER_THAN_3),
        (OPERATOR, "checkpoint.v4.redb", NEWER_THAN_3),
        (OPERATOR, "watcher/mirror.v2.redb", NEWER),
        (OPERATOR, "logbook.v0.redb", "is of version 0, and this release has version 1: keep it"),
        (WATCHER, "mirror.v2.redb", NEWER),
    ];
    for (role, store, words) in stores {
        let data = site.bridge.cluster.folder_of(first(role)).join(DATA_FOLDER);
        let file = data.join(store);
        let (folder, name) = (file.parent().unwrap(), store.rsplit('/').next().unwrap());
        std::fs::create_dir_all(folder).unwrap();
        std::fs::write(&file, "what no release of today can read").unwrap();
        assert_refused(&mut start(&site, role), words).await;
        assert_refused(&mut doctor(&site.config(first(role))), words).await;
        let mut alike = names_in(folder);
        alike.retain(|other| other.split('.').next() == name.split('.').next());
        assert_eq!(alike, [name]);
        assert_eq!(std::fs::read(&file).unwrap(), b"what no release of today can read");
        std::fs::remove_dir_all(data).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_genesis_wallet_or_network_file_of_another_version_is_not_called_damaged() {
    let site = Site::found(Blueprint::new(4, 2, 1, 500)).await;
    let write = |name, text: &str| std::fs::write(site.folder.path().join(name), text).unwrap();
    write(GENESIS_FILE, "ferrybridge genesis\n\x04anything");
    assert_refused(&mut start(&site, SEQUENCER), &format!("the genesis {NEWER_THAN_3}")).await;
    let newer = r#"{ "anything": [], "version": 2 }"#;
    write("wallet", &newer.replace('2', "3"));
    let mut balance = site.ferry("wallet balance --wallet wallet");
    assert_refused(
        &mut balance,
        "the wallet file is of version 3, and this release has version 2: install a newer",
    )
    .await;
    write(PUBLIC_FILE, newer);
    for mut command in [site.ferry("status"), start(&site, WATCHER)] {
        assert_refused(&mut command, &format!("the network file {NEWER}")).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_of_another_wire_version_are_named_by_the_wallet_status_and_doctor() {
    let site = Site::found(Blueprint::new(4, 2, 1, 500)).await;
    let cluster = &site.bridge.cluster;
    let health = json!({
        "role": "sequencer", "ready": true, "waiting_for": [], "alarms": {}, "wire_version": 2,
    });
    let newer = Router::new()
        .route("/health", get(async move || Json(health)))
        .fallback(async || (StatusCode::NOT_ACCEPTABLE, [(WIRE_HEADER, "2")]));
    for id in cluster.nodes_of(SEQUENCER) {
        let listener = node_runtime::listen(cluster.address(id)).unwrap();
        tokio::spawn(node_runtime::serve(listener, newer.clone(), node_runtime::Shutdown::new()));
    }
    assert!(run(&mut site.ferry("wallet new --no-passphrase --wallet wallet")).await.0);
    let commands = [
        site.ferry("wallet withdraw 1 --yes --wallet wallet"),
        site.ferry("status"),
        doctor(&site.config(first(WATCHER))),
    ];
    for mut command in commands {
        assert_refused(&mut command, &format!("the node's wire format {NEWER}")).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_route_tells_a_caller_of_another_version_its_own() {
    let site = Site::found(Blueprint::new(4, 2, 0, 500)).await;
    site.bridge.start_nodes().await.unwrap();
    let url = site.bridge.cluster.url(first(OPERATOR));
    for route in ["binary/read", "cosign", "vetoes", "head"] {
        let answer = reqwest::Client::new().post(format!("{url}/v2/{route}")).send().await.unwrap();
        assert_eq!(answer.status(), StatusCode::NOT_ACCEPTABLE);
        assert_eq!(answer.headers()[WIRE_HEADER], "1");
        assert_eq!(answer.headers()["access-control-expose-headers"], "*");
        let text = answer.text().await.unwrap();
        assert!(text.contains("wire version 2, and this node has version 1"), "{text}");
    }
}
