//! Tying up the only honest operator's coins in transactions that can never be mined.

use std::sync::Arc;

use bitcoin::{Amount, FeeRate, OutPoint};
use crew::Crew;
use graph::{Coin, DepositTerms, OperatorId, Payment, output::DepositOutput};
use keelchain::Reorg;
use ledger::bridge::{BridgeAction, LotId, WithdrawalStatus};
use rehearsal::world::{By, World, coins};

use crate::{floor::Flood, stage::*, stranger::units};

/// A cheating coordinator stores graphs whose signatures are false, so nobody signs the Sweep. A
/// reorg of one block gives the cheats their deposit back, and Quay keeps the plan.
fn lots_with_false_graphs(world: &mut World, count: u64) -> Vec<LotId> {
    let value = coins(500 * count);
    let own = coins_of_stranger(world, value + units(2_000), 1);
    let (roster, refund_key) = (world.state.roster_id(), world.key(CHEAT));
    world.ask(By::Stranger, BridgeAction::OpenAddress { roster, refund_key }).unwrap();
    let terms = DepositTerms { account: By::Stranger.key().id().0, refund_key };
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
        let mut stage = Stage::with_veto(veto_operators, vec![coins(500); 2]);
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

fn petty_coins(crew: &Crew) -> Vec<Coin> {
    crew.operators[&0].wallet().coins().filter(|coin| coin.value == coins(1) / 20).collect()
}

/// Its petty coins run out under a floor of 300 times normal. A stranger has sent it dust, and a
/// coin that pays for new ones but not for gathering the dust too.
#[test]
fn a_gift_of_dust_stops_no_chore() {
    let mut stage = Stage::new(vec![coins(500); 2]);
    stage.crew.keep_only(|id| id == 0);
    let (flood, funding) = (Flood::new(stage.world(), 2), petty_coins(&stage.crew));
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
    assert!(petty_coins(&stage.crew).len() >= 4);
}
