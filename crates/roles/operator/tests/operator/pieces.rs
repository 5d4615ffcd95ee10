//! A lone operator's coins limit what it pays, and the number of their pieces doesn't.

use bitcoin::Amount;
use crew::Crew;
use keelchain::Reorg;
use quay_state::bridge::{BatchId, BridgeAction};
use testkit::{
    Cast,
    world::{By, Size, World, coins},
};
use tx_graph::OperatorId;

use crate::operator::payouts::{open, rival};

const LEAST: Amount = Amount::from_sat(10_000);
/// The withdrawals in a full batch.
const FULL: usize = 209;
const CHEAT: u16 = 4;

/// Production's 31 lanes, one honest operator with `wallet`, and four rich ones that are not at work.
fn lone(wallet: Amount) -> Crew {
    let size = Size { lots: vec![coins(500); 4], lanes: 32, stake_outputs: 20 };
    let mut world = World::sized(Cast::new(5, 4, 0).unwrap(), |_| {}, &size);
    (world.must_be_solvent, world.checks_invariants) = (false, false);
    let holding = |id, value| world.cast.context.wallet(OperatorId(id)).unwrap().holding(value);
    let others = (1..=CHEAT).flat_map(|id| vec![holding(id, coins(300)); 64]);
    let outputs = Vec::from_iter(others.chain([holding(0, wallet)]));
    world.keelchain.faucet(&outputs).unwrap();
    let mut crew = Crew::in_world(world);
    crew.restart(0);
    crew.run(12);
    crew
}

/// Takes one withdrawal out of every batch that may be split, and pays none.
fn split_all(crew: &mut Crew) {
    for (batch, _) in open(crew) {
        let _ = crew.world.ask(By::Operator(CHEAT), BridgeAction::Split { batch, most: LEAST });
    }
}

fn is_offered_by_honest(crew: &Crew, batch: BatchId) -> bool {
    crew.world.state.attempts_at(batch).any(|(_, it)| it.payer.offer_by(OperatorId(0)).is_some())
}

/// Wins the races that the honest operator has entered, if they are four at most, and no others.
fn outbid(crew: &mut Crew) {
    let entered = open(crew).into_iter().filter(|(id, _)| is_offered_by_honest(crew, *id));
    for (batch, _) in Vec::from_iter(entered.take(4)) {
        let Some((payout, _)) = rival(crew, CHEAT, batch, 2_000) else { continue };
        crew.world.keelchain.submit(payout.finish().unwrap()).unwrap();
    }
}

/// How many payments to itself the honest operator has made.
fn coin_maintenance(crew: &Crew) -> usize {
    crew.count(|it| matches!(it, BridgeAction::SetAside(_)))
}

/// What is unpaid 12 blocks after a burst, with `meddle` called at the end of each.
fn unpaid(crew: &mut Crew, burst: &[Amount], meddle: impl Fn(&mut Crew)) -> Amount {
    let due = crew.paid() + burst.iter().copied().sum();
    crew.world.withdraw_together(burst);
    for _ in 0..12 {
        crew.work();
        meddle(crew);
        crew.world.mine(1);
    }
    crew.assert_in_good_standing();
    due - crew.paid()
}

#[test]
fn a_cheats_splits_make_no_withdrawal_late_that_a_lone_operator_can_afford() {
    let bursts = [(520, 24), (520, 31), (520, 70), (800, 46), (800, 70), (1_100, 70), (20, 70)];
    for (wallet, batches) in bursts {
        let burst = vec![LEAST; FULL * batches];
        let left = unpaid(&mut lone(coins(wallet)), &burst, split_all);
        assert_eq!(left, Amount::ZERO, "{wallet} coins, {batches} batches");
    }
}

#[test]
fn nor_does_a_burst_of_small_batches_with_no_cheat() {
    let mut crew = lone(coins(520));
    let earlier = coin_maintenance(&crew);
    assert_eq!(unpaid(&mut crew, &[LEAST; FULL * 70], |_| {}), Amount::ZERO);
    assert_eq!(coin_maintenance(&crew), earlier + 2, "one cut, and one gathering when all is paid");
}

/// No coin of the honest operator's is ever idle, and none of its first Payouts is mined.
#[test]
fn nor_a_cheat_that_also_outbids_its_payouts() {
    let meddle = |crew: &mut Crew| {
        split_all(crew);
        outbid(crew);
    };
    assert_eq!(unpaid(&mut lone(coins(520)), &[LEAST; FULL * 70], meddle), Amount::ZERO);
}

#[test]
fn pieces_that_were_cut_for_one_burst_hold_up_no_larger_batches() {
    let mut crew = lone(coins(800));
    let (least, middling) = (vec![LEAST; FULL * 31], vec![coins(7) / FULL as u64; FULL * 62]);
    for burst in [least, middling, vec![coins(250)]] {
        assert_eq!(unpaid(&mut crew, &burst, split_all), Amount::ZERO);
    }
}

/// The cut is mined again, and the Payout that lost the race and had the same coin is not.
#[test]
fn a_reorg_that_revives_a_lost_race_does_not_get_it_barred_for_cutting_the_coin() {
    let mut crew = lone(coins(520));
    crew.world.withdraw_together(&[LEAST; FULL * 31]);
    let earlier = coin_maintenance(&crew);
    for _ in 0..3 {
        crew.work();
        outbid(&mut crew);
        crew.world.mine(1);
    }
    assert_eq!(coin_maintenance(&crew), earlier + 1);
    let attempts = crew.world.state.attempts.iter();
    let theirs = attempts.filter(|(_, it)| it.payer.offer_by(OperatorId(CHEAT)).is_some());
    let drop = theirs.map(|((_, txid), _)| *txid).collect();
    crew.world.reorg(Reorg { depth: 3, drop, remine: true, ..Reorg::default() });
    crew.run(6);
    crew.assert_in_good_standing();
    assert_eq!(crew.paid(), LEAST * FULL as u64 * 31);
}

/// It can afford one batch. This holds at any height, and so whichever batches `in_order_for` would
/// deal it first.
#[test]
fn offers_that_are_never_sent_do_not_keep_it_from_the_oldest_batch() {
    for blocks in 4..7 {
        let mut crew = lone(coins(200));
        crew.keep_only(|_| false);
        let ids = crew.world.withdraw_together(&[coins(130); 5]);
        crew.run(blocks);
        let (newest, _) = open(&crew).into_iter().max_by_key(|(id, _)| *id).unwrap();
        (1..=CHEAT).for_each(|cheat| drop(rival(&mut crew, cheat, newest, 10).unwrap()));
        crew.restart(0);
        crew.run(7);
        assert_eq!(crew.wait_blocks(ids[0]), blocks + 1);
    }
}
