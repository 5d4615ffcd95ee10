//! Payments on Keelchain, seen through a node that lags or changed by another copy of the wallet.

use crate::wallet::{
    dropped::{coins_of, give, lose_the_mempool, sent, txid_of},
    user::Town,
};

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_through_a_node_that_lacks_an_equal_buried_one_is_not_taken_for_that() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let (pay, controls) =
        (format!("pay 1 {} --again", bob.keelchain_address()), &town.bridge.controls);
    let first = sent(&town, txid_of(&alice.run(&pay).await)).await;
    controls.mine(6).await.unwrap();
    alice.run("status").await;
    // To the wallet this looks just like a node that has yet to get those blocks.
    controls.reorg(&keel_client::Reorg { depth: 6, ..<_>::default() }).await.unwrap();
    lose_the_mempool(&town).await;
    assert_ne!(txid_of(&alice.run(&pay).await), first.compute_txid());
    lose_the_mempool(&town).await;
    town.bridge.keelchain.send(&first).await.unwrap();
    controls.mine(6).await.unwrap();
    assert_eq!(alice.run("status").await["payments"][0]["state"], "never_made");
    alice.run(&pay).await;
    controls.mine(1).await.unwrap();
    assert_eq!(coins_of(&bob).await, 2.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_another_copy_has_lowered_is_made() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let (second, controls) = (town.restore("second", &alice).await, &town.bridge.controls);
    alice.run(&format!("pay all {}", bob.keelchain_address())).await;
    second.run("bump --from-amount --fee-rate 50").await;
    controls.mine(6).await.unwrap();
    assert!(alice.run("status").await["payments"][0].is_null());
    give(&town, &alice, 5).await;

    let before = coins_of(&bob).await;
    alice.run(&format!("pay all {} --again", bob.keelchain_address())).await;
    second.run("bump --from-amount --fee-rate 50").await;
    alice.run("cancel").await;
    controls.mine(1).await.unwrap();
    assert_eq!(coins_of(&bob).await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_behind_the_wallets_coins_gets_no_payment_forgotten() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let pay = format!("pay 1 {}", bob.keelchain_address());
    let txid = txid_of(&alice.run(&pay).await);
    let restored = town.restore("restored", &alice).await;
    restored.run("bump").await;
    town.bridge.controls.mine(8).await.unwrap();
    let behind = keelchain::Node::start(keelchain::Config::for_tests()).unwrap();
    for wallet in [&alice, &restored] {
        for command in [pay.clone(), format!("cancel {txid}")] {
            let error = wallet.fail(&format!("{command} --keelchain {}", behind.rpc_url())).await;
            assert!(error.contains("node is behind, and can't say"), "{error}");
        }
    }
    assert_eq!(txid_of(&alice.run(&format!("bump {txid}")).await), txid);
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
        alice.run(&format!("pay 1 {} --again", bob.keelchain_address())).await;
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
async fn a_payment_from_a_released_file_gets_its_floor_from_any_command_that_sees_it() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    give(&town, &alice, 5).await;
    let pay = format!("pay 1 {}", bob.keelchain_address());
    let txid = txid_of(&alice.run(&pay).await);
    let behind = keelchain::Node::start(keelchain::Config::for_tests()).unwrap();
    for command in [format!("bump {txid}"), "status".into(), pay + " --again"] {
        alice.edit_memory(|it| _ = it.as_object_mut().unwrap().remove("keelchain_floors"));
        alice.run(&command).await;
        let cancel = format!("cancel {txid} --keelchain {}", behind.rpc_url());
        let error = alice.fail(&cancel).await;
        assert!(error.contains("node is behind"), "{command}: {error}");
    }
}
