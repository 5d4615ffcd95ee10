use std::cell::Cell;

use super::*;

/// How many requests of a full pool a block takes, if each costs this long to execute.
fn taken(each: Duration) -> usize {
    let (began, pool) = (SystemTime::UNIX_EPOCH, vec![(); BLOCK.requests]);
    let now = Cell::new(began);
    timely(&pool, FILLING_TIME, || now.get()).inspect(|_| now.set(now.get() + each)).count()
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
