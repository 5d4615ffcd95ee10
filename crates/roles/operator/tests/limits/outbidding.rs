//! Payouts, Voids, Challenges and Releases against bribes, floors and replacement cycling.

use std::collections::BTreeSet;

use bitcoin::{Amount, FeeRate, SignedAmount};
use crew::{Crew, Watch};
use keelchain::Strangers;
use quay_state::bridge::{
    Approval, BridgeAction, LotId, LotStatus, Offer, Payer, ReclaimForm, WithdrawalStatus,
};
use testkit::{
    Cast,
    world::{By, RATE, World, coins},
};
use tx_graph::{Draft, OperatorId};

use crate::limits::small_withdrawals::{is_paid, reclaim};

/// A stranger reads each approved Payout's id from Quay, and pays the miner `times` the normal rate
/// against it. Returns whether the withdrawal was paid in a day.
fn is_paid_past_a_bribe(times: i64) -> bool {
    let mut crew = Crew::small();
    let (id, mut bribed, mut dearest) = (crew.world.withdraw(coins(1)), BTreeSet::new(), 0);
    for _ in 0..144 {
        for _ in 0..20 {
            crew.ticks(1);
            let attempts = Vec::from_iter(crew.world.state.attempts.iter().map(|(key, _)| *key));
            for (batch, txid) in attempts.into_iter().filter(|key| bribed.insert(*key)) {
                let payout = crew.world.state.approved(Approval::Attempt { batch, txid }).unwrap();
                let bribe = SignedAmount::from_sat(10 * times * payout[0].vbytes() as i64);
                crew.world.keelchain.prioritise(txid, -bribe).unwrap();
                dearest = dearest.max(payout[0].fee().to_sat());
                println!("a bribe of {bribe}; the dearest Payout so far offers {dearest} units");
            }
        }
        crew.world.mine(1);
    }
    is_paid(&crew.world, id)
}

#[test]
fn control_a_bribe_of_twenty_times_the_rate_is_outbid() {
    assert!(is_paid_past_a_bribe(20));
}

#[test]
fn a_bribe_far_under_the_one_coin_ceiling_is_outbid() {
    assert!(is_paid_past_a_bribe(40), "four honest operators paid nothing for a day");
}

/// No honest operator is live, and fees are `times` normal. A cheat parks its Payout of a full batch
/// just under the going rate. Returns whether a user has its coins back a day after it reclaims.
fn is_reclaimed_at(times: u32, user_bumps: bool) -> bool {
    let mut world = World::new();
    let own = world.fund(world.user_script(), coins(2));
    let funding = world.operator_coin(3);
    let ids = world.withdraw_together(&[Amount::from_sat(10_000); 209]);
    world.keelchain.set_strangers(Strangers::new(1.2, times.into()).unwrap());
    for sequencer in 0..4 {
        let report = BridgeAction::ReportFeeRate(FeeRate::from_sat_per_vb_u32(11 * times));
        world.ask(By::Sequencer(sequencer), report).unwrap();
    }
    world.mine(1);
    let batch = world.batch_of(ids[0]);
    let offer = Offer {
        baton: world.state.baton_for(batch).unwrap(),
        funding: vec![funding],
        receipt_value: Amount::from_sat(330),
        fee_rate: FeeRate::from_sat_per_vb_u32(85 * times / 10),
        signatures: Vec::new(),
    };
    world.ask(By::Operator(3), BridgeAction::Pay { batch, offer: offer.clone() }).unwrap();
    let payer = Payer::Operator(OperatorId(3), offer);
    let draft = world.state.attempt_draft(world.state.batches.get(&batch).unwrap(), &payer);
    let payout = world.signed(world.cast.seal(draft.unwrap()).unwrap(), 3);
    world.send(&payout.finish().unwrap());
    world.mine(18);
    reclaim(&mut world, ids[0], ReclaimForm::OnQuay);
    world.mine_with_bumps(144, user_bumps.then_some(own), times);
    println!("at {times} times the normal fees: {:?}", world.status(ids[0]));
    matches!(world.status(ids[0]), WithdrawalStatus::Reclaimed(_))
}

