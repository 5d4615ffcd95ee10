//! What it takes to keep a Veto or a Release out of blocks, and what stopping that costs.
//! The veto is on and thieves seal their own Takes, so each lot hangs on its Veto or its Challenge.

use bitcoin::{Amount, OutPoint, SignedAmount, transaction::Version};
use keelchain::Strangers;
use quay_state::bridge::{LotId, LotStatus, WithdrawalStatus};
use testkit::world::coins;
use tx_graph::{ClaimGraph, ClaimTag, Draft, OperatorId};

use super::{floor::Flood, stage::*, stranger::units};

const LOT: LotId = LotId(0);
const RELEASE_BLOCKS: u32 = 36;
const TAKE_BLOCKS: u32 = 144;

fn alone_with(lots: Vec<Amount>) -> AuditStage {
    let mut stage = AuditStage::with_veto(1, lots);
    stage.crew.keep_only(|id| id == 0);
    stage
}

fn is_killed(stage: &AuditStage, claim: &ClaimGraph) -> bool {
    let spender = stage.crew.mined_spender(claim.take_connector().outpoint);
    [veto_of(stage, claim).txid(), claim.challenge_draft().txid()].map(Some).contains(&spender)
}

fn veto_of(stage: &AuditStage, claim: &ClaimGraph) -> Draft {
    let lot = LotId(ClaimTag::read(claim.claim().unsigned()).unwrap().lot);
    claim.veto(&stage.crew.world.state.graphs.get(&lot).unwrap().claims[&claim.operator()]).unwrap()
}

/// Runs until every claim is killed, and returns how many blocks of the window were left.
fn slack(stage: &mut AuditStage, claims: &[(LotId, ClaimGraph)]) -> u32 {
    let chain = stage.crew.world.keelchain.chain();
    let deadline = chain.transaction(&claims[0].1.claim().txid()).unwrap().height + TAKE_BLOCKS;
    while stage.crew.world.keelchain.chain().tip().height + 1 < deadline
        && !claims.iter().all(|(_, claim)| is_killed(stage, claim))
    {
        stage.run(1);
    }
    deadline - 1 - stage.crew.world.keelchain.chain().tip().height
}

fn bribe(stage: &mut AuditStage, claim: &ClaimGraph, by: Amount) {
    let by: SignedAmount = by.to_signed().unwrap();
    for txid in [veto_of(stage, claim).txid(), claim.challenge_draft().txid()] {
        stage.world().keelchain.prioritise(txid, -by).unwrap();
    }
}

/// More claims than the reserve has coins, so the float must help, and then be paid out safely.
#[test]
fn one_operator_gets_sixty_vetoes_of_every_size_over_a_hostile_floor() {
    let sizes = [coins(1) / 100, coins(1), coins(11), coins(89), coins(500)];
    let mut stage = alone_with(sizes.map(|value| vec![value; 12]).concat());
    let flood = Flood::new(stage.world(), 235);
    let claims = stage.claim_falsely(&Vec::from_iter((0..60).map(LotId)));
    flood.raise_floor(stage.world());
    let before = stage.crew.balance(0);
    let slack = slack(&mut stage, &claims);
    let spent = before - stage.crew.balance(0);
    println!("{slack} blocks to spare, for {spent}");
    assert!(slack >= 48);
    assert!(spent < coins(70), "each needs about a coin");

    stage.world().keelchain.clear_mempool();
    stage.run(20);
    let withdrawal = stage.world().withdraw(coins(200));
    stage.run(8);
    assert!(matches!(stage.world().status(withdrawal), WithdrawalStatus::Paid(_)));
    stage.crew.assert_in_good_standing();
}

/// Each costs the cheat a stake of 0.0014 coin, and would cost the operator a coin. Only the operator's
/// coins are scaled down, with its limit.
#[test]
fn claims_on_tiny_lots_leave_an_operator_enough_for_the_large_ones() {
    let mut stage = alone_with([vec![coins(500); 3], vec![coins(1) / 100; 60]].concat());
    let flood = Flood::new(stage.world(), 235);
    stage.crew.policy.bump_extra_max = coins(10);
    stage.crew.policy.lot_per_fee = u64::MAX;
    stage.crew.restart(0);
    for _ in 0..8 {
        stage.world().withdraw(coins(120));
        stage.run(3);
    }
    let before = stage.crew.balance(0);
    stage.claim_falsely(&Vec::from_iter((3..63).map(LotId)));
    let late = Vec::from_iter((0..3).map(|lot| stage.world().claim(CHEAT, LotId(lot))));
    flood.raise_floor(stage.world());
    stage.run(RELEASE_BLOCKS + 60);
    for (_, claim) in &late {
        let fee = coins(1).to_signed().unwrap();
        stage.world().keelchain.prioritise(claim.compute_txid(), fee).unwrap();
        stage.world().send(claim);
    }
    stage.run(TAKE_BLOCKS - 24);
    let spent = before - stage.crew.balance(0);
    println!("it paid {spent} of its {before}");
    assert!(late.iter().all(|(claim, _)| is_killed(&stage, claim)));
    assert!(spent < coins(16), "it paid {spent}");
}

#[test]
fn of_claims_with_one_deadline_the_largest_are_saved_first() {
    let mut stage = alone_with([vec![coins(500); 2], vec![coins(1); 30]].concat());
    let flood = Flood::new(stage.world(), 235);
    let claims = stage.claim_falsely(&Vec::from_iter((0..32).map(LotId)));
    flood.raise_floor(stage.world());
    assert!(slack(&mut stage, &claims[..2]) >= TAKE_BLOCKS - RELEASE_BLOCKS - 3);
}

