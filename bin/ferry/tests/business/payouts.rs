//! Each idempotency key is paid once.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use harness::{bridge::SEQUENCER, cluster::Disk};
use serde_json::{Value, json};

use super::firm::{ADDRESS, FUNDS, Firm, Server, key_of, payee, until};
use crate::wallet::user::Town;

#[tokio::test(flavor = "multi_thread")]
async fn payouts_are_made_once_while_the_service_and_a_sequencer_are_killed() {
    const COUNT: u64 = 600;
    let firm = Firm::start().await;
    let cluster = &firm.town.bridge.cluster;
    let amount = |nth| 20_000 + nth;
    let order = |nth: u64| match nth % 3 {
        0 => json!({ "to": ADDRESS, "amount": amount(nth) }),
        _ => json!({ "to": payee(0), "amount": amount(nth) }),
    };
    let send = async |server: &Server, answers: usize| {
        let pay = async |nth| server.api.pay(&format!("key-{nth}"), &order(nth)).await.unwrap();
        let answers = stream::iter(0..COUNT).map(pay).buffer_unordered(100).take(answers);
        assert!(answers.all(async |it| it["state"].is_string()).await);
    };
    for (round, sequencer) in (1..=3).zip(cluster.nodes_of(SEQUENCER)) {
        let mut server = Server::start(&firm.user, "").await;
        send(&server, 150 * round).await;
        cluster.kill(&[sequencer]);
        server.process.kill().await.unwrap();
        cluster.start(&[sequencer], Disk::Kept).unwrap();
    }
    let (server, twin) = tokio::join!(Server::start(&firm.user, ""), Server::start(&firm.user, ""));
    tokio::join!(send(&server, usize::MAX), send(&twin, usize::MAX));
    let is_over = |it: &Value| {
        it["payouts"] == json!({ "pending": 0, "held": 0, "accepted": 0, "unknown": 0 })
    };
    until(async || Some(server.api.get("/v1/status").await).filter(is_over)).await;

    let transfers = (0..COUNT).filter(|nth| nth % 3 != 0);
    assert_eq!(firm.balance_of(payee(0)).await, transfers.map(amount).sum::<u64>());
    let balance = firm.balance().await;
    let is_whole = |feed: &Vec<Value>| feed.last().unwrap()["balance"] == balance;
    let mut feed = until(async || Some(server.api.feed_of(1).await).filter(is_whole)).await;
    // A withdrawal that a block refuses for want of room costs a fee, and is sent anew.
    feed.retain(|it| it["cause"] != "fee");
    let debit = |it: &Value| {
        let paid = -it["change"].as_i64().unwrap() - it["fee"].as_i64().unwrap();
        (it["payout"].as_str().unwrap().to_owned(), paid as u64)
    };
    let ordered = BTreeSet::from_iter((0..COUNT).map(|nth| (format!("key-{nth}"), amount(nth))));
    assert_eq!((feed.len(), BTreeSet::from_iter(feed[1..].iter().map(debit))), (601, ordered));
    let withdrawal = twin.api.get("/v1/payouts/key-3").await;
    let txid = serde_json::from_value(withdrawal["parts"][0]["txid"].clone()).unwrap();
    let payout = firm.town.bridge.keelchain.transaction(txid).await.unwrap().unwrap().transaction;
    assert!(payout.output.iter().any(|it| it.value.to_sat() == amount(3)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_is_not_allowed_or_not_sound_pays_nothing() {
    let firm = Firm::start().await;
    let server = Server::start(&firm.user, "").await;
    let (api, order) = (&server.api, json!({ "to": payee(0), "amount": 1_000 }));
    let mut other = api.clone();
    other.token = "0".repeat(64);
    assert_eq!(other.pay("a", &order).await.unwrap()["code"], "unauthorized");
    assert_eq!(other.get("/v1/feed").await["code"], "unauthorized");
    assert_eq!(other.get("/openapi.json").await["paths"].as_object().unwrap().len(), 22);
    other.token =
        std::fs::read_to_string(server.about["watch_token_file"].as_str().unwrap()).unwrap();
    assert_eq!(other.pay("a", &order).await.unwrap()["code"], "forbidden");
    assert_eq!(other.feed_of(1).await[0]["memo"], "capital");

    for bad in [
        json!({ "to": payee(0), "amount": 0 }),
        json!({ "to": payee(0), "amount": 0.5 }),
        json!({ "to": payee(0), "amount": u64::MAX }),
        json!({ "to": payee(0), "amount": 1, "fee": 1 }),
        json!({ "to": payee(0), "amount": 1, "memo": "x".repeat(257) }),
        json!({ "to": ADDRESS, "amount": 1 }),
        json!({ "to": ADDRESS, "amount": 20_000, "memo": "x" }),
        json!({ "to": &ADDRESS[1..], "amount": 20_000 }),
    ] {
        assert_eq!(api.pay("a", &bad).await.unwrap()["code"], "invalid", "{bad}");
    }
    assert_eq!(api.post("/v1/payouts", order.clone()).await["code"], "invalid");
    assert_eq!(api.pay("a", &order).await.unwrap()["key"], "a");
    let changed = json!({ "to": payee(0), "amount": 1_001 });
    assert_eq!(api.pay("a", &changed).await.unwrap()["code"], "key_reused");
    let both =
        json!({ "payouts": [{ "key": "b", "order": order }, { "key": "a", "order": changed }] });
    assert_eq!(api.post("/v1/payout-batches", both).await["code"], "key_reused");
    assert_eq!(api.get("/v1/payouts/b").await["code"], "not_found");

    let to = payee(0);
    let expired = quay_state::Invoice::new(to, bitcoin::Amount::ONE_SAT, quay_state::Expiry(1), []);
    let refused = json!({ "to": expired.unwrap(), "amount": 1 });
    api.pay("too late", &refused).await.unwrap();
    let failed = api.payout_when("too late", |it| it["state"] != "pending").await;
    assert_eq!(failed["state"], "failed");
    assert!(failed["reason"].as_str().unwrap().contains("has expired"), "{failed}");
    assert_eq!(api.pay("too late", &refused).await.unwrap(), failed);
    api.payout_when("a", |it| it["state"] == "paid").await;
    assert_eq!(firm.balance_of(payee(0)).await, 1_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payout_waits_out_a_rotation_and_its_requests_expiry() {
    let firm = Firm::start().await;
    let mut old = Server::start(&firm.user, "").await;
    let address = old.api.addresses(json!(["ann"])).await;
    let heir = firm.town.key_for("heir", &firm.user).await;
    assert!(heir.fail("serve --listen 127.0.0.1:0").await.contains("not one of the account's"));
    firm.user.run(&format!("rotate {}", key_of(&heir))).await;

    old.api.pay("a", &json!({ "to": payee(0), "amount": 1_000 })).await.unwrap();
    let first = old.api.payout_when("a", |it| it["request"].is_string()).await;
    let second = old.api.payout_when("a", |it| it["request"] != first["request"]).await;
    assert_eq!(second["state"], "pending");
    let says_why = |it: &Value| it["problems"].to_string().contains("rotated out");
    until(async || Some(old.api.get("/v1/status").await).filter(says_why)).await;
    old.process.kill().await.unwrap();

    let new = Server::start(&heir, "").await;
    let paid = new.api.payout_when("a", |it| it["state"] != "pending").await;
    assert_eq!((&paid["state"], firm.balance_of(payee(0)).await), (&json!("paid"), 1_000));
    assert_ne!(new.api.addresses(json!(["ann"])).await, address, "the old key could refund it");
    firm.pay_on_keelchain(&address[0], 1_000_000).await;
    let feed_of_ann =
        async || new.api.get("/v1/feed?reference=ann").await["entries"].get(0).cloned();
    assert_eq!(until(feed_of_ann).await["cause"], "mint");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_database_is_noticed_and_no_address_goes_to_a_second_customer() {
    let firm = Firm::start().await;
    let first = Server::start(&firm.user, "").await;
    let given = first.api.addresses(json!(["ann", "bob", "ann"])).await;
    assert!(given[0] == given[2] && given[0] != given[1]);
    let order = json!({ "to": payee(0), "amount": 1_000 });
    for key in ["a", "b"] {
        first.api.pay(key, &order).await.unwrap();
        first.api.payout_when(key, |it| it["state"] == "paid").await;
    }

    let empty = format!("--database {}", firm.user.file("empty.sqlite"));
    let second = Server::start(&firm.user, &empty).await;
    let fresh = second.api.addresses(json!(["cat"])).await;
    assert!(!given.as_array().unwrap().contains(&fresh[0]));
    assert_eq!(second.api.get("/v1/payouts/a").await["code"], "key_reused");
    let changed = json!({ "to": payee(0), "amount": 1_001 });
    until(async || second.api.pay("a", &changed).await.filter(|it| it["code"] == "key_reused"))
        .await;
    for (server, key) in [(&second, "a"), (&second, "c"), (&first, "c")] {
        server.api.pay(key, &order).await.unwrap();
        server.api.payout_when(key, |it| it["state"] == "paid").await;
    }
    assert_eq!(firm.balance_of(payee(0)).await, 3_000);
}

/// The one lane can promise three batches of a tenth of a coin.
#[tokio::test(flavor = "multi_thread")]
async fn withdrawals_wait_for_room_and_can_be_cancelled_meanwhile() {
    let town = Town::with(|blueprint| {
        (blueprint.lanes, blueprint.adds_lanes) = (2, false);
        blueprint.settings.batch_max = bitcoin::Amount::ONE_BTC / 10;
    });
    let firm = Firm::within(town.await).await;
    let server = Server::start(&firm.user, "").await;
    let (api, keys) = (&server.api, ["a", "b", "c", "d", "e"]);
    for key in keys {
        api.pay(key, &json!({ "to": ADDRESS, "amount": 10_000_000 })).await.unwrap();
    }
    until(async || (firm.balance().await < FUNDS - 10_000_000).then_some(())).await;
    api.pay("huge", &json!({ "to": ADDRESS, "amount": 30_000_000 })).await.unwrap();
    api.payout_when("huge", |it| it["reason"].to_string().contains("within 2 hours")).await;
    api.post("/v1/payouts/huge/cancel", json!({})).await;
    let huge = api.payout_when("huge", |it| it["state"] != "pending").await;
    assert_eq!([&huge["state"], &huge["reason"]], ["failed", "it was cancelled"]);
    firm.town.bridge.start_mining().await.unwrap();
    for key in keys {
        api.payout_when(key, |it| it["state"] == "paid").await;
    }
    let feed = api.feed_of(1 + keys.len()).await;
    assert!(feed.iter().all(|it| it["payout"] != "huge"));
    assert!((FUNDS - 51_000_000..FUNDS - 50_000_000).contains(&firm.balance().await));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quote_is_what_the_payout_then_costs() {
    let firm = Firm::start().await;
    let server = Server::start(&firm.user, "").await;
    let quote = async |order: &Value| server.api.post("/v1/quotes", order.clone()).await;
    let transfer = json!({ "to": payee(0), "amount": 1_000, "memo": "for a longer request" });
    let withdrawal = json!({ "to": ADDRESS, "amount": 10_000_000 });
    for (key, order) in [("transfer", &transfer), ("withdrawal", &withdrawal)] {
        let (quoted, before) = (quote(order).await, firm.balance().await);
        assert_eq!(quoted["would_be_held"], false);
        assert_eq!(quoted["expected_blocks"].is_u64(), key == "withdrawal", "{quoted}");
        server.api.pay(key, order).await.unwrap();
        server.api.payout_when(key, |payout| payout["state"] != "pending").await;
        let cost = before - firm.balance().await - order["amount"].as_u64().unwrap();
        let [fee, most] = ["fee", "fee_at_most"].map(|name| quoted[name].as_u64().unwrap());
        assert!(cost <= most && cost.abs_diff(fee) <= most - fee, "{cost} for {quoted}");
    }
    assert_eq!(quote(&json!({ "to": payee(0), "amount": FUNDS })).await["would_be_held"], true);

    let bridge = wallet::Bridge::new(firm.town.bridge.public.clone()).unwrap();
    let founders = bridge.roster(tx_graph::RosterId(0)).await.unwrap();
    let lot = founders.context().unwrap().covenant().lot();
    let vault = bitcoin::Address::from_script(lot.script_pubkey(), keel_client::NETWORK).unwrap();
    let refusal = quote(&json!({ "to": vault, "amount": 10_000_000 })).await;
    assert_eq!(refusal["code"], "invalid", "{refusal}");
}
