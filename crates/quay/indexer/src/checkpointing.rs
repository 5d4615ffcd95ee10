//! Adding a checkpoint to the index's copy of Quay, and dropping what that replaces.

use sqlx::{AnyConnection, AssertSqlSafe, query, query_scalar};

use crate::copy::{CHECKPOINT_BELOW, signed};
use crate::database::numbers;
use crate::history::note_gap_to;
use crate::{Error, Index};

impl Index {
    /// Saves one part of a checkpoint. Part 0 completes it, and drops all older that no gap needs.
    #[tasks::boxed]
    pub async fn save_checkpoint_part(
        &self,
        height: u64,
        part: u32,
        body: Vec<u8>,
    ) -> Result<(), Error> {
        self.in_time(0, async {
            let mut write = self.begin().await?;
            let insert =
                query("INSERT INTO checkpoints VALUES ($1, $2, $3) ON CONFLICT DO NOTHING");
            insert
                .bind(signed(height))
                .bind(i64::from(part))
                .bind(body)
                .execute(&mut *write)
                .await?;
            if part == 0 {
                // After a failover the database may lack blocks, and nothing has noted that yet.
                note_gap_to(&mut write, height).await?;
                prune(&mut write, signed(height)).await?;
            }
            Ok(write.commit().await?)
        })
        .await
    }
}

async fn prune(write: &mut AnyConnection, height: i64) -> Result<(), Error> {
    let gaps: Vec<i64> =
        query_scalar("SELECT first_height FROM history_gaps").fetch_all(&mut *write).await?;
    let (mut kept, mut blocks) =
        (vec![height], format!("DELETE FROM blocks WHERE last_height <= {height}"));
    for first in gaps {
        let base: i64 = query_scalar(CHECKPOINT_BELOW).bind(first).fetch_one(&mut *write).await?;
        blocks += &format!(" AND last_height NOT BETWEEN {base} AND {first}");
        kept.push(base);
    }
    let kept = numbers(kept);
    let checkpoints = format!(
        "DELETE FROM checkpoints WHERE height < {height} AND (height IN ({kept})) IS NOT TRUE"
    );
    for delete in [blocks, checkpoints] {
        query(AssertSqlSafe(delete)).persistent(false).execute(&mut *write).await?;
    }
    Ok(())
}
