//! Withdrawals while too few sequencers follow Keelchain for Quay to learn of its blocks.

use quay_state::bridge::{BridgeAction, BridgeRefusal};
use testkit::world::{By, World, coins};

fn report(world: &mut World, seat: u8, blocks_ahead: Option<u32>) {
    let reached = blocks_ahead.map(|blocks| world.state.tip() + blocks);
    world.ask(By::Sequencer(seat), BridgeAction::ReportStall { reached }).unwrap();
}

fn has_room_after(world: &mut World, wait_ms: u64) -> bool {
    world.time_ms += wait_ms;
    world.pass();
    let (script, amount, fee_max) = (world.user_script(), coins(1), coins(1));
    let answer = world.ask(By::User, BridgeAction::Withdraw { script, amount, fee_max });
    assert!(matches!(answer, Ok(_) | Err(BridgeRefusal::NoRoom)));
    answer.is_ok()
}

fn stalled() -> World {
    let mut world = World::new();
    (0..2).for_each(|seat| report(&mut world, seat, Some(4)));
    assert!(has_room_after(&mut world, 2_000), "Quay may yet catch up");
    (0..2).for_each(|seat| report(&mut world, seat, Some(5)));
    assert!(!has_room_after(&mut world, 2_000));
    world
}

#[test]
fn a_quay_that_gets_no_facts_confirms_no_deadline_until_it_has_nearly_caught_up() {
    let mut world = stalled();
    assert!(!world.state.is_following_keelchain(world.time_ms));
    world.withdraw_without_deadline(coins(1));
    world.mine(2);
    assert!(!has_room_after(&mut world, 0));
    world.mine(1);
    assert!(has_room_after(&mut world, 0));
}

#[test]
fn a_sequencer_that_sees_again_takes_its_report_back_with_no_new_block() {
    let mut world = stalled();
    report(&mut world, 0, None);
    assert!(has_room_after(&mut world, 0));
}

#[test]
fn neither_a_cheats_report_nor_ordinary_lag_turns_a_withdrawal_away() {
    let mut world = World::new();
    report(&mut world, 0, Some(1_000_000));
    (1..4).for_each(|seat| report(&mut world, seat, Some(2)));
    assert!(has_room_after(&mut world, 10_000));
}
