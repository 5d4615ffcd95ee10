//! One beat for all of a process's periodic work. Waking a thread costs far more than most such work,
//! so an idle node's CPU follows its wake-ups. See `journal/waking-together.md`.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

const BEAT: Duration = Duration::from_secs(1);

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// The pause of a loop that should run every `gap`. It ends at the last beat within `gap`, so it is
/// never longer, and all such loops share their wake-ups. A `gap` under a second should divide one.
pub fn tick(gap: Duration) -> Sleep {
    let origin = *ORIGIN;
    let latest = Instant::now() + gap;
    let since_origin = latest.saturating_duration_since(origin);
    let past_beat_ns = since_origin.as_nanos().checked_rem(gap.min(BEAT).as_nanos());
    sleep_until(latest - Duration::from_nanos(past_beat_ns.unwrap_or(0) as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn loops_that_begin_at_any_time_wake_together_and_never_late() {
        LazyLock::force(&ORIGIN);
        tokio::time::advance(Duration::from_secs(3_600)).await;
        let first = tick(BEAT).deadline();
        for gap_ms in [250, 500, 1_000, 3_000, 30_000] {
            let gap = Duration::from_millis(gap_ms);
            tokio::time::advance(Duration::from_millis(1_037)).await;
            let (now, deadline) = (Instant::now(), tick(gap).deadline());
            assert!(now < deadline && deadline <= now + gap && now + gap < deadline + BEAT);
            assert_eq!((deadline - first).as_nanos() % gap.min(BEAT).as_nanos(), 0);

            sleep_until(deadline).await;
            assert_eq!(tick(gap).deadline(), deadline + gap, "it keeps its period");
        }
    }
}
