//! Taking leaves from Quay's blocks and state, and from other indexers. Each write is one
//! transaction, so a kill leaves the index as it was before or after.

use quay_state::bridge::{Archive, ArchiveNode, Finished, Stretch};
use quay_state::{Entry, State};
use sqlx::{AnyConnection, query, query_as};

use crate::counters::Counter;
use crate::database::{Repeats, insert};
use crate::reading::peaks_at;
use crate::{Error, Index, place_of};

impl Index {
    /// Stores the leaves that `state` has and the index doesn't. If some have left the state
    /// already, it notes a gap and goes on from the state's peaks.
    #[tasks::boxed]
    pub async fn absorb(&self, state: &State) -> Result<(), Error> {
        self.in_time(0, async {
            let mut write = self.begin().await?;
            absorb(&mut write, state).await?;
            Ok(write.commit().await?)
        })
        .await
    }

    /// Saves a proof of `state`'s peaks. If a gap follows, the leaves so far have no path to any later ones.
    #[tasks::boxed]
    pub async fn save_peaks(&self, state: &State, proof: Vec<u8>) -> Result<(), Error> {
        let writing = self.in_time(0, async {
            let (mut write, leaves) = (self.begin().await?, state.archive().leaves as i64);
            absorb(&mut write, state).await?;
            let outdated = "DELETE FROM proven_peaks WHERE leaves = $1 \
            OR leaves < $1 AND leaves > (SELECT COALESCE(MAX(first_leaf), 0) FROM gaps)";
            query(outdated).bind(leaves).execute(&mut *write).await?;
            let insert = query("INSERT INTO proven_peaks VALUES ($1, $2)").bind(leaves).bind(proof);
            insert.execute(&mut *write).await?;
            Ok(write.commit().await?)
        });
        self.noted(writing.await)
    }

    /// Stores another indexer's leaves, if they follow `prefix` within a gap. They prove its peaks too,
    /// so the gap may go on being one up to there.
    #[tasks::boxed]
    pub async fn fill(&self, prefix: &Archive, stretch: Stretch) -> Result<(), Error> {
        self.in_time(0, async {
            let mut write = self.begin().await?;
            let gap = "DELETE FROM gaps WHERE first_leaf <= $1 AND $1 < end_leaf RETURNING first_leaf, end_leaf";
            let gap = query_as::<_, (i64, i64)>(gap).bind(prefix.leaves as i64);
            let (first, end) = gap.fetch_optional(&mut *write).await?.ok_or(Error::FalseLeaves)?;
            let (first, end) = (first as u64, end as u64);
            if !stretch.lies_between(prefix, &peaks_at(&mut *write, end).await?) {
                return Err(Error::FalseLeaves);
            }
            if first < prefix.leaves {
                skip(&mut write, first, prefix).await?;
            }
            insert_gap(&mut write, prefix.leaves, end).await?;
            let leaves = [stretch.entries, vec![stretch.last.entry]].concat();
            fill(&mut write, prefix.leaves, &leaves).await?;
            Ok(write.commit().await?)
        })
        .await
    }

    /// Writes another indexer's leaves over its own, if they follow `prefix` within `whole`.
    #[tasks::boxed]
    pub async fn rewrite_leaves(
        &self,
        prefix: &Archive,
        stretch: Stretch,
        whole: &Archive,
    ) -> Result<(), Error> {
        self.in_time(0, async {
            if !stretch.lies_between(prefix, whole) {
                return Err(Error::FalseLeaves);
            }
            let (mut write, mut range) = (self.begin().await?, prefix.clone());
            let leaves = [stretch.entries, vec![stretch.last.entry]].concat();
            let nodes = leaves.iter().filter_map(|it| range.push(it)).flatten();
            let positions = Vec::from_iter(nodes.map(|(position, _)| position as i64));
            let old = query("DELETE FROM nodes WHERE position BETWEEN $1 AND $2");
            old.bind(positions.first().copied())
                .bind(positions.last().copied())
                .execute(&mut *write)
                .await?;
            // A row whose own number is damaged may lie outside the archive.
            let held = Counter::Leaves.get(&mut write).await?;
            let old = query(
                "DELETE FROM crossings WHERE leaf >= $1 AND leaf < $2 OR leaf >= $3 OR leaf < 0",
            );
            old.bind(prefix.leaves as i64)
                .bind(range.leaves as i64)
                .bind(held)
                .execute(&mut *write)
                .await?;
            append(&mut write, prefix.leaves, &leaves).await?;
            Ok(write.commit().await?)
        })
        .await
    }
}

