//! Scenarios just as their seeds draw them.

use simulation::Scenario;

use crate::simulation::{assert_reached, run_all, run_both_ways, run_forging};

#[test]
fn a_slice_of_seeds_keeps_every_promise() {
    let coverage = run_both_ways((0..200).map(Scenario::draw));
    assert_reached(
        &coverage,
        &[
            "buried: Challenge",
            "buried: Escape",
            "buried: Merge",
            "buried: Refund",
            "buried: Sweep by rescue",
            "buried: Take",
            "buried: Veto",
            "buried: Veto of an Escape",
            "buried: Void",
            "buried: escape payout",
            "cheat: asks for a second share",
            "cheat: claims an unswept lot",
            "cheat: pins a baton",
            "cheat: proposes false facts",
            "cheat: stores a false graph",
            "quay: has a budget of work",
            "quay: learns of several blocks at once",
            "quay: plans a pooled Sweep",
            "quay: returns a lock",
            "quay: slashes",
            "quay: unlocks a lock",
            "reorg: double-spends a deposit",
            "reorg: learnt at a handoff",
            "reorg: revives a loser",
        ],
    );
    assert_reached(&coverage, &["signing: a Take's seal is stored", "buried: prompt Take"]);
}

#[test]
fn a_slice_of_seeds_keeps_every_promise_while_operators_come_and_go() {
    let coverage = run_both_ways((0..200).map(Scenario::draw_shifting));
    assert_reached(
        &coverage,
        &[
            "quay: seats a newcomer",
            "quay: rotates a key",
            "quay: a rotated-to key sends its old key credit",
            "quay: lets an operator go",
            "quay: a lot is migrated",
            "quay: a lot is migrated by a plan that it had given up",
        ],
    );
}

#[test]
fn a_slice_of_seeds_keeps_every_promise_while_sequencers_are_replaced() {
    let coverage = run_both_ways((0..200).map(Scenario::draw_replacing));
    assert_reached(&coverage, &["quay: replaces a sequencer", "quay: outlives the founders' seal"]);
}

#[test]
fn a_slice_of_seeds_keeps_every_promise_while_lenders_advance_deposits() {
    let coverage = run_all((0..100).map(|seed| Scenario::draw(seed).with_lenders()));
    assert_reached(&[coverage], &["quay: a deposit is advanced", "lender: stops"]);
}

#[test]
fn a_slice_of_seeds_keeps_every_promise_at_productions_timing() {
    let coverage = run_all((0..48).map(Scenario::draw_production));
    let squeeze = "keelchain: block under a floor above the normal rate";
    assert!(
        coverage.times("quay: block, empty or not") > 2_000 * coverage.times("keelchain: block")
    );
    assert_reached(
        &[coverage],
        &[
            squeeze,
            "buried: Challenge",
            "buried: Take",
            "buried: Refund",
            "cheat: holds a Sweep back",
        ],
    );
}

/// In half of these the attesters cheat, and in some only one operator is honest.
#[test]
fn a_slice_of_seeds_keeps_every_promise_while_operators_are_light() {
    let kinds = (0..100).map(Scenario::draw).chain((0..40).map(Scenario::draw_replacing));
    let faulty = (100..130).map(|seed| Scenario::draw(seed).with_faulty_nodes());
    let scenarios = kinds.chain(faulty).chain((0..8).map(Scenario::draw_production));
    assert_reached(
        &[run_all(scenarios.map(Scenario::with_light_operators))],
        &[
            "trust: a light operator claims",
            "trust: a light operator becomes full",
            "trust: starts from an attested block",
        ],
    );
}

#[test]
fn a_slice_of_seeds_keeps_every_promise_while_operators_report_their_coins() {
    let scenarios = (0..60).map(Scenario::draw).chain((0..60).map(Scenario::draw_hard_times));
    assert_reached(
        &[run_all(scenarios.map(Scenario::with_float_reports))],
        &["user: finds operators short of coins", "cheat: reports a false float"],
    );
}

/// Each hash map is keyed afresh, so its order differs between the two runs.
#[test]
fn a_seed_replays_exactly() {
    for seed in 0..24 {
        assert_eq!(Scenario::draw(seed).run(), Scenario::draw(seed).run(), "seed {seed}");
    }
}

/// A seed's scenario under many runs of luck, so that it still finds its bug after a change that
/// shifts the dice.
fn variations(seed: u64) -> impl Iterator<Item = Scenario> {
    (seed..seed + 16).map(move |luck| Scenario { seed: luck, ..Scenario::draw(seed) })
}

