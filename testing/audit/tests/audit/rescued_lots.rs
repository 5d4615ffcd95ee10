//! The seal and one operator spend a lot: in a migration, and in a theft that looks like one.

use audit::Promise::{self, Backed, Earned, Final, MintedOnce};
use bitcoin::{Amount, Transaction};
use quay_state::bridge::Member;
use testkit::world::World;
use tx_graph::{Coin, Covenant, Draft, OperatorId};

use crate::plays::{SMALL_LOT, begin};
use crate::story::{Story, assert_broke, assert_numbers};

const RESCUER: u16 = 0;

/// A bridge whose lots are planned for a rescue, and that plan's fee.
fn planned() -> (World, Coin) {
    let mut world = begin();
    world.leave(2).unwrap();
    world.make_unavailable(&[Member::Operator(OperatorId(3))]);
    let migration_fee = world.migration_fee(RESCUER);
    let plan = world.state.plans.get(&world.plan_of(migration_fee)).unwrap();
    assert_eq!(plan.sweep.rescuer_of_lots(), Some(OperatorId(RESCUER)));
    (world, migration_fee)
}

fn assert_theft(mut world: World, draft: Draft, broken: &[Promise], text: &str) {
    (world.must_be_solvent, world.checks_invariants) = (false, false);
    let theft: Transaction =
        world.signed(world.cast.seal(draft).unwrap(), RESCUER).finish().unwrap();
    world.send(&theft);
    world.mine(7);
    assert_broke(&Story::of(&world).audit(), broken, text);
}

#[test]
fn a_migration_by_rescue_breaks_no_promise() {
    let (mut world, migration_fee) = planned();
    world.sweep(migration_fee);
    world.mine(7);
    assert!(!world.state.lots.contains(&SMALL_LOT));
    assert_numbers(&Story::of(&world).audit(), &[("violations", 0.0)]);
}

#[test]
fn a_lot_that_goes_by_that_path_to_a_wallet_is_stolen() {
    let (world, _) = planned();
    let (state, rescuer) = (&world.state, OperatorId(RESCUER));
    let lot = state.lots.get(&SMALL_LOT).unwrap();
    let input =
        state.covenant(&lot.signers).unwrap().lot().spend_by_seal(lot.output.coin(), rescuer);
    let wallet = state.latest_context().wallet(rescuer).unwrap();
    let loot = wallet.holding(lot.output.value - Amount::from_sat(10_000));
    let theft = Draft::v2(vec![input.unwrap()], vec![loot]).unwrap();
    assert_theft(world, theft, &[Backed, Earned], "from the vault for no payout");
}

#[test]
fn so_are_lots_that_a_migration_pays_to_a_covenant_of_the_rescuer_alone() {
    let (world, migration_fee) = planned();
    let state = &world.state;
    let own = Covenant::new(state.latest_context(), [world.key(RESCUER)]).unwrap();
    let sweep = &state.plans.get(&world.plan_of(migration_fee)).unwrap().sweep;
    let theft = sweep.draft(&own, |roster| state.context(roster).ok().map(|it| &**it)).unwrap();
    assert_theft(world, theft, &[Backed, MintedOnce, Final], "Quay's vault has 0 units");
}
