//! Which transactions on Keelchain show that a state is not Quay's last.

use bitcoin::opcodes::all::{OP_PUSHBYTES_34, OP_RESERVED};
use bitcoin::{Sequence, Transaction, Witness};
use quay_state::State;
use quay_state::bridge::{Approval, BridgeAction, LotId, Member, Traces};
use testkit::Cast;
use testkit::world::{By, RATE, World, coins};
use tx_graph::{Coin, OperatorId, Refund, Release, RosterId, Sweep, output::DepositOutput};

fn shows_more(state: &State, transactions: &[&Transaction]) -> bool {
    let mut traces = Traces::beyond(state);
    transactions.iter().any(|it| traces.read(it) || traces.sealed_coin(it).is_some())
}

fn spender(world: &World, outpoint: bitcoin::OutPoint) -> Transaction {
    world.keelchain.chain().spender(&outpoint).unwrap().transaction.body.clone()
}

#[test]
fn a_sweep_shows_the_block_that_planned_it_and_a_refund_shows_none() {
    let mut world = World::new();
    world.open().unwrap();
    let opened = world.state.clone();
    let [deposit] = world.deposit([coins(3)]);
    let paid = world.keelchain.chain().transaction(&deposit.outpoint.txid).unwrap();
    let paid = paid.transaction.body.clone();
    let sweep = world.sign_plan(world.plan_of(deposit));
    assert!(shows_more(&opened, &[&paid, &sweep]));
    assert!(!shows_more(&world.state, &[&paid, &sweep]));

    let refund =
        Refund { deposit, terms: world.terms(), destination: world.user_script(), fee_rate: RATE };
    let refund = refund.draft(&world.cast.context).unwrap().sign(&world.cast.user).unwrap();
    assert!(!shows_more(&opened, &[&paid, &refund.finish().unwrap()]));
}

#[test]
fn a_payout_a_release_and_a_take_each_show_their_approval_and_a_false_claim_shows_none() {
    let mut world = World::new();
    let founded = world.state.clone();
    let receipt = world.earn(1, coins(12));
    let payout = world.keelchain.chain().transaction(&receipt.outpoint.txid).unwrap();
    assert!(shows_more(&founded, &[&payout.transaction.body]));

    let (earned, lot) = (world.state.clone(), world.state.lots.get(&LotId(0)).unwrap().clone());
    let (graph, claim) = world.claim(1, LotId(0));
    let release = world.release(1, LotId(0), &[receipt]).unwrap();
    let approved = world.state.clone();
    assert!(!shows_more(&earned, &[&claim]));
    assert!(shows_more(&earned, &[&claim, &release]));

    world.keelchain.submit_package(vec![claim.clone(), release.clone()]).unwrap();
    world.mine_with_sequencers(36);
    let released = world.state.clone();
    world.take(LotId(0), &graph);
    world.mine(1);
    let take = spender(&world, lot.output.outpoint);
    assert!(shows_more(&earned, &[&take]));
    assert!(!shows_more(&approved, &[&claim, &release]));
    assert!(shows_more(&approved, &[&take]), "its seal needs the block that buried the Release");
    assert!(!shows_more(&released, &[&take]));
}

#[test]
fn a_dearer_release_shows_its_own_approval() {
    let (mut world, lot) = (World::new(), LotId(0));
    let receipt = world.earn(1, coins(12));
    let (graph, _) = world.claim(1, lot);
    world.release(1, lot, &[receipt]).unwrap();
    let (first, funding) = (world.state.clone(), vec![world.operator_coin(1)]);
    let release =
        Release { receipts: vec![receipt], funding, fee_rate: RATE.checked_mul(3).unwrap() };
    let txid = release.draft(&world.cast.context, &graph).unwrap().txid();
    world.ask(By::Operator(1), BridgeAction::Release { lot, release }).unwrap();
    let dearer = world.sealed(Approval::Release { lot, txid }).remove(0);
    let dearer = world.signed(dearer, 1).finish().unwrap();
    assert!(shows_more(&first, &[&dearer]) && !shows_more(&world.state, &[&dearer]));
}

