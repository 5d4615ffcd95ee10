//! Finds the [`WorkBudget`] that Quay can carry. No I/O.
//!
//! It goes by one sign: how long the oldest request that users gave this sequencer has waited. As in
//! CoDel, only a wait that stays long counts, since a burst or a lost leader leaves a queue that drains.
//! As in TCP, the budget is then cut once for each round of requests, and grows again while they are
//! prompt. `journal/one-budget.md` has the measurements.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use quay_state::{Share, WorkBudget};

/// The wait that a budget aims to stay under.
pub(super) const WAIT: Duration = Duration::from_secs(1);
/// The aim is this many round trips to a quorum instead, if that is longer, so that distance isn't
/// taken for overload.
const ROUND_TRIPS: u32 = 6;
/// A wait of this many times the aim is late.
const LATE: f64 = 1.5;
/// If a period had this many blocks, it was no lost leader that kept requests waiting.
const STEADY_BLOCKS: usize = 3;
/// A queue is draining if it would be gone in this many periods.
const DRAINING_PERIODS: usize = 10;
/// The load that Quay is never too slow for, in microseconds of work a millisecond.
const LIGHT_LOAD: u64 = WorkBudget::MIN.0 as u64;
/// A backlog counts as having built up over its oldest request's wait, within these bounds. The lower
/// allows for requests that waited at another door first. The upper stops a light load from queueing
/// without end on machines that can't carry even that.
const BUILD_UP: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(20));
/// If no view has ended for this long, Quay has had no quorum. The wait until then shows no overload.
const HALT: Duration = Duration::from_secs(3);
/// For this long with no block, a queue that grows at the pace which Quay was carrying shows only that
/// leaders stall. Three cheats in a row can't stall for longer, and a Quay that is starved can.
const STALL_MAX: Duration = Duration::from_secs(10);
/// That pace may be exceeded by this much, since loads vary.
const STALL_PACE_PERCENT: u64 = 150;
/// A gap between blocks of this length is a stall, if requests were prompt before it.
const STALL_MIN: Duration = Duration::from_millis(700);
/// For this long after a stall, its backlog shows no overload, as long as the load is what Quay carried
/// before and the wait is at most [`RECOVERY_WAIT`] longer than the stall. Clients that fail over, cold
/// connections and a bare quorum all add to that wait.
const RECOVERY: Duration = Duration::from_secs(20);
const RECOVERY_WAIT: Duration = Duration::from_secs(3);
/// The budget is reviewed this often.
const PERIOD: Duration = Duration::from_secs(1);
/// While no wait reaches half of the aim, the budget is far too low, and is reviewed this often.
const SLACK_PERIOD: Duration = Duration::from_millis(300);
/// The first budget is this much of the work that blocks have lately held, over [`PACE_SPAN`] at most.
const FIRST_PERCENT: u64 = 70;
const PACE_SPAN: Duration = Duration::from_secs(4);
/// The least and the most that a review multiplies the budget by.
const CUT: (f64, f64) = (0.6, 0.85);
const GROWTH: (f64, f64) = (1.05, 2.0);
/// The budget is lifted after this long with nobody turned away.
const CALM: Duration = Duration::from_secs(8);
const STARVED_BLOCKS: usize = 8;

/// Microseconds of work, by [`Share`].
pub(super) type Work = [u64; Share::ALL.len()];

/// A look at the requests that users gave this sequencer. Take one only when a view has ended, or if
/// [`Governor::was_late`]: a Quay with no quorum is not overloaded, and refusing work wouldn't help it.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub at: SystemTime,
    pub waiting: usize,
    /// The users' work that waits at every door, as far as it has been streamed to this one.
    pub backlog_us: u64,
    pub oldest_wait: Duration,
    pub round_trip: Duration,
}

/// The samples since the last review. Waits are in multiples of the aim.
#[derive(Clone, Copy)]
struct Period {
    began: SystemTime,
    first_waiting: usize,
    least: f64,
    most: f64,
}

/// The last stall, for as long as Quay may be recovering from it.
#[derive(Clone, Copy)]
struct Stall {
    ended: SystemTime,
    length: Duration,
    /// [`Governor::carried_us`] before it.
    carried_us: u64,
}

#[derive(Default)]
pub(super) struct Governor {
    stall: Option<Stall>,
    budget: Option<WorkBudget>,
    period: Option<Period>,
    /// The blocks of the last [`PACE_SPAN`], oldest first.
    blocks: VecDeque<(SystemTime, Work)>,
    /// When the last [`STARVED_BLOCKS`] came.
    block_times: VecDeque<SystemTime>,
    /// Whether the last sample's wait was under the aim.
    is_prompt: bool,
    /// If the last block was prompt, the users' work in [`Self::blocks`]. Otherwise zero.
    carried_us: u64,
    round_trip: Option<Duration>,
    last_sample: Option<SystemTime>,
    /// When the last [`HALT`] ended.
    resumed: Option<SystemTime>,
    last_cut: Option<SystemTime>,
    last_refusal: Option<SystemTime>,
}

