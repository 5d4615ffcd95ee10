//! `pay` and `deposit` take no `--id`. Those that release 2212981f made with one still end rightly.

use bitcoin::{
    Amount, Script, Transaction, TxOut,
    hashes::{Hash, sha256},
};
use serde_json::json;

use crate::wallet::{
    dropped::{coins_of, give, lose_the_mempool, news, sent, txid_of},
    user::{Town, User},
};

fn marker(id: &str) -> TxOut {
    let script_pubkey = Script::from_bytes(id.as_bytes()).to_p2wsh();
    TxOut { value: Amount::from_sat(330), script_pubkey }
}

/// A payment of one coin with the marker of `id`, from the payer's largest free coin.
async fn marked(town: &Town, payer: &User, payee: &User, id: &str) -> Transaction {
    let outputs = vec![TxOut { value: Amount::ONE_BTC, script_pubkey: payee.script() }, marker(id)];
    wallet::payment(&town.bridge.keelchain, &payer.keys(), outputs).await.unwrap()
}

/// Leaves Keelchain and the payer's file as release 2212981f did after `pay 1 PAYEE --id ID`, and
/// returns that command.
async fn pay_as_released(town: &Town, payer: &User, payee: &User, id: &str) -> String {
    let payment = marked(town, payer, payee, id).await;
    let txid = town.bridge.keelchain.send(&payment).await.unwrap();
    let order = format!("pay 1 {}", payee.keelchain_address());
    payer.run("balance").await;
    payer.edit_memory(|memory| {
        memory["unburied"].as_array_mut().unwrap().push(json!([payment]));
        let result = json!({ "text": "Paid.", "json": { "txid": txid } });
        memory["named"][sha256::Hash::hash(id.as_bytes()).to_string()] =
            json!({ "order": order, "result": result, "txid": txid, "failure": null });
    });
    format!("{order} --id {id}")
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_paid_on_keelchain_under_a_new_id() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    for order in [format!("pay 1 {}", bob.keelchain_address()), "deposit 1 --no-wait".into()] {
        let refusal = alice.fail(&format!("{order} --id a")).await;
        assert!(refusal.contains("`withdraw --id`"), "{refusal}");
    }
    assert_eq!(coins_of(&alice).await, 10.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_marked_payment_keeps_its_marker_at_a_higher_fee_and_is_made_once() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let command = pay_as_released(&town, &alice, &bob, "rent").await;
    let first = txid_of(&alice.run(&command).await);
    let raised = txid_of(&alice.run("bump --fee-rate 50").await);
    assert_ne!(raised, first);
    assert_eq!(sent(&town, raised).await.output[1], marker("rent"));
    town.bridge.controls.mine(6).await.unwrap();
    assert!(alice.run("status").await["payments"][0].is_null());
    assert_eq!(alice.run(&command).await["resumed"], true);
    assert!(alice.fail(&command.replace("pay 1", "pay 2")).await.contains("another payment"));
    assert!(town.restore("restored", &alice).await.fail(&command).await.contains("no --id"));
    assert_eq!(coins_of(&bob).await, 1.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_marked_payment_is_finished_with_its_id_or_without() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    for (id, keeps_id) in [("rent", true), ("power", false)] {
        let command = pay_as_released(&town, &alice, &bob, id).await;
        let txid = txid_of(&alice.run(&command).await);
        lose_the_mempool(&town).await;
        alice.edit_memory(|memory| {
            let hash = sha256::Hash::hash(id.as_bytes()).to_string();
            memory["named"][&hash]["result"].take();
            let versions = memory["unburied"].as_array_mut().unwrap().pop();
            memory["unreported"] = json!([{
                "payment": { "on_keelchain": { "script": bob.script(), "amount": 100_000_000 } },
                "made": { "on_keelchain": versions },
                "began_ms": quay_client::wall_clock_ms(),
                "asked": { "again": 0, "is_all": false, "id": hash },
            }]);
        });
        let command = if keeps_id { &command } else { command.split(" --id").next().unwrap() };
        assert_eq!(txid_of(&alice.run(command).await), txid);
        town.bridge.controls.mine(1).await.unwrap();
    }
    assert_eq!(coins_of(&bob).await, 2.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_marked_payment_is_not_sent_beside_another_copys_payment_of_its_id() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let command = pay_as_released(&town, &alice, &bob, "rent").await;
    let own = sent(&town, txid_of(&alice.run(&command).await)).await;
    lose_the_mempool(&town).await;
    give(&town, &alice, 50).await;
    let keelchain = &town.bridge.keelchain;
    let made = keelchain.send(&marked(&town, &alice, &bob, "rent").await).await.unwrap();
    town.bridge.controls.mine(1).await.unwrap();

    assert!(alice.fail("bump").await.contains(&format!("{made} has used its --id")));
    alice.run("cancel").await;
    town.bridge.controls.mine(6).await.unwrap();
    let line = alice.run("status").await["payments"][0].take();
    assert_eq!((&line["state"], &line["by"]), (&json!("made_anyway"), &json!(made)));
    keelchain.send(&own).await.unwrap_err();
    assert_eq!(coins_of(&bob).await, 1.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_marked_payment_is_not_made_by_an_equal_one_under_another_id() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let other = marked(&town, &alice, &bob, "january").await;
    let command = pay_as_released(&town, &alice, &bob, "february").await;
    lose_the_mempool(&town).await;
    town.bridge.keelchain.send(&other).await.unwrap();
    town.bridge.controls.mine(6).await.unwrap();
    assert_eq!(alice.run("status").await["payments"][0]["state"], "never_made");
    assert!(alice.fail(&command).await.contains("never be made"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_marked_payment_is_not_signed_again_from_fewer_coins() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.user("alice").await, town.user("bob").await);
    let (stranger, controls) = (town.funded_user("stranger").await, &town.bridge.controls);
    give(&town, &alice, 1).await;
    let gift = txid_of(&stranger.run(&format!("pay 0.5 {}", alice.keelchain_address())).await);
    controls.mine(1).await.unwrap();
    pay_as_released(&town, &alice, &bob, "rent").await;
    let reorg = keel_client::Reorg { depth: 1, drop: vec![gift], ..<_>::default() };
    controls.reorg(&reorg).await.unwrap();
    give(&town, &alice, 5).await;
    assert!(alice.fail("bump").await.contains("could be paid twice"));
    alice.run("cancel").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_is_not_called_paid_once_its_payment_is_dropped_or_cancelled() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let controls = &town.bridge.controls;
    let pay = |id| format!("pay 1 {} --id {id}", bob.keelchain_address());
    pay_as_released(&town, &alice, &bob, "first").await;
    let txid = txid_of(&alice.run(&pay("first")).await);
    lose_the_mempool(&town).await;
    assert!(alice.fail(&pay("first")).await.contains(&format!("bump {txid}")));
    alice.run("bump").await;
    assert_eq!(txid_of(&alice.run(&pay("first")).await), txid);

    alice.run("cancel").await;
    assert!(alice.fail(&pay("first")).await.contains("can still be mined"));
    controls.mine(6).await.unwrap();
    assert!(alice.fail(&pay("first")).await.contains("never be made"));
    assert_eq!(news(&alice).await, ["never_made"]);
    assert!(alice.fail(&pay("first")).await.contains("never be made"));

    pay_as_released(&town, &alice, &bob, "second").await;
    alice.run("bump --fee-rate 50").await;
    controls.mine(6).await.unwrap();
    assert_eq!(news(&alice).await, [""; 0]);
    assert_eq!(alice.run(&pay("second")).await["resumed"], true);
    assert_eq!(coins_of(&bob).await, 1.0);
}
