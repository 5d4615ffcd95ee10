//! What the wallet says and spends when fees, Keelchain or Quay are not as usual.

use bitcoin::{Address, Amount, TxOut, address::NetworkUnchecked};
use harness::bridge::{OPERATOR, SEQUENCER};
use serde_json::json;

use crate::wallet::{
    states, units,
    user::{PATIENCE, Town},
};

#[tokio::test(flavor = "multi_thread")]
async fn with_no_estimate_all_pays_the_normal_rate_and_spends_no_dust() {
    let town = Town::with_no_blocks().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let controls = &town.bridge.controls;
    let dust = TxOut { value: Amount::from_sat(330), script_pubkey: alice.script() };
    controls.fund(&vec![dust; 200]).await.unwrap();
    controls
        .set_quirks(&keel_client::Quirks { no_estimate: true, ..<_>::default() })
        .await
        .unwrap();
    let paid = alice.run(&format!("pay all {}", bob.keelchain_address())).await;
    assert_eq!(units(&paid["amount"]), 1_000_000_000 - 111 * 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_high_fee_is_signed_without_a_yes() {
    let town = Town::with_no_blocks().await;
    let (alice, controls) = (town.funded_user("alice").await, &town.bridge.controls);
    let address = serde_json::from_value(alice.run("deposit").await["address"].take()).unwrap();
    let script_pubkey = Address::<NetworkUnchecked>::assume_checked(address).script_pubkey();
    let too_small = TxOut { value: Amount::from_sat(90_000), script_pubkey };
    let too_small = controls.fund(&[too_small]).await.unwrap();
    controls.mine(48).await.unwrap();
    let mut interrupted = alice.start_until("deposit 2", "unreported").await;
    let keelchain = &town.bridge.keelchain;
    let coin = [keelchain.scan(&[alice.script()]).await.unwrap().unspents[0].outpoint];
    while keelchain.spenders(&coin).await.unwrap()[0].is_none() {
        assert!(interrupted.try_wait().unwrap().is_none());
    }
    interrupted.kill().await.unwrap();
    let reviewed = keelchain.spenders(&coin).await.unwrap();

    controls.set_strangers(1.5, 20.0).await.unwrap();
    controls.mine(1).await.unwrap();
    for command in ["deposit 2 --no-wait", "bump", "cancel", "refund"] {
        let said = alice.run_unagreed(command).await;
        assert!(said.contains("add --yes"), "{command}: {said}");
    }
    assert_eq!(keelchain.spenders(&coin).await.unwrap(), reviewed);
    assert_eq!(keelchain.spenders(&too_small).await.unwrap(), [None]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_pays_once_however_many_programs_repeat_its_command() {
    let town = Town::start().await;
    let (alice, bob) = (town.funded_user("alice").await, town.user("bob").await);
    let gift = TxOut { value: Amount::from_int_btc(5), script_pubkey: alice.script() };
    town.bridge.controls.fund(&vec![gift; 6]).await.unwrap();
    let (to, account) = (bob.keelchain_address(), bob.account());
    for (nth, (command, field)) in [
        ("deposit 2 --no-wait".into(), "deposit"),
        (format!("pay 1 {to}"), "txid"),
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
        alice.until("balance", |it| units(&it["quay"]) > 0).await;
    }
    assert!(alice.fail(&format!("pay 2 {to} --id order-1")).await.contains("another payment"));
    alice.run(&format!("pay 1 {to} --id order-4")).await;
    bob.until("balance", |it| units(&it["keelchain"]) >= 225_000_000).await;
    let (balance, status) = (bob.run("balance").await, alice.run("status").await);
    assert_eq!([units(&balance["keelchain"]), units(&balance["quay"])], [225_000_000, 50_000_000]);
    assert_eq!([&status["deposits"], &status["withdrawals"]].map(|it| states(it).len()), [1, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_finishes_only_its_own_interrupted_payment_and_does_so_weeks_later() {
    let town = Town::with_no_blocks().await;
    let alice = town.funded_user("alice").await;
    let gift = TxOut { value: Amount::from_int_btc(5), script_pubkey: alice.script() };
    town.bridge.controls.fund(&[gift]).await.unwrap();
    alice.interrupt("deposit 2 --id first", "unreported").await;
    alice.edit_memory(|memory| memory["unreported"][0]["began_ms"] = 1.into());
    let second = alice.run("deposit 2 --no-wait --id second").await;
    let first = alice.run("deposit 2 --no-wait --id first").await;
    assert_eq!([&first["resumed"], &second["resumed"]], [&json!(true), &json!(null)]);
    assert_ne!(first["deposit"], second["deposit"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn again_makes_no_id_pay_twice() {
    let town = Town::with_no_blocks().await;
    let alice = town.funded_user("alice").await;
    let gift = TxOut { value: Amount::from_int_btc(5), script_pubkey: alice.script() };
    town.bridge.controls.fund(&vec![gift; 4]).await.unwrap();
    alice.interrupt("deposit 2 --id first", "unreported").await;
    assert_eq!(alice.run("deposit 2 --no-wait --id first --again").await["resumed"], true);

    alice.interrupt("deposit 2 --id second", "unreported").await;
    alice.edit_memory(|memory| memory["unreported"][0]["began_ms"] = 1.into());
    assert!(alice.fail("deposit 2 --no-wait").await.contains("over a day ago"));
    assert!(alice.run("deposit 2 --no-wait --again").await["resumed"].is_null());
    assert_eq!(alice.run("deposit 2 --no-wait --id second").await["resumed"], true);
    assert_eq!(states(&alice.run("status").await["deposits"]).len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_deposit_opens_its_address_again_once_strangers_have_pushed_it_out() {
    let town = Town::with(|blueprint| blueprint.settings.addresses_max = 2).await;
    let alice = town.funded_user("alice").await;
    let mut waiting = alice.start_until("deposit 1", "unreported").await;
    for nth in 0..4 {
        town.user(&format!("stranger {nth}")).await.run("deposit").await;
    }
    town.bridge.start_mining().await.unwrap();
    assert!(waiting.wait().await.unwrap().success());
    assert!(units(&alice.run("balance").await["quay"]) > 99_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_deep_reorg_a_withdrawal_has_no_time_left_and_is_not_called_early() {
    let town = Town::start().await;
    let (alice, controls) = (town.funded_user("alice").await, &town.bridge.controls);
    alice.run("deposit 2").await;
    controls.set_pace(keel_client::MiningPace::OnDemand).await.unwrap();
    town.bridge.cluster.kill(&town.bridge.cluster.nodes_of(OPERATOR));
    controls.mine(8).await.unwrap();
    alice.until("status", |it| it["warnings"].is_null()).await;
    alice.run("withdraw 1 --no-wait").await;
    crate::operating::site::reorg_past_the_founding(&town.bridge).await;
    controls.mine(24).await.unwrap();

    alice.until("status", |it| it["warnings"] == json!(["deep_reorg"])).await;
    let stalled = alice.run("status").await["withdrawals"][0].take();
    assert_eq!([&stalled["state"], &stalled["blocks_left"]], [&json!("stalled"), &json!(null)]);
    for command in ["reclaim", "withdraw 0.5"] {
        assert!(alice.fail(command).await.contains("reorg"), "{command}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn balance_says_when_quay_has_halted() {
    let town = Town::with_no_blocks().await;
    let (alice, cluster) = (town.user("alice").await, &town.bridge.cluster);
    assert!(alice.run("balance").await["warnings"].is_null());
    cluster.kill(&cluster.nodes_of(SEQUENCER)[..2]);
    alice.until("balance", |it| it["warnings"] == json!(["quay_halted"])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refund_long_after_quay_has_forgotten_its_deposit_shows_as_refunded() {
    let town = Town::with_no_blocks().await;
    let (cluster, controls) = (&town.bridge.cluster, &town.bridge.controls);
    harness::playground::start_relay(&town.bridge).await.unwrap();
    cluster.kill(&cluster.nodes_of(OPERATOR));
    let carol = town.user("carol").await;
    let address = serde_json::from_value(carol.run("deposit").await["address"].take()).unwrap();
    let script_pubkey = Address::<NetworkUnchecked>::assume_checked(address).script_pubkey();
    let outpoint = controls.fund(&[TxOut { value: Amount::ONE_BTC, script_pubkey }]).await.unwrap();
    let quay = wallet::Bridge::new(town.bridge.public.clone()).unwrap().quay;
    let began = std::time::Instant::now();
    for (blocks, is_listed) in [(6, true), (town.bridge.public.settings.history_blocks + 6, false)]
    {
        controls.mine(blocks).await.unwrap();
        let row = quay_state::keys::deposits(&outpoint[0]);
        while quay.read(&row).await.unwrap().value.is_some() != is_listed {
            assert!(began.elapsed() < PATIENCE);
            tokio::time::sleep(PATIENCE / 1_000).await;
        }
    }
    carol.run("refund").await;
    controls.mine(6).await.unwrap();
    carol.until("status", |it| states(&it["deposits"]) == ["refunded"]).await;
}
