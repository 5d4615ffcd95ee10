//! The Refund, the Void and an honest Payout, against a rival that is parked under the going rate.

use bitcoin::{FeeRate, OutPoint};
use keelchain::{Reorg, Strangers};
use quay_state::bridge::{
    Approval, BatchId, BridgeAction, Offer, Payer, ReclaimForm, WithdrawalStatus,
};
use testkit::world::{By, World, coins};
use tx_graph::{Coin, Draft, OperatorId, Refund};

use super::{stage::*, stranger::*};

/// Fees rise tenfold while a Sweep waits, and stay there. Returns whether its deposit has been spent
/// either way, 12 blocks after its timeout.
fn has_ended(has_child: bool) -> bool {
    let mut world = production_world(vec![coins(100)]);
    let own = coins_of_stranger(&mut world, coins(1), 1)[0];
    world.open().unwrap();
    let [deposit] = world.deposit([coins(2)]);
    let sweep = world.state.plans.get(&world.plan_of(deposit)).unwrap().txid;
    world.sign_all();
    world.keelchain.set_strangers(Strangers::new(1.2, 10.0).unwrap());
    report_fees(&mut world, 110);
    if has_child {
        let outputs = world.keelchain.mempool().get(&sweep).unwrap().transaction.body.output.len();
        for output in (0..outputs as u32).map(|vout| OutPoint::new(sweep, vout)) {
            let child = spend(&[output, own], &[coins(1) - units(8_500_000)], 99_800);
            let _may_be_keyed = world.keelchain.submit(child);
        }
    }
    let mut refusal = None;
    for block in 1..=300 {
        world.mine(1);
        world.sign_all();
        if block >= 288 && world.keelchain.chain().spender(&deposit.outpoint).is_none() {
            // Ten times what the wallet offers.
            let (destination, fee_rate) =
                (world.user_script(), FeeRate::from_sat_per_vb_u32(1_100));
            let refund = Refund { deposit, terms: world.terms(), destination, fee_rate };
            let refund = refund.draft(&world.cast.context).unwrap().sign(&world.cast.user).unwrap();
            refusal =
                world.keelchain.submit(refund.finish().unwrap()).err().map(|it| it.to_string());
        }
    }
    let plans = world.state.next_numbers().plans;
    println!("{plans} Sweeps were signed. The last Refund: {refusal:?}");
    world.keelchain.chain().spender(&deposit.outpoint).is_some()
}

/// The control.
#[test]
fn a_sweep_that_fees_left_behind_is_replaced() {
    assert!(has_ended(false));
}

/// A child of version 2 may have 100,000 vbytes, so a Sweep must have no output for a stranger.
#[test]
fn a_strangers_child_keeps_no_deposit_from_both_its_mint_and_its_refund() {
    assert!(has_ended(true));
}

fn cheats_payout(world: &mut World, batch: BatchId, funding: Coin, rate: u32) -> Draft {
    let offer = Offer {
        baton: world.state.baton_for(batch).unwrap(),
        funding: vec![funding],
        receipt_value: units(330),
        fee_rate: FeeRate::from_sat_per_vb_u32(rate),
        signatures: Vec::new(),
    };
    world.ask(By::Operator(CHEAT), BridgeAction::Pay { batch, offer: offer.clone() }).unwrap();
    let payer = Payer::Operator(OperatorId(CHEAT), offer);
    let draft =
        world.state.attempt_draft(world.state.batches.get(&batch).unwrap(), &payer).unwrap();
    let approved = world.state.approved(Approval::Attempt { batch, txid: draft.txid() }).unwrap();
    world.signed(world.cast.seal(approved[0].clone()).unwrap(), CHEAT)
}

/// No honest operator is live. A cheat parks its Payout of a full batch, with the largest child.
fn is_reclaimed_at(fee_times: u32) -> bool {
    let mut world = production_world(vec![coins(100)]);
    let funding = world.operator_coin(CHEAT);
    let ids = world.withdraw_together(&[units(10_000); 209]);
    world.keelchain.set_strangers(Strangers::new(1.2, fee_times.into()).unwrap());
    report_fees(&mut world, 11 * fee_times);
    world.mine(1);

    let (batch, rate) = (world.batch_of(ids[0]), 85 * fee_times / 10);
    assert_eq!(world.state.batches.get(&batch).unwrap().withdrawals.len(), 209);
    let payout = cheats_payout(&mut world, batch, funding, rate);
    let change = payout.coin(payout.unsigned().output.len() as u32 - 1).unwrap();
    let wallet = world.cast.context.wallet(OperatorId(CHEAT)).unwrap();
    let outputs = vec![wallet.holding(change.value - units(1_000 * u64::from(rate))), padding(870)];
    let child = Draft::v3(vec![wallet.spend(change)], outputs).unwrap();
    for draft in [payout, world.signed(child, CHEAT)] {
        world.send(&draft.finish().unwrap());
    }

    world.mine(18);
    let reclaim = BridgeAction::Reclaim { withdrawal: ids[0], form: ReclaimForm::OnQuay };
    world.ask(By::User, reclaim).unwrap();
    world.mine_with_sequencers(144);
    println!(
        "at {fee_times} times the normal fees, a day after the reclaim: {:?}",
        world.status(ids[0])
    );
    matches!(world.status(ids[0]), WithdrawalStatus::Reclaimed(_))
}

/// The control.
#[test]
fn a_void_outbids_a_parked_payout_at_tenfold_fees() {
    assert!(is_reclaimed_at(10));
}

/// The baton is full, and holds more than the pin but less than the Void's next doubling.
#[test]
fn and_at_fortyfold_fees() {
    assert!(is_reclaimed_at(40));
}

/// A cheat's Payout is funded by a large, cheap transaction. A reorg undoes both as fees rise
/// tenfold, and the Payout's own rate then says nothing of when it will be mined.
fn blocks_to_pay_past_a_cheap_parent(times_going: u32) -> u32 {
    let mut stage = AuditStage::new(vec![coins(100)]);
    let world = stage.world();
    let own = world.operator_coin(CHEAT);
    let id = world.withdraw(coins(1) / 10);
    world.mine(1);
    let wallet = world.cast.context.wallet(OperatorId(CHEAT)).unwrap();
    let outputs = vec![wallet.holding(own.value - units(100_000)), padding(9_800)];
    let parent = world.signed(Draft::v3(vec![wallet.spend(own)], outputs).unwrap(), CHEAT);
    let funding = parent.coin(0).unwrap();
    world.send(&parent.finish().unwrap());
    world.mine(1);
    let payout = cheats_payout(world, world.batch_of(id), funding, 110 * times_going);
    world.send(&payout.finish().unwrap());
    stage.run(4);

    stage.world().keelchain.set_strangers(Strangers::new(1.2, 10.0).unwrap());
    stage.world().reorg(Reorg { depth: 5, ..Reorg::default() });
    stage.run(24);
    stage.crew.wait_blocks(id)
}

#[test]
fn a_payout_on_a_cheap_parent_makes_no_withdrawal_late() {
    let waits = [2, 10, 20].map(blocks_to_pay_past_a_cheap_parent);
    println!("blocks to the payout: {waits:?}");
    assert!(waits.iter().all(|blocks| *blocks <= 12));
}
