//! Finding rows that a disk has changed, and writing them again.
//!
//! A read that meets a damaged row fails. It doesn't leave the row out, or a reader would go past it.

use std::collections::BTreeSet;

use sqlx::{AnyConnection, AssertSqlSafe, query, query_as};

use super::entry::FIRST_SCANNED_NUMBER;
use super::store::{insert_entries, terms_of};
use super::{Entry, Next, Position};
use crate::checksum::{seal, unseal};
use crate::database::{Repeats, numbers};
use crate::{Error, Index};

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

    /// Checks some entries below `place`, or the newest, and gives them back any terms that they have
    /// lost. Returns where to go on, unless it has reached the oldest.
    pub async fn scrub(&self, place: Option<Position>) -> Result<Option<Position>, Error> {
        self.in_time(0, async {
        let (below, most) = (place.map_or(i64::MAX, |it| it.0), Next::ENTRIES_MAX);
        let mut read = self.readers.acquire().await?;
        let clause = format!("position < {below} ORDER BY position DESC LIMIT {most}");
        let rows = self.rows_where(&mut read, clause).await?;
        let Some(oldest) = rows.last().map(|(position, _)| *position) else { return Ok(None) };
        let next = (rows.len() == most).then_some(oldest);
        let entries = Vec::from_iter(rows.into_iter().filter_map(|(_, entry)| entry));
        let terms = terms_of(&entries);
        let keys = numbers(BTreeSet::from_iter(terms.iter().map(|(key, _)| *key)));
        let select = format!(
            "SELECT term, position FROM terms WHERE term IN ({keys}) AND position BETWEEN {} AND {}",
            oldest.0,
            entries.first().map_or(0, |newest| newest.position.0),
        );
        let found = query_as(AssertSqlSafe(select)).persistent(false).fetch_all(&mut *read).await?;
        drop(read);
        let found = BTreeSet::<(i64, i64)>::from_iter(found);
        if !terms.iter().all(|term| found.contains(term)) {
            let mut write = self.begin().await?;
            insert_entries(&mut write, &entries, Repeats::Skipped).await?;
            write.commit().await?;
        }
        Ok(next)
        }).await
    }

    /// The entries that match the SQL `clause`, which must hold nothing of a caller's but numbers.
    pub(super) async fn entries_where(
        &self,
        read: &mut AnyConnection,
        clause: String,
    ) -> Result<Vec<Entry>, Error> {
        let rows = self.rows_where(read, clause).await?.into_iter();
        rows.map(|(position, entry)| entry.ok_or(Error::DamagedEntry(position))).collect()
    }

    /// As [`Index::entries_where`], with no entry for a damaged row. It notes which those are.
    async fn rows_where(
        &self,
        read: &mut AnyConnection,
        clause: String,
    ) -> Result<Vec<(Position, Option<Entry>)>, Error> {
        let select = AssertSqlSafe(format!("SELECT position, body FROM entries WHERE {clause}"));
        let rows: Vec<(i64, Vec<u8>)> = query_as(select).persistent(false).fetch_all(read).await?;
        let rows = Vec::from_iter(rows.iter().map(|(at, body)| (Position(*at), unseal(at, body))));
        let damaged = rows.iter().filter(|(_, entry)| entry.is_none());
        self.damaged.lock().extend(damaged.map(|(position, _)| *position));
        Ok(rows)
    }

    /// Replaces each row that is known to be damaged, and that `entries` have afresh.
    pub(super) async fn repair(&self, entries: &[Entry]) -> Result<(), Error> {
        let damaged = self.damaged.lock().clone();
        for entry in entries.iter().filter(|entry| damaged.contains(&entry.position)) {
            let (mut write, at) = (self.begin().await?, entry.position.0);
            let update = query("UPDATE entries SET body = $1 WHERE position = $2");
            update.bind(seal(at, entry)).bind(at).execute(&mut *write).await?;
            write.commit().await?;
            self.damaged.lock().remove(&entry.position);
        }
        Ok(())
    }
}