#[test]
fn control_a_void_outbids_a_parked_payout_at_fortyfold_fees() {
    assert!(is_reclaimed_at(40, false));
}

#[test]
fn a_reclaim_ends_at_seventyfold_fees() {
    assert!(is_reclaimed_at(70, true), "it was not reclaimed");
}

/// Just before each block, one cheat outbids the honest Payout with its own, and then evicts that
/// by spending its funding. Returns whether the withdrawal was paid in 2 hours, and the fees of the
/// Payouts that they displaced. Each eviction is mined, and must pay more than that.
fn cycle(cheats: u16) -> (bool, Amount) {
    let mut displaced = Amount::ZERO;
    let mut crew = Crew::new(13, 0, vec![coins(100); 2], coins(1_000));
    crew.keep_only(|id| id == 12);
    let fundings = Vec::from_iter((0..cheats).map(|id| (id, crew.world.operator_coin(id))));
    let id = crew.world.withdraw(coins(1));
    let batch = crew.world.batch_of(id);
    for (cheat, coin) in fundings {
        crew.work();
        let world = &mut crew.world;
        let Some(baton) = world.state.baton_for(batch) else { break };
        let mempool = world.keelchain.mempool();
        let honest = mempool.spender(&baton.outpoint).and_then(|txid| mempool.get(&txid));
        displaced += honest.map_or(Amount::ZERO, |it| it.transaction.fee);
        let rate = honest.map_or(10, |it| it.transaction.fee.to_sat() / it.transaction.vbytes());
        let fee_rate = FeeRate::from_sat_per_vb(2 * rate).unwrap();
        let (funding, receipt_value) = (vec![coin], Amount::from_sat(20_000));
        let offer = Offer { baton, funding, receipt_value, fee_rate, signatures: Vec::new() };
        let pay = BridgeAction::Pay { batch, offer: offer.clone() };
        if world.ask(By::Operator(cheat), pay).is_ok() {
            let payer = Payer::Operator(OperatorId(cheat), offer);
            let draft = world.state.attempt_draft(world.state.batches.get(&batch).unwrap(), &payer);
            let payout = world.signed(world.cast.seal(draft.unwrap()).unwrap(), cheat);
            let wallet = world.cast.context.wallet(OperatorId(cheat)).unwrap();
            let kept = vec![wallet.holding(coin.value - payout.fee() * 2)];
            let eviction = world.signed(Draft::v3(vec![wallet.spend(coin)], kept).unwrap(), cheat);
            world.send(&payout.finish().unwrap());
            world.send(&eviction.finish().unwrap());
        }
        world.mine(1);
    }
    crew.run(12 - u32::from(cheats));
    let is_in_time = crew.paid() == coins(1);
    crew.run(2);
    assert_eq!(crew.paid(), coins(1), "the honest operator pays once they have run out");
    (is_in_time, displaced)
}

fn is_paid_past_cycling(cheats: u16) -> bool {
    cycle(cheats).0
}

#[test]
fn cycling_a_payout_for_2_hours_costs_the_cheats_over_half_a_coin() {
    let (_, price) = cycle(12);
    assert!(price > coins(1) / 2, "it cost {price}");
}

#[test]
fn control_ten_cheats_that_cycle_a_payout_run_out_in_time() {
    assert!(is_paid_past_cycling(10));
}

#[test]
#[should_panic(expected = "they kept it out for 2 hours")] // Known issue K16.
fn twelve_cheats_that_cycle_a_payout_dont_make_it_late() {
    assert!(is_paid_past_cycling(12), "they kept it out for 2 hours");
}

