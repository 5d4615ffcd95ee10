//! Replay protection that lets an account's requests land in any order.
//!
//! An account remembers the nonces it has used as runs of consecutive numbers. A wallet that
//! counts upwards has one run, however much it has sent; each request that is late or lost leaves
//! a gap. A run can be forgotten [`crate::MAX_LIFETIME`] after its last request expired, since no request
//! with one of its nonces can land any more. See `journal/replay-protection.md` and `journal/expiry.md`.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};

use crate::{Day, Expiry};

/// The most runs an account keeps. While none of them has expired, it can't begin another.
pub const MAX_NONCE_RUNS: usize = 8192;

/// An account with fewer runs than this forgets none, however old.
pub const NONCE_RUNS_KEPT: usize = 16;

/// A number that an account uses once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Nonce(pub u64);

impl Nonce {
    /// A hot key may spend only nonces below this, so a thief with one can't use up the nonce of a
    /// request that the owners are signing.
    pub const OWNERS: Self = Self(3 << 51);

    /// Those of a wallet service's payouts from before payment keys. An account keeps its last run
    /// among these, since nothing else tells a new database that it lacks such payouts. No payment
    /// without a key may have one any more, so a database that has them all goes on having them all.
    pub const UNKEYED_PAYOUTS: Range<u64> = 5 << 50..(5 << 50) + (1 << 32);

    /// One that no hot key can spend, given random bits. JavaScript's numbers hold it.
    pub fn for_owners(random: u64) -> Self {
        Self(Self::OWNERS.0 + (random >> 14))
    }

