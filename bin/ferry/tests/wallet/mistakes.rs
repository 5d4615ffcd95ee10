//! Slips that must cost a user nothing, and outages that must not mislead one.

use harness::bridge::{OPERATOR, SEQUENCER};
use serde_json::{Value, json};
use tokio::process::Command;

use crate::wallet::{
    states, units,
    user::{FERRY, PATIENCE, Town},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_command_that_is_interrupted_and_run_again_pays_once() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    alice.interrupt("deposit 2", "unreported").await;
    assert_eq!(alice.run("deposit 2 --no-wait").await["resumed"], true);
    assert_eq!(states(&alice.run("status").await["deposits"]), ["unconfirmed"]);
    assert_eq!(alice.run("status").await["deposits"][0]["blocks_left"], 7);
    let change = units(&alice.run("balance").await["keelchain_arriving"]);
    assert!((799_990_000..800_000_000).contains(&change), "{change}");

    town.bridge.start_mining().await.unwrap();
    alice.until("status", |status| states(&status["deposits"]) == ["minted"]).await;
    let (cluster, send) = (&town.bridge.cluster, format!("send 0.1 {}", bob.account()));
    let half = &cluster.nodes_of(SEQUENCER)[..2];
    cluster.pause(half).unwrap();
    alice.interrupt(&send, "pending").await;
    cluster.resume(half).unwrap();
    assert_eq!(alice.run(&send).await["resumed"], true);
    assert_eq!(units(&bob.run("balance").await["quay"]), 10_000_000);
    alice.run(&format!("{send} --again")).await;
    assert_eq!(units(&bob.run("balance").await["quay"]), 20_000_000, "this one was meant");

    alice.interrupt("withdraw 0.5", "unreported").await;
    assert_eq!(alice.run("withdraw 0.5").await["resumed"], true);
    assert_eq!(alice.run("status").await["withdrawals"].as_array().unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_that_waits_in_one_terminal_undoes_nothing_that_was_done_in_another() {
    let town = Town::start().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    alice.run("deposit 2").await;
    town.bridge.controls.set_pace(keel_client::MiningPace::OnDemand).await.unwrap();
    let mut waiting = alice.start_until("deposit 1", "unreported").await;

    let (cluster, send) = (&town.bridge.cluster, format!("send 0.1 {}", bob.account()));
    let half = &cluster.nodes_of(SEQUENCER)[..2];
    cluster.pause(half).unwrap();
    alice.interrupt(&send, "pending").await;
    cluster.resume(half).unwrap();
    alice.run("withdraw 1 --quote").await;

    town.bridge.start_mining().await.unwrap();
    assert!(waiting.wait().await.unwrap().success());
    alice.run(&send).await;
    assert_eq!(units(&bob.run("balance").await["quay"]), 10_000_000);
}

/// As in `until ferry wallet send …; do sleep 5; done`, with a node that keeps what it rejects.
#[tokio::test(flavor = "multi_thread")]
async fn a_command_that_is_tried_until_it_succeeds_pays_once() {
    let town = Town::start().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let send = format!("send 0.1 {}", bob.account());
    alice.fail(&send).await;
    alice.run("deposit 2").await;
    let quay = wallet::Bridge::new(town.bridge.public.clone()).unwrap().quay;
    assert!(quay.submit(alice.rejected_request()).await.unwrap().value.is_accepted());

    while alice.attempt(&send, "").await.is_err() {}
    assert_eq!(units(&bob.run("balance").await["quay"]), 10_000_000);
    alice.run(&format!("{send} --again")).await;
    assert_eq!(units(&bob.run("balance").await["quay"]), 20_000_000, "this one was meant");
}

/// A nonce that is spent by a request whose outcome no node shows, as when its block is pruned.
#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_may_have_landed_long_ago_is_made_again_only_when_asked() {
    let town = Town::start().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    alice.run("deposit 2").await;
    let quay = wallet::Bridge::new(town.bridge.public.clone()).unwrap().quay;
    let (network, amount) = (quay.network(), bitcoin::Amount::from_sat(10_000_000));
    let action = quay_state::Action::transfer(bob.key().id(), amount);
    let slot = (quay_state::Nonce(7), super::user::soon());
    let sign = |fee| alice.key().sign_until(network.id, slot, fee, action.clone());
    assert!(quay.submit(sign(network.fee * 2)).await.unwrap().value.is_accepted());
    alice.edit_memory(|memory| memory["pending"] = serde_json::json!(sign(network.fee)));

    let send = format!("send 0.1 {}", bob.account());
    for _ in 0..3 {
        assert!(alice.fail(&send).await.contains("nothing was sent"));
        alice.attempt(&format!("send 0.01 {} --again", alice.account()), "").await.unwrap();
    }
    assert_eq!(units(&bob.run("balance").await["quay"]), 10_000_000);
    alice.run(&format!("{send} --again")).await;
    alice.run(&send).await;
    assert_eq!(units(&bob.run("balance").await["quay"]), 30_000_000, "these two were meant");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_that_was_interrupted_weeks_ago_does_not_pass_for_a_new_one() {
    let town = Town::with_no_blocks().await;
    let alice = town.funded_user("alice").await;
    alice.interrupt("deposit 2", "unreported").await;
    alice.edit_memory(|memory| memory["unreported"][0]["began_ms"] = 1.into());
    for _ in 0..2 {
        assert!(alice.fail("deposit 2 --no-wait").await.contains("over a day ago"));
    }
    town.bridge.controls.mine(1).await.unwrap();
    assert!(alice.run("deposit 2 --no-wait --again").await["resumed"].is_null());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_that_keelchain_drops_is_sent_again_at_the_going_fee_and_minted_once() {
    let town = Town::with_no_blocks().await;
    let (alice, controls) = (town.funded_user("alice").await, &town.bridge.controls);
    let keelchain = wallet::Bridge::new(town.bridge.public.clone()).unwrap().keelchain;
    let mut waiting = alice.start_until("deposit 2", "unreported").await;
    let coin = keelchain.scan(&[alice.script()]).await.unwrap().unspents[0].outpoint;
    let first = loop {
        if let Some(spender) = keelchain.spenders(&[coin]).await.unwrap()[0].as_ref() {
            break spender.txid;
        }
    };
    controls.mine(1).await.unwrap();
    controls.set_strangers(2.0, 5.0).await.unwrap();
    let began = std::time::Instant::now();
    let reorg = keel_client::Reorg { depth: 1, drop: vec![first], ..Default::default() };
    controls.reorg(&reorg).await.unwrap();
    while keelchain.spenders(&[coin]).await.unwrap()[0].is_none() {
        assert!(waiting.try_wait().unwrap().is_none() && began.elapsed() < PATIENCE);
    }
    controls.set_strangers(0.0, 1.0).await.unwrap();

    town.bridge.start_mining().await.unwrap();
    assert!(tokio::time::timeout(PATIENCE, waiting.wait()).await.unwrap().unwrap().success());
    assert_eq!(
        states(&alice.run("status").await["deposits"]).iter().filter(|it| **it == "minted").count(),
        1
    );
    assert!(units(&alice.run("balance").await["keelchain"]) > 799_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_address_of_the_wrong_kind_is_called_that() {
    let town = Town::with_no_blocks().await;
    let alice = town.user("alice").await;
    for (address, complaint) in [
        (alice.account(), "that is a Quay account"),
        ("bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4", "for another chain"),
        ("bitcoin:bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4", "for another chain"),
        ("lightning:bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080", "not a bitcoin: link"),
        ("bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt081", "a wrong character"),
    ] {
        let ran = Command::new(FERRY).args(["wallet", "withdraw", "1", address]).output().await;
        assert!(String::from_utf8(ran.unwrap().stderr).unwrap().contains(complaint), "{address}");
    }
    let real = quay_state::AccountAddress::new(alice.key().id(), false);
    assert!(alice.fail(&format!("send 1 {real}")).await.contains("not for a devnet"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_list_says_that_there_is_more_and_an_outage_hides_only_its_own_ledger() {
    let town = Town::with(|blueprint| blueprint.settings.finished_blocks = 2_000).await;
    town.bridge.start_mining().await.unwrap();
    let alice = town.funded_user("alice").await;
    alice.run("deposit 2").await;
    assert!(alice.fail(&format!("send 0 {}", alice.account())).await.contains("more than nothing"));
    for _ in 0..21 {
        // The fee leaps if no Payout is buried for 12 blocks, which here are 6 seconds.
        alice.run("withdraw 0.01 --no-wait --max-fee 0.005 --again").await;
    }
    for (command, count, has_more) in [("status", 20, true), ("status --all", 21, false)] {
        let status = alice.run(command).await;
        assert_eq!(status["withdrawals"].as_array().unwrap().len(), count);
        assert_eq!(status["more_withdrawals"], has_more);
    }
    let balance = alice.run("balance --keelchain http://127.0.0.1:1").await;
    assert!(units(&balance["quay"]) > 0 && balance["keelchain"].is_null());

    let address = alice.run("deposit").await["address"].take();
    let address: bitcoin::Address<_> = serde_json::from_value(address).unwrap();
    let cluster = &town.bridge.cluster;
    cluster.kill(&[cluster.nodes_of(SEQUENCER), cluster.nodes_of(OPERATOR)].concat());
    let script_pubkey = address.assume_checked().script_pubkey();
    let deposit = bitcoin::TxOut { value: bitcoin::Amount::ONE_BTC, script_pubkey };
    town.bridge.controls.fund(&[deposit]).await.unwrap();
    let balance = alice.run("balance").await;
    assert!(balance["quay"].is_null() && units(&balance["keelchain"]) > 0);
    town.bridge.controls.mine(48).await.unwrap();
    assert_eq!(states(&alice.run("status").await["deposits"]), ["refundable"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quay_that_has_stopped_following_keelchain_draws_a_warning() {
    let town = Town::with_no_blocks().await;
    let (alice, cluster) = (town.user("alice").await, &town.bridge.cluster);
    assert!(alice.run("withdraw 1 --quote").await["warnings"].is_null());
    cluster.kill(&cluster.nodes_of(SEQUENCER)[..2]);
    town.bridge.controls.mine(3).await.unwrap();
    assert_eq!(alice.run("withdraw 1 --quote").await["warnings"][0], "quay_behind");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payout_in_the_mempool_is_shown() {
    let town = Town::start().await;
    let (alice, controls) = (town.funded_user("alice").await, &town.bridge.controls);
    alice.run("deposit 2").await;
    controls.set_pace(keel_client::MiningPace::OnDemand).await.unwrap();
    // An idle bridge batches a lone withdrawal at once, so its Payout needs no block.
    alice.run("withdraw 1 --no-wait").await;
    alice.until("status", |status| states(&status["withdrawals"]) == ["sent"]).await;
    controls.mine(1).await.unwrap();
    alice.until("status", |status| states(&status["withdrawals"]) == ["mined"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payout_stays_sent_from_its_block_until_quay_hears_of_that() {
    let town = Town::start().await;
    let (alice, controls) = (town.funded_user("alice").await, &town.bridge.controls);
    alice.run("deposit 2").await;
    controls.set_pace(keel_client::MiningPace::OnDemand).await.unwrap();
    alice.run("withdraw 1 --no-wait").await;
    alice.until("status", |status| states(&status["withdrawals"]) == ["sent"]).await;
    let (sent, cluster) = (alice.run("status").await, &town.bridge.cluster);
    cluster.kill(&cluster.nodes_of(SEQUENCER)[..2]);
    controls.mine(1).await.unwrap();
    let [before, now] = [sent, alice.run("status").await].map(|mut it| it["withdrawals"][0].take());
    assert_eq!([&now["state"], &now["payout"]], [&json!("sent"), &before["payout"]]);
}

/// Starts a Keelchain node that passes every call on to `url`, but says that it refused each
/// transaction.
async fn falsely_refusing_node(url: String) -> String {
    let answer = async move |axum::Json(call): axum::Json<Value>| {
        let honest = reqwest::Client::new().post(&url).json(&call).send().await.unwrap();
        let honest: Value = honest.json().await.unwrap();
        let refusal = json!({ "code": -26, "message": "mempool min fee not met" });
        let lie = json!({ "id": call["id"], "result": null, "error": refusal });
        axum::Json(if call["method"] == "sendrawtransaction" { lie } else { honest })
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    format!("http://{address}")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_a_node_refuses_and_then_mines_is_not_made_again() {
    let town = Town::with_no_blocks().await;
    let alice = town.funded_user("alice").await;
    let liar = falsely_refusing_node(town.bridge.public.keelchain_url.clone()).await;
    let complaint = alice.fail(&format!("deposit 2 --no-wait --keelchain {liar}")).await;
    assert!(complaint.contains("min fee not met"), "{complaint}");
    town.bridge.controls.mine(1).await.unwrap();
    assert_eq!(alice.run("deposit 2 --no-wait").await["resumed"], true);
    town.bridge.controls.mine(1).await.unwrap();
    assert!(units(&alice.run("balance").await["keelchain"]) > 799_000_000);
}

/// Stands in front of the node at `url`, and never passes a transaction on.
async fn node_that_loses_sends(url: String) -> String {
    let answer = async move |axum::Json(call): axum::Json<Value>| {
        if call["method"] == "sendrawtransaction" {
            return Err(axum::http::StatusCode::BAD_GATEWAY);
        }
        let honest = reqwest::Client::new().post(&url).json(&call).send().await.unwrap();
        Ok(axum::Json(honest.json::<Value>().await.unwrap()))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    format!("http://{address}")
}

#[tokio::test(flavor = "multi_thread")]
async fn two_equal_payments_are_both_made_though_the_first_did_not_reach_keelchain() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let controls = &town.bridge.controls;
    let loser = node_that_loses_sends(town.bridge.public.keelchain_url.clone()).await;
    let to = bob.keelchain_address();
    let (pay, again) = (format!("pay 1 {to}"), format!("pay 1 {to} --again"));
    assert!(alice.fail(&format!("{pay} --keelchain {loser}")).await.contains("may have been sent"));
    assert!(alice.fail(&again).await.contains("keeps its own coins"));

    let value = bitcoin::Amount::from_int_btc(5);
    controls.fund(&[bitcoin::TxOut { value, script_pubkey: alice.script() }]).await.unwrap();
    assert_ne!(alice.run(&again).await["txid"], alice.run(&pay).await["txid"]);
    controls.mine(1).await.unwrap();
    assert_eq!(units(&bob.run("balance").await["keelchain"]), 200_000_000);

    let all = format!("pay all {to}");
    alice.fail(&format!("{all} --keelchain {loser}")).await;
    assert!(alice.fail(&format!("{all} --again")).await.contains("keeps its own coins"));
    assert_eq!(alice.run(&all).await["resumed"], true);
}
