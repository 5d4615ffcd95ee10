//! A bridge that goes on by itself.

use bitcoin::Amount;
use harness::bridge::{Blueprint, OPERATOR, SEQUENCER, Wallets};
use harness::cluster::Disk;
use keel_client::Reorg;
use quay_state::keys;
use tx_graph::{Coin, Draft, output::KeyOutput};

use super::users::{COUNT, Users};
use crate::operating::site::{Site, until};

/// A bridge of two operators, whose Keelchain mines on demand. No node runs yet.
pub async fn site(sequencers: usize) -> Site {
    let usual = Blueprint::new(sequencers, 2, 0, 4_000);
    Site::found(Blueprint { wallets: COUNT, locked: Amount::from_int_btc(100), ..usual }).await
}

pub async fn has_stopped(users: &Users) -> bool {
    users.quay.read(&keys::deep_reorg(&())).await.unwrap().value.is_some()
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_reorg_of_8_that_removes_nothing_the_bridge_goes_on_unaided() {
    goes_on(Operators::StayUp).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn and_so_do_operators_that_restart_during_it_or_are_down_throughout() {
    goes_on(Operators::Restart).await;
}

#[derive(PartialEq)]
enum Operators {
    StayUp,
    /// Both stop before the reorg. One is back while Quay waits, and one after it has gone on.
    Restart,
}

async fn goes_on(conduct: Operators) {
    let site = site(4).await;
    let (bridge, users) = (&site.bridge, Users::of(&site.bridge));
    bridge.start_nodes().await.unwrap();
    let everyone = Vec::from_iter(0..COUNT);
    users.mine(8).await;
    let (_, minted) = tokio::join!(users.trade(), users.deposit(&everyone));
    // An operator that starts checks Quay's newest facts again, so those must bury the Sweep.
    users.mine(if conduct == Operators::Restart { 5 } else { 6 }).await;
    let (_, unminted) = tokio::join!(users.trade(), users.deposit(&everyone));
    let tip = bridge.keelchain.tip().await.unwrap().height;
    for node in bridge.cluster.nodes_of(OPERATOR) {
        let look = async || bridge.cluster.health(node).await.ok().map(|it| it.details);
        until(look, |it| it.as_ref().is_some_and(|it| it["keelchain_height"] == tip)).await;
    }

    let mut stopped = bridge.cluster.nodes_of(OPERATOR);
    stopped.retain(|_| conduct == Operators::Restart);
    bridge.cluster.kill(&stopped);
    let mut start_one = || bridge.cluster.start(stopped.pop().as_slice(), Disk::Kept).unwrap();

    // With the mempool gone too, only the sequencers can bring the lost transactions back.
    bridge.controls.reorg(&Reorg { depth: 8, ..Reorg::default() }).await.unwrap();
    until(async || has_stopped(&users).await, |has_stopped| *has_stopped).await;
    site.lose_the_mempool().await;
    let sweep = bridge.keelchain.transaction(minted[0].2).await.unwrap();
    assert!(sweep.is_none_or(|it| it.block.is_none()));
    start_one();
    let step = async || {
        bridge.controls.mine(1).await.unwrap();
        let tip = bridge.keelchain.tip().await.unwrap().height;
        for node in bridge.cluster.nodes_of(SEQUENCER) {
            let look = async || bridge.cluster.health(node).await.ok().map(|it| it.details);
            until(look, |it| it.as_ref().is_some_and(|it| it["keelchain_height"] == tip)).await;
        }
        has_stopped(&users).await
    };
    until(step, |has_stopped| !has_stopped).await;
    start_one();

    for (_, deposit, _) in unminted {
        let watch = keys::watches(&deposit.outpoint);
        users.mine_until(async || users.quay.read(&watch).await.unwrap().value.is_none()).await;
    }
    users.withdraw_everything().await;
    for node in [SEQUENCER, OPERATOR].into_iter().flat_map(|it| bridge.cluster.nodes_of(it)) {
        let alarms = async || bridge.cluster.health(node).await.ok().map(|it| it.alarms);
        until(alarms, |it| it.as_ref().is_some_and(|it| it.is_empty())).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_parent_that_pays_no_fee_is_sent_again_with_its_child() {
    let site = site(1).await;
    let (node, controls, key) =
        (&site.bridge.keelchain, &site.bridge.controls, Wallets::refund_key(0));
    let (wallet, value) = (KeyOutput::wallet(key.x_only_public_key().0), Amount::ONE_BTC);
    let mut outpoint = controls.fund(&[wallet.holding(value)]).await.unwrap()[0];
    let package = [Amount::ZERO, Amount::from_sat(10_000)].map(|fee| {
        let draft = Draft::v3(
            vec![wallet.spend(Coin { outpoint, value })],
            vec![wallet.holding(value - fee)],
        );
        let draft = draft.unwrap().sign(&key).unwrap();
        outpoint = draft.coin(0).unwrap().outpoint;
        draft.finish().unwrap()
    });
    node.send_package(&package).await.unwrap();
    let newest = controls.mine(2).await.unwrap()[1];
    controls.reorg(&Reorg { depth: 2, ..Reorg::default() }).await.unwrap();
    site.lose_the_mempool().await;
    assert_eq!(node.transaction(outpoint.txid).await.unwrap(), None);
    let lost = node.lost_transactions(newest, [outpoint.txid].into()).await.unwrap();
    assert_eq!(lost, package);
    node.send_again(&lost).await.unwrap();
    assert!(node.transaction(outpoint.txid).await.unwrap().is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_bridge_goes_on_without_a_donation_that_a_deep_reorg_took_for_good() {
    let site = site(4).await;
    let (bridge, users) = (&site.bridge, Users::of(&site.bridge));
    bridge.start_nodes().await.unwrap();
    let genesis =
        follower::read_genesis(&bridge.cluster.folder().join(harness::bridge::GENESIS_FILE));
    let state = genesis.unwrap().state().unwrap();
    let script = state.donation_context().stake_script(tx_graph::Claimant::Quay).unwrap();
    let donation =
        bitcoin::TxOut { value: state.donated_trees()[0].1, script_pubkey: script.into() };
    users.mine(2).await;
    let txid = bridge.controls.fund(&[donation]).await.unwrap()[0].txid;
    users.mine(6).await;
    let is_awaited =
        async || users.quay.read(&keys::dispensable(&txid)).await.unwrap().value.is_some();
    assert!(is_awaited().await);

    let reorg = Reorg { depth: 8, drop: vec![txid], remine: true, ..Reorg::default() };
    bridge.controls.reorg(&reorg).await.unwrap();
    until(async || has_stopped(&users).await, |has_stopped| *has_stopped).await;
    let step = async || {
        bridge.controls.mine(1).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        has_stopped(&users).await
    };
    until(step, |has_stopped| !has_stopped).await;
    assert!(!is_awaited().await);
}
