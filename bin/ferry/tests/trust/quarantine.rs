//! With the veto off, an operator fronts from any snapshot, but draws on the vault only once another
//! has attested to the blocks that it skipped.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use bitcoin::{Amount, BlockHash, ScriptBuf, WPubkeyHash, hashes::Hash};
use harness::{
    bridge::OPERATOR,
    cluster::{CONFIG_FILE, Disk, NodeId},
};
use quay_state::{
    Nonce,
    bridge::{BridgeAction, Facts, Mined, Spend},
};

use crate::trust::{
    captors::{Captors, GUARD, PATIENCE, secret, until},
    forging::{attested_by, confirm_until, forge_a_balance, is_offer, play, user},
};

const OTHER: NodeId = NodeId { role: OPERATOR, index: 1 };
const UNTRUSTED: &str = "quay_untrusted";

/// Captors that take operators' requests, so that no chore of theirs holds their coins.
async fn captors() -> Captors {
    let captors = Captors::start(0).await;
    captors.keep_no_old_blocks();
    captors.door.is_open.store(true, Relaxed);
    captors
}

async fn start(captors: &Captors, node: NodeId) {
    captors.bridge.cluster.start(&[node], Disk::Kept).unwrap();
    captors.bridge.cluster.wait_ready(&[node], PATIENCE).await.unwrap();
}

/// Has the user withdraw, and plays blocks until any operator may pay the batch.
async fn withdraw(captors: &mut Captors) {
    let script = ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros());
    let (amount, fee_max) = (Amount::from_int_btc(2), Amount::ONE_BTC);
    let action = BridgeAction::Withdraw { script, amount, fee_max }.into();
    let (network, fee) = (captors.replica.network().id, captors.genesis.rules().fee);
    captors.until_heard().await;
    captors.certify_with(None, 0, vec![user().sign(network, Nonce(0), fee, action)]);
    captors.until_heard().await;
    play(captors, 4).await;
    assert_eq!(captors.replica.head().state().batches.len(), 1);
}

fn has_offered(captors: &Captors, node: NodeId) -> bool {
    let account = operator::account_key(&secret(&captors.bridge, node)).id();
    captors.door.requests.lock().unwrap().iter().any(|it| it.account == account && is_offer(it))
}

#[tokio::test(flavor = "multi_thread")]
async fn running_operators_front_a_forged_balance_in_quarantine_and_attest_to_nothing() {
    let mut captors = captors().await;
    start(&captors, OTHER).await;
    start(&captors, GUARD).await;
    play(&mut captors, 4).await;
    assert!(!attested_by(&captors, GUARD).is_empty(), "the control");
    let honest = captors.replica.head().height();
    forge_a_balance(&mut captors);
    withdraw(&mut captors).await;
    until("an offer", async || has_offered(&captors, GUARD) || has_offered(&captors, OTHER)).await;
    assert!(captors.replica.head().state().target_height() > Some(honest));
    for node in [GUARD, OTHER] {
        assert!(distrust(&captors, node).await.contains("quarantine"));
        assert!(attested_by(&captors, node).iter().all(|height| *height <= honest));
    }
}

async fn distrust(captors: &Captors, node: NodeId) -> String {
    let mut alarms = captors.bridge.cluster.health(node).await.unwrap().alarms;
    alarms.remove(UNTRUSTED).unwrap_or_default()
}

