//! Rows that cheats could pile up, and Quay's own seeds.

use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut};
use keelchain::Reorg;
use quay_state::Forge;
use quay_state::bridge::{
    BridgeAction, BridgeRefusal, DepositStatus, Member, ReclaimForm, TreeId, WithdrawalStatus,
};
use testkit::world::{By, Size, World, coins, seal_keypair};
use tx_graph::{
    Claimant, Coin, EscapeKind, OperatorId, RosterId, StakeTree, output::DepositOutput,
};

#[test]
fn a_flood_of_dust_leaves_a_bounded_number_of_rows() {
    let mut world = World::new();
    world.open().unwrap();
    let [real] = world.deposit([coins(2)]);
    let dust = DepositOutput::new(&world.cast.context, &world.terms()).holding(params::DUST_VALUE);
    let mut newest = Vec::new();
    for _ in 0..6 {
        newest = world.keelchain.faucet(&vec![dust.clone(); 2_000]).unwrap();
        world.mine(1);
    }
    let state = &world.state;
    let rows = [state.deposits.len(), state.watches.len(), state.history.len()];
    assert!(rows.iter().all(|count| *count < 4_200), "{rows:?}");
    assert_eq!(state.deposits.get(&newest[0]).unwrap().status, DepositStatus::Unsweepable);
    assert_eq!(world.row(real).status, DepositStatus::Waiting);
}

#[test]
fn a_tree_of_one_seed_is_refused() {
    let mut world = World::new();
    let (owner, stake_size) = (Claimant::Operator(OperatorId(2)), world.state.stake_size());
    let tree = StakeTree { owner, root: OutPoint::null(), stake_size, count: 1 };
    let answer = world.ask(By::Operator(2), BridgeAction::AddStakeOutputs(tree));
    assert_eq!(answer, Err(BridgeRefusal::Unbuildable));
}

fn quay_stake_outputs_left(world: &World) -> u64 {
    world.state.stake_outputs_left(Claimant::Quay)
}

fn quay_root(world: &World, count: u32) -> TxOut {
    let (owner, stake_size) = (Claimant::Quay, world.state.params().quay_stake_size());
    let tree = StakeTree { owner, root: OutPoint::null(), stake_size, count };
    let script_pubkey = world.cast.context.stake_script(owner).unwrap().into();
    TxOut { value: tree.root_value(&world.cast.context).unwrap(), script_pubkey }
}

fn escape(world: &mut World, amount: Amount) {
    let withdrawal = world.withdraw(amount);
    world.mine(18);
    let form = ReclaimForm::FromVault;
    world.ask(By::User, BridgeAction::Reclaim { withdrawal, form }).unwrap();
    world.mine_with_sequencers(55);
    assert!(matches!(world.status(withdrawal), WithdrawalStatus::Paid(_)));
}

