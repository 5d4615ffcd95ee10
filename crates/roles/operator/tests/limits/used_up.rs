//! Escapes, stake outputs and migration fees are not used up for good.

use bitcoin::Amount;
use crew::Crew;
use keelchain::Reorg;
use quay_state::bridge::{LotId, ReclaimForm, WithdrawalStatus};
use testkit::world::{RATE, World, coins};
use tx_graph::{Claimant, Coin, OperatorId, Payment, output::KeyOutput};

use crate::limits::{
    poor_operators::lone_operator,
    small_withdrawals::{is_paid, reclaim},
};

/// For `rounds` tries, operator 0 is up and vetoes, but pays nobody. Then it goes too.
fn is_paid_from_the_vault_after(rounds: usize) -> bool {
    let mut crew = Crew::new(4, 0, vec![coins(500); 3], coins(1_000));
    crew.keep_only(|id| id == 0);
    crew.takes_requests = false;
    let run = |crew: &mut Crew, blocks| {
        for _ in 0..blocks {
            crew.work();
            crew.world.mine_with_sequencers(1);
        }
    };
    for _ in 0..rounds {
        let least = crew.world.withdraw(Amount::from_sat(10_000));
        run(&mut crew, 18);
        reclaim(&mut crew.world, least, ReclaimForm::FromVault);
        run(&mut crew, 20);
        assert!(matches!(crew.world.status(least), WithdrawalStatus::Reclaimed(_)));
    }
    crew.keep_only(|_| false);
    let id = crew.world.withdraw(coins(100));
    run(&mut crew, 18);
    reclaim(&mut crew.world, id, ReclaimForm::FromVault);
    run(&mut crew, 100);
    println!("after {rounds} vetoed tries: {:?}", crew.world.status(id));
    is_paid(&crew.world, id)
}

#[test]
fn control_the_vault_pays_while_one_lot_has_its_escape() {
    assert!(is_paid_from_the_vault_after(2));
}

#[test]
fn vetoed_escapes_of_the_least_amount_dont_close_the_vault_for_good() {
    assert!(is_paid_from_the_vault_after(3), "1,500 coins can never leave the vault");
}

/// A deposit of ten lots is double-spent by a reorg of one block. Returns how many of operator 0's
/// stake outputs are still out of stock a week later.
fn stake_outputs_lost(are_graphs_stored: bool) -> u64 {
    let mut crew = Crew::new(4, 0, vec![coins(500); 3], coins(1_000));
    crew.run(20);
    crew.keep_only(|_| false);
    let world = &mut crew.world;
    let left = |world: &World| world.state.stake_outputs_left(Claimant::Operator(OperatorId(0)));
    let before = left(world);
    world.open().unwrap();
    let [deposit] = world.deposit([coins(5_000)]);
    let plan = world.plan_of(deposit);
    assert!(world.state.lots.contains(&LotId(12)));
    if are_graphs_stored {
        world.sign_plan(plan);
    }
    let payment = world.keelchain.chain().transaction(&deposit.outpoint.txid).unwrap();
    let payment = payment.transaction.clone();
    let funding =
        vec![Coin { outpoint: payment.body.input[0].previous_output, value: coins(5_001) }];
    let wallet = KeyOutput::wallet(world.terms().refund_key);
    let back = Payment { funding, outputs: vec![wallet.holding(coins(5_000))], fee_rate: RATE };
    let back = back.draft(&wallet).unwrap().sign(&world.cast.user).unwrap().finish().unwrap();
    world.reorg(Reorg { depth: 1, conflicts: vec![back], ..Reorg::default() });
    world.mine_with_sequencers(1_100);
    println!("{} plans and {} lots are kept", world.state.plans.len(), world.state.lots.len());
    before - left(world)
}

#[test]
fn control_stake_outputs_come_back_if_no_graph_was_stored() {
    assert_eq!(stake_outputs_lost(false), 0);
}

#[test]
fn stake_outputs_come_back_once_a_deposits_double_spend_is_buried() {
    assert_eq!(stake_outputs_lost(true), 0, "stake outputs are tied up");
}

/// No Sweep is signed in a [`Crew`], as in an outage of the signers.
#[test]
fn an_operator_takes_back_a_migration_fee_that_has_timed_out() {
    let mut world = World::new();
    world.leave(3).unwrap();
    let mut crew = lone_operator(world, coins(1_000));
    crew.run(16);
    let (fee, row) = crew.world.state.deposits.iter().next().expect("it has paid a fee");
    let fee = *fee;
    assert_eq!(row.terms.refund_key, crew.world.key(0));
    crew.run(3 * u32::from(crew.world.state.params().refund_blocks));
    assert!(crew.mined_spender(fee).is_some(), "the fee is still at its address");
}
