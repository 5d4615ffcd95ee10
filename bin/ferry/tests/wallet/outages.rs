//! What the wallet says while Keelchain or Quay is down, and after a deep reorg.

use std::time::Duration;

use bitcoin::{Address, Amount, TxOut, address::NetworkUnchecked};
use harness::{
    bridge::{OPERATOR, SEQUENCER},
    cluster::{CONFIG_FILE, NodeId},
};
use serde_json::json;
use tokio::process::Command;
use tx_graph::{RosterAnnouncement, RosterId};

use crate::wallet::{
    states,
    user::{FERRY, Town},
};

#[tokio::test(flavor = "multi_thread")]
async fn with_quay_down_a_restored_wallets_status_shows_the_deposit_that_refund_finds() {
    let town = Town::with_no_blocks().await;
    let (cluster, controls) = (&town.bridge.cluster, &town.bridge.controls);
    cluster.kill(&cluster.nodes_of(OPERATOR));
    let config = cluster.folder_of(NodeId { role: OPERATOR, index: 3 }).join(CONFIG_FILE);
    let left = Command::new(FERRY).args(["operator", "leave", "--config"]).arg(config).status();
    assert!(left.await.unwrap().success());
    let bridge = wallet::Bridge::new(town.bridge.public.clone()).unwrap();
    bridge.quay.refresh().await.unwrap();
    let [founders, later] = [bridge.roster(RosterId(0)).await, bridge.roster(RosterId(2)).await];
    let posting = RosterAnnouncement::of(later.unwrap().context().unwrap())
        .outputs(founders.unwrap().context().unwrap());
    controls.fund(&posting).await.unwrap();
    controls.mine(5).await.unwrap();
    let carol = town.user("carol").await;
    let address = carol.run("deposit").await["address"].take();
    let address: Address<NetworkUnchecked> = serde_json::from_value(address).unwrap();
    let script_pubkey = address.assume_checked().script_pubkey();

    cluster.kill(&cluster.nodes_of(SEQUENCER));
    controls.fund(&[TxOut { value: Amount::ONE_BTC, script_pubkey }]).await.unwrap();
    controls.mine(48).await.unwrap();
    assert_eq!(states(&carol.run("status").await["deposits"]), ["refundable"], "the control");
    let restored = town.restore("carol again", &carol).await;
    let status = restored.run("status").await;
    assert_eq!(states(&restored.run("refund").await["refunds"]), ["refunding"], "the control");
    assert_eq!(states(&status["deposits"]), ["refundable"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn status_shows_what_it_can_while_keelchain_is_down() {
    let town = Town::start().await;
    let alice = town.funded_user("alice").await;
    alice.run("deposit 2").await;
    alice.run("withdraw 1 --no-wait").await;
    let status = alice.attempt("status --keelchain 127.0.0.1:1", "").await;
    assert_eq!(status.map(|it| it["withdrawals"].as_array().map(Vec::len)), Ok(Some(1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_wait_returns_while_keelchain_is_down() {
    let town = Town::start().await;
    let alice = town.funded_user("alice").await;
    alice.run("deposit 2").await;
    town.bridge.controls.set_pace(keel_client::MiningPace::OnDemand).await.unwrap();
    // A withdrawal is looked for on Keelchain once it is in a batch, so wait for that.
    alice.interrupt("withdraw 0.2", "unreported").await;
    town.bridge.controls.mine(1).await.unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    let withdraw = alice.run("withdraw 0.2 --no-wait --keelchain 127.0.0.1:1");
    tokio::time::timeout(Duration::from_secs(60), withdraw).await.expect("it is still waiting");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refund_that_fails_is_not_reported_as_nothing_due() {
    let town = Town::with_no_blocks().await;
    let (cluster, controls) = (&town.bridge.cluster, &town.bridge.controls);
    let carol = town.funded_user("carol").await;
    cluster.kill(&cluster.nodes_of(OPERATOR));
    carol.run("deposit 1 --no-wait").await;
    controls.mine(48).await.unwrap();
    let refused = carol.attempt("refund --fee-rate 0", "").await;
    assert_eq!(states(&carol.run("refund").await["refunds"]), ["refunding"], "the control");
    assert!(refused.is_err(), "it exited with 0, and printed {refused:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refund_that_waits_at_a_higher_fee_is_reported_by_the_next() {
    let town = Town::with_no_blocks().await;
    let (cluster, controls) = (&town.bridge.cluster, &town.bridge.controls);
    let carol = town.funded_user("carol").await;
    cluster.kill(&cluster.nodes_of(OPERATOR));
    carol.run("deposit 1 --no-wait").await;
    controls.mine(48).await.unwrap();
    let first = carol.run("refund --fee-rate 100").await["refunds"].take();
    assert_eq!(states(&first), ["refunding"]);
    for command in ["refund", "refund --fee-rate 50"] {
        assert_eq!(carol.run(command).await["refunds"], first);
    }
    // No deposit of one coin can pay this rate.
    assert!(carol.fail("refund --fee-rate 1000000").await.contains("no deposit was refunded"));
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
