//! Sequencers' reports of a reorg that removed a buried block.

use quay_state::bridge::{BridgeAction, BridgeRefusal};
use testkit::world::{Answer, By, World, coins};

fn report(world: &mut World, by: By) -> Answer {
    let buried = world.state.keelchain().buried.hash;
    world.ask(by, BridgeAction::ReportDeepReorg { buried })
}

fn withdraw(world: &mut World) -> Answer {
    let script = world.user_script();
    world.ask(By::User, BridgeAction::Withdraw { script, amount: coins(1), fee_max: coins(1) })
}

#[test]
fn more_reports_than_cheats_stop_withdrawals_until_quay_learns_of_keelchain_again() {
    let mut world = World::new();
    let cheats = world.state.cheats_max() as u8;
    for seat in 0..cheats {
        report(&mut world, By::Sequencer(seat)).unwrap();
        assert_eq!(report(&mut world, By::Sequencer(seat)), Err(BridgeRefusal::AlreadyDone));
    }
    assert_eq!(report(&mut world, By::Operator(0)), Err(BridgeRefusal::NotASequencer));
    withdraw(&mut world).unwrap();

    report(&mut world, By::Sequencer(cheats)).unwrap();
    assert_eq!(withdraw(&mut world), Err(BridgeRefusal::DeepReorg));
    assert_eq!(world.state.withdrawals.len(), 1);
    assert_eq!(world.state.are_operators_paying(), Some(false));
    assert!(!world.state.is_following_keelchain(world.time_ms));

    world.mine(1);
    withdraw(&mut world).unwrap();
}

#[test]
fn a_report_that_was_held_back_counts_for_no_later_block() {
    let mut world = World::new();
    let buried = world.state.keelchain().buried.hash;
    world.mine(6);
    let answer = world.ask(By::Sequencer(0), BridgeAction::ReportDeepReorg { buried });
    assert_eq!(answer, Err(BridgeRefusal::Outdated));
}
