//! Attacks from `journal/security-review.md`. Each stays within the trust assumptions.

use std::collections::BTreeSet;

use bitcoin::{
    FeeRate, Network, OutPoint, Transaction, TxIn, Txid, absolute::LockTime,
    constants::genesis_block, hashes::Hash, transaction::Version,
};
use quay_state::{
    Forge, MAX_BODY_BYTES,
    bridge::{BridgeAction, LotId, Mined, Subject, Watch},
    codec,
};
use testkit::world::{By, RATE, World, coins};
use tx_graph::{Claimant, OperatorId, output::DepositOutput};

const THIEF: OperatorId = OperatorId(2);
const HONEST: Claimant = Claimant::Operator(OperatorId(0));

fn let_plans_lapse(world: &mut World) {
    world.time_ms += 60_000;
    world.mine(1);
}

fn earn_and_take(world: &mut World, operator: u16, lot: LotId) {
    let receipt = world.earn(operator, coins(100));
    let (graph, claim) = world.claim(operator, lot);
    let release = world.release(operator, lot, &[receipt]).unwrap();
    world.keelchain.submit_package(vec![claim, release]).unwrap();
    world.mine(36);
    world.take(lot, &graph);
    world.mine(6);
    assert!(!world.state.lots.contains(&lot));
}

fn assert_no_stake_output_is_shared(world: &World) {
    let mut seen = BTreeSet::new();
    let mut stake_outputs = world.state.lots.iter().flat_map(|(_, lot)| lot.stake_outputs.values());
    assert!(stake_outputs.all(|stake_output| seen.insert((stake_output.tree, stake_output.index))));
}

/// The coordinator has a graph signed but keeps it from Quay, so no watcher has its Challenges.
#[test]
fn a_graph_that_was_signed_and_never_stored_takes_nothing_from_the_next_plan() {
    let mut world = World::forging_take_seals();
    world.open().unwrap();
    let [deposit] = world.deposit([coins(400)]);
    let plan = world.state.plans.get(&world.plan_of(deposit)).unwrap().clone();
    let lot = world.state.lots.get(&plan.lots[0]).unwrap().clone();
    let (covenant, graph) =
        (world.state.covenant(&plan.signers).unwrap(), world.state.lot_graph(&lot).unwrap());
    let kept = world.cast.sign_graph(&covenant, &graph).unwrap().claims[&THIEF];
    let (graph, claim) = world.claim(THIEF.0, plan.lots[0]);

    let_plans_lapse(&mut world);
    world.sweep(deposit);
    world.mine(6);
    world.mine_alone(&claim);
    world.mine(35);
    let take = graph.take(&kept, &world.user_script(), RATE).unwrap();
    let take = world.finish_take(take, THIEF.0);
    assert!(world.keelchain.submit(take).is_err(), "the thief took {}", lot.output.value);
}

/// Once the fee has reached its ceiling, nothing else tells one plan's Sweep from the next's.
#[test]
fn the_graph_that_quay_keeps_is_that_of_the_plan_whose_sweep_was_signed() {
    let mut world = World::new();
    world.open().unwrap();
    let [deposit] = world.deposit([coins(2)]);
    for _ in 0..5 {
        world.sign_plan(world.plan_of(deposit));
        let_plans_lapse(&mut world);
    }
    let signed = world.state.plans.get(&world.plan_of(deposit)).unwrap().lots[0];
    world.sweep(deposit);
    world.mine(6);
    assert!(world.state.lots.get(&signed).is_some_and(|it| it.is_free_for(Claimant::Quay)));
}

/// Signers that fall silent, before or after the graph is stored, lose nothing by it.
#[test]
fn spoiling_plans_does_not_use_up_the_honest_operators_seeds() {
    let mut world = World::new();
    world.open().unwrap();
    let [deposit] = world.deposit([coins(800)]);
    for round in 0..20 {
        if round % 2 == 0 {
            world.sign_plan(world.plan_of(deposit));
        }
        let_plans_lapse(&mut world);
    }
    let lots = world.state.plans.get(&world.plan_of(deposit)).unwrap().lots.clone();
    world.sweep(deposit);
    world.mine(6);
    for lot in lots.iter().map(|lot| world.state.lots.get(lot).unwrap()) {
        assert!(lot.is_free_for(HONEST) && lot.is_free_for(Claimant::Quay));
    }
    assert_no_stake_output_is_shared(&world);
}

/// Two deposits of a pool that was given up can each be swept without the other.
#[test]
fn plans_that_can_both_be_mined_share_no_seed() {
    let mut world = World::with(|settings| settings.deposits_per_sweep = 2);
    world.open().unwrap();
    let deposits = world.deposit([coins(200), coins(200)]);
    assert_eq!(world.plan_of(deposits[0]), world.plan_of(deposits[1]));
    world.sign_plan(world.plan_of(deposits[0]));
    world.state.settings.update(&(), |settings| settings.deposits_per_sweep = 1);
    let_plans_lapse(&mut world);
    deposits.into_iter().for_each(|deposit| world.sweep(deposit));
    world.mine(6);
    assert_eq!(world.state.lots.len(), 3 + 2);
    assert_no_stake_output_is_shared(&world);
    assert!(world.state.stake_assignments.is_empty());
}

