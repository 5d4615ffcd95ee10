//! Scenes that several tests begin with.

use bitcoin::Transaction;
use quay_state::bridge::{BridgeAction, LotId, ReclaimForm, Settings, WithdrawalId};
use testkit::world::{By, RATE, World, coins};
use tx_graph::{ClaimGraph, Coin, Refund};

use crate::story::Story;

/// It holds 10 coins.
pub const SMALL_LOT: LotId = LotId(0);
/// It holds 100 coins, which is more than a forfeited bond makes up for.
pub const LARGE_LOT: LotId = LotId(2);

pub fn recorded(adjust: impl FnOnce(&mut Settings)) -> World {
    record(World::with(adjust))
}

fn record(mut world: World) -> World {
    world.played = Some(Vec::new());
    world.open().unwrap();
    world
}

pub fn begin() -> World {
    recorded(|_| {})
}

/// Thieves seal their own Takes, so a false claim can rob the vault.
pub fn begin_forging_take_seals() -> World {
    record(World::forging_take_seals())
}

/// A deposit is minted, and a withdrawal is paid by operator 0.
pub fn both_ways() -> Story {
    let mut world = begin();
    let [deposit] = world.deposit([coins(2)]);
    world.sweep(deposit);
    world.mine(6);
    world.earn(0, coins(12));
    world.mine(8);
    Story::of(&world).with_deposit(&world, deposit)
}

pub fn refund_of(world: &World, deposit: Coin) -> Transaction {
    let (terms, destination) = (world.terms(), world.user_script());
    let draft = Refund { deposit, terms, destination, fee_rate: RATE }.draft(&world.cast.context);
    draft.unwrap().sign(&world.cast.user).unwrap().finish().unwrap()
}

/// Operator 0 has coins throughout, and pays this many blocks after the request.
pub fn paid_after(blocks: u16) -> Story {
    let mut world = begin();
    let funding = world.operator_coin(0);
    let id = world.withdraw(coins(5));
    world.mine(blocks - 1);
    let payout = world.payout(0, world.batch_of(id), funding).unwrap();
    world.send(&payout);
    world.mine(7);
    Story::of(&world)
}

pub fn time_out(world: &mut World, form: ReclaimForm) -> WithdrawalId {
    let withdrawal = world.withdraw(coins(5));
    world.mine(18);
    world.ask(By::User, BridgeAction::Reclaim { withdrawal, form }).unwrap();
    withdrawal
}

/// Operator 2 gets a Claim mined for which it paid nothing.
pub fn claim_falsely(world: &mut World, lot: LotId) -> ClaimGraph {
    let (graph, claim) = world.claim(2, lot);
    world.mine_alone(&claim);
    graph
}

pub fn challenge(world: &mut World, lot: LotId, graph: &ClaimGraph) {
    let signatures = world.state.graphs.get(&lot).unwrap().claims[&graph.operator()];
    world.send(&graph.challenge(&signatures).unwrap());
}
