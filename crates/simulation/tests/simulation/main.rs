//! A slice of the seeds, and the design's attacks that need a whole bridge.

mod attacks;
mod seeds;

use rayon::prelude::*;
use simulation::{Coverage, Scenario};

/// Runs them all, and fails with the first one's violation.
fn run_all(scenarios: impl Iterator<Item = Scenario>) -> Coverage {
    let verdicts: Vec<_> =
        Vec::from_iter(scenarios).into_par_iter().map(|it| (it.seed, it.run())).collect();
    let coverage = verdicts.into_iter().map(|(seed, verdict)| match verdict {
        Ok(report) => report.coverage,
        Err(violation) => panic!("seed {seed}: {violation}"),
    });
    coverage.sum()
}

fn assert_reached(coverage: &Coverage, paths: &[&str]) {
    let missed: Vec<_> = paths.iter().filter(|path| coverage.times(path) == 0).collect();
    assert!(missed.is_empty(), "never reached {missed:?}:\n{coverage}");
}
