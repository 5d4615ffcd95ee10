//! Deposits and payouts show while they are under way, and what times out can be taken back by a call.

use harness::bridge::OPERATOR;
use serde_json::{Value, json};

use super::firm::{ADDRESS, Firm, Server, key_of, until};
use crate::wallet::user::Town;

/// Stops at the block that pays [`ADDRESS`]. New operators first spend a few on splitting their coins.
async fn mine_until_paid(firm: &Firm) {
    let payee = ADDRESS.parse::<bitcoin::Address<_>>().unwrap().assume_checked().script_pubkey();
    let (bridge, scripts) = (&firm.town.bridge, [payee]);
    until(async || {
        if bridge.keelchain.scan(&scripts).await.unwrap().unspents.is_empty() {
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            bridge.controls.mine(1).await.unwrap();
            return None;
        }
        Some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_and_a_payout_show_from_the_mempool_on_and_the_feed_has_only_what_is_final() {
    let firm = Firm::within(Town::with_lenders(1).await).await;
    let (server, controls) = (Server::start(&firm.user, "").await, &firm.town.bridge.controls);
    let api = &server.api;
    let ann = api.addresses(json!(["ann"])).await[0].take();
    let undone = firm.pay_in_mempool(&ann, 3_000_000).await;
    let seen = api.deposit_when("ann", |_| true).await;
    assert_eq!(json!([seen["id"], seen["state"], seen["depth"]]), json!([undone, "seen", 0]));
    controls.mine(1).await.unwrap();
    api.deposit_when("ann", |deposit| deposit["state"] == "confirming" && deposit["depth"] == 1)
        .await;
    firm.reorg_out(undone).await;
    api.deposit_when("ann", |deposit| deposit["state"] == "dropped").await;
    assert_eq!(api.feed_of(1).await.len(), 1);

    api.pay("a", &json!({ "to": ADDRESS, "amount": 10_000_000 })).await.unwrap();
    let fast = api.post("/v1/addresses", json!({ "references": ["ben"], "fast": true })).await;
    firm.pay_in_mempool(&fast["addresses"][0], 50_000_000).await;
    firm.pay_in_mempool(&ann, 2_000_000).await;
    let is_seen = |deposit: &Value| deposit["state"] == "seen";
    let expected = [api.deposit_when("ann", is_seen).await, api.deposit_when("ben", is_seen).await];
    // Nothing is buried until the advance and the Payout have shown, so neither can be missed.
    controls.mine(1).await.unwrap();
    api.deposit_when("ben", |deposit| deposit["state"] == "credited").await;
    mine_until_paid(&firm).await;
    let mined = api.payout_when("a", |payout| payout["parts"][0]["stage"] == "mined").await;
    assert_eq!((&mined["state"], &mined["overdue"]), (&json!("accepted"), &json!(false)));
    firm.town.bridge.start_mining().await.unwrap();
    let paid = api.payout_when("a", |payout| payout["state"] == "paid").await;
    assert_eq!(paid["parts"][0]["txid"], mined["parts"][0]["txid"]);

    for (deposit, cause) in expected.iter().zip(["mint", "advance"]) {
        let reference = deposit["reference"].as_str().unwrap();
        api.deposit_when(reference, |deposit| deposit["state"] == "credited").await;
        let feed = api.get(&format!("/v1/feed?reference={reference}")).await["entries"].take();
        assert_eq!(
            json!([feed[0]["id"], feed[0]["cause"], feed[1]]),
            json!([deposit["id"], cause, null])
        );
        let error =
            feed[0]["change"].as_i64().unwrap() - deposit["expected_credit"].as_i64().unwrap();
        assert!(error.abs() < 5_000, "the credit was {error} units off");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reclaim_and_refunds_that_are_asked_for_early_are_made_after_a_restart() {
    let firm = Firm::start().await;
    let (cluster, hot) = (&firm.town.bridge.cluster, firm.town.key_for("hot", &firm.user).await);
    let (owner, hot_key) = (key_of(&firm.user), key_of(&hot));
    firm.user
        .run(&format!(
            "policy set --threshold 1 --owner {owner} --hot-key {hot_key} --daily-limit 1"
        ))
        .await;
    cluster.kill(&cluster.nodes_of(OPERATOR));
    let options = format!("--refund-descriptor {}", firm.user.keys().descriptor);
    let mut server = Server::start(&hot, &options).await;
    let api = &server.api;
    let fast = api.post("/v1/addresses", json!({ "references": ["ann"], "fast": true })).await;
    let order = json!({ "key": "a", "amount": 200_000, "expiry_s": super::firm::expiry_in(600), "reference": "ben" });
    let invoice = api.invoice(&order).await;
    firm.pay_on_keelchain(&fast["addresses"][0], 50_000).await;
    firm.pay_on_keelchain(&api.address_of(&invoice).await, 60_000).await;

    for reference in ["ann", "ben"] {
        let deposit = api.deposit_when(reference, |deposit| deposit["state"] == "too_small").await;
        let path = format!("/v1/deposits/{}/refund", deposit["id"].as_str().unwrap());
        let psbt = api.post(&path, json!({ "to": ADDRESS })).await["psbt"].take();
        assert_eq!(api.post(&path, json!({ "psbt": psbt })).await["code"], "invalid");
        let sign = format!("sign-refund {}", firm.write("refund.psbt", psbt.as_str().unwrap()));
        assert!(hot.fail(&sign).await.contains("doesn't have that Refund's key"));
        let kept = api.post(&path, firm.user.run(&sign).await).await;
        assert!(kept["deposit"]["refund_txid"].is_string(), "{kept}");
    }
    api.pay("a", &json!({ "to": ADDRESS, "amount": 10_000_000 })).await.unwrap();
    api.payout_when("a", |payout| payout["overdue"] == true).await;
    assert_eq!(api.get("/v1/payouts?state=accepted&overdue=true").await["payouts"][0]["key"], "a");
    assert_eq!(api.metric("ferry_wallet_overdue_payouts").await, Some(1));
    assert_eq!(api.post("/v1/payouts/a/reclaim", json!({})).await["reclaims"], true);
    server.process.kill().await.unwrap();

    let server = Server::start(&hot, &options).await;
    server.api.payout_when("a", |payout| payout["state"] == "returned").await;
    for reference in ["ann", "ben"] {
        let deposit =
            server.api.deposit_when(reference, |deposit| deposit["state"] == "refunded").await;
        let txid = serde_json::from_value(deposit["refund_txid"].clone()).unwrap();
        let refund =
            firm.town.bridge.keelchain.transaction(txid).await.unwrap().unwrap().transaction;
        let payee =
            bitcoin::Address::from_script(&refund.output[0].script_pubkey, keel_client::NETWORK);
        assert_eq!(payee.unwrap().to_string(), ADDRESS);
    }
    let invoice = server.api.get(&invoice).await;
    assert_eq!([&invoice["state"], &invoice["payments"][0]["state"]], ["new", "refunded"]);
    until(async || (server.api.get("/v1/status").await["problems"] == json!([])).then_some(()))
        .await;
}
