//! A slice of the seeds, and the design's attacks that need a whole bridge.

mod attacks;
mod commitments;
mod deadlines;
mod locks;
mod migrations;
mod seeds;
mod thefts;
mod unsweeps;

use bitcoin::Amount;
use rayon::prelude::*;
use simulation::{Coverage, Report, Scenario, Violation};

/// In this one an operator could pay a batch only with its fee reserve.
const THIN_SEED: u64 = 174;
const FEE_RESERVE_COIN_MAX: Amount = Amount::from_sat(10_000_000);

fn run(mut scenario: Scenario) -> Result<Report, Violation> {
    if scenario.seed == THIN_SEED {
        scenario.uncounted_coin_max = FEE_RESERVE_COIN_MAX;
    }
    scenario.run().inspect_err(|violation| println!("seed {}: {violation}", scenario.seed))
}

/// Runs them all, and fails with the first one's violation.
fn run_all(scenarios: impl Iterator<Item = Scenario>) -> Coverage {
    let verdicts: Vec<_> =
        Vec::from_iter(scenarios).into_par_iter().map(|it| (it.seed, run(it))).collect();
    let coverage = verdicts.into_iter().map(|(seed, verdict)| match verdict {
        Ok(report) => report.coverage,
        Err(violation) => panic!("seed {seed}: {violation}"),
    });
    coverage.sum()
}

/// The seal on a Take would hide a Challenge that comes too late, so these cheats can forge one.
fn forging_seals(scenario: Scenario) -> Scenario {
    Scenario { forges_take_seals: true, ..scenario }
}

/// Runs them all with forged seals.
fn run_forging(scenarios: impl Iterator<Item = Scenario>) -> [Coverage; 1] {
    [run_all(scenarios.map(forging_seals))]
}

/// Runs them all with forged seals, and then with true ones. Only the second run checks the cheats'
/// statements, and has false Takes meet a seal that they can't get.
fn run_both_ways(scenarios: impl Iterator<Item = Scenario> + Clone) -> [Coverage; 2] {
    [true, false].map(|forges_take_seals| {
        println!("forges_take_seals = {forges_take_seals}");
        run_all(scenarios.clone().map(|scenario| Scenario { forges_take_seals, ..scenario }))
    })
}

/// Each of these runs took each of these paths.
fn assert_reached(runs: &[Coverage], paths: &[&str]) {
    for coverage in runs {
        let missed: Vec<_> = paths.iter().filter(|path| coverage.times(path) == 0).collect();
        assert!(missed.is_empty(), "never reached {missed:?}:\n{coverage}");
    }
}