/// The one with the empty disk has nothing to compare the snapshot with. It passes that on to nobody.
#[tokio::test(flavor = "multi_thread")]
async fn one_that_starts_with_an_empty_disk_neither_attests_to_a_snapshot_nor_trusts_it() {
    let mut captors = captors().await;
    start(&captors, GUARD).await;
    play(&mut captors, 4).await;
    forge_a_balance(&mut captors);
    captors.bridge.cluster.start(&[OTHER], Disk::Kept).unwrap();
    captors.until_heard_by(OTHER).await;
    withdraw(&mut captors).await;
    until("an offer", async || has_offered(&captors, OTHER)).await;
    captors.until_alarm(UNTRUSTED, "quarantine").await;
    assert!(distrust(&captors, OTHER).await.contains("quarantine"), "it trusts the forged state");
    assert!(attested_by(&captors, OTHER).is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_disks_quarantine_outlasts_a_restart_and_ends_with_an_attestation() {
    let mut captors = captors().await;
    start(&captors, OTHER).await;
    while captors.replica.oldest().0 <= 1 {
        captors.certify(None, 0);
        captors.until_heard_by(OTHER).await;
    }
    captors.bridge.cluster.pause(&[OTHER]).unwrap();
    for _ in 0..2 {
        captors.bridge.cluster.kill(&[GUARD]);
        captors.bridge.cluster.start(&[GUARD], Disk::Kept).unwrap();
        play(&mut captors, 2).await;
        captors.until_alarm(UNTRUSTED, "quarantine").await;
    }
    captors.bridge.cluster.resume(&[OTHER]).unwrap();
    confirm_until(&captors, "an attestation", async || distrust(&captors, GUARD).await.is_empty())
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_that_was_only_cut_off_fronts_again_once_another_attests() {
    let mut captors = both_running().await;
    play(&mut captors, 4).await;
    let heard = captors.replica.head().height();
    captors.bridge.cluster.pause(&[GUARD]).unwrap();
    captors.serve();
    for _ in 0..100 {
        captors.certify(None, 0);
        captors.until_heard_by(OTHER).await;
    }
    assert!(captors.replica.oldest() > heard.next());
    captors.bridge.cluster.resume(&[GUARD]).unwrap();
    assert_goes_on(&mut captors).await;
}

/// Both start from a state in which the user has coins, and which their owners accept.
async fn both_running() -> Captors {
    let mut captors = captors().await;
    forge_a_balance(&mut captors);
    for node in [OTHER, GUARD] {
        captors.consent(node);
        attest_after_consent(&captors, node, true);
        start(&captors, node).await;
    }
    captors
}

fn attest_after_consent(captors: &Captors, node: NodeId, is_on: bool) {
    let file = captors.bridge.cluster.folder_of(node).join(CONFIG_FILE);
    let line = |is_on| format!("attest_after_consent = {is_on}");
    let config = std::fs::read_to_string(&file).unwrap();
    assert!(config.contains(&line(!is_on)));
    std::fs::write(&file, config.replace(&line(!is_on), &line(is_on))).unwrap();
}

/// Quay goes on for longer than its history, and only the other operator follows.
async fn cut_off(captors: &mut Captors, blocks: u32, facts: Option<&Facts>) {
    let heard = captors.replica.head().height();
    captors.bridge.cluster.pause(&[GUARD]).unwrap();
    captors.serve();
    for _ in 0..blocks {
        captors.certify(facts, 0);
        let height = captors.replica.head().height().0;
        while captors.bridge.cluster.health(OTHER).await.unwrap().details["height"] != height {}
    }
    assert!(captors.replica.oldest() > heard.next());
    assert!(!captors.bridge.cluster.health(OTHER).await.unwrap().alarms.contains_key(UNTRUSTED));
    captors.bridge.cluster.resume(&[GUARD]).unwrap();
}

async fn assert_goes_on(captors: &mut Captors) {
    withdraw(captors).await;
    until("an offer", async || has_offered(captors, GUARD)).await;
    let alarms = async || captors.bridge.cluster.health(GUARD).await.unwrap().alarms;
    confirm_until(captors, "an attestation", async || !alarms().await.contains_key(UNTRUSTED))
        .await;
}

/// Honest sequencers vote for facts that say nothing new, so one leader can put them in all its blocks.
#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_repeats_its_facts_keeps_nobody_from_attesting() {
    let mut captors = both_running().await;
    play(&mut captors, 4).await;
    let facts = captors.mine_and_look().await;
    captors.tell(&facts).await;
    let facts = Facts { arrivals: Vec::new(), spends: Vec::new(), ..facts };
    assert_eq!(captors.view.agrees(captors.replica.head().state(), &facts), Ok(true));
    cut_off(&mut captors, 4_100, Some(&facts)).await;
    assert_goes_on(&mut captors).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_that_is_cut_off_before_its_first_keelchain_block_goes_on() {
    let mut captors = both_running().await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    cut_off(&mut captors, 100, None).await;
    assert_goes_on(&mut captors).await;
}

/// Nobody is left who executed the blocks, and those in quarantine don't attest.
#[tokio::test(flavor = "multi_thread")]
async fn operators_that_were_all_cut_off_front_in_quarantine_until_an_owner_accepts() {
    front_in_quarantine_after(Duration::from_secs(12)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn they_do_after_the_shortest_pause_too() {
    front_in_quarantine_after(Duration::ZERO).await;
}

async fn front_in_quarantine_after(pause: Duration) {
    let mut captors = both_running().await;
    play(&mut captors, 4).await;
    let heard = captors.replica.head().height();
    captors.bridge.cluster.pause(&[GUARD, OTHER]).unwrap();
    captors.serve();
    (0..100).for_each(|_| captors.certify(None, 0));
    assert!(captors.replica.oldest() > heard.next());
    tokio::time::sleep(pause).await;
    captors.bridge.cluster.resume(&[GUARD, OTHER]).unwrap();
    withdraw(&mut captors).await;
    until("an offer", async || has_offered(&captors, GUARD) || has_offered(&captors, OTHER)).await;
    captors.until_alarm(UNTRUSTED, "quarantine").await;
    captors.bridge.cluster.kill(&[GUARD]);
    start(&captors, GUARD).await;
    play(&mut captors, 2).await;
    captors.until_alarm(UNTRUSTED, "quarantine").await;

    captors.bridge.cluster.kill(&[GUARD]);
    captors.consent(GUARD);
    attest_after_consent(&captors, GUARD, false);
    start(&captors, GUARD).await;
    play(&mut captors, 4).await;
    assert!(distrust(&captors, GUARD).await.is_empty());
    assert!(!distrust(&captors, OTHER).await.is_empty(), "one owner's consent spread");

    captors.bridge.cluster.kill(&[GUARD]);
    attest_after_consent(&captors, GUARD, true);
    start(&captors, GUARD).await;
    confirm_until(&captors, "an attestation", async || distrust(&captors, OTHER).await.is_empty())
        .await;
}

/// The other has restarted since, and the one that was down finds its blocks missing only as it starts.
#[tokio::test(flavor = "multi_thread")]
async fn one_that_was_down_gets_an_attestation_from_one_that_has_restarted() {
    let mut captors = both_running().await;
    play(&mut captors, 3).await;
    captors.bridge.cluster.kill(&[GUARD]);
    for _ in 0..2 {
        let facts = captors.mine_and_look().await;
        captors.certify(Some(&facts), 0);
        captors.until_heard_by(OTHER).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    captors.bridge.cluster.kill(&[OTHER]);
    start(&captors, OTHER).await;
    for _ in 0..100 {
        captors.certify(None, 0);
        captors.until_heard_by(OTHER).await;
    }
    captors.bridge.cluster.pause(&[OTHER]).unwrap();
    start(&captors, GUARD).await;
    captors.until_alarm(UNTRUSTED, "quarantine").await;
    captors.bridge.cluster.resume(&[OTHER]).unwrap();
    assert_goes_on(&mut captors).await;
}

/// It could reach no founder, and would find that out only after an outage.
#[tokio::test(flavor = "multi_thread")]
async fn one_that_lists_no_operators_does_not_start() {
    let captors = captors().await;
    let file = captors.bridge.cluster.folder_of(GUARD).join(CONFIG_FILE);
    let config = std::fs::read_to_string(&file).unwrap();
    let (before, list) = config.split_once("\noperators = [").unwrap();
    std::fs::write(&file, [before, list.split_once(']').unwrap().1].concat()).unwrap();
    let mut node = tokio::process::Command::new(env!("CARGO_BIN_EXE_ferry"));
    let ended = node.args(["operator", "--config"]).arg(file).kill_on_drop(true).output();
    let ended = tokio::time::timeout(PATIENCE, ended).await.expect("it runs").unwrap();
    let said = String::from_utf8_lossy(&ended.stderr);
    assert!(!ended.status.success() && said.contains("`operators` must list all"), "{said}");
}

/// Captors run ahead of Keelchain, so that a true fact is in doubt until after their snapshot. The
/// block that waited for it must not make the forged state look checked.
#[tokio::test(flavor = "multi_thread")]
async fn one_with_an_empty_disk_trusts_no_snapshot_for_a_fact_from_before_it() {
    let mut captors = captors().await;
    let (keelchain, controls) = (captors.bridge.keelchain.clone(), captors.bridge.controls.clone());
    let coin = captors.genesis.founding_context().receipt(tx_graph::OperatorId(0)).unwrap();
    let txid = controls.fund(&[coin.holding(Amount::ONE_BTC)]).await.unwrap()[0].txid;
    let mut facts = captors.mine_and_look().await;
    let input = keelchain.transaction(txid).await.unwrap().unwrap().transaction.input.remove(0);
    let by: Mined = captors.view.spender(&input.previous_output).unwrap();
    while facts.buried.height < by.height {
        captors.certify(Some(&facts), 0);
        facts = captors.mine_and_look().await;
    }
    let run_ahead = |captors: &Captors, facts: &mut Facts| {
        (facts.tip.height, facts.tip.hash) = (facts.tip.height + 1u32, BlockHash::all_zeros());
        facts.buried = captors.view.block_id(facts.buried.height + 1u32).unwrap();
        captors.certify(Some(facts), 0);
    };
    captors.certify(Some(&facts), 0);
    while let Some(news) = captors.news() {
        captors.certify(Some(&news), 0);
        facts = news;
    }
    run_ahead(&captors, &mut facts);
    start(&captors, GUARD).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let spend = Spend { by, outpoints: vec![input.previous_output], refunds: Vec::new() };
    captors.tell(&Facts { spends: vec![spend], ..facts.clone() }).await;
    run_ahead(&captors, &mut facts);
    let honest = captors.replica.head().height();
    captors.until_heard().await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    forge_a_balance(&mut captors);
    captors.until_heard().await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    controls.mine(2).await.unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    play(&mut captors, 4).await;
    assert!(distrust(&captors, GUARD).await.contains("quarantine"), "it trusts the forgery");
    assert!(attested_by(&captors, GUARD).iter().all(|height| *height <= honest));
}
