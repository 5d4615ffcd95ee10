//! What a client knows of Quay's rest, in which it makes a block only every [`params::QUAY_REST_MAX`].

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// How often a stream checks its source while Quay rests.
const CHECK_INTERVAL: Duration = Duration::from_millis(2_500);
/// What the next check may take, before Quay no longer counts as resting.
const CHECK_SLACK: Duration = Duration::from_millis(500);
/// Quay stays awake for longer than this, so calls that come this close together share one waking.
const WAKING_GAP: Duration = Duration::from_millis(500);
/// How long a stream checks at its usual pace after [`Rest::expect_blocks`]: long enough to get past
/// every cheat.
const EXPECTED_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Rest {
    known_until: Mutex<Option<Instant>>,
    woken_at: Mutex<Option<Instant>>,
    expected_at: watch::Sender<Option<Instant>>,
}

impl Rest {
    /// Notes a wish to wake Quay. Returns false if it can share the last waking.
    pub(crate) fn claim_waking(&self) -> bool {
        let mut woken_at = self.woken_at.lock();
        woken_at.take_if(|at| at.elapsed() >= WAKING_GAP);
        let is_new = woken_at.is_none();
        woken_at.get_or_insert_with(Instant::now);
        is_new
    }

    pub(crate) fn is_known(&self) -> bool {
        self.known_until.lock().is_some_and(|until| Instant::now() < until)
    }

    pub(crate) fn expect_blocks(&self) {
        self.expected_at.send_replace(Some(Instant::now()));
    }

    /// Whether somebody has just spoken of blocks that a stream may be missing.
    pub(crate) fn are_blocks_expected(&self) -> bool {
        self.expected_at.borrow().is_some_and(|at| at.elapsed() < EXPECTED_FOR)
    }

    /// A stream has found that Quay rests. This waits until it should check again.
    pub(crate) async fn wait_out(&self) {
        *self.known_until.lock() = Some(Instant::now() + CHECK_INTERVAL + CHECK_SLACK);
        let mut expectations = self.expected_at.subscribe();
        tokio::select! {
            () = sleep(CHECK_INTERVAL) => {}
            _ = expectations.changed() => {}
        }
    }
}
