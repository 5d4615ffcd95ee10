//! Meeting Quay's stake targets, and keeping back the coins to do so.

use bitcoin::{Amount, OutPoint};
use crew::Crew;
use keelchain::Reorg;
use quay_state::bridge::BridgeAction;
use testkit::world::{By, coins};
use tx_graph::{Claimant, OperatorId, StakeTree};

const HONEST: Claimant = Claimant::Operator(OperatorId(0));

/// Of the other operators, one has imaginary stake outputs and two never restock.
#[test]
fn a_lone_operator_is_in_every_lot_of_a_burst_despite_a_reorg_and_a_restart() {
    let mut crew = Crew::small();
    crew.keep_only(|id| id == 0);
    crew.world.open().unwrap();
    let stake_size = crew.world.state.params().stake_size_for(coins(500)).unwrap();
    let (owner, root) = (Claimant::Operator(OperatorId(1)), OutPoint::null());
    let imaginary = StakeTree { owner, root, stake_size, count: 1_000 };
    crew.world.ask(By::Operator(1), BridgeAction::AddStakeOutputs(imaginary)).unwrap();
    let [burst] = crew.world.deposit([coins(500 * 300)]);
    crew.run(5);
    crew.world.reorg(Reorg { depth: 5, ..Reorg::default() });
    crew.restart(0);
    while crew.world.row(burst).plans.is_empty() {
        crew.run(1);
    }
    assert_eq!(crew.world.state.lots.len(), 12 + 300);
    assert!(crew.world.state.lots.iter().all(|(_, lot)| lot.stake_outputs.contains_key(&HONEST)));
    assert!(crew.balance(0) > coins(750), "{} is left to front with", crew.balance(0));
}

/// The cause of simulated seed 11963. The withdrawals would take all but half a coin, and pay for no lot.
#[test]
fn an_operator_that_fronts_all_it_can_still_buys_seeds() {
    let mut crew = Crew::new(4, 0, vec![coins(500); 2], coins(100));
    crew.keep_only(|id| id == 0);
    crew.world.open().unwrap();
    let size = crew.world.state.params().stake_size_for(coins(500)).unwrap();
    let [first] = crew.world.deposit([coins(500 * 4)]);
    crew.world.sweep(first);
    crew.batch(coins(50));
    crew.run(4);
    crew.batch(crew.balance(0) - coins(1) / 2);
    crew.run(4);
    let [second] =
        crew.world.deposit([coins(500 * crew.world.state.stake_outputs_left(HONEST, size))]);
    crew.world.sweep(second);
    crew.run(10);
    assert!(crew.world.state.stake_outputs_left(HONEST, size) > 0);
}

#[test]
fn operators_take_turns_to_give_quay_seeds() {
    let mut crew = Crew::small();
    crew.world.open().unwrap();
    for _ in 0..30 {
        let [deposit] = crew.world.deposit([coins(400)]);
        crew.world.sweep(deposit);
        crew.work();
    }
    let state = &crew.world.state;
    assert!(state.lots.iter().all(|(_, lot)| lot.stake_outputs.contains_key(&Claimant::Quay)));
    let trees = state.stake_trees.iter().filter(|(_, tree)| tree.owner == Claimant::Quay).count();
    assert!(trees <= 4, "Quay has {trees} trees");
}

#[test]
#[should_panic(expected = "a deposit was held back")] // Known issue N120.
fn tiny_lots_do_not_make_operators_give_without_end() {
    let mut crew = Crew::small();
    crew.world.open().unwrap();
    for _ in 0..250 {
        let [deposit] = crew.world.deposit([coins(1) / 100]);
        assert!(!crew.world.row(deposit).plans.is_empty(), "a deposit was held back");
        crew.world.sweep(deposit);
        crew.work();
    }
    let trees = crew.world.state.stake_trees.iter().filter(|(_, it)| it.owner == Claimant::Quay);
    let stake_outputs: u32 = trees.map(|(_, tree)| tree.count).sum();
    assert!(stake_outputs < 160, "Quay has had {stake_outputs} stake outputs");
}

#[test]
#[should_panic(expected = "Quay has had")] // Known issue N120.
fn nor_do_tiny_lots_whose_deposits_wait_for_a_donation() {
    let mut crew = Crew::small();
    crew.world.open().unwrap();
    for _ in 0..250 {
        let [deposit] = crew.world.deposit([coins(1) / 100]);
        for _ in 0..30 {
            if crew.world.row(deposit).plans.is_empty() {
                crew.run(1);
            }
        }
        crew.world.sweep(deposit);
        crew.work();
    }
    let trees = crew.world.state.stake_trees.iter().filter(|(_, it)| it.owner == Claimant::Quay);
    let stake_outputs: u32 = trees.map(|(_, tree)| tree.count).sum();
    assert!(stake_outputs < 160, "Quay has had {stake_outputs} stake outputs");
}