#[test]
fn quays_own_claim_shows_the_block_that_began_its_escape() {
    let world = World::new();
    let graph = world.state.escape_graph(world.state.lots.get(&LotId(0)).unwrap()).unwrap();
    assert!(shows_more(&world.state, &[graph.claim().unsigned()]));
}

#[test]
fn the_mempool_is_searched_for_quays_own_claim() {
    let world = World::new();
    let graph = world.state.escape_graph(world.state.lots.get(&LotId(0)).unwrap()).unwrap();
    let stake = graph.claim().unsigned().input[0].previous_output;
    assert!(Traces::beyond(&world.state).escape_stakes().contains(&stake));
}

fn with_frost() -> World {
    World::of(Cast::new(4, 4, 0).unwrap().with_frost().unwrap(), |_| {})
}

fn suspend_an_operator(world: &mut World) {
    for seat in 0..2 {
        let members = vec![Member::Operator(OperatorId(3))];
        world.ask(By::Sequencer(seat), BridgeAction::Accuse { members }).unwrap();
    }
}

/// Pays the user's address of the founders' roster. Gives that payment and its signed Sweep.
fn swept(world: &mut World) -> (Coin, [Transaction; 2]) {
    let (roster, refund_key) = (RosterId(0), world.terms().refund_key);
    let opening = BridgeAction::OpenAddress { roster, refund_key, fast: false };
    let _open_already = world.ask(By::User, opening);
    let address = DepositOutput::new(world.state.founding_context(), &world.terms());
    let deposit = world.fund(address.script_pubkey().into(), coins(7));
    let paid = world.keelchain.chain().transaction(&deposit.outpoint.txid).unwrap();
    let paid = paid.transaction.body.clone();
    (deposit, [paid, world.sign_plan(world.plan_of(deposit))])
}

fn is_rescue(sweep: &Transaction) -> bool {
    sweep.input[0].witness.taproot_leaf_script().is_some()
}

#[test]
fn a_sweep_of_an_older_address_shows_its_block_whoever_has_joined_since() {
    let changes: [fn(&mut World); 2] = [|it| it.replace(3).unwrap(), |it| _ = it.join()];
    for change in changes {
        let mut world = World::new();
        world.open().unwrap();
        change(&mut world);
        let old = world.state.clone();
        let (_, [paid, sweep]) = swept(&mut world);
        assert!(!is_rescue(&sweep));
        assert!(shows_more(&old, &[&paid, &sweep]));
        assert!(!shows_more(&world.state, &[&paid, &sweep]));
    }
}

#[test]
fn a_rescue_shows_its_block_though_the_state_lacks_its_address() {
    for mut world in [World::new(), with_frost()] {
        suspend_an_operator(&mut world);
        let old = world.state.clone();
        let (_, [_, sweep]) = swept(&mut world);
        assert!(is_rescue(&sweep));
        assert!(shows_more(&old, &[&sweep]));
        assert!(!shows_more(&world.state, &[&sweep]));
    }
}

#[test]
fn a_sweep_shows_the_block_that_stored_its_graphs() {
    let mut world = World::new();
    world.open().unwrap();
    let [deposit] = world.deposit([coins(3)]);
    let planned = world.state.clone();
    assert!(shows_more(&planned, &[&world.sign_plan(world.plan_of(deposit))]));
}

#[test]
fn what_is_sealed_for_a_later_lot_shows_its_block_though_its_sweep_shows_none() {
    let mut world = World::new();
    let receipt = world.earn(1, coins(12));
    let (old, lot) = (world.state.clone(), LotId(world.state.next_numbers().lots));
    let (_, [_, sweep]) = swept(&mut world);
    world.send(&sweep);
    world.mine(6);
    let mut other = world.clone();
    other.leave_out(1, lot);
    assert!(shows_more(&old, &[&sweep, &other.redeem(1, lot, &[receipt]).unwrap()]));
    let (_, claim) = world.claim(1, lot);
    let release = world.release(1, lot, &[receipt]).unwrap();
    assert!(!shows_more(&old, &[&claim]));
    assert!(shows_more(&old, &[&claim, &release]));
}

