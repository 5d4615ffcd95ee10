use std::time::{Duration, SystemTime};

use commonware_consensus::types::View;

use super::Pacer;
use super::echoes::Echoes;
use crate::{Seat, Timing};

const SEQUENCERS: u64 = 12;

/// Plays `rounds` of turns with one view each, in which the seats below `wasters` time out. Returns
/// how many turns each seat was given.
fn play(
    (pacer, now): &mut (Pacer, SystemTime),
    rounds: std::ops::Range<u64>,
    wasters: u16,
) -> Vec<u64> {
    let (mut given, mut by_block) = (vec![0; SEQUENCERS as usize], true);
    for view in rounds.start * SEQUENCERS + 1..=rounds.end * SEQUENCERS {
        let leader = Seat((view % SEQUENCERS) as u16);
        let is_given = !pacer.enter(View::new(view), leader, by_block, *now);
        given[usize::from(leader.0)] += u64::from(is_given);
        by_block = is_given && leader.0 >= wasters;
        if by_block {
            pacer.confirmed();
        }
        let is_wasted = is_given && !by_block;
        *now +=
            Duration::from_millis(if is_wasted { 400 * u64::from(pacer.stretch()) } else { 10 });
    }
    given
}

fn pacer() -> Pacer {
    Pacer::new(Timing::new(Duration::from_millis(50)), Seat(11), SEQUENCERS as usize, 9)
}

#[test]
fn leaders_that_waste_turns_get_few_until_they_mend() {
    let mut node = (pacer(), SystemTime::UNIX_EPOCH);
    let given = play(&mut node, 0..64, 3);
    assert!(given[..3].iter().all(|turns| (2..=5).contains(turns)), "{given:?}");
    assert_eq!((&given[3..], node.0.stretch()), (&[64; 9][..], 1));
    play(&mut node, 64..160, 0);
    assert_eq!(play(&mut node, 160..170, 0), [10; 12]);
}

#[test]
fn a_leader_is_passed_over_by_all_or_none_whatever_each_has_counted_itself() {
    let passes_over = |has_own_strike, accusers: u16| {
        let (mut pacer, mut against) = (pacer(), [0; SEQUENCERS as usize]);
        if has_own_strike {
            pacer.enter(View::new(1), Seat(0), true, SystemTime::UNIX_EPOCH);
            pacer.linked_to(&Vec::from_iter((1..11).map(Seat)));
        }
        for peer in (0..11).rev() {
            against[0] = if peer >= 11 - accusers { u8::MAX } else { 0 };
            pacer.hear_strikes(Seat(peer), &against);
            pacer.hear_strikes(Seat(peer), &[1]);
        }
        pacer.passes_over(Seat(0), View::new(13))
    };
    assert_eq!([0, 2, 3].map(|accusers| passes_over(true, accusers)), [false, false, true]);
    assert_eq!([3, 4].map(|accusers| passes_over(false, accusers)), [false, true]);
}

#[test]
fn when_all_fail_the_timeouts_grow_and_nobody_is_passed_over() {
    let mut node = (pacer(), SystemTime::UNIX_EPOCH);
    play(&mut node, 0..40, 12);
    assert_eq!((play(&mut node, 40..50, 12), node.0.stretch()), (vec![10; 12], 16));
    play(&mut node, 50..54, 0);
    assert_eq!(node.0.stretch(), 1);
}

#[test]
fn it_takes_one_more_than_the_cheats_to_end_a_view_early() {
    let (mut pacer, view) = (pacer(), View::new(5));
    assert!(!pacer.enter(view, Seat(5), true, SystemTime::UNIX_EPOCH));
    assert!([0, 1, 2, 2].into_iter().all(|cheat| !pacer.skipped(Seat(cheat), view)));
    assert!(!pacer.skipped(Seat(3), View::new(4)));
    assert!(pacer.skipped(Seat(3), view));
}

#[test]
fn a_split_view_is_given_up_once_a_quorum_has_voted_and_the_rest_have_had_a_timeout() {
    let at = |ms| SystemTime::UNIX_EPOCH + Duration::from_millis(ms);
    let verdicts = |endorsers, round_trip_ms| {
        let (mut pacer, view) = (pacer(), View::new(5));
        pacer.measured(Duration::from_millis(round_trip_ms));
        pacer.enter(view, Seat(5), true, at(0));
        pacer.skipped(Seat(10), view);
        (0..endorsers).for_each(|seat| _ = pacer.endorsed(Seat(seat), view));
        [1_000, 1_399, 1_400, 20_000].map(|ms| pacer.stays_split(at(ms)))
    };
    assert_eq!(verdicts(8, 0), [false, false, true, true]);
    assert_eq!([7, 9].map(|endorsers| verdicts(endorsers, 0)), [[false; 4]; 2]);
    assert_eq!(verdicts(8, 500), [false, false, false, true], "the wait stretches");
    assert_eq!(verdicts(8, 5_000), [false; 4], "no later view would get longer");
}

