//! An operator that is sent to a snapshot, with the veto off. An honest Quay that has pruned and
//! a forged one show it the same, so it goes by whether it has been away itself.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use bitcoin::{Amount, ScriptBuf, WPubkeyHash, hashes::Hash};
use harness::{bridge::KEELCHAIN_NODE, cluster::Disk};
use quay_state::{Nonce, bridge::BridgeAction};

use crate::trust::{
    captors::{Captors, GUARD, PATIENCE},
    forging::{forge_a_balance, is_offer, play, user},
};

async fn start(captors: &Captors) {
    captors.bridge.cluster.start(&[GUARD], Disk::Kept).unwrap();
    captors.bridge.cluster.wait_ready(&[GUARD], PATIENCE).await.unwrap();
}

/// The user withdraws. Returns whether the operator offers to pay within 12 blocks, and its alarms.
async fn offers_to_pay(captors: &mut Captors) -> (bool, String) {
    let script = ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros());
    let (amount, fee_max) = (Amount::from_int_btc(2), Amount::ONE_BTC);
    let action = BridgeAction::Withdraw { script, amount, fee_max }.into();
    let (network, fee) = (captors.replica.network().id, captors.genesis.rules().fee);
    captors.until_heard().await;
    captors.certify_with(None, 0, vec![user().sign(network, Nonce(0), fee, action)]);
    play(captors, 12).await;
    assert_eq!(captors.replica.head().state().batches.len(), 1);
    let alarms = captors.bridge.cluster.health(GUARD).await.unwrap().alarms;
    (captors.door.requests.lock().unwrap().iter().any(is_offer), format!("{alarms:?}"))
}

/// The only honest operator is paused while Quay makes `blocks` honest blocks. The user had its
/// balance before the operator first started.
async fn cut_off_for(blocks: u32) -> (bool, String) {
    let mut captors = settled_in().await;
    let heard = captors.replica.head().height();
    captors.bridge.cluster.pause(&[GUARD]).unwrap();
    captors.serve();
    (0..blocks).for_each(|_| captors.certify(None, 0));
    assert_eq!(captors.replica.oldest() > heard.next(), blocks > 1, "whether Quay has pruned");
    captors.bridge.cluster.resume(&[GUARD]).unwrap();
    offers_to_pay(&mut captors).await
}

#[tokio::test(flavor = "multi_thread")]
async fn control_an_operator_that_missed_one_block_pays() {
    let (offers, alarms) = cut_off_for(1).await;
    assert!(offers, "{alarms}");
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_that_missed_more_than_an_honest_quay_keeps() {
    let (offers, alarms) = cut_off_for(100).await;
    assert!(offers, "no offer in 12 blocks: {alarms}");
}

/// The operator has already raised its alarm about this very state, and keeps its disk.
#[tokio::test(flavor = "multi_thread")]
async fn a_restart_makes_no_operator_trust_a_forged_balance() {
    let mut captors = Captors::start(0).await;
    captors.door.is_open.store(true, Relaxed);
    start(&captors).await;
    play(&mut captors, 4).await;
    forge_a_balance(&mut captors);
    captors.until_alarm("quay_untrusted", "").await;
    captors.bridge.cluster.kill(&[GUARD]);
    captors.bridge.cluster.start(&[GUARD], Disk::Kept).unwrap();
    let (offers, alarms) = offers_to_pay(&mut captors).await;
    assert!(offers && alarms.contains("quarantine"), "{offers}, {alarms}");
}

/// An operator that has followed an honest Quay, on which the user has coins.
async fn settled_in() -> Captors {
    let mut captors = Captors::start(0).await;
    captors.door.is_open.store(true, Relaxed);
    forge_a_balance(&mut captors);
    captors.consent(GUARD);
    start(&captors).await;
    play(&mut captors, 4).await;
    captors
}

/// Quay makes more honest blocks than its log holds, and the operator gets none of them.
fn prune_past_it(captors: &mut Captors) {
    let heard = captors.replica.head().height();
    captors.go_silent();
    (0..100).for_each(|_| captors.certify(None, 0));
    assert!(captors.replica.oldest() > heard.next());
    captors.serve();
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_that_was_paused_for_longer() {
    let mut captors = settled_in().await;
    captors.keep_no_old_blocks();
    captors.bridge.cluster.pause(&[GUARD]).unwrap();
    prune_past_it(&mut captors);
    tokio::time::sleep(Duration::from_secs(12)).await;
    captors.bridge.cluster.resume(&[GUARD]).unwrap();
    let (offers, alarms) = offers_to_pay(&mut captors).await;
    assert!(offers && alarms.contains("quarantine"), "{offers}, {alarms}");
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_that_lost_keelchain_too() {
    let mut captors = settled_in().await;
    captors.keep_no_old_blocks();
    captors.bridge.cluster.kill(&[KEELCHAIN_NODE]);
    tokio::time::sleep(Duration::from_secs(15)).await;
    captors.bridge.cluster.start(&[KEELCHAIN_NODE], Disk::Kept).unwrap();
    captors.bridge.cluster.wait_ready(&[KEELCHAIN_NODE], PATIENCE).await.unwrap();
    prune_past_it(&mut captors);
    let (offers, alarms) = offers_to_pay(&mut captors).await;
    assert!(offers && alarms.contains("quarantine"), "{offers}, {alarms}");
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_that_was_cut_off_from_the_sequencers_alone() {
    let mut captors = settled_in().await;
    prune_past_it(&mut captors);
    let (offers, alarms) = offers_to_pay(&mut captors).await;
    assert!(offers, "no offer in 12 blocks: {alarms}");
    assert!(!alarms.contains("quay_untrusted"), "{alarms}");
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_that_was_cut_off_until_the_old_blocks_were_gone_too() {
    let mut captors = settled_in().await;
    captors.keep_no_old_blocks();
    prune_past_it(&mut captors);
    let (offers, alarms) = offers_to_pay(&mut captors).await;
    assert!(offers, "no offer in 12 blocks: {alarms}");
}
