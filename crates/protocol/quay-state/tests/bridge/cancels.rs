//! Taking back a withdrawal that is still queued.

use quay_state::bridge::{
    BridgeAction::{Cancel, ReportDeepReorg},
    BridgeRefusal, WithdrawalId, WithdrawalStatus,
};
use testkit::world::{By, World, coins};

/// Each lane has a batch that nobody pays, so the next withdrawal stays queued.
fn with_busy_lanes() -> World {
    let mut world = World::new();
    for _ in 1..world.state.lanes.len() {
        world.withdraw(coins(1));
        world.mine(1);
    }
    world
}

#[test]
fn a_queued_withdrawal_comes_back_at_once_with_its_fee_and_frees_its_room() {
    let mut world = with_busy_lanes();
    let (balance, fee) = (world.balance(By::User), world.state.rules().fee);
    let load = (world.state.waiting(), world.state.traffic());
    let queued = [world.withdraw(coins(3)), world.withdraw_without_deadline(coins(2))];
    assert_ne!(world.state.waiting(), load.0);
    for withdrawal in queued {
        assert_eq!(world.ask(By::Stranger, Cancel { withdrawal }), Err(BridgeRefusal::NotYours));
        world.ask(By::User, Cancel { withdrawal }).unwrap();
        assert!(matches!(world.status(withdrawal), WithdrawalStatus::Reclaimed(_)));
        assert_eq!(world.ask(By::User, Cancel { withdrawal }), Err(BridgeRefusal::Unknown));
    }
    assert_eq!(world.balance(By::User), balance - fee * 2);
    assert_eq!((world.state.waiting(), world.state.traffic()), load);
}

#[test]
fn one_that_an_operator_may_be_paying_is_not_cancelled() {
    let mut world = with_busy_lanes();
    let answer = world.ask(By::User, Cancel { withdrawal: WithdrawalId(0) });
    assert_eq!(answer, Err(BridgeRefusal::NotQueued));
}

#[test]
fn nor_is_any_during_a_deep_reorg() {
    let mut world = with_busy_lanes();
    let (withdrawal, buried) = (world.withdraw(coins(1)), world.state.keelchain().buried.hash);
    for seat in 0..=world.state.cheats_max() as u8 {
        world.ask(By::Sequencer(seat), ReportDeepReorg { buried }).unwrap();
    }
    assert_eq!(world.ask(By::User, Cancel { withdrawal }), Err(BridgeRefusal::DeepReorg));
}
