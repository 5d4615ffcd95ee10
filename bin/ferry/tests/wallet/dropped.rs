//! Payments that Keelchain drops after their commands have ended. Blocks come only on demand.

use bitcoin::{Amount, OutPoint, TxOut, Txid};
use harness::{bridge::KEELCHAIN_NODE, cluster::Disk};
use serde_json::{Value, json};

use crate::wallet::{
    units,
    user::{PATIENCE, Town, User},
};

async fn lose_the_mempool(town: &Town) {
    let cluster = &town.bridge.cluster;
    cluster.kill(&[KEELCHAIN_NODE]);
    cluster.start(&[KEELCHAIN_NODE], Disk::Kept).unwrap();
    cluster.wait_ready(&[KEELCHAIN_NODE], PATIENCE).await.unwrap();
}

fn txid_of(paid: &Value) -> Txid {
    serde_json::from_value(paid["txid"].clone()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn status_sends_a_dropped_deposit_again_that_nobody_waited_for() {
    let town = Town::with_no_blocks().await;
    let (alice, controls) = (town.funded_user("alice").await, &town.bridge.controls);
    let keelchain = &town.bridge.keelchain;
    let outpoint = alice.run("deposit 2 --no-wait").await["deposit"].take();
    let txid = serde_json::from_value::<OutPoint>(outpoint).unwrap().txid;
    lose_the_mempool(&town).await;
    alice.run("status").await;
    let first = keelchain.transaction(txid).await.unwrap();
    let first = first.expect("nothing sends the dropped deposit again").transaction;

    // After this, Keelchain refuses that txid for good.
    controls.mine(1).await.unwrap();
    let reorg = keel_client::Reorg { depth: 1, drop: vec![txid], ..Default::default() };
    controls.reorg(&reorg).await.unwrap();
    let status = alice.run("status").await;
    let spender = keelchain.spenders(&[first.input[0].previous_output]).await.unwrap().remove(0);
    let second = spender.expect("nothing sends the dropped deposit again").txid;
    assert_eq!(status["dropped"], json!([{ "txid": txid, "sent_again": second }]));
    let second = keelchain.transaction(second).await.unwrap().unwrap().transaction;
    assert_eq!(second.output[0], first.output[0]);

    controls.mine(6).await.unwrap();
    assert!(alice.run("status").await["dropped"].is_null());
    alice.edit_memory(|memory| assert_eq!(memory["unburied"], json!([])));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dropped_payment_is_neither_cancelled_by_the_next_nor_taken_for_it() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let controls = &town.bridge.controls;
    let pay = |coins| format!("pay {coins} {}", bob.keelchain_address());
    for (next, total) in [(1, 2), (2, 5)] {
        let first = txid_of(&alice.run(&pay(1)).await);
        lose_the_mempool(&town).await;
        let complaint = alice.fail(&pay(next)).await;
        assert!(complaint.contains(&format!("has dropped {first}")), "{complaint}");
        assert_ne!(txid_of(&alice.run(&pay(1)).await), first);
        controls.mine(1).await.unwrap();
        assert_ne!(txid_of(&alice.run(&pay(next)).await), first);
        controls.mine(1).await.unwrap();
        assert_eq!(units(&bob.run("balance").await["keelchain"]), total * 100_000_000);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dropped_payment_that_cannot_be_made_is_reported_and_holds_no_coins() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let (keelchain, controls) = (&town.bridge.keelchain, &town.bridge.controls);
    let pay = |size| format!("pay {size} {}", bob.keelchain_address());
    let gift = TxOut { value: Amount::ONE_BTC, script_pubkey: alice.script() };
    let conflicts = vec![wallet::payment(keelchain, &alice.keys(), vec![gift]).await.unwrap()];
    let txid = txid_of(&alice.run(&pay("1")).await);
    controls.mine(1).await.unwrap();
    controls.reorg(&keel_client::Reorg { depth: 1, conflicts, ..<_>::default() }).await.unwrap();
    controls.mine(4).await.unwrap();
    assert_eq!(alice.run("status").await["dropped"], json!([{ "txid": txid, "sent_again": null }]));

    // It has no change to raise its fee from.
    let drop = vec![txid_of(&alice.run(&pay("all")).await)];
    controls.mine(1).await.unwrap();
    controls.reorg(&keel_client::Reorg { depth: 1, drop, ..<_>::default() }).await.unwrap();
    assert!(alice.fail(&pay("2")).await.contains("It is not sent again"));
    alice.run(&pay("2")).await;
    controls.mine(1).await.unwrap();
    assert_eq!(units(&bob.run("balance").await["keelchain"]), 200_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_may_have_been_made_another_way_is_shown_and_never_sent() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let (keelchain, controls) = (&town.bridge.keelchain, &town.bridge.controls);
    let pay = format!("pay 1 {}", bob.keelchain_address());
    let txid = txid_of(&alice.run(&pay).await);
    let kept = keelchain.transaction(txid).await.unwrap().unwrap().transaction;
    lose_the_mempool(&town).await;
    let complaint = alice.fail(&format!("withdraw 1 {}", bob.keelchain_address())).await;
    assert!(complaint.contains(&format!("has dropped {txid}")), "{complaint}");
    assert_eq!(alice.run("status").await["dropped"], json!([{ "txid": txid, "sent_again": null }]));
    assert!(keelchain.transaction(txid).await.unwrap().is_none());

    keelchain.send(&kept).await.unwrap();
    controls.mine(1).await.unwrap();
    assert!(alice.fail(&pay).await.contains("Someone has sent it again"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_sends_no_dropped_one_and_spends_the_coin_of_one_that_is_given_up() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let (keelchain, controls) = (&town.bridge.keelchain, &town.bridge.controls);
    let pay = format!("pay 1 {}", bob.keelchain_address());
    let txid = txid_of(&alice.run(&pay).await);
    let kept = keelchain.transaction(txid).await.unwrap().unwrap().transaction;
    lose_the_mempool(&town).await;
    let larger = TxOut { value: Amount::from_int_btc(50), script_pubkey: alice.script() };
    controls.fund(&[larger]).await.unwrap();
    alice.fail(&format!("pay 2 {}", alice.keelchain_address())).await;
    assert!(keelchain.transaction(txid).await.unwrap().is_none(), "it was sent unasked");

    alice.run(&pay).await;
    controls.mine(7).await.unwrap();
    keelchain.send(&kept).await.unwrap_err();
    assert!(alice.run("status").await["dropped"].is_null());
    alice.edit_memory(|it| assert_eq!([&it["unburied"], &it["given_up"]], [&json!([]); 2]));
}

#[tokio::test(flavor = "multi_thread")]
async fn status_shows_a_dropped_deposit_whose_command_was_interrupted() {
    let town = Town::with_no_blocks().await;
    let alice = town.funded_user("alice").await;
    alice.interrupt("deposit 2", "unreported").await;
    lose_the_mempool(&town).await;
    let dropped = alice.run("status").await["dropped"].take();
    let outpoint = alice.run("deposit 2 --no-wait").await["deposit"].take();
    let txid = serde_json::from_value::<OutPoint>(outpoint).unwrap().txid;
    assert_eq!(dropped, json!([{ "txid": txid, "sent_again": null }]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_with_its_change_first_has_made_the_payment() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let (keelchain, controls) = (&town.bridge.keelchain, &town.bridge.controls);
    let to = |user: &User| TxOut { value: Amount::ONE_BTC, script_pubkey: user.script() };
    let other = wallet::payment(keelchain, &alice.keys(), vec![to(&alice), to(&bob)]).await;
    alice.run(&format!("pay 1 {}", bob.keelchain_address())).await;
    lose_the_mempool(&town).await;
    keelchain.send(&other.unwrap()).await.unwrap();
    controls.mine(7).await.unwrap();
    assert!(alice.run("status").await["dropped"].is_null());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_from_the_change_of_one_that_was_made_anew_is_forgotten_with_it() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let controls = &town.bridge.controls;
    let pay = |coins| format!("pay {coins} {}", bob.keelchain_address());
    let first = txid_of(&alice.run(&pay(1)).await);
    controls.mine(1).await.unwrap();
    let drop = vec![first, txid_of(&alice.run(&pay(2)).await)];
    controls.mine(1).await.unwrap();
    controls.reorg(&keel_client::Reorg { depth: 2, drop, ..<_>::default() }).await.unwrap();
    alice.fail(&pay(1)).await;
    for coins in [1, 2] {
        alice.run(&pay(coins)).await;
        controls.mine(1).await.unwrap();
    }
    controls.mine(6).await.unwrap();
    assert_eq!(alice.run("status").await["dropped"], Value::Null);
    assert_eq!(units(&bob.run("balance").await["keelchain"]), 300_000_000);
    alice.edit_memory(|it| assert_eq!([&it["unburied"], &it["given_up"]], [&json!([]); 2]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_psbt_that_is_broadcast_again_after_a_drop_is_no_longer_given_up() {
    let (town, file) = (Town::with_no_blocks().await, tempfile::NamedTempFile::new().unwrap());
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let keelchain = &town.bridge.keelchain;
    let spent = keelchain.scan(&[alice.script()]).await.unwrap().unspents.remove(0).output;
    let to_bob = TxOut { value: Amount::ONE_BTC, script_pubkey: bob.script() };
    let mut payment = wallet::payment(keelchain, &alice.keys(), vec![to_bob]).await.unwrap();
    let (txid, witness) = (payment.compute_txid(), std::mem::take(&mut payment.input[0].witness));
    let mut psbt = bitcoin::Psbt::from_unsigned_tx(payment).unwrap();
    psbt.inputs[0].witness_utxo = Some(spent);
    psbt.inputs[0].final_script_witness = Some(witness);
    std::fs::write(&file, psbt.serialize()).unwrap();

    let broadcast = format!("broadcast {}", file.path().display());
    alice.run(&broadcast).await;
    lose_the_mempool(&town).await;
    alice.fail(&broadcast).await;
    alice.run(&broadcast).await;
    lose_the_mempool(&town).await;
    let complaint = alice.fail(&format!("pay 2 {}", alice.keelchain_address())).await;
    assert!(complaint.contains(&format!("has dropped {txid}")), "{complaint}");
}

/// Interrupts a deposit, and has a reorg drop it for good.
async fn bar(town: &Town, alice: &User, command: &str) -> bitcoin::Transaction {
    let controls = &town.bridge.controls;
    alice.interrupt(command, "unreported").await;
    lose_the_mempool(town).await;
    let mut versions = Value::Null;
    alice.edit_memory(|it| versions = it["unreported"][0]["made"]["on_keelchain"].clone());
    let [first]: [bitcoin::Transaction; 1] = serde_json::from_value(versions).unwrap();
    let txid = town.bridge.keelchain.send(&first).await.unwrap();
    controls.mine(1).await.unwrap();
    let reorg = keel_client::Reorg { depth: 1, drop: vec![txid], ..Default::default() };
    controls.reorg(&reorg).await.unwrap();
    first
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "dropped this transaction for good")] // Known issue N268.
async fn a_deposit_of_all_is_finished_though_a_reorg_has_barred_its_txid() {
    let town = Town::with_no_blocks().await;
    let alice = town.funded_user("alice").await;
    bar(&town, &alice, "deposit all").await;
    alice.run("deposit all --no-wait").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_whose_txid_a_reorg_has_barred_is_finished_at_the_speed_now_asked_for() {
    let town = Town::with_no_blocks().await;
    let alice = town.funded_user("alice").await;
    let first = bar(&town, &alice, "deposit 2").await;
    let outpoint = alice.run("deposit 2 --fast --no-wait").await["deposit"].take();
    let second = serde_json::from_value::<OutPoint>(outpoint).unwrap().txid;
    let second = town.bridge.keelchain.transaction(second).await.unwrap().unwrap().transaction;
    assert_eq!(second.input[0].previous_output, first.input[0].previous_output);
    assert_eq!(second.output[0], first.output[0]);
    assert_eq!(alice.run("deposit").await["fast"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_is_not_made_anew_while_its_coin_is_only_in_the_mempool() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let (keelchain, controls) = (&town.bridge.keelchain, &town.bridge.controls);
    controls
        .fund(&[TxOut { value: Amount::from_int_btc(3), script_pubkey: alice.script() }])
        .await
        .unwrap();
    let parent = txid_of(&alice.run(&format!("pay 1 {}", alice.keelchain_address())).await);
    controls.mine(1).await.unwrap();
    let pay = format!("pay 2 {}", bob.keelchain_address());
    let child = txid_of(&alice.run(&pay).await);
    let parent = keelchain.transaction(parent).await.unwrap().unwrap().transaction;
    let child = keelchain.transaction(child).await.unwrap().unwrap().transaction;
    controls.reorg(&keel_client::Reorg { depth: 1, ..Default::default() }).await.unwrap();
    lose_the_mempool(&town).await;
    keelchain.send(&parent).await.unwrap();

    alice.fail(&pay).await;
    let complaint = alice.fail(&pay).await;
    assert!(complaint.contains("after the next block"), "{complaint}");
    controls.mine(1).await.unwrap();
    alice.run(&pay).await;
    controls.mine(1).await.unwrap();
    keelchain.send(&child).await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_is_given_up_only_once_its_user_has_been_told() {
    let town = Town::with_no_blocks().await;
    let alice = town.funded_user("alice").await;
    let pay = |coins| format!("pay {coins} {}", alice.keelchain_address());
    let txid = txid_of(&alice.run(&pay(1)).await);
    lose_the_mempool(&town).await;
    alice.run_unheard(&pay(2)).await;
    let complaint = alice.fail(&pay(2)).await;
    assert!(complaint.contains(&format!("has dropped {txid}")), "{complaint}");
}
