//! Replay protection that lets an account's requests land in any order.
//!
//! An account remembers the nonces it has used as runs of consecutive numbers. A wallet that
//! counts upwards has one run, however much it has sent; each request that is late or lost leaves
//! a gap. See `journal/replay-protection.md`.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};

/// The most runs an account keeps. Past it the oldest gap closes, and a request in that gap can
/// never land. Twice this many consecutive nonces can arrive in any order without that happening.
pub const MAX_NONCE_RUNS: usize = 2048;

/// A number that an account uses once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Nonce(pub u64);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Run {
    first: u64,
    last: u64,
}

/// The nonces that an account can no longer use. The set only ever grows.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Nonces {
    /// Ascending, with a gap between neighbours. Shared, because tables clone their values.
    runs: Runs,
}

/// A compact form of the runs, because a write to one account clones its neighbours in the table
/// too. Nearly all accounts have one run or none, and those are copied without touching other
/// memory. At 16 bytes, a node of accounts fits in a kibibyte.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
enum Runs {
    #[default]
    None,
    One {
        first: u64,
        extent: u32,
    },
    Many(Arc<Vec<Run>>),
}

impl From<Vec<Run>> for Runs {
    fn from(runs: Vec<Run>) -> Self {
        match *runs {
            [] => Self::None,
            [Run { first, last }] if let Ok(extent) = u32::try_from(last - first) => {
                Self::One { first, extent }
            }
            _ => Self::Many(runs.into()),
        }
    }
}

impl Runs {
    fn read<T>(&self, read: impl FnOnce(&[Run]) -> T) -> T {
        match *self {
            Self::None => read(&[]),
            Self::One { first, extent } => read(&[Run { first, last: first + u64::from(extent) }]),
            Self::Many(ref runs) => read(runs),
        }
    }
}

impl Nonces {
    /// Whether `nonce` was used, or given up on.
    pub fn is_spent(&self, nonce: Nonce) -> bool {
        self.runs
            .read(|runs| runs.get(position(runs, nonce)).is_some_and(|run| run.first <= nonce.0))
    }

    /// The highest nonce used so far. Every one above it is free.
    pub fn highest(&self) -> Option<Nonce> {
        self.runs.read(|runs| runs.last().map(|run| Nonce(run.last)))
    }

    /// How many runs it keeps, which sets its size.
    pub(crate) fn run_count(&self) -> usize {
        self.runs.read(<[Run]>::len)
    }

    /// Marks `nonce` as spent.
    pub fn spend(&mut self, nonce: Nonce) {
        if !self.is_spent(nonce) {
            self.runs = self.runs.read(|runs| with_spent(runs, nonce)).into();
        }
    }
}

/// `runs` with `nonce` added, which must be in none of them.
fn with_spent(runs: &[Run], nonce: Nonce) -> Vec<Run> {
    let (mut before, mut after) = runs.split_at(position(runs, nonce));
    let mut run = Run { first: nonce.0, last: nonce.0 };
    if let [rest @ .., below] = before
        && below.last + 1 == nonce.0
    {
        (run.first, before) = (below.first, rest);
    }
    if let [above, rest @ ..] = after
        && above.first - 1 == nonce.0
    {
        (run.last, after) = (above.last, rest);
    }
    let mut runs = [before, &[run], after].concat();
    if runs.len() > MAX_NONCE_RUNS {
        runs[0].first = runs.remove(0).first;
    }
    runs
}

/// The index of the first run that doesn't end below `nonce`.
fn position(runs: &[Run], nonce: Nonce) -> usize {
    runs.partition_point(|run| run.last < nonce.0)
}

/// Each run is encoded as (distance from the last run, length less one). Nonces are large and
/// distances small, so a gap takes two or three bytes where its bounds would take sixteen.
impl Serialize for Nonces {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut last = 0;
        let step =
            |run: &Run| (run.first - std::mem::replace(&mut last, run.last), run.last - run.first);
        self.runs.read(|runs| serializer.collect_seq(runs.iter().map(step)))
    }
}

impl<'de> Deserialize<'de> for Nonces {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let steps = Vec::<(u64, u64)>::deserialize(deserializer)?;
        let mut last = 0u64;
        let runs = steps.into_iter().map(|(distance, extent)| {
            let first = last.checked_add(distance)?;
            last = first.checked_add(extent)?;
            Some(Run { first, last })
        });
        let runs = runs.collect::<Option<Vec<_>>>();
        runs.map(|runs| Self { runs: runs.into() })
            .ok_or_else(|| D::Error::custom("a nonce overflows"))
    }
}
