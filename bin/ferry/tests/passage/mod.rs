//! The bridge that release bb0feab3 stored goes on under today's programs, by the steps of
//! docs/operating/upgrading.md.

mod addresses;
mod devnets;
mod keepsakes;
mod late_indexer;
mod lots;
mod old_addresses;
mod payouts;
mod refusals;
mod stakes;
mod town;
mod voted;

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{Router, routing::post};
use futures::future::join_all;
use keel_client::{Controls, MiningPace};
use quay_client::Client;
use quay_state::{QuayHeight, RequestId, bridge::RULES_VERSION};
use serde_json::Value;
use town::Town;

use crate::ceremony::party::field;

const AT_THE_HALT: [&str; 8] = ["s0", "s1", "s2", "o0", "o1", "relay", "lender", "watcher"];
const AWAY: [&str; 2] = ["s3", "o2"];
const USERS: [&str; 4] = ["alice", "bob", "carol", "dave"];

fn history_of(kind: &str) -> String {
    format!("/v1/history/items?kind={kind}&limit=100")
}

fn items(page: &Value) -> &[Value] {
    page["items"].as_array().map_or(&[], Vec::as_slice)
}

fn is_well(health: &Value) -> bool {
    health["ready"] == true && health["alarms"].as_object().is_some_and(|it| it.is_empty())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_stored_bridge_keeps_its_balances_and_history_and_ends_its_open_work() {
    let town = Town::unpack();
    let old = &town.stored["answers"];
    let last = old["/v1/head"]["header"]["height"].as_u64().unwrap();
    let old_node = town.replay_the_halt();
    let reports = join_all(AT_THE_HALT.map(|name| town.upgrade(name, ""))).await;
    old_node.cancel();
    let reports = Vec::from_iter(reports.into_iter().map(Result::unwrap));
    let roots = BTreeSet::from_iter(reports[..7].iter().map(|it| field(it, "New root")));
    assert_eq!(roots.len(), 1, "{reports:?}");

    let webhooks = Arc::new(Mutex::new(String::new()));
    let heard = webhooks.clone();
    let hear = async move |body: String| heard.lock().unwrap().push_str(&body);
    let _shop = town.serve_as("shop", Router::new().route("/", post(hear)));
    let mut nodes = vec![town.start_keelchain()];
    nodes.extend(AT_THE_HALT.map(|name| town.start(name)));
    for name in AT_THE_HALT {
        town.until(name, "/health", |it| it["ready"] == true && it["rules"] == RULES_VERSION).await;
    }
    town.until("relay", "/v1/head", |it| it["header"]["height"].as_u64() > Some(last)).await;
    check_what_was_there(&town).await;

    let refusal = town.upgrade("s0", "").await.unwrap_err();
    assert!(refusal.contains("its node is running"), "{refusal}");

    for name in AWAY {
        assert!(town.upgrade(name, "").await.unwrap_err().contains("give --from"));
        town.upgrade(name, "--from ../s0/data/replica/final-state").await.unwrap();
        nodes.push(town.start(name));
    }
    end_open_work(&town).await;

    // Alice was killed while she made this payment. Her wallet makes it now, once.
    let (alice, bob) = (town.party("alice"), town.party("bob"));
    let payment = format!("wallet send --yes 0.07 {} --memo unfinished", town.account("bob"));
    alice.run(&payment).await;
    bob.run("wallet withdraw 0.1 --yes").await;
    alice.run("wallet deposit 1 --yes").await;
    let transfers = town.get("relay", &history_of("transfer")).await;
    assert_eq!(items(&transfers).iter().filter(|it| it["memo"] == "unfinished").count(), 1);
    town.until("relay", "/health", |_| webhooks.lock().unwrap().contains("unfinished")).await;
    assert!(!webhooks.lock().unwrap().contains("invoice-0017"), "an old webhook came again");
    for name in AT_THE_HALT.iter().chain(&AWAY) {
        town.until(name, "/health", is_well).await;
    }
    check_sequencers_histories(&town).await;
    check_statements(&town).await;
    for name in ["o0", "o1"] {
        assert!(
            !town.party(name).read("log").contains("quay_untrusted"),
            "{name} was in quarantine"
        );
    }

    nodes[1 + AT_THE_HALT.iter().position(|name| *name == "lender").unwrap()].kill().await.unwrap();
    // A node that has only the old genesis and configuration.
    std::fs::remove_dir_all(town.party("lender").folder.join("data")).unwrap();
    nodes.push(town.start("lender"));
    town.until("lender", "/health", |it| is_well(it) && it["height"].as_u64() > Some(last)).await;
}

/// Mines only while no plan is being signed, until 0.3.0's deposit of 130 lots is swept. The stored
/// timelocks let signers take a plan for 18 blocks, which at the usual pace would be only 9 seconds.
async fn sweep_the_large_deposit(town: &Town) {
    let (controls, http) = (Controls::new(town.url("control")), tls::client().build().unwrap());
    let waits =
        |item: &Value| item["value"].as_u64() > Some(10_000_000_000) && item["state"] == "waiting";
    let sweeping = async {
        while items(
            &town.until("relay", &history_of("deposit"), |page| !items(page).is_empty()).await,
        )
        .iter()
        .any(waits)
        {
            let metrics = http.get(town.url("s0") + "/metrics").send().await.unwrap();
            if metrics.text().await.unwrap().lines().any(|line| line == "ferry_plans_signing 0") {
                controls.mine(1).await.unwrap();
            }
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    };
    let swept = tokio::time::timeout(crate::ceremony::party::PATIENCE, sweeping).await;
    swept.expect("the large deposit is swept");
}

async fn end_open_work(town: &Town) {
    let old = &town.stored["answers"];
    sweep_the_large_deposit(town).await;
    Controls::new(town.url("control"))
        .set_pace(MiningPace::Fixed(Duration::from_millis(500)))
        .await
        .unwrap();
    let ends = [("deposit", "minted"), ("withdrawal", "paid"), ("claim", "taken")];
    for (kind, end) in ends {
        let mut before = items(&old[&history_of(kind)]).to_vec();
        before.retain(|item| item["state"] != "unsweepable" && item["state"] != "reclaimed");
        assert!(before.iter().any(|it| it["state"] != end), "no {kind} was open");
        let has_ended = |page: &Value, was: &Value| {
            items(page).iter().any(|it| it["cursor"] == was["cursor"] && it["state"] == end)
        };
        let have_ended = |page: &Value| before.iter().all(|was| has_ended(page, was));
        town.until("relay", &history_of(kind), have_ended).await;
    }
    until_committed(town).await;
}

/// No release stored a Quay commitment, or the lanes that it takes. Both come with nobody's help.
async fn until_committed(town: &Town) {
    let network = town.stored["answers"]["/v1/bridge/parameters"]["network"].clone();
    let quay = Client::new(serde_json::from_value(network).unwrap(), [town.url("relay")]).unwrap();
    let buried =
        async || Some(quay.read(&quay_state::keys::committing(&())).await.ok()?.value?.buried);
    crate::operating::site::until(buried, |height| *height > Some(QuayHeight::GENESIS)).await;
}

/// A statement reaches back over the upgrade, though the old transfers have no proofs.
async fn check_statements(town: &Town) {
    for user in USERS {
        let line = format!("wallet statement --json --account {}", town.account(user));
        let statement: Value = serde_json::from_str(&town.party("bob").run(&line).await).unwrap();
        let account = town.get("relay", &format!("/v1/accounts/{}", town.account(user))).await;
        assert_eq!(statement["closing_balance"], account["balance"], "{user}");
    }
}

/// Each adds up to its balance, though the old index listed no fees.
async fn check_sequencers_histories(town: &Town) {
    let network = &town.stored["answers"]["/v1/bridge/parameters"]["network"];
    let network: quay_state::Network = serde_json::from_value(network.clone()).unwrap();
    let mut carried = 0;
    for id in &network.sequencers {
        let account = network.address_of(*id);
        let path = format!("/v1/history/account/{account}?order=oldest&limit=100");
        let balance = town.get("relay", &format!("/v1/accounts/{account}")).await["balance"].take();
        let sum =
            |page: &Value| items(page).iter().filter_map(|it| it["change"].as_i64()).sum::<i64>();
        town.until("relay", &path, |page| balance == sum(page)).await;
        let page = town.get("relay", &path).await;
        carried += items(&page).iter().filter(|it| it["reason"] == "before_upgrade").count();
    }
    assert!(carried > 0, "no sequencer's old fees are listed");
}

/// Compares with what the old programs answered. No Keelchain block has come since.
async fn check_what_was_there(town: &Town) {
    let old = &town.stored["answers"];
    let public: wallet::Public =
        serde_json::from_str(&town.party("bob").read("network.json")).unwrap();
    let quay = Client::new(public.network.clone(), &public.quay_urls).unwrap();
    let last = old["/v1/head"]["header"]["height"].as_u64().unwrap();
    quay.raise_floor(QuayHeight(last));
    for user in USERS {
        let path = format!("/v1/accounts/{}", town.account(user));
        assert_eq!(town.get("relay", &path).await["balance"], old[&path]["balance"], "{user}");
    }
    for user in ["alice", "bob"] {
        let shown = town.party(user).run("wallet balance --json").await;
        let shown: Value = serde_json::from_str(&shown).unwrap();
        assert_eq!(shown["quay"], old[format!("/v1/accounts/{}", town.account(user))]["balance"]);
    }
    let keys =
        ["cursor", "kind", "request", "outpoint", "id", "from", "to", "amount", "value", "memo"];
    let gist =
        |page: &Value| Vec::from_iter(items(page).iter().map(|it| keys.map(|key| it[key].clone())));
    for kind in ["transfer", "deposit", "withdrawal", "claim"] {
        let now = town.get("relay", &history_of(kind)).await;
        let (mut listed, before) = (gist(&now), gist(&old[&history_of(kind)]));
        // The halting block may have brought deposits, and operators may have begun more claims.
        // Those are listed first.
        if kind == "claim" || kind == "deposit" {
            let is_new = |it: &&Value| it["height"].as_u64().unwrap() > last;
            listed.drain(..items(&now).iter().take_while(is_new).count());
        }
        if kind == "claim" {
            let txids = BTreeSet::from_iter(items(&now).iter().map(|it| it["txid"].as_str()));
            assert_eq!(txids.len(), items(&now).len(), "{now}");
        }
        assert_eq!(listed, before, "{now}");
        assert_eq!(now["gaps"], Value::Array(Vec::new()));
    }
    for transfer in items(&old[&history_of("transfer")]) {
        let id: RequestId = serde_json::from_value(transfer["request"].clone()).unwrap();
        let proven = quay.outcome(id).await.unwrap().expect("an old request is still proven");
        assert!(proven.value.is_accepted());
    }
}
