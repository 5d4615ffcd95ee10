//! Attacks 3 and 5 to 8, and some more. Each checks that its attack was really made, and `scripts/plant-bugs`
//! shows that each succeeds once its defence is taken out.

use bitcoin::Amount;
use quay_state::{
    SequencerIndex,
    bridge::{Member, ReclaimForm},
};
use rayon::prelude::*;
use simulation::{
    Cheat, Deposit, Disk, Fault, Scenario, Seat, TICKS_PER_BLOCK, Trouble, Withdrawal,
};
use tx_graph::OperatorId;

use crate::simulation::{assert_reached, forging_seals, run_all, run_forging};

const OPERATORS: u16 = 5;
const SEQUENCERS: u8 = 4;

/// A seed's traffic and settings, with no faults, no veto, and only these cheats.
fn staged(seed: u64, cheats: impl Iterator<Item = Member>, cheat: Cheat) -> Scenario {
    let mut scenario = Scenario::draw(seed);
    scenario.settings.params.veto_operators = 0;
    Scenario {
        operators: OPERATORS,
        sequencers: SEQUENCERS,
        faults: Vec::new(),
        cheats: cheats.map(|member| (member, [cheat].into())).collect(),
        ..scenario
    }
}

fn all_operators_but_one() -> impl Iterator<Item = Member> {
    (1..OPERATORS).map(|id| Member::Operator(OperatorId(id)))
}

fn sequencers(count: u8) -> impl Iterator<Item = Member> {
    (0..count).map(|index| Member::Sequencer(SequencerIndex(index)))
}

#[test]
fn a_withheld_sweep_is_minted_when_it_comes_out() {
    let coverage =
        run_forging((0..24).map(|seed| staged(seed, sequencers(1), Cheat::WithholdSweep)));
    assert_reached(&coverage, &["quay: mints for a plan that it had given up"]);
}

/// A lie that gets through breaks whichever promise it happens to touch, so every seed's is shown.
#[test]
fn a_leaders_false_facts_are_voted_down() {
    let lie = |seed| forging_seals(staged(seed, sequencers(1), Cheat::FalseFacts));
    let verdicts = Vec::from_par_iter((0..48).into_par_iter().map(|seed| lie(seed).run()));
    let broken = verdicts.iter().zip(0..).filter_map(|(verdict, seed)| {
        verdict.as_ref().err().map(|violation| format!("seed {seed}: {violation}\n"))
    });
    let broken = String::from_iter(broken);
    assert!(broken.is_empty(), "{broken}");
    let coverage = verdicts.into_iter().flatten().map(|report| report.coverage).sum();
    assert_reached(&[coverage], &["cheat: proposes false facts", "quay: facts voted down"]);
}

/// Four cheats claim 120 lots each, which fills about 20 blocks.
#[test]
fn no_challenge_is_buried_under_a_storm_of_claims() {
    let storm = |seed| {
        let mut scenario = staged(seed, all_operators_but_one(), Cheat::ClaimStorm);
        // Lots of under half the largest would be gathered, and leave few to claim.
        let (drawn, lot_max) = (scenario.settings.params.lot_max, Amount::ONE_BTC * 2);
        (scenario.settings.params.lot_max, scenario.settings.batch_max) = (lot_max, lot_max / 2);
        // Each deposit makes as many lots as were drawn. A Sweep of over 110 fits no simulated block.
        let shrink = drawn.to_sat() / lot_max.to_sat();
        scenario.deposits.iter_mut().for_each(|it| it.value /= shrink);
        Scenario { lots: vec![Amount::ONE_BTC; 120], ..scenario }
    };
    for coverage in run_forging((0..2).map(storm)) {
        assert!(coverage.times("buried: Challenge") >= 900, "{coverage}");
    }
}

/// The founders buy 48, so operators must front the rest before it can be planned.
#[test]
fn a_deposit_of_more_lots_than_quay_stocks_is_swept() {
    let mut scenario = staged(7, std::iter::empty(), Cheat::ClaimStorm);
    assert_eq!(scenario.settings.params.lot_max, Amount::from_int_btc(500));
    (scenario.spare_stake_outputs, scenario.settings.stake_stock_min) = (48, 48);
    scenario.deposits[0].value = Amount::from_int_btc(35_000);
    run_all([scenario].into_iter());
}

