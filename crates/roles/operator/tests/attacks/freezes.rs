//! Tying up the only honest operator's coins in transactions that can never be mined.

use std::sync::Arc;

use bitcoin::{Amount, FeeRate, OutPoint};
use crew::Crew;
use keelchain::Reorg;
use quay_state::bridge::{BridgeAction, LotId, Offer, Payer, WithdrawalStatus};
use testkit::world::{By, World, coins};
use tx_graph::{Coin, DepositTerms, OperatorId, Payment, output::DepositOutput};

use super::{floor::Flood, stage::*, stranger::units};

/// A cheating coordinator stores graphs whose signatures are false, so nobody signs the Sweep. A
/// reorg of one block gives the cheats their deposit back, and Quay keeps the plan.
fn lots_with_false_graphs(world: &mut World, count: u64) -> Vec<LotId> {
    let value = coins(500 * count);
    let own = coins_of_stranger(world, value + units(2_000), 1);
    let (roster, refund_key) = (world.state.roster_id(), world.key(CHEAT));
    world.ask(By::Stranger, BridgeAction::OpenAddress { roster, refund_key, fast: false }).unwrap();
    let terms = DepositTerms::new(By::Stranger.key().id().0, refund_key);
    let mut payment = spend(&own, &[], 0);
    payment.output = vec![DepositOutput::new(world.state.latest_context(), &terms).holding(value)];
    world.send(&payment);
    world.mine(1);
    let deposit = Coin { outpoint: OutPoint::new(payment.compute_txid(), 0), value };
    let plan = world.state.plans.get(&world.plan_of(deposit)).unwrap().clone();
    let of_another_lot = world.state.graphs.get(&LotId(0)).unwrap().clone();
    for &lot in &plan.lots {
        let store = BridgeAction::StoreGraph { lot, signatures: Arc::clone(&of_another_lot) };
        world.ask(world.holder(plan.coordinator), store).unwrap();
    }
    let conflicts = vec![spend(&own, &[value], 4)];
    world.reorg(Reorg { depth: 1, conflicts, ..Reorg::default() });
    plan.lots.clone()
}

#[test]
fn claims_on_lots_with_false_graphs_stop_no_payout() {
    for veto_operators in [0, 1] {
        let mut stage = AuditStage::with_veto(veto_operators, vec![coins(500); 2]);
        stage.crew.keep_only(|id| id == 0);
        let lots = lots_with_false_graphs(stage.world(), 40);
        stage.claim_falsely(&lots);
        stage.run(110);
        let withdrawal = stage.world().withdraw(coins(5));
        stage.run(18);
        let status = stage.world().status(withdrawal);
        assert!(matches!(status, WithdrawalStatus::Paid(_)), "veto {veto_operators}: {status:?}");
    }
}

fn fee_reserve_coins(crew: &Crew) -> Vec<Coin> {
    crew.operators[&0].wallet().coins().filter(|coin| coin.value == coins(1) / 20).collect()
}

/// Its fee-reserve coins run out under a floor of 300 times normal. A stranger has sent it dust,
/// and a coin that pays for new ones but not for gathering the dust too.
#[test]
fn a_gift_of_dust_stops_no_chore() {
    let mut stage = AuditStage::new(vec![coins(500); 2]);
    stage.crew.keep_only(|id| id == 0);
    let (flood, funding) = (Flood::new(stage.world(), 2), fee_reserve_coins(&stage.crew));
    let world = stage.world();
    let wallet = world.cast.context.wallet(OperatorId(0)).unwrap().clone();
    let gifts = [vec![units(1_100); 64], vec![Amount::from_sat(47_000_000)]].concat();
    world.keelchain.faucet(&Vec::from_iter(gifts.iter().map(|it| wallet.holding(*it)))).unwrap();
    let fee_rate = FeeRate::from_sat_per_vb_u32(10);
    let spent = Payment { funding, outputs: Vec::new(), fee_rate }.draft(&wallet).unwrap();
    world.send(&world.signed(spent, 0).finish().unwrap());
    world.mine(1);
    flood.raise_floor(world);
    stage.run(1);
    stage.world().keelchain.clear_mempool();
    stage.run(40);
    assert!(fee_reserve_coins(&stage.crew).len() >= 4);
}

