//! The feed has each change once, with its reference, whatever an indexer says.

use bitcoin::{Address, Amount, TxOut, address::NetworkUnchecked};
use harness::{bridge::OPERATOR, playground::RELAY_NODE};
use serde_json::{Value, json};

use super::firm::{ADDRESS, FUNDS, Firm, Server, key_of, payee, until};
use super::liar::liar;
use crate::wallet::user::PATIENCE;

#[tokio::test(flavor = "multi_thread")]
async fn a_service_with_no_key_credits_each_deposit_to_its_customer() {
    let firm = Firm::start().await;
    let cold = firm.town.user("cold").await;
    let (account, descriptor) = (firm.user.account(), cold.keys().descriptor);
    std::fs::remove_file(firm.user.file("firm")).unwrap();
    let options = format!("--watch-only {account} --refund-descriptor {descriptor}");
    let server = Server::start(&firm.user, &options).await;
    let order = json!({ "to": payee(0), "amount": 1 });
    assert_eq!(server.api.pay("a", &order).await.unwrap()["code"], "forbidden");

    let addresses = server.api.addresses(json!(["ann", "007"])).await;
    let addresses: Vec<Address<NetworkUnchecked>> = serde_json::from_value(addresses).unwrap();
    let output = |(nth, units): (usize, _)| TxOut {
        value: Amount::from_sat(units),
        script_pubkey: addresses[nth].assume_checked_ref().script_pubkey(),
    };
    let payments = [(0, 1_000_000), (1, 2_000_000), (0, 3_000_000)];
    firm.town.bridge.controls.fund(&payments.map(output)).await.unwrap();
    let feed = server.api.feed_of(4).await;
    let paid = |it: &Value| it["change"].as_i64().unwrap() + it["fee"].as_i64().unwrap();
    let mut credits =
        Vec::from_iter(feed[1..].iter().map(|it| (paid(it), it["reference"].as_str())));
    credits.sort_unstable();
    assert_eq!(
        credits,
        [(1_000_000, Some("ann")), (2_000_000, Some("007")), (3_000_000, Some("ann"))]
    );
    assert_eq!(feed[3]["balance"], firm.balance().await);
    assert_eq!(
        server.api.get("/v1/feed?reference=007").await["entries"].as_array().unwrap().len(),
        1
    );
    assert_eq!(
        server.api.get(&format!("/v1/feed?after={}", feed[2]["number"])).await["entries"],
        json!([feed[3]])
    );
}

type Lie = fn(&mut Vec<Value>);

