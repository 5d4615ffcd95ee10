//! What an operator does while no block comes: the sequencers may have been replaced, or be starting
//! from disks that are older than its own.

use std::time::Duration;

use quay_client::Client;
use replica::Replica;

/// A starting sequencer waits 5 s for word from an operator, and this must come within that.
const GAP: Duration = Duration::from_secs(1);

/// Shows its newest block to sequencers that lack it, since they may not know its address. And asks
/// one operator at a time who the sequencers are now.
pub(super) async fn keep_in_touch(replica: Replica, quay: Client, founders: Vec<String>) {
    let (mut heights, mut turn) = ([None; 2], 0usize);
    loop {
        tokio::time::sleep(GAP).await;
        let (head, [older, last]) = (replica.head(), heights);
        heights = [last, Some(head.height())];
        // Even an idle Quay makes a block in two gaps.
        if older != Some(head.height()) {
            continue;
        }
        let told = head.state().operators.iter().filter_map(|(_, it)| it.url.clone());
        let operators = Vec::from_iter(founders.iter().cloned().chain(told));
        let next = Vec::from_iter(operators.get(turn % operators.len().max(1)).cloned());
        turn += 1;
        let show = async {
            if let Some(certified) = head.certified() {
                quay.show_to_those_behind(&certified).await;
            }
        };
        let ((), _asked_again_soon) = tokio::join!(show, quay.learn_handovers_from(&next));
    }
}
