//! The books must find a late payout, or too dear a one. Operators that will spend nothing on fees pay nobody.

use bitcoin::Amount;
use quay_state::bridge::Member;
use simulation::{Fault, Scenario, Seat, Trouble, Violation, Withdrawal};
use tx_graph::OperatorId;

/// Honest nodes, and one withdrawal in block 5 that is never paid.
fn unpaid(wallet_lots: u64, faults: impl Fn(u32) -> Vec<(u32, Fault)>) -> Scenario {
    let scenario = Scenario::draw(1);
    let (block, amount) = (scenario.ticks_per_block, Amount::from_sat(1_000_000));
    Scenario {
        wallet: scenario.settings.params.lot_max * wallet_lots,
        stormy_blocks: 30,
        cheats: [].into(),
        faults: faults(block),
        payout_fee_max: Amount::ZERO,
        deposits: Vec::new(),
        withdrawals: vec![Withdrawal { user: 0, amount, tick: 5 * block, reclaim: None }],
        ..scenario
    }
}

/// The 12 blocks are counted from where they are with ample coins and no fault.
#[track_caller]
fn assert_late(scenario: Scenario) {
    let late_since = |scenario: Scenario| match scenario.run().err() {
        Some(Violation::Late { since, .. }) => since,
        other => panic!("no late payout was found: {other:?}"),
    };
    let undisturbed = late_since(unpaid(24, |_| Vec::new()));
    assert_eq!(late_since(scenario), undisturbed, "the 12 blocks were restarted");
}

#[test]
fn one_reorg_excuses_no_late_payout() {
    assert_late(unpaid(24, |block| vec![(12 * block, Fault::Reorg { depth: 1, remine: true })]));
}

#[test]
fn a_thin_wallet_that_holds_a_batch_excuses_no_late_payout() {
    assert_late(unpaid(4, |_| Vec::new()));
}

#[test]
fn operators_that_pause_in_turn_excuse_no_late_payout() {
    let pause = |id, block| {
        let seat = Seat::Member(Member::Operator(OperatorId(id)));
        let at = if id == 0 { 10 } else { 14 };
        (at * block, Fault::Node { seat, trouble: Trouble::Paused, ticks: block })
    };
    let operators = Scenario::draw(1).operators;
    assert_late(unpaid(24, |block| (0..operators).map(|id| pause(id, block)).collect()));
}

#[test]
fn one_lost_mempool_excuses_no_late_payout() {
    assert_late(unpaid(24, |block| vec![(12 * block, Fault::Amnesia { ticks: block })]));
}

/// The two cost a payout four of its blocks at most.
#[test]
fn nor_do_two_shallow_reorgs() {
    let reorg = Fault::Reorg { depth: 1, remine: true };
    assert_late(unpaid(24, |block| vec![(8 * block, reorg), (12 * block, reorg)]));
}

/// The batch is 10 blocks old when operators first see it, but no block has left a Payout out. So the
/// books allow no more than the going rate.
#[test]
fn a_batch_that_waited_for_its_operators_does_not_multiply_a_spike() {
    let pause = |id, block| {
        let seat = Seat::Member(Member::Operator(OperatorId(id)));
        (4 * block, Fault::Node { seat, trouble: Trouble::Paused, ticks: 12 * block })
    };
    let operators = Scenario::draw(1).operators;
    let scenario = unpaid(24, |block| {
        let spike = (10 * block, Fault::Fees { times: 250, ticks: 10 * block });
        (0..operators).map(|id| pause(id, block)).chain([spike]).collect()
    });
    crate::simulation::run_all(
        [Scenario { payout_fee_max: Amount::ONE_BTC, ..scenario }].into_iter(),
    );
}

/// Only lost blocks beyond the six that a deadline leaves room for put it off, each by one.
#[test]
fn nor_do_two_deep_reorgs_restart_the_12_blocks() {
    let reorg = Fault::Reorg { depth: 5, remine: true };
    assert_late(unpaid(24, |block| vec![(11 * block, reorg), (16 * block, reorg)]));
}
