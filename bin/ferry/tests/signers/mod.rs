//! Deposits go on, on real processes, while signers fail in each way that they can.

mod no_estimate;
mod own_nodes;
mod production_timers;
mod resting;
mod shared_keys;
mod spoiler;
mod stops;
pub mod yard;

use std::time::Duration;

use harness::{
    bridge::KEELCHAIN_NODE,
    cluster::{Disk, NodeId},
};
use keel_client::Reorg;
use quay_state::{
    bridge::{Member, SweepPlan},
    keys,
};
use spoiler::Spoil;
use tx_graph::SweepPath;
use yard::{PATIENCE, Yard, member, operator, sequencer, until};

fn is_by_covenant(plan: &SweepPlan) -> bool {
    plan.signers.substitutes.is_empty()
        && plan.sweep.deposits.iter().all(|deposit| deposit.path == SweepPath::Covenant)
}

/// A deposit is rescued without `culprit`, and nobody else is blamed.
async fn assert_goes_on_without(yard: &Yard, culprit: NodeId) {
    let plan = yard.cross().await;
    assert!(matches!(plan.sweep.deposits[0].path, SweepPath::Rescue(_)));
    assert_eq!((plan.signers.operators.len(), plan.signers.substitutes.len()), (3, 3));
    assert_eq!(yard.ever_listed(), [culprit].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn many_deposits_share_a_sweep_of_several_lots_and_nobody_is_accused() {
    let yard = Yard::with(|blueprint| blueprint.settings.deposits_per_sweep = 100).await;
    let deposits = yard.deposit(&[30; 40]).await;
    let plan = yard.swept(deposits[0]).await;
    assert!(is_by_covenant(&plan));
    assert_eq!((plan.sweep.deposits.len(), plan.lots.len()), (40, 3));
    yard.bury(deposits[39]).await;
    assert_eq!(yard.ever_listed(), [].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_operator_is_stood_in_for_until_it_returns_with_an_empty_disk() {
    let yard = Yard::start().await;
    yard.bridge.cluster.kill(&[operator(0)]);
    assert_goes_on_without(&yard, operator(0)).await;
    yard.bridge.cluster.start(&[operator(0)], Disk::Empty).unwrap();
    yard.until_returned(operator(0)).await;
    assert!(is_by_covenant(&*yard.cross().await));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_operator_is_benched() {
    let yard = Yard::start().await;
    yard.bridge.cluster.pause(&[operator(1)]).unwrap();
    assert_goes_on_without(&yard, operator(1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_distant_operator_is_waited_for_but_a_very_slow_one_is_not() {
    let yard = Yard::start().await;
    let links = yard.bridge.cluster.links().unwrap();
    links.delay(&[operator(2)], Duration::from_millis(40));
    assert!(is_by_covenant(&*yard.cross().await));
    links.delay(&[operator(2)], Duration::from_secs(3));
    assert_goes_on_without(&yard, operator(2)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_cannot_see_keelchain_is_benched() {
    let yard = Yard::start().await;
    yard.bridge.cluster.links().unwrap().cut(&[operator(3)], &[KEELCHAIN_NODE], false);
    assert_goes_on_without(&yard, operator(3)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_share_or_a_withheld_last_share_benches_only_its_sender() {
    for how in [Spoil::BadGraphShare, Spoil::WithheldSweepShare] {
        let yard = Yard::start().await;
        let _spoiler = spoiler::replace(&yard.bridge.cluster, operator(1), how);
        yard.bridge.cluster.wait_ready(&[operator(1)], PATIENCE).await.unwrap();
        assert_goes_on_without(&yard, operator(1)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sequencer_that_was_cut_off_or_paused_accuses_nobody() {
    let yard = Yard::start().await;
    let (cluster, victim) = (&yard.bridge.cluster, sequencer(2));
    let others: Vec<_> = cluster.nodes().into_iter().filter(|node| *node != victim).collect();
    let is_unavailable = async || (yard.listers_of(victim).await > 1).then_some(());
    let cut = cluster.links().unwrap().cut(&[victim], &others, false);
    yard.cross().await;
    until("two listings", is_unavailable).await;
    cluster.links().unwrap().undo(cut);
    yard.until_returned(victim).await;

    cluster.pause(&[victim]).unwrap();
    until("two listings", is_unavailable).await;
    cluster.resume(&[victim]).unwrap();
    yard.until_returned(victim).await;
    assert!(is_by_covenant(&*yard.cross().await));
    assert_eq!(yard.ever_listed(), [victim].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sequencer_that_lost_its_disk_seals_and_stands_in_again() {
    let yard = Yard::start().await;
    let cluster = &yard.bridge.cluster;
    cluster.kill(&[sequencer(0)]);
    yard.cross().await;
    yard.mine(60).await;
    until("a listing", async || (yard.listers_of(sequencer(0)).await > 0).then_some(())).await;
    cluster.start(&[sequencer(0)], Disk::Empty).unwrap();
    yard.until_returned(sequencer(0)).await;
    cluster.kill(&[sequencer(1), operator(0)]);
    let signers: Vec<Member> = yard.cross().await.signers.members().collect();
    assert!(signers.contains(&member(sequencer(0))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sweep_is_sent_again_when_keelchain_forgets_it() {
    let yard = Yard::start().await;
    let deposit = yard.deposit(&[2]).await[0];
    let plan = yard.swept(deposit).await;
    yard.bridge.cluster.kill(&[KEELCHAIN_NODE]);
    yard.bridge.cluster.start(&[KEELCHAIN_NODE], Disk::Kept).unwrap();
    assert_eq!(yard.swept(deposit).await, plan);
    yard.bury(deposit).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn quays_fee_rate_follows_the_market() {
    let yard = Yard::start().await;
    let normal = yard.bridge.blueprint.settings.params.normal_fee_rate.to_sat_per_kwu();
    yard.bridge.controls.set_strangers(1.2, 10.0).await.unwrap();
    until("a higher rate", async || {
        yard.mine(1).await;
        tokio::time::sleep(Duration::from_millis(500)).await;
        (yard.read(keys::keelchain(&())).await?.fee_rate.to_sat_per_kwu() > 5 * normal)
            .then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_deep_reorg_every_signer_raises_an_alarm_and_quay_stays_where_it_was() {
    let yard = Yard::start().await;
    let drop = vec![yard.cross().await.txid];
    let before = yard.read(keys::keelchain(&())).await.unwrap().tip;
    yard.bridge.controls.reorg(&Reorg { depth: 6, drop, ..Reorg::default() }).await.unwrap();
    let deposit = yard.deposit(&[2]).await[0];
    let tip = yard.bridge.keelchain.tip().await.unwrap().height;
    for node in (0..4).flat_map(|index| [sequencer(index), operator(index)]) {
        until("an alarm", async || {
            let health = yard.bridge.cluster.health(node).await.ok()?;
            let has_followed = health.details["keelchain_height"] == tip;
            (has_followed && health.alarms.contains_key("deep_reorg")).then_some(())
        })
        .await;
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(yard.read(keys::keelchain(&())).await.unwrap().tip, before);
    assert_eq!(yard.read(keys::deposits(&deposit)).await, None);
}