    /// Where a new signer starts, given random bits. Two signers of one key then all but never meet,
    /// and JavaScript's numbers hold all that they count up to.
    pub fn first(random: u64) -> Self {
        Self(random >> 12)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Run {
    pub first: u64,
    pub last: u64,
    /// The latest of its requests' expiries.
    pub expiry: Expiry,
}

#[derive(Debug, Clone, Eq)]
struct Record {
    known_from: Expiry,
    /// Ascending, with a gap between neighbours.
    runs: Vec<Run>,
    /// No run expires before this. It is not stored, and only spares a search: each request that an
    /// overload turns away leaves a gap, so a busy account soon has thousands of runs, and none expired.
    expiry_floor: Expiry,
}

impl PartialEq for Record {
    fn eq(&self, other: &Self) -> bool {
        (self.known_from, &self.runs) == (other.known_from, &other.runs)
    }
}

/// The nonces of the requests that an account has executed.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Nonces(Packed);

/// A compact form of a [`Record`], because a write to one account clones its neighbours in the table
/// too. Nearly all accounts have one short run or none, and those are copied without touching other
/// memory. At 16 bytes, a node of accounts fits in a kibibyte.
#[derive(Debug, Clone, PartialEq, Eq)]
enum Packed {
    None {
        known_from: Day,
    },
    One {
        known_from: Day,
        /// Little-endian. Signers start below 2^53.
        first: [u8; 7],
        extent: u16,
        expiry: Expiry,
    },
    Many(Arc<Record>),
}

const _: () = assert!(size_of::<Nonces>() == 16);

impl Default for Packed {
    fn default() -> Self {
        Self::None { known_from: Day(0) }
    }
}

impl Packed {
    fn inline(Record { known_from, runs, .. }: &Record) -> Option<Self> {
        let known_from =
            Some(Day::of(known_from.time_ms())).filter(|it| it.start() == *known_from)?;
        match **runs {
            [] => Some(Self::None { known_from }),
            [Run { first, last, expiry }] => {
                let extent = (last - first).try_into().ok()?;
                let [first @ .., 0] = first.to_le_bytes() else { return None };
                Some(Self::One { known_from, first, extent, expiry })
            }
            _ => None,
        }
    }
}

impl From<Record> for Nonces {
    fn from(record: Record) -> Self {
        Self(Packed::inline(&record).unwrap_or_else(|| Packed::Many(record.into())))
    }
}

impl Nonces {
    /// Those of a new account, which may once have executed requests that expired before `known_from`.
    pub(crate) fn none_from(known_from: Expiry) -> Self {
        Record::new(known_from, Vec::new()).into()
    }

    fn read<T>(&self, read: impl FnOnce(&[Run]) -> T) -> T {
        match self.0 {
            Packed::None { .. } => read(&[]),
            Packed::One { first, extent, expiry, .. } => {
                let mut bytes = [0; 8];
                bytes[..first.len()].copy_from_slice(&first);
                let first = u64::from_le_bytes(bytes);
                read(&[Run { first, last: first + u64::from(extent), expiry }])
            }
            Packed::Many(ref record) => read(&record.runs),
        }
    }

    /// Every executed request with this expiry or a later one has its nonce here.
    pub fn known_from(&self) -> Expiry {
        match &self.0 {
            Packed::Many(record) => record.known_from,
            Packed::None { known_from } | Packed::One { known_from, .. } => known_from.start(),
        }
    }

    /// No executed request has a later expiry.
    pub(crate) fn latest_expiry(&self) -> Expiry {
        self.read(|runs| runs.iter().map(|run| run.expiry).fold(self.known_from(), Expiry::max))
    }

    /// Whether a request with `nonce` was executed, as far as the account remembers.
    pub fn is_spent(&self, nonce: Nonce) -> bool {
        self.read(|runs| runs.get(position(runs, nonce)).is_some_and(|run| run.first <= nonce.0))
    }

    /// The highest nonce that is spent. Every one above it is free.
    pub fn highest(&self) -> Option<Nonce> {
        self.read(|runs| runs.last().map(|run| Nonce(run.last)))
    }

    /// The highest spent nonce that is less than `end`.
    pub fn highest_below(&self, end: Nonce) -> Option<Nonce> {
        self.read(|runs| {
            let run = runs[..runs.partition_point(|run| run.first < end.0)].last()?;
            Some(Nonce(run.last.min(end.0 - 1)))
        })
    }

    /// Whether it has spent any of [`Nonce::UNKEYED_PAYOUTS`].
    pub(crate) fn has_unkeyed_payouts(&self) -> bool {
        self.read(last_unkeyed_run).is_some()
    }

    /// Only the run of [`Nonce::UNKEYED_PAYOUTS`] that is kept for good, if there is one.
    pub(crate) fn of_unkeyed_payouts(&self) -> Option<Self> {
        let run = self.read(last_unkeyed_run)?;
        Some(Record::new(Expiry::default(), vec![run]).into())
    }

    /// How many spent nonces it remembers.
    pub fn count(&self) -> u64 {
        self.read(|runs| runs.iter().map(|run| run.last - run.first + 1).sum())
    }

    /// How many runs it keeps, which sets its size.
    pub(crate) fn run_count(&self) -> usize {
        self.read(<[Run]>::len)
    }

    /// How many of its runs can't make room at `time_ms`: the unexpired, and the one kept for good.
    pub(crate) fn live_run_count(&self, time_ms: u64) -> usize {
        self.run_count() - self.spare_run_count(time_ms, usize::MAX)
    }

    /// How many of its runs can make room at `time_ms`, counting no further than `most`.
    fn spare_run_count(&self, time_ms: u64, most: usize) -> usize {
        if matches!(&self.0, Packed::Many(record) if !record.expiry_floor.has_passed(time_ms)) {
            return 0;
        }
        self.read(|runs| {
            let kept = last_unkeyed_run(runs);
            let is_spare = |run: &&Run| run.expiry.has_passed(time_ms) && Some(**run) != kept;
            runs.iter().filter(is_spare).take(most).count()
        })
    }

    /// Whether a block dated `time_ms` can spend `nonce` and begin no unexpired run past `runs_max`.
    pub(crate) fn has_room_for(&self, nonce: Nonce, time_ms: u64, runs_max: usize) -> bool {
        let is_live = |run: &Run| !run.expiry.has_passed(time_ms);
        self.read(|runs| {
            let needed = (runs.len() + 1).saturating_sub(runs_max);
            needed == 0
                || <[_; 2]>::from(neighbours(runs, nonce)).iter().flatten().any(is_live)
                || self.spare_run_count(time_ms, needed) == needed
        })
    }

    /// Spends the nonce of a request that is admitted to a block dated `time_ms`.
    pub fn spend(&mut self, nonce: Nonce, expiry: Expiry, time_ms: u64) {
        debug_assert!(!self.is_spent(nonce));
        let run = Run { first: nonce.0, last: nonce.0, expiry };
        if let Packed::Many(record) = &mut self.0 {
            Arc::make_mut(record).add(run, time_ms);
            if let Some(inline) = Packed::inline(record) {
                self.0 = inline;
            }
        } else {
            let mut record = Record::new(self.known_from(), self.read(<[Run]>::to_vec));
            record.add(run, time_ms);
            *self = record.into();
        }
    }

    /// If `nonce` would begin a run past [`MAX_NONCE_RUNS`], takes out the run that expired first,
    /// but never the one that is kept for good.
    pub(crate) fn spill_for(&mut self, nonce: Nonce) -> Option<Run> {
        let Packed::Many(record) = &mut self.0 else { return None };
        if record.runs.len() < MAX_NONCE_RUNS || neighbours(&record.runs, nonce) != (None, None) {
            return None;
        }
        let Record { known_from, runs, expiry_floor } = Arc::make_mut(record);
        let kept = last_unkeyed_run(runs);
        let others = (0..runs.len()).filter(|at| Some(runs[*at]) != kept);
        let run = runs.remove(others.min_by_key(|at| runs[*at].expiry)?);
        *known_from = run.known_after().max(*known_from);
        *expiry_floor = earliest_expiry(runs);
        Some(run)
    }
}

impl Run {
    /// The least [`Nonces::known_from`] of an account that lacks it.
    fn known_after(self) -> Expiry {
        Expiry(self.expiry.0.saturating_add(1))
    }
}

impl Record {
    fn new(known_from: Expiry, runs: Vec<Run>) -> Self {
        Self { known_from, expiry_floor: earliest_expiry(&runs), runs }
    }

    fn add(&mut self, mut run: Run, time_ms: u64) {
        let nonce = Nonce(run.first);
        let (below, above) = neighbours(&self.runs, nonce);
        if (below, above) == (None, None) {
            self.make_room(time_ms);
        }
        for joined in below.iter().chain(&above) {
            run.first = run.first.min(joined.first);
            run.last = run.last.max(joined.last);
            run.expiry = run.expiry.max(joined.expiry);
        }
        let at = position(&self.runs, nonce);
        let joined = at - usize::from(below.is_some())..at + usize::from(above.is_some());
        self.runs.splice(joined, [run]);
        self.expiry_floor = self.expiry_floor.min(run.expiry);
    }

    /// Forgets runs before a new one is added. They stay for [`crate::MAX_LIFETIME`] after their expiry, so
    /// that no rival lands, and a sender who was away still gets its proof.
    fn make_room(&mut self, time_ms: u64) {
        if self.runs.len() >= NONCE_RUNS_KEPT && self.expiry_floor.has_no_rival_at(time_ms) {
            let kept = last_unkeyed_run(&self.runs);
            let may_go = |run: &mut Run| run.expiry.has_no_rival_at(time_ms) && Some(*run) != kept;
            for run in self.runs.extract_if(.., may_go) {
                self.known_from = self.known_from.max(run.known_after());
            }
            self.expiry_floor = earliest_expiry(&self.runs);
        }
    }
}

fn earliest_expiry(runs: &[Run]) -> Expiry {
    runs.iter().map(|run| run.expiry).min().unwrap_or_default()
}

fn last_unkeyed_run(runs: &[Run]) -> Option<Run> {
    let Range { start, end } = Nonce::UNKEYED_PAYOUTS;
    runs[..runs.partition_point(|run| run.first < end)]
        .last()
        .copied()
        .filter(|it| it.last >= start)
}

/// The index of the first run that doesn't end below `nonce`.
fn position(runs: &[Run], nonce: Nonce) -> usize {
    runs.partition_point(|run| run.last < nonce.0)
}

/// The runs that end just below an unspent `nonce`, and that begin just above it.
fn neighbours(runs: &[Run], nonce: Nonce) -> (Option<Run>, Option<Run>) {
    let (before, after) = runs.split_at(position(runs, nonce));
    let below = before.last().filter(|run| run.last + 1 == nonce.0);
    let above = after.first().filter(|run| run.first - 1 == nonce.0);
    (below.copied(), above.copied())
}

/// A run as it is stored: its distance from the last run, its length less one, and its expiry.
/// Nonces are large and distances small, so a gap takes two bytes where its bounds would take sixteen.
type Step = (u64, u64, Expiry);

struct Steps<'a>(&'a [Run]);

impl Serialize for Steps<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut last = 0;
        serializer.collect_seq(self.0.iter().map(|run| -> Step {
            (run.first - std::mem::replace(&mut last, run.last), run.last - run.first, run.expiry)
        }))
    }
}

