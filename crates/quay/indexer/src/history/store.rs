//! Adding blocks to the history. Each write is one transaction, and skips the blocks that are there.

use std::ops::RangeInclusive;

use sqlx::{AnyConnection, query, query_as, query_scalar};

use super::proof_packs::store_proofs;
use super::{Batch, Coverage, Entry, Gap, Position, Term, stats};
use crate::checksum::{seal, unseal};
use crate::copy::store_body;
use crate::counters::Counter;
use crate::database::{Repeats, insert};
use crate::writing::store_leaves;
use crate::{Error, Index};

/// The inverted index is kept twice, and is read from both tables.
pub(super) const TERM_TABLES: [&str; 2] = ["terms", "terms_copy"];
/// The key of a term that every entry has, which shows that one is missing.
pub(super) const EVERY_ENTRY: i64 = -1;

impl Index {
    /// Stores what these blocks did, and the crossings that they finished.
    #[tasks::boxed]
    pub async fn record(&self, mut batch: Batch) -> Result<(), Error> {
        let writing = self.in_time(batch.entries.len(), async {
            self.repair(&batch.entries).await?;
            let mut write = self.begin().await?;
            self.check_same_chain(&mut write, &batch.before, &batch.headers).await?;
            if let Some(body) = batch.body {
                store_body(&mut write, &batch.heights, body).await?;
            }
            if !batch.leaves.is_empty() {
                store_leaves(&mut write, &batch.before, &batch.leaves, &batch.after).await?;
            }
            let lacked = store_blocks(&mut write, batch.heights, batch.entries).await?;
            batch.headers.retain(|header| lacked.iter().any(|gap| gap.contains(header.height.0)));
            store_proofs(&mut write, &batch.headers, &batch.proofs).await?;
            Ok(write.commit().await?)
        });
        self.noted(writing.await)
    }

    /// Stores another indexer's entries for these blocks, on its word.
    #[tasks::boxed]
    pub async fn copy(
        &self,
        heights: RangeInclusive<u64>,
        entries: Vec<Entry>,
    ) -> Result<(), Error> {
        self.in_time(entries.len(), async {
            self.repair(&entries).await?;
            let mut write = self.begin().await?;
            store_blocks(&mut write, heights, entries).await?;
            Ok(write.commit().await?)
        })
        .await
    }

    /// Notes a gap if it lacks blocks up to `height`, since the next that it is given will be above that.
    #[tasks::boxed]
    pub async fn skip_to(&self, height: quay_state::QuayHeight) -> Result<(), Error> {
        self.noted(self.copy(height.next().0..=height.0, Vec::new()).await)
    }

    /// Which blocks it has. What is read afterwards has at least those.
    #[tasks::boxed]
    pub async fn coverage(&self) -> Result<Coverage, Error> {
        self.in_time(0, async { coverage(&mut *self.readers.acquire().await?).await }).await
    }
}

/// Which blocks the history has. A gap is only ever made above the height, so the height is read
/// first.
pub(super) async fn coverage(from: &mut AnyConnection) -> Result<Coverage, Error> {
    let height = Counter::Height.get(from).await?;
    let rows = query_as("SELECT first_height, last_height, sealed FROM history_gaps");
    let rows: Vec<(i64, i64, Option<Vec<u8>>)> = rows.fetch_all(from).await?;
    let mut gaps = Vec::from_iter(rows.into_iter().map(|(first, last, sealed)| {
        let bounds = sealed.and_then(|sealed| unseal("gap", &sealed));
        let (first_height, last_height) = bounds.unwrap_or((first as u64, last as u64));
        Gap { first_height, last_height }
    }));
    gaps.retain(|gap| gap.first_height <= height as u64);
    gaps.sort_by_key(|gap| gap.first_height);
    Ok(Coverage { height: height as u64, gaps })
}

/// Notes a gap if the history lacks blocks up to `height`.
pub(crate) async fn note_gap_to(write: &mut AnyConnection, height: u64) -> Result<(), Error> {
    store_blocks(write, height + 1..=height, Vec::new()).await.map(drop)
}

/// Returns the gaps that these blocks were in, counting all above the height as one.
async fn store_blocks(
    write: &mut AnyConnection,
    heights: RangeInclusive<u64>,
    mut entries: Vec<Entry>,
) -> Result<Vec<Gap>, Error> {
    let (first, last) = (*heights.start(), *heights.end());
    let Coverage { height, gaps } = coverage(write).await?;
    let (mut gaps, others): (Vec<_>, Vec<_>) =
        gaps.into_iter().partition(|gap| gap.first_height <= last && first <= gap.last_height);
    let mut kept = Vec::new();
    if let Some(gap) = gaps.first() {
        // Readers that have stepped over the gap go back for what was in it.
        let before = Position::new(gap.first_height.max(first), 0).0 - 1;
        let names = query_scalar::<_, String>("SELECT name FROM readers");
        for name in names.fetch_all(&mut *write).await? {
            if Counter::Reader(&name).get(write).await? > before {
                Counter::Reader(&name).set(write, before).await?;
            }
        }
        // A row's bare bounds may be damaged, so none is picked by them.
        query("DELETE FROM history_gaps").execute(&mut *write).await?;
        kept.extend(others.iter().map(|it| (it.first_height, it.last_height)));
    }
    if last > height {
        gaps.push(Gap { first_height: height + 1, last_height: last });
        Counter::Height.set(write, last as i64).await?;
    }
    let left =
        gaps.iter().flat_map(|it| [(it.first_height, first - 1), (last + 1, it.last_height)]);
    kept.extend(left.filter(|(first, last)| first <= last));
    insert(write, ("history_gaps", 3, Repeats::Refused), &kept, |row, it| {
        row.bind(it.0 as i64).bind(it.1 as i64).bind(seal("gap", it))
    })
    .await?;

    entries.retain(|entry| {
        let at = entry.position.height();
        heights.contains(&at) && gaps.iter().any(|gap| gap.contains(at))
    });
    insert_entries(write, &entries, Repeats::Refused).await?;
    stats::add(write, &entries).await?;
    Ok(gaps)
}

pub(super) async fn insert_entries(
    write: &mut AnyConnection,
    entries: &[Entry],
    repeats: Repeats,
) -> Result<(), Error> {
    insert(write, ("entries", 2, repeats), entries, |row, it| {
        row.bind(it.position.0).bind(seal(it.position.0, it))
    })
    .await?;
    let terms = terms_of(entries);
    for table in TERM_TABLES {
        insert(write, (table, 2, repeats), &terms, |row, it| row.bind(it.0).bind(it.1)).await?;
    }
    Ok(())
}

/// The rows that these entries have in the inverted index, in order.
pub(super) fn terms_of(entries: &[Entry]) -> Vec<(i64, i64)> {
    let mut terms = Vec::new();
    for entry in entries {
        let keys = entry.search_terms().map(|term| term.key()).chain([EVERY_ENTRY]);
        terms.extend(keys.map(|key| (key, entry.position.0)));
    }
    terms.sort_unstable();
    terms.dedup();
    terms
}

impl Entry {
    /// The terms that lead to it.
    pub(super) fn search_terms(&self) -> impl Iterator<Item = Term> {
        let moved = self.movements().into_iter().map(|it| it.term);
        self.indexed_terms().chain(moved.filter(|term| matches!(term, Term::Credit(..))))
    }
}
