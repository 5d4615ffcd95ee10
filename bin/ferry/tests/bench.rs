//! `ferry bench` as a user runs it, on real processes.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

/// The exit code, all that was printed, and the report if one was written.
fn bench(scenario: &Path, options: &[&str]) -> (Option<i32>, String, Option<Value>) {
    let out = tempfile::tempdir().expect("there is a temporary folder");
    let mut command = Command::new(env!("CARGO_BIN_EXE_ferry"));
    command.arg("bench").arg(scenario).args(options).arg("--out").arg(out.path());
    let output = command.output().expect("ferry runs");
    let report = std::fs::read(out.path().join("report.json")).ok();
    let report = report.map(|bytes| serde_json::from_slice(&bytes).expect("the report is JSON"));
    let printed = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    (output.status.code(), printed, report)
}

fn bench_text(text: &str) -> (Option<i32>, String, Option<Value>) {
    let file = tempfile::NamedTempFile::new().expect("there is a temporary folder");
    std::fs::write(&file, text).expect("the file can be written");
    bench(file.path(), &[])
}

fn assert_passes(file: &str) {
    assert_passes_with(file, &[]);
}

fn assert_passes_with(file: &str, options: &[&str]) {
    let (code, printed, report) = bench(&Path::new(env!("CARGO_MANIFEST_DIR")).join(file), options);
    assert_eq!(code, Some(0), "{printed}");
    let report = report.expect("a run writes a report");
    assert_eq!((&report["violations"], &report["unfinished"]), (&0.into(), &0.into()));
}

const TINY: &str = "
    blocks = 4
    keelchain = { block_ms = 500, spacing = 'poisson' }
    cluster = { sequencers = 4, operators = 2, watchers = 0 }
    ledger = { wallets = 10, locked_coins = 10 }
";

#[test]
fn smoke_passes() {
    assert_passes("../../scenarios/smoke.toml");
}

#[test]
fn smoke_passes_with_a_graph_for_each_deposit() {
    assert_passes_with("../../scenarios/smoke.toml", &["--set", "deposits_per_sweep=1"]);
}

#[test]
fn the_promises_hold_through_every_fault() {
    assert_passes("tests/every-fault.toml");
}

#[test]
fn a_crowd_misses_no_news_when_its_relays_are_killed() {
    assert_passes("tests/crowd.toml");
}

#[test]
fn reorgs_that_double_spend_advanced_deposits_cost_lenders_no_more_than_their_limits() {
    assert_passes("tests/advance-reorgs.toml");
}

#[test]
fn operators_get_outbid_vetoes_mined_by_cpfp() {
    assert_passes("../../crates/roles/operator/scenarios/outbid-vetoes.toml");
}

/// Known issue GI1: the false claims outlive their window. Every other limit and promise must hold.
#[test]
fn no_lot_is_taken_while_pins_outbid_the_challenges() {
    let file = "../../crates/roles/operator/scenarios/outbid-challenges.toml";
    let (code, printed, report) = bench(&Path::new(env!("CARGO_MANIFEST_DIR")).join(file), &[]);
    let failures = printed.lines().filter_map(|line| line.strip_prefix("FAILED "));
    let failed = Vec::from_iter(failures.filter_map(|failure| failure.split(' ').next()));
    assert_eq!((code, failed), (Some(1), vec!["false_claims_matured"]), "{printed}");
    assert_eq!(report.expect("a run writes a report")["false_claims_reimbursed"], 0);
}

#[test]
fn three_operators_gather_vetoes_against_a_captured_quay() {
    assert_passes("../../crates/roles/operator/scenarios/veto-by-three.toml");
}

#[test]
fn faults_that_need_a_leader_are_injected_while_no_sequencer_can_name_one() {
    let faults = "fault = [
        { at_block = 1, for_blocks = 2, do = 'kill', role = 'sequencer', count = 4 },
        { at_block = 1, for_blocks = 1, do = 'pause', who = 'leader' },
        { at_block = 1, do = 'reorg', depth = 1, when = 'handoff' },
    ]";
    let (code, printed, report) = bench_text(&format!("{TINY}{faults}"));
    assert_eq!(code, Some(0), "{printed}");
    assert_eq!(report.unwrap()["faults_injected"], 3);
}