/// Operator 3 claims a lot of 100 coins falsely, and pays the miner `bribe`
/// against the Challenge. Three honest operators and a watcher are at work.
fn is_lot_kept_past(bribe: Amount, forges_seal: bool) -> bool {
    let mut cast = Cast::new(4, 4, 0).unwrap();
    cast.forges_take_seals = forges_seal;
    let mut crew = Crew::of(cast, vec![coins(100); 2], coins(1_000));
    crew.keep_only(|id| id != 3);
    crew.run(8);
    let (mut watch, lot) = (Watch::new(&crew.world), LotId(0));
    let outpoint = crew.world.state.lots.get(&lot).unwrap().output.outpoint;
    let (graph, claim) = crew.world.claim(3, lot);
    let signatures = crew.world.state.graphs.get(&lot).unwrap().claims[&OperatorId(3)];
    let take = graph.take(&signatures, &crew.world.user_script(), RATE).unwrap();
    let take = crew.world.finish_take(take, 3);
    let against = -bribe.to_signed().unwrap();
    crew.world.keelchain.prioritise(graph.challenge_draft().txid(), against).unwrap();
    crew.world.mine_alone(&claim);
    for _ in 0..crew.world.state.params().take_blocks {
        watch.round(&mut crew);
        crew.run(1);
    }
    crew.world.must_be_solvent = false;
    let _may_be_challenged = crew.world.keelchain.submit(take);
    crew.world.mine(1);
    crew.mined_spender(outpoint).is_none()
}

#[test]
fn a_challenge_alone_keeps_a_lot_past_a_bribe_of_ten_stakes() {
    assert!(is_lot_kept_past(Amount::from_sat(1_390_000), true));
}

#[test]
fn a_bribe_over_the_bumps_steals_no_lot_without_the_sequencers_keys() {
    assert!(is_lot_kept_past(coins(20), false), "100 coins were stolen for 20");
    assert!(!is_lot_kept_past(coins(20), true), "the control");
}

/// A stranger has an honest Claim mined without its Release. Others' traffic then fills the blocks
/// at `percent` of the Challenge's rate. Returns whether the Release came before the Challenge.
fn is_stake_kept_under_a_floor(percent: u64) -> bool {
    let mut crew = Crew::new(4, 0, vec![coins(80), coins(500)], coins(1_000));
    crew.keep_only(|id| id == 0);
    crew.batch(coins(81));
    let reserved = (0..20).find_map(|_| {
        crew.world.mine(1);
        crew.work();
        let mut lots = crew.world.state.lots.iter();
        lots.find(|(_, lot)| matches!(lot.status, LotStatus::Reserved(_))).map(|(id, _)| *id)
    });
    let (lot, world) = (reserved.expect("it reserves a lot"), &mut crew.world);
    world.keelchain.clear_mempool();
    let (graph, claim) = world.claim(0, lot);
    world.mine_alone(&claim);
    let signatures = world.state.graphs.get(&lot).unwrap().claims[&OperatorId(0)];
    let challenge = graph.challenge(&signatures).unwrap();
    let floor = graph.challenge_draft().fee().to_sat() / challenge.vsize() as u64 * percent / 100;
    world.keelchain.set_strangers(Strangers::new(1.2, floor as f64 / 10.0).unwrap());
    for sequencer in 0..4 {
        let report = BridgeAction::ReportFeeRate(FeeRate::from_sat_per_vb(floor).unwrap());
        world.ask(By::Sequencer(sequencer), report).unwrap();
    }
    for _ in 0..2 * crew.world.state.params().release_blocks {
        crew.work();
        let _too_early_or_answered = crew.world.keelchain.submit(challenge.clone());
        crew.world.mine(1);
    }
    let spender = crew.mined_spender(graph.release_connector().outpoint);
    spender.expect("one of the two is mined") != challenge.compute_txid()
}

#[test]
fn control_a_release_outbids_a_floor_far_under_the_challenges_rate() {
    assert!(is_stake_kept_under_a_floor(5));
}

#[test]
fn a_floor_between_the_releases_rate_and_the_challenges_costs_no_honest_stake() {
    assert!(is_stake_kept_under_a_floor(70), "the honest claim was challenged");
}
