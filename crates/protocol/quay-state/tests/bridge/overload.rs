//! A Quay that is short of CPU: its budget of work, and its strides after Keelchain.

use quay_state::{SequencerIndex, WorkBudget, bridge::BridgeAction};
use testkit::world::{By, OPENING_BALANCE, World, coins};
use tx_graph::output::DepositOutput;

fn report(world: &mut World, seats: impl IntoIterator<Item = u8>, budget: Option<WorkBudget>) {
    for seat in seats {
        let by = world.holder(SequencerIndex(seat));
        world.ask(by, BridgeAction::ReportWorkBudget(budget)).unwrap();
    }
}

fn seats(world: &World) -> u8 {
    world.state.sequencers().count() as u8
}

#[test]
fn cheats_can_neither_set_a_budget_nor_move_one() {
    let mut world = World::new();
    let (all, honest) = (seats(&world), Some(WorkBudget(9_000)));
    let cheats = all - world.state.quorum() as u8;
    report(&mut world, 0..cheats, Some(WorkBudget(0)));
    assert_eq!(world.state.work_budget(), None, "cheats have set a budget");
    report(&mut world, cheats..all, honest);
    for lie in [Some(WorkBudget(0)), Some(WorkBudget(u32::MAX)), None] {
        report(&mut world, 0..cheats, lie);
        assert_eq!(world.state.work_budget(), honest);
    }
    report(&mut world, 0..all, Some(WorkBudget(0)));
    assert_eq!(world.state.work_budget(), Some(WorkBudget::MIN));
}

#[test]
fn under_a_budget_plans_are_ordered_at_the_pace_of_the_deposits_share() {
    let mut world = World::with(|it| it.deposits_per_sweep = 250);
    world.donate(48);
    world.open().unwrap();
    let all = 0..seats(&world);
    report(&mut world, all.clone(), Some(WorkBudget::MIN));
    world.deposit([coins(1) / 100; 1_000]);
    assert_eq!(world.state.signing_plans().count(), 1);
    world.time_ms += 1_000;
    world.pass();
    assert_eq!(world.state.signing_plans().count(), 2);
    report(&mut world, all, None);
    assert_eq!(world.state.signing_plans().count(), 4);
}

#[test]
fn a_quay_whose_blocks_are_slower_than_keelchains_keeps_up_and_misses_no_deposit() {
    let mut world = World::new();
    world.donate(48);
    world.open().unwrap();
    let [swept] = world.deposit([coins(1)]);
    let sweep = world.sign_plan(world.plan_of(swept));
    world.send(&sweep);
    let script = DepositOutput::new(&world.cast.context, &world.terms()).script_pubkey().to_owned();
    let mut paid = Vec::new();
    for _ in 0..8 {
        for _ in 0..3 {
            paid.push(world.fund(script.clone(), coins(1)));
            world.time_ms += 2_000;
            world.keelchain.mine(world.time_ms);
        }
        world.follow();
        world.pass();
        let behind = world.view.tip().unwrap().height.since(world.state.tip());
        assert!(behind <= 4, "Quay is {behind} blocks behind");
    }
    world.learn();
    assert!(paid.iter().all(|it| world.row(*it).mined.is_some()));
    assert!(world.balance(By::User) > OPENING_BALANCE);
}
