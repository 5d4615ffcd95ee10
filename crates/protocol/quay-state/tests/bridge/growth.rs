//! A batch that grows: who may add to it and when, and what each of its Payouts then settles.

use bitcoin::{Amount, Transaction};
use keelchain::Reorg;
use quay_state::bridge::{
    Approval, BatchId, BridgeAction, BridgeRefusal, WithdrawalId, WithdrawalStatus,
};
use testkit::{
    Cast,
    world::{By, Size, World, coins},
};
use tx_graph::Coin;

/// A batch that grew a withdrawal at a time, and its Payout of each size.
struct Grown {
    world: World,
    batch: BatchId,
    operator: u16,
    /// The first funds those Payouts.
    funding: [Coin; 3],
    ids: Vec<WithdrawalId>,
    payouts: Vec<Transaction>,
}

/// The amounts fall, so that no outgrown Payout pays the smallest.
fn amount(nth: usize) -> Amount {
    coins(1) - Amount::from_sat(nth as u64)
}

fn grown(count: usize) -> Grown {
    let size = Size { lots: vec![coins(500); 4], lanes: 32, stake_outputs: 116 };
    let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    let operator = 0;
    let funding = [(); 3].map(|()| world.operator_coin(operator));
    let mut ids = vec![world.withdraw(amount(0))];
    let batch = world.batch_of(ids[0]);
    let mut payouts = vec![world.payout(operator, batch, funding[0]).unwrap()];
    for nth in 1..count {
        ids.push(world.withdraw(amount(nth)));
        assert_eq!(world.status(ids[nth]), WithdrawalStatus::Queued);
        payouts.push(world.grown_payout(operator, batch, funding[0]).unwrap());
        assert_eq!(world.batch_of(ids[nth]), batch);
    }
    Grown { world, batch, operator, funding, ids, payouts }
}

impl Grown {
    fn mine(&mut self, payout: &Transaction) {
        self.world.send(payout);
        self.world.mine(1);
    }

    fn pay_more(&mut self, by: u16, last: WithdrawalId) -> Result<(), BridgeRefusal> {
        let (batch, offer) = (self.batch, self.world.offer(self.batch, self.funding[0]));
        self.world.ask(By::Operator(by), BridgeAction::PayMore { batch, offer, last }).map(drop)
    }

    fn mined(&self) -> Vec<bool> {
        let payout = |id: &WithdrawalId| self.world.state.payout_of(*id, self.world.status(*id));
        self.ids.iter().map(|id| payout(id).is_some()).collect()
    }

    /// Buries what is mined. Keelchain must show each amount once, and the operator has their escrow.
    fn assert_each_is_paid_once(&mut self) {
        self.world.mine(6);
        let Self { world, ids, .. } = self;
        let script = world.user_script();
        let mut paid =
            Vec::from_iter(world.keelchain.chain().coins_of(&script).map(|it| it.1.value));
        paid.sort_unstable();
        assert_eq!(paid, Vec::from_iter((0..ids.len()).rev().map(amount)));
        let rows = Vec::from_iter(ids.iter().map(|id| world.state.withdrawals.get(id).unwrap()));
        assert!(rows.iter().all(|it| matches!(it.status, WithdrawalStatus::Paid(_))));
        assert_eq!(world.credit(self.operator), rows.iter().map(|it| it.amount + it.fee).sum());
        assert!(world.state.outgrown.is_empty() && world.state.remainders.is_empty());
    }
}

#[test]
fn whichever_payout_is_mined_the_next_pays_exactly_the_others() {
    for nth in 0..4 {
        let mut it = grown(4);
        it.mine(&it.payouts[nth].clone());
        assert_eq!(it.mined(), Vec::from_iter((0..4).map(|other| other <= nth)));
        if nth < 3 {
            let rest = it.world.payout(it.operator, it.batch, it.funding[1]).unwrap();
            it.mine(&rest);
        }
        it.assert_each_is_paid_once();
    }
}

#[test]
fn a_reorg_may_swap_any_payout_for_any_other() {
    for (first, second) in [(0, 2), (2, 0), (0, 1), (1, 0)] {
        let mut it = grown(3);
        let mut undone = vec![it.payouts[first].clone()];
        it.mine(&undone[0]);
        if first < 2 {
            undone.push(it.world.payout(it.operator, it.batch, it.funding[1]).unwrap());
            it.mine(&undone[1]);
        }
        let drop = undone.iter().map(Transaction::compute_txid).collect();
        it.world.reorg(Reorg { depth: undone.len() as u32, drop, ..Reorg::default() });
        assert_eq!(it.mined(), [false; 3]);
        it.mine(&it.payouts[second].clone());
        if second < 2 {
            let rest = it.world.payout(it.operator, it.batch, it.funding[2]).unwrap();
            it.mine(&rest);
        }
        it.assert_each_is_paid_once();
    }
}