#[test]
fn an_escape_that_sequencers_force_is_vetoed() {
    let starved = |seed| {
        let mut scenario = staged(seed, sequencers(SEQUENCERS), Cheat::StarvePayouts);
        scenario.withdrawals.iter_mut().for_each(|it| it.reclaim = Some(ReclaimForm::FromVault));
        scenario
    };
    let coverage = run_forging((0..4).map(starved));
    assert_reached(&coverage, &["buried: Veto of an Escape"]);
    assert_eq!(coverage.map(|it| it.times("buried: Escape")), [0]);
}

#[test]
fn a_cycled_payout_is_still_in_time() {
    let coverage =
        run_forging((0..8).map(|seed| staged(seed, all_operators_but_one(), Cheat::Cycle)));
    assert_reached(&coverage, &["cheat: cycles a Payout out"]);
}

#[test]
fn a_receipt_is_repaid_once() {
    let reuse = |seed| staged(seed, all_operators_but_one(), Cheat::ReuseReceipts);
    let coverage = run_forging((0..8).map(reuse));
    assert_reached(&coverage, &["cheat: reuses receipts", "cheat: spends reserved receipts"]);
}

/// A signer that restarts in mid-session is asked for nonces again, for the very same messages.
#[test]
fn a_signer_that_keeps_restarting_never_reuses_a_nonce() {
    let (seat, trouble) =
        (Seat::Member(Member::Operator(OperatorId(0))), Trouble::Crashed(Disk::Kept));
    let fishing = |seed| {
        let scenario = staged(seed, sequencers(1), Cheat::FishForNonces);
        let ticks = (0..scenario.stormy_blocks * TICKS_PER_BLOCK).step_by(3);
        let faults = ticks.map(|tick| (tick, Fault::Node { seat, trouble, ticks: 0 })).collect();
        Scenario { faults, ..scenario }
    };
    assert_reached(&run_forging((0..8).map(fishing)), &["cheat: asks for a second share"]);
}

/// The one honest operator is away, and blocks stay too dear for the pin ever to be mined.
#[test]
fn a_void_outbids_a_pin() {
    let (seat, ticks) = (Seat::Member(Member::Operator(OperatorId(0))), 70 * TICKS_PER_BLOCK);
    let pinned = |seed| {
        let mut scenario = staged(seed, all_operators_but_one(), Cheat::Pin);
        scenario.withdrawals.iter_mut().for_each(|it| it.reclaim = Some(ReclaimForm::OnQuay));
        let faults = [
            Fault::Node { seat, trouble: Trouble::Paused, ticks },
            Fault::Fees { times: 10, ticks },
        ];
        Scenario { faults: faults.map(|fault| (0, fault)).into(), ..scenario }
    };
    assert_reached(&run_forging((0..4).map(pinned)), &["cheat: pins a baton", "buried: Void"]);
}

/// A silent operator makes every plan need three of the four sequencers. An honest one earns a long
/// suspension by crashing again and again, and a cheat that spoils every plan asks to return
/// just before it does. Deposits made once the crashes are over must still be swept.
#[test]
fn a_cheat_cannot_keep_an_honest_sequencer_on_the_bench() {
    const STORMY_BLOCKS: u32 = 80;
    let seat = Seat::Member(Member::Sequencer(SequencerIndex(SEQUENCERS - 1)));
    let crash =
        Fault::Node { seat, trouble: Trouble::Crashed(Disk::Kept), ticks: 3 * TICKS_PER_BLOCK };
    let shut_out = |seed| {
        let mut scenario = staged(seed, sequencers(1), Cheat::BadSignatures);
        scenario.cheats.values_mut().for_each(|cheats| cheats.extend([Cheat::Slander]));
        scenario.cheats.insert(Member::Operator(OperatorId(1)), [Cheat::WithholdSignatures].into());
        let ticks = (0..=STORMY_BLOCKS / 8).map(|round| 8 * round * TICKS_PER_BLOCK);
        let value = scenario.settings.params.lot_max / 10;
        let deposit = |tick| Deposit { user: 0, value, pay_tick: tick, open_tick: tick };
        let deposits = ticks.clone().map(deposit).collect();
        let faults = ticks.take(STORMY_BLOCKS as usize / 8).map(|tick| (tick, crash)).collect();
        Scenario { stormy_blocks: STORMY_BLOCKS, lag_percent: 0, deposits, faults, ..scenario }
    };
    assert_reached(
        &run_forging((0..8).map(shut_out)),
        &["cheat: slanders", "buried: Sweep by rescue"],
    );
}

