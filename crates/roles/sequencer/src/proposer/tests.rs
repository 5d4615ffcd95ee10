use std::cell::Cell;

use super::*;

/// How many requests of a full pool a block takes, if each costs this long to execute.
fn taken(each: Duration) -> usize {
    let (began, pool) = (SystemTime::UNIX_EPOCH, vec![(); BLOCK.requests]);
    let now = Cell::new(began);
    timely(&pool, FILLING_TIME, || now.get()).inspect(|()| now.set(now.get() + each)).count()
}

#[test]
fn a_block_from_a_backlog_is_as_large_as_the_machine_can_make_in_time() {
    assert_eq!(taken(Duration::from_micros(5)), BLOCK.requests);
    assert_eq!(taken(Duration::from_micros(200)), 500);
    assert_eq!(taken(Duration::from_millis(10)), REQUESTS_MIN);
}

#[test]
fn a_leader_fills_for_longer_while_blocks_are_slow_but_for_half_of_its_timeout_at_most() {
    let ms =
        |age_ms, backoff| super::filling_time(Duration::from_millis(age_ms), backoff).as_millis();
    assert_eq!([ms(300, 0), ms(900, 0), ms(900, 1), ms(9_000, 1)], [100, 200, 300, 400]);
}

#[test]
fn blocks_shrink_only_when_the_links_are_clogged() {
    let most = |backoff, round_trip_ms, age_s| {
        let round_trip = Duration::from_millis(round_trip_ms);
        let status = consensus::Status { backoff, round_trip, ..Default::default() };
        super::requests_max(&status, 1_000, Duration::from_secs(age_s))
    };
    assert_eq!(most(0, 300, 60), 16_384, "a quorum has come back");
    assert_eq!(most(2, 300, 4), 16_384, "the machines are short of CPU");
    assert_eq!([most(2, 3_000, 4), most(2, 3_000, 20)], [2_000, 500]);
}

#[test]
fn far_apart_a_block_holds_what_fits_its_time_and_each_lost_turn_makes_it_smaller() {
    let most = |backoff, parent_requests, age_ms| {
        let round_trip = Duration::from_millis(240);
        let status = consensus::Status { backoff, round_trip, is_far: true, ..Default::default() };
        super::requests_max(&status, parent_requests, Duration::from_millis(age_ms))
    };
    assert_eq!([most(0, 1_500, 300), most(0, 6_000, 300)], [6_000, 16_384], "blocks are prompt");
    assert_eq!([2_400, 4_800, 9_600].map(|age_ms| most(0, 10_000, age_ms)), [5_000, 2_500, 2_048]);
    assert_eq!(most(1, 10_000, 2_400), 10_000, "the timeouts have doubled");
    assert_eq!([most(0, 0, 600), most(0, 0, 0)], [2_048; 2], "Quay was idle");
}
