//! Only the operators at the head of a batch's line watch its Payout closely.

use crew::Crew;
use testkit::world::coins;

use super::payouts::open;

#[test]
fn few_operators_watch_a_waiting_payout_and_its_eviction_is_still_mended_at_once() {
    let mut crew = Crew::new(40, 0, vec![coins(500); 4], coins(5_000));
    crew.batch(coins(1));
    // The batch misses a block, which opens it to everybody.
    crew.world.mine(1);
    crew.ticks(4);
    let (batch, baton) = open(&crew)[0];
    assert!(crew.waiting_spender(baton.outpoint).is_some());

    let before = crew.looks;
    crew.ticks(10);
    let looks = crew.looks - before;
    assert!(looks <= 60, "{looks} looks, of the 400 that there was time for");

    let payers = Vec::from_iter(crew.world.state.attempts_at(batch).map(|it| it.1.payer.clone()));
    crew.keep_only(|id| payers.iter().all(|it| it.offer_by(tx_graph::OperatorId(id)).is_none()));
    crew.world.keelchain.clear_mempool();
    crew.ticks(10);
    assert!(crew.waiting_spender(baton.outpoint).is_some(), "nobody noticed the eviction");
}

#[test]
fn an_operator_far_back_in_line_for_an_unpaid_batch_looks_seldom_and_pays_in_its_turn() {
    for place in [15, 35] {
        let mut crew = Crew::new(40, 0, vec![coins(500); 4], coins(5_000));
        crew.keep_only(|id| id == place);
        crew.batch(coins(1));
        crew.world.mine(1);
        let (baton, before) = (open(&crew)[0].1, crew.looks);
        // Each operator ahead of it has two ticks.
        crew.ticks(2 * u32::from(place));
        assert!(crew.waiting_spender(baton.outpoint).is_none(), "it jumped the line");
        crew.ticks(1);
        assert!(crew.waiting_spender(baton.outpoint).is_some(), "it missed its turn");
        assert!(crew.looks - before <= 12, "{} looks", crew.looks - before);
    }
}
