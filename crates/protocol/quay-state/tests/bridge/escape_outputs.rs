//! Closing the way out of the vault once every operator is gone.

use bitcoin::{Amount, FeeRate, Transaction};
use keelchain::{Reorg, Strangers};
use quay_state::{
    Forge, NetworkId, Nonce, Request,
    bridge::{Approval, BridgeAction, LaneId, ReclaimForm, WithdrawalId, WithdrawalStatus},
};
use testkit::{
    Cast,
    world::{By, Size, World, coins},
};
use tx_graph::Draft;

const BATON: Amount = Amount::from_sat(200_000);
const LEAST: Amount = Amount::from_sat(10_000);

/// A lot is in an escape output. A small baton only shortens the attack.
fn deserted() -> World {
    let mut world = World::with(|settings| settings.baton_value = BATON);
    leave(&mut world, &[coins(1)]);
    world.mine_with_sequencers(55);
    world
}

fn ask_for_the_vault(world: &mut World, withdrawal: WithdrawalId) {
    let form = ReclaimForm::FromVault;
    world.ask(By::User, BridgeAction::Reclaim { withdrawal, form }).unwrap();
}

/// The next withdrawals are quoted as if operators were paying, which is too little for an Escape.
fn quote_low(world: &mut World) {
    let at_first = *world.genesis.state().unwrap().traffic.get(&()).unwrap();
    world.state.traffic.insert((), at_first);
}

fn leave(world: &mut World, amounts: &[Amount]) -> Vec<WithdrawalId> {
    quote_low(world);
    let ids = Vec::from_iter(amounts.iter().map(|amount| world.withdraw(*amount)));
    world.mine_with_sequencers(18);
    ids.iter().for_each(|id| ask_for_the_vault(world, *id));
    ids
}

fn set_fee_rate(world: &mut World, rate: u32) {
    for index in 0..4 {
        let report = BridgeAction::ReportFeeRate(FeeRate::from_sat_per_vb_u32(rate));
        world.ask(By::Sequencer(index), report).unwrap();
    }
}

/// The smallest withdrawals, each alone in its batch, until one is left waiting.
fn drain(world: &mut World) {
    for _ in 0..200 {
        let withdrawal = leave(world, &[LEAST])[0];
        world.mine_with_sequencers(22);
        if !is_paid(world, withdrawal) {
            let form = ReclaimForm::OnQuay;
            world.ask(By::User, BridgeAction::Reclaim { withdrawal, form }).unwrap();
            return;
        }
    }
}

fn is_paid(world: &World, id: WithdrawalId) -> bool {
    matches!(world.status(id), WithdrawalStatus::Paid(_))
}

fn baton(world: &World) -> Amount {
    world.state.lanes.get(&LaneId(0)).unwrap().baton.value
}

#[test]
fn a_stranger_cant_close_the_harbour_to_those_who_pay_their_way() {
    let mut world = deserted();
    drain(&mut world);
    assert!(baton(&world) >= BATON / 2, "{} is left", baton(&world));
    for amounts in [&[LEAST; 3][..], &[coins(1)]] {
        let ids = leave(&mut world, amounts);
        world.mine_with_sequencers(22);
        assert!(ids.iter().all(|id| is_paid(&world, *id)), "{amounts:?}");
        drain(&mut world);
    }
    assert_eq!(world.margin(), Some(Amount::ZERO));
}

#[test]
fn withdrawals_whose_fees_are_too_low_hold_up_no_other() {
    let mut world = deserted();
    drain(&mut world);
    set_fee_rate(&mut world, 1);
    let cheap = Vec::from_iter((0..300).map(|_| world.withdraw_without_deadline(LEAST)));
    set_fee_rate(&mut world, 50);
    let honest = world.withdraw_without_deadline(coins(5));
    world.mine_with_sequencers(18);
    cheap.into_iter().chain([honest]).for_each(|id| ask_for_the_vault(&mut world, id));
    world.mine_with_sequencers(30);
    assert!(is_paid(&world, honest) && baton(&world) >= BATON / 2);
}

