//! Reading the history in order: for readers such as webhooks, whose cursors are stored with it,
//! and for other indexers.

use serde::{Deserialize, Serialize};
use sqlx::AnyConnection;

use super::damage::named_by;
use super::entry::put_in_order;
use super::store::{EVERY_ENTRY, coverage};
use super::{Entry, Gap, Position};
use crate::counters::Counter;
use crate::{Error, Index};

/// What comes after a reader's place.
pub enum Next {
    /// Entries with none missing between them. There are none if the reader is up to date.
    Entries(Vec<Entry>),
    /// Blocks that the indexer lacks.
    Gap(Gap),
}

impl Next {
    /// The most entries in one read: about 200 KB.
    pub const ENTRIES_MAX: usize = 1_024;
}

/// Consecutive entries for another indexer.
#[derive(Serialize, Deserialize)]
pub struct Portion {
    /// Oldest first.
    pub entries: Vec<Entry>,
    /// There is no other entry up to here.
    pub reached: Position,
}

impl Index {
    /// A reader's place, and what follows it. A new reader starts at the beginning.
    #[tasks::boxed]
    pub async fn next_for(&self, reader: &str) -> Result<(Position, Next), Error> {
        self.in_time(0, async {
            let place = Counter::Reader(reader).get(&mut *self.readers.acquire().await?).await?;
            let place = Position(place);
            Ok((place, self.next_after(place).await?.0))
        })
        .await
    }

    /// Moves a reader on to the entry at `to`, unless it has been moved from `from` meanwhile.
    #[tasks::boxed]
    pub async fn advance(&self, reader: &str, from: Position, to: Position) -> Result<(), Error> {
        self.in_time(0, async {
            let mut write = self.begin().await?;
            shift(&mut write, reader, from, to).await?;
            Ok(write.commit().await?)
        })
        .await
    }

    /// Moves a reader past a gap, if that is still one. It comes back if the gap is ever filled.
    #[tasks::boxed]
    pub async fn step_over(&self, reader: &str, from: Position, gap: Gap) -> Result<(), Error> {
        self.in_time(0, async {
            let mut write = self.begin().await?;
            if coverage(&mut write).await?.gaps.contains(&gap) {
                let end = *Position::of_blocks(gap.first_height..=gap.last_height).end();
                shift(&mut write, reader, from, end).await?;
            }
            Ok(write.commit().await?)
        })
        .await
    }

    /// Has a reader go back to just after `place`, if it is past that.
    #[tasks::boxed]
    pub async fn replay(&self, reader: &str, place: Position) -> Result<(), Error> {
        self.in_time(0, async {
            let mut write = self.begin().await?;
            let reached = Counter::Reader(reader).get(&mut write).await?;
            Counter::Reader(reader).set(&mut write, place.0.min(reached)).await?;
            Ok(write.commit().await?)
        })
        .await
    }

    /// Has a reader go on from just after `place`, or from now if that is still to come.
    #[tasks::boxed]
    pub async fn move_reader(&self, reader: &str, place: Position) -> Result<(), Error> {
        self.in_time(0, async {
            let mut write = self.begin().await?;
            let now = *Position::of_blocks(0..=coverage(&mut write).await?.height).end();
            Counter::Reader(reader).set(&mut write, place.min(now).0).await?;
            Ok(write.commit().await?)
        })
        .await
    }

    /// The entries that follow `place`, unless it lacks the next block.
    #[tasks::boxed]
    pub async fn portion_after(&self, place: Position) -> Result<Option<Portion>, Error> {
        self.in_time(0, async {
            let (next, reached) = self.next_after(place).await?;
            let entries = if let Next::Entries(entries) = next { entries } else { Vec::new() };
            Ok((reached > place).then_some(Portion { entries, reached }))
        })
        .await
    }

    /// What follows `place`, and the position up to which it looked.
    pub(super) async fn next_after(&self, place: Position) -> Result<(Next, Position), Error> {
        let read = &mut *self.readers.acquire().await?;
        let coverage = coverage(read).await?;
        let next_height = Position(place.0.saturating_add(1)).height();
        let gap = coverage.gaps.into_iter().find(|gap| gap.last_height >= next_height);
        let height = gap.map_or(coverage.height, |gap| gap.first_height - 1);
        let end = *Position::of_blocks(0..=height).end();
        let (after, last, most) = (place.0, end.0, Next::ENTRIES_MAX);
        let clause =
            format!("position > {after} AND position <= {last} ORDER BY position LIMIT {most}");
        let select = |table: &str| {
            format!("SELECT position FROM {table} WHERE term = {EVERY_ENTRY} AND {clause}")
        };
        let mut named = named_by(read, select).await?;
        let mut entries = self.entries_where(read, clause).await?;
        entries.extend(self.packed_in(read, after.saturating_add(1)..=last, false, most).await?);
        put_in_order(&mut entries);
        entries.truncate(most);
        let reached = entries.get(most - 1).map_or(end, |it| it.position);
        named.retain(|position, _| *position <= reached.0);
        self.check_none_lost(&named, &entries)?;
        Ok((gap.filter(|_| entries.is_empty()).map_or(Next::Entries(entries), Next::Gap), reached))
    }
}

async fn shift(
    write: &mut AnyConnection,
    reader: &str,
    from: Position,
    to: Position,
) -> Result<(), Error> {
    if Counter::Reader(reader).get(write).await? == from.0 {
        Counter::Reader(reader).set(write, to.0).await?;
    }
    Ok(())
}
