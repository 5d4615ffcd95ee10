//! A command that is interrupted, repeated or given an `--id` pays once.

use bitcoin::{
    Amount, TxOut,
    hashes::{Hash, sha256},
};
use harness::bridge::{OPERATOR, SEQUENCER};
use serde_json::{Value, json};

use crate::wallet::{
    states, units,
    user::{Town, User},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_command_with_again_that_is_run_again_as_its_error_says_pays_once() {
    let town = Town::start().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    alice.run("deposit 2").await;
    let (cluster, send) = (&town.bridge.cluster, format!("send 0.1 {} --again", bob.account()));
    let half = &cluster.nodes_of(SEQUENCER)[..2];
    cluster.pause(half).unwrap();
    let error = alice.fail(&send).await;
    assert!(error.contains("run the same command again, which won't pay twice"), "{error}");
    cluster.resume(half).unwrap();
    alice.run(&send).await;
    assert_eq!(units(&bob.run("balance").await["quay"]), 10_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_knows_its_own_payment_whether_it_has_again_or_all() {
    let town = Town::with_no_blocks().await;
    let (alice, controls) = (town.funded_user("alice").await, &town.bridge.controls);
    alice.interrupt("deposit 2 --again", "unreported").await;
    alice.edit_memory(|memory| memory["unreported"][0]["began_ms"] = 1.into());
    assert!(alice.fail("deposit 2 --no-wait --again").await.contains("over a day ago"));
    controls.mine(1).await.unwrap();
    assert!(alice.run("deposit 2 --no-wait --again --again").await["resumed"].is_null());

    controls.mine(1).await.unwrap();
    alice.interrupt("deposit all", "unreported").await;
    town.bridge.start_mining().await.unwrap();
    assert_eq!(alice.run("deposit all").await["resumed"], true);
    alice.interrupt("withdraw all", "unreported").await;
    assert_eq!(alice.run("withdraw all --no-wait").await["resumed"], true);
}

/// Only the file remembers such a payment, as after a kill between saving it and sending it.
#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_keelchain_lacks_is_resumed_for_a_day_and_then_holds_up_a_second() {
    let town = Town::with_no_blocks().await;
    let (alice, keelchain) = (town.funded_user("alice").await, &town.bridge.keelchain);
    let interrupt_unsent = async |command| {
        alice.interrupt(command, "unreported").await;
        super::dropped::lose_the_mempool(&town).await;
        let payments = alice.run("status").await["payments"].take();
        assert_eq!(payments[0]["state"], "dropped");
        serde_json::from_value::<bitcoin::Txid>(payments[0]["txid"].clone()).unwrap()
    };
    let txid = interrupt_unsent("deposit 2 --again").await;
    let rerun = alice.run("deposit 2 --no-wait --again").await;
    assert_eq!((&rerun["resumed"], &rerun["deposit"]), (&true.into(), &format!("{txid}:0").into()));
    assert!(keelchain.transaction(txid).await.unwrap().is_some());
    town.bridge.controls.mine(1).await.unwrap();

    let txid = interrupt_unsent("deposit 3").await;
    alice.edit_memory(|memory| memory["unreported"][0]["began_ms"] = 1.into());
    assert!(alice.fail("deposit 3 --no-wait").await.contains("over a day ago"));
    assert!(alice.fail("deposit 3 --no-wait --again").await.contains(&format!("bump {txid}")));
    assert_eq!(alice.run("bump").await["txid"], txid.to_string());
    town.bridge.controls.mine(1).await.unwrap();
    assert!(alice.run("deposit 3 --no-wait --again").await["resumed"].is_null());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_for_all_with_again_does_not_pass_over_its_own_rejected_payment() {
    let town = Town::start().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    alice.run("deposit 2").await;
    // As if `all` had come to 3 coins, nodes had falsely said no, and more had arrived since.
    alice.fail(&format!("send 3 {} --again", bob.account())).await;
    alice.edit_memory(|memory| memory["asked"][0][1]["is_all"] = true.into());
    let quay = wallet::Bridge::new(town.bridge.public.clone()).unwrap().quay;
    let (network, slot) = (quay.network(), (alice.rejected_nonce(), super::user::soon()));
    let action = quay_state::Action::transfer(bob.key().id(), Amount::ONE_SAT);
    quay.submit(alice.key().sign_until(network.id, slot, network.fee, action)).await.unwrap();

    let send = format!("send all {} --again", bob.account());
    for _ in 0..2 {
        let ran = alice.attempt(&send, "").await;
        assert!(ran.is_err(), "it paid again: {ran:?}");
    }
    alice.run(&format!("{send} --again")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_is_given_up_only_once_a_rival_spend_of_its_coins_is_buried() {
    const DEPOSIT: &str = "deposit 2 --no-wait --again";
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let (keelchain, controls) = (&town.bridge.keelchain, &town.bridge.controls);
    let gift = TxOut { value: Amount::ONE_BTC, script_pubkey: bob.script() };
    let rival = wallet::payment(keelchain, &alice.keys(), vec![gift]).await.unwrap();
    alice.interrupt("deposit 2 --again", "unreported").await;
    let mut first = Value::Null;
    alice.edit_memory(|memory| first = memory["unreported"][0]["made"]["on_keelchain"][0].clone());
    let first: bitcoin::Transaction = serde_json::from_value(first).unwrap();
    let mine_instead = async |depth, transaction: &bitcoin::Transaction| {
        let conflicts = vec![transaction.clone()];
        controls.reorg(&keel_client::Reorg { depth, conflicts, ..<_>::default() }).await.unwrap();
    };

    controls.mine(1).await.unwrap();
    mine_instead(1, &rival).await;
    alice.fail(DEPOSIT).await;
    mine_instead(2, &first).await;
    let outpoint = bitcoin::OutPoint::new(first.compute_txid(), 0).to_string();
    assert_eq!(alice.run(DEPOSIT).await["deposit"], outpoint, "it was paid twice");

    let gift = TxOut { value: Amount::ONE_BTC, script_pubkey: bob.script() };
    let rival = wallet::payment(keelchain, &alice.keys(), vec![gift]).await.unwrap();
    alice.interrupt("deposit 2 --again", "unreported").await;
    controls.mine(1).await.unwrap();
    mine_instead(1, &rival).await;
    controls.mine(4).await.unwrap();
    assert!(alice.fail(DEPOSIT).await.contains("nothing was paid"));
    assert!(alice.run(DEPOSIT).await["resumed"].is_null());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_again_has_passed_over_is_still_finished_by_its_own_command() {
    let town = Town::with_no_blocks().await;
    let (alice, controls) = (town.funded_user("alice").await, &town.bridge.controls);
    alice.interrupt("deposit 2", "unreported").await;
    let mut first = Value::Null;
    alice.edit_memory(|memory| first = memory["unreported"].clone());
    let gift = TxOut { value: Amount::from_int_btc(20), script_pubkey: alice.script() };
    controls.fund(&[gift.clone(), gift]).await.unwrap();
    let second = alice.run("deposit 2 --no-wait --again").await;
    assert!(second["resumed"].is_null());
    let rerun = alice.run("deposit 2 --no-wait").await;
    assert_eq!(rerun["resumed"], true);
    assert_ne!(rerun["deposit"], second["deposit"]);

    // Both commands are unfinished, and each finds its own payment.
    alice.edit_memory(|memory| memory["unreported"] = Value::Array(Vec::new()));
    alice.interrupt("deposit 2 --again", "unreported").await;
    alice.edit_memory(|memory| {
        memory["unreported"].as_array_mut().unwrap().push(first[0].clone());
    });
    assert_eq!(alice.run("deposit 2 --no-wait").await["deposit"], rerun["deposit"]);
    assert_eq!(alice.run("deposit 2 --no-wait --again").await["resumed"], true);

    // One that can't be finished is kept until its command has said so.
    first[0]["made"] = Value::Null;
    alice.edit_memory(|memory| memory["unreported"] = first);
    controls.mine(1).await.unwrap();
    alice.run("deposit 2 --no-wait --again").await;
    assert!(alice.fail("deposit 2 --no-wait").await.contains("nothing was sent"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_pays_once_however_many_programs_repeat_its_command() {
    let town = Town::start().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    alice.run("deposit 2").await;
    let (to, account) = (bob.keelchain_address(), bob.account());
    for (nth, (command, field)) in [
        (format!("send 0.5 {account}"), "request"),
        (format!("withdraw 0.25 {to} --no-wait"), "withdrawals"),
    ]
    .into_iter()
    .enumerate()
    {
        let command = format!("{command} --id order-{nth}");
        // One that finds another still running fails, and a script would try it again.
        let ran = futures::future::join_all([0; 3].map(|_| alice.attempt(&command, ""))).await;
        let last = alice.run(&command).await;
        assert_eq!(last["resumed"], true);
        assert!(ran.iter().flatten().all(|it| it[field] == last[field]), "{ran:?}");
    }
    let other = format!("withdraw 0.5 {to} --no-wait --id order-1");
    assert!(alice.fail(&other).await.contains("another payment"));
    alice.run(&format!("withdraw 0.25 {to} --no-wait --id order-2")).await;
    bob.until("balance", |it| units(&it["keelchain"]) >= 50_000_000).await;
    let (balance, status) = (bob.run("balance").await, alice.run("status").await);
    assert_eq!([units(&balance["keelchain"]), units(&balance["quay"])], [50_000_000, 50_000_000]);
    assert_eq!([&status["deposits"], &status["withdrawals"]].map(|it| states(it).len()), [1, 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_finishes_only_its_own_interrupted_payment_and_does_so_weeks_later() {
    let town = Town::with_no_blocks().await;
    let alice = user_on_quay(&town, "alice").await;
    alice.interrupt("withdraw 0.1 --id first", "unreported").await;
    alice.edit_memory(|memory| memory["unreported"][0]["began_ms"] = 1.into());
    let second = alice.run("withdraw 0.1 --no-wait --id second").await;
    let first = alice.run("withdraw 0.1 --no-wait --id first").await;
    assert_eq!([&first["resumed"], &second["resumed"]], [&json!(true), &json!(null)]);
    assert_ne!(first["withdrawals"][0]["withdrawal"], second["withdrawals"][0]["withdrawal"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn again_makes_no_id_pay_twice() {
    let town = Town::with_no_blocks().await;
    let alice = user_on_quay(&town, "alice").await;
    alice.interrupt("withdraw 0.1 --id first", "unreported").await;
    assert_eq!(alice.run("withdraw 0.1 --no-wait --id first --again").await["resumed"], true);

    alice.interrupt("withdraw 0.1 --id second", "unreported").await;
    alice.edit_memory(|memory| memory["unreported"][0]["began_ms"] = 1.into());
    assert!(alice.fail("withdraw 0.1 --no-wait").await.contains("over a day ago"));
    assert!(alice.run("withdraw 0.1 --no-wait --again").await["resumed"].is_null());
    assert_eq!(alice.run("withdraw 0.1 --no-wait --id second").await["resumed"], true);
    assert_eq!(states(&alice.run("status").await["withdrawals"]).len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_id_does_not_take_an_interrupted_payment_that_had_none() {
    let town = Town::with_no_blocks().await;
    let alice = user_on_quay(&town, "alice").await;
    alice.interrupt("withdraw 0.1", "unreported").await;
    assert!(alice.fail("withdraw 0.1 --no-wait --id new").await.contains("with no --id"));
    assert!(alice.run("withdraw 0.1 --no-wait --id new --again").await["resumed"].is_null());
    assert_eq!(alice.run("withdraw 0.1 --no-wait").await["resumed"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_that_quay_proves_unpaid_is_not_called_paid_on_the_files_word() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.user("alice").await, town.user("bob").await);
    let quay = wallet::Bridge::new(town.bridge.public.clone()).unwrap().quay;
    let gift = quay_state::Action::transfer(alice.key().id(), Amount::ONE_BTC);
    let signer = quay.signer(harness::bridge::Wallets::key(0));
    quay.submit(signer.sign(quay.network().fee, gift)).await.unwrap();
    alice.until("balance", |it| units(&it["quay"]) > 0).await;
    let send = |id| format!("send 0.1 {} --id {id}", bob.account());
    alice.run(&send("kept")).await;

    // The file gets what it would hold of a payment on a fork's lost side, and of one by b1c5baa3.
    let hash = |id: &str| sha256::Hash::hash(id.as_bytes()).to_string();
    alice.edit_memory(|memory| {
        let named = &mut memory["named"];
        for id in ["lost", "released"] {
            named[hash(id)] = named[hash("kept")].clone();
        }
        named[hash("released")].as_object_mut().unwrap().remove("is_keyed_on_quay");
    });
    assert!(alice.fail(&send("lost")).await.contains("Quay no longer shows"));
    for id in ["kept", "released"] {
        assert_eq!(alice.run(&send(id)).await["resumed"], true);
    }
    let cluster = &town.bridge.cluster;
    cluster.kill(&[cluster.nodes_of(SEQUENCER), cluster.nodes_of(OPERATOR)].concat());
    assert_eq!(alice.run(&send("kept")).await["resumed"], true);
}

async fn user_on_quay(town: &Town, name: &str) -> User {
    let user = town.user(name).await;
    let quay = wallet::Bridge::new(town.bridge.public.clone()).unwrap().quay;
    let gift = quay_state::Action::transfer(user.key().id(), Amount::ONE_BTC);
    let signer = quay.signer(harness::bridge::Wallets::key(0));
    quay.submit(signer.sign(quay.network().fee, gift)).await.unwrap();
    user.until("balance", |it| units(&it["quay"]) > 0).await;
    user
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_withdrawal_that_quay_has_lost_is_not_called_made() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (user_on_quay(&town, "alice").await, town.user("bob").await);
    alice.interrupt("withdraw 0.1 --id kept", "unreported").await;

    // The file gets what it would hold of two in lost blocks, whose number is now the first one's.
    let hash = |id: &str| sha256::Hash::hash(id.as_bytes()).to_string();
    alice.edit_memory(|memory| {
        memory["named"][hash("lost")] = memory["named"][hash("kept")].clone();
        let [mut keyed, mut plain] = [(); 2].map(|()| memory["unreported"][0].clone());
        (keyed["asked"]["id"], keyed["began_ms"]) = (hash("lost").into(), 1.into());
        plain["asked"]["id"].take();
        plain["began_ms"] = (plain["began_ms"].as_u64().unwrap() - 1).into();
        plain["payment"]["withdrawal"]["script"] = json!(bob.script());
        memory["unreported"].as_array_mut().unwrap().extend([keyed, plain]);
    });
    let to_bob = format!("withdraw 0.1 {} --no-wait", bob.keelchain_address());
    let answers = [
        alice.attempt("withdraw 0.1 --no-wait --id lost", "").await,
        alice.attempt(&to_bob, "").await,
    ];
    let is_lost = |it: &Value| it["error"].as_str().unwrap().contains("Quay no longer shows");
    assert!(answers.iter().all(|it| it.as_ref().is_err_and(is_lost)), "{answers:?}");
    assert_eq!(alice.run("withdraw 0.1 --no-wait --id kept").await["resumed"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_is_not_called_paid_while_every_node_answers_from_below_the_wallets_floor() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (user_on_quay(&town, "alice").await, town.user("bob").await);
    let send = format!("send 0.1 {} --id a", bob.account());
    alice.run(&send).await;
    alice.edit_memory(|memory| memory["floor"] = 1_000_000.into());
    assert!(alice.fail(&send).await.contains("can't check that --id's payment"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_that_quay_has_rejected_is_free_for_another_order() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (user_on_quay(&town, "alice").await, town.user("bob").await);
    let send = |coins| format!("send {coins} {} --id a", bob.account());
    alice.fail(&send(10.0)).await;
    alice.run(&send(0.1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_with_no_leading_zeros_finishes_the_payment_that_had_them() {
    let town = Town::with_no_blocks().await;
    let alice = user_on_quay(&town, "alice").await;
    alice.interrupt("withdraw 0.1 --id 00101", "unreported").await;
    let again = alice.run("withdraw 0.1 --no-wait --id 101").await;
    assert_eq!(again["resumed"], true);

    // Release b1c5baa3 kept an id as it was typed, and no ledger has those.
    let hash = |id: &str| sha256::Hash::hash(id.as_bytes()).to_string();
    alice.edit_memory(|memory| {
        memory["named"][hash("007")] = memory["named"][hash("101")].clone();
        memory["named"][hash("007")].as_object_mut().unwrap().remove("is_keyed_on_quay");
    });
    assert_eq!(alice.run("withdraw 0.1 --no-wait --id 007").await, again);
    assert_eq!(states(&alice.run("status").await["withdrawals"]).len(), 1);
}
