//! Thefts and freezes that keep a transaction out, at production's timing. Each checks that its attack
//! was really made, and `scripts/plant-bugs` shows that each succeeds without its defence.

use bitcoin::Amount;
use quay_state::bridge::{Member, ReclaimForm};
use simulation::{Cheat, Deposit, Disk, Fault, Scenario, Seat, Trouble, Withdrawal};
use tx_graph::OperatorId;

use crate::simulation::{assert_reached, run_all};

const SEEDS: std::ops::Range<u64> = 4..7;
/// Operators claim no lot under half of the largest.
const LOT: Amount = Amount::from_int_btc(2);

/// A seed's settings, with small lots, rich operators, no veto, no faults, no users and one thief.
fn staged(seed: u64, cheat: Cheat) -> Scenario {
    let mut scenario = Scenario::draw_production(seed);
    scenario.forges_take_seals = cheat != Cheat::CensorChallenge;
    let params = &mut scenario.settings.params;
    params.veto_operators = 0;
    params.lot_max = LOT * 2;
    (scenario.settings.bond, scenario.settings.batch_max) = (LOT / 25, LOT);
    Scenario {
        operators: 3,
        sequencers: 4,
        lots: vec![LOT; 12],
        wallet: LOT * 50,
        stormy_blocks: 40,
        cheats: [(Member::Operator(OperatorId(1)), [cheat].into())].into(),
        faults: Vec::new(),
        deposits: Vec::new(),
        withdrawals: Vec::new(),
        ..scenario
    }
}

#[test]
fn a_parked_release_gets_no_operator_paid_twice() {
    let parked = |seed| {
        let scenario = staged(seed, Cheat::ParkRelease);
        let (block, amount) = (scenario.ticks_per_block, LOT);
        let withdraw =
            |nth| Withdrawal { user: nth as usize % 3, amount, tick: nth * block, reclaim: None };
        let faults = vec![(16 * block, Fault::Squeeze { times: 10, ticks: 170 * block })];
        let withdrawals = (1..=6).map(withdraw).collect();
        Scenario { stormy_blocks: 200, withdrawals, faults, ..scenario }
    };
    assert_reached(
        &[run_all(SEEDS.map(parked))],
        &[
            "cheat: parks a Release until its Take is due",
            "cheat: spends a receipt just ahead of its Take",
        ],
    );
}

#[test]
fn a_side_payment_against_a_challenge_is_outbid() {
    let coverage = run_all(SEEDS.map(|seed| staged(seed, Cheat::OutbidChallenge)));
    assert_reached(&[coverage], &["cheat: is outbid for a Challenge"]);
}

#[test]
fn a_challenge_is_lifted_over_a_hostile_floor() {
    let coverage = run_all(SEEDS.map(|seed| staged(seed, Cheat::RaiseFloor)));
    assert_reached(&[coverage], &["cheat: raises the floor over a Challenge", "buried: Challenge"]);
}

#[test]
fn a_false_claim_that_matures_takes_nothing_without_a_seal() {
    assert_reached(
        &[run_all(SEEDS.map(|seed| staged(seed, Cheat::CensorChallenge)))],
        &[
            "cheat: keeps a Challenge out until its claim matures",
            "cheat: tries a Take by the stake's path",
        ],
    );
}

#[test]
fn a_sweep_that_is_held_back_is_replaced() {
    let pinned = |seed| {
        let scenario = staged(seed, Cheat::PinSweeps);
        let tick = 4 * scenario.ticks_per_block;
        let deposits = vec![Deposit { user: 0, value: LOT, pay_tick: tick, open_tick: tick }];
        Scenario { deposits, ..scenario }
    };
    assert_reached(&[run_all(SEEDS.map(pinned))], &["cheat: holds a Sweep back", "quay: mints"]);
}

#[test]
fn an_escape_begins_under_a_full_mempool_with_no_operator() {
    let deserted = |seed| {
        let scenario = staged(seed, Cheat::NeverPay);
        let (ticks, trouble) = (60 * scenario.ticks_per_block, Trouble::Crashed(Disk::Kept));
        let operators = (0..3).map(|id| Seat::Member(Member::Operator(OperatorId(id))));
        let crashes = operators.map(|seat| Fault::Node { seat, trouble, ticks });
        let faults = crashes.chain([Fault::Squeeze { times: 10, ticks }]).map(|it| (1, it));
        let reclaim = Some(ReclaimForm::FromVault);
        let withdrawals = vec![Withdrawal { user: 0, amount: LOT, tick: 1, reclaim }];
        Scenario { faults: faults.collect(), withdrawals, ..scenario }
    };
    assert_reached(&[run_all(SEEDS.map(deserted))], &["buried: Veto of an Escape"]);
}
