use std::time::{Duration, SystemTime};

use consensus::{Seat, Status};

use super::{ForwardTargets, Signs};

#[test]
fn only_leaders_are_told_while_quay_is_busy_and_well() {
    let mut forward_targets = ForwardTargets::default();
    let mut told_at = |second, is_busy, is_overdue, backoff| {
        let (leader, next_leader) = (Some(Seat(7)), Some(Seat(2)));
        let status = &Status { leader, next_leader, backoff, ..Status::default() };
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(second);
        forward_targets.leaders(&Signs { status, is_busy, is_overdue, turn: Duration::ZERO }, now)
    };
    let leaders = Some([Seat(7), Seat(2)]);
    assert_eq!(told_at(0, false, false, 0), None, "quiet");
    assert_eq!(told_at(1, true, false, 0), leaders);
    assert_eq!(told_at(2, false, false, 0), leaders, "one small block");
    assert_eq!(told_at(3, false, false, 0), None, "quiet again");
    assert_eq!(told_at(4, true, true, 0), None, "a request is overdue");
    assert_eq!(told_at(5, true, false, 0), None, "one was a moment ago");
    assert_eq!(told_at(6, true, false, 0), leaders);
    assert_eq!(told_at(7, true, false, 1), None, "the timeouts are stretched");
}

#[test]
fn everyone_is_told_if_a_turn_can_be_over_before_a_request_arrives() {
    let (leader, next_leader, round_trip) =
        (Some(Seat(7)), Some(Seat(2)), Duration::from_millis(200));
    let status = &Status { leader, next_leader, round_trip, is_far: true, ..Status::default() };
    let told = |turn_ms| {
        let turn = Duration::from_millis(turn_ms);
        let signs = Signs { status, is_busy: true, is_overdue: false, turn };
        ForwardTargets::default().leaders(&signs, SystemTime::UNIX_EPOCH)
    };
    assert_eq!([told(100), told(30_000)], [None, Some([Seat(7), Seat(2)])]);
}