/// `known_from` and the runs, or nothing for an account that has only ever received coins.
impl Serialize for Nonces {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            Packed::None { known_from: Day(0) } => serializer.serialize_none(),
            _ => self.read(|runs| serializer.serialize_some(&(self.known_from(), Steps(runs)))),
        }
    }
}

impl<'de> Deserialize<'de> for Nonces {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let stored = Option::<(Expiry, Vec<Step>)>::deserialize(deserializer)?;
        let ((known_from, steps), mut last) = (stored.unwrap_or_default(), 0u64);
        let runs = steps.into_iter().map(|(distance, extent, expiry)| {
            let first = last.checked_add(distance)?;
            last = first.checked_add(extent)?;
            Some(Run { first, last, expiry })
        });
        let runs = runs.collect::<Option<Vec<_>>>();
        runs.map(|runs| Record::new(known_from, runs).into())
            .ok_or_else(|| D::Error::custom("a nonce overflows"))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// The control's floor has always passed, so it searches every time.
        #[test]
        fn the_floor_of_expiries_changes_no_answer(
            spends in prop::collection::vec((0..300u64, 1..100u32, 0..40u64), 0..200),
        ) {
            let step_s = crate::MAX_LIFETIME.as_secs() / 100;
            let [mut nonces, mut control] = [(); 2].map(|()| Nonces::default());
            let mut time_s = 0;
            for (nonce, lifetime_steps, passed_steps) in spends {
                time_s += passed_steps.saturating_sub(30) * step_s;
                if let Packed::Many(record) = &mut control.0 {
                    Arc::make_mut(record).expiry_floor = Expiry(0);
                }
                let time_ms = time_s * 1_000;
                prop_assert_eq!(nonces.live_run_count(time_ms), control.live_run_count(time_ms));
                // No run touches this nonce.
                let has_room = nonces.has_room_for(Nonce(1_000), time_ms, 8);
                prop_assert_eq!(has_room, control.live_run_count(time_ms) < 8);
                if !nonces.is_spent(Nonce(nonce)) {
                    let expiry = Expiry(time_s as u32 + lifetime_steps * step_s as u32);
                    nonces.spend(Nonce(nonce), expiry, time_ms);
                    control.spend(Nonce(nonce), expiry, time_ms);
                }
                prop_assert_eq!(&nonces, &control);
            }
        }
    }
}
