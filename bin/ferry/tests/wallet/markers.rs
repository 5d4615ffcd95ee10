//! Keelchain is the record of each `--id` of a `pay` or a `deposit`, so no wallet file is needed.

use bitcoin::TxOut;

use crate::wallet::{
    dropped::{coins_of, give, lose_the_mempool, sent, txid_of},
    user::Town,
};

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_wallet_finds_each_id_in_the_mempool_and_in_blocks() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let to = bob.keelchain_address();
    for (id, order, field) in [
        ("a", format!("pay 1 {to}"), "txid"),
        ("b", "deposit 2 --no-wait".into(), "deposit"),
        ("c", format!("pay all {to}"), "txid"),
    ] {
        let command = format!("{order} --id {id}");
        let first = alice.run(&command).await;
        for copy in ["early", "late"] {
            let again = town.restore(&format!("{id}-{copy}"), &alice).await.run(&command).await;
            assert_eq!((&again[field], &again["resumed"]), (&first[field], &true.into()));
            town.bridge.controls.mine(1).await.unwrap();
        }
    }
    give(&town, &alice, 5).await;
    let restored = town.restore("restored", &alice).await;
    for command in [format!("pay 2 {to} --id a"), format!("pay 2 {to} --id b")] {
        assert!(restored.fail(&command).await.contains("another payment"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_wallets_payment_conflicts_with_a_dropped_one_that_it_never_saw() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let command = format!("pay 1 {} --id a", bob.keelchain_address());
    let first = sent(&town, txid_of(&alice.run(&command).await)).await;
    lose_the_mempool(&town).await;
    give(&town, &alice, 50).await;

    // A stranger who saw it copies every output but the payee's.
    let (stranger, keelchain) = (town.funded_user("stranger").await, &town.bridge.keelchain);
    let copied: Vec<TxOut> = first.output[1..].into();
    let forged = wallet::payment(keelchain, &stranger.keys(), copied).await.unwrap();
    keelchain.send(&forged).await.unwrap();

    town.restore("restored", &alice).await.run(&command).await;
    town.bridge.controls.mine(1).await.unwrap();
    assert_eq!(coins_of(&bob).await, 1.0);
    let _is_refused_or_known = keelchain.send(&first).await;
    town.bridge.controls.mine(1).await.unwrap();
    assert_eq!(coins_of(&bob).await, 1.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_copy_of_a_wallet_gives_an_id_the_same_ending() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let (restored, controls) = (town.restore("restored", &alice).await, &town.bridge.controls);
    let pay = |id| format!("pay 1 {} --id {id}", bob.keelchain_address());
    alice.run(&pay("cancelled")).await;
    alice.run("cancel").await;
    assert!(restored.fail(&pay("cancelled")).await.contains("can still be mined"));
    controls.mine(6).await.unwrap();
    assert!(restored.fail(&pay("cancelled")).await.contains("closed unpaid"));

    // The first copy's transaction is never made, and yet its id is paid.
    alice.run(&pay("paid")).await;
    lose_the_mempool(&town).await;
    restored.run(&format!("pay 2 {}", alice.keelchain_address())).await;
    controls.mine(6).await.unwrap();
    let made = txid_of(&restored.run(&pay("paid")).await);
    assert_eq!(txid_of(&alice.run(&pay("paid")).await), made);
    controls.mine(1).await.unwrap();
    assert_eq!(coins_of(&bob).await, 1.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_wallet_raises_the_fee_of_a_payment_that_waits() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let command = format!("pay 1 {} --id a", bob.keelchain_address());
    let first = txid_of(&alice.run(&command).await);
    let raised = txid_of(&town.restore("second", &alice).await.run("bump --fee-rate 50").await);
    assert_ne!(raised, first);
    town.bridge.controls.mine(1).await.unwrap();
    assert_eq!(txid_of(&town.restore("third", &alice).await.run(&command).await), raised);
    assert_eq!(coins_of(&bob).await, 1.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_through_a_node_that_lacks_an_equal_buried_one_is_not_taken_for_that() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let (pay, controls) = (format!("pay 1 {}", bob.keelchain_address()), &town.bridge.controls);
    for ids in [["", ""], [" --id january", " --id february"]] {
        let first = sent(&town, txid_of(&alice.run(&(pay.clone() + ids[0])).await)).await;
        controls.mine(6).await.unwrap();
        alice.run("status").await;
        // To the wallet this looks just like a node that has yet to get those blocks.
        controls.reorg(&keel_client::Reorg { depth: 6, ..<_>::default() }).await.unwrap();
        lose_the_mempool(&town).await;
        assert_ne!(txid_of(&alice.run(&(pay.clone() + ids[1])).await), first.compute_txid());
        lose_the_mempool(&town).await;
        town.bridge.keelchain.send(&first).await.unwrap();
        controls.mine(6).await.unwrap();
        assert_eq!(alice.run("status").await["payments"][0]["state"], "never_made");
    }
    // Nothing on Keelchain has closed that id, so no copy of the wallet may ask for another.
    alice.run(&format!("{pay} --id february")).await;
    controls.mine(1).await.unwrap();
    assert_eq!(coins_of(&bob).await, 3.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_copies_that_cross_call_no_paid_id_closed_and_no_open_one_cancelled() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let pay = |coins, id| format!("pay {coins} {} --id {id}", bob.keelchain_address());
    give(&town, &alice, 5).await;
    let power = txid_of(&alice.run(&pay(2, "power")).await);
    let rent = txid_of(&alice.run(&pay(1, "rent")).await);
    lose_the_mempool(&town).await;
    let made = txid_of(&town.restore("second", &alice).await.run(&pay(1, "rent")).await);
    let kept = sent(&town, made).await;
    lose_the_mempool(&town).await;
    alice.run(&format!("cancel {rent}")).await;
    town.bridge.controls.mine(1).await.unwrap();
    town.bridge.keelchain.send(&kept).await.unwrap();
    assert!(alice.fail(&format!("cancel {power}")).await.contains("stays open"));
    let third = town.restore("third", &alice).await;
    assert!(third.fail(&pay(3, "rent")).await.contains("another payment"));
    assert_eq!(txid_of(&third.run(&pay(1, "rent")).await), made);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_another_copy_has_lowered_is_made() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    alice.run(&format!("pay all {} --id a", bob.keelchain_address())).await;
    town.restore("second", &alice).await.run("bump --from-amount --fee-rate 50").await;
    town.bridge.controls.mine(6).await.unwrap();
    assert!(alice.run("status").await["payments"][0].is_null());
}
