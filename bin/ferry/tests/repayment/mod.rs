//! Operators are repaid as soon as a Release is buried, whoever is away. With the veto on they wait.

use std::collections::BTreeMap;
use std::path::Path;

use harness::bench::Run;
use harness::scenario::Scenario;

const WITHDRAWALS: &str = include_str!("withdrawals.toml");
/// Lots of 50 coins, so that a short run earns several.
const SMALL_LOTS: &str = "lot_max=5_000_000_000";

/// The numbers of a run that passed, with these tables added to its file.
fn play(tables: &str, settings: &[&str]) -> BTreeMap<String, f64> {
    play_file(&[WITHDRAWALS, tables].concat(), settings)
}

fn play_file(text: &str, settings: &[&str]) -> BTreeMap<String, f64> {
    let out = tempfile::tempdir().expect("there is a temporary folder");
    let file = out.path().join("scenario.toml");
    std::fs::write(&file, text).expect("the file can be written");
    let settings = settings.iter().chain([&SMALL_LOTS]);
    let settings: Vec<_> = settings.map(|it| it.parse().expect("it is a setting")).collect();
    let scenario = Scenario::load(&file).expect("the scenario is valid");
    let run = Run::new(scenario, &settings).expect("the scenario can be played");
    let runtime = tokio::runtime::Runtime::new().expect("there is a runtime");
    let folder = out.path().join("run");
    let report = runtime.block_on(run.play(Path::new(env!("CARGO_BIN_EXE_ferry")), &folder));
    let report = report.expect("the run ends with a report");
    assert!(report.passed(), "{report}");
    report.numbers
}

/// The numbers of a run in which one operator has this fault, and no claim waits for the window.
fn repaid_promptly_despite(fault: &str) -> BTreeMap<String, f64> {
    let numbers = play(&format!("[[fault]]\nat_block = 0\nrole = 'operator'\n{fault}"), &[]);
    assert!(numbers["claims_reimbursed_early"] >= 2.0, "{numbers:?}");
    assert_eq!(numbers["claims_reimbursed_early"], numbers["claims_reimbursed"]);
    numbers
}

fn assert_repaid_promptly_despite_a_cheat(how: &str) {
    // Only deposits ask an operator for a signature.
    let fault = format!("do = 'cheat'\nhow = '{how}'\n[[traffic]]\ndeposits = 1");
    let numbers = repaid_promptly_despite(&fault);
    assert!(numbers[&format!("attempts_{how}")] >= 1.0, "{numbers:?}");
}

#[test]
fn prompt_takes_land_with_a_signer_dead() {
    assert_eq!(repaid_promptly_despite("do = 'kill'")["claimed_coins_share"], 1.0);
}

#[test]
fn with_the_veto_on_every_take_waits() {
    assert_eq!(play("", &["veto_operators=1"])["claims_reimbursed_early"], 0.0);
}

#[test]
fn prompt_takes_land_when_one_signer_withholds_its_share() {
    assert_repaid_promptly_despite_a_cheat("withhold_signatures");
}

#[test]
fn prompt_takes_land_when_one_signer_spoils_its_share() {
    assert_repaid_promptly_despite_a_cheat("bad_signatures");
}

/// Takes fall due from about block 45. Were they to wait for Quay, none would be mined before 90.
#[test]
fn stored_seals_repay_while_every_sequencer_is_down() {
    let halt =
        "[[fault]]\nat_block = 35\nfor_blocks = 55\ndo = 'kill'\nrole = 'sequencer'\ncount = 4";
    let scenario = WITHDRAWALS
        .replace("blocks = 12", "blocks = 36")
        .replace("[[traffic]]", "[[traffic]]\nto_block = 12");
    let numbers = play_file(&[&scenario, halt].concat(), &["veto_operators=1"]);
    assert!(numbers["reimbursement_wait_blocks_p50"] < 70.0, "{numbers:?}");
}
