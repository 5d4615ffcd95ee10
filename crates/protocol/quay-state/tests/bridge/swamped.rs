//! More deposits than signers can keep up with. Each has a Sweep to itself, and one is signed at a time.

use keelchain::Reorg;
use quay_state::bridge::BridgeAction;
use testkit::world::{By, OPENING_BALANCE, World, coins};
use tx_graph::{Coin, DepositTerms, output::DepositOutput};

/// One deposit is being signed, and five wait in Quay's state.
fn swamped() -> (World, [Coin; 6]) {
    let mut world = World::with(|it| {
        (it.deposits_per_sweep, it.signing_plans_max, it.signing_ms) = (1, 1, u64::MAX / 64);
    });
    world.donate(48);
    world.open().unwrap();
    let queue = world.deposit([coins(1); 6]);
    (world, queue)
}

fn is_read(world: &World, deposit: Coin) -> bool {
    world.state.deposits.contains(&deposit.outpoint)
}

/// Signs and sends every plan that Quay orders, and returns their deposits in that order.
fn sign_all(world: &mut World) -> Vec<Coin> {
    let mut signed = Vec::new();
    while let Some(plan) = { world.state.signing_plans().next() } {
        let row = world.state.plans.get(&plan).unwrap().clone();
        let sweep = world.sign_plan(plan);
        world.send(&sweep);
        world.ask(world.holder(row.coordinator), BridgeAction::SweepSent { plan }).unwrap();
        world.learn();
        signed.push(row.sweep.deposits[0].coin);
    }
    signed
}

#[test]
fn deposits_wait_on_keelchain_while_signers_have_enough_and_are_then_minted_in_order() {
    let (mut world, _) = swamped();
    let later = [(); 3].map(|()| world.deposit([coins(1)])[0]);
    assert_eq!((world.state.deposits.len(), world.state.unplanned.len()), (6, 5));

    assert_eq!(sign_all(&mut world)[6..], later);
    assert!(world.state.unread.is_empty());
    world.mine(6);
    let minted = world.balance(By::User) - OPENING_BALANCE;
    assert!((coins(8)..coins(9)).contains(&minted), "{minted}");
}

#[test]
fn a_reorg_of_unread_blocks_loses_only_the_deposit_that_it_drops() {
    let (mut world, _) = swamped();
    let [kept, lost] = world.deposit([coins(1); 2]);
    world.mine(1);
    world.reorg(Reorg { depth: 2, drop: vec![lost.outpoint.txid], ..Reorg::default() });
    world.mine(1);
    assert!(!is_read(&world, kept));
    assert_eq!(sign_all(&mut world)[6..], [kept]);
    assert!(!is_read(&world, lost));
}

#[test]
fn a_known_deposit_that_a_reorg_moves_to_an_unread_block_is_not_lost() {
    let (mut world, queue) = swamped();
    world.mine(1);
    world.reorg(Reorg { depth: 2, ..Reorg::default() });
    world.mine(1);
    assert!(queue.iter().all(|it| world.row(*it).mined.is_some()));
    assert_eq!(sign_all(&mut world).len(), 6);
}

#[test]
fn a_fare_does_not_wait_for_the_deposits_ahead_of_it() {
    let (mut world, _) = swamped();
    let ([deposit], migration_fee) = (world.deposit([coins(1)]), world.migration_fee(0));
    assert_eq!((is_read(&world, deposit), is_read(&world, migration_fee)), (false, true));
}

#[test]
fn reorgs_across_the_first_unread_block_neither_skip_a_deposit_nor_read_one_twice() {
    for depth in 1..6 {
        let (mut world, queue) = swamped();
        let later = [(); 2].map(|()| world.deposit([coins(1)])[0]);
        world.reorg(Reorg { depth, ..Reorg::default() });
        world.mine(1);
        let mut signed = sign_all(&mut world);
        world.reorg(Reorg { depth, ..Reorg::default() });
        world.mine(1);
        signed.extend(sign_all(&mut world));
        world.mine(7);
        assert!(queue.iter().chain(&later).all(|it| signed.contains(it)), "at depth {depth}");
        let minted = world.balance(By::User) - OPENING_BALANCE;
        assert!((coins(7)..coins(8)).contains(&minted), "{minted} at depth {depth}");
    }
}

#[test]
fn a_deposit_whose_address_is_opened_while_its_block_is_unread_is_found() {
    let (mut world, _) = swamped();
    let refund_key = testkit::keypair("late").x_only_public_key().0;
    let address =
        DepositOutput::new(&world.cast.context, &DepositTerms { refund_key, ..world.terms() });
    let deposit = world.fund(address.script_pubkey().into(), coins(1));
    world.mine(1);
    let roster = world.state.roster_id();
    world.ask(By::User, BridgeAction::OpenAddress { roster, refund_key, fast: false }).unwrap();
    world.mine(1);
    assert!(world.state.unscanned.is_empty() && !is_read(&world, deposit));
    assert_eq!(sign_all(&mut world)[6..], [deposit]);
}

#[test]
fn quay_orders_one_plan_a_block_while_it_is_behind_keelchain() {
    let mut world = World::with(|it| it.deposits_per_sweep = 1);
    world.donate(12);
    world.open().unwrap();
    let deposit = DepositOutput::new(&world.cast.context, &world.terms()).holding(coins(1));
    world.keelchain.faucet(&vec![deposit; 6]).unwrap();
    (0..3).for_each(|_| _ = world.keelchain.mine(world.time_ms));
    world.follow();
    world.pass();
    assert_eq!(world.state.signing_plans().count(), 1);
    world.learn();
    assert_eq!(world.state.signing_plans().count(), 6);
}

/// Otherwise a few deposits that are too small for today's fees would stop all others.
#[test]
fn deposits_that_cannot_be_planned_hide_no_others() {
    let mut world =
        World::with(|it| (it.deposits_per_sweep, it.deposit_min) = (1, coins(1) / 1_000_000));
    world.open().unwrap();
    world.deposit([coins(1) / 250_000; 6]);
    assert_eq!(world.state.unplanned.len(), 6);
    let [deposit] = world.deposit([coins(1)]);
    assert_eq!(sign_all(&mut world), [deposit]);
}
