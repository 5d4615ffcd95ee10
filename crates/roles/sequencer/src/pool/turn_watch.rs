//! Decides when to complain of a leader that censors or trickles. No I/O.
//!
//! Within a turn, no wait in this sequencer's own stream may grow by more than the patience, unless its
//! queue is moving at a good pace. Only of that stream does it know that the leader was sent it, so it
//! [copies](super::copying) there what waits in the others. The rule looks at what a leader leaves out and
//! never at what a block holds, so padding excuses nothing. A backlog that a leader inherits is not held
//! against it. `journal/turn-watch.md` has the rules that this replaced.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use consensus::{Seat, Turn};
use quay_state::State;

use super::copying::Copying;
use super::waits::{Progress, Waits};
use super::{Look, Pool, Source, Waiting};

/// A burst of paying requests can be more than any leader takes within the patience. One that keeps up
/// the queue's [pace](Source::pace_bytes) may let the wait grow by this many times the patience.
const BURST_LENIENCY: u32 = 3;

pub(crate) struct TurnWatch {
    cheats: usize,
    /// How long a complaint is remembered: one round of turns.
    round: Duration,
    turn: Turn,
    waits: Waits,
    copying: Copying,
    /// For each queue that has had a request of this stream in the turn: the wait when first seen.
    queues: BTreeMap<Source, (Duration, Progress)>,
    /// For paying requests and for free ones: the leaders that those have been late under, and when.
    accused: [BTreeMap<Seat, SystemTime>; 2],
}

/// Why a sequencer complains.
#[derive(Debug)]
pub(crate) struct Lateness {
    /// The queue's name.
    pub queue: String,
    pub wait: Duration,
}

impl TurnWatch {
    /// For a committee in which `cheats` may cheat, and all lead once in a `round`.
    pub fn new(cheats: usize, round: Duration) -> Self {
        let (turn, waits, copying, queues, accused) = Default::default();
        Self { cheats, round, turn, waits, copying, queues, accused }
    }

    /// Copies what the leader leaves waiting, and says why to complain of it, if this sequencer should.
    /// `newest` is the state after the leader's newest block.
    pub fn look(&mut self, pool: &mut Pool, newest: &State, look: &Look) -> Option<Lateness> {
        if std::mem::replace(&mut self.turn, look.turn) != look.turn {
            self.queues.clear();
            for leaders in &mut self.accused {
                leaders.retain(|_, at| look.now < *at + self.round);
            }
        }
        self.waits.note(pool, &look.spread, look.now - look.report_gap);
        self.copying.copy(pool, &self.waits, newest, look);
        let own = pool.queues.keys().filter(|source| source.takes_from(pool.seat));
        own.filter_map(|source| self.lateness(pool, *source, newest, look)).last()
    }

    fn lateness(
        &mut self,
        pool: &Pool,
        source: Source,
        newest: &State,
        look: &Look,
    ) -> Option<Lateness> {
        let (queue, leniency) = (&pool.queues[&source], self.leniency(source));
        let is_own = |waiting: &&Waiting| waiting.origin == pool.seat;
        let wait = |waiting: &Waiting| self.waits.of(waiting, look.now);
        let mut own = queue.by_arrival.values().filter(is_own).filter(|it| wait(it).is_some());
        let front = own.next()?;
        let (first_wait, progress) = self.queues.entry(source).or_insert_with(|| {
            (own.chain([front]).filter_map(wait).max().unwrap_or_default(), Progress::default())
        });
        let earlier_bytes = progress.note((source, queue), front, (look.now, look.patience));
        if look.is_first_view {
            return None;
        }
        let allowed = |times: u32| *first_wait + look.patience * times.max(leniency);
        let mut overdue = self.waits.over(queue, allowed(1), look.now).filter(is_own);
        let oldest = overdue.find(|waiting| newest.admit_to_pool(&waiting.request).is_ok())?;
        let wait = wait(oldest)?;
        let is_late = queue.served_bytes(source, oldest) < earlier_bytes + source.pace_bytes()
            || (!source.is_free() && wait > allowed(BURST_LENIENCY));
        is_late.then(|| {
            self.accused[usize::from(source.is_free())].insert(look.leader, look.now);
            Lateness { queue: format!("{source:?}"), wait }
        })
    }

    /// What the patience is multiplied by. A stream that has been late under more leaders than can cheat
    /// has been late under an honest one, so it is flooded or its links are slow. Each further leader then
    /// gets longer.
    fn leniency(&self, source: Source) -> u32 {
        let leaders = self.accused[usize::from(source.is_free())].len();
        1 + leaders.saturating_sub(self.cheats) as u32
    }
}

impl Source {
    /// Free requests are rationed, so an honest leader may let their wait grow without end.
    fn is_free(self) -> bool {
        !matches!(self, Self::Paying(_) | Self::Keys(_))
    }
}
