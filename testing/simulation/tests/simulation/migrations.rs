//! Every cheat also refuses migrations. A run doesn't end until each lot that needs one has moved.

use simulation::{Cheat, Scenario};

use crate::simulation::{assert_reached, run_all};

fn refusing(mut scenario: Scenario) -> Scenario {
    scenario.settings.params.veto_operators = 0;
    scenario.cheats.values_mut().for_each(|cheats| cheats.extend([Cheat::RefuseMigrations]));
    scenario
}

#[test]
fn no_cheat_keeps_a_lot_from_a_newcomer_or_from_a_new_escape() {
    assert_reached(
        &[run_all((0..60).map(Scenario::draw_shifting).map(refusing))],
        &[
            "cheat: refuses a migration",
            "quay: a lot is migrated by rescue",
            "quay: seats a newcomer",
        ],
    );
}

#[test]
fn nor_while_sequencers_are_replaced() {
    assert_reached(
        &[run_all((0..40).map(Scenario::draw_replacing).map(refusing))],
        &["quay: a lot is migrated by rescue", "quay: outlives the founders' seal"],
    );
}
