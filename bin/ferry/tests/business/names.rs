//! An id or a reference that only looks like another is refused, unless it is in use already. So is
//! a payee that is known to lose the coins.

use quay_state::{Action, Amount, PaymentKey};
use serde_json::{Value, json};

use super::firm::{Api, Firm, Server, payee, run_sql};

const LOOKALIKES: [&str; 5] =
    ["\u{feff}INV-1", "INV-1\u{200b}", "INV\u{2011}1", "\u{406}NV-1", "INV-\u{ff11}"];

/// This client sends only ASCII in a header, so the key goes in a batch of one.
async fn pay(api: &Api, key: &str, order: &Value) -> Value {
    api.post("/v1/payout-batches", json!({ "payouts": [{ "key": key, "order": order }] })).await
}

#[tokio::test(flavor = "multi_thread")]
async fn no_way_in_takes_a_new_name_that_only_looks_like_another() {
    let (firm, shop) = (Firm::start().await, payee(0));
    firm.user.run(&format!("send 0.00001 {shop} --id INV-1")).await;
    let server = Server::start(&firm.user, "").await;
    let order = json!({ "to": shop, "amount": 1_000 });
    for name in LOOKALIKES {
        let by_hand = firm.user.fail(&format!("send 0.00001 {shop} --id {name}")).await;
        assert!(by_hand.contains("U+"), "{by_hand}");
        for row in [format!("{name},{shop},0.00001,"), format!("b,{shop},0.00001,{name}")] {
            let rows = firm.write("rows.csv", format!("id,address,coins,reference\n{row}"));
            let by_file = firm.user.fail(&format!("pay-batch {rows} --again")).await;
            assert!(by_file.contains("line 2") && by_file.contains("U+"), "{by_file}");
        }
        let referring = json!({ "to": shop, "amount": 1_000, "reference": name });
        for answer in [
            pay(&server.api, name, &order).await,
            server.api.pay("b", &referring).await.unwrap(),
            server.api.get(&format!("/v1/payouts/{name}")).await,
            server.api.post("/v1/addresses", json!({ "references": [name] })).await,
        ] {
            assert_eq!(answer["code"], "invalid", "{answer}");
        }
    }
    assert_eq!(firm.balance_of(shop).await, 1_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn such_an_id_that_an_earlier_release_paid_stays_paid_however_it_is_written() {
    let (firm, shop, name) = (Firm::start().await, payee(0), LOOKALIKES[0]);
    let key = PaymentKey::named(firm.user.key().id(), name);
    let payment = Action::transfer(shop.id(), Amount::from_sat(1_000)).under(key);
    let request = firm.quay.signer(firm.user.key()).sign(firm.quay.network().fee * 2, payment);
    assert!(firm.quay.submit(request).await.unwrap().value.is_accepted());

    assert_eq!(firm.user.run(&format!("send 0.00001 {shop} --id {name}")).await["resumed"], true);
    let rows = |id: &str| firm.write("rows.csv", format!("id,address,coins\n{id},{shop},0.00001"));
    assert_eq!(firm.user.run(&format!("pay-batch {}", rows(name))).await["rows"]["paid"], 1);
    let server = Server::start(&firm.user, "").await;
    let order = json!({ "to": shop, "amount": 1_000 });
    assert_eq!(pay(&server.api, name, &order).await["payouts"][0]["key"], name);

    assert_eq!(server.api.pay("INV-1", &order).await.unwrap()["code"], "invalid");
    let refusal = firm.user.fail(&format!("pay-batch {} --again", rows("INV-1"))).await;
    assert!(refusal.contains("looks the same"), "{refusal}");
    assert_eq!(firm.balance_of(shop).await, 1_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_customer_that_has_such_a_reference_is_still_served() {
    let (firm, name) = (Firm::start().await, LOOKALIKES[1]);
    let server = Server::start(&firm.user, "").await;
    let address = server.api.addresses(json!(["ann"])).await;
    let database = server.about["database"].as_str().unwrap();
    run_sql(database, format!("UPDATE customers SET reference = '{name}'")).await;
    assert_eq!(server.api.addresses(json!([name])).await, address);
    let order = json!({ "to": payee(0), "amount": 1_000, "reference": name });
    assert_eq!(server.api.pay("a", &order).await.unwrap()["key"], "a");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_number_that_a_wallets_file_has_with_leading_zeros_is_not_paid_without_them() {
    use bitcoin::hashes::{Hash, sha256};
    let (firm, shop) = (Firm::start().await, payee(0));
    firm.user.run(&format!("send 0.00001 {shop} --id a")).await;
    // Release b1c5baa3 kept an id as it was typed, and gave Quay no key for it.
    firm.user.edit_memory(|memory| {
        let mut named = memory["named"][sha256::Hash::hash(b"a").to_string()].take();
        named["is_keyed_on_quay"] = false.into();
        memory["named"] = json!({ sha256::Hash::hash(b"007").to_string(): named });
    });
    for id in ["7", "07", "007"] {
        firm.user.run(&format!("send 0.00001 {shop} --id {id}")).await;
    }
    assert_eq!(firm.balance_of(shop).await, 1_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_way_in_takes_a_payee_that_is_known_to_lose_the_coins() {
    let (firm, shop) = (Firm::start().await, payee(0));
    let server = Server::start(&firm.user, "").await;
    let founders = firm.quay.read(&quay_state::keys::rosters(&Default::default())).await.unwrap();
    let context = founders.value.unwrap().context().unwrap().clone();
    let vault = context.covenant().lot().script_pubkey();
    let vault = bitcoin::Address::from_script(vault, keel_client::NETWORK).unwrap().to_string();
    let deposits = firm.user.run("deposit").await["address"].as_str().unwrap().to_owned();
    for (to, why) in [(vault, "the bridge's vault"), (deposits, "credited only for")] {
        let rows = format!("id,address,coins\na,{shop},0.00001\nb,{to},0.0005");
        let refusal = firm.user.fail(&format!("pay-batch {}", firm.write("rows.csv", rows))).await;
        assert!(refusal.contains("line 3") && refusal.contains(why), "{refusal}");
        let answer = server.api.pay("c", &json!({ "to": to, "amount": 50_000 })).await.unwrap();
        assert!(answer["code"] == "invalid" && answer.to_string().contains(why), "{answer}");
    }
    assert_eq!(firm.balance_of(shop).await, 0);
}
