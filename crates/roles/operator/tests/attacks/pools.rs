//! A deposit that is planned again must not pass its Sweep's conflicts on to other deposits.

use bitcoin::{Amount, XOnlyPublicKey};
use keelchain::Strangers;
use quay_state::bridge::{BridgeAction, DepositStatus};
use testkit::world::{By, Size, World, coins};
use tx_graph::{Coin, DepositTerms, Draft, RosterId, output::DepositOutput};

use super::{stage::*, stranger::*};

/// Returns how many of 20 honest deposits, one in each block, are minted 16 blocks after the last.
fn minted_beside(poisoned: usize, open: fn(&mut World, &[XOnlyPublicKey])) -> usize {
    let size = Size { lots: vec![coins(100)], lanes: 3, stake_outputs: 1_024 };
    let mut world = World::sized(cast(0), |_| {}, &size);
    world.open().unwrap();
    let keys = pay_unopened(&mut world, "poison", poisoned);
    // Fees double. Sequencers report only once for each Keelchain block, so Quay's rate is stale.
    world.keelchain.set_strangers(Strangers::new(1.2, 2.0).unwrap());
    open(&mut world, &keys);
    report_fees(&mut world, 22);

    let address =
        DepositOutput::new(&world.cast.context, &world.terms()).script_pubkey().to_owned();
    let mut deposits = Vec::new();
    for block in 0..36 {
        match block < 20 {
            true => deposits.push(world.fund(address.clone(), coins(2))),
            false => world.mine(1),
        }
        world.sign_all();
    }
    deposits
        .iter()
        .filter(|it| matches!(world.row(**it).status, DepositStatus::Minted { .. }))
        .count()
}

/// A replacement may have 100 direct rivals at most, whatever it pays.
#[test]
fn a_strangers_stuck_sweeps_hold_up_no_other_deposit() {
    let [few, many] = [3, 101].map(|count| minted_beside(count, open_one_by_one));
    println!(
        "of 20 honest deposits, {few} were minted beside 3 stuck Sweeps and {many} beside 101"
    );
    assert_eq!(many, few);
}

/// Quay no longer plans so many small Sweeps at once, but they could pile up over many blocks.
#[test]
fn nor_do_they_once_there_really_are_so_many() {
    assert_eq!(minted_beside(101, open_unpooled), 20);
}

/// Whether a deposit is minted in the next `blocks`, in which every plan is signed.
fn is_minted_in(world: &mut World, deposit: Coin, blocks: u32) -> bool {
    for _ in 0..blocks {
        world.sign_all();
        world.mine(1);
    }
    matches!(world.row(deposit).status, DepositStatus::Minted { .. })
}

/// The stranger opens an address that it paid two days ago, so that its deposits are in time for one
/// plan only. Without them, no Sweep of the honest deposit would pay as much as the stuck one.
#[test]
fn deposits_that_are_nearly_timed_out_leave_no_other_in_a_stuck_sweep() {
    let mut world = production_world(vec![coins(100)]);
    let (roster, refund_key) = (world.state.roster_id(), world.terms().refund_key);
    let terms = DepositTerms::new(By::Stranger.key().id().0, refund_key);
    let least = world.state.settings().deposit_min;
    let payment = DepositOutput::new(&world.cast.context, &terms).holding(least);
    world.keelchain.faucet(&vec![payment; 100]).unwrap();
    world.mine(274);
    // Only a deposit that is two blocks below the tip shares a pool with older ones.
    let address = DepositOutput::new(&world.cast.context, &world.terms());
    let deposit = world.fund(address.script_pubkey().into(), coins(2));
    world.mine(1);
    world.open().unwrap();
    world.ask(By::Stranger, BridgeAction::OpenAddress { roster, refund_key, fast: false }).unwrap();
    world.mine(1);
    assert_eq!(world.state.plans.get(&world.plan_of(deposit)).unwrap().sweep.deposits.len(), 101);

    world.sign_all();
    world.keelchain.set_strangers(Strangers::new(1.2, 2.0).unwrap());
    report_fees(&mut world, 22);
    assert!(is_minted_in(&mut world, deposit, 24));
}

