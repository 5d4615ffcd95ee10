//! Holding the stake outputs that Quay asks for, and keeping back the coins to do so.

use bitcoin::key::{Keypair, Secp256k1};
use bitcoin::taproot::{LeafVersion, TaprootBuilder};
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Witness};
use bitcoin::{absolute::LockTime, opcodes::all::OP_PUSHNUM_1, transaction::Version};
use crew::Crew;
use keelchain::Reorg;
use quay_state::bridge::BridgeAction;
use quay_state::bridge::DepositStatus;
use testkit::world::{By, coins};
use tx_graph::{Claimant, OperatorId, StakeTree};

const HONEST: Claimant = Claimant::Operator(OperatorId(0));

/// Of the other operators, one has imaginary stake outputs and two never restock.
#[test]
fn a_lone_operator_is_in_every_lot_of_a_burst_despite_a_reorg_and_a_restart() {
    let mut crew = Crew::new(4, 1, vec![coins(100); 12], coins(1_000));
    crew.keep_only(|id| id == 0);
    crew.world.open().unwrap();
    let stake_size = crew.world.state.stake_size();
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
    let mut crew = Crew::new(4, 1, vec![coins(500); 2], coins(100));
    crew.keep_only(|id| id == 0);
    crew.world.open().unwrap();
    let [first] = crew.world.deposit([coins(500 * 4)]);
    crew.world.sweep(first);
    // Until those lots are buried Quay asks for more, and it would buy before it had fronted a coin.
    crew.world.mine(6);
    crew.batch(coins(50));
    crew.run(4);
    crew.batch(crew.balance(0) - coins(1) / 2);
    crew.run(4);
    let [second] = crew.world.deposit([coins(500 * crew.world.state.stake_outputs_left(HONEST))]);
    crew.world.sweep(second);
    crew.run(10);
    assert!(crew.world.state.stake_outputs_left(HONEST) > 0);
}

/// The same with the veto off. A burst then takes all of an ample stock at once, but first waits for
/// Quay's own stake outputs, which this operator must front out of the coins that it has `left`.
fn restocks_after_a_burst_with(left: Amount) {
    let mut crew = Crew::new(4, 0, vec![coins(500); 2], coins(100));
    crew.keep_only(|id| id == 0);
    crew.world.open().unwrap();
    let [first] = crew.world.deposit([coins(500 * 4)]);
    crew.world.sweep(first);
    crew.batch(coins(50));
    crew.run(4);
    crew.batch(crew.balance(0) - left);
    crew.run(4);
    let stock = crew.world.state.stake_outputs_left(HONEST);
    let [second] = crew.world.deposit([coins(500 * stock)]);
    for _ in 0..100 {
        if crew.world.row(second).plans.is_empty() {
            crew.world.sign_all();
            crew.run(1);
        }
    }
    let quays = crew.world.state.stake_outputs_left(Claimant::Quay);
    let is_planned = !crew.world.row(second).plans.is_empty();
    assert!(is_planned, "a burst of {stock} lots waits, and Quay has {quays} stake outputs");
    crew.world.sweep(second);
    let (lots, plan) = (&crew.world.state.lots, crew.world.plan_of(second));
    assert_eq!(lots.iter().filter(|(_, lot)| lot.plan() == Some(plan)).count() as u64, stock);
    assert!(lots.iter().all(|(_, lot)| lot.stake_outputs.contains_key(&HONEST)));
    crew.run(10);
    assert!(crew.world.state.stake_outputs_left(HONEST) > 0);
}

#[test]
fn with_the_veto_off_it_restocks_after_a_burst_that_takes_all_of_its_stock() {
    restocks_after_a_burst_with(coins(5));
}

#[test]
fn and_with_half_a_coin_left() {
    restocks_after_a_burst_with(coins(1) / 2);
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

/// Six times the peak's deposits, and no withdrawal to hand a stake output back.
#[test]
fn one_operator_keeps_quay_in_stake_outputs_through_a_rush() {
    let mut crew = Crew::new(4, 0, vec![coins(500); 2], coins(2_850));
    crew.keep_only(|id| id == 0);
    crew.world.donate(192);
    crew.world.open().unwrap();
    for block in 0..60 {
        let [deposit] = crew.world.deposit([coins(3_600)]);
        assert!(!crew.world.row(deposit).plans.is_empty(), "a deposit waits in block {block}");
        let sweep = crew.world.sign_plan(crew.world.plan_of(deposit));
        crew.world.send(&sweep);
        crew.work();
    }
    assert_eq!(crew.world.state.lots.len(), 2 + 60 * 8);
}

/// Forty operators see the same burst, and between them buy little more than it needs.
#[test]
fn all_that_operators_front_for_a_burst_falls_due() {
    let mut crew = Crew::new(40, 0, vec![coins(500); 2], coins(1_000));
    crew.world.open().unwrap();
    let [deposit] = crew.world.deposit([coins(500 * 60)]);
    crew.run_signing(24);
    assert!(matches!(crew.world.row(deposit).status, DepositStatus::Minted { .. }));
    let debts = || crew.world.state.stake_debts.iter().map(|(_, debt)| debt);
    let due: Amount = debts().map(|debt| debt.due).sum();
    let not_yet_due: Amount = debts().map(|debt| debt.not_yet_due).sum();
    let stake = crew.world.state.params().quay_stake_size();
    assert!(due > stake * 44, "only {due} is due");
    assert!(not_yet_due < stake * 25, "{not_yet_due} is not due");
}

/// Quay takes such a payment for a Branch's output, and makes no tree of it.
#[test]
fn a_stranger_that_pays_a_trees_price_by_a_script_path_keeps_no_deposit_waiting() {
    let mut crew = Crew::new(4, 0, vec![coins(500); 2], coins(1_000));
    crew.keep_only(|id| id == 0);
    crew.world.open().unwrap();
    let (secp, leaf) = (Secp256k1::new(), ScriptBuf::from(vec![OP_PUSHNUM_1.to_u8()]));
    let key = Keypair::from_seckey_slice(&secp, &[7; 32]).unwrap().x_only_public_key().0;
    let tree =
        TaprootBuilder::new().add_leaf(0, leaf.clone()).unwrap().finalize(&secp, key).unwrap();
    let control = tree.control_block(&(leaf.clone(), LeafVersion::TapScript)).unwrap();
    let value = crew.world.state.fronting_price(OperatorId(1), 200).unwrap();
    let script = crew.world.state.donation_context().stake_script(Claimant::Quay).unwrap().into();
    let output = vec![TxOut { value, script_pubkey: script }];
    let feign = |crew: &mut Crew| {
        let source = ScriptBuf::new_p2tr_tweaked(tree.output_key());
        let previous_output = crew.world.fund(source, value + Amount::from_sat(20_000)).outpoint;
        let witness = Witness::from_slice(&[leaf.to_bytes(), control.serialize()]);
        let input = vec![TxIn { previous_output, witness, ..TxIn::default() }];
        let (version, lock_time, output) = (Version::TWO, LockTime::ZERO, output.clone());
        crew.world.send(&Transaction { version, lock_time, input, output });
        crew.world.mine(1);
    };
    feign(&mut crew);
    let wanted = crew.world.state.stake_outputs_left(Claimant::Quay) + 20;
    let [deposit] = crew.world.deposit([coins(500 * wanted)]);
    for _ in 0..8 {
        if crew.world.row(deposit).plans.is_empty() {
            feign(&mut crew);
            crew.run(3);
        }
    }
    assert!(!crew.world.row(deposit).plans.is_empty(), "the deposit waits for stake outputs");
}
