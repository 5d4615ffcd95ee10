//! `ferry bench`: plays a scenario on a fresh cluster, audits the record and reports.

mod capacity;
mod clock;
mod crowd;
mod evidence;
mod faults;
mod ledger_recorder;
mod load;
mod machine;
mod meter;
mod progress;
mod report;
mod run;
mod stage;
mod statements;
mod timeline;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::ensure;
pub use capacity::Search;
pub use faults::{FaultPlan, Occurrence, Step};
pub use report::{REPORT_FILE, Report};
pub use run::Run;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::bridge::Override;
use crate::cluster::{HostList, enter_own_network};
use crate::scenario::Scenario;

const UNUSABLE_FILE: u8 = 2;

/// Play a scenario on a fresh cluster, audit it and write a report.
///
/// Exits with 0 if every promise held and every limit was met, 1 if not, and 2 if the file can't be
/// used. docs/reference/scenarios.md describes the file and the report.
#[derive(clap::Args)]
pub struct Bench {
    /// The scenario's TOML file
    scenario: PathBuf,
    /// Where report.json, the record and the nodes' logs go [default: .ferry/bench/NAME]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Use this seed in place of the file's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Multiply every traffic rate by this; with --capacity, the first load tried
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    load: f64,
    /// Search for the highest load, to within 10%, that keeps the promises and the upper limits
    #[arg(long)]
    capacity: bool,
    /// End with no report once so many waits are over a limit that the run can't meet it
    #[arg(long)]
    fail_fast: bool,
    /// Change `lanes` or one of the bridge's settings, such as deposits_per_sweep=1
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Override>,
    /// Leave the nodes' data folders in place, as well as their logs
    #[arg(long)]
    keep_disks: bool,
    /// Write timeline.csv: each stage's queue and each role's CPU, once a block
    #[arg(long)]
    timeline: bool,
    /// Give the users and Keelchain the processor before the bridge's nodes, so that an overload
    /// is offered on time. Anything else that runs on the machine gets it first too
    #[arg(long)]
    users_first: bool,
    /// Run the nodes on the machines that this file lists; see config/hosts.toml
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
}

impl Bench {
    /// Runs the command.
    pub fn main(self) -> ExitCode {
        let (run, folder) = match self.prepare() {
            Ok(prepared) => prepared,
            Err(error) => {
                eprintln!("can't use {}: {error:#}", self.scenario.display());
                return ExitCode::from(UNUSABLE_FILE);
            }
        };
        // Proxies take two sockets for each connection. Children inherit the limit.
        let maximum = getrlimit(Resource::Nofile).maximum;
        let _best_effort = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        let passed = if self.capacity {
            Ok(self.find_capacity(&run, &folder) > 0.0)
        } else {
            play(run.at_load(self.load), &folder).map(|report| report.passed())
        };
        match passed.inspect_err(|error| eprintln!("the run broke down: {error:#}")) {
            Ok(true) => ExitCode::SUCCESS,
            Ok(false) | Err(_) => ExitCode::FAILURE,
        }
    }

    fn prepare(&self) -> anyhow::Result<(Run, PathBuf)> {
        ensure!(self.load > 0.0 && self.load.is_finite(), "--load must be above 0");
        let mut scenario = Scenario::load(&self.scenario)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        let name = self.scenario.file_stem().unwrap_or_default();
        let folder = self.out.clone().unwrap_or_else(|| Path::new(".ferry/bench").join(name));
        if !scenario.regions.is_empty() && self.hosts.is_none() {
            enter_own_network()?;
        }
        let run = Run::new(scenario, &self.set)?.keeping_disks(self.keep_disks);
        let run = run.keeping_timeline(self.timeline).putting_users_first(self.users_first);
        let run = if self.fail_fast { run.giving_up_early() } else { run };
        match &self.hosts {
            Some(file) => Ok((run.on_hosts(HostList::load(file)?)?, folder)),
            None => Ok((run, folder)),
        }
    }

    /// Each run gets a folder of its own, and the report of the best is copied beside them.
    fn find_capacity(&self, run: &Run, folder: &Path) -> f64 {
        let mut search = Search::starting_at(self.load);
        while let Some(load) = search.next_load() {
            eprintln!("trying load {load}");
            let played =
                play(run.at_load(load).giving_up_early(), &folder.join(format!("load-{load}")))
                    .and_then(|report| {
                        if report.carried_its_load() || search.capacity() == 0.0 {
                            report.save(folder)?;
                        }
                        Ok(report.carried_its_load())
                    });
            let passed = played.inspect_err(|error| eprintln!("the run ended early: {error:#}"));
            let passed = passed.unwrap_or(false);
            println!("load {load}: {}", if passed { "carried" } else { "not carried" });
            search.learn(load, passed);
        }
        println!("capacity: {}", search.capacity());
        search.capacity()
    }
}

/// A runtime of its own leaves nothing of one run behind for the next.
fn play(run: Run, folder: &Path) -> anyhow::Result<Report> {
    let (program, runtime) = (std::env::current_exe()?, tokio::runtime::Runtime::new()?);
    let report = runtime.block_on(run.play(&program, folder))?;
    println!("{report}");
    Ok(report)
}