/// Stores `leaves`, which lead from the archive of `before` to `after`, wherever the index lacks them.
pub(crate) async fn store_leaves(
    write: &mut AnyConnection,
    before: &State,
    leaves: &[Entry],
    after: &Archive,
) -> Result<(), Error> {
    let (first, held) = (before.archive().leaves, absorb(write, before).await?);
    fill(write, first, leaves).await?;
    match leaves.get((held - first) as usize..) {
        Some(new @ [_, ..]) => extend(write, held, new, after).await,
        _ => Ok(()),
    }
}

/// Stores the leaves that `state` has and the index lacks. Returns how many leaves the archive has
/// had, as far as the index now knows.
async fn absorb(write: &mut AnyConnection, state: &State) -> Result<u64, Error> {
    let (held, target) = (Counter::Leaves.get(write).await? as u64, state.archive());
    if target.leaves <= held {
        return Ok(held);
    }
    if let Some(leaves) = state.finished_since(held) {
        extend(write, held, &leaves, target).await?;
    } else {
        skip(write, held, target).await?;
        set_count(write, target).await?;
    }
    Ok(target.leaves)
}

/// Notes a gap from the leaf `first` to the end of `range`, and keeps the peaks to go on from.
async fn skip(write: &mut AnyConnection, first: u64, range: &Archive) -> Result<(), Error> {
    let peaks = Archive::peak_positions(range.leaves).into_iter();
    insert_nodes(write, &Vec::from_iter(peaks.zip(range.peaks.clone()))).await?;
    insert_gap(write, first, range.leaves).await
}

async fn extend(
    write: &mut AnyConnection,
    held: u64,
    leaves: &[Entry],
    target: &Archive,
) -> Result<(), Error> {
    if append(write, held, leaves).await? != *target {
        return Err(Error::Damaged);
    }
    set_count(write, target).await
}

/// Shortens each gap that begins among `leaves`, whose first has the number `first`.
async fn fill(write: &mut AnyConnection, first: u64, leaves: &[Entry]) -> Result<(), Error> {
    let end = first + leaves.len() as u64;
    let gaps = "DELETE FROM gaps WHERE first_leaf >= $1 AND first_leaf < $2 RETURNING first_leaf, end_leaf";
    let gaps = query_as(gaps).bind(first as i64).bind(end as i64);
    let gaps: Vec<(i64, i64)> = gaps.fetch_all(&mut *write).await?;
    for (from, to) in gaps.into_iter().map(|(from, to)| (from as u64, to as u64)) {
        let lacking = (from - first) as usize..(to.min(end) - first) as usize;
        append(write, from, &leaves[lacking]).await?;
        if end < to {
            insert_gap(write, end, to).await?;
        }
    }
    Ok(())
}

/// Stores `leaves`, numbered from `first`, and returns the range that ends with them.
async fn append(write: &mut AnyConnection, first: u64, leaves: &[Entry]) -> Result<Archive, Error> {
    let mut range = peaks_at(&mut *write, first).await?;
    let (mut rows, mut nodes) = (Vec::new(), Vec::new());
    for entry in leaves {
        rows.push((range.leaves as i64, entry, Finished::of(entry).ok_or(Error::FalseLeaves)?));
        nodes.extend(range.push(entry).ok_or(Error::Damaged)?);
    }
    insert(write, ("crossings", 5, Repeats::Refused), &rows, |row, (leaf, entry, crossing)| {
        let row = row.bind(*leaf).bind(entry.key.to_vec()).bind(entry.value.to_vec());
        row.bind(crossing.account().0.to_vec()).bind(place_of(crossing.cursor()))
    })
    .await?;
    insert_nodes(write, &nodes).await?;
    Ok(range)
}

/// Stores inner nodes, skipping repeats: the peaks at a gap's end are there already when the gap is
/// filled.
async fn insert_nodes(write: &mut AnyConnection, nodes: &[ArchiveNode]) -> Result<(), Error> {
    insert(write, ("nodes", 2, Repeats::Skipped), nodes, |row, (at, hash)| {
        row.bind(*at as i64).bind(hash.0.to_vec())
    })
    .await
}

async fn insert_gap(write: &mut AnyConnection, first: u64, end: u64) -> Result<(), Error> {
    let insert = query("INSERT INTO gaps VALUES ($1, $2)").bind(first as i64).bind(end as i64);
    insert.execute(write).await?;
    Ok(())
}

async fn set_count(write: &mut AnyConnection, range: &Archive) -> Result<(), Error> {
    Counter::Leaves.set(write, range.leaves as i64).await
}
