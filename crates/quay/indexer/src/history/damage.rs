//! Finding rows that a disk has changed, and writing them again.
//!
//! A read that meets a damaged row fails. It doesn't leave the row out, or a reader would go past it.
//! A row whose key has changed is not met at all, so the inverted index is kept twice. One copy is
//! enough to find an entry, and an entry that both name must be there.

use std::collections::{BTreeMap, BTreeSet};

use sqlx::{AnyConnection, AssertSqlSafe, query, query_as, query_scalar};

use super::entry::{FIRST_SCANNED_NUMBER, put_in_order};
use super::store::{TERM_TABLES, insert_entries, terms_of};
use super::{Entry, Position};
use crate::checksum::{seal, unseal_alone};
use crate::database::{Repeats, numbers};
use crate::{Error, Index};

/// The most entries that one call of [`Index::scrub`] checks.
const SCRUBBED_MAX: usize = 1_024;

/// What an entry is worked out from.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    /// Executing its block of Quay.
    Quay,
    /// Scanning the Keelchain block that its block of Quay buried.
    Keelchain,
}

impl Origin {
    pub(super) fn of(position: Position) -> Self {
        let is_scanned = position >= Position::new(position.height(), FIRST_SCANNED_NUMBER);
        if is_scanned { Self::Keelchain } else { Self::Quay }
    }
}

impl Index {
    /// The newest block that has an entry of this origin which is known to be damaged.
    pub fn damaged_block(&self, origin: Origin) -> Option<u64> {
        self.damaged.lock().iter().rfind(|it| Origin::of(**it) == origin).map(|it| it.height())
    }

    /// Checks some entries below `place`, or the newest, and gives them back any terms or position that
    /// they have lost. Returns where to go on, unless it has reached the oldest.
    #[tasks::boxed]
    pub async fn scrub(&self, place: Option<Position>) -> Result<Option<Position>, Error> {
        self.in_time(0, async {
            let (below, most) = (place.map_or(i64::MAX, |it| it.0), SCRUBBED_MAX);
            let mut read = self.readers.acquire().await?;
            let clause = format!("position < {below} ORDER BY position DESC LIMIT {most}");
            let rows = self.rows_where(&mut read, clause).await?;
            let Some(oldest) = rows.last().map(|(position, _)| *position) else { return Ok(None) };
            let next = (rows.len() == most).then_some(oldest);
            let (placed, strays): (Vec<_>, Vec<_>) = (rows.into_iter())
                .filter_map(|(at, entry)| Some((at, entry?)))
                .partition(|(at, entry)| *at == entry.position);
            let entries = Vec::from_iter(placed.into_iter().map(|(_, entry)| entry));
            let has_terms = has_terms(&mut read, &entries).await?;
            drop(read);
            if !has_terms {
                let mut write = self.begin().await?;
                insert_entries(&mut write, &entries, Repeats::Skipped).await?;
                write.commit().await?;
            }
            for (at, entry) in strays {
                self.rewrite(at, &entry).await?;
            }
            Ok(next)
        })
        .await
    }

    /// The entries that match the SQL `clause`, which must hold nothing of a caller's but numbers.
    pub(super) async fn entries_where(
        &self,
        read: &mut AnyConnection,
        clause: String,
    ) -> Result<Vec<Entry>, Error> {
        let rows = self.rows_where(read, clause).await?.into_iter();
        let placed = |(at, entry): (_, Option<Entry>)| {
            entry.filter(|it| it.position == at).ok_or(Error::DamagedEntry(at))
        };
        rows.map(placed).collect()
    }

    /// The entries that are `named`, oldest first, from their rows or else from packs.
    pub(super) async fn entries_at(
        &self,
        read: &mut AnyConnection,
        named: &Named,
    ) -> Result<Vec<Entry>, Error> {
        let clause = format!("position IN ({}) ORDER BY position", numbers(named.keys().copied()));
        let (mut entries, mut lacking) = (self.entries_where(read, clause).await?, named.clone());
        entries.iter().for_each(|entry| _ = lacking.remove(&entry.position.0));
        while let Some((position, _)) = lacking.pop_first() {
            if let Some(pack) = self.pack_at(read, position).await? {
                lacking.retain(|position, _| !pack.label.positions.contains(position));
                entries.extend(
                    pack.entries.into_iter().filter(|it| named.contains_key(&it.position.0)),
                );
            }
        }
        put_in_order(&mut entries);
        self.check_none_lost(named, &entries)?;
        Ok(entries)
    }

