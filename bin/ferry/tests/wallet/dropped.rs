//! Payments that Keelchain drops after their commands have ended. Blocks come only on demand.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::{Amount, OutPoint, PrivateKey, Psbt, Transaction, TxOut, Txid, key::Secp256k1};
use harness::{bridge::KEELCHAIN_NODE, cluster::Disk};
use serde_json::{Value, json};

use crate::wallet::{
    states, units,
    user::{PATIENCE, Town, User},
};

pub async fn lose_the_mempool(town: &Town) {
    let cluster = &town.bridge.cluster;
    cluster.kill(&[KEELCHAIN_NODE]);
    cluster.start(&[KEELCHAIN_NODE], Disk::Kept).unwrap();
    cluster.wait_ready(&[KEELCHAIN_NODE], PATIENCE).await.unwrap();
}

pub fn txid_of(paid: &Value) -> Txid {
    serde_json::from_value(paid["txid"].clone()).unwrap()
}

pub async fn sent(town: &Town, txid: Txid) -> Transaction {
    town.bridge.keelchain.transaction(txid).await.unwrap().unwrap().transaction
}

/// Mines a block, and has a reorg drop these for good.
async fn drop_for_good(town: &Town, depth: u32, drop: Vec<Txid>) {
    let controls = &town.bridge.controls;
    controls.mine(1).await.unwrap();
    controls.reorg(&keel_client::Reorg { depth, drop, ..<_>::default() }).await.unwrap();
}

pub async fn give(town: &Town, user: &User, coins: u64) {
    let gift = TxOut { value: Amount::from_int_btc(coins), script_pubkey: user.script() };
    town.bridge.controls.fund(&[gift]).await.unwrap();
}

/// What `status` says of each payment on Keelchain.
pub async fn news(user: &User) -> Vec<String> {
    let payments = user.run("status").await["payments"].take();
    let lines = payments.as_array().into_iter().flatten();
    lines.map(|it| it["state"].as_str().unwrap().into()).collect()
}

pub async fn coins_of(user: &User) -> f64 {
    units(&user.run("balance").await["keelchain"]) as f64 / 1e8
}

fn deposit_txid(made: &Value) -> Txid {
    serde_json::from_value::<OutPoint>(made["deposit"].clone()).unwrap().txid
}

/// Signs an exported PSBT as an outside wallet would, and returns the command that sends it.
fn broadcast(user: &User, exported: &Value) -> String {
    let mut psbt: Psbt =
        Psbt::deserialize(&BASE64_STANDARD.decode(exported["psbt"].as_str().unwrap()).unwrap())
            .unwrap();
    let (keys, secp) = (user.keys(), Secp256k1::new());
    let secrets = BTreeMap::from_iter(psbt.inputs.iter().map(|input| {
        let place = keys.keychain().place_of(&input.witness_utxo.as_ref().unwrap().script_pubkey);
        let keypair = keys.keypair_of(place.unwrap_or(wallet::Place::FIRST)).unwrap();
        (keypair.x_only_public_key().0, PrivateKey::new(keypair.secret_key(), keel_client::NETWORK))
    }));
    psbt.sign(&secrets, &secp).unwrap();
    format!("broadcast {}", psbt.serialize_hex())
}

#[tokio::test(flavor = "multi_thread")]
async fn bump_sends_a_dropped_deposit_again_that_nobody_waited_for() {
    let town = Town::with_no_blocks().await;
    let alice = town.funded_user("alice").await;
    let txid = deposit_txid(&alice.run("deposit 2 --no-wait").await);
    let first = sent(&town, txid).await;
    lose_the_mempool(&town).await;
    assert_eq!(news(&alice).await, ["dropped"]);
    assert!(
        town.bridge.keelchain.transaction(txid).await.unwrap().is_none(),
        "it was sent unasked"
    );
    assert_eq!(txid_of(&alice.run("bump").await), txid);

    drop_for_good(&town, 1, vec![txid]).await;
    let second = sent(&town, txid_of(&alice.run(&format!("bump {txid}:0")).await)).await;
    assert_eq!(second.input[0].previous_output, first.input[0].previous_output);
    assert_eq!(second.output, first.output, "a new txid needs no higher fee");

    town.bridge.controls.mine(6).await.unwrap();
    assert_eq!(news(&alice).await, [""; 0]);
    alice.edit_memory(|memory| assert_eq!(memory["unburied"], json!([])));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dropped_payment_is_neither_cancelled_by_the_next_nor_taken_for_it() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let (controls, to) = (&town.bridge.controls, bob.keelchain_address());
    let pay = |coins| format!("pay {coins} {to}");
    give(&town, &alice, 5).await;
    for (next, total) in [(1, 2.0), (2, 5.0)] {
        let first = txid_of(&alice.run(&(pay(1) + " --again")).await);
        lose_the_mempool(&town).await;
        let elsewhere = format!("pay 1 {}", alice.keelchain_address());
        for command in
            [pay(next), pay(next), pay(next) + " --again", format!("withdraw 1 {to}"), elsewhere]
        {
            let complaint = alice.fail(&command).await;
            assert!(complaint.contains(&format!("bump {first}")), "{command}: {complaint}");
        }
        alice.run("bump").await;
        assert_ne!(txid_of(&alice.run(&pay(next)).await), first);
        controls.mine(1).await.unwrap();
        assert_eq!(coins_of(&bob).await, total);
    }
}

