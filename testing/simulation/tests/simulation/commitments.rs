//! The seeds' faults and cheats, on a bridge that has lanes to spare for Quay commitments.

use quay_state::bridge::BLOCK_BATCHES;
use simulation::Scenario;

use super::{assert_reached, run_all};

fn with_spare_lanes(scenario: Scenario) -> Scenario {
    Scenario { lanes: BLOCK_BATCHES + 5, ..scenario }
}

#[test]
fn commitments_are_buried_through_faults_reorgs_and_changes_of_members() {
    let draws = [
        Scenario::draw,
        Scenario::draw_shifting,
        Scenario::draw_replacing,
        Scenario::draw_hard_times,
    ];
    let runs = draws.map(|draw| run_all((0..4).map(draw).map(with_spare_lanes)));
    assert_reached(&runs, &["buried: Quay commitment"]);
}