#[test]
fn timeouts_fit_a_far_quorum_at_once_but_not_a_far_minority() {
    let (mut pacer, mut echoes, now) = (pacer(), Echoes::default(), SystemTime::UNIX_EPOCH);
    let mut stretch_with = |far_peers, at| {
        for peer in 0..11 {
            let took_ms = if peer < far_peers { 2_000 } else { 1 };
            echoes.hear(Seat(peer), Duration::from_millis(took_ms), now);
        }
        pacer.measured(echoes.to_quorum(9, at));
        pacer.stretch()
    };
    assert_eq!([3, 4, 0].map(|far_peers| stretch_with(far_peers, now)), [1, 8, 1]);
    assert_eq!(stretch_with(11, now + Duration::from_secs(1)), 1, "silence is not distance");
}

#[test]
fn timeouts_grow_to_fit_slow_blocks_unless_only_cheats_make_them() {
    let stretch_with = |slow_leaders| {
        let (mut pacer, mut now) = (pacer(), SystemTime::UNIX_EPOCH);
        for view in 1..=5 * SEQUENCERS + 3 {
            pacer.enter(View::new(view), Seat((view % SEQUENCERS) as u16), true, now);
            pacer.confirmed();
            now += Duration::from_millis(if view % SEQUENCERS < slow_leaders { 1_500 } else { 10 });
        }
        pacer.stretch()
    };
    assert_eq!([3, 12].map(stretch_with), [1, 4]);
}

#[test]
fn echoes_rest_only_while_views_are_on_time_and_a_quorum_is_near() {
    let (mut pacer, at) = (pacer(), |ms| SystemTime::UNIX_EPOCH + Duration::from_millis(ms));
    pacer.enter(View::new(1), Seat(1), false, at(1_000));
    assert_eq!([1_200, 1_250].map(|ms| pacer.is_calm(at(ms))), [true, false]);
    pacer.measured(Duration::from_millis(80));
    assert!(!pacer.is_calm(at(1_200)));
}

#[test]
fn a_leader_with_no_link_is_given_up_once_and_only_by_a_node_that_has_a_quorum() {
    let linked = |seats: std::ops::Range<u16>| Vec::from_iter(seats.map(Seat));
    let mut pacer = pacer();
    pacer.enter(View::new(1), Seat(0), true, SystemTime::UNIX_EPOCH);
    let verdicts = [0..11, 4..11, 3..11, 3..11].map(|seats| pacer.linked_to(&linked(seats)));
    assert_eq!(verdicts, [false, false, true, false]);
    pacer.enter(View::new(2), Seat(11), false, SystemTime::UNIX_EPOCH);
    assert!(!pacer.linked_to(&linked(0..11)), "it has no link to itself");
    assert!(pacer.passes_over(Seat(0), View::new(13)), "it may be back, and not yet fit to lead");
}

#[test]
fn timeouts_grow_slowly_while_the_epochs_first_parent_is_missing() {
    let mut node = (pacer(), SystemTime::UNIX_EPOCH);
    node.0.lacks_base = true;
    play(&mut node, 0..3, 12);
    assert_eq!(node.0.stretch(), 2);
    play(&mut node, 3..9, 12);
    assert_eq!(node.0.stretch(), 16);
}

#[test]
fn fetches_wait_while_more_links_are_busy_than_cheats_explain() {
    let mut pacer = Pacer::new(Timing::new(Duration::from_secs(30)), Seat(0), 12, 9);
    let at = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
    let peers = Vec::from_iter((1..12).map(Seat));
    pacer.called(at(0));
    peers[4..].iter().for_each(|peer| pacer.answered(*peer, Duration::ZERO));
    assert_eq!(pacer.fetch_stretch(&peers[1..], at(1)), 1, "one of the four is down");
    assert_eq!([1, 11].map(|second| pacer.fetch_stretch(&peers, at(second))), [256; 2]);
    pacer.answered(peers[0], Duration::ZERO);
    assert_eq!([20, 22].map(|second| pacer.fetch_stretch(&peers, at(second))), [256, 1]);

    peers[..4].iter().for_each(|peer| pacer.answered(*peer, Duration::from_secs(10)));
    assert_eq!([&peers[1..], &peers].map(|linked| pacer.fetch_stretch(linked, at(30))), [1, 40]);
}

