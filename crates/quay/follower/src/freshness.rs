//! When a follower has caught up: once it has executed a block that was made after it started.
//!
//! No one node's word can say so, since that node may be cut off, or may hand out old blocks one by
//! one. A block's time is certified, so the follower goes by that.

use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use quay_client::Client;
use quay_state::{Header, QuayHeight};
use tokio::time::{Instant, sleep};

/// How long the clock alone decides, and then the time between polls of the nodes.
const POLL_GAP: Duration = Duration::from_secs(5);

/// The moment from which a follower needs a block.
pub(crate) struct Freshness {
    since: Instant,
    /// The newest height that most nodes had, at some later time.
    polled: Mutex<Option<QuayHeight>>,
}

impl Freshness {
    pub fn from_now() -> Self {
        Self { since: Instant::now(), polled: Mutex::default() }
    }

    /// Whether `header` is from after that moment.
    pub fn admits(&self, header: &Header) -> bool {
        // The wall clock is read each time, so that setting it right takes effect.
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Duration::from_millis(header.time_ms) > now.saturating_sub(self.since.elapsed())
            || self.polled.lock().is_some_and(|polled| header.height > polled)
    }

    /// Polls the nodes until most answer, or `is_needed` fails. Without this, a node whose clock is
    /// an hour ahead of Quay's would wait for an hour.
    pub async fn poll(&self, client: &Client, is_needed: impl Fn() -> bool) {
        while self.polled.lock().is_none() {
            sleep(POLL_GAP).await;
            if !is_needed() {
                return;
            }
            let polled = client.refresh_widely().await;
            *self.polled.lock() = polled;
        }
    }
}
