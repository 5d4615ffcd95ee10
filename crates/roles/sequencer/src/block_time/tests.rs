use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use super::BlockTime;

const START_MS: u64 = 1_800_000_000_000;
const HOUR_MS: i64 = 3_600_000;
const QUORUM: usize = 9;

/// Twelve sequencers that make a block a second, in turns of 30.
struct Quay {
    now_ms: Arc<AtomicU64>,
    nodes: Vec<BlockTime>,
    wall_errors_ms: [i64; 12],
    time_ms: u64,
}

fn at(time_ms: u64, error_ms: i64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(time_ms.saturating_add_signed(error_ms))
}

impl Quay {
    fn start(wall_errors_ms: [i64; 12]) -> Self {
        let now_ms = Arc::new(AtomicU64::new(START_MS));
        let mut quay = Self { now_ms, nodes: Vec::new(), wall_errors_ms, time_ms: 0 };
        quay.restart();
        quay
    }

    fn restart(&mut self) {
        let start = |error_ms| {
            let now_ms = self.now_ms.clone();
            BlockTime::new(12 - QUORUM, move || at(now_ms.load(Relaxed), error_ms))
        };
        self.nodes = self.wall_errors_ms.map(start).into();
    }

    fn alarms(&self) -> usize {
        let wall = |error_ms| at(self.now_ms.load(Relaxed), error_ms);
        let nodes = self.nodes.iter().zip(self.wall_errors_ms);
        nodes.filter(|(node, error_ms)| node.hear_wall_clock(wall(*error_ms)).is_err()).count()
    }

    /// Returns how many blocks were refused.
    fn run(&mut self, seconds: u64, date: impl Fn(usize, &Self) -> u64) -> usize {
        let mut is_refused = || {
            let second = self.now_ms.fetch_add(1_000, Relaxed) / 1_000;
            self.alarms();
            self.nodes.iter().for_each(|node| node.hear_certified(self.time_ms));
            let leader = quay_state::SequencerIndex((second / 30 % 12) as u8);
            let time_ms = date(leader.0.into(), self).max(self.time_ms);
            let votes =
                self.nodes.iter().filter(|node| node.check(leader, time_ms).is_ok()).count();
            if votes >= QUORUM {
                self.time_ms = time_ms;
            }
            votes < QUORUM
        };
        (0..seconds).filter(|_| is_refused()).count()
    }

    fn ahead_ms(&self) -> i64 {
        self.time_ms.cast_signed() - self.now_ms.load(Relaxed).cast_signed()
    }
}

fn honestly(leader: usize, quay: &Quay) -> u64 {
    quay.nodes[leader].now_ms()
}

#[test]
fn a_step_of_any_number_of_clocks_refuses_no_block_and_never_drags_the_time_ahead() {
    for (stepped, step_ms) in (1..=12).flat_map(|count| [(count, HOUR_MS), (count, -HOUR_MS)]) {
        let mut quay = Quay::start([0; 12]);
        quay.run(10, honestly);
        quay.wall_errors_ms[..stepped].fill(step_ms);
        assert_eq!((quay.run(720, honestly), quay.alarms()), (0, stepped));
        assert!((-73_000..=0).contains(&quay.ahead_ms()), "{}", quay.ahead_ms());
        quay.wall_errors_ms.fill(0);
        assert_eq!((quay.run(1, honestly), quay.alarms(), quay.ahead_ms()), (0, 0, 0));
    }
}

#[test]
fn a_time_that_began_an_hour_ahead_keeps_moving_and_comes_back_even_across_a_restart() {
    let mut quay = Quay::start([HOUR_MS; 12]);
    quay.run(10, honestly);
    quay.wall_errors_ms.fill(0);
    for _ in 0..2 {
        let before_ms = quay.time_ms;
        assert_eq!((quay.run(100, honestly), quay.alarms()), (0, 12));
        assert!((88_000..=91_000).contains(&(quay.time_ms - before_ms)));
        quay.restart();
    }
    assert_eq!((quay.run(36_000, honestly), quay.alarms(), quay.ahead_ms()), (0, 0, 0));
}

#[test]
fn sequencers_that_start_with_wrong_clocks_raise_alarms_and_move_nothing() {
    let mut quay = Quay::start([0, 0, 0, 0, 0, 0, 0, 0, -HOUR_MS, -HOUR_MS, -HOUR_MS, HOUR_MS]);
    quay.time_ms = START_MS;
    assert_eq!(
        (quay.run(360, honestly), quay.alarms()),
        (30, 4),
        "only the fast one's turn is lost"
    );
    assert_eq!((quay.run(1, honestly), quay.ahead_ms()), (0, 0));
}

