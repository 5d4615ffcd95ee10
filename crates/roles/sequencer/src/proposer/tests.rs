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
