//! When a round has waited long enough to blame those who haven't answered. No I/O.
//!
//! A fixed timeout blames everyone when the work is heavy or the machines are busy, and substitutes
//! then make the work heavier still. So a signer is late only in comparison with the other signers,
//! and with the coordinator's own speed.

use std::time::Duration;

pub use grace::LagGrace;

mod grace;
#[cfg(test)]
mod tests;

/// A round waits one `patience` plus this many times as long as the latest answer took. While
/// answers keep coming, signers are busy and not silent.
const TIMES_THE_LATEST: u32 = 2;
/// The most `patience`s that a round waits, beyond [`TIMES_THE_FIRST`], if the coordinator is
/// itself short of CPU. Otherwise it is one, so cheats gain little by trickling their answers.
const PATIENCES_WHEN_BUSY: u32 = 3;
/// The [`Strain`] from which a node counts as short of CPU.
const BUSY: f64 = 1.25;
/// A round's limit is capped by this many times the first answer's time. Heavy work slows that
/// answer too, and cheats can't slow an honest one.
const TIMES_THE_FIRST: u32 = 8;
/// The weight that earlier jobs keep in [`Strain`] with each new one.
const MEMORY: f64 = 0.9;

/// What a coordinator knows of a round from Quay's state, and no signer can fake.
#[derive(Clone, Copy, Debug)]
pub struct RoundFacts {
    /// The time that the round's Sweep plan has left.
    pub time: TimeLeft,
    /// What an honest signer may have to do before it answers.
    pub work: Duration,
    /// Whether all of the round's signers might be cheats.
    pub may_all_cheat: bool,
}

impl RoundFacts {
    /// When those who haven't answered are late, given when each answer came, earliest first.
    ///
    /// A cheat can send junk at once, so no answer counts as quicker than the honest work. If all
    /// signers might be cheats, their answers say nothing of the pace, so the round never outlasts
    /// its share of the plan's time.
    pub fn late_after(
        self,
        patience: Duration,
        strain: &Strain,
        answered: &[Duration],
    ) -> Option<Duration> {
        let by_answers = answered.first().zip(answered.last()).and_then(|(first, last)| {
            let pace = [first, last].map(|at| strain.stretch(self.work).max(*at));
            Some(fit(limit(patience, strain, &pace)?, patience, *first, self.time))
        });
        let by_plan = self.may_all_cheat.then(|| self.time.share(patience).max(patience));
        by_answers.into_iter().chain(by_plan).min()
    }
}

/// How long a round waits, given when each answer so far came, earliest first. With no answer at
/// all, the fault may be the coordinator's own, and nobody is late.
fn limit(patience: Duration, strain: &Strain, answered: &[Duration]) -> Option<Duration> {
    let patience = strain.stretch(patience);
    let patiences = if strain.ratio() < BUSY { 1 } else { PATIENCES_WHEN_BUSY };
    let by_latest = patience + *answered.last()? * TIMES_THE_LATEST;
    Some(by_latest.min(patience * patiences + *answered.first()? * TIMES_THE_FIRST))
}

/// Cuts a round's `limit` so that the rounds to come still fit in the `time` that the plan had when
/// this one began. Otherwise signers that trickle could make it lapse with nobody to blame.
///
/// But every signer gets one patience more than the first to answer took.
fn fit(limit: Duration, patience: Duration, first: Duration, time: TimeLeft) -> Duration {
    limit.min(time.share(patience).max(first + patience))
}

/// What a plan has left as one of its rounds begins.
#[derive(Clone, Copy, Debug)]
pub struct TimeLeft {
    /// Until Quay gives the plan up.
    pub left: Duration,
    /// Whether the Sweep is signed once this round is over.
    pub is_last_round: bool,
}

impl TimeLeft {
    /// The time that this round may take. The last round gets all but one `patience`, which is left
    /// for Quay to hear of the Sweep. Any other gets two fifths.
    fn share(self, patience: Duration) -> Duration {
        if self.is_last_round { self.left.saturating_sub(patience) } else { self.left * 2 / 5 }
    }
}

/// How much longer this node's own arithmetic has lately taken than the CPU time that it needed.
/// No peer can fake that.
#[derive(Debug, Default)]
pub struct Strain {
    wall: Duration,
    cpu: Duration,
}

impl Strain {
    /// Takes one finished job into account.
    pub fn record(&mut self, wall: Duration, cpu: Duration) {
        self.wall = self.wall.mul_f64(MEMORY) + wall;
        self.cpu = self.cpu.mul_f64(MEMORY) + cpu;
    }

    /// `patience`, for signers that are as short of CPU as this node.
    pub fn stretch(&self, patience: Duration) -> Duration {
        patience.mul_f64(self.ratio())
    }

    fn ratio(&self) -> f64 {
        if self.cpu.is_zero() { 1.0 } else { self.wall.div_duration_f64(self.cpu).max(1.0) }
    }
}
