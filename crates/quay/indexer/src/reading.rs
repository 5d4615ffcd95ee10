//! Reading the archive's leaves with their Merkle paths. The index runs ahead of its replica, so
//! each read names the Merkle mountain range that its proofs must lead to.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use quay_state::bridge::{Archive, Archived, CrossingId, Cursor, Stretch};
use quay_state::{AccountId, Digest, Entry};
use sqlx::{Any, AssertSqlSafe, Executor, query_as};

use crate::counters::Counter;
use crate::database::numbers;
use crate::{Error, Index, place_of};

/// A leaf's number, key and value.
type Row = (i64, Vec<u8>, Vec<u8>);

impl Index {
    /// A finished crossing, if the index can prove it.
    #[tasks::boxed]
    pub async fn find(&self, range: &Archive, id: CrossingId) -> Result<Option<Archived>, Error> {
        self.in_time(0, async {
            let rows = query_as(
                "SELECT leaf, row_key, row_value FROM crossings WHERE row_key = $1 AND leaf < $2",
            );
            let rows =
                rows.bind(&*id.key()).bind(range.leaves as i64).fetch_all(&self.readers).await?;
            Ok(self.prove(range, rows).await?.pop())
        })
        .await
    }

    /// Up to `most` of an account's finished crossings of one kind, newest first, starting at `from`.
    #[tasks::boxed]
    pub async fn list(
        &self,
        range: &Archive,
        account: AccountId,
        from: Cursor,
        most: usize,
    ) -> Result<Vec<Archived>, Error> {
        self.in_time(0, async {
            let place = place_of(from);
            let rows = query_as(
                "SELECT leaf, row_key, row_value FROM crossings \
             WHERE account = $1 AND place BETWEEN $2 AND $3 AND leaf < $4 \
             ORDER BY place DESC LIMIT $5",
            );
            let rows = rows.bind(&account.0[..]).bind(&place[..1]).bind(&place[..]);
            let rows = rows.bind(range.leaves as i64).bind(most as i64).fetch_all(&self.readers);
            self.prove(range, rows.await?).await
        })
        .await
    }

    /// How many crossings it can find in the account's list that `cursor` is in.
    #[tasks::boxed]
    pub async fn count(
        &self,
        range: &Archive,
        account: AccountId,
        cursor: Cursor,
    ) -> Result<u64, Error> {
        self.in_time(0, async {
            let kind = place_of(cursor)[0];
            let count = sqlx::query_scalar::<_, i64>(
                "SELECT COUNT(*) FROM crossings \
                 WHERE account = $1 AND place > $2 AND place < $3 AND leaf < $4",
            );
            let count = count.bind(&account.0[..]).bind(vec![kind]).bind(vec![kind + 1]);
            Ok(count.bind(range.leaves as i64).fetch_one(&self.readers).await? as u64)
        })
        .await
    }

    /// Up to `most` of the first leaves of another indexer's gap, if this one has them.
    #[tasks::boxed]
    pub async fn stretch(&self, gap: Range<u64>, most: usize) -> Result<Option<Stretch>, Error> {
        self.in_time(0, async {
            let rows = query_as(
                "SELECT leaf, row_key, row_value FROM crossings WHERE leaf >= $1 AND leaf < $2 \
             ORDER BY leaf LIMIT $3",
            );
            let rows = rows.bind(gap.start as i64).bind(gap.end as i64).bind(most as i64);
            let rows: Vec<Row> = rows.fetch_all(&self.readers).await?;
            let in_order =
                (gap.start..=u64::MAX).zip(rows).take_while(|(leaf, row)| *leaf == row.0 as u64);
            let mut entries: Vec<_> = in_order.map(|(_, row)| entry_of(row)).collect();
            let Some(entry) = entries.pop() else { return Ok(None) };
            let index = gap.start + entries.len() as u64;
            let positions = Archive::path_positions(index, gap.end);
            let path = pick(&nodes(&self.readers, positions.clone()).await?, positions);
            Ok(path.map(|path| Stretch { entries, last: Archived { index, entry, path } }))
        })
        .await
    }

    /// For each run of leaves that it lacks, oldest first: the range before them, and the range with them.
    #[tasks::boxed]
    pub async fn archive_gaps(&self) -> Result<Vec<(Archive, Archive)>, Error> {
        self.in_time(0, async {
            let rows = query_as("SELECT first_leaf, end_leaf FROM gaps ORDER BY first_leaf");
            let (rows, mut gaps): (Vec<(i64, i64)>, _) =
                (rows.fetch_all(&self.readers).await?, Vec::new());
            let peaks = |leaves: i64| peaks_at(&self.readers, leaves as u64);
            for (first, end) in rows {
                gaps.push((peaks(first).await?, peaks(end).await?));
            }
            Ok(gaps)
        })
        .await
    }