/// More than one block may look at.
#[test]
fn nor_do_a_hundred_thousand_of_them() {
    const FLOOD: u64 = 101_000;
    let mut world = deserted();
    drain(&mut world);
    (world.must_be_solvent, world.checks_invariants) = (false, false);
    world.withdraw(LEAST);
    world.mine(8);
    set_fee_rate(&mut world, 1);
    let (script, first) = (world.user_script(), world.state.next_numbers().withdrawals);
    let withdraw = BridgeAction::WithdrawWithoutDeadline { script, amount: LEAST, fee_max: LEAST };
    flood(&mut world, 1, (0..FLOOD).map(|_| withdraw.clone()));
    set_fee_rate(&mut world, 50);
    let honest = world.withdraw_without_deadline(coins(5));
    world.mine_with_sequencers(18);
    let form = ReclaimForm::FromVault;
    let reclaim = |nth| BridgeAction::Reclaim { withdrawal: WithdrawalId(first + nth), form };
    flood(&mut world, 2, (0..=FLOOD).map(reclaim));
    assert_eq!(world.state.escaping.len() as u64, FLOOD + 1);
    world.mine_with_sequencers(30);
    assert!(is_paid(&world, honest));
    world.state.check_invariants().unwrap();
}

/// The ledger checks no signatures.
fn flood(world: &mut World, round: u64, actions: impl Iterator<Item = BridgeAction>) {
    let fee = world.state.rules().fee;
    let model =
        By::User.key().sign(NetworkId([0; 32]), Nonce(0), fee, BridgeAction::ReportPresence.into());
    let request = |(nth, action): (u64, BridgeAction)| Request {
        nonce: Nonce(round << 32 | nth),
        action: action.into(),
        ..model.clone()
    };
    for requests in Vec::from_iter((0..).zip(actions).map(request)).chunks(2_000) {
        world.land(requests.to_vec());
    }
}

#[test]
fn very_high_fees_strand_no_announced_batch_and_leave_the_harbour_open() {
    let mut world = deserted();
    let first = leave(&mut world, &[coins(1)])[0];
    while !world.state.batches.iter().any(|(_, batch)| batch.awaits_announcement()) {
        world.mine_with_sequencers(1);
    }
    set_fee_rate(&mut world, 1_000);
    // Miners wait for the dearest announcement.
    world.mine(8);
    world.mine_with_sequencers(14);
    assert!(is_paid(&world, first), "it is {:?}", world.status(first));

    let second = leave(&mut world, &[coins(1)])[0];
    world.mine_with_sequencers(8);
    set_fee_rate(&mut world, 10);
    world.mine_with_sequencers(30);
    assert!(is_paid(&world, second) && baton(&world) >= BATON / 2);
}

/// Fees rise and stay high, before the cheap batch's announcement is mined or before its payout is.
#[test]
fn a_batch_that_fees_have_priced_out_holds_up_no_later_one_that_can_pay() {
    const FULL: Amount = Amount::from_sat(400_000);
    for is_announced in [false, true] {
        let mut world = World::with(|settings| settings.baton_value = FULL);
        leave(&mut world, &[coins(1)]);
        world.mine_with_sequencers(55);
        drain(&mut world);
        set_fee_rate(&mut world, 1);
        quote_low(&mut world);
        let [small, large] = [LEAST, coins(90)].map(|amount| world.withdraw(amount));
        let cheap = leave(&mut world, &[LEAST; 150])[0];
        while !world.state.batches.iter().any(|(_, it)| it.awaits_announcement()) {
            world.mine_with_sequencers(1);
        }
        if is_announced {
            mine_until_a_payout_is_approved(&mut world);
        }
        world.keelchain.set_strangers(Strangers::new(3.0, 5.0).unwrap());
        world.mine(3);
        let going = world.keelchain.estimate_units_per_vbyte();
        set_fee_rate(&mut world, going as u32);

        // One that can't pay for the Void displaces nobody.
        ask_for_the_vault(&mut world, small);
        world.mine_with_sequencers(8);
        assert_eq!(world.status(small), WithdrawalStatus::Escaping);
        ask_for_the_vault(&mut world, large);
        world.mine_with_sequencers(30);
        assert!(is_paid(&world, large), "at {going} it is {:?}", world.status(large));
        assert!(baton(&world) >= FULL / 2, "{} is left", baton(&world));

        world.keelchain.set_strangers(Strangers::new(0.0, 1.0).unwrap());
        set_fee_rate(&mut world, 1);
        world.mine_with_sequencers(60);
        assert!(is_paid(&world, cheap) && world.margin() == Some(Amount::ZERO));
    }
}

