//! The fault scenarios in `scenarios/`, unchanged and at full size, each on its own seed. One takes
//! about five minutes, 8 cores and 20 GiB.

use std::path::Path;
use std::process::{Command, Stdio};

fn assert_passes(name: &str) {
    let scenarios = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let out = tempfile::tempdir().expect("there is a temporary folder");
    let mut bench = Command::new(env!("CARGO_BIN_EXE_ferry"));
    bench.arg("bench").arg(scenarios.join(name).with_extension("toml"));
    let ended = bench.arg("--out").arg(out.path()).stderr(Stdio::inherit()).output();
    let ended = ended.expect("ferry runs");
    let report = String::from_utf8_lossy(&ended.stdout);
    println!("{report}");
    // The limits that it missed come last.
    let failures = report.lines().rev().filter(|line| line.starts_with("FAILED"));
    assert!(ended.status.success(), "{}", failures.take(8).collect::<Vec<_>>().join("; "));
}

#[test]
fn bad_week() {
    assert_passes("bad-week");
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

#[test]
fn lights_out() {
    assert_passes("lights-out");
}
