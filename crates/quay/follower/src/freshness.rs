//! When a follower has caught up: once it lacks no block that was confirmed before it started.
//!
//! No one node's word can say so, since that node may be cut off, or may hand out old blocks one by
//! one. It takes a block whose certified time is later than the start, or the word of most nodes.

use std::time::{Duration, SystemTime};

use node_runtime::OUTAGE_MAX;
use parking_lot::Mutex;
use quay_client::Client;
use quay_state::{Header, QuayHeight};
use tokio::time::{Instant, sleep};

pub(crate) const POLL_GAP: Duration = Duration::from_secs(1);

/// The moment from which a follower needs a block, and what nodes have said since.
pub(crate) struct Freshness {
    since: Instant,
    /// The newest height that any node had.
    heard: Mutex<Option<QuayHeight>>,
    /// The lowest [`Client::fresh_height`].
    polled: Mutex<Option<QuayHeight>>,
}

impl Freshness {
    pub fn from_now() -> Self {
        Self { since: Instant::now(), heard: Mutex::default(), polled: Mutex::default() }
    }

    pub fn hear(&self, newest: QuayHeight) {
        *self.heard.lock() = Some(newest);
    }

    /// Whether `header` is new enough.
    pub fn admits(&self, header: &Header) -> bool {
        // The wall clock is read each time, so that setting it right takes effect.
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let began = now.saturating_sub(self.since.elapsed());
        // The date alone would pass an old block, if Quay's time is ahead of this clock.
        let is_news = self.heard.lock().is_some_and(|heard| header.height > heard);
        is_news && Duration::from_millis(header.time_ms) > began
            || self.polled.lock().is_some_and(|polled| header.height >= polled)
    }

    /// Polls the nodes until `has_caught_up`. Without this, a node whose clock is an hour ahead of
    /// Quay's would wait for an hour.
    pub async fn poll(&self, client: &Client, has_caught_up: impl Fn() -> bool) {
        while !has_caught_up() {
            let fresh = client.fresh_height().await;
            let lowest = self.polled.lock().into_iter().chain(fresh).min();
            *self.polled.lock() = lowest;
            if !has_caught_up() {
                // With a node away, only the next block can show it.
                client.wake();
                sleep(POLL_GAP).await;
            }
        }
    }
}

/// Whether `header` has come over a link that is too slow to tell of newer blocks, since polls wait
/// behind the stream. Its date alone could be a wrong clock's doing, and unanswered polls alone an
/// overloaded node's.
pub(crate) fn has_come_late(header: &Header, client: &Client) -> bool {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let age = now.saturating_sub(Duration::from_millis(header.time_ms));
    age.min(client.floor_age()) > OUTAGE_MAX
}

/// Whether a follower that gets blocks has fallen behind again, as one does that replays old ones.
#[derive(Default)]
pub(crate) struct Lag {
    /// A confirmed height that it lacks, and since when it has known of that.
    owed: Option<(QuayHeight, Instant)>,
    is_behind: bool,
}

impl Lag {
    /// It is behind once it has lacked a block for [`OUTAGE_MAX`], and until it gets one sooner.
    pub fn is_behind(&mut self, head: QuayHeight, newest: QuayHeight) -> bool {
        if head >= newest {
            *self = Self::default();
            return false;
        }
        let (owed, since) = *self.owed.get_or_insert((newest, Instant::now()));
        let is_late = since.elapsed() > OUTAGE_MAX;
        if head >= owed {
            *self = Self { owed: Some((newest, Instant::now())), is_behind: is_late };
        }
        self.is_behind || is_late
    }
}
