//! A Sweep that no block takes for a week.

use bitcoin::Amount;
use simulation::{Deposit, Fault, Scenario, Shift};
use tx_graph::OperatorId;

/// The deposit is mined, and then every block is empty until its Sweep is overdue.
fn overdue() -> Scenario {
    let mut scenario = Scenario::draw(1);
    let block = scenario.ticks_per_block;
    let (value, week) = (Amount::from_int_btc(3), 1_040 * block);
    scenario.deposits = vec![Deposit { user: 0, value, pay_tick: 4 * block, open_tick: 0 }];
    scenario.faults =
        vec![(5 * block, Fault::Amnesia { ticks: week }), (5 * block + week, Fault::OverdueSweep)];
    (scenario.cheats, scenario.withdrawals) = Default::default();
    (scenario.forges_take_seals, scenario.settings.params.veto_operators) = (false, 0);
    scenario
}

#[test]
fn an_overdue_sweep_is_not_minted_for_and_its_deposit_comes_back_and_is() {
    let coverage = overdue().run().unwrap().coverage;
    let paths = ["buried: overdue Sweep", "buried: Unsweep", "buried: Sweep", "buried: Refund"];
    assert_eq!(paths.map(|path| coverage.times(path)), [1, 1, 1, 0]);
}

#[test]
fn so_it_does_if_every_operator_has_rotated_meanwhile_and_their_old_keys_then_go() {
    let mut scenario = overdue();
    let (operators, tick) = (scenario.operators, 20 * scenario.ticks_per_block);
    scenario.shifts = (0..operators).map(|id| (tick, Shift::Rotate(OperatorId(id)))).collect();
    let coverage = scenario.run().unwrap().coverage;
    assert_eq!(coverage.times("buried: Unsweep"), 1);
    assert_eq!(coverage.times("quay: lets an operator go"), u64::from(operators));
}