/// One cheat has imaginary stake outputs, and the others never restock.
#[test]
fn a_burst_of_deposits_leaves_the_honest_operator_out_of_no_lot() {
    let burst = |seed| {
        let mut scenario = staged(seed, all_operators_but_one(), Cheat::StockNoStakeOutputs);
        scenario
            .cheats
            .insert(Member::Operator(OperatorId(1)), [Cheat::ImagineStakeOutputs].into());
        let (lot_max, tick) = (scenario.settings.params.lot_max, 25 * TICKS_PER_BLOCK);
        scenario.settings.stake_stock_min = 4;
        scenario.settings.params.veto_operators = OPERATORS;
        let value = lot_max * 24;
        scenario.deposits.push(Deposit { user: 0, value, pay_tick: tick, open_tick: tick });
        Scenario { spare_stake_outputs: 3, wallet: lot_max * 24, ..scenario }
    };
    let coverage = run_forging((0..8).map(burst).flat_map(|vetoing| {
        let mut redeeming = vetoing.clone();
        redeeming.settings.params.veto_operators = 0;
        [vetoing, redeeming]
    }));
    assert_reached(
        &coverage,
        &["cheat: imagines stake outputs", "quay: holds a deposit for stake outputs"],
    );
}

/// The honest operator is away while a burst is swept. The others then stop for a while, and some
/// never restock, so no lot migrates.
#[test]
fn lots_that_were_made_without_the_honest_operator_repay_it() {
    let away = |seed| {
        let mut scenario = staged(seed, all_operators_but_one(), Cheat::NeverPay);
        let stocks =
            [Cheat::ImagineStakeOutputs].into_iter().chain([Cheat::StockNoStakeOutputs; 3]);
        scenario.cheats.values_mut().zip(stocks).for_each(|(it, stock)| it.extend([stock]));
        let (lot_max, block) = (scenario.settings.params.lot_max, |nth| nth * TICKS_PER_BLOCK);
        scenario.settings.stake_stock_min = 4;
        let deposits =
            vec![Deposit { user: 0, value: lot_max * 24, pay_tick: block(2), open_tick: block(2) }];
        let withdraw = |nth: u32| Withdrawal {
            user: 0,
            amount: lot_max / 2,
            tick: block(45 + nth),
            reclaim: None,
        };
        let pause = |member, ticks| Fault::Node {
            seat: Seat::Member(member),
            trouble: Trouble::Paused,
            ticks,
        };
        let mut faults = vec![(0, pause(Member::Operator(OperatorId(0)), block(35)))];
        faults.extend(all_operators_but_one().map(|it| (block(34), pause(it, block(66)))));
        let (withdrawals, wallet) = ((0..36).map(withdraw).collect(), lot_max * 48);
        Scenario { spare_stake_outputs: 3, wallet, deposits, withdrawals, faults, ..scenario }
    };
    assert_reached(&run_forging((0..4).map(away)), &["buried: Redeem"]);
}