    /// The range of its first so many leaves.
    #[tasks::boxed]
    pub async fn archive_of(&self, leaves: u64) -> Result<Archive, Error> {
        self.in_time(0, peaks_at(&self.readers, leaves)).await
    }

    /// Whether it has every leaf of `range`.
    #[tasks::boxed]
    pub async fn covers(&self, range: &Archive) -> Result<bool, Error> {
        self.in_time(0, async {
            // A gap is only ever made above the count, so the count is read first.
            let read = &mut *self.readers.acquire().await?;
            let held = Counter::Leaves.get(read).await?;
            let gap = sqlx::query("SELECT 1 FROM gaps LIMIT 1").fetch_optional(read).await?;
            Ok(held >= range.leaves as i64 && gap.is_none())
        })
        .await
    }

    /// The proofs that [`Index::save_peaks`] has kept, each after its number of leaves. Newest first.
    #[tasks::boxed]
    pub async fn proven_peaks(&self) -> Result<Vec<(i64, Vec<u8>)>, Error> {
        self.in_time(0, async {
            let saved = query_as("SELECT leaves, body FROM proven_peaks ORDER BY leaves DESC");
            Ok(saved.fetch_all(&self.readers).await?)
        })
        .await
    }

    /// Adds its Merkle path to each row: to the peaks of `range`, or if that crosses a gap, to the newest
    /// of the [earlier peaks](Index::proven_peaks) that it can. A leaf with no path at all is left out.
    pub(crate) async fn prove(
        &self,
        range: &Archive,
        rows: Vec<Row>,
    ) -> Result<Vec<Archived>, Error> {
        let mut leaves = self.prove_under(range, rows.clone()).await?;
        if leaves.len() < rows.len() {
            for (count, _) in self.proven_peaks().await? {
                let is_left = |row: &&Row| !leaves.iter().any(|leaf| leaf.index == row.0 as u64);
                let left =
                    rows.iter().filter(is_left).filter(|row| row.0 < count).cloned().collect();
                let earlier = peaks_at(&self.readers, count as u64).await?;
                leaves.extend(self.prove_under(&earlier, left).await?);
            }
            leaves.sort_by_key(|leaf| rows.iter().position(|row| row.0 as u64 == leaf.index));
        }
        Ok(leaves)
    }

    async fn prove_under(&self, range: &Archive, rows: Vec<Row>) -> Result<Vec<Archived>, Error> {
        let positions = |row: &Row| Archive::path_positions(row.0 as u64, range.leaves);
        let nodes =
            nodes(&self.readers, BTreeSet::from_iter(rows.iter().flat_map(positions))).await?;
        let leaves = rows.into_iter().filter_map(|row| {
            let (index, path) = (row.0 as u64, pick(&nodes, positions(&row))?);
            Some(Archived { index, entry: entry_of(row), path })
        });
        leaves.map(|leaf| range.proves(&leaf).then_some(leaf).ok_or(Error::Damaged)).collect()
    }
}

pub(crate) async fn peaks_at(
    from: impl Executor<'_, Database = Any>,
    leaves: u64,
) -> Result<Archive, Error> {
    let positions = Archive::peak_positions(leaves);
    let peaks = pick(&nodes(from, positions.clone()).await?, positions);
    Ok(Archive { leaves, peaks: peaks.ok_or(Error::Damaged)? })
}

async fn nodes(
    from: impl Executor<'_, Database = Any>,
    positions: impl IntoIterator<Item = u64>,
) -> Result<BTreeMap<u64, Digest>, Error> {
    let positions = numbers(positions.into_iter().map(|it| it as i64));
    let select = format!("SELECT position, hash FROM nodes WHERE position IN ({positions})");
    let rows = query_as(AssertSqlSafe(select)).persistent(false).fetch_all(from);
    let node = |(position, hash): (i64, Vec<u8>)| {
        Ok((position as u64, Digest(hash.try_into().map_err(|_| Error::Damaged)?)))
    };
    rows.await?.into_iter().map(node).collect()
}

pub(crate) fn pick(nodes: &BTreeMap<u64, Digest>, positions: Vec<u64>) -> Option<Vec<Digest>> {
    positions.iter().map(|position| nodes.get(position).copied()).collect()
}

fn entry_of((_, key, value): Row) -> Entry {
    Entry { key: key.into(), value: value.into() }
}
