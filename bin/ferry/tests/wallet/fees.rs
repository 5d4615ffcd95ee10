//! The wallet pays no fee that its user has not agreed to.

use bitcoin::{Address, Amount, TxOut, address::NetworkUnchecked};
use tokio::process::Command;

use crate::wallet::{
    units,
    user::{FERRY, Town},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_speed_that_costs_a_fee_is_confirmed_first() {
    let town = Town::start().await;
    let alice = town.funded_user("alice").await;
    alice.run("deposit 2").await;
    // It is free for an account that has never paid anyone.
    alice.run(&format!("send 0.1 {}", alice.account())).await;
    let (before, folder) = (alice.run("balance").await, town.bridge.cluster.folder());
    let mut ferry = Command::new(FERRY);
    ferry.args(["wallet", "deposit", "1", "--uri", "--fast", "--wallet"]).arg(folder.join("alice"));
    ferry.arg("--network").arg(folder.join(harness::bridge::PUBLIC_FILE));
    let output = ferry.stdin(std::process::Stdio::null()).output().await.unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("add --yes"));
    assert_eq!(alice.run("balance").await["quay"], before["quay"]);
}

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