/// The one honest operator is a newcomer, so cheats hold all the keys of a founders' address. They
/// pay it, and park a large spend of that deposit under the going rate.
#[test]
fn a_deposit_that_cheats_can_spend_holds_up_no_other() {
    let mut world = production_world(vec![coins(100)]);
    world.join();
    world.mine(20);
    world.open().unwrap();
    let (founders, terms) = (world.state.founding_context().clone(), world.terms());
    let open = BridgeAction::OpenAddress {
        roster: RosterId(0),
        refund_key: terms.refund_key,
        fast: false,
    };
    world.ask(By::User, open).unwrap();
    let old = DepositOutput::new(&founders, &terms);
    let new = DepositOutput::new(world.state.context(world.state.roster_id()).unwrap(), &terms);
    let payments = [old.holding(coins(1) / 100), new.holding(coins(2))];
    let outpoints = world.keelchain.faucet(&payments).unwrap();
    let [poison, deposit] =
        [0, 1].map(|at| Coin { outpoint: outpoints[at], value: payments[at].value });
    world.mine(1);
    assert_eq!(world.plan_of(poison), world.plan_of(deposit));

    world.keelchain.set_strangers(Strangers::new(1.2, 2.0).unwrap());
    report_fees(&mut world, 22);
    let outputs = vec![anchor(poison.value - units(100_000)), padding(9_000)];
    let pin = Draft::v3(vec![old.spend_by_covenant(poison)], outputs).unwrap();
    let key = founders.covenant().key();
    let signatures = world.cast.session(founders.covenant(), pin.messages(&key)).unwrap();
    world.send(&pin.attach(&key, &signatures).unwrap().finish().unwrap());
    assert!(is_minted_in(&mut world, deposit, 24));
    assert!(world.keelchain.chain().spender(&poison.outpoint).is_none());
}

/// The same attack, when the honest deposit is to a founders' address too.
#[test]
fn a_deposit_that_cheats_can_spend_holds_up_no_other_of_its_own_roster() {
    is_minted_beside_a_parked_deposit_of_its_roster(coins(2));
}

#[test]
fn nor_a_small_one_of_its_own_roster() {
    is_minted_beside_a_parked_deposit_of_its_roster(coins(1) / 10);
}

fn is_minted_beside_a_parked_deposit_of_its_roster(value: Amount) {
    let mut world = production_world(vec![coins(100)]);
    world.open().unwrap();
    let (founders, terms) = (world.state.founding_context().clone(), world.terms());
    let theirs = DepositTerms { account: By::Stranger.key().id().0, ..terms };
    let (roster, refund_key) = (RosterId(0), terms.refund_key);
    world.ask(By::Stranger, BridgeAction::OpenAddress { roster, refund_key, fast: false }).unwrap();
    world.join();
    world.mine(20);
    let [cheats, honest] = [theirs, terms].map(|it| DepositOutput::new(&founders, &it));
    let payments = [cheats.holding(coins(1) / 100), honest.holding(value)];
    let outpoints = world.keelchain.faucet(&payments).unwrap();
    let [poison, deposit] =
        [0, 1].map(|at| Coin { outpoint: outpoints[at], value: payments[at].value });
    world.mine(1);
    assert_eq!(world.plan_of(poison), world.plan_of(deposit));

    world.keelchain.set_strangers(Strangers::new(1.2, 2.0).unwrap());
    report_fees(&mut world, 22);
    assert!(is_minted_in(&mut world.clone(), deposit, 24), "it is minted if nothing is parked");
    let outputs = vec![anchor(poison.value - units(100_000)), padding(9_000)];
    let pin = Draft::v3(vec![cheats.spend_by_covenant(poison)], outputs).unwrap();
    let key = founders.covenant().key();
    let signatures = world.cast.session(founders.covenant(), pin.messages(&key)).unwrap();
    world.send(&pin.attach(&key, &signatures).unwrap().finish().unwrap());
    assert!(is_minted_in(&mut world, deposit, 24), "it stays pooled with the cheats' deposit");
}
