//! Every cheat, on small clusters of real processes. Each scenario's lower limits see to it that
//! its cheats really tried.

use std::path::Path;

use harness::bench::{Report, Run};
use harness::scenario::{Cheat, Effect, Scenario};

fn scenario(name: &str) -> Scenario {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cheats");
    Scenario::load(&folder.join(name).with_extension("toml")).expect("the scenario is valid")
}

/// What the scenario's first fault orders.
fn cheats_of(scenario: &mut Scenario) -> &mut Vec<Cheat> {
    let Effect::Cheat(order) = &mut scenario.faults[0].effect else { panic!("it orders no cheat") };
    &mut order.how
}

fn play(scenario: Scenario) -> Report {
    let out = tempfile::tempdir().expect("there is a temporary folder");
    let run = Run::new(scenario, &[]).expect("the scenario can be played");
    let runtime = tokio::runtime::Runtime::new().expect("there is a runtime");
    let playing = run.play(Path::new(env!("CARGO_BIN_EXE_ferry")), out.path());
    runtime.block_on(playing).expect("the run ends with a report")
}

fn assert_passes(scenario: Scenario) -> Report {
    let report = play(scenario);
    assert!(report.passed(), "{report}");
    report
}

/// Thieves that hold the sequencers' keys let the audit show that it sees a theft.
fn assert_robbed(scenario: Scenario) {
    assert_shows_a_theft(&play(scenario));
}

fn assert_shows_a_theft(report: &Report) {
    for key in ["false_claims_reimbursed", "violations_promise_1", "violations_promise_4"] {
        assert!(report.numbers[key] >= 1.0, "{key}\n{report}");
    }
    assert!(!report.passed());
}

#[test]
fn one_honest_operator_pays_for_those_that_pay_wrong_late_or_never() {
    assert_passes(scenario("bad-payers"));
}

#[test]
fn payouts_get_past_pins_and_cycling() {
    assert_passes(scenario("pinned"));
}

#[test]
fn deposits_go_on_past_bad_and_withheld_signatures() {
    assert_passes(scenario("bad-signers"));
}

#[test]
fn false_challenges_cost_honest_operators_nothing() {
    assert_passes(scenario("false-challenges"));
}

#[test]
fn quay_outlasts_sequencers_that_lie_and_censor() {
    assert_passes(scenario("bad-sequencers"));
}

#[test]
fn every_claim_of_a_storm_is_challenged_in_time() {
    assert_passes(scenario("small-storm"));
}

#[test]
fn a_false_claim_that_nobody_watches_takes_its_lot() {
    assert_robbed(scenario("unguarded"));
}

#[test]
fn one_watcher_is_enough_to_stop_it() {
    let mut scenario = scenario("unguarded");
    scenario.cluster.watchers = 1;
    assert_eq!(assert_passes(scenario).numbers["false_claims_mined"], 1.0);
}

#[test]
fn false_claims_take_nothing_though_bribed_miners_leave_out_every_challenge() {
    assert_passes(scenario("bribed"));
}

#[test]
fn bribed_miners_lose_the_vault_its_lots_to_thieves_that_forge_seals() {
    let mut scenario = scenario("bribed");
    cheats_of(&mut scenario).push(Cheat::ForgeTakeSeals);
    assert_robbed(scenario);
}

#[test]
fn a_false_claim_that_matures_with_no_bribe_fails_the_run_though_it_takes_nothing() {
    let mut scenario = scenario("unguarded");
    cheats_of(&mut scenario).retain(|cheat| *cheat != Cheat::ForgeTakeSeals);
    let report = play(scenario);
    let numbers =
        ["false_claims_matured", "violations", "unfinished"].map(|key| report.numbers[key]);
    assert_eq!((numbers, report.passed()), ([1.0, 0.0, 0.0], false), "{report}");
}

#[test]
fn the_veto_stops_a_captured_quay() {
    assert_passes(scenario("vetoed"));
}

#[test]
#[should_panic(expected = "the vault was robbed")] // Known issue K46.
fn without_the_veto_a_captured_quay_and_its_operators_rob_the_vault() {
    let mut scenario = scenario("vetoed");
    scenario.cluster.veto_operators = 0;
    let report = play(scenario);
    if !report.passed() {
        assert_shows_a_theft(&report);
        panic!("the vault was robbed");
    }
}

#[test]
fn a_cheating_watcher_spares_its_accomplices_until_the_fault_is_undone() {
    assert_passes(scenario("repentant"));
}

#[test]
fn an_operator_that_turns_honest_challenges_its_own_claims() {
    let mut scenario = scenario("repentant");
    scenario.cluster.watchers = 0;
    let spell = scenario.faults.remove(0).for_blocks;
    scenario.faults[0].for_blocks = spell;
    assert_passes(scenario);
}
