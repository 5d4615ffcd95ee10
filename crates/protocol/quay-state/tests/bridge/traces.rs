//! Which transactions on Keelchain show that a state is not Quay's last.

use bitcoin::Transaction;
use quay_state::State;
use quay_state::bridge::{Approval, BridgeAction, LotId, Member, Trace, Traces};
use testkit::Cast;
use testkit::world::{By, RATE, World, coins};
use tx_graph::{Coin, OperatorId, Refund, Release, RosterId, output::DepositOutput};

/// What a sequencer with `state` finds among `transactions`. Like the sequencer, it reads only those that
/// spend an output which the state names, and their parents.
fn trace_among(state: &State, transactions: &[&Transaction]) -> Option<Trace> {
    let mut traces = Traces::beyond(state);
    transactions.iter().for_each(|transaction| traces.note_claim(transaction));
    let outputs = traces.outputs();
    let spenders = transactions.iter().filter(|transaction| {
        transaction.input.iter().any(|input| outputs.contains(&input.previous_output))
    });
    spenders.filter_map(|spender| traces.read(spender)).max_by_key(|trace| *trace == Trace::Spend)
}

fn shows_more(state: &State, transactions: &[&Transaction]) -> bool {
    trace_among(state, transactions).is_some()
}

/// What a sequencer with `state` finds in the world's Keelchain and its mempool.
pub fn trace_on(world: &World, state: &State) -> Option<Trace> {
    let (chain, mempool) = (world.keelchain.chain(), world.keelchain.mempool());
    let mined = (0..).map_while(|height| chain.at(height)).flat_map(|block| &block.transactions);
    let all = mined.chain(mempool.entries().map(|entry| &entry.transaction));
    trace_among(state, &Vec::from_iter(all.map(|transaction| &transaction.body)))
}

fn spender(world: &World, outpoint: bitcoin::OutPoint) -> Transaction {
    world.keelchain.chain().spender(&outpoint).unwrap().transaction.body.clone()
}

#[test]
fn a_sweep_of_a_listed_deposit_shows_the_block_that_stored_its_graphs_and_a_refund_shows_none() {
    let mut world = World::new();
    world.open().unwrap();
    let [deposit] = world.deposit([coins(3)]);
    let listed = world.state.clone();
    let paid = world.keelchain.chain().transaction(&deposit.outpoint.txid).unwrap();
    let paid = paid.transaction.body.clone();
    let sweep = world.sign_plan(world.plan_of(deposit));
    assert!(shows_more(&listed, &[&paid, &sweep]));
    assert!(!shows_more(&world.state, &[&paid, &sweep]));

    let refund =
        Refund { deposit, terms: world.terms(), destination: world.user_script(), fee_rate: RATE };
    let refund = refund.draft(&world.cast.context).unwrap().sign(&world.cast.user).unwrap();
    assert!(!shows_more(&listed, &[&paid, &refund.finish().unwrap()]));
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

fn committed() -> World {
    World::committed(Cast::new(4, 4, 0).unwrap())
}

fn with_frost() -> World {
    World::of(Cast::new(4, 4, 0).unwrap().with_frost().unwrap(), |_| {})
}

fn suspend_an_operator(world: &mut World) {
    for seat in 0..2 {
        world.list(seat, &[Member::Operator(OperatorId(3))]);
    }
}

/// Pays the user's address of `roster`, and sends its Sweep. Gives the state that first listed the deposit.
fn sweep_an_address_of(world: &mut World, roster: RosterId) -> (State, Coin, Transaction) {
    let opening =
        BridgeAction::OpenAddress { roster, refund_key: world.terms().refund_key, fast: false };
    let _open_already = world.ask(By::User, opening);
    let address = DepositOutput::new(world.state.context(roster).unwrap(), &world.terms());
    let deposit = world.fund(address.script_pubkey().into(), coins(7));
    let (listed, sweep) = (world.state.clone(), world.sign_plan(world.plan_of(deposit)));
    world.send(&sweep);
    (listed, deposit, sweep)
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
        let (listed, _, sweep) = sweep_an_address_of(&mut world, RosterId(0));
        assert!(!is_rescue(&sweep));
        assert_eq!(trace_on(&world, &listed), Some(Trace::Spend));
        assert_eq!(trace_on(&world, &world.state), None);
    }
}