impl Governor {
    /// This sequencer's own budget.
    pub(super) fn budget(&self) -> Option<WorkBudget> {
        self.budget
    }

    pub(super) fn note_block(&mut self, now: SystemTime, work: Work) {
        self.note_gap(now);
        self.block_times.push_back(now);
        self.block_times.drain(..self.block_times.len().saturating_sub(STARVED_BLOCKS));
        self.blocks.push_back((now, work));
        self.blocks.retain(|(at, _)| is_within(Some(*at), PACE_SPAN, now));
        let users = |work: &Work| work.iter().sum::<u64>() - work[Share::Duties as usize];
        let carried = self.blocks.iter().filter(|_| self.is_prompt);
        self.carried_us = carried.map(|(_, work)| users(work)).sum();
    }

    /// Notes a stall, if the block that came `now` has ended one.
    fn note_gap(&mut self, now: SystemTime) {
        self.stall.take_if(|stall| !is_within(Some(stall.ended), RECOVERY, now));
        let last = self.block_times.back().and_then(|last| now.duration_since(*last).ok());
        let Some(gap) = last.filter(|gap| *gap >= STALL_MIN) else { return };
        if self.carried_us > 0 {
            let earlier = self.stall.map_or(0, |stall| stall.carried_us);
            let carried_us = self.carried_us.max(earlier);
            self.stall = Some(Stall { ended: now, length: gap, carried_us });
        }
    }

    /// Notes that `budget` turned a request away. If it was the other sequencers', it is now this one's.
    pub(super) fn note_refusal(&mut self, now: SystemTime, budget: WorkBudget) {
        (self.budget, self.last_refusal) = (Some(budget), Some(now));
    }

    /// Whether, in the last few blocks, a request was turned away and a block was slow. The one
    /// that is awaited counts, or reads would pile up through every stall.
    pub(super) fn is_starved(&self, now: SystemTime) -> bool {
        let mut gaps = self.block_times.iter().zip(self.block_times.iter().skip(1).chain([&now]));
        self.last_refusal >= self.block_times.front().copied()
            && gaps.any(|(before, after)| !is_within(Some(*before), WAIT / 2, *after))
    }

    /// Whether there is no budget yet, though the last sample's wait was over the aim.
    pub(super) fn was_late(&self) -> bool {
        self.budget.is_none() && self.period.is_some()
    }

    /// Takes a sample into account. `agreed` is the median of the sequencers' budgets.
    pub(super) fn observe(&mut self, sample: Sample, agreed: Option<WorkBudget>) {
        // A starved machine is slow to answer pings too, so a longer round trip is believed slowly.
        let believed = self.round_trip.map_or(Duration::MAX, |it| it + sample.round_trip / 64);
        self.round_trip = Some(sample.round_trip.min(believed));
        let aim = WAIT.max(sample.round_trip.min(believed) * ROUND_TRIPS);
        let last_sample = self.last_sample.replace(sample.at);
        if self.period.is_none()
            && self.budget.is_none()
            && last_sample.is_some()
            && !is_within(last_sample, HALT, sample.at)
        {
            self.resumed = Some(sample.at);
        }
        let running = self.resumed.and_then(|it| sample.at.duration_since(it).ok());
        let wait = sample.oldest_wait.min(running.unwrap_or(Duration::MAX)).div_duration_f64(aim);
        self.is_prompt = sample.oldest_wait < aim;
        let says_nothing = match self.budget {
            None => self.is_prompt || self.is_only_a_stall(sample),
            // A request that was let in before the last cut can't show whether that was enough.
            Some(_) => is_within(self.last_cut, sample.oldest_wait, sample.at),
        };
        if says_nothing {
            self.period = None;
            return;
        }
        let next =
            Period { began: sample.at, first_waiting: sample.waiting, least: wait, most: wait };
        let period = self.period.get_or_insert(next);
        (period.least, period.most) = (period.least.min(wait), period.most.max(wait));
        let length = if self.budget.is_some() && period.most < 0.5 { SLACK_PERIOD } else { PERIOD };
        if !is_within(Some(period.began), length, sample.at) {
            let ended = std::mem::replace(period, next);
            match self.budget {
                Some(own) => self.review(ended, sample.at, (own, agreed)),
                None if self.is_overload(ended, sample) => {
                    let (budget, Sample { waiting, oldest_wait, .. }) =
                        (self.first_budget(sample), sample);
                    tracing::info!(waiting, ?oldest_wait, budget = budget.0, "shedding load");
                    self.cut_to(budget, sample.at)
                }
                None => {}
            }
        }
    }