#[test]
fn seed_134_a_sweep_takes_deposits_from_before_and_after_a_replacement() {
    run_forging((134..150).map(|luck| Scenario { seed: luck, ..Scenario::draw_replacing(134) }));
}

#[test]
fn seed_7718_a_spike_is_paid_for_users_who_cant_wait_it_out_but_not_for_an_empty_batch() {
    let lucks = (7..23).map(|luck| Scenario { seed: luck, ..Scenario::draw_replacing(7718) });
    crate::simulation::run_all(lucks);
}

#[test]
fn seed_11987_a_chore_from_before_a_crash_does_not_get_an_operator_barred() {
    run_forging(variations(11987));
}

#[test]
fn seed_8691_a_late_payout_does_not_multiply_a_spike_in_full() {
    run_forging(variations(8691));
}

#[test]
fn seed_22321_a_void_that_was_held_back_is_replaced_though_fees_have_fallen() {
    run_forging(variations(22321).chain([16582, 20286].map(Scenario::draw)));
}

#[test]
fn seed_4942_lots_are_rolled_though_one_coordinator_has_benched_their_signer() {
    run_forging([4942, 3532].into_iter().map(Scenario::draw_shifting));
}

#[test]
fn seed_7553_a_merge_that_lost_a_receipt_to_its_rival_is_asked_for_again() {
    run_forging([7553].into_iter().map(Scenario::draw_replacing));
}

#[test]
fn seed_20041_a_void_does_not_strand_a_user_who_still_wants_to_be_paid() {
    run_forging(variations(20041));
}

#[test]
fn seed_1671_a_release_with_time_to_spare_waits_out_a_spike() {
    run_forging([1671].into_iter().map(Scenario::draw_production));
}

#[test]
fn seed_8473_a_plan_whose_sealer_is_replaced_is_made_again() {
    run_forging([8473].into_iter().map(Scenario::draw_replacing));
}

#[test]
fn seed_9623_an_announcement_that_a_miner_holds_back_is_replaced() {
    run_forging([1626, 9623].into_iter().map(Scenario::draw));
}

#[test]
fn seed_23015_the_only_operator_with_seeds_is_not_kept_on_the_bench() {
    run_forging([23015].into_iter().map(Scenario::draw));
}

#[test]
fn seed_4923_a_small_straggler_is_claimed_while_a_large_one_is_saved_for() {
    run_forging([4923].into_iter().map(Scenario::draw_replacing));
}

#[test]
fn seed_18243_a_payout_in_a_block_of_stakes_pays_no_more_than_the_market_asks() {
    let others = [Scenario::draw_shifting(7088), Scenario::draw_replacing(7718)];
    run_forging([Scenario::draw(18243)].into_iter().chain(others));
}

#[test]
fn seed_1336_a_challenge_that_is_seen_on_both_its_inputs_is_not_yet_buried() {
    run_all([422, 1336, 4401, 6634].into_iter().map(Scenario::draw));
}

#[test]
fn seed_20044_one_reorg_makes_no_payout_late() {
    let scenario = variations(20041).find(|it| it.seed == 20_044).unwrap();
    crate::simulation::forging_seals(scenario)
        .run()
        .unwrap_or_else(|violation| panic!("{violation}"));
}

#[test]
fn seed_2710335_an_operator_with_ample_coins_is_in_every_lot() {
    Scenario::draw_replacing(2_710_335).run().unwrap_or_else(|violation| panic!("{violation}"));
}

#[test]
fn a_slice_of_seeds_keeps_every_promise_with_poor_wallets_small_lots_and_high_fees() {
    let coverage = run_all((0..40).map(Scenario::draw_hard_times));
    assert_reached(&[coverage], &["buried: Take", "fault: fee spike"]);
}

#[test]
fn a_slice_of_seeds_keeps_every_promise_while_members_nodes_lag_fork_or_have_no_estimate() {
    let scenarios = (0..60).map(Scenario::draw).chain((0..10).map(Scenario::draw_hard_times));
    let coverage = run_all(scenarios.map(Scenario::with_faulty_nodes));
    let faults = [
        "fault: a node lags",
        "fault: a node mines a block of its own",
        "fault: a node has no estimate",
    ];
    assert_reached(&[coverage], &faults);
}

#[test]
fn a_slice_of_seeds_sweeps_a_large_deposit_whose_pool_is_outbid() {
    run_all((0..8).map(|seed| Scenario::draw_hard_times(seed).with_a_stuck_pool()));
}
