//! What can be made to stay for good, and at whose cost.

use bitcoin::Amount;
use quay_state::{AccountKey, Action, NetworkId, Nonce, bridge::BridgeAction, codec};
use testkit::world::{By, Size, World, coins};
use tx_graph::Claimant;

use super::{
    stage::{cast, cast_of, small_crew},
    stranger::*,
};

const NETWORK: NetworkId = NetworkId([0; 32]);

/// The fee goes to the proposer, and an account that is emptied again keeps its row.
#[test]
fn a_leader_cant_add_accounts_for_nothing() {
    let mut world = World::of(cast(0), |_| {});
    let (leader, fee, stake) = (By::Sequencer(0).key(), world.state.rules().fee, coins(1) / 100);
    let transfer = |to: &AccountKey, amount| Action::transfer(to.id(), amount);
    world.request(By::User, fee, transfer(&leader, stake));
    let (balance, rows) = (world.balance(By::Sequencer(0)), world.state.accounts.len());
    let mut requests = Vec::new();
    for nth in 0..20_000u64 {
        let mut seed = [7; 32];
        seed[..8].copy_from_slice(&nth.to_le_bytes());
        let puppet = AccountKey::from_seed(seed);
        requests.push(leader.sign(NETWORK, Nonce(nth), fee, transfer(&puppet, fee)));
        requests.push(puppet.sign(NETWORK, Nonce(0), fee, transfer(&leader, Amount::ZERO)));
    }
    land(&mut world, requests);
    let (added, cost) =
        (world.state.accounts.len() - rows, balance - world.balance(By::Sequencer(0)));
    println!("{added} rows that are never removed cost the leader {cost}");
    assert!(cost > Amount::ZERO);
}

/// `journal/replay-protection.md` prices an account's 2,048 runs at 2,048 fees.
#[test]
fn a_stranger_cant_fill_an_accounts_nonces_for_nothing() {
    let mut world = World::of(cast(0), |_| {});
    let (stranger, fee) = (By::Stranger.key(), world.state.rules().fee);
    world.request(By::User, fee, Action::transfer(stranger.id(), units(1)));
    let open = |nth: u64| {
        let refund_key = testkit::keypair(&nth.to_string()).x_only_public_key().0;
        let action =
            BridgeAction::OpenAddress { roster: Default::default(), refund_key, fast: false };
        stranger.sign(NETWORK, Nonce(nth << 52), Amount::ZERO, action.into())
    };
    land(&mut world, (0..2_048).map(open).collect());
    let row = world.state.accounts.get(&stranger.id()).unwrap();
    let bytes = codec::encode(row).len();
    println!("one fee and one unit bought a row of {bytes} bytes, and 32 KiB of memory");
    assert!(bytes < 1_000);
}

/// Ten minutes hold thousands of Quay blocks, and two seconds about twenty.
#[test]
fn deposits_of_one_keelchain_block_share_a_lot_however_their_addresses_are_opened() {
    let size = Size { lots: vec![coins(500); 2], lanes: 3, stake_outputs: 1_024 };
    let mut world = World::sized(cast_of(40, 0), |_| {}, &size);
    let keys = pay_unopened(&mut world, "tiny", 1_000);
    open_one_by_one(&mut world, &keys);
    world.mine(6);
    let state = &world.state;
    let tiny: Vec<_> = state.lots.iter().skip(2).collect();
    let stake_outputs = tiny.iter().flat_map(|(_, lot)| lot.stake_outputs.values());
    let tied: Amount =
        stake_outputs.map(|it| state.stake_trees.get(&it.tree).unwrap().stake_size).sum();
    let bytes = |(id, lot)| codec::encode(&(lot, state.graphs.get(id))).len();
    let bytes: usize = tiny.iter().copied().map(bytes).sum();
    let cost = state.settings().deposit_min * 1_000 - world.balance(By::Stranger);
    println!(
        "{} lots, {bytes} bytes of rows and {tied} of stake outputs, for {cost} in fees",
        tiny.len()
    );
    assert!(tiny.len() < 10);
}

/// Every operator and sequencer is honest, and signs every migration that Quay orders.
#[test]
fn tiny_lots_dont_end_all_rolls() {
    let mut crew = small_crew();
    let mut made = 0;
    for round in 0..40 {
        let stake_outputs = crew.world.state.fresh_quay_stake_outputs(1_000) as usize;
        let keys = pay_unopened(&mut crew.world, &format!("round {round}"), stake_outputs);
        open_one_by_one(&mut crew.world, &keys);
        made += stake_outputs;
        crew.run(1);
        crew.world.sign_all();
    }
    println!("the stranger made {made} lots, and now stops");

    crew.world.leave(3).unwrap();
    let before = crew.world.state.exit_blockers_of(tx_graph::OperatorId(3)).lots;
    for _ in 0..200 {
        crew.run(1);
        crew.world.sign_all();
    }
    let after = crew.world.state.exit_blockers_of(tx_graph::OperatorId(3)).lots;
    println!("an exiting operator was tied by {before} lots, and 200 blocks later by {after}");
    let (roster, refund_key) = (crew.world.state.roster_id(), crew.world.terms().refund_key);
    crew.world
        .ask(By::User, BridgeAction::OpenAddress { roster, refund_key, fast: false })
        .unwrap();
    let context = crew.world.state.latest_context().clone();
    let address = tx_graph::output::DepositOutput::new(&context, &crew.world.terms());
    let deposit = crew.world.fund(address.script_pubkey().into(), coins(400));
    let lot = crew.world.state.plans.get(&crew.world.plan_of(deposit)).unwrap().lots[0];
    let has_escape =
        crew.world.state.lots.get(&lot).unwrap().stake_outputs.contains_key(&Claimant::Quay);
    println!("an honest deposit of 400 coins has an Escape: {has_escape}");
    assert!(after == 0 && has_escape);
}

/// The control for the test above.
#[test]
fn without_tiny_lots_a_leaver_is_rolled_out() {
    let mut crew = small_crew();
    crew.world.leave(3).unwrap();
    for _ in 0..200 {
        crew.run(1);
        crew.world.sign_all();
    }
    assert_eq!(crew.world.state.exit_blockers_of(tx_graph::OperatorId(3)).lots, 0);
}

/// Nobody gathers these lots of two coins, and each is worth an Escape.
#[test]
fn nor_do_lots_that_nobody_gathers_use_up_quays_seeds() {
    let mut crew = small_crew();
    crew.keep_only(|_| false);
    for round in 0..12 {
        let keys = pay_each_unopened(&mut crew.world, &format!("round {round}"), 4, coins(2));
        open_one_by_one(&mut crew.world, &keys);
    }
    crew.world.mine(6);
    assert_eq!(
        crew.world.state.fresh_quay_stake_outputs(1_000),
        quay_state::bridge::QUAY_STAKE_OUTPUTS_RESERVED
    );
    assert!(crew.world.state.migrations_due(false) == 0);
    crew.world.leave(3).unwrap();
    assert!(crew.world.state.migrations_due(false) > 0);
}