/// The best announcement or escape payout that Quay has approved.
fn attempt(world: &World) -> Option<Draft> {
    let batches = &world.state.lanes.get(&LaneId(0))?.batches;
    let is_wanted =
        |it: &Approval| matches!(it, Approval::Attempt { batch, .. } if batches.contains(batch));
    world.state.approved(world.state.own_approvals().into_iter().find(is_wanted)?).unwrap().pop()
}

fn sealed(world: &World, draft: Draft) -> Transaction {
    world.cast.seal(draft).unwrap().finish().unwrap()
}

fn mine_until_a_payout_is_approved(world: &mut World) -> Draft {
    for _ in 0..30 {
        world.mine_with_sequencers(1);
        if let Some(payout) = attempt(world).filter(|it| it.unsigned().input.len() > 1) {
            return payout;
        }
    }
    panic!("the escape output pays nobody");
}

/// The escape output's change is in a Sweep whose coordinator withholds it, and whose deposit
/// nobody refunds.
fn with_a_withheld_sweep() -> (World, Transaction) {
    let mut world = deserted();
    world.open().unwrap();
    let [deposit] = world.deposit([coins(1) / 10]);
    let sweep = world.sign_plan(world.plan_of(deposit));
    assert_eq!(sweep.input.len(), 2);
    for _ in 0..2 * world.state.params().refund_blocks {
        world.time_ms += 600_000;
        world.mine(1);
    }
    assert!(world.state.open_plans.is_empty());
    (world, sweep)
}

/// The other lots hold only 100 coins.
#[test]
fn a_sweep_that_is_withheld_for_good_freezes_no_harbour_output() {
    let (mut world, sweep) = with_a_withheld_sweep();
    let ids = leave(&mut world, &[coins(50); 3]);
    world.mine_with_sequencers(75);
    assert!(ids.iter().all(|id| is_paid(&world, *id)), "it is {:?}", world.status(ids[2]));
    assert!(world.keelchain.submit(sweep).is_err() && world.state.plans.is_empty());
    assert!(world.state.alarms.is_empty() && world.margin() == Some(Amount::ZERO));
}

#[test]
fn a_withheld_sweep_that_beats_a_harbour_payout_strands_nobody() {
    for depth in [0, 1, 5] {
        let (mut world, sweep) = with_a_withheld_sweep();
        let id = leave(&mut world, &[coins(5)])[0];
        mine_until_a_payout_is_approved(&mut world);
        if depth == 0 {
            world.send(&sweep);
            world.mine(1);
        } else {
            world.mine_with_sequencers(depth);
            world.reorg(Reorg { depth: depth.into(), conflicts: vec![sweep], ..Reorg::default() });
        }
        world.mine_with_sequencers(14);
        assert_eq!(world.status(id), WithdrawalStatus::Escaping);
        world.mine_with_sequencers(55);
        assert!(is_paid(&world, id), "it is {:?}", world.status(id));
        assert!(world.state.alarms.is_empty() && world.margin() == Some(Amount::ZERO));
    }
}