/// The honest operator is away for eight reclaims in one lane, and must then pay in time.
#[test]
fn a_drained_baton_blocks_no_reclaim_and_is_refilled() {
    let (seat, round_ticks) = (Seat::Member(Member::Operator(OperatorId(0))), 34 * TICKS_PER_BLOCK);
    let drained = |seed| {
        let mut scenario = staged(seed, all_operators_but_one(), Cheat::NeverPay);
        scenario.cheats.values_mut().for_each(|cheats| cheats.extend([Cheat::DrainBatons]));
        scenario.settings.baton_value = Amount::from_sat(400_000);
        let amount = scenario.settings.withdrawal_min;
        let withdraw = |round| Withdrawal {
            user: 0,
            amount,
            tick: round * round_ticks,
            reclaim: Some(ReclaimForm::OnQuay),
        };
        let away = Fault::Node { seat, trouble: Trouble::Paused, ticks: 8 * round_ticks };
        let withdrawals = (0..=8).map(withdraw).collect();
        Scenario { lanes: 2, withdrawals, faults: vec![(0, away)], ..scenario }
    };
    let coverage = run_forging((0..4).map(drained));
    assert_reached(&coverage, &["cheat: holds a Void back", "buried: refill of a baton"]);
}

/// The honest operator is away while six withdrawals come in every other block, and reorgs go on after
/// it is back.
fn neglected(seed: u64, cheat: Cheat) -> Scenario {
    let scenario = staged(seed, all_operators_but_one(), cheat);
    let withdraw = |nth: u32| Withdrawal {
        user: nth as usize % 3,
        amount: scenario.settings.batch_max / (7 + u64::from(nth % 6)),
        tick: nth / 6 * 2 * TICKS_PER_BLOCK,
        reclaim: nth.is_multiple_of(5).then_some(ReclaimForm::OnQuay),
    };
    let seat = Seat::Member(Member::Operator(OperatorId(0)));
    let ticks = (6 + 2 * seed as u32) * TICKS_PER_BLOCK;
    let mut faults = Scenario::draw(seed).faults;
    faults.retain(|(_, fault)| matches!(fault, Fault::Reorg { .. }));
    faults.insert(0, (0, Fault::Node { seat, trouble: Trouble::Paused, ticks }));
    Scenario { lanes: 3, withdrawals: (0..36).map(withdraw).collect(), faults, ..scenario }
}

#[test]
fn cheats_that_pay_in_parts_get_nobody_paid_twice_or_late() {
    assert_reached(
        &[run_all((0..12).map(|seed| neglected(seed, Cheat::PayParts)))],
        &[
            "quay: sees a partial Payout mined",
            "quay: takes a withdrawal with no deadline",
            "quay: gives a withdrawal back",
        ],
    );
}

/// Small withdrawals come one at a time, at every moment of a block, among the seed's own reorgs.
fn trickling(seed: u64, cheat: Cheat) -> Scenario {
    let scenario = staged(seed, all_operators_but_one(), cheat);
    let withdraw = |nth: u32| Withdrawal {
        user: nth as usize % 3,
        amount: scenario.settings.batch_max / (30 + u64::from(nth % 7)),
        tick: nth * TICKS_PER_BLOCK * 3 / 11,
        reclaim: nth.is_multiple_of(5).then_some(ReclaimForm::OnQuay),
    };
    let mut faults = Scenario::draw(seed).faults;
    faults.retain(|(_, fault)| matches!(fault, Fault::Reorg { .. }));
    Scenario { lanes: 16, withdrawals: (0..48).map(withdraw).collect(), faults, ..scenario }
}

#[test]
fn payouts_that_their_batch_has_outgrown_get_nobody_paid_twice_or_late() {
    let cheats = [Cheat::PayLate, Cheat::PayParts, Cheat::Cycle, Cheat::Pin];
    assert_reached(
        &[run_all((0..12).map(|seed| trickling(seed, cheats[seed as usize % 4])))],
        &["quay: a batch grows", "quay: sees an outgrown Payout mined"],
    );
}

#[test]
fn offers_in_vain_hold_up_neither_withdrawals_nor_new_lanes() {
    let growing = |seed, cheat| Scenario { adds_lanes: true, ..neglected(seed, cheat) };
    let cheats = [
        Cheat::OfferInVain,
        Cheat::OfferInVain,
        Cheat::Pin,
        Cheat::Cycle,
        Cheat::PayLate,
        Cheat::PayAgain,
    ];
    let coverage = run_all((0..).zip(cheats).map(|(seed, cheat)| growing(seed, cheat)));
    assert_reached(&[coverage], &["quay: adds lanes"]);
}
