//! The time that a sequencer dates its blocks with, and checks the dates of others' blocks against.
//!
//! It goes by the runtime's monotonic clock, so a step of the wall clock moves nothing at once. Block
//! time can't go back, so when it is ahead of the wall clock it runs slower until the two meet.

mod leaders;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::{Mutex, MutexGuard};
use quay_state::SequencerIndex;

use leaders::Leaders;

/// How far a block's time may be ahead of the voter's clock.
const DRIFT_MS_MAX: i64 = 2_000;
/// A node this far behind a certified block sets its clock by it. Any nearer, and a leader could
/// push the honest nodes' clocks ahead a few at a time, each by the drift that the rest allow.
const LAG_MS_MAX: i64 = 3 * DRIFT_MS_MAX;
/// While block time is ahead of the wall clock, it runs slow by one part in this many, so timeouts
/// in it stay nearly right.
const SLEW: i64 = 10;
/// This machine's clock counts as fast if every block for [`FAST_FOR_MS`] has looked older than
/// this.
const STALE_MS: i64 = 30_000;
/// Longer than the turns of all the leaders that may cheat.
const FAST_FOR_MS: i64 = 120_000;
/// Once Quay's time has agreed with the wall clock for this long, a monotonic clock that is far ahead
/// of both is taken to have started from a wrong time. It is longer than the turns of all the leaders.
const AGREED_FOR_MS: i64 = 600_000;

/// One sequencer's idea of Quay's time. Clones share it.
#[derive(Clone)]
pub(crate) struct BlockTime {
    monotonic: Arc<dyn Fn() -> SystemTime + Send + Sync>,
    offsets: Arc<Mutex<Offsets>>,
    /// How many sequencers may cheat.
    cheats: usize,
}

#[derive(Default)]
struct Offsets {
    /// How far the wall clock is ahead of the monotonic one.
    wall_ms: i64,
    /// How far certified blocks have set the monotonic clock ahead, or the wall clock has set it back.
    set_ms: i64,
    /// Whether a certified block has been dated as late as the monotonic clock. Until then, that is
    /// only what the wall clock said at the start, and a step back corrects it.
    is_borne_out: bool,
    /// The certified time that block time slews from, and the monotonic time when it was seen.
    slew_from: Option<(i64, i64)>,
    /// The first and last of an unbroken run of certified times that looked stale.
    stale: Option<(i64, i64)>,
    /// Since when certified times have agreed with a wall clock that is far behind the monotonic one.
    agreed_since_ms: Option<i64>,
    /// What is added to the monotonic clock, to correct the time that it started from.
    base_ms: i64,
    leaders: Leaders,
    /// When a certified block last showed that the wall clock is not fast.
    not_fast_at_ms: Option<i64>,
}

impl Offsets {
    fn follow_wall(&mut self, wall_ms: i64) {
        self.wall_ms = wall_ms;
        if !self.is_borne_out && wall_ms + DRIFT_MS_MAX < self.set_ms {
            self.set_ms = wall_ms;
        }
    }

    /// Starts afresh from the wall clock once Quay has long agreed with it, as a restart would. The
    /// old, fast clock would otherwise let a leader date a block that far ahead, which would make every
    /// request under way expire.
    fn note_agreement(&mut self, now_ms: i64, time_ms: i64) {
        let is_far_ahead = self.set_ms.max(0) - self.wall_ms > STALE_MS;
        let agrees = (time_ms - now_ms - self.wall_ms).abs() <= DRIFT_MS_MAX;
        let since_ms = self.agreed_since_ms.unwrap_or(now_ms);
        self.agreed_since_ms = (is_far_ahead && agrees).then_some(since_ms);
        if self.agreed_since_ms.is_some_and(|since_ms| now_ms - since_ms >= AGREED_FOR_MS) {
            let base_ms = self.base_ms + self.wall_ms;
            *self = Self { base_ms, is_borne_out: true, ..Self::default() };
        }
    }

    fn slewed(&self, now_ms: i64) -> Option<i64> {
        let (time_ms, seen_ms) = self.slew_from?;
        Some(time_ms.saturating_add((now_ms - seen_ms) * (SLEW - 1) / SLEW))
    }
}

impl BlockTime {
    pub fn new(cheats: usize, monotonic: impl Fn() -> SystemTime + Send + Sync + 'static) -> Self {
        Self { monotonic: Arc::new(monotonic), offsets: Arc::default(), cheats }
    }

    /// The corrected monotonic clock, and the offsets from it.
    fn read(&self) -> (i64, MutexGuard<'_, Offsets>) {
        let offsets = self.offsets.lock();
        (unix_ms((self.monotonic)()) + offsets.base_ms, offsets)
    }

