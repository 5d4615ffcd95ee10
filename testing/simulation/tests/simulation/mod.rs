//! A slice of the seeds, and the design's attacks that need a whole bridge.

mod attacks;
mod deadlines;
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

/// A seal on the Take would hide a Challenge that comes too late, and a bridge has one by default.
/// So a scenario is played both ways.
fn with_sealed_takes(mut scenario: Scenario, sealed_takes: bool) -> Scenario {
    scenario.settings.params.sealed_takes = sealed_takes;
    scenario
}

/// Runs them all without the second lock, and then with it.
fn run_both_ways(scenarios: impl Iterator<Item = Scenario>) -> [Coverage; 2] {
    let scenarios = Vec::from_iter(scenarios);
    [false, true].map(|sealed_takes| {
        println!("sealed_takes = {sealed_takes}");
        run_all(scenarios.iter().map(|it| with_sealed_takes(it.clone(), sealed_takes)))
    })
}

/// Each of these runs took each of these paths.
fn assert_reached(runs: &[Coverage], paths: &[&str]) {
    for coverage in runs {
        let missed: Vec<_> = paths.iter().filter(|path| coverage.times(path) == 0).collect();
        assert!(missed.is_empty(), "never reached {missed:?}:\n{coverage}");
    }
}
