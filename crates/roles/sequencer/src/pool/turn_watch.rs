//! Decides when to complain of a leader that censors or trickles. No I/O.
//!
//! Within a turn, no queue's wait may grow by more than the patience, unless the queue's front is moving
//! at a good pace. The rule looks at what a leader leaves out and never at what a block holds, so padding
//! excuses nothing. A backlog that a leader inherits is not held against it. `journal/request-streams.md`
//! has the rules that this replaced.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, SystemTime};

use consensus::{Seat, Turn};
use quay_state::State;

use super::{Pool, Queue, Source, Waiting};

/// A burst of paying requests can be more than any leader takes within the patience. One that keeps up
/// the queue's [pace](Source::pace_bytes) may let the wait grow by this many times the patience.
const BURST_LENIENCY: u32 = 3;

/// The moment at which a [`TurnWatch`] looks at the pool.
#[derive(Clone, Copy)]
pub(crate) struct Look {
    pub now: SystemTime,
    pub turn: Turn,
    pub leader: Seat,
    /// A turn's first view is left to the engine's timeouts, so complaints can't halt Quay.
    pub is_first_view: bool,
    /// How much a wait may grow.
    pub patience: Duration,
}

/// What is known of one queue in the current turn.
struct Progress {
    /// Its wait when it was first seen.
    first_wait: Duration,
    /// Where its front has been, from about one patience ago.
    fronts: VecDeque<(SystemTime, u64)>,
}

/// A stream, and whether its free requests or its paying ones are meant.
type Plaintiff = (Seat, bool);

pub(crate) struct TurnWatch {
    cheats: usize,
    /// How long a complaint is remembered: one round of turns.
    round: Duration,
    turn: Turn,
    queues: BTreeMap<Source, Progress>,
    /// The leaders that each stream's requests have been late under, and when.
    accused: BTreeMap<Plaintiff, BTreeMap<Seat, SystemTime>>,
}

impl TurnWatch {
    /// For a committee in which `cheats` may cheat, and all lead once in a `round`.
    pub fn new(cheats: usize, round: Duration) -> Self {
        let (turn, queues, accused) = Default::default();
        Self { cheats, round, turn, queues, accused }
    }

    /// Whether to complain of the leader. `newest` is the state after its newest block.
    pub fn is_late(&mut self, pool: &Pool, newest: &State, look: Look) -> bool {
        if std::mem::replace(&mut self.turn, look.turn) != look.turn {
            self.queues.clear();
            for leaders in self.accused.values_mut() {
                leaders.retain(|_, at| look.now < *at + self.round);
            }
        }
        let wait = |waiting: &Waiting| look.now.duration_since(waiting.since).unwrap_or_default();
        let mut plaintiffs = Vec::new();
        for (source, queue) in &pool.queues {
            let Some(front) = queue.streamed().next() else { continue };
            let new = || Progress { first_wait: wait(front), fronts: VecDeque::new() };
            let Progress { first_wait, fronts } = self.queues.entry(*source).or_insert_with(new);
            fronts.push_back((look.now, front.queued_bytes));
            while fronts.get(1).is_some_and(|(at, _)| *at + look.patience <= look.now) {
                fronts.pop_front();
            }
            let (first_wait, earlier_front) = (*first_wait, fronts[0].1);
            let has_grown = |waiting: &Waiting, times: u32| {
                // A cheat's copy of a request must not make this node more patient with it.
                let copies = pool.rivals(&waiting.request);
                let leniency = copies.map(|it| self.leniency((it.origin, source.is_free()))).min();
                wait(waiting) > first_wait + look.patience * leniency.unwrap_or(1).max(times)
            };
            let mut overdue =
                queue.streamed().take_while(|it| !look.is_first_view && has_grown(it, 1));
            let oldest = overdue.find(|waiting| newest.admit_to_pool(&waiting.request).is_ok());
            let late = oldest.filter(|oldest| {
                oldest.queued_bytes < earlier_front + source.pace_bytes()
                    || (!source.is_free() && has_grown(oldest, BURST_LENIENCY))
            });
            plaintiffs.extend(late.map(|waiting| (waiting.origin, source.is_free())));
        }
        for plaintiff in &plaintiffs {
            self.accused.entry(*plaintiff).or_default().insert(look.leader, look.now);
        }
        !plaintiffs.is_empty()
    }

    /// What the patience is multiplied by. A stream that has been late under more leaders than can cheat
    /// has been late under an honest one: it is flooded, or its owner hides requests from leaders. Each
    /// further leader then gets longer, so no one stream can keep honest turns short.
    fn leniency(&self, plaintiff: Plaintiff) -> u32 {
        let leaders = self.accused.get(&plaintiff).map_or(0, BTreeMap::len);
        1 + leaders.saturating_sub(self.cheats) as u32
    }
}

impl Source {
    /// Free requests are rationed, so an honest leader may let their wait grow without end.
    fn is_free(self) -> bool {
        !matches!(self, Self::Paying(_) | Self::Keys(_))
    }

    /// How far an honest leader moves the front of this queue within the patience, however many others wait.
    fn pace_bytes(self) -> u64 {
        match self {
            // A sixteenth of a full block.
            Self::Paying(_) | Self::Keys(_) => 128 << 10,
            Self::Free(_) | Self::Reclaiming(_) => 8 << 10,
            // About eight small ones.
            Self::Member(_) | Self::Reporting(_) => 1 << 10,
            Self::Former(_) => 1,
        }
    }
}

impl Queue {
    /// Its requests that a leader can have been sent, oldest first.
    fn streamed(&self) -> impl Iterator<Item = &Waiting> {
        self.by_arrival.values().filter(|waiting| waiting.offset.is_some())
    }
}
