//! Payments that Keelchain drops after their commands have ended. Blocks come only on demand.

use bitcoin::{Amount, OutPoint, TxOut, Txid};
use harness::{bridge::KEELCHAIN_NODE, cluster::Disk};
use serde_json::{Value, json};

use crate::{
    units,
    user::{PATIENCE, Town},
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
        assert!(complaint.contains(&format!("sent again, as {first}")), "{complaint}");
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
