//! Moving older entries from their rows into packs, and checking those for damage.

use std::collections::BTreeSet;

use sqlx::{AnyConnection, AssertSqlSafe, query, query_as, query_scalar};

use super::packs::{Label, PACK_TERM_TABLES, Pack, pack_key};
use super::store::{TERM_TABLES, coverage, terms_of};
use super::{Entry, Position};
use crate::counters::Counter;
use crate::database::{Repeats, insert, numbers};
use crate::{Error, Index};

/// The most packs that one transaction makes. New blocks wait for it.
const PACKS_AT_ONCE: usize = 16;
/// The most that one call of [`Index::scrub_packs`] checks.
const SCRUBBED_MAX: i64 = 4;

/// How the history is packed.
#[derive(Clone, Copy)]
pub struct Packing {
    /// How many of the newest entries stay in rows, where they are quickest to read.
    pub unpacked_entries: usize,
    /// How many entries a pack holds, or how many blocks' proofs. A read unpacks them all.
    pub pack_size: usize,
}

impl Default for Packing {
    fn default() -> Self {
        Self { unpacked_entries: 4_096, pack_size: 256 }
    }
}

impl Index {
    /// Packs some of the oldest entries and proofs that are still in rows. Returns whether it found any.
    #[tasks::boxed]
    pub async fn pack(&self, packing: Packing) -> Result<bool, Error> {
        self.in_time(PACKS_AT_ONCE * packing.pack_size, async {
            Ok(self.pack_entries(packing).await? | self.pack_proofs(packing.pack_size).await?)
        })
        .await
    }

    async fn pack_entries(&self, packing: Packing) -> Result<bool, Error> {
        let mut write = self.begin().await?;
        let mut top = Counter::Packed.get(&mut write).await?;
        let last = self.last_to_pack(&mut write, top, packing).await?;
        let most = PACKS_AT_ONCE * packing.pack_size;
        let clause =
            format!("position > {top} AND position <= {last} ORDER BY position LIMIT {most}");
        // A damaged row stays as it is, to be mended there.
        let rows = self.rows_where(&mut write, clause).await?.into_iter();
        let mut entries =
            Vec::from_iter(rows.filter_map(|(at, it)| it.filter(|it| it.position == at)));
        entries.truncate(entries.len() - entries.len() % packing.pack_size);
        if entries.is_empty() {
            return Ok(false);
        }
        let (mut packs, mut number) = (Vec::new(), Counter::Packs.get(&mut write).await?);
        for entries in entries.chunks(packing.pack_size) {
            let positions = top + 1..=entries[entries.len() - 1].position.0;
            (number, top) = (number + 1, *positions.end());
            packs.push(Pack { label: Label { number, positions }, entries: entries.to_vec() });
        }
        insert_packs(&mut write, &packs).await?;
        remove_rows(&mut write, &entries).await?;
        Counter::Packed.set(&mut write, top).await?;
        Counter::Packs.set(&mut write, number).await?;
        write.commit().await?;
        Ok(true)
    }

    /// Packs are made in order, so they wait at a gap that may yet be filled.
    async fn last_to_pack(
        &self,
        read: &mut AnyConnection,
        top: i64,
        packing: Packing,
    ) -> Result<i64, Error> {
        let newest =
            query_scalar("SELECT position FROM entries ORDER BY position DESC LIMIT 1 OFFSET $1");
        let newest =
            newest.bind(packing.unpacked_entries as i64).fetch_optional(&mut *read).await?;
        let gaps = coverage(read).await?.gaps.into_iter().filter(|gap| !self.is_lasting(*gap));
        let before_gaps = gaps.map(|gap| Position::new(gap.first_height, 0).0 - 1);
        Ok(before_gaps.filter(|it| *it >= top).fold(newest.unwrap_or(0), i64::min))
    }

