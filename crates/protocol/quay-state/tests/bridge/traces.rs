//! Which transactions on Keelchain show that a state is not Quay's last.

use bitcoin::Transaction;
use quay_state::State;
use quay_state::bridge::{Approval, BridgeAction, LotId, Traces};
use testkit::world::{By, RATE, World, coins};
use tx_graph::{Refund, Release};

fn shows_more(state: &State, transactions: &[&Transaction]) -> bool {
    let mut traces = Traces::beyond(state);
    transactions.iter().any(|it| traces.read(it))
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
    let refund = refund.draft(&world.cast.context).unwrap();
    assert!(!shows_more(&opened, &[&paid, refund.unsigned()]));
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
