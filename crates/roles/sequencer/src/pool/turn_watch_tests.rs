//! Leaders that censor or trickle, and honest ones that have more than they can carry.

use std::time::{Duration, SystemTime};

use consensus::{Seat, Turn};
use quay_state::{Amount, Forge, Nonce, Request, Rules, State};

use super::tests::{NOW, pool_of, rich, transfer};
use super::{Budget, Look, Pool, TurnWatch};
use crate::tending::Voted;

const BLOCK_GAP: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(1);
const TURN: Duration = Duration::from_secs(30);
const HONEST: Seat = Seat(1);
const CHEAT: Seat = Seat(2);

/// A voter whose pool is fed by an honest stream and a cheat's.
struct Voter {
    pool: Pool,
    state: State,
    watch: TurnWatch,
    now: SystemTime,
    turns: u16,
    patience: Duration,
    sample: Request,
}

impl Voter {
    fn new() -> Self {
        let (watch, sample) = (TurnWatch::new(3, 12 * TURN), transfer(1, 0, 1));
        Self {
            pool: pool_of(1 << 20),
            state: rich(),
            watch,
            now: NOW,
            turns: 0,
            patience: PATIENCE,
            sample,
        }
    }

    /// One whose streams carry a member's duties. At no fee a sequencer's own transfers stand for those.
    fn of_duties() -> Self {
        Self { sample: Request { fee: Amount::ZERO, ..transfer(0, 0, 1) }, ..Self::new() }
    }

    fn offer(&mut self, origin: Seat, count: usize) {
        for _ in 0..count {
            self.sample.nonce = Nonce(self.sample.nonce.0 + 1);
            self.pool.insert((origin, self.now), self.sample.clone(), &self.state).unwrap();
        }
    }

    /// Confirms the oldest `count` requests of `origin`'s stream.
    fn confirm(&mut self, origin: Seat, count: usize) {
        let taken = Vec::from_iter(self.pool.stream(origin, 0).take(count));
        taken.iter().for_each(|selected| self.pool.retire(&selected.request));
    }

    /// Plays the next leader's turn, with `block` as each view. Returns how long it lasts.
    fn turn(&mut self, mut block: impl FnMut(&mut Self)) -> Duration {
        self.turns += 1;
        let (began, leader) = (self.now, Seat(self.turns % 12));
        let turn = Turn { epoch: 0, first_view: self.turns.into() };
        let mut free = self.state.clone();
        free.rules.insert((), Rules { fee: Amount::ZERO, ..free.rules().clone() });
        loop {
            let (now, age) = (self.now, self.now.duration_since(began).unwrap());
            let look =
                Look { now, turn, leader, is_first_view: age.is_zero(), patience: self.patience };
            if age >= TURN || self.watch.is_late(&self.pool, &free, look) {
                return age;
            }
            block(self);
            self.now += BLOCK_GAP;
        }
    }

    /// A turn in which each block finds `offered` more requests of the honest stream's, and takes `taken`.
    fn turn_taking(&mut self, offered: usize, taken: usize) -> Duration {
        self.turn(|voter| {
            voter.offer(HONEST, offered);
            voter.confirm(HONEST, taken);
        })
    }
}

fn is_cut_short(turn: Duration) -> bool {
    turn <= PATIENCE + 4 * BLOCK_GAP
}

#[test]
fn three_leaders_in_a_row_that_leave_one_request_out_each_lose_their_turn() {
    let mut voter = Voter::new();
    voter.offer(HONEST, 1);
    for _ in 0..3 {
        let turn = voter.turn(|voter| {
            voter.offer(HONEST, 50);
            let later = Vec::from_iter(voter.pool.stream(HONEST, 0).skip(1));
            later.iter().for_each(|selected| voter.pool.retire(&selected.request));
        });
        assert!(is_cut_short(turn), "{turn:?}");
    }
}

#[test]
fn a_leader_that_takes_one_of_each_hundred_requests_loses_its_turn() {
    assert!(is_cut_short(Voter::new().turn_taking(100, 1)));
    assert_eq!(Voter::new().turn_taking(100, 100), TURN);
}

#[test]
fn padding_does_not_excuse_a_trickle() {
    let turn = Voter::new().turn(|voter| {
        voter.offer(HONEST, 100);
        voter.offer(CHEAT, 255);
        voter.confirm(HONEST, 1);
        voter.confirm(CHEAT, 255);
    });
    assert!(is_cut_short(turn), "its leader keeps its turn");
}

#[test]
fn however_fast_it_trickles_a_leader_adds_only_about_a_second_to_the_wait() {
    for taken in [10, 50, 90, 99] {
        let mut voter = Voter::new();
        voter.turn_taking(100, taken);
        let oldest = voter.pool.oldest_since(HONEST);
        let wait = voter.now.duration_since(oldest).unwrap();
        assert!(wait <= PATIENCE + 2 * BLOCK_GAP, "{wait:?} at {taken} in 100");
    }
}

impl Pool {
    fn oldest_since(&self, origin: Seat) -> SystemTime {
        let oldest = self.stream(origin, 0).next().unwrap();
        self.rivals(&oldest.request).next().unwrap().since
    }
}

