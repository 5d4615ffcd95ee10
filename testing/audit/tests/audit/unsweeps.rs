//! Promise 2 for a Sweep that is held back until its deadline, or past it.

use audit::Promise::MintedOnce;
use bitcoin::{Amount, OutPoint, Transaction, TxOut};
use quay_state::bridge::DepositStatus;
use testkit::world::{World, coins};
use tx_graph::{Coin, Draft, OperatorId, output::DepositOutput};

use crate::plays::begin;
use crate::story::{Story, assert_broke, assert_clean, assert_numbers};

/// A Sweep of two deposits is buried, having been mined `late_blocks` after its last good height.
fn swept(late_blocks: u32) -> (World, [Coin; 2], Transaction) {
    let mut world = begin();
    let deposits = world.deposit([coins(2), coins(700)]);
    let plan = world.plan_of(deposits[0]);
    let due = world.state.plans.get(&plan).unwrap().sweep.due().unwrap();
    let sweep = world.sign_plan(plan);
    world.mine(((due + late_blocks).since(world.state.tip()) - 1) as u16);
    world.send(&sweep);
    world.mine(7);
    (world, deposits, sweep)
}

fn story(world: &World, deposits: [Coin; 2]) -> Story {
    deposits.into_iter().fold(Story::of(world), |story, it| story.with_deposit(world, it))
}

/// Spends the Sweep's lots by the Unsweep's own path, as only a captured Quay and an operator could.
fn misspend(
    world: &mut World,
    sweep: &Transaction,
    outputs: impl Fn(&World, Amount) -> Vec<TxOut>,
) {
    let lots = (0..).zip(&sweep.output).filter(|(_, it)| it.value > Amount::ZERO);
    let lots = Vec::from_iter(lots.map(|(vout, it)| Coin {
        outpoint: OutPoint::new(sweep.compute_txid(), vout),
        value: it.value,
    }));
    let lot = world.cast.context.covenant().lot();
    let inputs = lots.iter().map(|coin| lot.spend_by_seal(*coin, OperatorId(0)).unwrap()).collect();
    let draft = Draft::v2(inputs, outputs(world, lots.iter().map(|it| it.value).sum())).unwrap();
    let spend = world.signed(world.cast.seal(draft).unwrap(), 0).finish().unwrap();
    world.mine_alone(&spend);
    world.mine(6);
}

#[test]
fn a_sweep_in_its_last_block_is_minted_for() {
    let (world, deposits, _) = swept(0);
    assert_clean(&story(&world, deposits).audit(), &[("deposits_minted", 2.0)]);
}

#[test]
fn one_block_later_nothing_is_minted_and_the_deposits_are_unfinished_until_they_are_unswept() {
    let (mut world, deposits, _) = swept(1);
    let numbers = [("violations", 0.0), ("deposits_minted", 0.0), ("unfinished", 2.0)];
    assert_numbers(&story(&world, deposits).audit(), &numbers);

    world.store_unsweeps(0);
    let (_, row) = world.state.unsweeps.iter().next().unwrap();
    let unsweep = world.state.signed_unsweep(row).unwrap();
    world.send(&unsweep);
    world.mine(1);
    let outpoint = OutPoint::new(unsweep.compute_txid(), 0);
    let returned = Coin { outpoint, value: unsweep.output[0].value };
    world.sweep(returned);
    world.mine(7);
    assert!(matches!(world.row(returned).status, DepositStatus::Minted { .. }));
    assert_clean(&story(&world, deposits).audit(), &[("deposits_refunded", 2.0)]);
}

#[test]
fn an_unsweep_to_a_stranger_breaks_promise_2() {
    let (mut world, deposits, sweep) = swept(1);
    misspend(&mut world, &sweep, |world, value| {
        vec![world.cast.context.wallet(OperatorId(0)).unwrap().holding(value - coins(1) / 1_000)]
    });
    assert_broke(&story(&world, deposits).audit(), &[MintedOnce], "unswept to a stranger");
}

#[test]
fn so_does_one_that_gives_the_miners_too_much() {
    let (mut world, deposits, sweep) = swept(1);
    misspend(&mut world, &sweep, |world, value| {
        let address = DepositOutput::new(&world.cast.context, &world.terms());
        vec![address.holding(value - coins(1) / 1_000)]
    });
    assert_broke(&story(&world, deposits).audit(), &[MintedOnce], "a depositor is short");
}

#[test]
fn the_books_give_a_lender_the_mint_of_an_advanced_deposit_that_was_unswept() {
    let mut world = begin();
    world.open_fast(coins(50));
    let deposits = world.deposit([coins(2), coins(3)]);
    let sweep = world.sign_plan(world.plan_of(deposits[0]));
    world.advance(&deposits[1..]).unwrap();
    world.mine(1_100);
    world.send(&sweep);
    world.mine(7);
    world.store_unsweeps(0);
    let unsweep =
        world.state.signed_unsweep(world.state.unsweeps.iter().next().unwrap().1).unwrap();
    world.send(&unsweep);
    world.mine(1);
    let outpoint = OutPoint::new(unsweep.compute_txid(), 0);
    world.sweep(Coin { outpoint, value: unsweep.output[0].value });
    world.mine(7);
    let lender = testkit::world::By::Stranger;
    let all = quay_state::Action::transfer(lender.key().id(), coins(49));
    assert!(world.request(lender, world.state.rules().fee, all).is_accepted());
    assert_clean(&story(&world, deposits).audit(), &[]);
}
