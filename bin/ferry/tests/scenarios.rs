//! The fault scenarios in `scenarios/`, unchanged and at full size, each on its own seed. One takes
//! about five minutes, 8 cores and 20 GiB.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

fn file(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(name).with_extension("toml")
}

fn bench(file: &Path, out: &Path) -> Command {
    let mut bench = Command::new(env!("CARGO_BIN_EXE_ferry"));
    bench.arg("bench").arg(file).arg("--out").arg(out);
    bench
}

/// Why a run failed, last reason first, or nothing if it passed.
fn failures(bench: &mut Command) -> Vec<String> {
    let mut run = bench.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().expect("ferry runs");
    let progress = BufReader::new(run.stderr.take().expect("it is piped")).lines();
    let progress = progress.map_while(Result::ok).inspect(|line| eprintln!("{line}"));
    let failures = std::thread::scope(|scope| {
        let is_breakdown = |line: &String| line.starts_with("the run broke down");
        let breakdown = scope.spawn(move || Vec::from_iter(progress.filter(is_breakdown)));
        let report = std::io::read_to_string(run.stdout.take().expect("it is piped"));
        let report = report.expect("the report is text");
        println!("{report}");
        let missed = report.lines().rev().filter(|line| line.starts_with("FAILED")).take(8);
        Vec::from_iter(missed.map(str::to_owned).chain(breakdown.join().expect("it only reads")))
    });
    let status = run.wait().expect("ferry ends");
    assert_eq!(status.success(), failures.is_empty(), "ferry ended with {status}");
    failures
}

fn assert_passes(name: &str) {
    let out = tempfile::tempdir().expect("there is a temporary folder");
    assert_eq!(failures(&mut bench(&file(name), out.path())), [""; 0]);
}

#[test]
fn bad_week() {
    assert_passes("bad-week");
}

#[test]
fn bad_week_on_slow_disks() {
    let out = tempfile::tempdir().expect("there is a temporary folder");
    let (week, scenario) = (file("bad-week"), out.path().join("scenario.toml"));
    let week = std::fs::read_to_string(week).expect("the scenario is shipped");
    std::fs::write(&scenario, week + include_str!("slow-disks.toml")).expect("there is room");
    assert_eq!(failures(bench(&scenario, out.path()).arg("--fail-fast")), [""; 0]);
}

#[test]
fn captured_quay() {
    assert_passes("captured-quay");
}

#[test]
fn claim_storm() {
    assert_passes("claim-storm");
}

#[test]
fn committee_turns_over() {
    assert_passes("committee-turns-over");
}

#[test]
fn handoff_reorgs() {
    assert_passes("handoff-reorgs");
}

/// This one runs on the disk that holds the build, with no delay added, wherever the others run.
#[test]
fn lights_out() {
    let out = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).expect("there is room");
    let mut bench = bench(&file("lights-out"), out.path());
    assert_eq!(failures(bench.env_remove("LD_PRELOAD")), [""; 0]);
}
