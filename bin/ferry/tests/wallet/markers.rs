//! Keelchain is the record of each `--id` of a `pay` or a `deposit`, so no wallet file is needed.

use bitcoin::{
    TxOut,
    hashes::{Hash, sha256},
};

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
    town.bridge.controls.mine(6).await.unwrap();
    let told = alice.run("status").await["payments"].take();
    let line = told.as_array().unwrap().iter().find(|it| txid_of(it) == rent).unwrap();
    assert_eq!((&line["state"], &line["by"]), (&"made_anyway".into(), &made.to_string().into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_another_copy_has_lowered_is_made() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let (second, controls) = (town.restore("second", &alice).await, &town.bridge.controls);
    for id in [" --id a", ""] {
        alice.run(&format!("pay all {}{id}", bob.keelchain_address())).await;
        second.run("bump --from-amount --fee-rate 50").await;
        controls.mine(6).await.unwrap();
        assert!(alice.run("status").await["payments"][0].is_null());
        give(&town, &alice, 5).await;
    }

    let before = coins_of(&bob).await;
    alice.run(&format!("pay all {}", bob.keelchain_address())).await;
    second.run("bump --from-amount --fee-rate 50").await;
    alice.run("cancel").await;
    controls.mine(1).await.unwrap();
    assert_eq!(coins_of(&bob).await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_whose_cancellation_was_displaced_is_not_called_closed() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let pay = |id| format!("pay 1 {} --id {id}", bob.keelchain_address());
    alice.run(&pay("rent")).await;
    alice.run("cancel").await;
    lose_the_mempool(&town).await;
    town.restore("second", &alice).await.run(&pay("power")).await;
    town.bridge.controls.mine(6).await.unwrap();
    alice.run("status").await;
    let made = txid_of(&alice.run(&pay("rent")).await);
    assert_eq!(txid_of(&town.restore("third", &alice).await.run(&pay("rent")).await), made);
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_deposits_under_one_id_the_file_keeps_the_one_that_pays() {
    let town = Town::with_no_blocks().await;
    let alice = town.funded_user("alice").await;
    let orders = [1, 2].map(|coins| format!("deposit {coins} --no-wait --id a"));
    let (one, two) = tokio::join!(alice.attempt(&orders[0], ""), alice.attempt(&orders[1], ""));
    assert_ne!(one.is_ok(), two.is_ok());
    let (paid, refused) = (usize::from(two.is_ok()), usize::from(one.is_ok()));
    assert_eq!(alice.run(&orders[paid]).await["resumed"], true);
    assert!(alice.fail(&orders[refused]).await.contains("another payment"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_behind_the_wallets_coins_gets_no_payment_forgotten() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let pay = format!("pay 1 {} --id a", bob.keelchain_address());
    let txid = txid_of(&alice.run(&pay).await);
    town.bridge.controls.mine(8).await.unwrap();
    let behind = keelchain::Node::start(keelchain::Config::for_tests()).unwrap();
    let restored = town.restore("restored", &alice).await;
    restored.run(&pay).await;
    for wallet in [&alice, &restored] {
        for command in [pay.clone(), format!("cancel {txid}")] {
            let error = wallet.fail(&format!("{command} --keelchain {}", behind.rpc_url())).await;
            assert!(error.contains("node is behind, and can't say"), "{error}");
        }
    }
    assert_eq!(txid_of(&alice.run(&pay).await), txid);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_longer_foreign_chain_does_not_make_the_wallets_own_node_look_behind() {
    let town = Town::with_no_blocks().await;
    let (stranger, alice) = (town.funded_user("stranger").await, town.user("alice").await);
    let controls = &town.bridge.controls;
    let parent = txid_of(&stranger.run(&format!("pay 5 {}", alice.keelchain_address())).await);
    controls.mine(1).await.unwrap();
    let txid = txid_of(&alice.run(&format!("pay 1 {}", stranger.keelchain_address())).await);

    let foreign = keelchain::Node::start(keelchain::Config::for_tests()).unwrap();
    let height = town.bridge.keelchain.tip().await.unwrap().height;
    keel_client::Controls::new(foreign.control_url()).mine(height + 20).await.unwrap();
    alice.run(&format!("status --keelchain {}", foreign.rpc_url())).await;
    alice.fail(&format!("bump --keelchain {}", foreign.rpc_url())).await;

    let reorg = keel_client::Reorg { depth: 1, drop: vec![parent], ..<_>::default() };
    controls.reorg(&reorg).await.unwrap();
    assert_eq!(alice.run("status").await["payments"][0]["state"], "undone");
    assert!(alice.run(&format!("cancel {txid}")).await["txid"].is_null());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fee_that_is_raised_through_a_lagging_node_makes_no_earlier_payment_again() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let raised = async || {
        alice.run(&format!("pay 1 {}", bob.keelchain_address())).await;
        txid_of(&alice.run("bump --fee-rate 50").await)
    };
    let (first, controls) = (raised().await, &town.bridge.controls);
    controls.mine(6).await.unwrap();
    alice.run("status").await;
    // To the wallet this looks just like a node that has yet to get those blocks.
    controls.reorg(&keel_client::Reorg { depth: 6, ..<_>::default() }).await.unwrap();
    lose_the_mempool(&town).await;
    assert_ne!(raised().await, first);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_belongs_to_the_order_that_a_ledger_has_paid_under_it() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let pay = |coins| format!("pay {coins} {} --id a", bob.keelchain_address());
    alice.run(&pay(2)).await;
    lose_the_mempool(&town).await;
    town.restore("second", &alice).await.run(&pay(1)).await;
    town.bridge.controls.mine(6).await.unwrap();
    assert_eq!(alice.run("status").await["payments"][0]["state"], "never_made");
    assert!(alice.fail(&pay(2)).await.contains("another payment"));

    let signer = harness::bridge::Wallets::key(0);
    let quay = wallet::Bridge::new(town.bridge.public.clone()).unwrap().quay;
    let gift = quay_state::Action::transfer(alice.key().id(), bitcoin::Amount::ONE_BTC);
    quay.submit(quay.signer(signer).sign(quay.network().fee, gift)).await.unwrap();
    let send = |coins| format!("send {coins} {} --id b", bob.account());
    alice.fail(&send(10.0)).await;
    alice.run(&send(0.1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_with_an_id_is_not_signed_again_from_fewer_coins() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let pay = |coins, id| format!("pay {coins} {} --id {id}", bob.keelchain_address());
    give(&town, &alice, 5).await;
    let power = txid_of(&alice.run(&pay(1, "power")).await);
    town.bridge.controls.mine(1).await.unwrap();
    let rent = txid_of(&alice.run(&pay(10, "rent")).await);
    town.bridge.controls.reorg(&keel_client::Reorg { depth: 1, ..<_>::default() }).await.unwrap();
    lose_the_mempool(&town).await;
    assert!(alice.fail(&format!("bump {rent}")).await.contains("could be paid twice"));
    for txid in [power, rent] {
        alice.run(&format!("bump {txid}")).await;
    }
    town.bridge.controls.mine(1).await.unwrap();
    assert_eq!(coins_of(&bob).await, 11.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_with_an_id_that_lacks_a_coin_is_not_offered_a_bump_that_would_refuse() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let (stranger, controls) = (town.funded_user("stranger").await, &town.bridge.controls);
    let gift = txid_of(&stranger.run(&format!("pay 5 {}", alice.keelchain_address())).await);
    controls.mine(1).await.unwrap();
    let pay = format!("pay 12 {} --id rent", bob.keelchain_address());
    alice.run(&pay).await;
    let reorg = keel_client::Reorg { depth: 1, drop: vec![gift], ..<_>::default() };
    controls.reorg(&reorg).await.unwrap();
    assert_eq!(alice.run("status").await["payments"][0]["state"], "dropped");
    let advice = alice.fail(&pay).await;
    assert!(advice.contains("Once they are back"), "{advice}");
    alice.run("cancel").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_with_no_leading_zeros_finishes_the_payment_that_had_them() {
    let town = Town::with_no_blocks().await;
    let alice = town.funded_user("alice").await;
    give(&town, &alice, 5).await;
    alice.interrupt("deposit 1 --id 00101", "unreported").await;
    lose_the_mempool(&town).await;
    let first = txid_of(&alice.run("status").await["payments"][0]);
    let again = alice.run("deposit 1 --no-wait --id 101").await;
    assert_eq!(again["deposit"], format!("{first}:0"));

    // Release b1c5baa3 kept an id as it was typed, and no ledger has those.
    let hash = |id: &str| sha256::Hash::hash(id.as_bytes()).to_string();
    alice.edit_memory(|memory| memory["named"][hash("007")] = memory["named"][hash("101")].clone());
    assert_eq!(alice.run("deposit 1 --no-wait --id 007").await["deposit"], again["deposit"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_from_a_released_file_gets_its_floor_from_any_command_that_sees_it() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    give(&town, &alice, 5).await;
    let pay = format!("pay 1 {}", bob.keelchain_address());
    let txid = txid_of(&alice.run(&format!("{pay} --id a")).await);
    let behind = keelchain::Node::start(keelchain::Config::for_tests()).unwrap();
    for command in [format!("bump {txid}"), format!("{pay} --id a"), pay] {
        alice.edit_memory(|it| _ = it.as_object_mut().unwrap().remove("keelchain_floors"));
        alice.run(&command).await;
        let cancel = format!("cancel {txid} --keelchain {}", behind.rpc_url());
        let error = alice.fail(&cancel).await;
        assert!(error.contains("node is behind"), "{command}: {error}");
    }
}
