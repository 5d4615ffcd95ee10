//! Hedged requests: asking one more source each time that those before it are late.

use std::time::Duration;

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::time::timeout;

/// The position of the first of `attempts` to succeed. Each starts once all before it have failed, or
/// the last has had `patience`, and the earlier ones go on meanwhile.
pub(super) async fn first_to_succeed(
    attempts: Vec<impl Future<Output = bool>>,
    patience: Duration,
) -> Option<usize> {
    let mut running = FuturesUnordered::new();
    for (newest, attempt) in attempts.into_iter().enumerate() {
        running.push(attempt.map(move |has_succeeded| (newest, has_succeeded)));
        let success = async {
            while let Some((nth, has_succeeded)) = running.next().await {
                if has_succeeded {
                    return Some(nth);
                }
            }
            None
        };
        if let Ok(Some(nth)) = timeout(patience, success).await {
            return Some(nth);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    /// The winner among attempts that take so many milliseconds, and when it is known.
    async fn race(attempts: [(u64, bool); 3]) -> (Option<usize>, u128) {
        let attempt = async |(ms, has_succeeded)| {
            sleep(Duration::from_millis(ms)).await;
            has_succeeded
        };
        let (began, patience) = (Instant::now(), Duration::from_millis(200));
        let first = first_to_succeed(attempts.map(attempt).into(), patience).await;
        (first, began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn the_next_attester_steps_in_for_a_late_or_failed_one_and_silence_is_bounded() {
        assert_eq!(race([(50, true), (1, true), (1, true)]).await, (Some(0), 50));
        assert_eq!(race([(10, false), (50, true), (1, true)]).await, (Some(1), 60));
        assert_eq!(race([(230, true), (50, true), (1, true)]).await, (Some(0), 230));
        assert_eq!(race([(9_000, true), (9_000, true), (50, true)]).await, (Some(2), 450));
        assert_eq!(race([(9_000, true); 3]).await, (None, 600));
    }
}
