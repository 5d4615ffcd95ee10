//! The runbook's ways to go on after the alarms that stop every operator at once.

use bitcoin::Amount;
use crew::Crew;
use operator::Breach;
use quay_state::bridge::{
    BridgeAction, LaneId, LotStatus, ReclaimForm, WithdrawalId, WithdrawalStatus,
};
use testkit::world::{By, RATE, coins};
use tx_graph::{Draft, Refund, Void};

fn is_paid(crew: &Crew, id: WithdrawalId) -> bool {
    matches!(crew.world.status(id), WithdrawalStatus::Paid(_))
}

fn have_all_stopped(crew: &Crew) -> bool {
    crew.operators.values().all(|it| matches!(it.breach(), Some(Breach::RogueSeal(_))))
}

#[test]
fn operators_front_again_when_their_keelchain_is_back_on_the_branch_that_quay_buried() {
    let mut crew = Crew::small();
    crew.run(8);
    let (withdrawal, mut buried) = (crew.batch(coins(1)), crew.world.keelchain.clone());
    crew.world.reorg(keelchain::Reorg { depth: 7, ..Default::default() });
    crew.run(3);
    assert_eq!(crew.offers(), 0);

    (0..5).for_each(|_| _ = buried.mine(crew.world.time_ms));
    crew.world.keelchain = buried;
    crew.world.mine(1);
    crew.run(8);
    assert!(is_paid(&crew, withdrawal));
}

/// The other side approved the Payout that this one calls rogue, and has seen no rogue seal itself.
#[test]
fn after_a_rogue_seal_the_bridge_goes_on_from_the_side_that_approved_it() {
    let mut crew = Crew::with_veto(0, 3);
    crew.world.must_be_solvent = false;
    let (funding, this_side) = (crew.world.operator_coin(3), crew.world.state.clone());
    let theirs = crew.batch(coins(100));
    crew.world.mine(1);
    let payout = crew.world.payout(3, crew.world.batch_of(theirs), funding).unwrap();
    let other_side = std::mem::replace(&mut crew.world.state, this_side);
    crew.world.send(&payout);
    crew.run(7);
    assert!(crew.world.state.has_rogue_seal() && have_all_stopped(&crew));

    crew.world.state = other_side;
    crew.world.learn();
    crew.world.must_be_solvent = true;
    (0..3).for_each(|id| crew.restart(id));
    crew.world.open().unwrap();
    let ([deposit], withdrawal) = (crew.world.deposit([coins(5)]), crew.batch(coins(120)));
    let before = crew.world.balance(By::User);
    crew.world.sweep(deposit);
    crew.run(10);
    assert!(is_paid(&crew, withdrawal) && crew.world.balance(By::User) > before + coins(4));
    let lots = crew.world.state.lots.len();
    crew.run(60);
    assert!(crew.world.state.lots.len() < lots && crew.world.state.alarms.is_empty());
    crew.assert_in_good_standing();
}

/// No side can go on. The last step, by the key path, has no command.
#[test]
fn after_a_rogue_seal_the_bridge_is_wound_down_with_every_coin_accounted_for() {
    let mut crew = Crew::with_veto(0, 1);
    let world = &mut crew.world;
    world.earn(0, coins(110));
    world.open().unwrap();
    let baton = world.state.lanes.get(&LaneId(0)).unwrap().baton;
    let rogue = Void { baton, fee_rate: RATE }.draft(&world.cast.context).unwrap();
    world.send(&world.cast.seal(rogue).unwrap().finish().unwrap());
    let (balance, withdrawal) = (world.balance(By::User), world.withdraw(coins(5)));
    world.mine(6);
    let ([deposit], float) = (world.deposit([coins(3)]), crew.balance(0));
    crew.run(18);
    assert!(have_all_stopped(&crew));

    let reclaim = BridgeAction::Reclaim { withdrawal, form: ReclaimForm::OnQuay };
    crew.world.ask(By::User, reclaim).unwrap();
    crew.world.mine_with_sequencers(8);
    crew.run(60);
    assert!(crew.balance(0) > float + coins(99), "the operator has its lot");
    let world = &mut crew.world;
    assert_eq!(world.balance(By::User), balance - world.state.rules().fee);
    let (terms, destination) = (world.terms(), world.user_script());
    let refund = Refund { deposit, terms, destination, fee_rate: RATE };
    let refund = refund.draft(&world.cast.context).unwrap().sign(&world.cast.user).unwrap();
    world.send(&refund.finish().unwrap());
    world.mine(6);

    let (owed, covenant) = (world.state.owed(), world.cast.context.covenant());
    let lots = Vec::from_iter(world.state.lots.iter().map(|(_, lot)| lot));
    assert!(lots.iter().all(|lot| lot.status == LotStatus::Free));
    assert_eq!(lots.iter().map(|lot| lot.output.value).sum::<Amount>(), owed);
    let inputs = lots.iter().map(|lot| covenant.lot().spend(lot.output.coin())).collect();
    let moving = Draft::emptying(inputs, &world.user_script(), RATE).unwrap();
    world.send(&world.cast.sign_by_covenant(moving).unwrap().finish().unwrap());
}

#[test]
fn true_facts_that_a_deep_reorg_overtook_are_no_breach_once_they_are_buried_again() {
    use quay_state::{bridge::Aftermath, codec};
    let mut world = testkit::world::World::new();
    world.must_be_solvent = false;
    world.open().unwrap();
    world.mine(8);
    let [deposit] = world.deposit([coins(5)]);
    world.sweep(deposit);
    let mut checker = operator::FactChecker::new(world.state.clone());
    world.played = Some(Vec::new());
    world.mine(6);
    let facts = world.played.take().unwrap().into_iter().filter_map(|it| it.body.facts);
    facts.for_each(|it| checker.hear(codec::decode(&it).unwrap()));
    world.reorg(keelchain::Reorg { depth: 6, ..Default::default() });
    world.mine(6);
    let Aftermath::Reburied(report) = world.view.aftermath(&world.state) else { panic!() };
    for seat in 0..3 {
        world.ask(By::Sequencer(seat), BridgeAction::ReportReburial(report.into())).unwrap();
    }
    crew::probe::answer(&world.keelchain, &world.view, &mut checker);
    checker.check(&world.view, &world.state);
    assert_eq!((checker.breach(), checker.is_level()), (None, true));
}
