//! Taking leaves from Quay's state, and from other indexers. Each write is one transaction, so a
//! kill leaves the index as it was before or after.

use ledger::bridge::{Archive, ArchiveNode, Finished, Stretch};
use ledger::{Entry, State};
use sqlx::{QueryBuilder, SqliteConnection, query};

use crate::{Error, Index, place_of};

/// Well within any database's limit on a statement's parameters.
const ROWS_A_STATEMENT: usize = 512;

impl Index {
    /// Stores the leaves that `state` has and the index doesn't. If some have left the state
    /// already, it notes a gap and goes on from the state's peaks.
    pub async fn absorb(&self, state: &State) -> Result<(), Error> {
        let (mut newest, target) = (self.newest.lock().await, state.archive());
        if target.leaves <= newest.leaves {
            return Ok(());
        }
        let mut write = self.writer.begin().await?;
        if let Some(entries) = state.finished_since(newest.leaves) {
            let mut range = newest.clone();
            append(&mut write, &mut range, &entries).await?;
            if range != *target {
                return Err(Error::Damaged);
            }
        } else {
            let peaks = Archive::peak_positions(target.leaves).into_iter();
            insert_nodes(&mut write, &Vec::from_iter(peaks.zip(target.peaks.clone()))).await?;
            insert_gap(&mut write, newest.leaves, target.leaves).await?;
        }
        let count = query("UPDATE archive SET leaves = $1").bind(target.leaves as i64);
        count.execute(&mut *write).await?;
        write.commit().await?;
        *newest = target.clone();
        Ok(())
    }

    /// Stores another indexer's leaves, if they are the first of the first gap.
    pub async fn fill(&self, stretch: Stretch) -> Result<(), Error> {
        let gap = self.first_gap().await?.filter(|(from, to)| stretch.lies_between(from, to));
        let (mut range, whole) = gap.ok_or(Error::FalseLeaves)?;
        let (gap, Stretch { entries, last }) = (range.leaves..whole.leaves, stretch);
        let mut write = self.writer.begin().await?;
        append(&mut write, &mut range, &[entries, vec![last.entry]].concat()).await?;
        let old = query("DELETE FROM gaps WHERE first_leaf = $1").bind(gap.start as i64);
        old.execute(&mut *write).await?;
        if range.leaves < gap.end {
            insert_gap(&mut write, range.leaves, gap.end).await?;
        }
        Ok(write.commit().await?)
    }
}

async fn append(
    write: &mut SqliteConnection,
    range: &mut Archive,
    entries: &[Entry],
) -> Result<(), Error> {
    for entries in entries.chunks(ROWS_A_STATEMENT) {
        let (mut rows, mut nodes) = (Vec::new(), Vec::new());
        for entry in entries {
            rows.push((range.leaves as i64, entry, Finished::of(entry).ok_or(Error::FalseLeaves)?));
            nodes.extend(range.push(entry).ok_or(Error::Damaged)?);
        }
        let mut insert = QueryBuilder::new("INSERT INTO crossings ");
        insert.push_values(rows, |mut row, (leaf, entry, crossing)| {
            row.push_bind(leaf).push_bind(&*entry.key).push_bind(&*entry.value);
            row.push_bind(&crossing.account().0[..]).push_bind(place_of(crossing.cursor()));
        });
        insert.build().persistent(false).execute(&mut *write).await?;
        insert_nodes(write, &nodes).await?;
    }
    Ok(())
}

/// The peaks at a gap's end are there already when the gap is filled.
async fn insert_nodes(write: &mut SqliteConnection, nodes: &[ArchiveNode]) -> Result<(), Error> {
    let mut insert = QueryBuilder::new("INSERT INTO nodes ");
    insert.push_values(nodes, |mut row, (position, hash)| {
        row.push_bind(*position as i64).push_bind(&hash.0[..]);
    });
    insert.push(" ON CONFLICT DO NOTHING").build().persistent(false).execute(write).await?;
    Ok(())
}

async fn insert_gap(write: &mut SqliteConnection, first: u64, end: u64) -> Result<(), Error> {
    let insert = query("INSERT INTO gaps VALUES ($1, $2)").bind(first as i64).bind(end as i64);
    insert.execute(write).await?;
    Ok(())
}