#[test]
fn leaders_that_date_as_late_as_a_quorum_allows_cannot_push_the_clocks_ahead() {
    let mut quay = Quay::start(std::array::from_fn(|index| index as i64 * 100));
    let late = |_, quay: &Quay| {
        let mut clocks = Vec::from_iter(quay.nodes.iter().map(BlockTime::now_ms));
        clocks.sort_unstable();
        clocks[12 - QUORUM] + 2_000
    };
    assert_eq!(quay.run(720, late), 0);
    assert!(quay.ahead_ms() <= 3_100);
}

#[test]
fn a_step_raises_the_alarm_on_a_sequencer_that_was_started_with_a_fast_clock_too() {
    let alarms_after_a_step = |start_error_ms| {
        let mut wall_errors_ms = [0; 12];
        wall_errors_ms[0] = start_error_ms;
        let mut quay = Quay::start(wall_errors_ms);
        quay.run(10, honestly);
        quay.wall_errors_ms[0] = 0;
        quay.run(10, honestly);
        quay.wall_errors_ms[0] = 5_000;
        quay.run(720, honestly);
        quay.alarms()
    };
    assert_eq!(alarms_after_a_step(0), 1);
    assert_eq!(alarms_after_a_step(HOUR_MS), 1, "a step after a fast start raises no alarm");
}

#[test]
fn a_correction_that_goes_too_far_leaves_no_alarm_once_the_clock_is_right() {
    for too_far_ms in [3_000, 4_000, 5_000] {
        let mut wall_errors_ms = [0; 12];
        wall_errors_ms[0] = HOUR_MS;
        let mut quay = Quay::start(wall_errors_ms);
        for error_ms in [HOUR_MS, -too_far_ms, 0] {
            quay.wall_errors_ms[0] = error_ms;
            quay.run(60, honestly);
        }
        assert_eq!(quay.alarms(), 0);
    }
}

#[test]
fn a_clock_that_starts_a_little_slow_leaves_no_alarm_once_it_is_right() {
    for slow_ms in [3_000, 4_000, 5_000] {
        let mut wall_errors_ms = [0; 12];
        wall_errors_ms[0] = -slow_ms;
        let mut quay = Quay::start(wall_errors_ms);
        quay.run(60, honestly);
        quay.wall_errors_ms[0] = 0;
        quay.run(60, honestly);
        assert_eq!((quay.alarms(), quay.ahead_ms()), (0, 0));
    }
}

#[test]
fn a_step_back_before_the_first_block_refuses_none_and_leaves_no_trace() {
    for stepped in 1..12 {
        let mut quay = Quay::start([0; 12]);
        quay.wall_errors_ms[12 - stepped..].fill(-HOUR_MS);
        assert_eq!((quay.run(10, honestly), quay.alarms()), (0, stepped));
        quay.wall_errors_ms.fill(0);
        assert_eq!((quay.run(720, honestly), quay.alarms()), (0, 0));
    }
}

#[test]
fn a_node_whose_fast_clock_was_corrected_refuses_blocks_that_are_as_far_ahead() {
    let mut quay = Quay::start([HOUR_MS; 12]);
    quay.run(10, honestly);
    quay.wall_errors_ms.fill(0);
    assert_eq!((quay.run(37_000, honestly), quay.alarms(), quay.ahead_ms()), (0, 0, 0));
    let ahead_ms = quay.time_ms.saturating_add_signed(HOUR_MS);
    let allowing = quay
        .nodes
        .iter()
        .filter(|node| node.check(quay_state::SequencerIndex(0), ahead_ms).is_ok());
    assert_eq!(allowing.count(), 0, "nodes that allow a block an hour ahead");
}

#[test]
fn a_clock_that_starts_a_little_wrong_raises_its_alarm_and_no_other() {
    for (error_ms, alarms) in [(-4_000, 3), (-1_000, 0), (1_000, 0), (4_000, 3), (20_000, 3)] {
        let mut quay = Quay::start(std::array::from_fn(|nth| if nth < 3 { error_ms } else { 0 }));
        quay.run(720, honestly);
        assert_eq!(quay.alarms(), alarms, "{error_ms}");
    }
}

#[test]
fn clocks_that_are_a_little_slow_refuse_no_block_once_they_have_heard_the_other_leaders() {
    let mut quay = Quay::start(std::array::from_fn(|nth| if nth < 4 { -4_000 } else { 0 }));
    quay.run(360, honestly);
    assert_eq!(quay.run(720, honestly), 0);
}
