//! Invoices and customers' tags are known to every copy, and only the checkout is public.

use harness::playground::RELAY_NODE;
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

use super::{
    firm::{Firm, Server, expiry_in, payee, run_sql, until},
    liar::liar,
};

fn id_in(path: &str) -> &str {
    path.rsplit('/').next().unwrap()
}

async fn another_copy(firm: &Firm, name: &str) -> Server {
    Server::start(&firm.user, &format!("--database {}", firm.user.file(name))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_was_told_nothing_knows_whose_each_payment_is() {
    let firm = Firm::start().await;
    let primary = another_copy(&firm, "1").await;
    let order = |key| json!({ "key": key, "amount": 500_000, "expiry_s": expiry_in(600), "reference": "zoë" });
    let (first, second) = (order("order 1"), order("order 2"));
    let paths = [primary.api.invoice(&first).await, primary.api.invoice(&second).await];
    let address = primary.api.address_of(&paths[1]).await;
    let given = primary.api.post("/v1/addresses", json!({ "references": ["ann"] })).await;
    let tagged: quay_state::TaggedAddress =
        given["quay_addresses"][0].as_str().unwrap().parse().unwrap();
    drop(primary);

    // Another firm's service pays the invoice and the tagged address.
    let payer = firm.town.user("payer").await;
    firm.user.run(&format!("send 0.1 {}", payer.account())).await;
    let payer = Server::start(&payer, "").await;
    for (key, to) in [("a", id_in(&paths[0]).to_owned()), ("b", tagged.to_string())] {
        payer.api.pay(key, &json!({ "to": to, "amount": 500_000 })).await.unwrap();
        payer.api.payout_when(key, |payout| payout["state"] == "paid").await;
    }
    firm.receive(700, &quay_state::TaggedAddress { tag: tagged.tag ^ 1, ..tagged }.memo()).await;
    let real: quay_state::Invoice = id_in(&paths[1]).parse().unwrap();
    firm.receive(1, &quay_state::Invoice { amount: bitcoin::Amount::ONE_SAT, ..real }.to_string())
        .await;
    let balance = firm.balance().await;
    firm.pay_on_keelchain(&address, 500_000).await;
    until(async || (firm.balance().await > balance).then_some(())).await;

    // A statement is the first to use this one, so its feed begins with no descriptor.
    firm.user.run(&format!("statement --database {}", firm.user.file("3"))).await;
    for copy in [another_copy(&firm, "2").await, another_copy(&firm, "3").await] {
        let listed =
            until(async || copy.api.get("/v1/invoices").await.get("invoices").cloned()).await;
        let mut listed = Vec::from_iter(listed.as_array().unwrap().iter().map(|invoice| {
            json!([invoice["key"], invoice["reference"], invoice["state"], invoice["received"]])
        }));
        listed.sort_by_key(Value::to_string);
        assert_eq!(listed, ["order 1", "order 2"].map(|key| json!([key, "zoë", "paid", 500_000])));
        let names = copy.api.feed_of(7).await.into_iter().skip(2);
        let names =
            Value::from_iter(names.map(|entry| json!([entry["reference"], entry["invoice"]])));
        let [one, two] = paths.each_ref().map(|path| id_in(path));
        assert_eq!(
            names,
            json!([["zoë", one], ["ann", null], [null, null], [null, null], ["zoë", two]])
        );
        assert_eq!(copy.api.invoice(&first).await, paths[0]);
        assert_eq!(copy.api.address_of(&paths[1]).await, address);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_whose_label_is_gone_is_credited_to_its_invoice_once_the_link_is_asked_for() {
    let firm = Firm::start().await;
    let server = another_copy(&firm, "1").await;
    let path = server
        .api
        .invoice(&json!({ "key": "a", "amount": 500_000, "expiry_s": expiry_in(600) }))
        .await;
    firm.pay_on_keelchain(&server.api.address_of(&path).await, 500_000).await;
    server.api.invoice_when(&path, "paid").await;
    server.stop().await;
    // With no descriptor a copy can't read the label, which is the same to it as a label that is gone.
    let file = firm.user.file("2");
    firm.user.run(&format!("statement --database {file}")).await;
    run_sql(
        &file,
        "CREATE TABLE later AS SELECT * FROM unnamed_entries; DELETE FROM unnamed_entries".into(),
    )
    .await;
    let server = another_copy(&firm, "2").await;
    server.api.invoice_when(&path, "new").await;
    run_sql(&file, "INSERT INTO unnamed_entries SELECT * FROM later".into()).await;
    server.api.address_of(&path).await;
    assert_eq!(server.api.invoice_when(&path, "paid").await["received"], 500_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_invoices_are_refused_and_strangers_reach_only_the_checkout() {
    let firm = Firm::start().await;
    let server =
        Server::start(&firm.user, "--checkout-listen 127.0.0.1:0 --shop-name <i>Shop").await;
    let api = &server.api;
    let order = json!({
        "key": "secret-order", "amount": 500_000, "expiry_s": expiry_in(600), "reference": "secret-name",
        "description": "<script>alert(1)</script>", "return_url": "https://shop.example/?a=\"><b>",
    });
    let path = api.invoice(&order).await;
    for (field, value, code) in [
        ("amount", json!(0), "invalid"),
        ("amount", json!(u64::MAX), "invalid"),
        ("expiry_s", json!(900), "invalid"),
        ("expiry_s", json!(expiry_in(600) * 1_000), "invalid"),
        ("key", json!("k".repeat(70)), "invalid"),
        ("key", json!("order\u{200b}1"), "invalid"),
        ("description", json!("x".repeat(201)), "invalid"),
        ("return_url", json!("javascript:alert(1)"), "invalid"),
        ("amount", json!(500_001), "key_reused"),
    ] {
        let mut bad = order.clone();
        bad[field] = value;
        assert_eq!(api.post("/v1/invoices", bad.clone()).await["code"], code, "{bad}");
    }
    assert_eq!(api.get("/v1/invoices/secret-order").await["code"], "invalid");
    assert_eq!(api.get("/v1/invoices?key=secret-order").await["invoices"][0]["id"], id_in(&path));
    let refund = format!("{path}/refund");
    assert_eq!(api.post(&refund, json!({ "to": payee(0), "amount": 1 })).await["code"], "invalid");

    let (http, public) =
        (tls::client().build().unwrap(), server.about["checkout_url"].as_str().unwrap());
    let url = api.post("/v1/invoices", order).await["checkout_url"].as_str().unwrap().to_owned();
    let page = http.get(&url).send().await.unwrap().text().await.unwrap();
    assert!(
        url.starts_with(public) && page.contains(api.address_of(&path).await.as_str().unwrap())
    );
    assert!(
        ["<script>alert", "<b>", "<i>", "secret-"].iter().all(|text| !page.contains(text)),
        "{page}"
    );
    let status =
        async |url: String| http.get(url).bearer_auth(&api.token).send().await.unwrap().status();
    assert_eq!(status(url[..url.len() - 2].into()).await, StatusCode::NOT_FOUND);
    for private in [&path, "/v1/status", "/metrics", "/health"] {
        assert_eq!(status(format!("{public}{private}")).await, StatusCode::NOT_FOUND);
    }
    let mut other = api.clone();
    other.token = "0".repeat(64);
    for private in [&path, "/v1/invoices", "/v1/deposits", "/metrics"] {
        assert_eq!(other.call(Method::GET, private).send().await.unwrap().status(), 401);
    }

    firm.receive(500_000, id_in(&path)).await;
    assert_eq!(api.get(&format!("{path}?while=new&wait_s=30")).await["state"], "paid");
    other.token =
        std::fs::read_to_string(server.about["watch_token_file"].as_str().unwrap()).unwrap();
    assert_eq!(other.post(&refund, json!({})).await["code"], "forbidden");
    assert_eq!(api.post(&refund, json!({ "amount": 500_001 })).await["code"], "invalid");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_invoice_is_still_paid_in_a_new_copy_once_the_proof_of_its_block_is_gone() {
    let firm = Firm::start().await;
    let order = json!({ "key": "a", "amount": 500, "expiry_s": expiry_in(600) });
    let path = another_copy(&firm, "1").await.api.invoice(&order).await;
    firm.receive(500, id_in(&path)).await;
    let rebuilt = liar(firm.town.bridge.cluster.url(RELAY_NODE), |path, _, answer| {
        if path.ends_with("/proof") {
            let problem = json!({ "code": "not_found", "message": "" });
            *answer = (StatusCode::NOT_FOUND, problem.to_string().into());
        }
    });
    firm.edit_network_file(|public| public.index_urls = vec![rebuilt]);
    let copy = another_copy(&firm, "2 --trust-indexers").await;
    let proven =
        Vec::from_iter(copy.api.feed_of(2).await.iter().map(|entry| entry["proven"] == true));
    assert_eq!((proven, &copy.api.get(&path).await["state"]), (vec![false, true], &json!("paid")));
}
