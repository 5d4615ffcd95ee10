use quay_state::SequencerIndex;
use tx_graph::OperatorId;

use super::*;

const OPERATOR: Member = Member::Operator(OperatorId(0));
const QUORUM: usize = 3;

fn beat(attendance: &mut Attendance, sequencers: u8, operator_answers: bool) -> Vec<Member> {
    let sequencer = |index| Member::Sequencer(SequencerIndex(index));
    let answered = (0..sequencers).map(sequencer).chain(operator_answers.then_some(OPERATOR));
    attendance.record((0..4).map(sequencer).chain([OPERATOR]), &answered.collect(), QUORUM)
}

#[test]
fn only_misses_in_a_row_count() {
    let mut attendance = Attendance::default();
    for answers in [true, false, true, false] {
        assert_eq!(beat(&mut attendance, 4, answers), []);
    }
    assert_eq!(beat(&mut attendance, 4, false), [OPERATOR]);
}

#[test]
fn a_node_that_was_cut_off_blames_nobody_for_that_time() {
    let mut attendance = Attendance::default();
    beat(&mut attendance, 4, true);
    for _ in 0..10 {
        assert_eq!(beat(&mut attendance, 2, false), []);
    }
    assert_eq!(beat(&mut attendance, 4, false), []);
}

#[test]
fn a_member_that_is_still_starting_gets_longer_but_not_for_ever() {
    let mut attendance = Attendance::default();
    for _ in 1..MISSES_AT_START_MAX {
        assert_eq!(beat(&mut attendance, 4, false), []);
    }
    assert_eq!(beat(&mut attendance, 4, false), [OPERATOR]);
}

#[test]
fn a_member_that_others_found_away_gets_no_time_to_start() {
    let mut attendance = Attendance::default();
    attendance.note_started([OPERATOR]);
    assert_eq!([(); 2].map(|()| beat(&mut attendance, 4, false)), [vec![], vec![OPERATOR]]);
}

#[test]
fn one_miss_is_enough_for_a_needed_member_only_if_a_quorum_and_all_others_were_prompt() {
    let listed = |took_ms: &[u64]| {
        let sequencers = (0..).map(SequencerIndex).map(Member::Sequencer);
        let answered = sequencers.zip(took_ms.iter().copied().map(Duration::from_millis)).collect();
        holding_up([OPERATOR], &answered, QUORUM, Duration::from_secs(1))
    };
    assert_eq!(listed(&[5, 10, 400]), [OPERATOR]);
    assert_eq!(listed(&[5, 10]), []);
    assert_eq!(listed(&[5, 10, 20, 600]), []);
}

#[test]
fn sequencers_spread_their_roll_calls_evenly_whenever_each_asks() {
    let at_ms = |seat: u8| {
        let now_ms = 1_200_000 + u64::from(seat) * 7;
        let wait = super::until_roll_call(seat, 12, now_ms, Duration::from_millis(300));
        now_ms + wait.as_millis() as u64
    };
    let expected = BTreeSet::from_iter((1..=12).map(|nth| 1_200_000 + nth * 100));
    assert_eq!(BTreeSet::from_iter((0..12).map(at_ms)), expected);
}

#[test]
fn a_roll_call_waits_for_a_listed_sequencer_only_to_make_up_a_quorum() {
    let heard = |count: u8| {
        let answer = |index| (Member::Sequencer(SequencerIndex(index)), Duration::ZERO);
        BTreeMap::from_iter((0..count).map(answer))
    };
    assert!(is_roll_call_over(0, &heard(3), QUORUM));
    assert!(!is_roll_call_over(0, &heard(2), QUORUM));
    assert!(!is_roll_call_over(1, &heard(4), QUORUM));
}