/// Each proposal looks for earlier payments to the addresses just opened, and opening one is free.
#[test]
fn a_flood_of_addresses_is_looked_up_a_few_at_a_time_and_only_once() {
    let mut world = World::new();
    let [deposit] = world.deposit([coins(2)]);
    for nth in 0..5_000 {
        let refund_key = testkit::keypair(&nth.to_string()).x_only_public_key().0;
        let open =
            BridgeAction::OpenAddress { roster: Default::default(), refund_key, fast: false };
        world.ask(By::Stranger, open).unwrap();
    }
    world.learn();
    assert!(world.state.unscanned.len() < 2_500, "{} wait", world.state.unscanned.len());
    world.open().unwrap();
    world.mine(1);
    assert!(world.state.unscanned.is_empty() && world.state.deposits.contains(&deposit.outpoint));
}

/// Quay can't skip a Keelchain block, so facts that fit in no block of its own would stop it for
/// good. Here a reorg fills each of their lists at once, and one block stands for its new branch.
#[test]
fn the_largest_facts_fit_in_a_block() {
    let mut world = World::new();
    world.open().unwrap();
    let [deposit] = world.deposit([coins(2)]);
    let (row, mut state) = (world.row(deposit).clone(), world.state.clone());
    let mut outpoints = (0..).map(|vout| OutPoint { vout: vout % 16_000 + 128, txid: txid(vout) });
    let mut watch = |count, spender| {
        let watched = Vec::from_iter(outpoints.by_ref().take(count));
        for outpoint in &watched {
            state.deposits.insert(*outpoint, row.clone());
            state.watches.insert(*outpoint, Watch { subject: Subject::Deposit, spender });
        }
        watched
    };
    watch(17_000, row.mined.map(|height| Mined { txid: txid(0), height }));
    let (small, large) = (watch(3 * 11_000 - 300, None), watch(11_000, None));
    let paid = DepositOutput::new(&world.cast.context, &world.terms()).holding(coins(1) / 100);
    let transaction = |inputs: &[OutPoint], output| Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: inputs.iter().map(|it| TxIn { previous_output: *it, ..TxIn::default() }).collect(),
        output,
    };
    let mut block = genesis_block(Network::Regtest);
    block.txdata.extend(small.chunks(3).map(|inputs| transaction(inputs, Vec::new())));
    block.txdata.push(transaction(&large, vec![paid; 17_000]));
    world.view.disconnect();
    world.view.connect(&block);

    let facts = codec::encode(&world.view.news(&state).unwrap().unwrap());
    assert!(facts.len() < MAX_BODY_BYTES, "{} bytes", facts.len());
}

fn txid(number: u32) -> Txid {
    Txid::hash(&number.to_le_bytes())
}

/// Cheats that deposit, pay themselves and take the lot lose next to nothing by it. Each round must
/// not cost every other claimant a stake output.
#[test]
fn coins_that_go_round_do_not_use_up_the_honest_operators_seeds() {
    let mut world = World::new();
    world.open().unwrap();
    let left = |world: &World| {
        let left = |claimant| world.state.stake_outputs_left(claimant);
        (left(HONEST), left(Claimant::Quay), left(Claimant::Operator(THIEF)))
    };
    let (honest, quay, thief) = left(&world);
    for _ in 0..3 {
        let [deposit] = world.deposit([coins(100)]);
        let lot = world.state.plans.get(&world.plan_of(deposit)).unwrap().lots[0];
        world.sweep(deposit);
        world.mine(6);
        assert_no_stake_output_is_shared(&world);
        earn_and_take(&mut world, THIEF.0, lot);
    }
    assert_eq!(left(&world), (honest, quay, thief - 3));

    let [deposit] = world.deposit([coins(100)]);
    let lot = world.state.plans.get(&world.plan_of(deposit)).unwrap().lots[0];
    world.sweep(deposit);
    world.mine(6);
    earn_and_take(&mut world, 0, lot);
}

#[test]
fn a_deposit_that_is_never_swept_gives_its_seeds_back() {
    let mut world = World::new();
    world.open().unwrap();
    let before = world.state.stake_outputs_left(HONEST);
    world.deposit([coins(100)]);
    (0..world.state.settings().history_blocks).for_each(|_| let_plans_lapse(&mut world));
    assert_eq!(world.state.stake_outputs_left(HONEST), before);
}

/// A pool pays the highest rate that any of its deposits needs, which a small one may not afford.
#[test]
fn a_deposit_that_can_not_pay_its_share_does_not_hold_up_its_pool() {
    let mut world = World::new();
    world.fee_cap = tx_graph::FeeCap::High;
    world.open().unwrap();
    for sequencer in 0..4 {
        let spike = BridgeAction::ReportFeeRate(FeeRate::from_sat_per_vb_u32(250));
        world.ask(By::Sequencer(sequencer), spike).unwrap();
    }
    let [victim] = world.deposit([coins(2)]);
    for _ in 0..3 {
        world.sign_plan(world.plan_of(victim));
        let_plans_lapse(&mut world);
    }
    let [small] = world.deposit([world.state.settings().deposit_min]);
    let_plans_lapse(&mut world);
    assert!(world.row(victim).plans.last().is_some_and(|it| world.state.open_plans.contains(it)));
    world.mine(1);
    assert_ne!(world.plan_of(small), world.plan_of(victim));
}
