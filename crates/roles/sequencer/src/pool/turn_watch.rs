//! Decides when to complain of a leader that censors or trickles. No I/O.
//!
//! The rule is one: within a turn, no queue's wait may grow by more than the patience. It looks at what
//! a leader leaves out and never at what a block holds, so padding excuses nothing. A backlog that a
//! leader inherits is not held against it. `journal/request-streams.md` has the rules that this replaced.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use consensus::{Seat, Turn};
use quay_state::State;

use super::{Pool, Queue, Source, Waiting};

/// Free requests are rationed, so an honest leader can let their queues grow. Of such a queue it must
/// take only this part of a block's ration within the patience, and at most so many requests and bytes.
const RATION_DIVISOR: usize = 8;
const RATION_REQUESTS_MAX: usize = 64;
const RATION_BYTES_MAX: usize = 8 << 10;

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

/// What a queue's wait is compared with.
#[derive(Clone, Copy)]
struct Baseline {
    wait: Duration,
    /// The last arrival that the leader answers for. Once that has left, the queue gets a new baseline.
    last_arrival: u64,
}

/// A stream, and whether its free requests or its paying ones are meant.
type Plaintiff = (Seat, bool);

pub(crate) struct TurnWatch {
    cheats: usize,
    /// How long a complaint is remembered: one round of turns.
    round: Duration,
    turn: Turn,
    baselines: BTreeMap<Source, Baseline>,
    /// The leaders that each stream's requests have been late under, and when.
    accused: BTreeMap<Plaintiff, BTreeMap<Seat, SystemTime>>,
}

impl TurnWatch {
    /// For a committee in which `cheats` may cheat, and all lead once in a `round`.
    pub fn new(cheats: usize, round: Duration) -> Self {
        let (turn, baselines, accused) = Default::default();
        Self { cheats, round, turn, baselines, accused }
    }

    /// Whether to complain of the leader. `newest` is the state after its newest block.
    pub fn is_late(&mut self, pool: &Pool, newest: &State, look: Look) -> bool {
        if std::mem::replace(&mut self.turn, look.turn) != look.turn {
            self.baselines.clear();
            for leaders in self.accused.values_mut() {
                leaders.retain(|_, at| look.now < *at + self.round);
            }
        }
        let wait = |waiting: &Waiting| look.now.duration_since(waiting.since).unwrap_or_default();
        let mut plaintiffs = Vec::new();
        for (source, queue) in &pool.queues {
            let Some((first, front)) = queue.streamed().next() else { continue };
            let kept =
                self.baselines.get(source).filter(|kept| first <= kept.last_arrival).copied();
            let baseline = kept.unwrap_or_else(|| Baseline {
                wait: wait(front),
                last_arrival: queue.ration_end(*source),
            });
            self.baselines.insert(*source, baseline);
            // A cheat's copy of a request must not make this node more patient with it.
            let patience = |waiting: &Waiting| {
                let copies = pool.rivals(&waiting.request);
                let times = copies.map(|copy| self.leniency((copy.origin, source.is_free()))).min();
                look.patience * times.unwrap_or(1)
            };
            let mut overdue = queue.streamed().take_while(|(arrival, waiting)| {
                !look.is_first_view
                    && *arrival <= baseline.last_arrival
                    && wait(waiting) > baseline.wait + patience(waiting)
            });
            let late = overdue.find(|(_, waiting)| newest.admit_to_pool(&waiting.request).is_ok());
            plaintiffs.extend(late.map(|(_, waiting)| (waiting.origin, source.is_free())));
        }
        for plaintiff in &plaintiffs {
            self.accused.entry(*plaintiff).or_default().insert(look.leader, look.now);
        }
        !plaintiffs.is_empty()
    }

    /// What the patience is multiplied by. A stream that has been late under more leaders than can cheat
    /// has been late under an honest one: it is flooded, or its owner hides requests from leaders. Each
    /// further leader then gets longer, so nobody can keep honest turns short.
    fn leniency(&self, plaintiff: Plaintiff) -> u32 {
        let leaders = self.accused.get(&plaintiff).map_or(0, BTreeMap::len);
        1 + leaders.saturating_sub(self.cheats) as u32
    }
}

impl Source {
    fn is_free(self) -> bool {
        !matches!(self, Self::Paying(_) | Self::Keys(_))
    }
}

impl Queue {
    /// Its requests that a leader can have been sent, oldest first, each with its arrival.
    fn streamed(&self) -> impl Iterator<Item = (u64, &Waiting)> {
        let all = self.by_arrival.iter().map(|(arrival, waiting)| (*arrival, waiting));
        all.filter(|(_, waiting)| waiting.offset.is_some())
    }

    /// The last arrival that a leader must take before the queue gets a new baseline.
    fn ration_end(&self, source: Source) -> u64 {
        if !source.is_free() {
            return u64::MAX;
        }
        let requests = (source.requests_a_block() / RATION_DIVISOR).clamp(1, RATION_REQUESTS_MAX);
        let mut bytes = 0;
        let ration = self.streamed().take(requests).take_while(|(_, waiting)| {
            let is_first = bytes == 0;
            bytes += waiting.size_bytes;
            is_first || bytes <= RATION_BYTES_MAX
        });
        ration.last().map_or(0, |(arrival, _)| arrival)
    }
}