/// A larger coin comes, the cancellations are dropped too, a PSBT was exported beforehand, and two are
/// cancelled for a third amount.
#[tokio::test(flavor = "multi_thread")]
async fn no_cancelled_payment_can_be_mined_beside_whatever_is_paid_in_its_place() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let (keelchain, controls) = (&town.bridge.keelchain, &town.bridge.controls);
    let pay = |coins| format!("pay {coins} {}", bob.keelchain_address());
    give(&town, &alice, 5).await;
    give(&town, &alice, 4).await;
    let mut kept = Vec::new();
    for coins in [1, 2] {
        kept.push(sent(&town, txid_of(&alice.run(&pay(coins)).await)).await);
    }
    let exported = broadcast(&alice, &alice.run(&(pay(3) + " --psbt")).await);
    let drop = Vec::from_iter(kept.iter().map(Transaction::compute_txid));
    lose_the_mempool(&town).await;
    give(&town, &alice, 50).await;
    assert!(alice.fail("cancel").await.contains("name one"));

    let is_held_up = async || {
        for command in [&pay(3), &exported] {
            assert!(alice.fail(command).await.contains("could be a second"), "{command}");
        }
    };
    for is_lost in [true, false] {
        for txid in &drop {
            is_held_up().await;
            alice.run(&format!("cancel {txid}")).await;
        }
        if is_lost {
            lose_the_mempool(&town).await;
        }
    }
    controls.mine(5).await.unwrap();
    is_held_up().await;
    assert_eq!(news(&alice).await, ["contested"; 2]);
    alice.run(&format!("pay 0.1 {}", alice.keelchain_address())).await;

    controls.mine(1).await.unwrap();
    alice.run(&pay(3)).await;
    for old in &kept {
        keelchain.send(old).await.unwrap_err();
    }
    controls.mine(6).await.unwrap();
    assert_eq!((news(&alice).await, coins_of(&bob).await), (vec!["never_made".into(); 2], 3.0));
    alice.edit_memory(|memory| assert_eq!(memory["unburied"], json!([])));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_gets_ahead_of_its_cancellation_is_not_made_anew() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let (keelchain, controls) = (&town.bridge.keelchain, &town.bridge.controls);
    let pay = format!("pay 1 {}", bob.keelchain_address());
    let kept = sent(&town, txid_of(&alice.run(&pay).await)).await;
    let cancellation = broadcast(&alice, &alice.run("cancel --psbt").await);
    let cancellation = sent(&town, txid_of(&alice.run(&cancellation).await)).await;
    assert_eq!(cancellation.output[0].script_pubkey, kept.output[1].script_pubkey);
    assert!(alice.keys().keychain().has(&cancellation.output[0].script_pubkey));

    lose_the_mempool(&town).await;
    keelchain.send(&kept).await.unwrap();
    controls.mine(7).await.unwrap();
    assert!(alice.fail(&format!("cancel {}", kept.compute_txid())).await.contains("too late"));
    assert!(alice.fail(&pay).await.contains("got ahead of its cancellation"));
    assert_eq!(news(&alice).await, ["made_anyway"]);
    assert_eq!(coins_of(&bob).await, 1.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dropped_payment_that_cannot_be_made_is_reported_and_holds_no_coins() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let (keelchain, controls) = (&town.bridge.keelchain, &town.bridge.controls);
    let pay = |size| format!("pay {size} {}", bob.keelchain_address());
    let gift = TxOut { value: Amount::ONE_BTC, script_pubkey: alice.script() };
    let conflicts = vec![wallet::payment(keelchain, &alice.keys(), vec![gift]).await.unwrap()];
    alice.run(&pay("1")).await;
    controls.mine(1).await.unwrap();
    controls.reorg(&keel_client::Reorg { depth: 1, conflicts, ..<_>::default() }).await.unwrap();
    controls.mine(4).await.unwrap();
    assert_eq!(news(&alice).await, ["never_made"]);

    drop_for_good(&town, 1, vec![txid_of(&alice.run(&pay("all")).await)]).await;
    alice.run("cancel").await;
    controls.mine(6).await.unwrap();
    alice.run(&pay("2")).await;
    controls.mine(1).await.unwrap();
    assert_eq!(coins_of(&bob).await, 2.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn status_shows_a_dropped_deposit_whose_command_was_interrupted() {
    let town = Town::with_no_blocks().await;
    let alice = town.funded_user("alice").await;
    alice.interrupt("deposit 2", "unreported").await;
    lose_the_mempool(&town).await;
    let payments = alice.run("status").await["payments"].take();
    let txid = deposit_txid(&alice.run("deposit 2 --no-wait").await);
    assert_eq!(payments, json!([{ "txid": txid, "state": "dropped", "by": null }]));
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
    assert_eq!(news(&alice).await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_from_the_change_of_one_that_was_replaced_ends_with_that_version() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let controls = &town.bridge.controls;
    let pay = |coins| format!("pay {coins} {}", bob.keelchain_address());
    let first = txid_of(&alice.run(&pay(1)).await);
    controls.mine(1).await.unwrap();
    let child = txid_of(&alice.run(&pay(2)).await);
    drop_for_good(&town, 2, vec![first, child]).await;
    assert_eq!(news(&alice).await, ["dropped", "undone"]);
    alice.run(&format!("bump {first}")).await;
    controls.mine(5).await.unwrap();
    assert!(alice.fail(&pay(2)).await.contains("could be a second"));
    assert!(alice.fail(&format!("cancel {child}")).await.contains("ends with that"));

    controls.mine(1).await.unwrap();
    alice.run(&(pay(2) + " --again")).await;
    controls.mine(6).await.unwrap();
    assert_eq!((news(&alice).await, coins_of(&bob).await), (vec!["never_made".into()], 3.0));
    alice.edit_memory(|memory| assert_eq!(memory["unburied"], json!([])));
}

/// Nothing can spend such a coin, so its notice must end another way.
#[tokio::test(flavor = "multi_thread")]
async fn a_payment_from_a_strangers_undone_coin_is_made_anew_only_on_its_users_word() {
    let town = Town::with_no_blocks().await;
    let (stranger, alice) = (town.funded_user("stranger").await, town.user("alice").await);
    let parent = txid_of(&stranger.run(&format!("pay 5 {}", alice.keelchain_address())).await);
    town.bridge.controls.mine(1).await.unwrap();
    let pay = |coins| format!("pay {coins} {}", stranger.keelchain_address());
    let child = txid_of(&alice.run(&pay(1)).await);
    drop_for_good(&town, 2, vec![parent, child]).await;
    give(&town, &alice, 5).await;
    assert!(alice.fail(&pay(2)).await.contains("if they return"));
    assert!(alice.run("cancel").await["txid"].is_null());
    alice.run(&pay(2)).await;
    assert_eq!(news(&alice).await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_psbt_that_is_dropped_is_kept_like_any_payment() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let exported = alice.run(&format!("pay 1 {} --psbt", bob.keelchain_address())).await;
    let txid = txid_of(&alice.run(&broadcast(&alice, &exported)).await);
    let dearer = broadcast(&alice, &alice.run("bump --fee-rate 50 --psbt").await);
    lose_the_mempool(&town).await;
    let complaint = alice.fail(&format!("pay 2 {}", alice.keelchain_address())).await;
    assert!(complaint.contains(&format!("bump {txid}")), "{complaint}");
    alice.run("cancel").await;
    assert!(alice.fail(&dearer).await.contains("cancelled since"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_that_a_lender_has_advanced_is_never_made_again() {
    let town = Town::with_lenders(1).await;
    let alice = town.funded_user("alice").await;
    let txid = deposit_txid(&alice.run("deposit 2 --fast --no-wait").await);
    let coin = [sent(&town, txid).await.input[0].previous_output];
    town.bridge.controls.mine(1).await.unwrap();
    alice.until("status", |status| states(&status["deposits"]) == ["advanced"]).await;
    drop_for_good(&town, 2, vec![txid]).await;

    assert_eq!(news(&alice).await, ["advanced"]);
    for command in ["bump", "cancel"] {
        assert!(alice.fail(command).await.contains("a lender has paid you"));
    }
    assert!(alice.fail("deposit 2 --no-wait").await.contains("keeps its own coins"));
    assert_eq!(town.bridge.keelchain.spenders(&coin).await.unwrap(), [None]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stuck_deposit_gets_no_estimate_but_a_remedy() {
    let town = Town::with_no_blocks().await;
    let (alice, controls) = (town.funded_user("alice").await, &town.bridge.controls);
    let first = sent(&town, deposit_txid(&alice.run("deposit all --no-wait").await)).await;
    controls.set_strangers(1.5, 8.0).await.unwrap();
    controls.mine(2).await.unwrap();
    let stuck = alice.run("status").await["deposits"][0].take();
    assert_eq!((&stuck["state"], &stuck["blocks_left"]), (&json!("fee_too_low"), &Value::Null));

    assert!(alice.fail("bump").await.contains("--from-amount"));
    let dearer = txid_of(&alice.run("bump --from-amount --fee-rate 900").await);
    let fee = Amount::from_int_btc(10) - sent(&town, dearer).await.output[0].value;
    assert_eq!(fee.to_sat(), 900 * first.vsize() as u64);
    controls.mine(1).await.unwrap();
    let deposit = alice.run("status").await["deposits"][0].take();
    assert_eq!((deposit_txid(&deposit), &deposit["state"]), (dearer, &json!("signing")));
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
async fn a_deposit_of_all_is_finished_though_a_reorg_has_barred_its_txid() {
    let town = Town::with_no_blocks().await;
    let alice = town.funded_user("alice").await;
    let first = bar(&town, &alice, "deposit all").await;
    let second = sent(&town, deposit_txid(&alice.run("deposit all --no-wait").await)).await;
    assert_eq!(second.output, first.output);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_whose_txid_a_reorg_has_barred_is_finished_to_the_address_that_it_first_paid() {
    let town = Town::with_no_blocks().await;
    let alice = town.funded_user("alice").await;
    let first = bar(&town, &alice, "deposit 2").await;
    let outpoint = alice.run("deposit 2 --fast --no-wait").await["deposit"].take();
    let second = serde_json::from_value::<OutPoint>(outpoint).unwrap().txid;
    let second = town.bridge.keelchain.transaction(second).await.unwrap().unwrap().transaction;
    assert_eq!(second.input[0].previous_output, first.input[0].previous_output);
    assert_eq!(second.output[0], first.output[0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_whose_coin_is_only_in_the_mempool_can_be_cancelled() {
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

    assert!(alice.fail(&pay).await.contains("could be a second"));
    alice.run(&format!("cancel {}", child.compute_txid())).await;
    controls.mine(6).await.unwrap();
    alice.run(&(pay + " --again")).await;
    keelchain.send(&child).await.unwrap_err();
}

/// Release bb0feab3 gave a payment up with a mark, and no cancellation.
#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_an_older_wallet_gave_up_is_neither_sent_nor_forgotten() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let txid = txid_of(&alice.run(&format!("pay 1 {}", bob.keelchain_address())).await);
    lose_the_mempool(&town).await;
    alice.edit_memory(|memory| memory["given_up"] = json!([txid]));
    assert_eq!(news(&alice).await, ["dropped"]);
    alice.run("cancel").await;
    town.bridge.controls.mine(6).await.unwrap();
    assert_eq!((news(&alice).await, coins_of(&bob).await), (vec!["never_made".into()], 0.0));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_deposit_is_no_news_once_its_end_is_buried_and_told() {
    let town = Town::with_no_blocks().await;
    let alice = town.funded_user("alice").await;
    alice.interrupt("deposit 2", "unreported").await;
    alice.run("cancel").await;
    town.bridge.controls.mine(7).await.unwrap();
    assert_eq!(news(&alice).await, ["never_made"]);
    assert_eq!(news(&alice).await, [""; 0]);
}