#[test]
fn a_rescue_of_a_listed_deposit_shows_its_block() {
    for mut world in [World::new(), with_frost()] {
        suspend_an_operator(&mut world);
        let (listed, _, sweep) = sweep_an_address_of(&mut world, RosterId(0));
        assert!(is_rescue(&sweep));
        assert_eq!(trace_on(&world, &listed), Some(Trace::Spend));
        assert_eq!(trace_on(&world, &world.state), None);
    }
}

#[test]
fn a_sweep_of_an_address_that_the_state_lacks_is_shown_by_its_commitment() {
    for is_rescued in [false, true] {
        let mut world = committed();
        if is_rescued {
            suspend_an_operator(&mut world);
        }
        let old = world.state.clone();
        let (_, _, sweep) = sweep_an_address_of(&mut world, RosterId(0));
        assert_eq!(is_rescue(&sweep), is_rescued);
        assert_eq!(trace_on(&world, &old), None, "a Sweep without its commitment shows nothing");
        world.commit();
        assert!(matches!(trace_on(&world, &old), Some(Trace::Commitment(_))));
    }
}

#[test]
fn a_sweep_of_known_terms_under_a_newer_roster_shows_its_block() {
    let mut world = committed();
    world.open().unwrap();
    world.replace(3).unwrap();
    world.mine_committing(8);
    let (old, roster) = (world.state.clone(), world.state.roster_id());
    assert_eq!(trace_on(&world, &old), None);
    sweep_an_address_of(&mut world, roster);
    world.commit();
    assert!(trace_on(&world, &old).is_some(), "the state has her terms and that roster");
}

/// No state lacks the deposit and also passes the comparison, whenever its image was taken.
#[test]
fn every_state_either_holds_back_or_mints_a_deposit_that_was_committed_to() {
    let mut world = committed();
    let mut images = vec![world.clone()];
    world.open().unwrap();
    world.commit();
    images.push(world.clone());
    let [deposit] = world.deposit([coins(3)]);
    images.push(world.clone());
    world.commit();
    world.sweep(deposit);
    images.push(world.clone());
    let holds_back = |image: &World| trace_on(&world, &image.state).is_some();
    assert_eq!(Vec::from_iter(images.iter().map(holds_back)), [true, true, true, false]);
    let before = world.balance(By::User);
    world.mine(6);
    assert!(world.balance(By::User) > before + coins(2));
}

#[test]
fn a_sweep_that_is_mined_without_its_commitment_shows_nothing_until_that_is_sent() {
    let mut world = committed();
    let old = world.state.clone();
    let (_, deposit, _) = sweep_an_address_of(&mut world, RosterId(0));
    world.mine(1);
    assert!(world.state.spender(&deposit.outpoint).is_some());
    assert_eq!(trace_on(&world, &old), None);
    world.commit();
    assert!(trace_on(&world, &old).is_some());
}

#[test]
fn keys_that_may_all_be_cheats_show_nothing() {
    let mut world = World::new();
    suspend_an_operator(&mut world);
    let (listed, _, rescue) = sweep_an_address_of(&mut world, RosterId(0));
    world.state = listed;
    world.replace(3).unwrap();
    assert!(shows_more(&world.state, &[&rescue]));
    // Two former sequencers and one cheat of four are a quorum.
    let old = &mut world.state;
    let mut roster = old.latest_roster_version().roster().clone();
    roster.sequencers[2] = testkit::world::seal_keypair(2).x_only_public_key().0;
    let change = quay_state::bridge::Change::Committee(roster.sequencers);
    let (next, id) = (old.latest_roster_version().amend(change), old.rosters.len());
    quay_state::Forge::insert(&mut old.rosters, RosterId(id as u32), next.unwrap().into());
    assert!(!shows_more(old, &[&rescue]));
}
