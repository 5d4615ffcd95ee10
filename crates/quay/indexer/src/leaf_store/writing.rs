//! Adding leaves. Each write is one transaction, and skips the leaves that are there.

use quay_state::bridge::{Archive, ArchiveNode, Finished};
use quay_state::{Entry, State};
use sqlx::{Connection, SqliteConnection, query};

use super::LeafStore;
use super::lookup::{self, Posting};
use crate::Error;
use crate::checksum::seal;

/// A read of one leaf unpacks its whole page: about 50 KB.
const LEAVES_A_PAGE: usize = 256;

impl LeafStore {
    /// Stores the newest leaves of `state`, if they follow those that the store has. It reads only
    /// the rows `archive` and `finished`, and those of the crossings that `finished` names.
    #[tasks::boxed]
    pub async fn absorb(&self, state: &State) -> Result<(), Error> {
        let end = state.archive().leaves;
        let Some(gap) = self.gaps(end).await?.pop().filter(|gap| gap.end == end) else {
            return Ok(());
        };
        let (Some(leaves), Some(prefix)) =
            (state.finished_since(gap.start), self.archive_of(gap.start).await?)
        else {
            return Ok(());
        };
        self.write(&prefix, &leaves, Some(state.archive())).await
    }

    /// Stores `leaves`, which follow those of `prefix` in Quay's archive.
    #[tasks::boxed]
    pub async fn append(&self, prefix: &Archive, leaves: &[Entry]) -> Result<(), Error> {
        self.write(prefix, leaves, None).await
    }

    /// If `prefix` is only the store's own word, `expected` is Quay's range after the `leaves`.
    ///
    /// A call that is dropped during its commit leaves rows that `held` doesn't show, and the next
    /// write replaces those.
    async fn write(
        &self,
        prefix: &Archive,
        leaves: &[Entry],
        expected: Option<&Archive>,
    ) -> Result<(), Error> {
        let (mut open, first) = (self.lock().await?, prefix.leaves);
        let lacking = open.lacking(first..first + leaves.len() as u64);
        // With nothing to store, comparing the prefix is enough, and saves hashing the leaves again.
        let (mut range, leaves) = (prefix.clone(), if lacking.is_empty() { &[] } else { leaves });
        let made: Option<Vec<_>> = leaves.iter().map(|leaf| range.push(leaf)).collect();
        let made = made.ok_or(Error::FalseLeaves)?;
        // The peaks where the new leaves meet stored ones show whether both are of one archive.
        let seams = lacking.iter().flat_map(|gap| [gap.start, gap.end]).chain([first]);
        let stored = open.nodes(seams.flat_map(Archive::peak_positions).collect()).await?;
        let before = peaks_of(prefix);
        let differs = |(at, hash): &ArchiveNode| stored.get(at).is_some_and(|own| own != hash);
        let is_rival = |after: &Archive| after.leaves == range.leaves && *after != range;
        if before.iter().chain(made.iter().flatten()).any(differs) || expected.is_some_and(is_rival)
        {
            return Err(Error::OtherArchive);
        }
        if lacking.is_empty() {
            return Ok(());
        }
        let mut write = open.database.begin().await?;
        // After a gap, the paths of these leaves need the peaks that came before them.
        for peak in before.iter().filter(|(at, _)| !stored.contains_key(at)) {
            insert_nodes(&mut write, &[*peak]).await?;
        }
        let mut postings = Vec::new();
        for gap in &lacking {
            for start in gap.clone().step_by(LEAVES_A_PAGE) {
                let end = gap.end.min(start + LEAVES_A_PAGE as u64);
                let page = (start - first) as usize..(end - first) as usize;
                let insert = query("REPLACE INTO pages VALUES (?, ?, ?)").bind(start as i64);
                let insert = insert.bind(end as i64).bind(seal(start, &&leaves[page.clone()]));
                insert.execute(&mut *write).await?;
                insert_nodes(&mut write, &made[page.clone()].concat()).await?;
                for (index, leaf) in (start..).zip(&leaves[page]) {
                    let both = Finished::of(leaf).map(|crossing| Posting::both(index, &crossing));
                    postings.extend(both.into_iter().flatten());
                }
            }
        }
        if !postings.is_empty() {
            lookup::add(&mut write, &postings).await?;
        }
        write.commit().await?;
        lacking.into_iter().for_each(|gap| open.note_held(gap));
        Ok(())
    }
}

fn peaks_of(range: &Archive) -> Vec<ArchiveNode> {
    Archive::peak_positions(range.leaves).into_iter().zip(range.peaks.iter().copied()).collect()
}

/// Stores nodes at consecutive positions, in place of any run that begins among them.
async fn insert_nodes(write: &mut SqliteConnection, nodes: &[ArchiveNode]) -> Result<(), Error> {
    let first = nodes[0].0 as i64;
    let delete = query("DELETE FROM nodes WHERE first_position >= ?1 AND first_position < ?1 + ?2");
    delete.bind(first).bind(nodes.len() as i64).execute(&mut *write).await?;
    let hashes = Vec::from_iter(nodes.iter().flat_map(|(_, hash)| hash.0));
    query("INSERT INTO nodes VALUES (?, ?)").bind(first).bind(hashes).execute(write).await?;
    Ok(())
}
