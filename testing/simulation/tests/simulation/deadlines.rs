//! The books must find a late payout. Here fees that no Payout follows keep one out of the blocks.

use bitcoin::Amount;
use quay_state::bridge::Member;
use simulation::{Fault, Scenario, Seat, Trouble, Violation, Withdrawal};
use tx_graph::OperatorId;

/// Honest nodes, and one withdrawal in block 5 that can't be mined for 15 blocks.
fn squeezed(wallet_lots: u64, faults: impl Fn(u32) -> Vec<(u32, Fault)>) -> Scenario {
    let scenario = Scenario::draw(1);
    let (block, amount) = (scenario.ticks_per_block, Amount::from_sat(1_000_000));
    let squeeze = (2 * block, Fault::Squeeze { times: u8::MAX, ticks: 18 * block });
    Scenario {
        wallet: scenario.settings.params.lot_max * wallet_lots,
        stormy_blocks: 30,
        cheats: [].into(),
        faults: [vec![squeeze], faults(block)].concat(),
        deposits: Vec::new(),
        withdrawals: vec![Withdrawal { user: 0, amount, tick: 5 * block, reclaim: None }],
        ..scenario
    }
}

#[track_caller]
fn assert_late(scenario: Scenario) {
    let violation = scenario.run().err();
    assert!(
        matches!(violation, Some(Violation::Late { .. })),
        "no late payout was found: {violation:?}"
    );
}

#[test]
fn one_reorg_excuses_no_late_payout() {
    assert_late(squeezed(24, |block| vec![(12 * block, Fault::Reorg { depth: 1, remine: true })]));
}

#[test]
fn a_thin_wallet_that_holds_a_batch_excuses_no_late_payout() {
    assert_late(squeezed(4, |_| Vec::new()));
}

#[test]
fn operators_that_pause_in_turn_excuse_no_late_payout() {
    let pause = |id, block| {
        let seat = Seat::Member(Member::Operator(OperatorId(id)));
        let at = if id == 0 { 10 } else { 14 };
        (at * block, Fault::Node { seat, trouble: Trouble::Paused, ticks: block })
    };
    let operators = Scenario::draw(1).operators;
    assert_late(squeezed(24, |block| (0..operators).map(|id| pause(id, block)).collect()));
}

#[test]
#[should_panic(expected = "no late payout was found")] // Known issue K75.
fn one_lost_mempool_excuses_no_late_payout() {
    assert_late(squeezed(24, |block| vec![(12 * block, Fault::Amnesia { ticks: block })]));
}
