//! Preloaded into the tests by `scripts/check`, so that a sync to a folder in memory takes as long
//! as one to a sound disk. Kills then land in the middle of syncs, and work queues behind them.

#[path = "../testing/harness/preload/sync_hooks.rs"]
mod sync_hooks;

use std::time::{Duration, SystemTime};

/// Chosen so that Quay makes no more blocks than it did on the disk that this stands for.
const SYNC_TIME: Duration = Duration::from_micros(1_500);
/// A busy disk's slowest hundredth took up to 11.5 ms.
const SLOW_SYNC_TIME: Duration = Duration::from_millis(12);
const SLOW_ONE_IN: u32 = 53;

fn wait() {
    let nanos = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().subsec_nanos();
    std::thread::sleep(if nanos % SLOW_ONE_IN == 0 { SLOW_SYNC_TIME } else { SYNC_TIME });
}
