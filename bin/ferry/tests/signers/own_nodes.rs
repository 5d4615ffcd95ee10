//! Each member on a Keelchain node of its own, which may lag, stick or split off.

use std::time::Duration;

use bitcoin::OutPoint;
use harness::bridge::{Blueprint, KEELCHAIN_NODE, KeelchainNodes, NodeFault, controls_of};
use harness::cluster::NodeId;
use quay_state::keys;

use super::spoiler::{self, Spoil};
use super::yard::{PATIENCE, Yard, operator, sequencer, until};

/// Plans have so long that only blocks, which the test mines, can end the wait for a node.
fn own_nodes(blueprint: &mut Blueprint) {
    blueprint.keelchain_nodes = KeelchainNodes::one_each(blueprint.members());
    blueprint.settings.signing_ms = 600_000;
}

impl Yard {
    pub(super) async fn impose(&self, member: NodeId, faults: &[NodeFault]) {
        let node = self.bridge.blueprint.keelchain_nodes.node_of(member);
        NodeFault::impose(faults, &self.bridge.cluster, node, Duration::ZERO).await.unwrap();
    }

    /// Mines a deposit, and waits until its coordinator would have listed a signer but for its lag.
    async fn held_up_deposit(&self) -> OutPoint {
        let deposit = self.deposit(&[2]).await[0];
        let logs = || (0..4).map(|index| self.bridge.cluster.log(sequencer(index)));
        until("a wait for lag", async || {
            assert_eq!(self.ever_listed(), [].into());
            logs().any(|log| log.contains("waiting for signers whose Keelchain")).then_some(())
        })
        .await;
        deposit
    }

    async fn has_room(&self, wanted: bool) -> Option<()> {
        let backlog = self.read(keys::backlog(&())).await?;
        let room = backlog.withdrawal_room(&self.bridge.blueprint.settings);
        ((room > bitcoin::Amount::ZERO) == wanted).then_some(())
    }

    async fn alarms(&self, member: NodeId) -> Option<Vec<String>> {
        Some(self.bridge.cluster.health(member).await.ok()?.alarms.into_keys().collect())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn members_that_stay_a_block_behind_cost_a_deposit_that_block_and_nobody_is_accused() {
    let yard = Yard::with(own_nodes).await;
    for member in [operator(0), operator(1), operator(2), sequencer(3)] {
        yard.impose(member, &[NodeFault::Lag { blocks: 1 }]).await;
    }
    let deposit = yard.held_up_deposit().await;
    let first_plans = yard.read(keys::deposits(&deposit)).await.unwrap().plans;
    yard.mine(1).await;
    assert_eq!(yard.swept(deposit).await.signers.operators.len(), 4);
    assert_eq!(yard.read(keys::deposits(&deposit)).await.unwrap().plans, first_plans);
    assert_eq!(yard.ever_listed(), [].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_pretends_to_lag_is_left_out_after_two_blocks() {
    let yard = Yard::with(|blueprint| blueprint.settings.signing_ms = 600_000).await;
    let _spoiler = spoiler::replace(&yard.bridge.cluster, operator(1), Spoil::FeignedLag);
    yard.bridge.cluster.wait_ready(&[operator(1)], PATIENCE).await.unwrap();
    let deposit = yard.held_up_deposit().await;
    yard.mine(3).await;
    assert_eq!(yard.swept(deposit).await.signers.operators.len(), 3);
    assert_eq!(yard.ever_listed(), [operator(1)].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_alarm_rises_at_the_member_whose_node_has_split_off_and_ends_with_the_split() {
    let yard = Yard::with(own_nodes).await;
    yard.impose(operator(0), &[NodeFault::Stick]).await;
    let node = yard.bridge.blueprint.keelchain_nodes.node_of(operator(0));
    controls_of(&yard.bridge.cluster, node).unwrap().mine(6).await.unwrap();
    yard.mine(7).await;
    let has_alarms =
        async |wanted: &[&str]| yard.alarms(operator(0)).await.filter(|alarms| alarms == wanted);
    until("its alarm", async || has_alarms(&["deep_reorg"]).await).await;
    for member in [operator(1), sequencer(0)] {
        assert_eq!(until("an answer", async || yard.alarms(member).await).await, [""; 0]);
    }
    yard.impose(operator(0), &[]).await;
    until("the alarm's end", async || has_alarms(&[]).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn members_with_a_second_node_lose_nothing_when_their_own_sticks_or_dies() {
    let yard = Yard::with(|blueprint| {
        own_nodes(blueprint);
        blueprint.keelchain_nodes.has_spare = true;
    })
    .await;
    for member in [operator(0), sequencer(0), sequencer(1)] {
        yard.impose(member, &[NodeFault::Stick]).await;
    }
    yard.bridge.cluster.kill(&[yard.bridge.blueprint.keelchain_nodes.node_of(operator(1))]);
    let deposit = yard.deposit(&[2]).await[0];
    assert_eq!(yard.swept(deposit).await.signers.operators.len(), 4);
    assert_eq!(yard.ever_listed(), [].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn there_is_no_room_for_withdrawals_while_too_few_sequencers_follow_keelchain() {
    let yard = Yard::with(own_nodes).await;
    let has_room = async |wanted: bool| yard.has_room(wanted).await;
    yard.mine(1).await;
    until("room", async || has_room(true).await).await;
    for seat in 0..2 {
        yard.impose(sequencer(seat), &[NodeFault::Stick]).await;
    }
    yard.bridge.controls.mine(4).await.unwrap();
    until("no room", async || has_room(false).await).await;
    yard.impose(sequencer(0), &[]).await;
    until("room again", async || has_room(true).await).await;
}

/// The alarm waits 30 seconds, so as to wake nobody for a restart. Withdrawals must not wait for it.
#[tokio::test(flavor = "multi_thread")]
async fn there_is_no_room_for_withdrawals_before_a_silent_keelchain_raises_the_alarm() {
    let yard = Yard::with(|_| {}).await;
    yard.mine(1).await;
    until("room", async || yard.has_room(true).await).await;
    yard.bridge.cluster.pause(&[KEELCHAIN_NODE]).unwrap();
    until("no room", async || yard.has_room(false).await).await;
    for seat in 0..4 {
        let alarms = until("an answer", async || yard.alarms(sequencer(seat)).await).await;
        assert!(!alarms.contains(&"keelchain_lost".into()), "withdrawals waited for {alarms:?}");
    }
    yard.bridge.cluster.resume(&[KEELCHAIN_NODE]).unwrap();
    until("room again", async || yard.has_room(true).await).await;
}
