//! What the users of the bridge that 2212981f stored still hold: addresses, payment keys and documents.

use std::time::Duration;

use bitcoin::{Address, Amount, TxOut};
use futures::future::try_join_all;
use keel_client::{Controls, MiningPace};
use serde_json::Value;
use tokio::process::Child;

use super::{AT_THE_HALT, history_of, items, town::Town};

async fn upgraded() -> (Town, Vec<Child>) {
    let town = Town::stored_by("2212981f");
    try_join_all(AT_THE_HALT.map(|name| town.upgrade(name, ""))).await.unwrap();
    let mut nodes = vec![town.start_keelchain()];
    nodes.extend(AT_THE_HALT.map(|name| town.start(name)));
    for name in AT_THE_HALT {
        town.until(name, "/health", |health| health["ready"] == true).await;
    }
    (town, nodes)
}

#[tokio::test(flavor = "multi_thread")]
async fn every_address_that_was_given_out_still_mints_and_so_do_the_halting_blocks_deposits() {
    const PAID: u64 = 12_345_678;
    let (town, mut nodes) = upgraded().await;
    for name in super::AWAY {
        town.upgrade(name, "--from ../s0/data/replica/final-state").await.unwrap();
        nodes.push(town.start(name));
    }
    let keys: Value = serde_json::from_str(&town.party("carol").read("keys.json")).unwrap();
    let given = town.stored["deposit_addresses"].as_object().unwrap().values();
    let given =
        Vec::from_iter(given.chain([&keys["deposit_address"], &keys["fast_deposit_address"]]));
    let output = |address: &&Value| TxOut {
        value: Amount::from_sat(PAID),
        script_pubkey: address
            .as_str()
            .unwrap()
            .parse::<Address<_>>()
            .unwrap()
            .assume_checked()
            .into(),
    };
    let controls = Controls::new(town.url("control"));
    controls.fund(&Vec::from_iter(given.iter().map(output))).await.unwrap();
    super::sweep_the_large_deposit(&town).await;
    controls.set_pace(MiningPace::Fixed(Duration::from_millis(500))).await.unwrap();

    let have_ended = |page: &Value| {
        let is_paid = |address: &&Value| {
            items(page).iter().any(|item| item["address"] == **address && item["value"] == PAID)
        };
        let end = |item: &Value| match item["value"].as_u64() < Some(100_000) {
            true => "unsweepable",
            false => "minted",
        };
        given.iter().all(is_paid) && items(page).iter().all(|item| item["state"] == end(item))
    };
    let page = town.until("relay", &history_of("deposit"), have_ended).await;
    let before = items(&town.stored["answers"][history_of("deposit")]).len();
    assert_eq!(items(&page).len(), before + 3 + given.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn saved_documents_verify_and_a_keyed_keelchain_payment_is_not_made_again() {
    let (town, _nodes) = upgraded().await;
    for (party, file) in [("bob", "statement"), ("bob", "reserves"), ("exchange", "statement")] {
        town.party(party).run(&format!("wallet verify {file}.json")).await;
    }
    // Keelchain lost this one with its mempool, so its id is neither paid nor free.
    let unmined = &town.stored["keelchain_payments"]["unmined"];
    let refusal = town.party("alice").fail(unmined["line"].as_str().unwrap()).await;
    assert!(refusal.contains(unmined["answer"]["txid"].as_str().unwrap()), "{refusal}");

    let buried = &town.stored["keelchain_payments"]["buried"];
    let again = town.party("alice").run(buried["line"].as_str().unwrap()).await;
    assert_eq!(serde_json::from_str::<Value>(&again).unwrap()["txid"], buried["answer"]["txid"]);
}
