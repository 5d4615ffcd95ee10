//! Every member comes back on an old image of its disk, so that only Keelchain can tell.

use bitcoin::{Amount, SignedAmount, Transaction};
use harness::bridge::{OPERATOR, SEQUENCER};
use harness::cluster::{Cluster, Disk, NodeId};
use keel_client::Reorg;
use quay_state::{SequencerIndex, bridge::DepositStatus, keys};

use super::{resuming::site, users::Users};
use crate::membership::crew::Crew;
use crate::old_seal::seat_a_newcomer;
use crate::operating::site::{PATIENCE, Site, until};
use crate::quay::old_disks::{
    SHOWS_A_COMMITMENT, consent, hold_back, put_back_images, unmined_commitment,
};

/// A running bridge of 4 sequencers and 2 operators.
pub struct Imaged {
    pub site: Site,
    pub users: Users,
    pub sequencers: Vec<NodeId>,
    pub operators: Vec<NodeId>,
}

impl Imaged {
    /// Every sequencer has reported its start, and the commitments to that are buried.
    pub async fn idle() -> Self {
        let site = site(4).await;
        site.bridge.start_nodes().await.unwrap();
        let [sequencers, operators] =
            [SEQUENCER, OPERATOR].map(|role| site.bridge.cluster.nodes_of(role));
        let imaged = Self { users: Users::of(&site.bridge), site, sequencers, operators };
        imaged.settle().await;
        imaged
    }

    fn cluster(&self) -> &Cluster {
        &self.site.bridge.cluster
    }

    async fn settle(&self) {
        let quay = &self.users.quay;
        for seat in (0..4).map(SequencerIndex) {
            let look = async || quay.read(&keys::restarts(&seat)).await.unwrap().value;
            until(look, Option::is_some).await;
        }
        let is_buried = async || {
            let row = quay.read(&keys::committing(&())).await.unwrap().value;
            row.is_some_and(|row| row.wanted <= row.buried)
        };
        self.users.mine_until(is_buried).await;
    }

    /// The operators go first, so that none has a block which the sequencers lack.
    pub fn take_images(&self) {
        let all = self.operators.iter().chain(&self.sequencers);
        all.for_each(|&id| self.cluster().copy_disk(id).unwrap());
    }

    fn kill(&self) {
        self.cluster().kill(&[&self.operators[..], &self.sequencers[..]].concat());
    }

    /// Every later copy of a block is gone afterwards.
    pub fn restore_images(&self) {
        self.kill();
        put_back_images(self.cluster(), &self.sequencers, Disk::Old);
        self.cluster().start(&self.operators, Disk::Old).unwrap();
        self.cluster().start(&self.sequencers, Disk::Kept).unwrap();
    }

    pub async fn wait_for_consent(&self, reason: &str) {
        hold_back(self.cluster(), &self.sequencers, reason).await;
        consent(self.cluster(), &self.sequencers);
        self.until_ready().await;
    }

    async fn until_ready(&self) {
        let all = [&self.sequencers[..], &self.operators[..]].concat();
        self.cluster().wait_ready(&all, PATIENCE).await.unwrap();
    }

    /// Has a transfer confirmed, and returns the commitment that is then in the mempool.
    async fn transfer(&self) -> Transaction {
        self.users.send(0, 1, Amount::ONE_BTC).await;
        until(async || unmined_commitment(&self.site.bridge).await, Option::is_some).await.unwrap()
    }

    async fn balance(&self) -> Amount {
        self.users.quay.account(&self.site.bridge.wallets.accounts[1]).await.unwrap().value.balance
    }

    async fn alarms(&self, node: NodeId) -> Vec<String> {
        self.cluster().health(node).await.unwrap().alarms.into_keys().collect()
    }

    async fn mine_until_adopted(&self) {
        let adopted = async || self.users.quay.read(&keys::adopted_commitment(&())).await.unwrap();
        self.users.mine_until(async || adopted().await.value.is_some()).await;
    }

