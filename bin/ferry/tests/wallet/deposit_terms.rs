//! What a deposit will cost, and the payees that the wallet refuses.

use bitcoin::{Address, Amount, Script, TxOut, address::NetworkUnchecked};
use harness::bridge::SEQUENCER;
use serde_json::Value;
use tx_graph::{OperatorId, RosterId};

use crate::wallet::{states, units, user::Town};

fn script_of(invitation: &Value) -> bitcoin::ScriptBuf {
    let address = serde_json::from_value(invitation["address"].clone()).unwrap();
    Address::<NetworkUnchecked>::assume_checked(address).script_pubkey()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_shows_what_will_arrive_and_is_held_and_refunded_under_any_cap() {
    let town = Town::start().await;
    let (alice, controls) = (town.funded_user("alice").await, &town.bridge.controls);
    let quote = alice.run("deposit 0.001 --quote").await;
    assert_eq!([&quote["minted"], &quote["fee_max"]].map(units), [98_075, 10_000]);
    let said = alice.run_unagreed("deposit 0.001").await;
    assert!(said.contains("About 0.00098075 coins reaches Quay"), "{said}");

    // With the lowest cap, the least deposit is held at normal fees.
    let refusal = alice.fail("deposit 0.001 --fee-cap 1").await;
    assert!(
        refusal.contains("wait for fees to fall") && refusal.contains("--fee-cap 10"),
        "{refusal}"
    );
    let script_pubkey = script_of(&alice.run("deposit --fast --fee-cap 1").await);
    controls.fund(&[TxOut { value: Amount::from_sat(100_000), script_pubkey }]).await.unwrap();
    alice.until("status", |status| states(&status["deposits"]) == ["held"]).await;

    // Its words alone find it.
    let restored = town.restore("restored", &alice).await;
    restored.until("status", |status| states(&status["deposits"]) == ["refundable"]).await;
    assert_eq!(states(&restored.run("refund").await["refunds"]), ["refunding"]);
    alice.until("status", |status| states(&status["deposits"]) == ["refunded"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fee_of_over_a_twentieth_is_pointed_out_and_a_higher_cap_lets_a_deposit_cross() {
    let town = Town::start().await;
    let alice = town.funded_user("alice").await;
    town.bridge.controls.set_strangers(1.2, 10.0).await.unwrap();
    alice.until("deposit 0.001 --quote", |quote| quote["minted"].is_null()).await;
    assert!(alice.fail("deposit 0.001").await.contains("add --fee-cap 50"));
    let warns = async |command| alice.run_unagreed(command).await.contains("won't arrive");
    assert!(warns("deposit 0.001 --fee-cap 50 --psbt").await && !warns("deposit 1 --psbt").await);
    let minted = units(&alice.run("deposit 0.001 --fee-cap 50").await["amount"]);
    assert!((50_000..90_000).contains(&minted), "{minted}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_command_pays_the_bridges_own_scripts_or_too_little_to_a_deposit_address() {
    let town = Town::start().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    alice.run("deposit 2").await;
    let before = alice.run("balance").await;
    let client = wallet::Bridge::new(town.bridge.public.clone()).unwrap();
    let founders = client.roster(RosterId(0)).await.unwrap();
    let context = founders.context().unwrap();
    let address = |script: &Script| Address::from_script(script, keel_client::NETWORK).unwrap();
    let vault = address(context.covenant().lot().script_pubkey());
    let receipts = address(context.receipt(OperatorId(1)).unwrap().script_pubkey());
    let bobs = address(&script_of(&bob.run("deposit").await));
    for (payment, why) in [
        (format!("1 {vault}"), "the bridge's vault"),
        (format!("1 {}", address(context.baton().script_pubkey())), "the bridge's batons"),
        (format!("1 {receipts}"), "operator's receipts"),
        (format!("0.0005 {bobs}"), "credited only for 0.001"),
    ] {
        for command in [
            format!("withdraw {payment}"),
            format!("pay {payment}"),
            format!("pay {payment} --psbt"),
        ] {
            let refusal = alice.fail(&command).await;
            assert!(refusal.contains(why), "{command}: {refusal}");
        }
    }
    assert_eq!(alice.run("balance").await, before);

    let cluster = &town.bridge.cluster;
    cluster.kill(&cluster.nodes_of(SEQUENCER));
    assert!(alice.fail(&format!("pay 1 {vault}")).await.contains("the bridge's vault"));
    alice.run(&format!("pay 1 {}", bob.keelchain_address())).await;
}
