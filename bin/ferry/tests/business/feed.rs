//! The feed has each change once, with its reference, whatever an indexer says.

use bitcoin::{Address, Amount, TxOut, address::NetworkUnchecked};
use harness::playground::RELAY_NODE;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm, Server, payee};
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
    assert_eq!(server.api.get("/v1/feed?after=3").await["entries"], json!([feed[3]]));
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
    let blurred = statement_by("alone", &[&liar]).await.unwrap()["entries"].take();
    assert_eq!((&blurred[2]["proven"], &blurred[2]["memo"]), (&json!(false), &Value::Null));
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
