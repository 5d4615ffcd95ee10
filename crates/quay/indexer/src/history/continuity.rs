//! Noticing that an index holds blocks which Quay has dropped, as after a fork or a lost history.

use quay_state::bridge::Restart;
use quay_state::{Digest, Header, State};
use sqlx::{AnyConnection, query_as};

use std::collections::BTreeSet;

use super::{Kind, Order, Paging, Portion, Position, Record, Term};
use crate::checksum::unseal;
use crate::{Error, Index};

impl Index {
    /// Fails, and ends all use of the index, if these consecutive `headers` are of another chain than
    /// those that it holds. It takes none of them, so the next start finds the same. `before` is the
    /// state that they follow.
    pub(super) async fn check_same_chain(
        &self,
        write: &mut AnyConnection,
        before: &State,
        headers: &[Header],
    ) -> Result<(), Error> {
        let Some((first, last)) = headers.first().zip(headers.last()) else { return Ok(()) };
        // A header commits to all before it, so the newest that both have is enough.
        let newest = query_as(
            "SELECT height, body FROM headers WHERE height BETWEEN $1 AND $2 ORDER BY height DESC LIMIT 1",
        );
        let newest = newest.bind(first.height.0 as i64 - 1).bind(last.height.0 as i64);
        let row: Option<(i64, Vec<u8>)> = newest.fetch_optional(write).await?;
        let held = row.and_then(|(height, body)| unseal::<Header>(height as u64, &body));
        let Some(held) = held else { return self.check_restarts(before).await };
        let rival = headers.iter().find(|it| it.height == held.height);
        if rival.map_or(first.parent, Header::digest) == held.digest() {
            return Ok(());
        }
        Err(self.disown(held.height.0))
    }

    /// The same where no header links the index to Quay, as after a gap. Blocks are dropped only across
    /// a restart, and Quay's first block after that is newer than all of them.
    async fn check_restarts(&self, state: &State) -> Result<(), Error> {
        let (mut denying, mut dropped) = (Vec::new(), None);
        for restart in
            BTreeSet::<&Restart>::from_iter(state.restarts.iter().flat_map(|(_, all)| all))
        {
            let Some(below) = restart.height.0.checked_sub(1) else { continue };
            let cursor = Some(*Position::of_blocks(0..=below).end());
            let paging = Paging { cursor, limit: 1, order: Order::Oldest };
            let first = self.page(&[Term::Kind(Kind::Block)], paging).await?.items.pop();
            if let Some(block) = first.filter(|block| block.time_ms < restart.time_ms) {
                denying.push(*restart);
                dropped = Some(block.height);
            }
        }
        dropped
            .filter(|_| state.vouches_for_any(&denying))
            .map_or(Ok(()), |height| Err(self.disown(height)))
    }

    /// Ends all use of the index, whose block at `height` has been shown not to be Quay's.
    pub fn disown(&self, height: u64) -> Error {
        Error::OtherChain(*self.rival_height.get_or_init(|| height))
    }

    /// The newest block below `height` of which it has an entry.
    #[tasks::boxed]
    pub async fn landmark_below(&self, height: u64) -> Result<Option<Landmark>, Error> {
        let paging =
            Paging { cursor: Some(Position::new(height, 0)), limit: 1, order: Order::Newest };
        let item = self.page(&[Term::Kind(Kind::Block)], paging).await?.items.pop();
        Ok(item.and_then(|it| match it.record {
            Record::Block(block) => Some(Landmark { height: it.height, digest: block.digest }),
            _ => None,
        }))
    }
}

/// A block by which two indexes can tell whether they are of one chain.
pub struct Landmark {
    /// Its height.
    pub height: u64,
    digest: Digest,
}

impl Landmark {
    /// The place just before its entry.
    pub fn before(&self) -> Position {
        *Position::of_blocks(0..=self.height.saturating_sub(1)).end()
    }

    /// Whether another index, whose `portion` begins [there](Self::before), has some other block.
    pub fn is_denied_by(&self, portion: &Portion) -> bool {
        let first = portion.entries.first().map(|it| &it.record);
        portion.reached.height() >= self.height
            && !matches!(first, Some(Record::Block(it)) if it.digest == self.digest)
    }
}
