//! Each kind of crossing with the settings that ship. No block comes while a Sweep, a Payout or a Void
//! is awaited, so none of them can lean on one, as it could where blocks are shorter than timers.

use std::time::Duration;

use bitcoin::{Amount, ScriptBuf, WPubkeyHash, hashes::Hash};
use harness::bridge::{KeelchainNodes, NodeFault, OPERATOR, Wallets};
use params::Params;
use quay_state::bridge::{BridgeAction, ReclaimForm, Settings, WithdrawalId, WithdrawalStatus};
use quay_state::keys;

use super::yard::{Yard, operator, until};

impl Yard {
    /// Mines, and waits for Quay to learn of that.
    async fn advance(&self, blocks: u32) {
        self.mine(blocks).await;
        let tip = self.bridge.keelchain.tip().await.unwrap().hash;
        until("Quay at the tip", async || {
            (self.read(keys::keelchain(&())).await?.tip.hash == tip).then_some(())
        })
        .await;
    }

    async fn ask(&self, fee: Amount, action: BridgeAction) {
        let request = self.quay.signer(Wallets::key(0)).sign(fee, action.into());
        let outcome = self.quay.submit(request).await.unwrap().value;
        assert!(outcome.is_accepted(), "{outcome:?}");
    }

    async fn withdraw(&self, coins: u64) -> WithdrawalId {
        let id = WithdrawalId(self.read(keys::counters(&())).await.unwrap().withdrawals);
        let script = ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros());
        let (amount, fee_max) = (Amount::from_int_btc(coins), Amount::ONE_BTC);
        self.ask(self.quay.network().fee, BridgeAction::Withdraw { script, amount, fee_max }).await;
        id
    }

    async fn status(&self, id: WithdrawalId) -> WithdrawalStatus {
        self.read(keys::withdrawals(&id)).await.unwrap().status
    }

    /// Waits until the miner has a transaction that settles this withdrawal's batch.
    async fn until_sent(&self, id: WithdrawalId) {
        let WithdrawalStatus::Batched(batch) = self.status(id).await else { panic!("no batch") };
        let lane = self.read(keys::batches(&batch)).await.unwrap().lane;
        let lane = self.read(keys::lanes(&lane)).await.unwrap();
        assert_eq!(lane.batches, [batch]);
        let baton = [lane.baton.outpoint];
        until("its spend", async || self.bridge.keelchain.spenders(&baton).await.ok()?[0]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn at_productions_timers_poor_operators_that_lag_mint_pay_and_are_repaid() {
    let yard = Yard::with(|blueprint| {
        blueprint.settings = Settings::new(Params::production());
        blueprint.keelchain_nodes = KeelchainNodes::one_each((0..4).map(operator));
        (blueprint.deposits, blueprint.inflow) = (0, Amount::ZERO);
        blueprint.operator_coins = Amount::from_int_btc(100);
    })
    .await;
    let deposit = yard.deposit(&[20]).await[0];
    let lot = yard.swept(deposit).await.lots[0];
    yard.bury(deposit).await;
    let more = yard.deposit(&[200]).await[0];
    yard.swept(more).await;
    yard.bury(more).await;
    let lot = [yard.read(keys::lots(&lot)).await.unwrap().output.outpoint];

    for index in 0..4 {
        yard.impose(operator(index), &[NodeFault::Lag { blocks: 1 }]).await;
    }
    let mut asked = Vec::new();
    for _ in 0..4 {
        let id = yard.withdraw(30).await;
        // Any operator may pay a batch from its second block on.
        yard.advance(2).await;
        yard.until_sent(id).await;
        asked.push(id);
    }
    yard.advance(6).await;
    for id in asked {
        assert!(matches!(yard.status(id).await, WithdrawalStatus::Paid(_)));
    }
    let mut blocks = 0..2 * Params::production().take_blocks;
    while yard.bridge.keelchain.spenders(&lot).await.unwrap()[0].is_none() {
        assert!(blocks.next().is_some(), "nobody took the lot");
        yard.advance(1).await;
        tokio::time::sleep(Duration::from_millis(500)).await;
    }

    yard.bridge.cluster.kill(&yard.bridge.cluster.nodes_of(OPERATOR));
    let withdrawal = yard.withdraw(1).await;
    yard.advance(18).await;
    yard.ask(Amount::ZERO, BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay }).await;
    yard.advance(1).await;
    yard.until_sent(withdrawal).await;
    yard.advance(6).await;
    assert!(matches!(yard.status(withdrawal).await, WithdrawalStatus::Reclaimed(_)));
}