    /// Fails if `entries`, which are in order, lack one that both copies of the inverted index name.
    pub(super) fn check_none_lost(&self, named: &Named, entries: &[Entry]) -> Result<(), Error> {
        let by_both = named.iter().filter(|(_, copies)| **copies == TERM_TABLES.len());
        self.check_all_there(by_both.map(|(at, _)| *at), entries)
    }

    /// Fails if `entries`, which are in order, lack any of `positions`. It notes those as damaged.
    pub(super) fn check_all_there(
        &self,
        positions: impl IntoIterator<Item = i64>,
        entries: &[Entry],
    ) -> Result<(), Error> {
        let is_there = |at: &Position| entries.binary_search_by_key(at, |it| it.position).is_ok();
        let lost = Vec::from_iter(positions.into_iter().map(Position).filter(|it| !is_there(it)));
        self.damaged.lock().extend(&lost);
        lost.first().map_or(Ok(()), |at| Err(Error::DamagedEntry(*at)))
    }

    /// Each row's key, and its entry unless the body is damaged. It notes which bodies those are.
    pub(super) async fn rows_where(
        &self,
        read: &mut AnyConnection,
        clause: String,
    ) -> Result<Vec<(Position, Option<Entry>)>, Error> {
        let select = AssertSqlSafe(format!("SELECT position, body FROM entries WHERE {clause}"));
        let rows: Vec<(i64, Vec<u8>)> = query_as(select).persistent(false).fetch_all(read).await?;
        let entry = |body: &[u8]| unseal_alone(body, |it: &Entry| it.position.0);
        let rows = Vec::from_iter(rows.iter().map(|(at, body)| (Position(*at), entry(body))));
        let damaged = rows.iter().filter(|(_, entry)| entry.is_none());
        self.damaged.lock().extend(damaged.map(|(position, _)| *position));
        Ok(rows)
    }

    /// Replaces each row that is known to be damaged or lost, and that `entries` have afresh.
    pub(super) async fn repair(&self, entries: &[Entry]) -> Result<(), Error> {
        let damaged = self.damaged.lock().clone();
        for entry in entries.iter().filter(|entry| damaged.contains(&entry.position)) {
            self.rewrite(entry.position, entry).await?;
        }
        Ok(())
    }

    /// Removes the row at `old`, and writes `entry` in its own place.
    async fn rewrite(&self, old: Position, entry: &Entry) -> Result<(), Error> {
        let (mut write, at) = (self.begin().await?, entry.position.0);
        let delete = query("DELETE FROM entries WHERE position IN ($1, $2)");
        delete.bind(old.0).bind(at).execute(&mut *write).await?;
        let insert = query("INSERT INTO entries VALUES ($1, $2)");
        insert.bind(at).bind(seal(at, entry)).execute(&mut *write).await?;
        write.commit().await?;
        self.damaged.lock().remove(&entry.position);
        Ok(())
    }
}

/// Positions, each with how many copies of the inverted index name it.
pub(super) type Named = BTreeMap<i64, usize>;

/// Asks each copy of the inverted index. `select` makes the query for a table.
pub(super) async fn named_by(
    read: &mut AnyConnection,
    select: impl Fn(&str) -> String,
) -> Result<Named, Error> {
    named_in(read, TERM_TABLES.map(select)).await
}

/// The numbers that `queries` give, each with how many of them give it.
pub(super) async fn named_in(
    read: &mut AnyConnection,
    queries: [String; 2],
) -> Result<Named, Error> {
    let mut named = Named::new();
    for sql in queries {
        let found =
            query_scalar(AssertSqlSafe(sql)).persistent(false).fetch_all(&mut *read).await?;
        for position in BTreeSet::<i64>::from_iter(found) {
            *named.entry(position).or_default() += 1;
        }
    }
    Ok(named)
}

/// Whether both copies of the inverted index have every row of these entries, which are newest first.
async fn has_terms(read: &mut AnyConnection, entries: &[Entry]) -> Result<bool, Error> {
    let (Some(newest), Some(oldest)) = (entries.first(), entries.last()) else { return Ok(true) };
    let terms = terms_of(entries);
    let keys = numbers(BTreeSet::from_iter(terms.iter().map(|(key, _)| *key)));
    for table in TERM_TABLES {
        let select = format!(
            "SELECT term, position FROM {table} WHERE term IN ({keys}) AND position BETWEEN {} AND {}",
            oldest.position.0, newest.position.0,
        );
        let found = query_as(AssertSqlSafe(select)).persistent(false).fetch_all(&mut *read).await?;
        let found = BTreeSet::<(i64, i64)>::from_iter(found);
        if !terms.iter().all(|term| found.contains(term)) {
            return Ok(false);
        }
    }
    Ok(true)
}
