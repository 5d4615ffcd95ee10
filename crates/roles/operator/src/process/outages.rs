//! Whether the operator has itself been away, as far as signs that no sequencer can fake show.
//!
//! An honest Quay that has pruned its blocks and a captured one that forges a snapshot send the same
//! bytes. Captors can cut an operator off from themselves at will, but they can't restart it, pause
//! it, or take its Keelchain node away.

use std::{
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use params::KeelHeight;
use parking_lot::Mutex;

/// Far longer than a busy machine keeps a thread waiting, and far less than Quay takes to fill its
/// history.
const OUTAGE_MIN: Duration = Duration::from_secs(10);
const BEAT: Duration = Duration::from_secs(1);

/// Clones share it.
#[derive(Clone)]
pub(super) struct Outages(Arc<Mutex<Pulse>>);

struct Pulse {
    /// By the wall clock, which also runs while the machine sleeps.
    beat: SystemTime,
    /// Counts outages, the start among them.
    count: u64,
    presence: Presence,
}

#[derive(Clone, Copy, PartialEq)]
enum Presence {
    Away,
    /// The outage has ended with Keelchain at this height. Quay's blocks up to there may be old ones.
    Returning(KeelHeight),
    Back,
}

impl Pulse {
    fn beat(&mut self) {
        let last = std::mem::replace(&mut self.beat, SystemTime::now());
        if self.beat.duration_since(last).is_ok_and(|gap| gap > OUTAGE_MIN) {
            self.note_outage();
        }
    }

    fn note_outage(&mut self) {
        (self.count, self.presence) = (self.count + 1, Presence::Away);
    }
}

impl Outages {
    /// It beats on a thread of its own, since forged rows can block the runtime's threads.
    pub(super) fn start() -> std::io::Result<Self> {
        let (beat, presence) = (SystemTime::now(), Presence::Away);
        let pulse = Arc::new(Mutex::new(Pulse { beat, count: 1, presence }));
        let weak = Arc::downgrade(&pulse);
        std::thread::Builder::new().name("pulse".to_owned()).spawn(move || {
            while weak.upgrade().map(|pulse| pulse.lock().beat()).is_some() {
                std::thread::sleep(BEAT);
            }
        })?;
        Ok(Self(pulse))
    }

    /// Counts a silent Keelchain node as an outage, and notes its height when one ends.
    pub(super) async fn watch(self, keelchain: keel_client::Client) {
        let mut failing_since = None;
        loop {
            let count = self.0.lock().count;
            let tip = keelchain.tip().await;
            failing_since = tip.is_err().then(|| failing_since.unwrap_or_else(Instant::now));
            {
                let mut pulse = self.0.lock();
                pulse.beat();
                if failing_since.is_some_and(|since| since.elapsed() > OUTAGE_MIN) {
                    pulse.note_outage();
                } else if let Ok(tip) = tip
                    && (pulse.count, pulse.presence) == (count, Presence::Away)
                {
                    pulse.presence = Presence::Returning(KeelHeight(tip.height));
                }
            }
            tokio::time::sleep(BEAT).await;
        }
    }

    /// Notes that it has executed a Quay block which brings Keelchain's block at `tip`.
    pub(super) fn hear_tip(&self, tip: KeelHeight) {
        let mut pulse = self.0.lock();
        pulse.beat();
        if matches!(pulse.presence, Presence::Returning(ended) if tip > ended) {
            pulse.presence = Presence::Back;
        }
    }

    /// Whether it has executed no block that was surely made after its last outage.
    pub(super) fn was_away(&self) -> bool {
        let mut pulse = self.0.lock();
        pulse.beat();
        pulse.presence != Presence::Back
    }
}
