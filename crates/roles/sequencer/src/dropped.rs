//! Noticing that Quay has gone on without blocks that this sequencer had confirmed.
//!
//! A block that contradicts the replica's stops the node. A snapshot names no earlier block, so after
//! one the node asks for the child of the block that it left.

use node_runtime::{Alarm, Monitor};
use quay_client::Client;
use replica::Replica;

/// Raises `quay_forked` if `replica` jumps from a block that `members`' chain doesn't hold.
pub(crate) async fn watch(replica: Replica, members: Client, monitor: Monitor) {
    let mut heads = replica.watch();
    let mut head = heads.borrow_and_update().header().clone();
    while heads.changed().await.is_ok() {
        let left = std::mem::replace(&mut head, heads.borrow_and_update().header().clone());
        if left.height.0 > 0
            && replica.oldest() > left.height.next()
            && let Ok(run) = members.blocks(left.height).next().await
            && run.value.blocks.first().is_some_and(|it| it.header.parent != left.digest())
        {
            let (height, digest) = (left.height, left.digest());
            let finding = format!(
                "Quay has gone on without block {height}, {digest}, which was confirmed here"
            );
            return monitor.raise(Alarm::QuayForked, finding);
        }
    }
}
