//! Reading leaves with their Merkle paths. Every leaf is checked against the caller's peaks, and one
//! that can't be proven is left out.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use quay_state::bridge::{Archive, Archived, CrossingId, Cursor, Finished, Stretch};
use quay_state::{AccountId, Digest, Entry};
use sqlx::{query, query_as};

use super::lookup::{self, crossing_key, list_key, rank_of};
use super::{LeafStore, Open};
use crate::Error;
use crate::checksum::unseal;
use crate::reading::pick;

/// The hash at each position in a JSON list. It is empty or null where no run has that position.
const NODES: &str = "SELECT value, (\
        SELECT substr(hashes, 32 * (value - first_position) + 1, 32) FROM nodes \
        WHERE first_position <= value ORDER BY first_position DESC LIMIT 1\
    ) FROM json_each(?)";

/// The page that a read has unpacked last: its first leaf's number, and its leaves.
type Page = (u64, Vec<Entry>);

impl LeafStore {
    /// A finished crossing, if the store can prove it.
    #[tasks::boxed]
    pub async fn find(&self, range: &Archive, id: CrossingId) -> Result<Option<Archived>, Error> {
        let (mut open, mut page) = (self.lock().await?, Page::default());
        for posting in lookup::postings(&mut open.database, crossing_key(id)).await? {
            let entry = open.leaf(posting.leaf, &mut page).await?;
            if let Some(entry) = entry.filter(|entry| entry.key == id.key()) {
                return Ok(open.prove(range, vec![(posting.leaf, entry)]).await?.pop());
            }
        }
        Ok(None)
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
        let (mut open, mut page) = (self.lock().await?, Page::default());
        let key = list_key(account, from);
        let mut postings = lookup::postings(&mut open.database, key).await?;
        postings.retain(|posting| posting.rank <= rank_of(from) && posting.leaf < range.leaves);
        let (mut found, mut rank) = (Vec::new(), None);
        for posting in postings {
            // Only the leaves themselves give the order within one rank.
            if rank.replace(posting.rank) != Some(posting.rank) && found.len() >= most {
                break;
            }
            if let Some(entry) = open.leaf(posting.leaf, &mut page).await?
                && let Some(crossing) = Finished::of(&entry)
                && let cursor = crossing.cursor()
                && (crossing.account(), list_key(account, cursor)) == (account, key)
                && cursor <= from
            {
                found.push((cursor, (posting.leaf, entry)));
            }
        }
        found.sort_unstable_by_key(|(cursor, _)| std::cmp::Reverse(*cursor));
        open.prove(range, found.into_iter().take(most).map(|(_, leaf)| leaf).collect()).await
    }

    /// How many crossings of `range` it has postings for in the account's list that `cursor` is in.
    #[tasks::boxed]
    pub async fn count(
        &self,
        range: &Archive,
        account: AccountId,
        cursor: Cursor,
    ) -> Result<u64, Error> {
        let mut open = self.lock().await?;
        let postings = lookup::postings(&mut open.database, list_key(account, cursor)).await?;
        let is_held = |leaf| leaf < range.leaves && open.lacking(leaf..leaf + 1).is_empty();
        Ok(postings.iter().filter(|posting| is_held(posting.leaf)).count() as u64)
    }

    /// Up to `most` of the first leaves of another node's gap, if this store has them.
    #[tasks::boxed]
    pub async fn stretch(&self, gap: Range<u64>, most: usize) -> Result<Option<Stretch>, Error> {
        let (mut open, mut page, mut entries) = (self.lock().await?, Page::default(), Vec::new());
        for index in gap.clone().take(most) {
            let Some(entry) = open.leaf(index, &mut page).await? else { break };
            entries.push(entry);
        }
        let Some(entry) = entries.pop() else { return Ok(None) };
        let index = gap.start + entries.len() as u64;
        let positions = Archive::path_positions(index, gap.end);
        let path = pick(&open.nodes(positions.clone()).await?, positions);
        Ok(path.map(|path| Stretch { entries, last: Archived { index, entry, path } }))
    }

    /// The range of its first so many leaves, if it has those peaks. It has them at both ends of a gap.
    #[tasks::boxed]
    pub async fn archive_of(&self, leaves: u64) -> Result<Option<Archive>, Error> {
        let positions = Archive::peak_positions(leaves);
        let nodes = self.lock().await?.nodes(positions.clone()).await?;
        Ok(pick(&nodes, positions).map(|peaks| Archive { leaves, peaks }))
    }
}

impl Open {
    /// The leaf with this number. A damaged page is dropped, which leaves a gap to be filled.
    async fn leaf(&mut self, index: u64, page: &mut Page) -> Result<Option<Entry>, Error> {
        let within =
            |(first, leaves): &Page| leaves.get(index.checked_sub(*first)? as usize).cloned();
        if let Some(entry) = within(page) {
            return Ok(Some(entry));
        }
        if !self.held.iter().any(|run| run.contains(&index)) {
            return Ok(None);
        }
        let select = query_as(
            "SELECT first_leaf, end_leaf, body FROM pages WHERE first_leaf <= ? \
             ORDER BY first_leaf DESC LIMIT 1",
        );
        let (first, end, body): (u64, u64, Vec<u8>) =
            select.bind(index as i64).fetch_one(&mut self.database).await?;
        let Some(leaves) = unseal(first, &body) else {
            self.note_lost(first..end);
            let delete = query("DELETE FROM pages WHERE first_leaf = ?").bind(first as i64);
            delete.execute(&mut self.database).await?;
            return Ok(None);
        };
        *page = (first, leaves);
        Ok(within(page))
    }

    async fn prove(
        &mut self,
        range: &Archive,
        leaves: Vec<(u64, Entry)>,
    ) -> Result<Vec<Archived>, Error> {
        let positions = |index: u64| Archive::path_positions(index, range.leaves);
        let wanted = BTreeSet::from_iter(leaves.iter().flat_map(|(index, _)| positions(*index)));
        let nodes = self.nodes(Vec::from_iter(wanted)).await?;
        let with_path =
            |(index, entry)| Some(Archived { index, entry, path: pick(&nodes, positions(index))? });
        Ok(leaves.into_iter().filter_map(with_path).filter(|leaf| range.proves(leaf)).collect())
    }

    /// The hashes that it has at any of `positions`.
    pub(super) async fn nodes(
        &mut self,
        positions: Vec<u64>,
    ) -> Result<BTreeMap<u64, Digest>, Error> {
        let select = query_as(NODES).bind(format!("{positions:?}"));
        let rows: Vec<(u64, Option<Vec<u8>>)> = select.fetch_all(&mut self.database).await?;
        let node = |(position, hash): (u64, Option<Vec<u8>>)| {
            Some((position, Digest(hash?.try_into().ok()?)))
        };
        Ok(rows.into_iter().filter_map(node).collect())
    }
}
