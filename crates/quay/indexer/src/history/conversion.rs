//! Bringing the entries that schema 5 wrote up to date. Each keeps its position, and so its cursor.

use quay_state::codec;
use sqlx::{query, query_as, query_scalar};

use super::Entry;
use super::store::insert_entries;
use crate::checksum::{seal, verified};
use crate::database::Repeats;
use crate::{Error, Index};

/// The entries in one transaction.
const CONVERTED_AT_ONCE: i64 = 8_192;

impl Index {
    /// Lists old mints, advances and reclaims among their accounts' credits, and marks old transfers as
    /// having had no expiry. It goes from the newest down, and after a kill it goes on where it was.
    pub(crate) async fn convert_entries(&self) -> Result<(), Error> {
        let left = || query_scalar::<_, i64>("SELECT position FROM unconverted");
        while let Some(newest) = left().fetch_optional(&self.writer).await? {
            let mut write = self.begin().await?;
            let rows = query_as(
                "SELECT position, body FROM entries WHERE position <= $1 \
                 ORDER BY position DESC LIMIT $2",
            );
            let rows: Vec<(i64, Vec<u8>)> =
                rows.bind(newest).bind(CONVERTED_AT_ONCE).fetch_all(&mut *write).await?;
            let mut entries = Vec::new();
            for (position, sealed) in &rows {
                // A damaged entry is left for the scrub to find.
                let Some(entry) = verified(position, sealed).and_then(decode_old) else { continue };
                let body = seal(position, &entry);
                if body != *sealed {
                    let update = query("UPDATE entries SET body = $1 WHERE position = $2");
                    update.bind(body).bind(position).execute(&mut *write).await?;
                } else if !entry.movements().is_empty() {
                    entries.push(entry);
                }
            }
            insert_entries(&mut write, &entries, Repeats::Skipped).await?;
            let progress = match rows.last() {
                Some((oldest, _)) => query("UPDATE unconverted SET position = $1").bind(oldest - 1),
                None => query("DELETE FROM unconverted"),
            };
            progress.execute(&mut *write).await?;
            write.commit().await?;
        }
        Ok(())
    }
}

/// An old transfer lacks its last field, the expiry, for which the byte 0 means none.
fn decode_old(body: &[u8]) -> Option<Entry> {
    codec::decode(body).or_else(|_| codec::decode(&[body, &[0]].concat())).ok()
}