#[test]
fn a_leader_that_works_through_a_backlog_keeps_its_turn_and_so_does_one_that_only_holds_it_level() {
    for taken in [256, 100] {
        let mut voter = Voter::new();
        (0..3).for_each(|_| _ = voter.turn_taking(100, 0));
        assert_eq!(voter.turn_taking(100, taken), TURN);
    }
}

#[test]
fn a_burst_that_takes_seconds_ends_no_turn_but_a_brisk_trickle_still_does() {
    let mut voter = Voter::new();
    let mut burst = Some(25_000);
    let turn = voter.turn(|voter| {
        voter.offer(HONEST, burst.take().unwrap_or(100));
        voter.confirm(HONEST, 1_000);
    });
    assert_eq!(turn, TURN);
    let turn = Voter::new().turn_taking(1_000, 120);
    assert!(turn <= 4 * PATIENCE, "{turn:?}");
}

#[test]
fn on_starved_machines_a_leader_whose_blocks_take_a_second_to_execute_keeps_its_turn() {
    let turn_with = |took_ms| {
        let (mut voter, mut voted, mut steps) = (Voter::new(), Voted::default(), 0);
        voted.note(quay_state::Digest([0; 32]), Duration::from_millis(took_ms));
        voter.patience = voted.patience(Duration::ZERO, 0);
        // Each block takes all that waited when it was begun.
        voter.turn(|voter| {
            voter.offer(HONEST, 5);
            steps += 1;
            if steps % 10 == 0 && steps > 10 {
                voter.confirm(HONEST, 50);
            }
        })
    };
    assert_eq!(turn_with(1_000), TURN);
    assert!(is_cut_short(turn_with(10)), "one that only sits on its blocks for as long");
}

#[test]
fn a_busy_queue_buys_no_time_to_leave_one_request_out() {
    let (mut voter, mut blocks) = (Voter::new(), 0);
    let turn = voter.turn(|voter| {
        blocks += 1;
        voter.offer(HONEST, 500);
        let taken = Vec::from_iter(voter.pool.stream(HONEST, 0).skip(usize::from(blocks > 50)));
        taken.iter().for_each(|selected| voter.pool.retire(&selected.request));
    });
    assert!(is_cut_short(turn - 50 * BLOCK_GAP), "{turn:?}");
}

#[test]
fn a_request_that_a_block_with_no_certificate_holds_or_that_cant_land_is_no_cause() {
    let mut voter = Voter::new();
    voter.sample = transfer(9, 0, 1);
    voter.offer(HONEST, 5);
    assert_eq!(voter.turn(|_| {}), TURN);
}

#[test]
fn a_cheat_that_hides_requests_from_leaders_shortens_few_turns_and_buys_no_time_to_censor() {
    let mut voter = Voter::new();
    voter.offer(CHEAT, 1);
    let turns = Vec::from_iter((0..24).map(|_| voter.turn(|_| {})));
    assert_eq!(turns.iter().filter(|turn| is_cut_short(**turn)).count(), 4);
    assert!(turns[12..].iter().all(|turn| *turn >= 10 * PATIENCE), "{turns:?}");

    // The cheat's copy of a request is ahead of an honest sequencer's.
    voter.offer(CHEAT, 1);
    voter.pool.insert((HONEST, voter.now), voter.sample.clone(), &voter.state).unwrap();
    assert!(is_cut_short(voter.turn(|_| {})));
}

/// Seats 9 to 11 cheat, and each hides a request from three of the nine honest leaders.
#[test]
#[should_panic(expected = "every honest turn is cut short")] // Known issue JR2.
fn nor_do_three_that_share_out_the_leaders() {
    let (mut voter, mut honest_turns) = (Voter::new(), Vec::new());
    for leader in (1..=36).map(|turn| turn % 12) {
        let cheat = Seat(9 + leader / 3);
        voter.offer(cheat, usize::from(leader < 9));
        let turn = voter.turn(|_| {});
        voter.confirm(cheat, 1);
        honest_turns.extend((leader < 9).then_some(turn));
    }
    assert!(!honest_turns.into_iter().all(is_cut_short), "every honest turn is cut short");
}

#[test]
fn a_members_flood_of_duties_ends_no_honest_turn_but_a_trickle_of_them_ends_a_cheats() {
    assert_eq!(Voter::of_duties().turn_taking(100, 2), TURN);
    let (mut voter, mut blocks) = (Voter::of_duties(), 0);
    voter.offer(HONEST, 20);
    let turn = voter.turn(|voter| {
        blocks += 1;
        voter.confirm(HONEST, usize::from(blocks % 5 == 0));
    });
    assert!(is_cut_short(turn), "{turn:?}");
}

#[test]
fn an_honest_leaders_blocks_serve_every_stream_alike_beside_a_flood() {
    let mut voter = Voter::new();
    voter.offer(CHEAT, 20_000);
    voter.offer(HONEST, 2_000);
    for requests in [256, 1_000, 3_000] {
        let selected = voter.pool.select(
            &voter.state,
            Budget { requests, bytes: 1 << 22 },
            &vec![super::Scope::below(u64::MAX); 3],
        );
        let honest = selected.iter().filter(|it| it.origin == HONEST).count();
        assert!(honest.abs_diff(requests / 2) <= requests / 16, "{honest} of {requests}");
    }
}
