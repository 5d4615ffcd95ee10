//! Asking every node for blocks before taking a snapshot, for a follower that trusts only blocks.
//!
//! Most sequencers may have dropped or lost blocks that one of them, or an operator, still holds.
//! Blocks are certified and then executed, so it doesn't matter who sends them.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all};
use quay_client::{Client, Holder};
use quay_state::{QuayHeight, State};
use replica::{ConfirmError, Replica};
use tokio::time::{Instant, timeout};

use crate::lineage::{self, Confirmed, confirm};

/// How long one node may be waited on before the next has its turn.
const TURN: Duration = Duration::from_secs(10);
/// The most that nodes which send a trickle can put a snapshot off by.
pub(crate) const SEARCH_MAX: Duration = Duration::from_secs(600);

/// Gives the URLs of the nodes that may hold blocks, beside the sequencers.
pub type OtherNodes = Arc<dyn Fn(&State) -> Vec<String> + Send + Sync>;

/// Gives a turn to each node that offers the replica's next block, until the replica has all that
/// `sequencers` knows of or `deadline` has passed. Returns whether the replica gained any. It
/// `is_only_for_retired_keys` if the sequencers do have the blocks, but their certificates are too old.
pub(crate) async fn fetch<R: Confirmed>(
    replica: &Replica,
    (sequencers, others): (&Client, &OtherNodes),
    (deadline, is_only_for_retired_keys): (Instant, bool),
) -> Result<bool, ConfirmError> {
    let (before, goal) = (replica.head(), sequencers.floor());
    // An empty disk has checked nothing, so it would have to execute all of Quay's past. An operator
    // that lost its log before its first checkpoint is at the genesis too, but needs its blocks.
    let needed_after = replica.blocks_kept_after().unwrap_or(QuayHeight::GENESIS);
    let is_empty = before.height().max(needed_after) == QuayHeight::GENESIS;
    let succession = sequencers.succession();
    let is_forgeable = || replica.head().height().next() < succession.believed_from();
    if (is_empty && !is_only_for_retired_keys) || Instant::now() >= deadline {
        return Ok(false);
    }
    let others = Client::new(replica.network().clone(), others(before.state())).ok();
    let asking = [sequencers].into_iter().chain(&others).map(|it| it.holders::<R>(before.height()));
    let mut holders = join_all(asking).await.concat();
    fastrand::shuffle(&mut holders);
    for holder in holders {
        let goal = goal.min(holder.height);
        if Instant::now() < deadline && replica.head().height() < goal {
            let taken = match is_forgeable() {
                true => lineage::cross(&holder, replica, &succession).await,
                false => take_from(&holder, replica, goal).await,
            };
            match taken {
                Err(error) if !error.is_fatal() => tracing::debug!(%error, "a node's turn failed"),
                taken => taken?,
            }
        }
    }
    Ok(replica.head().height() > before.height())
}

async fn take_from<R: Confirmed>(
    holder: &Holder<R>,
    replica: &Replica,
    goal: QuayHeight,
) -> Result<(), ConfirmError> {
    let mut runs = Box::pin(holder.runs_after(replica.head().height()));
    let ends = Instant::now() + TURN;
    while replica.head().height() < goal
        && let Some(left) = ends.checked_duration_since(Instant::now())
        && let Ok(Some(run)) = timeout(left, runs.next()).await
    {
        confirm(replica, vec![run]).await?;
    }
    Ok(())
}