    /// Checks some packs below the number `below`, or the newest, and writes again any that damage has
    /// changed. Returns where to go on, unless it has reached the oldest.
    #[tasks::boxed]
    pub async fn scrub_packs(&self, below: Option<i64>) -> Result<Option<i64>, Error> {
        self.in_time(0, async {
            let select = query_as(
                "SELECT number, last_position, outline, body FROM packs WHERE number < $1 \
                 ORDER BY number DESC LIMIT $2",
            );
            let select = select.bind(below.unwrap_or(i64::MAX)).bind(SCRUBBED_MAX);
            let rows: Vec<(i64, i64, Vec<u8>, Vec<u8>)> = select.fetch_all(&self.readers).await?;
            let next = rows.get(SCRUBBED_MAX as usize - 1).map(|row| row.0);
            for (number, last, outline, body) in rows {
                let (mut read, row) = (self.readers.acquire().await?, (outline, body));
                let pack = match self.unpack(&mut read, row.clone()).await {
                    // Its entries are noted, and will be fetched again.
                    Err(Error::DamagedEntry(_)) => continue,
                    pack => pack?,
                };
                let is_whole = (number, last) == (pack.label.number, *pack.label.positions.end())
                    && Pack::is_intact(&row)
                    && has_terms(&mut read, &pack).await?;
                drop(read);
                if !is_whole {
                    let mut write = self.begin().await?;
                    let delete = query("DELETE FROM packs WHERE number IN ($1, $2)").bind(number);
                    delete.bind(pack.label.number).execute(&mut *write).await?;
                    remove_rows(&mut write, &pack.entries).await?;
                    insert_packs(&mut write, &[pack]).await?;
                    write.commit().await?;
                }
            }
            Ok(next)
        })
        .await
    }
}

impl Pack {
    fn keys(&self) -> BTreeSet<i64> {
        self.entries.iter().flat_map(Entry::search_terms).map(|term| pack_key(&term)).collect()
    }
}

async fn insert_packs(write: &mut AnyConnection, packs: &[Pack]) -> Result<(), Error> {
    insert(write, ("packs", 4, Repeats::Refused), packs, |row, pack| {
        let (outline, body) = pack.row();
        row.bind(pack.label.number).bind(*pack.label.positions.end()).bind(outline).bind(body)
    })
    .await?;
    let terms = packs.iter().flat_map(|it| it.keys().into_iter().map(|key| (key, it.label.number)));
    let terms = Vec::from_iter(BTreeSet::from_iter(terms));
    for table in PACK_TERM_TABLES {
        insert(write, (table, 2, Repeats::Skipped), &terms, |row, it| row.bind(it.0).bind(it.1))
            .await?;
    }
    Ok(())
}

async fn remove_rows(write: &mut AnyConnection, entries: &[Entry]) -> Result<(), Error> {
    let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return Ok(()) };
    let positions = numbers(entries.iter().map(|it| it.position.0));
    let keys = numbers(BTreeSet::from_iter(terms_of(entries).into_iter().map(|(key, _)| key)));
    // The plus keeps SQLite from looking up each key with each position.
    let terms = TERM_TABLES.map(|table| {
        format!(
            "DELETE FROM {table} WHERE term IN ({keys}) AND position BETWEEN {} AND {} \
             AND +position IN ({positions})",
            first.position.0, last.position.0,
        )
    });
    for delete in
        terms.into_iter().chain([format!("DELETE FROM entries WHERE position IN ({positions})")])
    {
        query(AssertSqlSafe(delete)).persistent(false).execute(&mut *write).await?;
    }
    Ok(())
}

/// Whether both copies of the inverted index have every row of this pack.
async fn has_terms(read: &mut AnyConnection, pack: &Pack) -> Result<bool, Error> {
    let (keys, number) = (pack.keys(), pack.label.number);
    let (count, keys) = (keys.len() as i64, numbers(keys));
    for table in PACK_TERM_TABLES {
        let select =
            format!("SELECT COUNT(*) FROM {table} WHERE term IN ({keys}) AND pack = {number}");
        let found = query_scalar::<_, i64>(AssertSqlSafe(select)).persistent(false);
        if found.fetch_one(&mut *read).await? != count {
            return Ok(false);
        }
    }
    Ok(true)
}
