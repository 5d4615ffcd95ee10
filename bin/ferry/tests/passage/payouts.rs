//! The wallet services' databases that releases wrote.

use std::time::Duration;

use futures::future::try_join_all;
use serde_json::{Value, json};
use tokio::process::Child;

use super::{AT_THE_HALT, town::Town};
use crate::{ceremony::party::Party, wallet::user::PATIENCE};

const POLL: Duration = Duration::from_millis(100);

#[tokio::test(flavor = "multi_thread")]
async fn of_all_stored_orders_that_are_sent_again_only_the_one_that_never_landed_is_paid() {
    send_all_orders_again("b1c5baa3").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_same_holds_for_stored_orders_that_have_keys() {
    send_all_orders_again("2212981f").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_customers_keep_their_addresses_only_if_their_descriptor_is_named() {
    let (town, _nodes) = resumed("2212981f").await;
    let (party, names) = (town.party("exchange"), ["ann", "ben", "cy"]);
    let ask = async |options: &str| {
        let service = Service::start(&party, &format!("--wallet hot.json {options}")).await;
        service.post("/v1/addresses", json!({ "references": names })).await
    };
    // A hot key that has been replaced made the descriptor, which its database doesn't record.
    assert_eq!(ask("").await["code"], "invalid");
    let described = party.run("wallet --wallet replaced.json descriptors --json").await;
    let descriptor = serde_json::from_str::<Value>(&described).unwrap()["keelchain"].take();
    let given = json!(names.map(|name| &town.stored["deposit_addresses"][name]));
    for database in ["", "--database empty.sqlite"] {
        let options = format!("--refund-descriptor {} {database}", descriptor.as_str().unwrap());
        assert_eq!(ask(&options).await["addresses"], given);
    }
}

async fn resumed(release: &str) -> (Town, Vec<Child>) {
    let town = Town::stored_by(release);
    try_join_all(AT_THE_HALT.map(|name| town.upgrade(name, ""))).await.unwrap();
    let mut nodes = vec![town.start_keelchain()];
    nodes.extend(AT_THE_HALT.map(|name| town.start(name)));
    for name in AT_THE_HALT {
        town.until(name, "/health", |it| it["ready"] == true).await;
    }
    (town, nodes)
}

async fn send_all_orders_again(release: &str) {
    let (town, _nodes) = resumed(release).await;
    let stored = &town.stored["payouts"];
    let owed = &stored["exchange"]["never-landed"]["order"];
    let payee = format!("/v1/accounts/{}", owed["to"].as_str().unwrap());
    let before = town.get("relay", &payee).await["balance"].as_u64().unwrap();
    let mut newest = 0;
    for (name, wallet) in [("exchange", "hot.json"), ("till", "wallet.json")] {
        let settled = settle(&town, name, wallet, &stored[name]);
        for payout in tokio::time::timeout(PATIENCE, settled).await.unwrap() {
            let ends: &[_] = match payout["key"].as_str().unwrap() {
                "over-the-limit" => &["failed"],
                "returned" => &["returned"],
                _ => &["paid", "accepted"],
            };
            assert!(ends.iter().any(|end| payout["state"] == *end), "{payout}");
            newest = newest.max(payout["height"].as_u64().unwrap_or(0));
        }
    }
    town.until("relay", "/health", |it| it["height"].as_u64() >= Some(newest)).await;
    assert_eq!(
        town.get("relay", &payee).await["balance"],
        before + owed["amount"].as_u64().unwrap()
    );
}

/// Serves a party's database, and sends it the `stored` orders until none is pending.
async fn settle(town: &Town, name: &str, wallet: &str, stored: &Value) -> Vec<Value> {
    let service = Service::start(&town.party(name), &format!("--wallet {wallet}")).await;
    let orders = stored.as_object().unwrap().iter();
    let orders =
        Vec::from_iter(orders.map(|(key, it)| json!({ "key": key, "order": it["order"] })));
    loop {
        let answer = service.post("/v1/payout-batches", json!({ "payouts": orders })).await;
        let payouts = answer["payouts"].as_array().unwrap_or_else(|| panic!("{answer}"));
        if payouts.iter().all(|it| it["state"] != "pending") {
            return payouts.clone();
        }
        tokio::time::sleep(POLL).await;
    }
}

/// A party's `ferry wallet serve`, which runs until this is dropped.
struct Service {
    _process: Child,
    url: String,
    token: String,
}

impl Service {
    async fn start(party: &Party, options: &str) -> Self {
        party.write("log", "");
        let serve = "wallet serve --json --listen 127.0.0.1:0 --token-file token";
        let process = party.start(&format!("{serve} {options}"));
        let printed = async {
            loop {
                tokio::time::sleep(POLL).await;
                let log = party.read("log");
                if let Some(about) = log.lines().find_map(|line| serde_json::from_str(line).ok()) {
                    return about;
                }
            }
        };
        let about: Value = tokio::time::timeout(PATIENCE, printed).await.unwrap();
        let url = about["url"].as_str().unwrap_or_else(|| panic!("{about}")).to_owned();
        Self { _process: process, url, token: party.read("token").trim().to_owned() }
    }

    async fn post(&self, path: &str, body: Value) -> Value {
        let call = tls::client().build().unwrap().post(format!("{}{path}", self.url));
        call.bearer_auth(&self.token).json(&body).send().await.unwrap().json().await.unwrap()
    }
}
