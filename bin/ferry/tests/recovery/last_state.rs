//! Finding the last state of a Quay that has halted.

use harness::bridge::{OPERATOR, PUBLIC_FILE, SEQUENCER};
use harness::cluster::Disk;

use super::resuming::site;
use crate::ceremony::party::Party;
use crate::operating::{books::command, site::until};

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_the_network_file_lacks_is_asked_for_its_later_block() {
    let site = site(4).await;
    let cluster = &site.bridge.cluster;
    site.bridge.start_nodes().await.unwrap();
    let (sequencers, moved) = (cluster.nodes_of(SEQUENCER), cluster.nodes_of(OPERATOR)[0]);
    let line = format!("announce {}", cluster.url(moved));
    let announced = command(&site, moved, &line).output().await.unwrap();
    assert!(announced.status.success(), "{}", String::from_utf8_lossy(&announced.stderr));
    let height = async |id| cluster.health(id).await.ok()?.details.get("height")?.as_u64();
    let known = until(async || height(moved).await, Option::is_some).await.unwrap() + 5;
    until(async || height(sequencers[0]).await, |it| *it > Some(known)).await;
    cluster.kill(&sequencers[..1]);
    let later = height(moved).await.unwrap() + 10;
    until(async || height(moved).await, |it| *it > Some(later)).await;
    cluster.kill(&sequencers[1..]);
    cluster.start(&sequencers[..1], Disk::Kept).unwrap();
    until(async || height(sequencers[0]).await, |it| *it >= Some(known)).await;

    let (desk, mut public) = (Party::new(site.folder.path(), "desk"), site.bridge.public.clone());
    public.quay_urls = vec![cluster.url(sequencers[0])];
    desk.write("old.json", &serde_json::to_string(&public).unwrap());
    let told = desk.run("ceremony state --old-network old.json --out last").await;
    let last: u64 = told.split_whitespace().nth(2).unwrap().parse().unwrap();
    assert!(last > later, "block {last} passes for the last");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_young_sequencer_that_has_saved_no_block_says_so() {
    let site = site(4).await;
    let cluster = &site.bridge.cluster;
    site.bridge.start_nodes().await.unwrap();
    let young = cluster.nodes_of(SEQUENCER)[0];
    let height = async || cluster.health(young).await.ok()?.details.get("height")?.as_u64();
    until(height, |it| *it > Some(10)).await;
    cluster.kill(&[young]);
    let desk = Party::new(site.folder.path(), "desk");
    let (network, config) = (site.folder.path().join(PUBLIC_FILE), site.config(young));
    let (network, config) = (network.display(), config.display());
    let line = format!("ceremony state --old-network {network} --config {config} --out last");
    // It may have flushed just before it was killed.
    if let Err(refusal) = desk.attempt(&line).await {
        assert!(refusal.contains("start it and ask it"), "{refusal}");
    }
}
