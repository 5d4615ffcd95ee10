//! The wallet pays no fee that its user has not agreed to.

use bitcoin::{Address, Amount, TxOut, address::NetworkUnchecked};

use crate::wallet::{units, user::Town};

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
