//! Deposits among floods of addresses, absent operators, double spends and coinbases.

use bitcoin::{Amount, Block, consensus};
use keelchain::Reorg;
use quay_state::bridge::{BridgeAction, Member};
use testkit::{
    Cast,
    world::{By, RATE, World, coins},
};
use tx_graph::{
    Coin, OperatorId, Payment, RosterId,
    output::{DepositOutput, KeyOutput},
};

use crate::bridge::held_up_changes::WEEK_BLOCKS;

/// The table has room for 4 addresses here, and 500,000 in production.
fn is_seen_after_openings(count: usize) -> bool {
    let mut world = World::with(|settings| settings.addresses_max = 4);
    world.open().unwrap();
    for nth in 0..count {
        let refund_key = testkit::keypair(&nth.to_string()).x_only_public_key().0;
        let opening = BridgeAction::OpenAddress { roster: RosterId(0), refund_key, fast: false };
        let _may_be_refused = world.ask(By::Stranger, opening);
    }
    let [deposit] = world.deposit([coins(1)]);
    world.mine(12);
    world.state.deposits.contains(&deposit.outpoint)
}

#[test]
fn control_a_deposit_is_seen_while_the_table_of_addresses_has_room() {
    assert!(is_seen_after_openings(3));
}

#[test]
#[should_panic(expected = "Quay never saw the deposit")] // Known issue K24.
fn a_flood_of_free_openings_hides_no_deposit() {
    assert!(is_seen_after_openings(4), "Quay never saw the deposit");
}

/// Operator 3 is away, and every sequencer has accused it.
fn is_planned_without_an_absent_operator(veto_operators: u16) -> bool {
    let mut world = World::of(Cast::new(4, 4, veto_operators).unwrap(), |_| {});
    world.open().unwrap();
    for seat in 0..4 {
        world.list(seat, &[Member::Operator(OperatorId(3))]);
    }
    let [deposit] = world.deposit([coins(1)]);
    world.mine(12);
    let mut plans = world.row(deposit).plans.iter().filter_map(|id| world.state.plans.get(id));
    plans.any(|plan| !plan.signers.operators.contains(&OperatorId(3)))
}

#[test]
fn control_an_absent_operator_holds_up_no_deposit_with_the_veto_off() {
    assert!(is_planned_without_an_absent_operator(0));
}

#[test]
#[should_panic(expected = "the deposit waits for the absent operator")] // Known issue K57.
fn an_absent_operator_holds_up_no_deposit_with_the_veto_on() {
    assert!(is_planned_without_an_absent_operator(1), "the deposit waits for the absent operator");
}

#[test]
#[should_panic(expected = "its rows are kept for good")] // Known issue K39.
fn a_double_spent_deposit_leaves_no_rows_behind() {
    let mut world = World::new();
    let rows = |world: &World| {
        let state = &world.state;
        [state.deposits.len(), state.plans.len(), state.lots.len(), state.graphs.len()]
    };
    let before = rows(&world);
    world.open().unwrap();
    let [deposit] = world.deposit([coins(2)]);
    world.sign_plan(world.plan_of(deposit));
    let payment = world.keelchain.chain().transaction(&deposit.outpoint.txid).unwrap();
    let outpoint = payment.transaction.body.input[0].previous_output;
    let wallet = KeyOutput::wallet(world.terms().refund_key);
    let (funding, outputs) =
        (vec![Coin { outpoint, value: coins(3) }], vec![wallet.holding(coins(2))]);
    let back = Payment { funding, outputs, fee_rate: RATE }.draft(&wallet).unwrap();
    let back = back.sign(&world.cast.user).unwrap().finish().unwrap();
    let txid = back.compute_txid();
    world.reorg(Reorg { depth: 1, conflicts: vec![back], ..Reorg::default() });
    world.mine(2 * WEEK_BLOCKS);
    assert!(world.keelchain.chain().transaction(&txid).is_some());
    assert_eq!(rows(&world), before, "its rows are kept for good");
}

/// Keelchain's miner pays no address, so the output is added to the view's copy of its block.
#[test]
fn a_coinbase_that_pays_a_deposit_address_joins_no_pool() {
    let mut world = World::new();
    world.open().unwrap();
    let output = DepositOutput::new(&world.cast.context, &world.terms()).holding(coins(1));
    let outpoint = world.keelchain.faucet(std::slice::from_ref(&output)).unwrap()[0];
    let mined = world.keelchain.mine(world.time_ms);
    let mut block: Block = consensus::deserialize(&mined.encode()).unwrap();
    assert!(block.txdata[0].is_coinbase());
    block.txdata[0].output.push(output);
    world.view.connect(&block);
    world.learn();

    assert_eq!(world.state.deposits.len(), 1);
    let deposit = Coin { outpoint, value: coins(1) };
    world.sweep(deposit);
    world.mine(6);
    assert!(crate::bridge::deposits::minted(&world, deposit) > Amount::ZERO);
}

#[test]
fn a_coinbase_is_a_deposit_once_it_is_mature_whenever_its_address_was_opened() {
    for blocks_before_opening in [0, 50, 120] {
        let mut cast = Cast::new(4, 4, 0).unwrap();
        let params = params::Params { refund_blocks: 288, ..cast.context.params().clone() };
        cast.context = tx_graph::Context::new(cast.context.roster().clone(), params).unwrap();
        let mut world = World::of(cast, |_| {});
        let output = DepositOutput::new(&world.cast.context, &world.terms()).holding(coins(1));
        let key = quay_state::OutputKey::of(&output.script_pubkey).unwrap();
        let mined = world.keelchain.mine(world.time_ms);
        let mut block: Block = consensus::deserialize(&mined.encode()).unwrap();
        block.txdata[0].output.insert(0, output);
        let outpoint = bitcoin::OutPoint::new(block.txdata[0].compute_txid(), 0);
        world.view.connect(&block);
        world.learn();
        let (height, deposit) = (world.state.tip(), Coin { outpoint, value: coins(1) });
        for blocks in 0..=120 {
            if blocks == blocks_before_opening {
                world.open().unwrap();
                world.learn();
            }
            let is_due = blocks >= blocks_before_opening.max(100);
            assert_eq!(world.state.deposits.contains(&outpoint), is_due, "after {blocks} blocks");
            world.mine(1);
        }
        assert_eq!((world.row(deposit).mined, world.row(deposit).plans.len()), (Some(height), 1));
        assert!(world.view.pays(key, deposit), "signers would refuse it");
    }
}

/// A Refund needs nobody else, so Quay can't stop this. Wallets give out no new address with such a key.
#[test]
fn an_address_keeps_its_refund_key_when_its_owner_is_replaced() {
    let mut world = World::new();
    world.open().unwrap();
    let policy = quay_state::Policy::of_one_key(By::Stranger.key().id());
    let fee = quay_state::policy_fee(world.state.rules().fee, &policy);
    let rotation = quay_state::Action::SetPolicy(policy.into());
    assert!(world.request(By::User, fee, rotation).is_accepted());
    let [deposit] = world.deposit([coins(1)]);
    world.mine(48);
    crate::bridge::deposits::refund(&mut world, deposit);
    world.mine(1);
    assert!(world.view.spender(&deposit.outpoint).is_some());
}
