//! An indexer that was down when the vote halted Quay. Only 0.3.0 can index the blocks that it missed,
//! so these tests make the calls that its program makes.

use futures::future::try_join_all;
use quay_client::wire::{Follow, Handovers, Read};
use quay_proof::{CertifiedHeader, ProvenRead, Run, Succession};
use quay_state::{QuayHeight, codec};
use serde::{Serialize, de::DeserializeOwned};

use super::{AT_THE_HALT, town::Town};

const FROM_S0: &str = "--from ../s0/data/replica/final-state";

/// The frames of a node's answer to one of 0.3.0's calls, up to the one that `is_last`.
async fn frames<F: DeserializeOwned>(
    url: String,
    call: &impl Serialize,
    is_last: impl Fn(&F) -> bool,
) -> Vec<F> {
    let sent = tls::client().build().unwrap().post(url).body(codec::encode(call)).send().await;
    let (mut answer, mut bytes, mut frames) = (sent.unwrap(), Vec::new(), Vec::new());
    assert!(answer.status().is_success(), "{answer:?}");
    while !frames.last().is_some_and(&is_last) {
        let end = bytes.first_chunk().map(|length| 4 + u32::from_be_bytes(*length) as usize);
        match end.filter(|end| *end <= bytes.len()) {
            Some(end) => frames.push(codec::decode(&bytes.drain(..end).as_slice()[4..]).unwrap()),
            None => bytes.extend(answer.chunk().await.unwrap().unwrap()),
        }
    }
    frames
}

#[tokio::test(flavor = "multi_thread")]
async fn each_converted_node_serves_every_block_of_rules_4_after_quay_has_gone_on() {
    let town = Town::stored_by("2212981f");
    try_join_all(AT_THE_HALT.map(|name| town.upgrade(name, ""))).await.unwrap();
    let _nodes = (town.start_keelchain(), AT_THE_HALT.map(|name| town.start(name)));
    let last = QuayHeight(town.stored["health"]["s0"]["height"].as_u64().unwrap());
    let network = town.stored["answers"]["/v1/bridge/parameters"]["network"].clone();
    let committees = Succession::new(serde_json::from_value(network).unwrap());
    for name in ["s0", "o0", "relay"] {
        let has_gone_on = |health: &serde_json::Value| health["height"].as_u64() > Some(last.0);
        town.until(name, "/health", |health| health["ready"] == true && has_gone_on(health)).await;
        let url = |call| format!("{}/v1/rules-4/v1/binary/{call}", town.url(name));
        let read = Read { min_height: QuayHeight::GENESIS, keys: Vec::new() };
        let head = frames::<ProvenRead>(url("read"), &read, |_| true).await.remove(0).head;
        assert!(head.header.height == last && head.verify(&committees).is_ok());
        let handovers =
            frames::<Vec<CertifiedHeader>>(url("handovers"), &Handovers { from: 0 }, |_| true)
                .await;
        assert_eq!(handovers, [[]]);

        let is_last = |run: &Run| run.blocks.last().unwrap().header == head.header;
        let runs = frames(url("follow-rules-4"), &Follow { after: QuayHeight(7) }, is_last).await;
        runs.iter().for_each(|run| run.verify_links().unwrap().verify(&committees).unwrap());
        let blocks = runs.iter().flat_map(|run| &run.blocks);
        assert!(blocks.clone().all(|block| block.is_intact()));
        assert!(blocks.map(|block| block.header.height.0).eq(8..=last.0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn it_is_converted_with_a_gap_only_if_its_owner_accepts_that() {
    let town = Town::stored_by("2212981f");
    town.upgrade("s0", "").await.unwrap();
    for flags in ["", FROM_S0] {
        let refusal = town.upgrade("relay2", flags).await.unwrap_err();
        assert!(refusal.contains("only the earlier release can index"), "{refusal}");
    }
    let report = town.upgrade("relay2", &format!("{FROM_S0} --accept-gap")).await.unwrap();
    assert!(report.contains("It missed blocks"), "{report}");
}