#[test]
fn tiny_lots_cost_operators_little_while_migrations_are_signed() {
    let mut crew = Crew::small();
    crew.world.open().unwrap();
    for _ in 0..250 {
        crew.world.deposit([coins(1) / 100]);
        while let Some(plan) = { crew.world.state.signing_plans().next() } {
            let coordinator = crew.world.state.plans.get(&plan).unwrap().coordinator;
            let sweep = crew.world.sign_plan(plan);
            crew.world.send(&sweep);
            let sent = quay_state::bridge::BridgeAction::SweepSent { plan };
            crew.world.ask(crew.world.holder(coordinator), sent).unwrap();
        }
        crew.work();
    }
    assert!(crew.world.state.next_numbers().lots > 200, "the deposits were held back");
    let trees = crew.world.state.stake_trees.iter().filter(|(_, it)| it.owner == Claimant::Quay);
    let stake_outputs: u32 = trees.map(|(_, tree)| tree.count).sum();
    assert!(stake_outputs < 160, "Quay has had {stake_outputs} stake outputs");
}

/// Operator 0 alone donates. A stranger makes `count` lots of `value`, and no migration is signed.
fn after_tiny_lots(count: usize, value: Amount) -> Crew {
    let mut crew = Crew::small();
    crew.keep_only(|id| id == 0);
    let stake_size = crew.world.state.params().stake_sizes()[0];
    for id in 1..4 {
        let (owner, root) = (Claimant::Operator(OperatorId(id)), OutPoint::null());
        let imaginary = StakeTree { owner, root, stake_size, count: 1_000 };
        crew.world.ask(By::Operator(id), BridgeAction::AddStakeOutputs(imaginary)).unwrap();
    }
    crew.world.open().unwrap();
    for _ in 0..count {
        sweep_alone(&mut crew, value);
    }
    crew.run(6);
    crew
}

/// Returns how many blocks the deposit waited for its plan.
fn sweep_alone(crew: &mut Crew, value: Amount) -> u32 {
    let ([deposit], start) = (crew.world.deposit([value]), crew.world.state.tip());
    while crew.world.row(deposit).plans.is_empty() {
        assert!(crew.world.state.tip() < start + 40u32, "it is never planned");
        crew.run(1);
    }
    let waited = crew.world.state.tip().since(start);
    crew.world.sweep(deposit);
    crew.work();
    waited
}

/// What operator 0 has paid for Quay's stake outputs, less what it has had back.
fn given(crew: &Crew) -> Amount {
    let state = &crew.world.state;
    let trees = state.stake_trees.iter().filter(|(_, it)| it.owner == Claimant::Quay).skip(1);
    let paid: Amount = trees.map(|(_, it)| it.root_value(state.latest_context()).unwrap()).sum();
    paid - crew.world.balance(By::Operator(0))
}

#[test]
fn tiny_deposits_repay_the_stake_outputs_that_they_make_an_operator_give() {
    let mut crew = after_tiny_lots(100, coins(1) / 100);
    let (before, (_, tree)) = (given(&crew), crew.world.state.donated_trees()[0]);
    for _ in 0..60 {
        sweep_alone(&mut crew, coins(1) / 100);
    }
    crew.run(6);
    assert!(given(&crew) <= before + tree, "it has given {}, after {before}", given(&crew));
    assert_eq!(crew.world.margin(), Some(Amount::ZERO));
}

#[test]
fn while_a_stake_loan_is_unpaid_every_deposit_is_minted_as_it_was_quoted() {
    let mut crew = after_tiny_lots(80, coins(1) / 100);
    let stake_fee = crew.world.state.params().stake_fee();
    for (value, pays) in [(coins(1) / 1_000, true), (coins(1), true), (coins(70), false)] {
        let owed = |crew: &Crew| crew.world.state.stake_loans.iter().next().map(|it| it.1.owed);
        while owed(&crew) < Some(stake_fee * 9) {
            assert!(crew.world.state.lots.len() < 200, "nothing is lent");
            sweep_alone(&mut crew, coins(1) / 100);
        }
        crew.run(6);
        let (before, quote) = (crew.world.balance(By::User), crew.world.state.deposit_fee(value));
        assert!(sweep_alone(&mut crew, value) <= 24);
        crew.run(6);
        let fee = before + value - crew.world.balance(By::User);
        assert_eq!((Ok(fee), fee >= stake_fee.min(value / 2)), (quote, pays), "{value}");
    }
}
