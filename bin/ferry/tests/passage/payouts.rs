//! The wallet services' databases that release b1c5baa3 wrote.

use std::time::Duration;

use futures::future::try_join_all;
use serde_json::{Value, json};

use super::{AT_THE_HALT, town::Town};
use crate::wallet::user::PATIENCE;

#[tokio::test(flavor = "multi_thread")]
async fn of_all_stored_orders_that_are_sent_again_only_the_one_that_never_landed_is_paid() {
    let town = Town::stored_by("b1c5baa3");
    try_join_all(AT_THE_HALT.map(|name| town.upgrade(name, ""))).await.unwrap();
    let _nodes = (town.start_keelchain(), AT_THE_HALT.map(|name| town.start(name)));
    for name in AT_THE_HALT {
        town.until(name, "/health", |it| it["ready"] == true).await;
    }
    let stored = &town.stored["payouts"];
    let owed = &stored["exchange"]["never-landed"]["order"];
    let payee = format!("/v1/accounts/{}", owed["to"].as_str().unwrap());
    let before = town.get("relay", &payee).await["balance"].as_u64().unwrap();
    let mut newest = 0;
    for (name, wallet) in [("exchange", "hot.json"), ("till", "wallet.json")] {
        let settled = settle(&town, name, wallet, &stored[name]);
        for payout in tokio::time::timeout(PATIENCE, settled).await.unwrap() {
            let is_made = payout["state"] == "paid" || payout["state"] == "accepted";
            assert_eq!(is_made, payout["key"] != "over-the-limit", "{payout}");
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
    let (party, http) = (town.party(name), tls::client().build().unwrap());
    let serve =
        format!("wallet --wallet {wallet} serve --json --listen 127.0.0.1:0 --token-file token");
    let _service = party.start(&serve);
    let orders = stored.as_object().unwrap().iter();
    let orders =
        Vec::from_iter(orders.map(|(key, it)| json!({ "key": key, "order": it["order"] })));
    loop {
        tokio::time::sleep(Duration::from_millis(100)).await;
        let about = party.read("log").lines().find_map(|it| serde_json::from_str::<Value>(it).ok());
        let Some(about) = about else { continue };
        let url = about["url"].as_str().unwrap_or_else(|| panic!("{about}"));
        let call =
            http.post(format!("{url}/v1/payout-batches")).bearer_auth(party.read("token").trim());
        let answer = call.json(&json!({ "payouts": orders })).send().await.unwrap();
        let answer: Value = answer.json().await.unwrap();
        let payouts = answer["payouts"].as_array().unwrap_or_else(|| panic!("{answer}"));
        if payouts.iter().all(|it| it["state"] != "pending") {
            return payouts.clone();
        }
    }
}
