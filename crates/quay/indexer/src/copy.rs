//! The index's own copy of Quay: a checkpoint, and the blocks from there to the newest that it recorded.
//!
//! A block's entries follow from the state before it, which other nodes have dropped long before they
//! drop the block. So the index keeps the state that it needs to go on, and to fill each of its gaps.
//! The bodies are the follower's, which checks them against their certificates.

use std::ops::RangeInclusive;

use sqlx::{AnyConnection, query, query_as, query_scalar};

use crate::{Error, Index};

/// The least that the blocks grow between checkpoints. They must also grow by the state's own size,
/// so that checkpoints never write more than blocks do.
const CHECKPOINT_BYTES: u64 = 32 << 20;
pub(crate) const CHECKPOINT_BELOW: &str =
    "SELECT COALESCE(MAX(height), 0) FROM checkpoints WHERE part = 0 AND height < $1";
const NEWEST_BLOCKS: &str =
    "SELECT last_height, after_height, total_bytes FROM blocks ORDER BY last_height DESC LIMIT 1";

impl Index {
    /// The height of the newest checkpoint below `height`. With none, the genesis serves.
    #[tasks::boxed]
    pub async fn checkpoint_below(&self, height: u64) -> Result<u64, Error> {
        self.in_time(0, async {
            let newest = query_scalar::<_, i64>(CHECKPOINT_BELOW).bind(signed(height));
            Ok(newest.fetch_one(&self.readers).await? as u64)
        })
        .await
    }

    /// One part of the checkpoint at `height`. It is empty if it is missing.
    #[tasks::boxed]
    pub async fn checkpoint_part(&self, height: u64, part: u32) -> Result<Vec<u8>, Error> {
        self.in_time(0, async {
            let body = query_scalar("SELECT body FROM checkpoints WHERE height = $1 AND part = $2");
            let body = body.bind(signed(height)).bind(i64::from(part));
            Ok(body.fetch_optional(&self.readers).await?.unwrap_or_default())
        })
        .await
    }

    /// The first of the saved bodies that have blocks above `height`, oldest first.
    #[tasks::boxed]
    pub async fn blocks_after(&self, height: u64) -> Result<Vec<Vec<u8>>, Error> {
        self.in_time(0, async {
            let bodies = query_scalar(
                "SELECT body FROM blocks WHERE last_height > $1 ORDER BY last_height LIMIT 16",
            );
            Ok(bodies.bind(signed(height)).fetch_all(&self.readers).await?)
        })
        .await
    }

    /// Whether the copy doesn't lead to the replica's state at `height`, or takes too long to.
    #[tasks::boxed]
    pub async fn needs_checkpoint(&self, height: u64, state_bytes: u64) -> Result<bool, Error> {
        self.in_time(0, async {
        let saved = self.checkpoint_below(u64::MAX).await? as i64;
        let first =
            "SELECT total_bytes FROM blocks WHERE last_height > $1 ORDER BY last_height LIMIT 1";
        let first: Option<i64> =
            query_scalar(first).bind(saved).fetch_optional(&self.readers).await?;
        let newest = query_as(NEWEST_BLOCKS).fetch_optional(&self.readers).await?;
        let serves = |(first, (last, after, total)): (i64, (i64, i64, i64))| {
            let is_short = total.abs_diff(first) < CHECKPOINT_BYTES.max(state_bytes);
            after <= saved && signed(height) <= last && is_short
        };
        Ok(signed(height) > saved && !first.zip(newest).is_some_and(serves))
        }).await
    }
}

/// Adds the encoded blocks at `heights` to the copy, unless it has later ones.
pub(crate) async fn store_body(
    write: &mut AnyConnection,
    heights: &RangeInclusive<u64>,
    body: Vec<u8>,
) -> Result<(), Error> {
    let (parent, last) = (signed(*heights.start()) - 1, signed(*heights.end()));
    let newest: Option<(i64, i64, i64)> =
        query_as(NEWEST_BLOCKS).fetch_optional(&mut *write).await?;
    let (after, total_bytes) = match newest {
        Some((held, ..)) if held >= last => return Ok(()),
        Some((held, after, total_bytes)) if held >= parent => (after, total_bytes),
        _ => (parent, 0),
    };
    let insert = query("INSERT INTO blocks VALUES ($1, $2, $3, $4)").bind(last).bind(after);
    insert.bind(total_bytes.saturating_add(body.len() as i64)).bind(body).execute(write).await?;
    Ok(())
}

pub(crate) fn signed(height: u64) -> i64 {
    height.try_into().unwrap_or(i64::MAX)
}
