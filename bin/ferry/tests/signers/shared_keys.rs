//! Deposits to an address with deposit keys keep their key path while signers fail.

use harness::cluster::Disk;
use quay_state::bridge::SweepPlan;
use tx_graph::OperatorId;

use super::spoiler::{self, Spoil};
use super::yard::{Yard, operator, productions_deadline, sequencer};

/// Takes a deposit all the way, and checks that its Sweep on Keelchain has one signature.
async fn cross_by_key_path(yard: &Yard) -> std::sync::Arc<SweepPlan> {
    let plan = yard.cross().await;
    let sweep = yard.bridge.keelchain.transaction(plan.txid).await.unwrap().unwrap().transaction;
    assert_eq!(Vec::from_iter(sweep.input[0].witness.iter().map(<[u8]>::len)), [64]);
    plan
}

#[tokio::test(flavor = "multi_thread")]
async fn one_operator_is_enough_even_with_an_empty_disk_and_a_sequencer_dead() {
    let yard = Yard::with_deposit_keys(|_| {}).await;
    let cluster = &yard.bridge.cluster;
    assert!(cross_by_key_path(&yard).await.signers.substitutes.is_empty());
    assert_eq!(yard.ever_listed(), [].into());

    cluster.kill(&[operator(2), sequencer(0)]);
    assert_eq!(cross_by_key_path(&yard).await.signers.operators.len(), 3);
    cluster.start(&[operator(2), sequencer(0)], Disk::Empty).unwrap();
    yard.until_returned(operator(2)).await;
    yard.until_returned(sequencer(0)).await;
    cluster.kill(&[operator(0), operator(1), operator(3), sequencer(1)]);
    assert_eq!(cross_by_key_path(&yard).await.key_signings[0].operator, OperatorId(2));
}

/// The first plan names the first operator.
#[tokio::test(flavor = "multi_thread")]
async fn the_sweeps_operator_is_replaced_within_the_plan_if_it_fails_after_the_graph() {
    let spoil = |cluster: &_| spoiler::replace(cluster, operator(0), Spoil::WithheldSweepShare);
    let (yard, _spoiler) = Yard::with_stand_in(productions_deadline, operator(0), spoil).await;
    let plan = cross_by_key_path(&yard).await;
    assert_eq!((plan.sweep.plan, plan.revision, plan.signers.operators.len()), (0, 1, 4));
    assert_ne!(plan.key_signings[0].operator, OperatorId(0));
    assert_eq!(yard.ever_listed(), [operator(0)].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_sweep_is_signed_in_pieces_and_nobody_is_listed() {
    let yard = Yard::with_deposit_keys(|_| {}).await;
    let deposits = yard.deposit(&[1; 500]).await;
    assert_eq!(yard.swept(deposits[0]).await.key_signings[0].inputs, 500);
    yard.bury(deposits[499]).await;
    assert_eq!(yard.ever_listed(), [].into());
}