    /// What a block made now is dated.
    pub fn now_ms(&self) -> u64 {
        let (now_ms, offsets) = self.read();
        let latest_ms = now_ms + offsets.set_ms;
        let slewed_ms = offsets.slewed(now_ms).unwrap_or(latest_ms);
        slewed_ms.max(now_ms + offsets.wall_ms).min(latest_ms).max(0).cast_unsigned()
    }

    /// Refuses a time that is too far ahead of both of this node's clocks. No step back makes it
    /// refuse more, since that step may be the mistake. It allows for being a little behind most leaders,
    /// as no certified block corrects so small a lag.
    pub fn check(&self, leader: SequencerIndex, time_ms: u64) -> Result<(), String> {
        let (now_ms, mut offsets) = self.read();
        offsets.leaders.hear(leader, signed(time_ms), now_ms);
        let own_ms = offsets.set_ms.max(offsets.wall_ms).max(0);
        let lag_ms = offsets.leaders.lead_ms(self.cheats, now_ms).0.map(|lead_ms| lead_ms - own_ms);
        let is_slow = lag_ms.is_some_and(|it| (DRIFT_MS_MAX + 1..=LAG_MS_MAX).contains(&it));
        match signed(time_ms) - now_ms - own_ms {
            ..=DRIFT_MS_MAX => Ok(()),
            ..=LAG_MS_MAX if is_slow => Ok(()),
            ahead_ms => Err(format!("its time is {ahead_ms} ms ahead of this node's clock")),
        }
    }

    /// Takes the time of a block that a quorum has voted for.
    pub fn hear_certified(&self, time_ms: u64) {
        let (now_ms, mut offsets) = self.read();
        let time_ms = signed(time_ms);
        if time_ms > now_ms + offsets.set_ms + LAG_MS_MAX {
            offsets.set_ms = time_ms - now_ms;
        } else {
            // No leader can push it past both of this machine's clocks.
            offsets.set_ms = offsets.set_ms.max((time_ms - now_ms).min(offsets.wall_ms.max(0)));
        }
        offsets.is_borne_out |= time_ms + DRIFT_MS_MAX >= now_ms + offsets.set_ms;
        if offsets.slewed(now_ms).is_none_or(|slewed_ms| time_ms > slewed_ms) {
            offsets.slew_from = Some((time_ms, now_ms));
        }
        // The genesis has no time.
        let is_stale = time_ms > 0 && time_ms + STALE_MS < now_ms + offsets.wall_ms;
        let first_ms = offsets.stale.map_or(time_ms, |(first_ms, _)| first_ms);
        offsets.stale = is_stale.then_some((first_ms, time_ms));
        if time_ms + DRIFT_MS_MAX >= now_ms + offsets.wall_ms {
            offsets.not_fast_at_ms = Some(now_ms);
        }
        offsets.note_agreement(now_ms, time_ms);
    }

    /// Takes the wall clock's time, and says so if that is at odds with Quay's.
    pub fn hear_wall_clock(&self, wall: SystemTime) -> Result<(), String> {
        let wall_ms = unix_ms(wall);
        let (now_ms, mut offsets) = self.read();
        offsets.follow_wall(wall_ms - now_ms);
        let stale = offsets.stale.filter(|(first, last)| last - first > FAST_FOR_MS);
        let (least_ms, most_ms) = offsets.leaders.lead_ms(self.cheats, now_ms);
        let ahead = least_ms.filter(|lead_ms| *lead_ms > offsets.wall_ms + DRIFT_MS_MAX);
        let may_be_fast = offsets.not_fast_at_ms.is_none_or(|it| now_ms - it > AGREED_FOR_MS);
        let behind =
            most_ms.filter(|lead_ms| may_be_fast && *lead_ms < offsets.wall_ms - DRIFT_MS_MAX);
        drop(offsets);
        let shown_ms = ahead.or(behind).map(|lead_ms| now_ms + lead_ms).or(stale.map(|it| it.1));
        let quay_ms = shown_ms.unwrap_or_else(|| signed(self.now_ms()));
        let (gap_ms, side) =
            (wall_ms - quay_ms, if wall_ms > quay_ms { "ahead of" } else { "behind" });
        match gap_ms.abs() {
            ..=DRIFT_MS_MAX => Ok(()),
            gap_ms => {
                Err(format!("this machine's clock is {} s {side} Quay's time", gap_ms / 1_000))
            }
        }
    }
}

/// Converts a time to `i64`, capped to leave room for adding and subtracting.
fn signed(time_ms: u64) -> i64 {
    time_ms.min(1 << 60).cast_signed()
}

fn unix_ms(time: SystemTime) -> i64 {
    let since = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    signed(since.as_millis().try_into().unwrap_or(u64::MAX))
}