/// In each of 40 reorgs of one block, a stranger takes back its last payment to the operator's
/// wallet and makes another.
fn give_and_take_back(stage: &mut AuditStage, own: Vec<OutPoint>, value: impl Fn(usize) -> Amount) {
    for (nth, coin) in own.into_iter().enumerate() {
        let world = stage.world();
        let mut gift = spend(&[coin], &[coins(1) - value(nth) - units(2_000)], 0);
        gift.output[1] = world.cast.context.wallet(OperatorId(0)).unwrap().holding(value(nth));
        world.send(&gift);
        world.mine(1);
        stage.work();
        let conflicts = vec![spend(&[coin], &[coins(1)], 4)];
        stage.world().reorg(Reorg { depth: 1, conflicts, remine: true, ..Reorg::default() });
    }
}

/// Quay approves 32 spends of a receipt. The first Release takes the largest fee-reserve coin, and
/// later ones the smallest.
#[test]
fn gifts_that_reorgs_take_back_use_up_no_claims_releases() {
    let mut stage = AuditStage::new(vec![coins(500), coins(50)]);
    stage.crew.keep_only(|id| id == 0);
    let world = stage.world();
    let own = coins_of_stranger(world, coins(1), 40);
    world.earn(0, coins(250));
    world.earn(0, coins(250));
    give_and_take_back(&mut stage, own, |nth| units(if nth == 0 { 9_000_000 } else { 100_000 }));
    stage.run(200);
    let lot = stage.crew.world.state.lots.get(&LotId(0)).map(|lot| &lot.status);
    assert!(lot.is_none(), "{} in receipts are still held", stage.crew.world.credit(0));
}

#[test]
fn nor_do_they_use_up_a_leavers_cashes() {
    let mut stage = AuditStage::new(vec![coins(500), coins(50)]);
    stage.crew.keep_only(|id| id == 0);
    let world = stage.world();
    let own = coins_of_stranger(world, coins(1), 40);
    world.earn(0, coins(20));
    world.leave(0).unwrap();
    give_and_take_back(&mut stage, own, |_| units(9_000_000));
    stage.run(40);
    assert_eq!(stage.crew.world.credit(0), Amount::ZERO);
}

/// It can't pay the batch from eight of its coins, and the batch is older than this run.
#[test]
fn an_operator_that_restarts_with_crumbs_gathers_them() {
    let mut stage = AuditStage::new(vec![coins(500); 2]);
    stage.crew.keep_only(|_| false);
    let world = stage.world();
    let small_coin = world.cast.context.wallet(OperatorId(CHEAT)).unwrap().holding(coins(10));
    world.keelchain.faucet(&vec![small_coin; 40]).unwrap();
    let withdrawal = world.withdraw(coins(95));
    world.mine(1);
    stage.crew.restart(CHEAT);
    stage.run(12);
    assert!(matches!(stage.world().status(withdrawal), WithdrawalStatus::Paid(_)));
}

/// A cheating sequencer kept an offer of the operator's last run, and it names the coin that this
/// run is about to split. Whichever request lands first, the operator must not spend the coin twice.
#[test]
fn an_offer_from_before_a_restart_gets_no_operator_barred() {
    for ticks in 1..4 {
        let mut stage = AuditStage::new(vec![coins(500); 2]);
        stage.crew.keep_only(|_| false);
        let world = stage.world();
        let wallet = world.cast.context.wallet(OperatorId(CHEAT)).unwrap().clone();
        let outpoint = world.keelchain.faucet(&[wallet.holding(coins(1_000))]).unwrap()[0];
        let withdrawal = world.withdraw(coins(5));
        world.mine(2);
        let open = operator::open_batches(&world.state, &world.view)[0];
        let mut offer = Offer {
            baton: open.baton,
            funding: vec![Coin { outpoint, value: coins(1_000) }],
            receipt_value: params::DUST_VALUE,
            fee_rate: FeeRate::from_sat_per_vb_u32(20),
            signatures: Vec::new(),
        };
        let payer = Payer::Operator(OperatorId(CHEAT), offer.clone());
        let messages =
            world.state.attempt_draft(open.batch, &payer).unwrap().messages(&world.key(CHEAT));
        offer.signatures =
            signing::sign(&world.cast.operators[usize::from(CHEAT)], &messages).unwrap();
        let offer = BridgeAction::Pay { batch: world.batch_of(withdrawal), offer };
        stage.crew.policy.payout_fee_max = Amount::ZERO;
        stage.crew.restart(CHEAT);
        stage.crew.ticks(ticks);
        assert_eq!(stage.world().ask(By::Operator(CHEAT), offer).is_ok(), ticks == 1);
        stage.run(4);
        stage.crew.assert_in_good_standing();
    }
}