    /// Whether the backlog is what the load that Quay last carried promptly would leave in a stall.
    fn is_only_a_stall(&self, sample: Sample) -> bool {
        let is_explained = |carried_us: u64, span: Duration| {
            let spans = span.div_duration_f64(PACE_SPAN);
            sample.backlog_us < (carried_us as f64 * spans) as u64 * STALL_PACE_PERCENT / 100
        };
        let is_recovering = |stall: Stall| {
            // Requests that failed over are older than their wait here shows.
            let span = sample.oldest_wait.max(stall.length + PERIOD);
            sample.oldest_wait < stall.length + RECOVERY_WAIT
                && is_explained(stall.carried_us, span)
        };
        sample.oldest_wait < STALL_MAX
            && (is_explained(self.carried_us, sample.oldest_wait)
                || self.stall.is_some_and(is_recovering))
    }

    /// Whether a period in which no wait was under the aim shows more load than Quay can carry.
    ///
    /// By Little's law, the load is the backlog over the wait. If that is light, it is a fault that
    /// keeps requests waiting, and turning users away would cure nothing.
    fn is_overload(&self, period: Period, last: Sample) -> bool {
        let drained = period.first_waiting.saturating_sub(last.waiting);
        let is_new = |(at, work): &&(_, Work)| *at > period.began && *work != Work::default();
        let build_up_ms = last.oldest_wait.clamp(BUILD_UP.0, BUILD_UP.1).as_millis() as u64;
        last.backlog_us > LIGHT_LOAD * build_up_ms
            && last.waiting > drained * DRAINING_PERIODS
            && (period.least > LATE || self.blocks.iter().filter(is_new).count() >= STEADY_BLOCKS)
    }

    fn review(
        &mut self,
        period: Period,
        now: SystemTime,
        (own, agreed): (WorkBudget, Option<WorkBudget>),
    ) {
        // Starting halfway to the median keeps the sequencers' budgets from drifting apart.
        let base = (f64::from(own.0) * f64::from(agreed.unwrap_or(own).0)).sqrt();
        let times = |factor: f64| WorkBudget((base * factor) as u32);
        let headroom = LATE.midpoint(1.0) / period.most;
        if !is_within(self.last_refusal.max(self.last_cut), CALM, now) {
            (self.budget, self.period) = (None, None);
        } else if period.most > LATE {
            self.cut_to(times(headroom.clamp(CUT.0, CUT.1)), now);
        } else {
            self.budget = Some(times(headroom.sqrt().clamp(GROWTH.0, GROWTH.1)));
        }
    }

    fn cut_to(&mut self, budget: WorkBudget, now: SystemTime) {
        self.budget = Some(budget.max(WorkBudget::MIN));
        (self.last_cut, self.period) = (Some(now), None);
    }

    /// The least budget whose shares would have let in [`FIRST_PERCENT`] of what blocks lately held.
    /// The time lost to a stall doesn't count, since it says nothing of what Quay can carry.
    fn first_budget(&self, last: Sample) -> WorkBudget {
        // Blocks from before the queue began weren't full.
        let span = PACE_SPAN.min(last.oldest_wait + PERIOD);
        let blocks = || self.blocks.iter().filter(|(at, _)| is_within(Some(*at), span, last.at));
        let done = Share::ALL.map(|it| (it, blocks().map(|(_, work)| work[it as usize]).sum()));
        let stalled = self.stall.map_or(Duration::ZERO, |stall| {
            let since = last.at.duration_since(stall.ended).unwrap_or_default();
            stall.length.min(span.saturating_sub(since))
        });
        let working = (span - stalled).max(PERIOD);
        let let_in = |budget: WorkBudget| -> u64 {
            done.iter().map(|&(share, us)| budget.allowance_us(share, working).min(us)).sum()
        };
        let wanted = let_in(WorkBudget(u32::MAX)) * FIRST_PERCENT / 100;
        let mut budget = WorkBudget::MIN;
        while let_in(budget) < wanted {
            budget.0 = budget.0.saturating_add(budget.0 / 16);
        }
        budget
    }
}

/// Whether `then` is less than `span` before `now`. After the clock is set back, nothing is.
fn is_within(then: Option<SystemTime>, span: Duration, now: SystemTime) -> bool {
    then.is_some_and(|then| now.duration_since(then).is_ok_and(|since| since < span))
}
