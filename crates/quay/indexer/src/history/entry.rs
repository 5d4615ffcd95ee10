//! One entry of the history, its place there, and which blocks the history covers.

use std::{fmt, ops::RangeInclusive, str::FromStr};

use serde::{Deserialize, Serialize};
use time::{OffsetDateTime, format_description::well_known::Rfc3339};
use utoipa::ToSchema;

use super::{
    records::{self, Direction, Kind, Record},
    terms::Term,
};

/// The bits of a position that number the entries in a block. No block can make more.
pub(super) const NUMBER_BITS: u32 = 24;
/// What only Keelchain shows is numbered from here in the Quay block that buried it, above all of that
/// block's own entries.
pub(super) const FIRST_SCANNED_NUMBER: u32 = 1 << (NUMBER_BITS - 1);
/// The greatest height that fits in a position, which a database stores as a signed integer.
const HEIGHT_MAX: u64 = i64::MAX as u64 >> NUMBER_BITS;

/// An entry's place in the history: its block, and its number in that. As text it is `height-number`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position(pub(super) i64);

/// One thing that a block did.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// Its place.
    pub position: Position,
    /// Its block's time.
    pub time_ms: u64,
    /// A bit for each of the record's terms that is indexed. The others lead to an earlier entry.
    indexed: u16,
    /// The thing as it then stood.
    #[serde(serialize_with = "records::store", deserialize_with = "records::load")]
    pub record: Record,
}

/// Consecutive blocks of Quay that an indexer lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
pub struct Gap {
    /// The first.
    #[schema(example = 1)]
    pub first_height: u64,
    /// The last.
    #[schema(example = 5200)]
    pub last_height: u64,
}

/// Which blocks an answer is drawn from.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct Coverage {
    /// The newest block of Quay that the indexer has.
    #[schema(example = 81234)]
    pub height: u64,
    /// The earlier blocks that it lacks. Unless this is empty, any answer may leave something out.
    #[schema(example = json!([]))]
    pub gaps: Vec<Gap>,
}

impl Gap {
    pub(super) fn contains(&self, height: u64) -> bool {
        (self.first_height..=self.last_height).contains(&height)
    }
}

/// Puts entries from rows and from packs in order. One that was in both stays once.
pub(super) fn put_in_order(entries: &mut Vec<Entry>) {
    entries.sort_by_key(|it| it.position);
    entries.dedup_by_key(|it| it.position);
}

impl Position {
    /// The places of all that these blocks did.
    pub fn of_blocks(heights: RangeInclusive<u64>) -> RangeInclusive<Self> {
        Self::new(*heights.start(), 0)..=Self::new(*heights.end(), (1 << NUMBER_BITS) - 1)
    }

    /// Its block.
    pub fn height(self) -> u64 {
        self.0 as u64 >> NUMBER_BITS
    }

    /// The last block that has nothing after this place.
    pub fn whole_to(self) -> u64 {
        Self(self.0.saturating_add(1)).height().saturating_sub(1)
    }

    /// The place of a block's entry with this number.
    pub fn new(height: u64, number: u32) -> Self {
        Self((height.min(HEIGHT_MAX) << NUMBER_BITS | u64::from(number)) as i64)
    }
}

impl fmt::Display for Position {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}-{}", self.height(), self.0 % (1 << NUMBER_BITS))
    }
}

impl FromStr for Position {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts =
            text.split_once('-').and_then(|it| Some((it.0.parse().ok()?, it.1.parse().ok()?)));
        let parts =
            parts.filter(|(height, number)| *height <= HEIGHT_MAX && *number < 1 << NUMBER_BITS);
        parts.map(|(height, number)| Self::new(height, number)).ok_or("no list gave that cursor")
    }
}

impl Entry {
    /// An entry for `record`, which stood as `before` in the one before.
    pub fn new(position: Position, time_ms: u64, before: Option<&Record>, record: Record) -> Self {
        let (old, subject) = (before.map(Record::terms).unwrap_or_default(), record.subject());
        // A transfer of nothing leaves its receiver's row as it was, so no count shows it.
        let unlisted = match &record {
            Record::Transfer(transfer) if transfer.amount == 0 => {
                Some(Term::Account(transfer.to.id(), Kind::Transfer, Direction::In))
            }
            _ => None,
        };
        let is_indexed = |term: &Option<Term>| {
            *term == subject || !old.contains(term) && (term.is_none() || *term != unlisted)
        };
        let terms = record.terms().into_iter().enumerate();
        let indexed = terms.filter(|(_, term)| is_indexed(term)).map(|(nth, _)| 1 << nth).sum();
        Self { position, time_ms, indexed, record }
    }

    pub(super) fn indexed_terms(&self) -> impl Iterator<Item = Term> {
        let terms = self.record.terms().into_iter().enumerate();
        terms.filter_map(|(nth, term)| term.filter(|_| self.indexed >> nth & 1 == 1))
    }
}

/// A time as RFC 3339 writes it, in UTC. One past the year 9999 is left empty.
pub fn date_of(time_ms: u64) -> String {
    let time = OffsetDateTime::from_unix_timestamp_nanos(i128::from(time_ms) * 1_000_000);
    time.ok().and_then(|time| time.format(&Rfc3339).ok()).unwrap_or_default()
}