/// The stranger's batch is priced for one escape output, and more arrive before it is paid. Only
/// the stranger could bump that payout, and no other batch is cut until it is mined.
#[test]
fn lots_that_reach_the_harbour_after_an_announcement_dont_water_down_its_payouts_fee() {
    for rate in [1, 10] {
        let lots = [vec![coins(100)], vec![coins(20); 8]].concat();
        let size = Size { lots, lanes: 3, stake_outputs: 16 };
        let mut world =
            World::sized(Cast::new(4, 4, 0).unwrap(), |it| it.baton_value = BATON / 4, &size);
        set_fee_rate(&mut world, rate);
        leave(&mut world, &[LEAST; 3]);
        world.mine_with_sequencers(55);
        drain(&mut world);

        let small = [LEAST; 2].map(|amount| world.withdraw(amount));
        let large = leave(&mut world, &[coins(100); 2]);
        world.mine_with_sequencers(10);
        for withdrawal in large {
            let form = ReclaimForm::OnQuay;
            world.ask(By::User, BridgeAction::Reclaim { withdrawal, form }).unwrap();
        }
        let payout = loop {
            let mut timed = world.clone();
            small.into_iter().for_each(|id| ask_for_the_vault(&mut timed, id));
            while attempt(&timed).is_none() {
                timed.mine_with_sequencers(1);
            }
            // The announcement misses one block.
            let txid = attempt(&timed).unwrap().txid();
            timed.keelchain.prioritise(txid, -BATON.to_signed().unwrap()).unwrap();
            timed.mine_with_sequencers(1);
            timed.keelchain.prioritise(txid, BATON.to_signed().unwrap()).unwrap();
            let payout = mine_until_a_payout_is_approved(&mut timed);
            if timed.state.escape_outputs.len() > 1 {
                break payout;
            }
            world.mine_with_sequencers(1);
        };
        let (fee, vbytes) = (payout.fee().to_sat(), payout.vbytes());
        assert!(
            fee >= u64::from(rate) * vbytes,
            "{fee} for {vbytes} vB, at a going rate of {rate}"
        );
    }
}

/// A batch is cut on the strength of a baton, and a reorg then mines a dearer rival of its maker.
#[test]
fn a_reorg_that_shrinks_the_baton_leaves_no_batch_too_cheap_to_relay() {
    let mut world = deserted();
    set_fee_rate(&mut world, 1);
    let stranger = world.withdraw(LEAST);
    let first = leave(&mut world, &[LEAST])[0];
    world.mine_with_sequencers(8);
    ask_for_the_vault(&mut world, stranger);
    let cheap = mine_until_a_payout_is_approved(&mut world);
    set_fee_rate(&mut world, 1_000);
    world.mine(1);
    let dear = sealed(&world, attempt(&world).unwrap());
    set_fee_rate(&mut world, 1);
    world.mine(2);
    world.send(&sealed(&world, cheap));
    world.mine(1);
    let batches = &world.state.lanes.get(&LaneId(0)).unwrap().batches;
    assert_eq!(*batches, [first, stranger].map(|id| world.batch_of(id)));
    world.reorg(Reorg { depth: 1, conflicts: vec![dear], ..Reorg::default() });

    let honest = leave(&mut world, &[coins(5)])[0];
    world.mine_with_sequencers(60);
    assert!(is_paid(&world, honest), "it is {:?}", world.status(honest));
}

#[test]
fn the_least_withdrawal_pays_for_its_own_batch_once_the_reserve_is_used_up() {
    let mut world = deserted();
    drain(&mut world);
    let lone = world.withdraw(LEAST);
    world.mine_with_sequencers(18);
    ask_for_the_vault(&mut world, lone);
    world.mine_with_sequencers(22);
    assert!(is_paid(&world, lone), "it is {:?}", world.status(lone));
}