#[test]
fn a_late_withdrawal_fails_the_run_though_no_operator_was_live() {
    let outage = "traffic = [{ from_block = 2, withdrawals = 5 }]
        fault = [{ at_block = 0, for_blocks = 24, do = 'kill', role = 'operator', count = 2 }]";
    let (code, printed, report) = bench_text(&format!("{TINY}{outage}"));
    assert_eq!(code, Some(1), "{printed}");
    assert!(printed.contains("FAILED withdrawals_late_excused is"), "{printed}");
    assert_eq!(report.unwrap()["violations"], 0, "{printed}");
}

#[test]
fn a_missed_limit_fails_the_run() {
    let limits = "expect = { processes = 5 }\nexpect_min = { deposits_minted = 1 }";
    let (code, printed, report) = bench_text(&format!("{TINY}{limits}"));
    assert_eq!(code, Some(1), "{printed}");
    assert!(printed.contains("processes is 6") && printed.contains("deposits_minted is 0"));
    assert_eq!(report.unwrap()["violations"], 0);
}

#[test]
fn work_left_after_the_drain_fails_the_run() {
    let (code, printed, report) =
        bench_text(&format!("{TINY}drain_blocks = 0\ntraffic = [{{ deposits = 10 }}]"));
    assert_eq!(code, Some(1), "{printed}");
    assert!(report.unwrap()["unfinished"].as_u64() > Some(0));
}

#[test]
fn a_file_that_cant_be_used_starts_nothing() {
    let (code, printed, report) = bench_text("[[fault]]\nat_block = 1\ndo = 'flood'");
    assert_eq!((code, report), (Some(2), None));
    assert!(printed.contains("`flood`"), "{printed}");
}

#[test]
fn syncs_are_slowed_and_stalled_beside_other_faults() {
    let faults = "traffic = [{ transfers = 5 }]
    fault = [
        { at_block = 0, do = 'slow_syncs', role = 'sequencer', count = 4, delay_ms = 5 },
        { at_block = 0, do = 'slow_syncs', role = 'keelchain', delay_ms = 5 },
        { at_block = 1, for_blocks = 2, do = 'slow_syncs', role = 'sequencer', stall_ms = 50, stall_one_in = 10 },
        { at_block = 1, for_blocks = 1, do = 'kill', role = 'sequencer' },
    ]
    expect_min = { syncs_slowed = 20, syncs_stalled = 1 }";
    let (code, printed, _) = bench_text(&format!("{TINY}{faults}"));
    assert_eq!(code, Some(0), "{printed}");
}

#[test]
fn the_record_of_a_run_that_failed_is_kept_and_can_be_audited_again() {
    let [out, kept] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (file, ferry) = (out.path().join("tiny.toml"), env!("CARGO_BIN_EXE_ferry"));
    for (processes, code) in [(5, 1), (6, 0)] {
        std::fs::write(&file, format!("{TINY}expect = {{ processes = {processes} }}")).unwrap();
        let mut bench = Command::new(ferry);
        bench.arg("bench").arg(&file).arg("--out").arg(out.path()).env("FERRY_KEEP", kept.path());
        assert_eq!(bench.output().unwrap().status.code(), Some(code));
    }
    let copies = Vec::from_iter(kept.path().read_dir().unwrap().map(|it| it.unwrap().path()));
    assert_eq!(copies.len(), 1, "a run that passes leaves no copy");
    for folder in [&copies[0], &out.path().join("failed-1")] {
        let report: Value =
            serde_json::from_slice(&std::fs::read(folder.join("report.json")).unwrap()).unwrap();
        assert_eq!(report["passed"], 0);
        assert!(folder.join("cluster/sequencer-0/log").exists());
        assert!(Command::new(ferry).arg("audit").arg(folder).output().unwrap().status.success());
    }
}