    /// A client that has seen dropped blocks would wait for Quay to reach them.
    pub fn with_new_clients(self) -> Self {
        let bridge = &self.site.bridge;
        Self { users: self.users.follow(bridge, bridge.public.clone()), ..self }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn members_on_images_from_before_a_transfer_wait_for_consent_and_then_go_on_paying() {
    let imaged = Imaged::idle().await;
    imaged.take_images();
    for _ in 0..3 {
        imaged.transfer().await;
        imaged.users.mine(1).await;
    }
    imaged.restore_images();
    imaged.wait_for_consent(SHOWS_A_COMMITMENT).await;

    let imaged = imaged.with_new_clients();
    imaged.mine_until_adopted().await;
    imaged.users.mine(3).await;
    imaged.users.withdraw(0, Amount::ONE_BTC).await;
    imaged.users.until_paid(Amount::ONE_BTC).await;
    for &node in imaged.sequencers.iter().chain(&imaged.operators) {
        until(async || imaged.alarms(node).await, Vec::is_empty).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn members_on_images_from_before_a_payout_wait_for_consent() {
    let imaged = Imaged::idle().await;
    imaged.take_images();
    imaged.users.withdraw(0, Amount::ONE_BTC).await;
    imaged.users.until_paid(Amount::ONE_BTC).await;
    imaged.restore_images();
    imaged.wait_for_consent("Keelchain shows a sealed spend").await;
}

/// Nothing is mined after the deposit, so its commitment must be in the mempool as soon as its Sweep is.
#[tokio::test(flavor = "multi_thread")]
async fn members_on_images_from_before_a_deposit_wait_for_consent() {
    let imaged = Imaged::idle().await;
    imaged.users.address(0).await;
    imaged.settle().await;
    imaged.take_images();
    imaged.users.deposit(&[0]).await;
    imaged.restore_images();
    imaged.wait_for_consent(SHOWS_A_COMMITMENT).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn members_on_images_from_before_a_rescued_deposits_address_wait_for_consent() {
    let imaged = Imaged::idle().await;
    imaged.take_images();
    imaged.cluster().kill(&imaged.operators[1..]);
    imaged.users.deposit(&[1]).await;
    imaged.users.mine(1).await;
    imaged.restore_images();
    imaged.wait_for_consent(SHOWS_A_COMMITMENT).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn members_on_images_from_before_a_returning_depositors_next_address_wait_for_consent() {
    let imaged = Imaged::idle().await;
    let first = imaged.users.address(0).await;
    let crew = Crew::new(imaged.site.bridge.clone()).unwrap();
    seat_a_newcomer(&crew, 3).await;
    // The Voids that move the batons would show the later blocks by themselves. So would the Sweep of
    // a migration fee that no migration needed.
    let have_moved = async || {
        let state = crew.until("Quay answers", |_| true).await.unwrap();
        let has_moved = |(_, lane): (_, &quay_state::bridge::Lane)| lane.roster.0 > 0;
        state.batches.is_empty()
            && state.lanes.iter().all(has_moved)
            && state.seal_margin() == 1
            && state.deposits.iter().all(|(_, deposit)| deposit.status != DepositStatus::Waiting)
    };
    imaged.users.mine_until(have_moved).await;
    imaged.settle().await;
    imaged.take_images();
    let (next, ..) = imaged.users.deposit(&[0]).await.remove(0);
    assert_ne!(next.script, first.script);
    imaged.restore_images();
    imaged.wait_for_consent(SHOWS_A_COMMITMENT).await;
}

/// This is the limit in the trust table, and also the control: these images pass the comparison.
#[tokio::test(flavor = "multi_thread")]
async fn transfers_after_the_newest_commitment_are_dropped_unnoticed() {
    let imaged = Imaged::idle().await;
    imaged.transfer().await;
    let committed = imaged.balance().await;
    imaged.take_images();
    imaged.transfer().await;
    imaged.restore_images();
    imaged.until_ready().await;
    assert_eq!(imaged.with_new_clients().balance().await, committed);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_loss_that_the_keelchain_node_hid_raises_the_alarm_once_its_commitment_is_buried() {
    let imaged = Imaged::idle().await;
    imaged.take_images();
    let hidden = imaged.transfer().await;
    imaged.kill();
    let controls = imaged.site.bridge.controls.clone();
    controls.clear_mempool().await.unwrap();
    imaged.restore_images();
    imaged.until_ready().await;

    let imaged = imaged.with_new_clients();
    imaged.users.mine(1).await;
    controls.reorg(&Reorg { depth: 1, conflicts: vec![hidden], ..Reorg::default() }).await.unwrap();
    imaged.mine_until_adopted().await;
    for &node in &imaged.sequencers {
        until(async || imaged.alarms(node).await, |alarms| *alarms == ["quay_forked"]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sequencers_raise_the_alarm_while_the_mempool_refuses_a_commitment() {
    let imaged = Imaged::idle().await;
    let (bridge, txid) = (&imaged.site.bridge, imaged.transfer().await.compute_txid());
    bridge.keelchain.prioritise(txid, -SignedAmount::ONE_BTC).await.unwrap();
    bridge.controls.clear_mempool().await.unwrap();
    for &node in &imaged.sequencers {
        until(async || imaged.alarms(node).await, |alarms| *alarms == ["commitment_stuck"]).await;
    }
    bridge.keelchain.prioritise(txid, SignedAmount::ONE_BTC).await.unwrap();
    for &node in &imaged.sequencers {
        until(async || imaged.alarms(node).await, Vec::is_empty).await;
    }
    assert!(unmined_commitment(bridge).await.is_some());
}
