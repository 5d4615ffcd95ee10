//! `ferry wallet` and `ferry devnet`, run as a user would, against real processes.

mod advances;
mod copies;
mod crowded_out;
mod custody;
mod custody_under_load;
mod deposit_terms;
mod devnet;
mod dropped;
mod expiry;
mod false_announcements;
mod fees;
mod files;
mod fresh_addresses;
mod invoices;
mod lagging_indexer;
mod large;
mod locks;
mod markers;
mod mistakes;
mod no_deadline;
mod outages;
mod overlaps;
mod paying_once;
mod retries;
mod roster_announcements;
pub mod swaps;
pub(crate) mod user;

use std::time::Duration;

use bitcoin::{Address, Amount, TxOut, address::NetworkUnchecked};
use harness::bridge::{OPERATOR, SEQUENCER};
use harness::cluster::Disk;
use harness::playground::{self, RELAY_NODE};
use serde_json::Value;
use user::Town;

fn units(value: &Value) -> u64 {
    value.as_u64().unwrap()
}

fn states(list: &Value) -> Vec<&str> {
    let mut states: Vec<_> =
        list.as_array().unwrap().iter().map(|it| it["state"].as_str().unwrap()).collect();
    states.sort_unstable();
    states
}

#[tokio::test(flavor = "multi_thread")]
async fn coins_go_in_move_and_come_out_and_a_restored_wallet_sees_it_all() {
    let town = Town::start().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let minted = alice.run("deposit 2").await;
    assert_eq!(minted["state"], "minted");
    assert!((199_990_000..200_000_000).contains(&units(&minted["amount"])));

    alice.run(&format!("send 0.5 {}", bob.account())).await;
    assert_eq!(units(&bob.run("balance").await["quay"]), 50_000_000);
    assert!(bob.fail(&format!("send 0.6 {}", alice.account())).await.contains("needs 0.6 coins"));
    assert!(bob.fail("withdraw 0.1 --max-fee 0.00000001").await.contains("raise --max-fee"));
    assert!(bob.fail("deposit 1").await.contains("too little"));

    let quote = units(&bob.run("withdraw 0.25 --quote").await["fee"]);
    let paid = bob.run("withdraw 0.25").await;
    assert_eq!(units(&paid["withdrawals"][0]["fee"]), quote);
    let balance = bob.run("balance").await;
    assert_eq!(units(&balance["keelchain"]), 25_000_000);
    assert_eq!(units(&balance["quay"]), 25_000_000 - quote - town.quay_fee_units());

    let restored = town.restore("bob again", &bob).await;
    assert_eq!(restored.run("balance").await, balance);
    restored.until("status", |status| states(&status["withdrawals"]) == ["paid"]).await;

    // Long after Quay has forgotten both crossings, the deposit still doesn't look unfinished.
    town.bridge.controls.mine(town.bridge.public.settings.history_blocks + 1).await.unwrap();
    let quay = wallet::Bridge::new(town.bridge.public.clone()).unwrap().quay;
    let outpoint = alice.run("status").await["deposits"][0]["deposit"].take();
    let row = quay_state::keys::deposits(&serde_json::from_value(outpoint).unwrap());
    crate::operating::site::until(async || quay.read(&row).await.unwrap().value, Option::is_none)
        .await;
    assert_eq!(states(&alice.run("status").await["deposits"]), ["minted"], "operators keep it");
    town.bridge.cluster.kill(&town.bridge.cluster.nodes_of(OPERATOR));
    alice.until("status", |status| states(&status["deposits"]) == ["settled"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn all_empties_a_balance_and_a_uri_is_paid_on_either_ledger() {
    let town = Town::start().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let address = bob.keys().address();
    alice.run("deposit 1").await;
    alice.run(&format!("pay bitcoin:{address}?amount=0.5&label=Bob")).await;
    bob.until("balance", |it| units(&it["keelchain"]) == 50_000_000).await;

    assert!(units(&alice.run("deposit all").await["amount"]) > 849_900_000);
    alice.run(&format!("withdraw bitcoin:{address}?amount=0.25")).await;
    assert_eq!(units(&bob.run("balance").await["keelchain"]), 75_000_000);
    alice.run(&format!("send all {}", bob.account())).await;
    let balance = alice.run("balance").await;
    assert_eq!((units(&balance["quay"]), units(&balance["keelchain"])), (0, 0));
    assert!(alice.fail("withdraw all").await.contains("too little for the fee"));
    assert!(alice.fail(&format!("pay all {address}")).await.contains("too little for the fee"));

    let paid = units(&bob.run("withdraw all").await["withdrawals"][0]["amount"]);
    let balance = bob.run("balance").await;
    assert!(paid > 920_000_000 && units(&balance["quay"]) <= 1, "a unit may be lost to rounding");
    assert_eq!(units(&balance["keelchain"]), 75_000_000 + paid);
}

#[tokio::test(flavor = "multi_thread")]
async fn old_crossings_come_from_an_indexer_that_was_killed_and_nothing_false_is_said_without_it() {
    let town = Town::start().await;
    let (cluster, alice) = (&town.bridge.cluster, town.funded_user("alice").await);
    playground::start_relay(&town.bridge).await.unwrap();
    let mut minted = alice.run("deposit 2").await;
    // A warning is about the bridge when the command began, and a starved Quay does fall behind.
    let warnings = minted.as_object_mut().unwrap().remove("warnings");
    assert!(warnings.is_none_or(|it| it == serde_json::json!(["quay_behind"])));
    alice
        .until("withdraw 0.25 --quote", |it| it["warnings"].as_array().is_none_or(Vec::is_empty))
        .await;
    for _ in 0..3 {
        cluster.kill(&[RELAY_NODE]);
        alice.run("withdraw 0.25 --again").await;
        cluster.start(&[RELAY_NODE], Disk::Kept).unwrap();
        cluster.wait_ready(&[RELAY_NODE], Duration::from_secs(60)).await.unwrap();
    }

    // The last ones end and leave the state while it is down, as are the operators' archives.
    cluster.kill(&[RELAY_NODE]);
    cluster.kill(&cluster.nodes_of(OPERATOR));
    alice.until("status", |status| states(&status["withdrawals"]).is_empty()).await;
    let status = alice.run("status").await;
    assert_eq!(
        (states(&status["deposits"]), &status["indexer_answered"]),
        (vec!["settled"], &false.into())
    );

    cluster.start(&[RELAY_NODE], Disk::Kept).unwrap();
    let restored = town.restore("alice again", &alice).await;
    restored.until("status", |it| states(&it["withdrawals"]) == ["paid"; 3]).await;
    assert_eq!(restored.run("status").await["deposits"], serde_json::json!([minted]));
}

#[tokio::test(flavor = "multi_thread")]
async fn of_a_rejected_payment_and_the_next_only_one_lands() {
    let town = Town::start().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    alice.run("deposit 2").await;
    let quay = wallet::Bridge::new(town.bridge.public.clone()).unwrap().quay;
    let send = |coins| format!("send {coins} {}", bob.account());
    // What nodes could do with a good request that they had falsely said no to.
    let land_after_all = async |nonce| {
        let action = quay_state::Action::transfer(bob.key().id(), Amount::ONE_SAT);
        quay.submit(alice.key().sign_until(
            quay.network().id,
            (nonce, user::soon()),
            quay.network().fee,
            action,
        ))
        .await
    };

    alice.fail(&send("3")).await;
    let nonce = alice.rejected_nonce();
    alice.run(&send("0.5")).await;
    assert!(land_after_all(nonce).await.is_err());

    alice.fail(&send("3")).await;
    land_after_all(alice.rejected_nonce()).await.unwrap();
    assert!(alice.fail(&send("0.4")).await.contains("landed after all"));
    assert_eq!(units(&bob.run("balance").await["quay"]), 50_000_001);
    alice.run(&send("0.4")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawals_reach_every_standard_kind_of_address() {
    let town = Town::start().await;
    let alice = town.funded_user("alice").await;
    alice.run("deposit 2").await;
    let (key, script) =
        (bitcoin::CompressedPublicKey(town.any_key()), bitcoin::ScriptBuf::from(vec![0x51]));
    let network = keel_client::NETWORK;
    let addresses = [
        Address::p2pkh(key, network),
        Address::p2shwpkh(&key, network),
        Address::p2wpkh(&key, network),
        Address::p2wsh(&script, network),
    ];
    for address in addresses {
        alice.run(&format!("withdraw 0.1 {address}")).await;
        let found = town.bridge.keelchain.scan(&[address.script_pubkey()]).await.unwrap().unspents;
        assert_eq!(
            found.iter().map(|it| it.output.value.to_sat()).collect::<Vec<_>>(),
            [10_000_000]
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_address_paid_thrice_mints_twice_and_refunds_the_tiny_payment_with_every_node_down() {
    let town = Town::start().await;
    let carol = town.user("carol").await;
    let address: Address<NetworkUnchecked> =
        serde_json::from_value(carol.run("deposit").await["address"].take()).unwrap();
    let script_pubkey = address.assume_checked().script_pubkey();
    for units in [100_000_000, 300_000_000, 50_000] {
        let output = TxOut { value: Amount::from_sat(units), script_pubkey: script_pubkey.clone() };
        town.bridge.controls.fund(&[output]).await.unwrap();
    }
    carol
        .until("status", |status| {
            states(&status["deposits"]) == ["minted", "minted", "unsweepable"]
        })
        .await;
    assert!((399_980_000..400_000_000).contains(&units(&carol.run("balance").await["quay"])));
    assert!(states(&carol.run("refund").await["refunds"]).is_empty(), "it hasn't timed out");

    let cluster = &town.bridge.cluster;
    cluster.kill(&[cluster.nodes_of(SEQUENCER), cluster.nodes_of(OPERATOR)].concat());
    town.bridge.controls.mine(48).await.unwrap();
    let restored = town.restore("carol again", &carol).await;
    assert_eq!(states(&restored.run("refund").await["refunds"]), ["refunding"]);
    town.bridge.controls.mine(1).await.unwrap();
    let back = town.bridge.keelchain.scan(&[carol.script()]).await.unwrap().unspents;
    assert!((45_000..50_000).contains(&back[0].output.value.to_sat()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refund_that_waits_is_replaced_at_the_rate_that_its_user_names() {
    let town = Town::start().await;
    let (dave, controls) = (town.user("dave").await, &town.bridge.controls);
    let address = serde_json::from_value(dave.run("deposit").await["address"].take()).unwrap();
    let script_pubkey = Address::<NetworkUnchecked>::assume_checked(address).script_pubkey();
    controls.set_pace(keel_client::MiningPace::OnDemand).await.unwrap();
    controls.fund(&[TxOut { value: Amount::from_sat(50_000), script_pubkey }]).await.unwrap();
    controls.mine(48).await.unwrap();
    for command in ["refund", "refund --fee-rate 100"] {
        assert_eq!(states(&dave.run(command).await["refunds"]), ["refunding"]);
    }
    controls.mine(1).await.unwrap();
    let back = town.bridge.keelchain.scan(&[dave.script()]).await.unwrap().unspents;
    assert_eq!(back[0].output.value.to_sat(), 50_000 - 145 * 100);
}

#[tokio::test(flavor = "multi_thread")]
async fn with_every_operator_dead_one_command_takes_either_timeout_path() {
    let town = Town::start().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    alice.run("deposit 4").await;
    alice.run(&format!("send 2 {}", bob.account())).await;
    town.bridge.cluster.kill(&town.bridge.cluster.nodes_of(OPERATOR));
    let before = units(&alice.run("balance").await["quay"]);
    for user in [&alice, &bob] {
        user.run("withdraw 1 --no-wait").await;
        assert!(
            states(&user.run("reclaim").await["withdrawals"]).is_empty(),
            "it hasn't timed out"
        );
    }
    bob.until("status", |status| states(&status["withdrawals"]) == ["reclaimable"]).await;
    assert_eq!(
        bob.run("withdraw 0.1 --quote").await["warnings"],
        serde_json::json!(["nobody_pays"])
    );

    let (back, out) = tokio::join!(alice.run("reclaim"), bob.run("reclaim --from-vault"));
    assert_eq!(states(&back["withdrawals"]), ["reclaimed"]);
    assert_eq!(units(&alice.run("balance").await["quay"]), before - town.quay_fee_units());
    assert!(matches!(states(&out["withdrawals"])[..], ["mined" | "paid"]));
    assert_eq!(units(&bob.run("balance").await["keelchain"]), 100_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_user_who_names_a_fee_rate_takes_either_timeout_path_at_any_fees() {
    let town = Town::start().await;
    let (alice, bob) = (town.funded_user("alice").await, town.funded_user("bob").await);
    alice.run("deposit 4").await;
    alice.run(&format!("send 2 {}", bob.account())).await;
    town.bridge.cluster.kill(&town.bridge.cluster.nodes_of(OPERATOR));
    for user in [&alice, &bob] {
        user.run("withdraw 1 --no-wait").await;
    }
    bob.until("status", |status| states(&status["withdrawals"]) == ["reclaimable"]).await;

    // Quay's branches and its claim pay 40 times the normal rate.
    town.bridge.controls.set_strangers(1.2, 60.0).await.unwrap();
    let out = bob.run("reclaim --from-vault --fee-rate 2000").await;
    assert!(matches!(states(&out["withdrawals"])[..], ["mined" | "paid"]));
    let held = units(&bob.run("balance").await["keelchain"]);
    assert!((1_090_000_000..1_100_000_000).contains(&held), "he has {held}");

    // A whole baton pays under 3,000 times.
    let before = units(&alice.run("balance").await["keelchain"]);
    town.bridge.controls.set_strangers(1.2, 6_000.0).await.unwrap();
    let back = alice.run("reclaim --fee-rate 200000").await;
    assert_eq!(states(&back["withdrawals"]), ["reclaimed"]);
    assert!(units(&alice.run("balance").await["keelchain"]) < before);
}
