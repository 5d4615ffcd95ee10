//! Leaders that censor or trickle, and honest ones that have more than they can carry.

use std::time::{Duration, SystemTime};

use consensus::{Seat, Turn};
use quay_state::{Amount, Forge, ForgeCoins, Nonce, QuayHeight, Request, Rules, State};

use super::tests::{NOW, pool_of, rich, transfer};
use super::{Budget, Look, Pool, TurnWatch};

const BLOCK_GAP: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(1);
const TURN: Duration = Duration::from_secs(30);
/// The voter's own seat.
const OWN: Seat = Seat(0);
const HONEST: Seat = Seat(1);
const CHEAT: Seat = Seat(2);

/// A voter whose pool is fed by its own stream and its peers'.
struct Voter {
    pool: Pool,
    state: State,
    watch: TurnWatch,
    now: SystemTime,
    turns: u16,
    height: QuayHeight,
    /// How much of every stream a quorum has reported, if not all of it.
    spread: Option<u64>,
    plaintiffs: Vec<Seat>,
    sample: Request,
}

impl Voter {
    fn new() -> Self {
        Self {
            pool: pool_of(1 << 20),
            state: rich(),
            watch: TurnWatch::new(3, 12 * TURN),
            now: NOW,
            turns: 0,
            height: QuayHeight(0),
            spread: None,
            plaintiffs: Vec::new(),
            sample: transfer(1, 0, 1),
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
        for selected in taken {
            self.pool.count_duty(&selected.request, &self.state);
            self.pool.retire(&selected.request);
        }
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
            // These tests number a peer's requests by their arrival.
            let end = |seat| if seat == 0 { self.pool.own_end() } else { self.pool.arrivals };
            let look = Look {
                now,
                turn,
                leader,
                height: self.height,
                is_first_view: age.is_zero(),
                patience: PATIENCE,
                spread: (0..12).map(|seat| self.spread.unwrap_or_else(|| end(seat))).collect(),
                report_gap: Duration::ZERO,
                plaintiffs: self.plaintiffs.clone(),
            };
            if age >= TURN || self.watch.look(&mut self.pool, &free, &look).is_some() {
                return age;
            }
            self.pool.extend_stream(u64::MAX);
            self.height.0 += 1;
            block(self);
            self.now += BLOCK_GAP;
        }
    }

    /// A turn in which each block finds `offered` more requests of the voter's stream, and takes `taken`.
    fn turn_taking(&mut self, offered: usize, taken: usize) -> Duration {
        self.turn(|voter| {
            voter.offer(OWN, offered);
            voter.confirm(OWN, taken);
        })
    }
}

fn is_cut_short(turn: Duration) -> bool {
    turn <= PATIENCE + 4 * BLOCK_GAP
}

#[test]
fn three_leaders_in_a_row_that_leave_one_request_out_each_lose_their_turn() {
    let mut voter = Voter::new();
    voter.offer(OWN, 1);
    for _ in 0..3 {
        let turn = voter.turn(|voter| {
            voter.offer(OWN, 50);
            let later = Vec::from_iter(voter.pool.stream(OWN, 0).skip(1));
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
        voter.offer(OWN, 100);
        voter.offer(CHEAT, 255);
        voter.confirm(OWN, 1);
        voter.confirm(CHEAT, 255);
    });
    assert!(is_cut_short(turn), "its leader keeps its turn");
}

#[test]
fn however_fast_it_trickles_a_leader_adds_only_about_a_second_to_the_wait() {
    for taken in [10, 50, 90, 99] {
        let mut voter = Voter::new();
        voter.turn_taking(100, taken);
        let oldest = voter.pool.oldest_since(OWN);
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
        voter.offer(OWN, burst.take().unwrap_or(100));
        voter.confirm(OWN, 1_000);
    });
    assert_eq!(turn, TURN);
    let turn = Voter::new().turn_taking(1_000, 120);
    assert!(turn <= 4 * PATIENCE, "{turn:?}");
}

#[test]
fn a_wait_counts_only_once_a_quorum_holds_the_request() {
    let (mut voter, mut blocks) = (Voter::new(), 0);
    voter.spread = Some(0);
    voter.offer(OWN, 1);
    let turn = voter.turn(|voter| {
        blocks += 1;
        voter.spread.take_if(|_| blocks == 50);
    });
    assert!(turn >= 50 * BLOCK_GAP + PATIENCE && is_cut_short(turn - 50 * BLOCK_GAP), "{turn:?}");
}