/// A node in view 5 of a long turn of seat 0's, which has voted there. The seats below `vanished` have sent
/// no echo for a second.
fn after_a_loss(vanished: u16) -> (Pacer, SystemTime) {
    let began = SystemTime::UNIX_EPOCH;
    let mut pacer = Pacer::new(Timing::new(Duration::from_secs(30)), Seat(11), 12, 9);
    pacer.enter(View::new(5), Seat(0), true, began);
    pacer.endorsed(Seat(0), View::new(5));
    pacer.called(began);
    (vanished..11).for_each(|seat| pacer.answered(Seat(seat), Duration::ZERO));
    (pacer, began + Duration::from_secs(1))
}

#[test]
fn a_word_of_rest_is_stale_once_its_view_is_over_or_its_speaker_has_skipped_it() {
    let ((mut pacer, _), leader) = (after_a_loss(0), Some(Seat(0)));
    pacer.skipped(Seat(11), View::new(5));
    let stale = |pacer: &Pacer| [4, 5, 6].map(|view| pacer.has_ended_rest(leader, View::new(view)));
    assert_eq!(stale(&pacer), [true, false, false]);
    pacer.skipped(Seat(0), View::new(5));
    assert_eq!(stale(&pacer), [true, true, false]);
}

#[test]
fn a_vanished_leaders_view_is_given_up_unless_its_block_has_come() {
    let gives_up = |vanished, has_block| {
        let (mut pacer, now) = after_a_loss(vanished);
        pacer.has_lost_its_leader(has_block, now)
    };
    assert!(gives_up(3, false) && !gives_up(3, true));
    assert!(!gives_up(0, false) && !gives_up(4, false));
}

#[test]
fn one_recent_skip_ends_a_bare_quorums_turn_at_once_and_no_other_quorums() {
    let gives_up = |vanished, skipped_view| {
        let (mut pacer, now) = after_a_loss(vanished);
        pacer.skipped(Seat(7), View::new(skipped_view));
        pacer.stays_split(now)
    };
    assert!(gives_up(3, 5) && gives_up(3, 2));
    assert!(!gives_up(3, 0) && !gives_up(2, 5) && !gives_up(4, 5));
}

/// Seat 11 and the three lost seats, of which 0 leads, last voted in view 5. The others' votes reach `views`.
fn just_behind(views: [u64; 8]) -> Pacer {
    let mut pacer = Pacer::new(Timing::new(Duration::from_secs(30)), Seat(11), 12, 9);
    pacer.enter(View::new(6), Seat(0), true, SystemTime::UNIX_EPOCH);
    for (seat, view) in [(0, 9), (1, 5), (2, 5), (11, 5)].into_iter().chain((3..).zip(views)) {
        pacer.endorsed(Seat(seat), View::new(view));
    }
    pacer
}

fn asked(pacer: &Pacer, after_ms: u64) -> Vec<u16> {
    let avoided = pacer.avoided(SystemTime::UNIX_EPOCH + Duration::from_millis(after_ms));
    (0..11).filter(|seat| !avoided.contains(&Seat(*seat))).collect()
}

#[test]
fn a_node_that_has_just_fallen_behind_asks_those_whose_votes_have_come_furthest() {
    assert_eq!(asked(&just_behind([5, 8, 7, 8, 8, 8, 8, 6]), 100), [4, 6, 7, 8, 9]);
    let with_cheats = just_behind([500, 501, 502, 8, 7, 7, 7, 7]);
    assert_eq!(asked(&with_cheats, 100), [3, 4, 5, 6], "three cheats kept it from an honest peer");
}

#[test]
fn one_that_stays_behind_asks_everyone() {
    let mut pacer = just_behind([5, 8, 7, 8, 8, 8, 8, 6]);
    assert_eq!(asked(&pacer, 1_200).len(), 11, "Quay stands still");
    pacer.enter(View::new(10), Seat(0), true, SystemTime::UNIX_EPOCH);
    assert_eq!(asked(&pacer, 100).len(), 11, "Quay goes on without it");
}