#[test]
fn withdrawals_that_take_all_of_the_float_leave_enough_for_a_veto() {
    let mut stage = alone_with(vec![coins(500); 4]);
    let flood = Flood::new(stage.world(), 235);
    stage.crew.policy.lot_per_fee = u64::MAX;
    stage.crew.restart(0);
    for amount in [[coins(100); 9].as_slice(), &[coins(8); 9], &[coins(1); 9], &[coins(1) / 8; 9]] {
        for amount in amount {
            stage.world().withdraw(*amount);
            stage.run(2);
        }
    }
    let largest = stage.crew.operators[&0].wallet().coins().map(|coin| coin.value).max();
    assert!(largest.unwrap() < coins(3));
    let claims = stage.claim_falsely(&[0, 1, 2].map(LotId));
    flood.raise_floor(stage.world());
    assert!(slack(&mut stage, &claims) >= 100);
}

#[test]
fn a_bribe_is_outbid_by_no_more_than_twice_and_only_up_to_a_tenth_of_the_lot() {
    for (offered, is_beaten) in [(1, true), (10, true), (45, true), (52, false)] {
        let mut stage = alone_with(vec![coins(500); 2]);
        let claims = stage.claim_falsely(&[LOT]);
        bribe(&mut stage, &claims[0].1, coins(offered));
        let before = stage.crew.balance(0);
        let slack = slack(&mut stage, &claims);
        let spent = before - stage.crew.balance(0);
        println!("against {offered} coins: {slack} blocks to spare, for {spent}");
        assert_eq!(slack >= 30, is_beaten);
        assert!(spent <= coins(2 * offered));
    }
}

/// The cause of simulated seed 29278. A lost mempool makes it late, while others pay nearly its rate.
#[test]
fn a_late_veto_that_pays_the_going_rate_gets_no_dear_child_at_first() {
    let mut stage = alone_with(vec![coins(89); 2]);
    let claims = stage.claim_falsely(&[LOT]);
    let before = stage.crew.balance(0);
    stage.world().keelchain.set_strangers(Strangers::new(1.2, 5_500.0).unwrap());
    for _ in 0..4 {
        stage.world().keelchain.clear_mempool();
        stage.world().mine(1);
    }
    stage.run(1);
    let spent = before - stage.crew.balance(0);
    assert!(is_killed(&stage, &claims[0].1) && spent < coins(1) / 100, "it spent {spent}");
}

/// Just before each block, the cheat replaces the child and then takes its own away again. It
/// can't do that for less than the child offered, and the child is back for the next block.
#[test]
fn cycling_the_child_out_costs_its_fee_in_every_block() {
    let mut stage = alone_with(vec![coins(500); 2]);
    let mut purse = coins_of_stranger(stage.world(), coins(100), 1)[0];
    let (mut left, claims) = (coins(100), stage.claim_falsely(&[LOT]));
    let veto = veto_of(&stage, &claims[0].1);
    bribe(&mut stage, &claims[0].1, claims[0].1.challenge_draft().fee());
    let anchor = OutPoint::new(veto.txid(), 0);
    let mut cycles = 0;
    for _ in 1..TAKE_BLOCKS {
        stage.work();
        let keelchain = &mut stage.world().keelchain;
        let child = keelchain.mempool().spender(&anchor);
        let offered = child.map(|child| keelchain.mempool().get(&child).unwrap().transaction.fee);
        if let Some(kept) = offered.and_then(|fee| left.checked_sub(fee + units(2_000))) {
            let mut sibling = spend(&[anchor, purse], &[kept + units(1_000)], 4);
            sibling.version = Version(3);
            let away = spend(&[purse], &[kept], 4);
            keelchain.submit(sibling).unwrap();
            purse = OutPoint::new(keelchain.submit(away).unwrap(), 0);
            (left, cycles) = (kept, cycles + 1);
        }
        stage.world().mine(1);
    }
    println!("{cycles} cycles cost {}", coins(100) - left);
    assert!(cycles >= 48 && is_killed(&stage, &claims[0].1));
}

/// The Claim is mined alone, and then the floor is more than a fee-reserve coin can pay.
#[test]
fn a_release_and_its_take_get_over_a_floor_that_only_the_stake_would_pay() {
    let mut stage = alone_with(vec![coins(500), coins(50)]);
    let flood = Flood::new(stage.world(), 30);
    let world = stage.world();
    world.earn(0, coins(250));
    world.earn(0, coins(250));
    let lot = world.state.lots.get(&LOT).unwrap();
    let graph = world.state.claim_graph(lot, OperatorId(0)).unwrap();
    let (vault, stake_output) =
        (lot.output.outpoint, graph.claim().unsigned().input[0].previous_output);
    let claim = loop {
        stage.work();
        match stage.crew.waiting_spender(stake_output) {
            Some(claim) => break claim,
            None => stage.world().mine(1),
        }
    };
    stage.world().keelchain.clear_mempool();
    stage.world().mine_alone(&claim);
    flood.raise_floor(stage.world());
    assert!(stage.world().keelchain.mempool().floor_units_per_vbyte() > 40_000);
    stage.run(RELEASE_BLOCKS);
    assert!(matches!(
        stage.world().state.lots.get(&LOT).unwrap().status,
        LotStatus::Released { .. }
    ));
    stage.run(TAKE_BLOCKS - RELEASE_BLOCKS + 8);
    assert!(stage.crew.mined_spender(vault).is_some());
}
