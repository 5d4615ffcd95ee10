use std::time::{Duration, SystemTime};

use commonware_consensus::types::View;

use super::{Opening, TurnClock};
use crate::Timing;

fn at(ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(ms)
}

/// Turns of 30 s, which are views 1 to 600, 601 to 1,200, and so on.
fn clock() -> TurnClock {
    let timing = Timing::new(Duration::from_secs(30));
    TurnClock { timing, turn: View::zero(), began: at(0), last_block: at(0) }
}

#[test]
fn a_leader_beats_until_its_turn_is_up_and_then_declines() {
    let mut clock = clock();
    let mut opening = |view, ms| clock.opening(View::new(view), at(ms), 1);
    assert_eq!(
        opening(1, 1_000),
        Some(Opening { until: at(1_600), heartbeat: true, is_hasty: false })
    );
    assert_eq!(
        opening(50, 30_800),
        Some(Opening { until: at(31_000), heartbeat: false, is_hasty: false })
    );
    assert_eq!(opening(51, 31_001), None);
}

#[test]
fn a_leader_that_overstays_is_refused_and_the_next_is_not() {
    let mut clock = clock();
    let mut is_overdue = |view, ms| clock.is_overdue(View::new(view), at(ms), 1);
    assert!(!is_overdue(1, 0));
    assert!(!is_overdue(50, 31_200));
    assert!(is_overdue(51, 31_201));
    assert!(!is_overdue(601, 90_000));
    assert!(!is_overdue(602, 90_025));
}

#[test]
fn on_slow_links_only_the_last_view_may_run_past_the_turn() {
    let mut clock = clock();
    let mut is_allowed = |view, ms, stretch| {
        let (view, now) = (View::new(view), at(ms));
        [clock.opening(view, now, stretch).is_some(), !clock.is_overdue(view, now, stretch)]
    };
    assert_eq!(is_allowed(1, 0, 8), [true; 2]);
    assert_eq!(is_allowed(599, 50_000, 8), [false; 2]);
    assert_eq!(is_allowed(600, 50_000, 1), [false; 2]);
    assert_eq!(is_allowed(600, 50_000, 8), [true; 2]);
}