#[test]
fn only_a_large_deposit_pays_for_an_idle_escape_output_and_its_quote_says_so() {
    let mut world = deserted();
    world.open().unwrap();
    let values = [LEAST * 100, coins(1)];
    let quotes = values.map(|value| world.state.deposit_fee(value, world.fee_cap).unwrap());
    let deposits = world.deposit(values);
    world.pass();
    let plans = deposits.map(|it| world.state.plans.get(&world.plan_of(it)).unwrap());
    assert_eq!(plans.map(|plan| plan.fee_each), quotes);
    assert_eq!(plans.map(|plan| plan.sweep.escape_outputs.len()), [0, 1]);
}

fn after_an_escape_of_small_lots(amount: Amount) -> WithdrawalStatus {
    let size = Size { lots: vec![coins(20); 13], lanes: 3, stake_outputs: 16 };
    let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    let id = leave(&mut world, &[amount])[0];
    world.mine_with_sequencers(120);
    world.status(id)
}

#[test]
fn control_eight_small_lots_pay_one_withdrawal() {
    assert!(matches!(after_an_escape_of_small_lots(coins(150)), WithdrawalStatus::Paid(_)));
}

#[test]
fn more_than_eight_small_lots_pay_one_withdrawal() {
    let status = after_an_escape_of_small_lots(coins(200));
    assert!(matches!(status, WithdrawalStatus::Paid(_)), "it is still {status:?}");
}

#[test]
fn so_do_ninety_through_reorgs_while_smaller_withdrawals_are_paid_beside_it() {
    let size = Size { lots: vec![coins(2); 120], lanes: 3, stake_outputs: 128 };
    let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    let ids = leave(&mut world, &[coins(180), coins(1), coins(18)]);
    for _ in 0..30 {
        world.mine_with_sequencers(5);
        world.reorg(keelchain::Reorg { depth: 2, ..Default::default() });
    }
    for id in ids {
        assert!(is_paid(&world, id), "{id:?} is still {:?}", world.status(id));
    }
    assert!(world.state.alarms.is_empty());
}

/// Each join misses two blocks, and so bids four times the going rate.
#[test]
fn joins_at_high_fees_leave_the_baton_enough_to_go_on_once_fees_fall() {
    let size = Size { lots: vec![coins(4); 60], lanes: 3, stake_outputs: 64 };
    let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    let id = leave(&mut world, &[coins(150)])[0];
    while world.state.escape_outputs.is_empty() {
        world.mine_with_sequencers(1);
    }
    set_fee_rate(&mut world, 260);
    for _ in 0..6 {
        world.mine(2);
        world.mine_with_sequencers(1);
    }
    assert!(baton(&world) < world.state.settings().baton_value / 2);
    set_fee_rate(&mut world, 10);
    world.mine_with_sequencers(60);
    assert!(is_paid(&world, id), "it is still {:?}", world.status(id));
}

/// Miners are paid to leave out each of its bids for good, up to the one that costs all that it may.
#[test]
fn a_join_whose_highest_bid_is_left_out_is_mined_once_fees_fall() {
    let size = Size { lots: vec![coins(4); 40], lanes: 3, stake_outputs: 48 };
    let mut world = World::sized(Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    let id = leave(&mut world, &[coins(90)])[0];
    set_fee_rate(&mut world, 300);
    while world.state.escape_outputs.is_empty() {
        world.mine_with_sequencers(1);
    }
    for _ in 0..6 {
        for approval in world.state.own_approvals() {
            let Approval::Attempt { txid, .. } = approval else { continue };
            world.keelchain.prioritise(txid, -bitcoin::SignedAmount::ONE_BTC).unwrap();
        }
        world.mine_with_sequencers(1);
    }
    set_fee_rate(&mut world, 10);
    world.mine_with_sequencers(60);
    assert!(is_paid(&world, id), "it is still {:?}", world.status(id));
}