#[test]
fn anyone_can_give_quay_seeds_and_a_lot_escapes_by_one() {
    let size = Size { lots: vec![coins(50); 3], lanes: 3, stake_outputs: 3 };
    let mut world = World::sized(testkit::Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    world.open().unwrap();
    let root = quay_root(&world, 12);
    world.fund(root.script_pubkey, root.value);
    world.mine(4);
    assert_eq!(quay_stake_outputs_left(&world,), 0, "the root is only 5 deep");
    world.mine(1);
    world.reorg(Reorg { depth: 3, ..Reorg::default() });
    assert_eq!(quay_stake_outputs_left(&world,), 12);

    let [deposit]: [Coin; 1] = world.deposit([coins(400)]);
    world.sweep(deposit);
    world.mine(6);
    escape(&mut world, coins(5));
    assert_eq!(quay_stake_outputs_left(&world,), 11);
    assert!(
        world
            .state
            .escape_outputs
            .iter()
            .all(|(_, escape_output)| escape_output.value > coins(390))
    );
}

/// The last branch under a root of 28 stake outputs holds 12, and so just what a root of 12 would.
#[test]
fn a_branch_of_one_of_quays_trees_is_not_taken_for_a_new_root() {
    let size = Size { lots: vec![coins(100)], lanes: 3, stake_outputs: 28 };
    let mut world = World::sized(testkit::Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    escape(&mut world, coins(5));
    let root = quay_root(&world, 12);
    assert!(world.keelchain.chain().coins_of(&root.script_pubkey).any(|it| *it.1 == root));
    assert_eq!(quay_stake_outputs_left(&world,), 27);
}

#[test]
fn a_donation_from_before_an_upgrade_counts_until_one_pays_the_new_script() {
    let mut world = World::new();
    let (context, had) = (world.state.latest_context().clone(), quay_stake_outputs_left(&world));
    let script = context.escape_paths(EscapeKind::SealOnly).stake_output.script_pubkey();
    let (_, price) =
        StakeTree::priced(&context, Claimant::Quay, context.params().escape_stake())[0];
    world.fund(script.into(), price);
    let first_tree = TreeId(world.state.next_numbers().trees);
    world.state.stake_terms.update(&(), |terms| terms.first_tree = first_tree);
    // Each script has its own prices.
    world.fund(script.into(), world.state.donated_trees()[0].1);
    world.fund(context.stake_script(Claimant::Quay).unwrap().into(), price);
    world.mine(6);
    let stock = |it: &World| (quay_stake_outputs_left(it), it.state.fresh_quay_stake_outputs(99));
    assert_eq!(stock(&world), (had + 12, 0));
    let tree = *world.state.stake_trees.get(&first_tree).unwrap();
    let branch = tree.branches(&context, 0).unwrap().remove(0);
    world.send(&world.cast.seal(branch).unwrap().finish().unwrap());

    world.donate(12);
    world.fund(script.into(), price);
    world.mine(6);
    assert_eq!(stock(&world), (had + 24, 12));
}

/// With the veto at 2 a lot needs two claimants, and one of them may be suspended.
#[test]
fn the_suspension_of_an_operator_with_stake_outputs_holds_up_no_deposit() {
    let size = Size { lots: vec![coins(50); 3], lanes: 3, stake_outputs: 3 };
    let mut world = World::sized(testkit::Cast::new(4, 4, 2).unwrap(), |_| {}, &size);
    world.open().unwrap();
    let [deposit] = world.deposit([coins(2)]);
    // By now plans wait for nobody's stake outputs.
    world.mine(18);
    let (owner, stake_size) = (Claimant::Operator(OperatorId(2)), world.state.stake_size());
    let tree = StakeTree { owner, root: OutPoint::null(), stake_size, count: 12 };
    for accuser in 0..4 {
        world.list(accuser, &[Member::Operator(OperatorId(2))]);
    }
    world.ask(By::Operator(2), BridgeAction::AddStakeOutputs(tree)).unwrap();
    world.mine(1);
    assert!(world.row(deposit).plans.is_empty());
    let tree = StakeTree { owner: Claimant::Operator(OperatorId(1)), ..tree };
    world.ask(By::Operator(1), BridgeAction::AddStakeOutputs(tree)).unwrap();
    world.mine(1);
    assert!(world.state.is_unavailable(Member::Operator(OperatorId(2))));
    world.sweep(deposit);
}

/// How many stake outputs Quay gains from so many donations of 12 in one block, each `over` its price.
fn gained_from_donations(count: usize, over: Amount) -> usize {
    let mut world = World::new();
    let script = world.state.donation_context().stake_script(Claimant::Quay).unwrap().into();
    let gift = TxOut { value: world.state.donated_trees()[0].1 + over, script_pubkey: script };
    let had = quay_stake_outputs_left(&world);
    world.keelchain.faucet(&vec![gift; count]).unwrap();
    world.mine(8);
    (quay_stake_outputs_left(&world) - had) as usize
}

#[test]
fn every_donation_counts_however_many_share_a_block() {
    for count in [64, 150] {
        assert_eq!(gained_from_donations(count, Amount::ZERO), 12 * count);
    }
}

#[test]
fn a_donation_that_is_a_unit_over_its_price_counts() {
    let gained = gained_from_donations(1, Amount::ONE_SAT);
    assert!(gained == 12, "it gave {gained} stake outputs");
}

fn price_of(world: &World, count: u32) -> Amount {
    let tree = StakeTree { count, ..world.state.donated_trees()[0].0 };
    tree.root_value(world.state.donation_context()).unwrap()
}

/// A tree of 16 has the value of a larger tree's inner node.
#[test]
fn a_donation_of_any_value_gives_all_that_it_pays_for() {
    let world = World::new();
    for count in [13, 16, 17, 100] {
        let over = price_of(&world, count) - price_of(&world, 12);
        let gained = [over - Amount::ONE_SAT, over].map(|it| gained_from_donations(1, it) as u32);
        assert_eq!(gained, [count - 1, count]);
    }
}

#[test]
fn a_lot_escapes_by_an_overpaid_tree_whose_inner_nodes_are_no_new_donations() {
    let size = Size { lots: vec![coins(50); 3], lanes: 3, stake_outputs: 3 };
    let mut world = World::sized(testkit::Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    let script = world.state.donation_context().stake_script(Claimant::Quay).unwrap().into();
    world.fund(script, price_of(&world, 100) + Amount::from_sat(777));
    world.mine(6);
    world.open().unwrap();
    let [deposit] = world.deposit([coins(400)]);
    world.sweep(deposit);
    world.mine(6);
    let trees = world.state.stake_trees.len();
    escape(&mut world, coins(5));
    assert_eq!(quay_stake_outputs_left(&world), 99);
    assert!(world.state.escape_outputs.iter().any(|(_, it)| it.value > coins(390)));
    assert_eq!(world.state.stake_trees.len(), trees);
}

fn quays_stake_script(world: &World) -> ScriptBuf {
    world.state.donation_context().stake_script(Claimant::Quay).unwrap().into()
}

#[test]
fn a_donation_that_is_buried_after_a_sequencers_replacement_counts() {
    let mut world = World::new();
    let script = world.state.donation_context().stake_script(Claimant::Quay).unwrap().into();
    world.fund(script, price_of(&world, 12));
    world.replace(0).unwrap();
    let had = quay_stake_outputs_left(&world);
    world.mine(6);
    let gained = quay_stake_outputs_left(&world) - had;
    assert!(gained == 12, "it gave {gained} stake outputs");
}

#[test]
fn a_lot_escapes_by_a_tree_that_was_donated_to_an_earlier_committee() {
    let size = Size { lots: vec![coins(50); 3], lanes: 3, stake_outputs: 3 };
    let mut world = World::sized(testkit::Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    let (script, price) = (quays_stake_script(&world), price_of(&world, 100));
    world.replace(0).unwrap();
    world.fund(script, price + Amount::from_sat(777));
    world.mine_with_sequencers(7);
    world.open().unwrap();
    let [deposit] = world.deposit([coins(400)]);
    world.sweep(deposit);
    world.mine(6);
    let trees = world.state.stake_trees.len();
    escape(&mut world, coins(5));
    assert!(world.state.escape_outputs.iter().any(|(_, it)| it.value > coins(390)));
    assert_eq!((quay_stake_outputs_left(&world), world.state.stake_trees.len()), (99, trees));
}

#[test]
fn late_donations_count_however_many_share_a_block_and_are_a_last_resort() {
    let mut world = World::new();
    let late = TxOut { value: price_of(&world, 12), script_pubkey: quays_stake_script(&world) };
    world.replace(0).unwrap();
    let had = quay_stake_outputs_left(&world);
    world.keelchain.faucet(&vec![late; 100]).unwrap();
    world.mine(1);
    world.donate(48);
    world.mine(8);
    let stock = |it: &World| (quay_stake_outputs_left(it), it.state.fresh_quay_stake_outputs(9999));
    assert_eq!(stock(&world), (had + 1_200 + 48, 48));

    world.open().unwrap();
    let [deposit] = world.deposit([coins(400)]);
    world.sweep(deposit);
    assert_eq!(stock(&world), (had + 1_200 + 47, 47));
    assert_eq!(world.state.lots.iter().next_back().unwrap().1.stake_roster, RosterId(1));
}

#[test]
fn a_donation_counts_after_two_replacements_with_no_tree_between_them() {
    let mut world = World::new();
    let first = quays_stake_script(&world);
    world.replace(0).unwrap();
    let (second, had) = (quays_stake_script(&world), quay_stake_outputs_left(&world));
    let (key, seal) = (By::Sequencer(99).key(), seal_keypair(99));
    let candidacy = world.candidacy_with(0, (&key, &seal));
    for seat in 1..4 {
        world.endorse(By::Sequencer(seat), Some(&candidacy)).unwrap();
    }
    assert_ne!(quays_stake_script(&world), second);
    world.fund(first, price_of(&world, 12));
    world.fund(second, price_of(&world, 48));
    world.mine(6);
    assert_eq!(quay_stake_outputs_left(&world), had + 60);
}

#[test]
fn a_donation_that_is_under_the_least_price_counts() {
    for count in [1, 2, 4, 5, 11] {
        let mut world = World::new();
        let had = quay_stake_outputs_left(&world);
        world.fund(quays_stake_script(&world), price_of(&world, count));
        world.mine(6);
        assert_eq!(quay_stake_outputs_left(&world) - had, u64::from(count));
    }
}

/// Its Branch and its Escape's Claim pay the same script, each with less than a listed price.
#[test]
fn a_lot_escapes_by_a_tree_of_one_stake_output_and_that_makes_no_new_donation() {
    let size = Size { lots: vec![coins(50); 3], lanes: 3, stake_outputs: 3 };
    let mut world = World::sized(testkit::Cast::new(4, 4, 0).unwrap(), |_| {}, &size);
    world.fund(quays_stake_script(&world), price_of(&world, 2) - Amount::ONE_SAT);
    world.mine(6);
    world.open().unwrap();
    let [deposit] = world.deposit([coins(400)]);
    world.sweep(deposit);
    world.mine(6);
    let trees = world.state.stake_trees.len();
    escape(&mut world, coins(5));
    assert!(world.state.escape_outputs.iter().any(|(_, output)| output.value > coins(390)));
    assert_eq!((quay_stake_outputs_left(&world), world.state.stake_trees.len()), (0, trees));
}
