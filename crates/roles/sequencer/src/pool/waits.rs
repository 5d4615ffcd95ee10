//! How long requests have waited for a leader, and how fast their queues move. No I/O.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use consensus::Seat;

use super::{Pool, Queue, Source, Waiting};

/// When a quorum came to hold each stretch of each stream. A leader may name little more than that, so
/// a request's wait before then is the links' or a slow voter's, and not the leader's.
#[derive(Default)]
pub(super) struct Waits {
    /// By seat, oldest first: an offset, and when a quorum first held the stream up to it.
    spread_at: Vec<VecDeque<(u64, SystemTime)>>,
}

impl Waits {
    /// Notes, by seat, how much of each stream a quorum is known to have held by `then`.
    pub fn note(&mut self, pool: &Pool, spread: &[u64], then: SystemTime) {
        self.spread_at.resize_with(spread.len(), VecDeque::new);
        for ((steps, &spread), seat) in self.spread_at.iter_mut().zip(spread).zip(0..) {
            // It falls if the stream's owner has restarted, or a voter that the quorum needs.
            let mut first_reached = then;
            while let Some((_, at)) = steps.pop_back_if(|(offset, _)| *offset >= spread) {
                first_reached = at;
            }
            let floor = pool.floor(Seat(seat)).unwrap_or(u64::MAX);
            while steps.pop_front_if(|(offset, _)| *offset <= floor).is_some() {}
            steps.push_back((spread, first_reached));
        }
    }

    /// How long a leader has been able to take `waiting`, if it has.
    pub fn of(&self, waiting: &Waiting, now: SystemTime) -> Option<Duration> {
        let (steps, offset) = (self.spread_at.get(usize::from(waiting.origin.0))?, waiting.offset?);
        let (_, spread_at) = steps.get(steps.partition_point(|(spread, _)| *spread <= offset))?;
        Some(now.duration_since(waiting.since.max(*spread_at)).unwrap_or_default())
    }

    /// The requests of `queue` that have waited for longer than `least`, oldest first.
    pub fn over<'a>(
        &'a self,
        queue: &'a Queue,
        least: Duration,
        now: SystemTime,
    ) -> impl Iterator<Item = &'a Waiting> {
        let old = queue.by_arrival.values().take_while(move |it| it.since + least < now);
        old.filter(move |waiting| self.of(waiting, now) > Some(least))
    }
}

/// How far a queue had come at each recent look, oldest first.
#[derive(Default)]
pub(super) struct Progress(VecDeque<(SystemTime, u64)>);

impl Progress {
    /// Notes where `queue` stands with `front` at its front, and returns where it stood `span` ago.
    pub fn note(
        &mut self,
        (source, queue): (Source, &Queue),
        front: &Waiting,
        (now, span): (SystemTime, Duration),
    ) -> u64 {
        self.0.push_back((now, queue.served_bytes(source, front)));
        while self.0.get(1).is_some_and(|(at, _)| *at + span <= now) {
            self.0.pop_front();
        }
        self.0[0].1
    }
}

impl Queue {
    /// How much blocks have taken of this queue, once they have come to `front`.
    ///
    /// A member's duties come through every stream, so a cheat can put some ahead of `front` at the
    /// leader alone. Whichever of them a block takes therefore counts.
    pub(super) fn served_bytes(&self, source: Source, front: &Waiting) -> u64 {
        if source.is_duty() { self.duties_bytes } else { front.queued_bytes }
    }
}

impl Source {
    /// How far an honest leader moves this queue within the patience, however many others wait.
    pub(super) fn pace_bytes(self) -> u64 {
        match self {
            // A sixteenth of a full block.
            Self::Paying(_) | Self::Keys(_) => 128 << 10,
            Self::Free(_) | Self::Reclaiming(_) => 8 << 10,
            // About eight small ones.
            Self::Member(_) | Self::Reporting(_) => 1 << 10,
            Self::Former(_) => 1,
        }
    }

    /// Whether this queue can hold requests of the stream of `seat`.
    pub(super) fn takes_from(self, seat: Seat) -> bool {
        match self {
            Self::Member(_) | Self::Former(_) => true,
            Self::Reclaiming(origin)
            | Self::Reporting(origin)
            | Self::Keys(origin)
            | Self::Paying(origin)
            | Self::Free(origin) => origin == seat,
        }
    }
}
