//! Which transactions on Keelchain show that a state is not Quay's last.

use bitcoin::Transaction;
use quay_state::State;
use quay_state::bridge::{LotId, Traces};
use testkit::world::{RATE, World, coins};
use tx_graph::Refund;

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
    world.take(LotId(0), &graph);
    world.mine(1);
    let take = spender(&world, lot.output.outpoint);
    assert!(shows_more(&earned, &[&take]));
    assert!(!shows_more(&approved, &[&claim, &release, &take]));
}
