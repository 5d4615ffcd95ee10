//! A Sweep that no block takes for a week.

use bitcoin::Amount;
use simulation::{Deposit, Fault, Scenario};

/// The deposit is mined, and then every block is empty until its Sweep is overdue.
#[test]
fn an_overdue_sweep_is_not_minted_for_and_its_deposit_comes_back_and_is() {
    let mut scenario = Scenario::draw(1);
    let block = scenario.ticks_per_block;
    let (value, week) = (Amount::from_int_btc(3), 1_040 * block);
    scenario.deposits = vec![Deposit { user: 0, value, pay_tick: 4 * block, open_tick: 0 }];
    scenario.faults =
        vec![(5 * block, Fault::Amnesia { ticks: week }), (5 * block + week, Fault::OverdueSweep)];
    (scenario.cheats, scenario.withdrawals) = Default::default();
    (scenario.settings.params.sealed_takes, scenario.settings.params.veto_operators) = (true, 0);
    let coverage = scenario.run().unwrap().coverage;
    let paths = ["buried: overdue Sweep", "buried: Unsweep", "buried: Sweep", "buried: Refund"];
    assert_eq!(paths.map(|path| coverage.times(path)), [1, 1, 1, 0]);
}