#[test]
fn a_seal_that_is_asked_for_late_is_on_the_transaction_that_was_approved() {
    let mut it = grown(3);
    it.world.mine(4);
    let part = it.world.payout_to(it.operator, it.batch, it.funding[0], Some(1)).unwrap();
    assert!(part.vsize() + 2 >= it.payouts[2].vsize() && it.payouts[0].vsize() < part.vsize() - 50);
    for txid in it.payouts.iter().chain([&part]).map(Transaction::compute_txid) {
        let drafts = it.world.state.approved(Approval::Attempt { batch: it.batch, txid });
        assert_eq!(drafts.unwrap()[0].txid(), txid);
    }
}

#[test]
fn no_seal_is_given_if_the_rows_would_make_another_transaction() {
    let mut it = grown(2);
    let (batch, txid) = (it.batch, it.payouts[0].compute_txid());
    quay_state::Forge::remove(&mut it.world.state.outgrown, &(batch, txid));
    let drafts = it.world.state.approved(Approval::Attempt { batch, txid });
    assert_eq!(drafts.err(), Some(BridgeRefusal::Unbuildable));
}

#[test]
fn growth_ends_for_good_with_any_news_of_keelchain() {
    let mut it = grown(2);
    it.mine(&it.payouts[1].clone());
    let drop = vec![it.payouts[1].compute_txid()];
    it.world.reorg(Reorg { depth: 1, drop, ..Reorg::default() });
    let id = it.world.withdraw(coins(1));
    assert_eq!(it.pay_more(it.operator, id), Err(BridgeRefusal::NotGrowing));
    assert_ne!(it.world.status(id), WithdrawalStatus::Batched(it.batch));
}

#[test]
fn only_its_operator_adds_to_a_batch_or_closes_it_and_the_queue_then_gets_another() {
    let mut it = grown(2);
    let (id, close) = (it.world.withdraw(coins(1)), BridgeAction::CloseBatch { batch: it.batch });
    assert_eq!(it.pay_more(1, id), Err(BridgeRefusal::NotYours));
    assert_eq!(it.world.ask(By::Operator(1), close.clone()), Err(BridgeRefusal::NotYours));
    assert_eq!(it.world.status(id), WithdrawalStatus::Queued);
    it.world.ask(By::Operator(it.operator), close).unwrap();
    assert_ne!(it.world.batch_of(id), it.batch);
}

#[test]
fn a_cancel_costs_the_others_nothing_and_an_offer_that_adds_nobody_is_refused() {
    let mut it = grown(1);
    let [kept, cancelled, later] = [(); 3].map(|()| it.world.withdraw(coins(1)));
    it.world.ask(By::User, BridgeAction::Cancel { withdrawal: cancelled }).unwrap();
    it.pay_more(it.operator, cancelled).unwrap();
    assert_eq!(*it.world.state.batches.get(&it.batch).unwrap().withdrawals, [it.ids[0], kept]);
    assert_eq!(it.pay_more(it.operator, cancelled), Err(BridgeRefusal::AlreadyDone));
    assert_eq!(it.world.status(later), WithdrawalStatus::Queued);
}

#[test]
fn an_offer_that_is_refused_leaves_the_batch_as_it_was() {
    let mut it = grown(1);
    let (id, before) =
        (it.world.withdraw(coins(2)), it.world.state.batches.get(&it.batch).cloned());
    it.funding[0].value = coins(2);
    assert_eq!(it.pay_more(it.operator, id), Err(BridgeRefusal::Unbuildable));
    assert_eq!(it.world.state.batches.get(&it.batch).cloned(), before);
    assert!(it.world.state.outgrown.is_empty());
}

#[test]
fn a_batch_grows_to_32_and_its_operator_can_still_raise_its_fee() {
    let mut it = grown(32);
    let id = it.world.withdraw(coins(1));
    assert_eq!(it.pay_more(it.operator, id), Err(BridgeRefusal::NotGrowing));
    it.world.payout(it.operator, it.batch, it.funding[1]).unwrap();
    (0..7).for_each(|_| _ = it.world.withdraw(coins(1)));
    assert_ne!(it.world.batch_of(id), it.batch);
}
