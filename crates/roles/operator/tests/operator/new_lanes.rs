//! A bridge with few lanes gets the rest from its operators, who pay for each baton once.

use bitcoin::Amount;
use crew::Crew;
use keelchain::Reorg;
use quay_state::{
    Forge,
    bridge::{BLOCK_BATCHES, LANES},
};
use testkit::world::coins;

use crate::operator::payouts::{open, rival};

const FOUNDED: usize = 12;

fn growing() -> Crew {
    let mut crew = Crew::new(4, 0, vec![coins(500); 140], coins(120_000));
    crew.world.state.fixed_lanes.remove(&());
    crew
}

/// How many batons Keelchain holds, and their value.
fn batons(crew: &Crew) -> (usize, Amount) {
    let script = crew.world.cast.context.baton().script_pubkey();
    let values = Vec::from_iter(crew.world.keelchain.chain().coins_of(script).map(|it| it.1.value));
    (values.len(), values.into_iter().sum())
}

#[test]
fn an_idle_bridge_gets_all_of_its_lanes_and_then_sends_nothing_more() {
    let mut crew = growing();
    crew.run(24);
    assert_eq!(crew.world.state.lanes.len(), LANES);
    assert_eq!(batons(&crew), (LANES, crew.world.state.settings().baton_value * LANES as u64));
    let offers = crew.offers();
    crew.run(12);
    assert_eq!((crew.offers(), crew.world.state.batches.len()), (offers, 0));
    assert!((0..4).all(|id| crew.world.credit(id) == Amount::ZERO));
    crew.assert_in_good_standing();
}

#[test]
fn one_operator_then_pays_a_blocks_worth_of_batches_within_two_blocks() {
    let mut crew = growing();
    crew.keep_only(|id| id == 0);
    crew.run(32);
    let ids = crew.world.withdraw_together(&[coins(250); BLOCK_BATCHES]);
    crew.run(8);
    assert_eq!(ids.iter().map(|id| crew.wait_blocks(*id)).max(), Some(2));
}

#[test]
fn unsent_rivals_and_reorgs_make_nobody_pay_for_a_baton_twice() {
    let mut crew = growing();
    crew.keep_only(|id| id == 0);
    for block in 0..60 {
        crew.world.mine(1);
        for (batch, _) in open(&crew) {
            rival(&mut crew, 3, batch, 10);
        }
        crew.work();
        if block % 9 == 4 {
            assert!(block > 4 || crew.world.state.lanes.len() == FOUNDED);
            crew.world.reorg(Reorg { depth: 4, ..Reorg::default() });
        }
    }
    assert_eq!((crew.world.state.lanes.len(), batons(&crew).0), (LANES, LANES));
    crew.assert_in_good_standing();
}

#[test]
fn spare_lanes_let_no_more_wait_once_operators_fall_behind() {
    let mut crew = growing();
    crew.run(32);
    let room =
        |crew: &Crew| crew.world.state.waiting().withdrawal_room(crew.world.state.settings());
    assert_eq!(room(&crew), coins(250) * 285);
    crew.keep_only(|_| false);
    crew.world.withdraw_together(&[coins(250); 3]);
    crew.run(3);
    assert_eq!(room(&crew), coins(250) * 90);
    crew.restart(0);
    crew.run(1);
    assert_eq!(room(&crew), coins(250) * 285);
}

#[test]
fn withdrawals_are_paid_in_time_while_the_lanes_are_added() {
    let mut crew = growing();
    crew.keep_only(|id| id == 0);
    let ids = crew.world.withdraw_together(&[coins(130); 3 * (FOUNDED - 1)]);
    crew.run(5);
    crew.world.reorg(Reorg { depth: 5, ..Reorg::default() });
    crew.run(30);
    assert!(ids.iter().all(|id| crew.wait_blocks(*id) <= 12));
    assert_eq!(crew.world.state.lanes.len(), LANES);
}
