//! Locks, and requests that pay many, amid whatever else a seed draws.

use simulation::Scenario;

use crate::simulation::{assert_reached, run_all};

#[test]
fn each_lock_ends_once() {
    let coverage = run_all((0..12).map(|seed| Scenario { locks: 12, ..Scenario::draw(seed) }));
    assert_reached(&[coverage], &["quay: unlocks a lock", "quay: returns a lock"]);
}
