//! What the wallet's payments to itself cost, and that they get mined.

use bitcoin::{Amount, OutPoint};
use crew::Crew;
use keelchain::{Reorg, Strangers};
use quay_state::bridge::BridgeAction;
use testkit::world::{By, coins};
use tx_graph::OperatorId;

/// One operator, and a payment to its wallet that is so large that it will split the coin.
fn about_to_split() -> (Crew, OutPoint) {
    let mut crew = Crew::new(4, 0, vec![coins(500); 6], coins(1));
    crew.keep_only(|id| id == 0);
    let gift = crew.world.cast.context.wallet(OperatorId(0)).unwrap().holding(coins(4_000));
    let gift = crew.world.keelchain.faucet(&[gift]).unwrap()[0];
    (crew, gift)
}

fn crowd(crew: &mut Crew, fee_times: f64) {
    crew.world.keelchain.set_strangers(Strangers::new(2.0, fee_times).unwrap());
}

fn fee_of_split(crew: &Crew, coin: OutPoint) -> Option<Amount> {
    crew.world.keelchain.chain().spender(&coin).map(|it| it.transaction.fee)
}

/// The cause of simulated seed 19241.
#[test]
fn a_split_that_has_waited_long_does_not_meet_a_new_spike() {
    let (mut crew, gift) = about_to_split();
    for _ in 0..8 {
        crew.work();
        if crew.waiting_spender(gift).is_some() {
            crew.world.keelchain.clear_mempool();
        }
        crew.world.mine(1);
    }
    crowd(&mut crew, 1_000.0);
    crew.world.mine(1);
    crew.run(1);
    crew.world.keelchain.set_strangers(Strangers::NONE);
    crew.run(6);
    let fee = fee_of_split(&crew, gift).unwrap();
    assert!(fee < coins(1) / 100, "it paid {fee}");
}

#[test]
fn a_split_meets_a_rate_that_lasts() {
    let (mut crew, gift) = about_to_split();
    crew.world.mine(1);
    crowd(&mut crew, 1_000.0);
    crew.world.mine(1);
    crew.run(7);
    assert!(fee_of_split(&crew, gift).is_some());
}

/// The Payouts' fees are too low to lift the split, and too high for a plain bump to replace.
#[test]
fn a_split_that_a_reorg_leaves_under_payouts_is_still_bumped() {
    let (mut crew, gift) = about_to_split();
    crew.run(2);
    let ids = [(); 10].map(|()| crew.world.withdraw(coins(200)));
    crew.run(1);
    crew.run(1);
    let chain = crew.world.keelchain.chain();
    let depth = chain.tip().height + 1 - chain.spender(&gift).unwrap().height;
    crowd(&mut crew, 1.4);
    crew.world.reorg(Reorg { depth, ..Reorg::default() });
    crew.run(12);
    assert!(ids.iter().all(|id| crew.wait_blocks(*id) <= 7));
}

/// The cause of simulated seed 70210.
#[test]
fn a_split_from_before_a_restart_is_replaced_when_fees_leave_it_behind() {
    let (mut crew, gift) = about_to_split();
    crew.run(1);
    crew.work();
    assert!(crew.waiting_spender(gift).is_some());
    crowd(&mut crew, 3.0);
    crew.restart(0);
    crew.world.mine(1);
    let id = crew.world.withdraw(coins(200));
    crew.run(12);
    assert!(crew.wait_blocks(id) <= 4);
}

#[test]
fn a_coin_that_the_owner_sets_aside_is_left_alone_until_the_next_block() {
    let mut crew = Crew::new(4, 0, vec![coins(500); 6], coins(1));
    crew.keep_only(|id| id == 0);
    crew.run(8);
    let gift = crew.world.cast.context.wallet(OperatorId(0)).unwrap().holding(coins(100));
    let gifts = crew.world.keelchain.faucet(&vec![gift; 8]).unwrap();
    crew.run(8);
    crew.work();
    let is_idle =
        |it: &OutPoint| fee_of_split(&crew, *it).is_none() && crew.waiting_spender(*it).is_none();
    let gift = gifts.into_iter().find(is_idle).unwrap();
    crew.world.ask(By::Operator(0), BridgeAction::SetAside(vec![gift])).unwrap();
    crew.work();
    assert!(crew.waiting_spender(gift).is_none(), "the node races its owner's `send`");
    crew.run(3);
    assert!(fee_of_split(&crew, gift).is_some());
}
