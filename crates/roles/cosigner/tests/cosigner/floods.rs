//! A coordinator that makes all the calls that it has room for.

use std::time::{Duration, Instant};

use bitcoin::{OutPoint, TxOut};
use cosigner::{Answer, Call};
use testkit::world::{World, coins};
use tx_graph::Coin;

use crate::cosigner::table::{Table, feed_of, operator};

/// A signer's threads serve the oldest plan first, so whatever its coordinator can make them do
/// again and again, they do in place of every later plan. A second of that has the signer accused.
#[test]
fn a_coordinator_cant_have_a_rescue_signed_again_and_again() {
    let mut world = World::new();
    world.open().unwrap();
    world.list(0, &[operator(0)]);
    let address = tx_graph::output::DepositOutput::new(&world.cast.context, &world.terms());
    let outputs: Vec<TxOut> = vec![address.holding(coins(1) / 100); 500];
    let outpoint: OutPoint = world.keelchain.faucet(&outputs).unwrap()[0];
    world.mine(1);
    let mut table = Table::at(world, Coin { outpoint, value: outputs[0].value });
    table.store_graph(|_| {});

    let (call, feed) = (Call::Rescue { plan: table.id }, feed_of(&table.world));
    let timed = |_| {
        let began = Instant::now();
        let answer = table.ask_with(&feed, table.coordinator, operator(1), &call);
        assert!(matches!(answer, Ok(Answer::Rescue(it)) if it.len() > 300));
        began.elapsed()
    };
    let first = timed(0);
    let again: Duration = (0..20).map(timed).min().unwrap();
    assert!(again * 200 < first, "{again:?} for each repeat of a call that took {first:?}");
}
