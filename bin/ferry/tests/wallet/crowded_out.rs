//! Crossings that Quay has forgotten, or that others have pushed out of its lists.

use bitcoin::{Address, Amount, TxOut, address::NetworkUnchecked};
use harness::bridge::OPERATOR;
use serde_json::Value;

use crate::wallet::{
    states, units,
    user::{PATIENCE, Town},
};

#[tokio::test(flavor = "multi_thread")]
async fn status_lists_more_swept_deposits_than_their_address_does() {
    let town = Town::start().await;
    let alice = town.user("alice").await;
    let address = alice.run("deposit").await["address"].take();
    let address: Address<NetworkUnchecked> = serde_json::from_value(address).unwrap();
    let script_pubkey = address.assume_checked().script_pubkey();
    let payment = TxOut { value: Amount::from_sat(1_000_000), script_pubkey };
    town.bridge.controls.fund(&vec![payment; 24]).await.unwrap();
    let are_all_swept = |status: &Value| {
        let states = states(&status["deposits"]);
        let is_swept =
            !states.is_empty() && states.iter().all(|it| ["swept", "minted"].contains(it));
        assert!(!is_swept || states.len() == 24, "only {} are listed", states.len());
        is_swept
    };
    alice.until("status --all", are_all_swept).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_lists_a_swept_deposit_whose_address_strangers_have_pushed_out() {
    let town = Town::with(|blueprint| blueprint.settings.addresses_max = 2).await;
    town.bridge.start_mining().await.unwrap();
    let alice = town.funded_user("alice").await;
    alice.run("deposit 1 --no-wait").await;
    alice.until("status", |it| matches!(states(&it["deposits"])[..], ["swept" | "minted"])).await;
    town.bridge.controls.set_pace(keel_client::MiningPace::OnDemand).await.unwrap();
    for nth in 0..4 {
        town.user(&format!("stranger {nth}")).await.run("deposit").await;
    }
    assert_eq!(states(&alice.run("status --all").await["deposits"]).len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn reclaim_finds_a_withdrawal_behind_ten_thousand_newer_ones() {
    let town = Town::start().await;
    let (cluster, controls) = (&town.bridge.cluster, &town.bridge.controls);
    let alice = town.funded_user("alice").await;
    alice.run("deposit 9").await;
    controls.set_pace(keel_client::MiningPace::OnDemand).await.unwrap();
    cluster.kill(&cluster.nodes_of(OPERATOR));
    let due = alice.run("withdraw 0.1 --no-wait").await["withdrawals"][0]["withdrawal"].take();
    controls.mine(24).await.unwrap();
    alice.until("status", |it| states(&it["withdrawals"]) == ["reclaimable"]).await;

    let bridge = wallet::Bridge::new(town.bridge.public.clone()).unwrap();
    let (signer, amount) = (bridge.quay.signer(alice.key()), bridge.settings().withdrawal_min);
    for _ in 0..50 {
        let withdraw = |_| {
            // With every operator gone, Quay promises the 2 hours to fewer than these.
            let (script, fee_max) = (alice.script(), Amount::ONE_BTC);
            bridge.carry_out(bridge.withdrawal_without_deadline(&signer, script, amount, fee_max))
        };
        futures::future::try_join_all((0..200).map(withdraw)).await.unwrap();
    }
    assert_eq!(alice.run("reclaim --no-wait").await["withdrawals"][0]["withdrawal"], due);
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
