//! A lot that seems to be gone from both ledgers, until a reorg of one block brings it back.

use std::{num::NonZero, time::Duration};

use bitcoin::{Amount, Transaction, Txid};
use harness::{bridge::OPERATOR, cluster::CONFIG_FILE};
use keel_client::Reorg;
use quay_state::bridge::LotId;

use crate::trust::{
    captors::{Captors, GUARD, LOT, secret},
    guarded, push_a_snapshot,
};

/// Stands for the Sweep of a migration, which its coordinator can hold back, and can undo by
/// spending its fee's deposit another way.
pub fn spend_by_the_covenant(captors: &Captors) -> Transaction {
    let (bridge, lot) = (&captors.bridge, captors.lot());
    let operators = bridge.cluster.nodes_of(OPERATOR).into_iter();
    let keypairs = Vec::from_iter(operators.map(|it| cosigner::keypair(&secret(bridge, it))));
    let covenant = captors.genesis.covenant(&lot.signers).unwrap();
    let joint = covenant.signers().joint_keypair(&keypairs).unwrap();
    let output = covenant.lot().holding(lot.output.value - Amount::from_sat(10_000));
    let draft = tx_graph::Draft::v2(vec![covenant.lot().spend(lot.output.coin())], vec![output]);
    draft.unwrap().sign(&joint).unwrap().finish().unwrap()
}

/// Has the operator prune its mirror while Quay lacks the lot, and its spend is this deep.
async fn pruned_at_depth(blocks: u32) -> (Captors, Txid) {
    let mut captors = guarded(0).await;
    push_a_snapshot(&mut captors).await;
    let bridge = &captors.bridge;
    // The mirror is pruned every 16 blocks. The pause saves working out at which.
    bridge.cluster.pause(&[GUARD]).unwrap();
    bridge.controls.mine(16).await.unwrap();
    let spend = bridge.keelchain.send(&spend_by_the_covenant(&captors)).await.unwrap();
    bridge.controls.mine(blocks).await.unwrap();
    bridge.cluster.resume(&[GUARD]).unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    (captors, spend)
}

#[tokio::test(flavor = "multi_thread")]
async fn twelve_sequencers_take_no_lot_by_undoing_its_migration_in_a_reorg_of_one_block() {
    let (captors, spend) = pruned_at_depth(1).await;
    let reorg = Reorg { depth: 1, conflicts: Vec::new(), drop: vec![spend], remine: true };
    captors.bridge.controls.reorg(&reorg).await.unwrap();
    captors.assert_claim_is_vetoed().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_graph_is_dropped_once_its_lots_spend_is_buried() {
    let (captors, _) = pruned_at_depth(32).await;
    captors.bridge.cluster.kill(&[GUARD]);
    let file = captors.bridge.cluster.folder_of(GUARD).join(CONFIG_FILE);
    let folder = operator::Config::load(&file).unwrap().data_dir.join("watcher");
    let mirror = watcher::Mirror::open(&folder, NonZero::<u32>::MIN).unwrap();
    assert!(mirror.graph(LOT).unwrap().is_none() && mirror.graph(LotId(1)).unwrap().is_some());
}
