//! When to send heartbeats, and whom to list as unavailable. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quay_state::bridge::Member;

pub use lister::{Lister, is_published};

mod lister;
#[cfg(test)]
mod tests;

/// A member is listed after this many missed heartbeats in a row. One miss may be a connection
/// that was being replaced.
const MISSES_MAX: u32 = 2;
/// The same for a member that has never answered, since nodes that start together don't come up
/// together. A Sweep plan that needs such a member still lists it at once.
const MISSES_AT_START_MAX: u32 = 12;

/// Each member's run of missed heartbeats.
#[derive(Debug, Default)]
pub struct Attendance {
    misses: BTreeMap<Member, u32>,
    ever_heard: BTreeSet<Member>,
}

/// The time from `now_ms` to the next roll call of `seat`, while all is well. Sequencers take turns,
/// so that a member is called three times in each `patience`, however many of them there are.
pub fn until_roll_call(seat: u8, seats: usize, now_ms: u64, patience: Duration) -> Duration {
    let gap_ms = (patience.as_millis() as u64).div_ceil(3);
    let round_ms = gap_ms * seats as u64;
    Duration::from_millis(round_ms - (now_ms + gap_ms * u64::from(seat)) % round_ms)
}

/// Whether those who answered include a quorum of sequencers. A node that can't hear one is cut
/// off, behind or starved itself, and knows nothing about anyone else.
pub fn is_in_touch(answered: &BTreeSet<Member>, quorum: usize) -> bool {
    answered.iter().filter(|member| matches!(member, Member::Sequencer(_))).count() >= quorum
}

/// Whether a roll call can be judged, with the calls to `pending` unlisted members still open.
///
/// A listed sequencer is waited for only to make up a quorum. One that is cut off or catching up
/// would otherwise delay each listing of a dead signer by a whole timeout.
pub fn is_roll_call_over(
    pending: usize,
    answered: &BTreeMap<Member, Duration>,
    quorum: usize,
) -> bool {
    pending == 0 && is_in_touch(&answered.keys().copied().collect(), quorum)
}

/// The members of `needed`, whom Sweep plans are waiting for, to list after only one missed
/// heartbeat. `answered` has how long each answer took, and `timeout` is how long it could.
///
/// Waiting for a second miss would cost those plans a Keelchain block or two. But nobody is listed
/// unless all the answers were prompt: where some were slow, the silent may only be slower.
pub fn holding_up(
    needed: impl IntoIterator<Item = Member>,
    answered: &BTreeMap<Member, Duration>,
    quorum: usize,
    timeout: Duration,
) -> Vec<Member> {
    let stands_out = is_in_touch(&answered.keys().copied().collect(), quorum)
        && answered.values().all(|took| *took < timeout / 2);
    needed.into_iter().filter(|member| stands_out && !answered.contains_key(member)).collect()
}

impl Attendance {
    /// Takes `members` to be past their start, though this node has not heard them since its own.
    pub fn note_started(&mut self, members: impl IntoIterator<Item = Member>) {
        self.ever_heard.extend(members);
    }

    /// Records one heartbeat, and returns those of `expected` who have now missed too many.
    pub fn record(
        &mut self,
        expected: impl IntoIterator<Item = Member>,
        answered: &BTreeSet<Member>,
        quorum: usize,
    ) -> Vec<Member> {
        self.ever_heard.extend(answered);
        let before = std::mem::take(&mut self.misses);
        if is_in_touch(answered, quorum) {
            let silent = expected.into_iter().filter(|member| !answered.contains(member));
            self.misses = silent.map(|it| (it, before.get(&it).unwrap_or(&0) + 1)).collect();
        }
        let allowed = |member| match self.ever_heard.contains(member) {
            true => MISSES_MAX,
            false => MISSES_AT_START_MAX,
        };
        let absent = self.misses.iter().filter(|(member, misses)| **misses >= allowed(member));
        absent.map(|(member, _)| *member).collect()
    }
}