/// An indexer that is `url`, but for what `lie` does to an account's list.
fn lying_indexer(url: String, lie: Lie) -> String {
    liar(url, move |path, _, (status, body)| {
        if path.starts_with("/v1/history/account/") && status.is_success() {
            let mut page: Value = serde_json::from_slice(body).unwrap();
            page["items"].as_array_mut().filter(|it| it.len() == 3).into_iter().for_each(lie);
            *body = page.to_string().into();
        }
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn an_indexer_cannot_hide_repeat_or_misdirect_a_credit() {
    let firm = Firm::start().await;
    firm.receive(500, "ann").await;
    firm.receive(500, "bob").await;
    let honest = firm.town.bridge.cluster.url(RELAY_NODE);
    let statement_by = async |name: &str, urls: &[&String]| {
        firm.edit_network_file(|it| it.index_urls = urls.iter().copied().cloned().collect());
        firm.user.attempt(&format!("statement --database {}", firm.user.file(name)), "").await
    };
    let truth = statement_by("truth", &[&honest]).await.unwrap()["entries"].take();
    assert_eq!((&truth[2]["memo"], &truth[2]["balance"]), (&json!("bob"), &json!(FUNDS + 1_000)));
    let lies: [(Lie, _); 5] = [
        (|it| drop(it.pop()), "adds up to"),
        (|it| it[2]["memo"] = "ann".into(), "not what its request says"),
        (|it| (it[1]["change"], it[2]["change"]) = (999.into(), 1.into()), "another amount"),
        (|it| it[2]["request"] = it[1]["request"].clone(), "twice"),
        (|it| it[0]["time_ms"] = 1.into(), "another time"),
    ];
    for (nth, (lie, cause)) in lies.into_iter().enumerate() {
        let (name, liar) = (format!("lie-{nth}"), lying_indexer(honest.clone(), lie));
        let refusal = statement_by(&name, &[&liar]).await.unwrap_err();
        assert!(refusal.to_string().contains(cause), "{refusal}");
        assert_eq!(statement_by(&name, &[&liar, &honest]).await.unwrap()["entries"], truth);
    }
    let blur: Lie =
        |it| (it[2]["kind"], it[2]["cause"]) = ("adjustment".into(), "adjustment".into());
    let liar = lying_indexer(honest.clone(), blur);
    let refusal = statement_by("alone", &[&liar]).await.unwrap_err();
    assert!(refusal.to_string().contains("Quay counts 3"), "{refusal}");
    assert_eq!(statement_by("both", &[&liar, &honest]).await.unwrap()["entries"], truth);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_indexer_answers_many_calls_for_proofs_at_once() {
    let firm = Firm::start().await;
    let entry = firm.user.run("statement").await["entries"][0].take();
    let (url, id) = (firm.town.bridge.cluster.url(RELAY_NODE), entry["id"].as_str().unwrap());
    let http = tls::client().timeout(PATIENCE).build().unwrap();
    let calls = (0..200).map(|_| http.get(format!("{url}/v1/history/request/{id}/proof")).send());
    let answers = futures::future::try_join_all(calls).await.unwrap();
    assert!(answers.iter().all(|it| it.status().is_success()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transfer_of_nothing_has_no_number_in_any_copy_of_the_feed() {
    let firm = Firm::start().await;
    firm.receive(0, "nothing").await;
    firm.receive(500, "ann").await;
    let statement = firm.user.run("statement").await;
    let memos = statement["entries"].as_array().unwrap().iter().map(|entry| &entry["memo"]);
    assert_eq!(Vec::from_iter(memos), ["capital", "ann"]);
    assert_eq!(statement["entries"][1]["number"].as_u64().unwrap() / 1_000_000, 2);
    firm.user.run(&format!("verify {}", firm.write("all.json", statement))).await;
}

/// An indexer that is `url`, but for what `edit` does to each page of an account's list.
fn editing(url: &str, edit: impl Fn(&mut Value) + Clone + Send + Sync + 'static) -> String {
    liar(url.into(), move |path, _, (status, body)| {
        if path.starts_with("/v1/history/account/") && status.is_success() {
            let mut page = serde_json::from_slice(body).unwrap();
            edit(&mut page);
            *body = page.to_string().into();
        }
    })
}

/// The entries of a statement that the database `name` makes from these indexers.
async fn entries_by(firm: &Firm, name: &str, urls: &[&String]) -> Result<Vec<Value>, String> {
    firm.edit_network_file(|it| it.index_urls = urls.iter().copied().cloned().collect());
    let made =
        firm.user.attempt(&format!("statement --database {}", firm.user.file(name)), "").await;
    made.map(|it| it["entries"].as_array().unwrap().clone()).map_err(|it| it.to_string())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_returned_withdrawal_keeps_its_reference_though_the_indexer_lacks_its_request() {
    let firm = Firm::start().await;
    let cluster = &firm.town.bridge.cluster;
    cluster.kill(&cluster.nodes_of(OPERATOR));
    let honest = cluster.url(RELAY_NODE);
    // So answers an index that began after the withdrawal was made.
    let young = editing(&honest, |page| {
        let items = page["items"].as_array_mut().unwrap().iter_mut();
        items.filter(|it| it["cause"] == "reclaim").for_each(|it| it["request"] = Value::Null);
    });
    firm.edit_network_file(|it| it.index_urls = vec![young.clone()]);
    let server = Server::start(&firm.user, "").await;
    let order = json!({ "to": ADDRESS, "amount": 10_000_000, "reference": "ann" });
    server.api.pay("a", &order).await.unwrap();
    let made = server.api.feed_of(2).await.remove(1);
    until(async || firm.user.attempt("reclaim", "").await.ok()?["withdrawals"].get(0).cloned())
        .await;
    let back = server.api.feed_of(3).await.remove(2);
    assert_eq!([&back["cause"], &back["reference"], &back["payout"]], ["reclaim", "ann", "a"]);
    assert_eq!(back["request"], made["request"]);

    let listed = entries_by(&firm, "new", &[&young, &honest]).await.unwrap();
    assert_eq!(listed[2]["request"], made["request"]);
}

/// A firm whose second and third changes cancel out.
async fn paid_in_and_out() -> Firm {
    let firm = Firm::start().await;
    firm.receive(1_000 + firm.town.quay_fee_units(), "ann").await;
    firm.user.run(&format!("send 0.00001 {}", payee(0))).await;
    firm
}

fn keep_first(page: &mut Value) {
    page["items"].as_array_mut().unwrap().truncate(1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gap_stops_the_feed_only_if_it_hides_something() {
    let firm = paid_in_and_out().await;
    let honest = firm.town.bridge.cluster.url(RELAY_NODE);
    let add_gap =
        |page: &mut Value| page["gaps"] = json!([{ "first_height": 1, "last_height": 1 }]);
    assert_eq!(entries_by(&firm, "a", &[&editing(&honest, add_gap)]).await.unwrap().len(), 3);
    let hiding = editing(&editing(&honest, keep_first), add_gap);
    assert!(entries_by(&firm, "b", &[&hiding]).await.unwrap_err().contains("lacks blocks 1 to 1"));
    let liar = editing(&honest, keep_first);
    assert_eq!(entries_by(&firm, "c", &[&liar, &honest]).await.unwrap().len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_indexer_cannot_hide_two_payments_that_cancel_out() {
    let firm = paid_in_and_out().await;
    let liar = editing(&firm.town.bridge.cluster.url(RELAY_NODE), keep_first);
    let refusal = entries_by(&firm, "a", &[&liar]).await.expect_err("two payments are hidden");
    assert!(refusal.contains("transfers to the account to 1, and Quay counts 2"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_indexer_cannot_replace_two_payments_or_make_up_two_changes() {
    let firm = paid_in_and_out().await;
    let honest = firm.town.bridge.cluster.url(RELAY_NODE);
    fn blur(items: &mut [Value]) {
        let (credit, debit) = items.split_at_mut(1);
        (credit[0]["kind"], credit[0]["cause"]) = ("adjustment".into(), "adjustment".into());
        (debit[0]["kind"], debit[0]["cause"]) = ("request".into(), "fee".into());
    }
    let replacing: Lie = |items| blur(&mut items[1..]);
    let making_up: Lie = |items| {
        let mut pair = items[1..].to_vec();
        blur(&mut pair);
        for (nth, mut item) in (90..).zip(pair) {
            item["cursor"] = format!("{}-{nth}", items[2]["height"]).into();
            (item["height"], item["time_ms"]) =
                (items[2]["height"].clone(), items[2]["time_ms"].clone());
            item["request"] = "07".repeat(32).into();
            items.push(item);
        }
    };
    for (name, lie, cause) in
        [("a", replacing, "Quay counts 2"), ("b", making_up, "more adjustments")]
    {
        let liar = lying_indexer(honest.clone(), lie);
        let refusal = entries_by(&firm, name, &[&liar]).await.unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
        assert_eq!(entries_by(&firm, name, &[&liar, &honest]).await.unwrap().len(), 3);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transfer_whose_proof_is_gone_stops_the_feed_only_until_its_owner_trusts_the_indexers() {
    let firm = Firm::start().await;
    let earlier = firm.write(
        "earlier.json",
        firm.user.run(&format!("statement --database {}", firm.user.file("a"))).await,
    );
    firm.receive(500, "ann").await;
    let rebuilt = liar(firm.town.bridge.cluster.url(RELAY_NODE), |path, _, answer| {
        if path.ends_with("/proof") {
            let problem = json!({ "code": "not_found", "message": "" });
            *answer = (axum::http::StatusCode::NOT_FOUND, problem.to_string().into());
        }
    });
    let refusal = entries_by(&firm, "a", &[&rebuilt]).await.unwrap_err();
    assert!(refusal.contains("nobody proves its payment"), "{refusal}");
    let last = entries_by(&firm, "a --trust-indexers", &[&rebuilt]).await.unwrap().remove(1);
    assert_eq!(
        [&last["change"], &last["proven"], &last["memo"]],
        [&json!(500), &json!(false), &Value::Null]
    );
    assert_eq!(firm.user.run(&format!("verify {earlier}")).await["unproven_entries"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_indexer_that_lists_an_old_deposit_again_gives_way_to_an_honest_one() {
    let firm = Firm::start().await;
    let honest = firm.town.bridge.cluster.url(RELAY_NODE);
    firm.pay_on_keelchain(&firm.user.run("deposit").await["address"], 1_000_000).await;
    until(async || (firm.balance().await > FUNDS).then_some(())).await;
    assert_eq!(entries_by(&firm, "a", &[&honest]).await.unwrap().len(), 2);
    let list = format!("{honest}/v1/history/account/{}?order=oldest", firm.user.account());
    let old: Value =
        tls::client().build().unwrap().get(list).send().await.unwrap().json().await.unwrap();
    let liar = editing(&honest, move |page| {
        let items = page["items"].as_array_mut().unwrap();
        let Some(new) = items.first().cloned() else { return };
        let (mint, request) = (old["items"][1].clone(), "07".repeat(32));
        let change = -mint["change"].as_i64().unwrap();
        let fee =
            json!({ "kind": "request", "cause": "fee", "request": request, "change": change });
        for (nth, mut item) in [(90, mint), (91, fee)] {
            item["cursor"] = format!("{}-{nth}", new["height"]).into();
            (item["height"], item["time_ms"]) = (new["height"].clone(), new["time_ms"].clone());
            items.push(item);
        }
    });
    firm.receive(500, "ann").await;
    assert_eq!(entries_by(&firm, "a", &[&liar, &honest]).await.unwrap().len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_indexer_that_fails_is_not_asked_for_each_proof() {
    let firm = paid_in_and_out().await;
    let (honest, (call, calls)) =
        (firm.town.bridge.cluster.url(RELAY_NODE), std::sync::mpsc::channel());
    let down = super::liar::gate(honest.clone(), move |path| call.send(path.to_owned()).is_ok());
    assert_eq!(entries_by(&firm, "a", &[&down, &honest]).await.unwrap().len(), 3);
    assert!(calls.try_iter().all(|it| !it.ends_with("/proof")));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_wallet_of_the_descriptor_refunds_a_customers_deposit() {
    let firm = Firm::start().await;
    let server = Server::start(&firm.user, "").await;
    firm.pay_on_keelchain(&server.api.addresses(json!(["ann", "bob"])).await[1], 90_000).await;
    firm.user.until("refund", |it| it["refunds"] != json!([])).await;
    firm.user.until("balance", |it| it["keelchain"].as_u64() > Some(0)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transfer_keeps_its_memo_if_one_of_the_indexers_behind_a_url_has_its_proof() {
    use std::sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    };
    let (firm, calls) = (Firm::start().await, Arc::new(AtomicUsize::new(0)));
    let pool = liar(firm.town.bridge.cluster.url(RELAY_NODE), move |path, _, answer| {
        if path.ends_with("/proof") && calls.fetch_add(1, Ordering::Relaxed) % 3 < 2 {
            let problem = json!({ "code": "not_found", "message": "" });
            *answer = (axum::http::StatusCode::NOT_FOUND, problem.to_string().into());
        }
    });
    assert_eq!(entries_by(&firm, "a", &[&pool]).await.unwrap()[0]["memo"], "capital");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_catches_up_by_more_changes_than_it_holds_at_once() {
    let firm = Firm::start().await;
    for round in 0..5 {
        futures::future::join_all((1..=50).map(|nth| firm.receive(50 * round + nth, ""))).await;
    }
    let honest = firm.town.bridge.cluster.url(RELAY_NODE);
    let whole = entries_by(&firm, "a", &[&honest]).await.unwrap();
    assert_eq!(whole.len(), 251);
    // What it leaves out of an early part shows only in the sum of them all.
    let liar = editing(&honest, |page| {
        page["items"].as_array_mut().unwrap().retain(|it| it["change"] != 7);
    });
    let in_parts = "b --changes-at-once 20";
    assert!(entries_by(&firm, in_parts, &[&liar]).await.unwrap_err().contains("adds up to"));
    assert_eq!(entries_by(&firm, in_parts, &[&liar, &honest]).await.unwrap(), whole);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_past_the_end_of_the_feed_is_refused() {
    let firm = Firm::start().await;
    let server = Server::start(&firm.user, "").await;
    let last = firm.user.run(&format!("statement --database {}", firm.user.file("2"))).await;
    let last = last["entries"][0]["number"].as_u64().unwrap();
    assert_eq!(server.api.get(&format!("/v1/feed?after={last}")).await["entries"], json!([]));
    server.api.feed_of(1).await;
    let past = format!("/v1/feed?after={}", last + 1);
    let code = until(async || server.api.get(&past).await.get("code").cloned()).await;
    assert_eq!(code, "invalid");
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_counts_the_entries_whose_details_a_statement_leaves_out() {
    let firm = Firm::start().await;
    let mut statement = firm.user.run("statement").await;
    let entry = &mut statement["entries"][0];
    (entry["proven"], entry["address"], entry["memo"]) = (false.into(), Value::Null, Value::Null);
    let verdict = firm.user.run(&format!("verify {}", firm.write("erased.json", statement))).await;
    assert_eq!(verdict["entries_without_details"], 1);
}

/// Appends `item` to the block of the item at `place`.
fn insert_after(items: &mut Vec<Value>, place: usize, mut item: Value) {
    let (height, time_ms) = (items[place]["height"].clone(), items[place]["time_ms"].clone());
    (item["cursor"], item["height"], item["time_ms"]) =
        (format!("{height}-90").into(), height, time_ms);
    items.insert(place + 1, item);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_number_stands_for_the_same_payments_whatever_an_indexer_says() {
    let firm = Firm::start().await;
    firm.user.run(&format!("policy set --threshold 1 --owner {}", key_of(&firm.user))).await;
    let balance = firm.balance().await;
    firm.pay_on_keelchain(&firm.user.run("deposit").await["address"], 1_000_000).await;
    until(async || (firm.balance().await > balance).then_some(())).await;
    firm.receive(500, "ann").await;
    firm.receive(600, "bob").await;
    let honest = firm.town.bridge.cluster.url(RELAY_NODE);
    // Each payment's number and id, in a feed that asks the liar first.
    let payments_by = async |name: &str, lie: Lie| {
        let liar = editing(&honest, move |page| lie(page["items"].as_array_mut().unwrap()));
        let mut entries = entries_by(&firm, name, &[&liar, &honest]).await.unwrap();
        entries.retain(|entry| entry["proven"] == true);
        Vec::from_iter(entries.iter().map(|entry| (entry["number"].clone(), entry["id"].clone())))
    };
    let truth = payments_by("truth", |items| assert_eq!(items[1]["cause"], "fee")).await;
    let adding_nothing: Lie = |items| {
        insert_after(items, 0, json!({ "kind": "adjustment", "cause": "adjustment", "change": 0 }));
    };
    let splitting_a_fee: Lie = |items| {
        items[1]["change"] = (items[1]["change"].as_i64().unwrap() + 1).into();
        let request = "07".repeat(32);
        let rest = json!({ "kind": "request", "cause": "fee", "request": request, "change": -1 });
        insert_after(items, 1, rest);
    };
    let shifted = [payments_by("a", adding_nothing).await, payments_by("b", splitting_a_fee).await];
    assert_eq!(shifted, [truth.clone(), truth.clone()]);

    // No proof gives a deposit's block, so the numbers that depend on that are refused elsewhere.
    let delaying_a_mint: Lie = |items| {
        let mint = items.remove(2);
        insert_after(items, 2, mint);
    };
    let moved = payments_by("c", delaying_a_mint).await;
    assert!(truth.iter().all(|(number, _)| *number != moved[1].0));
    assert_eq!((&moved[2].0, &moved[3]), (&truth[2].0, &truth[3]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_that_the_feeds_numbers_have_leapt_over_is_refused() {
    let firm = Firm::start().await;
    let server = Server::start(&firm.user, "").await;
    server.api.feed_of(1).await;
    let (database, leap) = (server.stop().await, 1u64 << 40);
    let sql = format!(
        "UPDATE entries SET number = {leap}, body = json_set(body, '$.number', {leap});
        UPDATE service SET feed_count = json_set(feed_count, '$.last', {leap})"
    );
    super::firm::run_sql(&database, sql).await;
    firm.receive(500, "ann").await;
    let server = Server::start(&firm.user, "").await;
    let feed = server.api.feed_of(2).await;
    assert_eq!(server.api.get("/v1/feed?after=3").await["code"], "invalid");
    assert_eq!(
        server.api.get(&format!("/v1/feed?after={leap}")).await["entries"],
        json!([feed[1]])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_that_a_release_numbered_under_rules_5_goes_on_as_a_new_one_would() {
    let firm = Firm::start().await;
    let honest = firm.town.bridge.cluster.url(RELAY_NODE);
    entries_by(&firm, "old", &[&honest]).await.unwrap();
    let sql = "UPDATE entries SET number = 1, body = json_set(body, '$.number', 1);
        UPDATE service SET feed_count = NULL";
    super::firm::run_sql(&firm.user.file("old"), sql.into()).await;
    firm.receive(500, "ann").await;
    let old = entries_by(&firm, "old", &[&honest]).await.unwrap();
    assert_eq!(old[1], entries_by(&firm, "new", &[&honest]).await.unwrap()[1]);
}
