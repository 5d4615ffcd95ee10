//! Runs a range of seeds in parallel, or one with a trace.

use std::{ops::Range, process::ExitCode, time::Instant};

use clap::Parser;
use rayon::prelude::*;
use simulation::{Coverage, Scenario};

/// Simulates the whole bridge under faults and cheats, and checks its promises at every step.
#[derive(Parser)]
struct Arguments {
    /// One seed, or a range such as 0..1000.
    #[arg(long, value_parser = simulation::parse_seeds)]
    seeds: Range<u64>,
    /// How many seeds run at once. The default is one for each core.
    #[arg(long, default_value_t = 0)]
    threads: usize,
    /// Prints each scenario and all that happens in it. Use it with one seed.
    #[arg(long)]
    trace: bool,
    /// Draws scenarios in which operators also join, leave and rotate.
    #[arg(long)]
    shifting: bool,
    /// Draws scenarios in which sequencers are also replaced. In half of them operators change too.
    #[arg(long, conflicts_with = "shifting")]
    replacing: bool,
    /// Draws scenarios of all three kinds at production's timing: its timeouts, 2,400 Quay blocks
    /// to a Keelchain block, 30-second turns and, in half of them, a full mempool.
    #[arg(long, conflicts_with_all = ["shifting", "replacing"])]
    production: bool,
    /// Draws scenarios with small lots, poor or fragmented wallets, and fees that rise or stay high.
    #[arg(long, conflicts_with_all = ["shifting", "replacing", "production"])]
    hard_times: bool,
    /// Adds two lenders, and has every depositor ask for an advance.
    #[arg(long)]
    lending: bool,
    /// Has members' own Keelchain nodes lag, fork or lack a fee estimate, and their requests expire.
    #[arg(long)]
    faulty_nodes: bool,
    /// Adds three attesters, who may cheat, so that the other operators are light.
    #[arg(long)]
    light: bool,
    /// Has operators report their coins, and cheats false ones, so that those limit deadlines.
    #[arg(long)]
    reporting: bool,
    /// Adds a Sweep of one large deposit and many small ones, which a lasting jump in fees outbids.
    #[arg(long)]
    stuck_pool: bool,
    /// Prints each seed's last Keelchain block and a hash of all its Quay blocks. A change that
    /// only moves or renames code must leave these lines as they were.
    #[arg(long)]
    fingerprints: bool,
}

fn main() -> anyhow::Result<ExitCode> {
    let Arguments {
        seeds,
        threads,
        trace,
        shifting,
        replacing,
        production,
        hard_times,
        lending,
        faulty_nodes,
        light,
        reporting,
        stuck_pool,
        fingerprints,
    } = Arguments::parse();
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global()?;
    if trace {
        tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false).init();
    }
    let (started, count) = (Instant::now(), seeds.end.saturating_sub(seeds.start));
    let run = |seed| {
        let scenario = match (shifting, replacing) {
            _ if production => Scenario::draw_production(seed),
            _ if hard_times => Scenario::draw_hard_times(seed),
            (true, _) => Scenario::draw_shifting(seed),
            (_, true) => Scenario::draw_replacing(seed),
            _ => Scenario::draw(seed),
        };
        let scenario = if lending { scenario.with_lenders() } else { scenario };
        let scenario = if faulty_nodes { scenario.with_faulty_nodes() } else { scenario };
        let scenario = if stuck_pool { scenario.with_a_stuck_pool() } else { scenario };
        let scenario = if light { scenario.with_light_operators() } else { scenario };
        let scenario = if reporting { scenario.with_float_reports() } else { scenario };
        tracing::info!("{scenario:#?}");
        let verdict = scenario.run().inspect_err(|violation| println!("seed {seed}: {violation}"));
        let report = verdict.ok()?;
        if fingerprints {
            println!("seed {seed}: {} {}", report.keelchain, report.quay);
        }
        Some(report.coverage)
    };
    let passed: Vec<Coverage> = seeds.into_par_iter().filter_map(run).collect();
    let failed = count - passed.len() as u64;
    println!("{}", passed.into_iter().sum::<Coverage>());
    println!("{count} seeds, {failed} failed, {:.1?}", started.elapsed());
    Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