#[test]
fn a_busy_queue_buys_no_time_to_leave_one_request_out() {
    let (mut voter, mut blocks) = (Voter::new(), 0);
    let turn = voter.turn(|voter| {
        blocks += 1;
        voter.offer(OWN, 500);
        let taken = Vec::from_iter(voter.pool.stream(OWN, 0).skip(usize::from(blocks > 50)));
        taken.iter().for_each(|selected| voter.pool.retire(&selected.request));
    });
    assert!(is_cut_short(turn - 50 * BLOCK_GAP), "{turn:?}");
}

#[test]
fn a_request_that_a_block_with_no_certificate_holds_or_that_cant_land_is_no_cause() {
    let mut voter = Voter::new();
    voter.sample = transfer(9, 0, 1);
    voter.state.credit(voter.sample.account, Amount::ONE_BTC);
    voter.offer(OWN, 5);
    voter.offer(HONEST, 5);
    voter.state = rich();
    assert_eq!(voter.turn(|_| {}), TURN);
}

#[test]
fn a_leader_that_leaves_out_a_peers_request_loses_its_turn_and_the_next_sooner() {
    for mut voter in [Voter::new(), Voter::of_duties()] {
        voter.offer(HONEST, 1);
        assert!(is_cut_short(voter.turn(|_| {}) - PATIENCE / 2));
        assert!(is_cut_short(voter.turn(|_| {})));
    }
}

/// Seats 9 to 11 cheat, and each hides requests from three of the nine honest leaders, which take only
/// what the voter streams.
#[test]
fn cheats_that_hide_requests_from_leaders_shorten_no_turn_and_buy_no_time_to_censor() {
    let mut voter = Voter::new();
    for leader in (1..=24).map(|turn| turn % 12) {
        let turn = voter.turn(|voter| {
            voter.offer(Seat(9 + leader / 3), usize::from(leader < 9));
            voter.confirm(OWN, usize::MAX);
        });
        assert_eq!(turn, TURN);
        assert!(voter.pool.len() <= 10, "what they hide doesn't land");
    }
    voter.offer(OWN, 1);
    assert!(is_cut_short(voter.turn(|_| {})));
}

#[test]
fn nor_do_duties_that_only_the_leader_was_sent_and_takes_first() {
    let mut voter = Voter::of_duties();
    voter.offer(OWN, 1);
    let turn = voter.turn(|voter| voter.pool.count_duty(&voter.sample, &voter.state));
    assert_eq!(turn, TURN);
}

#[test]
fn a_stream_that_is_late_under_more_leaders_than_can_cheat_gets_more_patience() {
    let mut voter = Voter::new();
    voter.offer(OWN, 1);
    let turns = Vec::from_iter((0..24).map(|_| voter.turn(|_| {})));
    assert_eq!(turns.iter().filter(|turn| is_cut_short(**turn)).count(), 4);
    assert!(turns[12..].iter().all(|turn| *turn >= 10 * PATIENCE), "{turns:?}");
}

/// How many of a peer's requests a voter copies in a turn whose blocks take only its copies, while the
/// peer streams 1,000 a second.
fn copied(prepare: impl FnOnce(&mut Voter), has_blocks: bool) -> usize {
    let (mut voter, mut copied) = (Voter::new(), 0);
    prepare(&mut voter);
    voter.turn(|voter| {
        voter.offer(HONEST, 100);
        let copies = voter.pool.stream(OWN, 0).count();
        if has_blocks {
            copied += copies;
            voter.confirm(OWN, copies);
        } else {
            (copied, voter.height) = (copies, QuayHeight(0));
        }
    });
    copied
}

#[test]
fn a_stall_has_one_request_of_a_queue_copied_and_a_slow_leader_few_unless_their_owner_complains() {
    assert_eq!(copied(|_| {}, false), 1);
    assert!((2_000..6_000).contains(&copied(|_| {}, true)));
    assert!(copied(|voter| voter.plaintiffs.push(HONEST), true) > 29_000);
}

#[test]
fn an_overload_has_only_a_queues_front_copied() {
    let overload = |voter: &mut Voter| {
        voter.plaintiffs.push(HONEST);
        voter.pool.governor.note_refusal(NOW, quay_state::WorkBudget::MIN);
    };
    assert!((250..=300).contains(&copied(overload, true)));
}

#[test]
fn a_members_flood_of_duties_ends_no_honest_turn_but_a_trickle_of_them_ends_a_cheats() {
    assert_eq!(Voter::of_duties().turn_taking(100, 2), TURN);
    let (mut voter, mut blocks) = (Voter::of_duties(), 0);
    voter.offer(OWN, 20);
    let turn = voter.turn(|voter| {
        blocks += 1;
        voter.confirm(OWN, usize::from(blocks % 5 == 0));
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
