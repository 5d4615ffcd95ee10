//! Closing the way out of the vault by emptying the harbour's baton, once every operator is gone.

use bitcoin::{Amount, FeeRate};
use ledger::{
    NetworkId, Nonce, Request,
    bridge::{BridgeAction, LaneId, ReclaimForm, WithdrawalId, WithdrawalStatus},
};
use rehearsal::world::{By, World, coins};

const BATON: Amount = Amount::from_sat(200_000);
const LEAST: Amount = Amount::from_sat(10_000);

/// A lot is in the harbour. A small baton only shortens the attack.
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

fn leave(world: &mut World, amounts: &[Amount]) -> Vec<WithdrawalId> {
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
    let cheap = Vec::from_iter((0..300).map(|_| world.withdraw(LEAST)));
    set_fee_rate(&mut world, 50);
    let honest = world.withdraw(coins(5));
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
    let withdraw = BridgeAction::Withdraw { script, amount: LEAST, fee_max: LEAST };
    flood(&mut world, 1, (0..FLOOD).map(|_| withdraw.clone()));
    set_fee_rate(&mut world, 50);
    let honest = world.withdraw(coins(5));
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
    let model = By::User.key().sign(NetworkId([0; 32]), Nonce(0), fee, BridgeAction::Return.into());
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