#[test]
#[should_panic(expected = "it passes for a stranger's")] // Known issue N422.
fn a_sweep_by_the_key_path_of_an_address_that_the_state_lacks_shows_its_block() {
    let mut world = World::new();
    let old = world.state.clone();
    let (_, [paid, sweep]) = swept(&mut world);
    assert!(shows_more(&old, &[&paid, &sweep]), "it passes for a stranger's");
}

#[test]
#[should_panic(expected = "the state has her terms and that roster")] // Known issue TY4.
fn a_sweep_of_known_terms_under_a_newer_roster_shows_its_block() {
    let mut world = World::new();
    world.open().unwrap();
    world.replace(3).unwrap();
    let (old, roster) = (world.state.clone(), world.state.roster_id());
    let refund_key = world.terms().refund_key;
    world.ask(By::User, BridgeAction::OpenAddress { roster, refund_key, fast: false }).unwrap();
    let address = DepositOutput::new(world.state.context(roster).unwrap(), &world.terms());
    let deposit = world.fund(address.script_pubkey().into(), coins(7));
    let paid = world.keelchain.chain().transaction(&deposit.outpoint.txid).unwrap();
    let paid = paid.transaction.body.clone();
    let sweep = world.sign_plan(world.plan_of(deposit));
    assert!(shows_more(&old, &[&paid, &sweep]), "the state has her terms and that roster");
}

#[test]
fn a_leaf_that_names_the_seal_but_can_do_without_it_shows_nothing() {
    let mut world = with_frost();
    suspend_an_operator(&mut world);
    let old = world.state.clone();
    let (_, [_, sweep]) = swept(&mut world);
    let forged = |change: fn(&mut Vec<u8>, &mut Vec<u8>)| {
        let (mut forged, mut items) = (sweep.clone(), sweep.input[0].witness.to_vec());
        let [.., script, control] = &mut items[..] else { panic!("a rescue takes a leaf") };
        change(script, control);
        forged.input[0].witness = Witness::from_slice(&items);
        shows_more(&old, &[&forged])
    };
    assert!(forged(|_, _| {}));
    assert!(!forged(|script, _| script.insert(0, OP_RESERVED.to_u8())), "that is an OP_SUCCESS");
    assert!(!forged(|script, _| script.insert(34, OP_PUSHBYTES_34.to_u8())), "the check is data");
    assert!(!forged(|_, control| control[0] += 2), "a later version of leaf needs nothing");
}

#[test]
fn keys_that_may_all_be_cheats_show_nothing() {
    let mut world = World::new();
    suspend_an_operator(&mut world);
    let mut old = world.clone();
    let (_, [_, rescue]) = swept(&mut world);
    old.replace(3).unwrap();
    assert!(shows_more(&old.state, &[&rescue]));
    // Two former sequencers and one cheat of four are a quorum.
    let mut roster = old.state.latest_roster_version().roster().clone();
    roster.sequencers[2] = testkit::world::seal_keypair(2).x_only_public_key().0;
    let change = quay_state::bridge::Change::Committee(roster.sequencers);
    let (next, id) = (old.state.latest_roster_version().amend(change), old.state.rosters.len());
    quay_state::Forge::insert(&mut old.state.rosters, RosterId(id as u32), next.unwrap().into());
    assert!(!shows_more(&old.state, &[&rescue]));
}

#[test]
fn a_sweep_that_the_state_has_forgotten_shows_nothing_whatever_its_deposit_names() {
    let mut world = World::new();
    suspend_an_operator(&mut world);
    let (_, [mut paid, mut sweep]) = swept(&mut world);
    paid.version = sweep.version;
    paid.input[0].sequence = Sequence(sweep.input[0].sequence.0 + 100);
    assert!(Sweep::plan_of(&paid).unwrap() > world.state.next_numbers().plans);
    sweep.input[0].previous_output.txid = paid.compute_txid();
    let mut traces = Traces::beyond(&world.state);
    traces.note(&paid);
    assert!(!traces.knows(sweep.compute_txid()));
    assert_eq!(traces.sealed_coin(&sweep), None);
}
