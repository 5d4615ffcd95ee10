//! Noticing that an index holds blocks which Quay has dropped, as after a fork or a lost history.

use quay_state::Header;
use sqlx::{AnyConnection, query_as};

use crate::checksum::unseal;
use crate::{Error, Index};

impl Index {
    /// Fails, and ends all use of the index, if these consecutive `headers` are of another chain than
    /// those that it holds. It takes none of them, so the next start finds the same.
    pub(super) async fn check_same_chain(
        &self,
        write: &mut AnyConnection,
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
        let Some(held) = held else { return Ok(()) };
        let rival = headers.iter().find(|it| it.height == held.height);
        if rival.map_or(first.parent, Header::digest) == held.digest() {
            return Ok(());
        }
        Err(Error::OtherChain(*self.rival_height.get_or_init(|| held.height.0)))
    }
}
