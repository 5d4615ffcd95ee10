//! Old copies of a database or a wallet pay nothing twice, and take back no final answer.

use std::fs::copy;

use quay_client::wire::{Call, Submit};
use serde_json::{Value, json};

use super::firm::{ADDRESS, FUNDS, Firm, Server, payee, until};
use super::liar::gate;

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_pending_payouts_learns_which_were_paid_and_which_cancelled() {
    let firm = Firm::start().await;
    let honest = &firm.town.bridge.public.quay_urls;
    firm.edit_network_file(|it| {
        it.quay_urls = honest.iter().map(|url| gate(url.clone(), |it| it == Submit::PATH)).collect()
    });
    let server = Server::start(&firm.user, "").await;
    let keys = [("paid", 1_000), ("failed", FUNDS)];
    for (key, amount) in keys {
        server.api.pay(key, &json!({ "to": payee(0), "amount": amount })).await.unwrap();
    }
    // Only the file is copied, and not SQLite's log.
    let backup = firm.user.file("backup.sqlite");
    copy(server.stop().await, &backup).unwrap();
    firm.edit_network_file(|it| it.quay_urls.clone_from(honest));

    let server = Server::start(&firm.user, "").await;
    server.api.post("/v1/payouts/failed/cancel", json!({})).await;
    for (key, _) in keys {
        server.api.payout_when(key, |it| it["state"] == key).await;
    }
    firm.receive(FUNDS, "enough for both").await;
    let is_whole = |feed: &Vec<Value>| feed.last().unwrap()["memo"] == "enough for both";
    let feed = until(async || Some(server.api.feed_of(1).await).filter(is_whole)).await;
    server.stop().await;

    let restored = Server::start(&firm.user, &format!("--database {backup}")).await;
    for (key, _) in keys {
        assert_eq!(
            restored.api.payout_when(key, |it| it["state"] != "pending").await["state"],
            key
        );
    }
    assert_eq!(restored.api.feed_of(feed.len()).await, feed);
    assert_eq!(firm.balance_of(payee(0)).await, 1_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wallet_that_is_restored_from_its_words_pays_no_id_again() {
    let firm = Firm::start().await;
    let (restored, shop) = (firm.town.restore("restored", &firm.user).await, payee(0));
    for (command, field) in [
        (format!("send 0.1 {shop} --id a"), "/request"),
        (format!("withdraw 0.1 {ADDRESS} --no-wait --id b"), "/withdrawals/0/withdrawal"),
        (format!("send all {shop} --id c"), "/amount"),
    ] {
        let (first, balance) = (firm.user.run(&command).await, firm.balance().await);
        let again = restored.run(&command).await;
        assert_eq!(again.pointer(field).unwrap(), first.pointer(field).unwrap());
        assert_eq!((&again["resumed"], firm.balance().await), (&json!(true), balance));
    }
    let third = firm.town.restore("third", &firm.user).await;
    assert!(third.fail(&format!("send 0.2 {shop} --id a")).await.contains("another payment"));
    assert_eq!(firm.balance().await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_address_goes_to_two_customers_after_failed_calls_or_from_two_databases() {
    let firm = Firm::start().await;
    let first = Server::start(&firm.user, "").await;
    let second = Server::start(&firm.user, &format!("--database {}", firm.user.file("2"))).await;
    first.api.addresses(json!(["zoe"])).await;
    // As two calls for 1,000 addresses leave it, if they fail.
    let file = first.about["database"].as_str().unwrap();
    super::firm::run_sql(file, "UPDATE descriptors SET next_number = 2002".into()).await;
    let ann = first.api.addresses(json!(["ann"])).await;
    for call in 0..3 {
        let references = Vec::from_iter((0..1_000).map(|nth| format!("{call}-{nth}")));
        assert!(
            !second.api.addresses(json!(references)).await.as_array().unwrap().contains(&ann[0])
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_databases_that_are_asked_at_once_give_no_address_twice() {
    let firm = Firm::start().await;
    let first = Server::start(&firm.user, "").await;
    let second = Server::start(&firm.user, &format!("--database {}", firm.user.file("2"))).await;
    let mut given = std::collections::HashSet::new();
    for round in 0..8 {
        let [ann, ben] = ["ann", "ben"].map(|name| json!([format!("{name}-{round}")]));
        let (ann, repeat, ben) = tokio::join!(
            first.api.addresses(ann.clone()),
            first.api.addresses(ann),
            second.api.addresses(ben)
        );
        assert_eq!(ann, repeat);
        assert!(given.insert(ann) && given.insert(ben), "an address was given twice");
    }
}
