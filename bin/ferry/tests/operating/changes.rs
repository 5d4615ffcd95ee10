//! `ferry status` and `ferry doctor` go by the members of today, with the files of the founding.

use harness::bridge::{Blueprint, OPERATOR, SEQUENCER, WATCHER};
use harness::cluster::{KEY_FILE, NodeId};
use serde_json::Value;
use tokio::process::Command;

use crate::operating::doctor::doctor;
use crate::operating::site::{FERRY, Site, first, run, run_json, until};

fn operator(site: &Site, node: NodeId, line: &str) -> Command {
    let mut command = Command::new(FERRY);
    command.arg("operator").args(line.split_whitespace()).arg("--config").arg(site.config(node));
    command.kill_on_drop(true);
    command
}

async fn finding(command: &mut Command, check: &str) -> Value {
    let (_, findings) = run_json(command).await;
    let found = findings.as_array().unwrap().iter().find(|it| it["check"] == check);
    found.cloned().unwrap_or_default()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_founder_that_has_left_or_moved_is_not_missed() {
    let site = Site::found(Blueprint::new(4, 3, 0, 500)).await;
    site.start().await;
    site.bridge.start_mining().await.unwrap();
    let (exiting_operator, mover) = (first(OPERATOR), NodeId { role: OPERATOR, index: 1 });
    // The same node by another spelling, which is another address to everyone else.
    let moved = format!("http://{}/", site.bridge.cluster.address(mover));
    assert!(run(&mut operator(&site, mover, &format!("announce {moved}"))).await.0);
    assert!(run(&mut operator(&site, exiting_operator, "leave")).await.0);
    let seat = async || finding(&mut doctor(&site.config(exiting_operator)), "seat").await;
    until(seat, |it| it.to_string().contains("operator 0 is gone")).await;
    site.bridge.cluster.kill(&[exiting_operator]);

    let (_, report) = until(async || run_json(&mut site.ferry("status")).await, |it| it.0).await;
    let urls = report["nodes"].as_array().unwrap().iter().map(|node| node["url"].as_str().unwrap());
    assert_eq!(Vec::from_iter(urls.skip(4)), [&moved, &site.bridge.public.quay_urls[6]]);
    let peers = async || finding(&mut doctor(&site.config(first(SEQUENCER))), "peers").await;
    until(peers, |it| it.to_string().contains("all 6 are ready")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_waits_for_a_seat_is_found_running() {
    let site = Site::found(Blueprint::new(4, 2, 1, 500)).await;
    site.start().await;
    let cluster = &site.bridge.cluster;
    let settings = [
        ("FERRY_OPERATOR_KEY_FILE", cluster.folder_of(first(WATCHER)).join(KEY_FILE)),
        ("FERRY_OPERATOR_DATA_DIR", site.folder.path().join("newcomer")),
        ("FERRY_OPERATOR_API_LISTEN", cluster.new_address().unwrap().to_string().into()),
    ];
    let _newcomer = operator(&site, first(OPERATOR), "").envs(settings.clone()).spawn().unwrap();
    let config = site.config(first(OPERATOR));
    let look = async || run(doctor(&config).envs(settings.clone())).await;
    let (_, text) = until(look, |(is_fit, _)| *is_fit).await;
    for words in ["it is running", "no seat yet", "waits for its seat"] {
        assert!(text.contains(words), "{text}");
    }
}
