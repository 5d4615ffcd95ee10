//! Finding rows of the archive that a disk has changed. A read never meets one whose key is damaged.

use quay_state::bridge::{Archive, Finished};
use sqlx::{query, query_as, query_scalar};

use crate::{Error, Index, place_of};

/// The most leaves that one call of [`Index::scrub_archive`] checks.
const SCRUBBED_MAX: u64 = 256;

/// Counts the leaves in a range that a lookup by key, or by account, doesn't find. Those go through the
/// database's own indexes, which a read of the table never touches.
const UNFINDABLE: &str = "SELECT COUNT(*) FROM crossings own WHERE leaf >= $1 AND leaf < $2 AND (\
    NOT EXISTS (SELECT 1 FROM crossings found WHERE found.row_key = own.row_key) OR \
    NOT EXISTS (SELECT 1 FROM crossings found WHERE found.account = own.account AND found.place = own.place))";

/// A leaf's number, key and value, and the account and place that it is listed under.
type Row = (i64, Vec<u8>, Vec<u8>, Vec<u8>, Vec<u8>);

impl Index {
    /// Checks some leaves of `range` from `first` on, and lists each under its own account and place
    /// again. It fails if a leaf itself is damaged, lost or can't be looked up. Returns where to go on.
    #[tasks::boxed]
    pub async fn scrub_archive(&self, range: &Archive, first: u64) -> Result<u64, Error> {
        self.in_time(0, async {
            let end = range.leaves.min(first + SCRUBBED_MAX);
            let is_whole = self.covers(range).await?;
            let rows = query_as(
                "SELECT leaf, row_key, row_value, account, place FROM crossings \
                 WHERE leaf >= $1 AND leaf < $2",
            );
            let rows: Vec<Row> =
                rows.bind(first as i64).bind(end as i64).fetch_all(&self.readers).await?;
            let leaves =
                rows.iter().map(|(leaf, key, value, ..)| (*leaf, key.clone(), value.clone()));
            let proven = self.prove(range, leaves.collect()).await?;
            if is_whole && (rows.len() as u64) < end.saturating_sub(first) {
                return Err(Error::Damaged);
            }
            for leaf in proven {
                let crossing = Finished::of(&leaf.entry).ok_or(Error::Damaged)?;
                let (account, place) = (crossing.account().0.to_vec(), place_of(crossing.cursor()));
                let number = leaf.index as i64;
                if !rows.iter().any(|it| (it.0, &it.3, &it.4) == (number, &account, &place)) {
                    let mut write = self.begin().await?;
                    let update =
                        query("UPDATE crossings SET account = $1, place = $2 WHERE leaf = $3");
                    update.bind(account).bind(place).bind(number).execute(&mut *write).await?;
                    write.commit().await?;
                }
            }
            let unfindable = query_scalar::<_, i64>(UNFINDABLE).bind(first as i64).bind(end as i64);
            if unfindable.fetch_one(&self.readers).await? > 0 {
                return Err(Error::DamagedLookup);
            }
            Ok(if end < range.leaves { end } else { 0 })
        })
        .await
    }
}
