//! What an operator does while no block comes: the sequencers may all have been replaced.

use std::time::Duration;

use quay_client::Client;
use quay_state::State;
use replica::Replica;

const GAP: Duration = Duration::from_secs(1);

/// Where the founders were, and where operators have told Quay that they are.
pub(super) fn operator_urls(founders: &[String], state: &State) -> Vec<String> {
    let told = state.operators.iter().filter_map(|(_, it)| it.url.clone());
    founders.iter().cloned().chain(told).collect()
}

/// Asks one operator at a time who the sequencers are now.
pub(super) async fn keep_in_touch(replica: Replica, quay: Client, founders: Vec<String>) {
    // A node that has just started has had no block yet, so it calls at once.
    let (mut heights, mut turn) = ([replica.head().height(); 2], 0usize);
    loop {
        let (head, [older, last]) = (replica.head(), heights);
        heights = [last, head.height()];
        // Unless it rests, even an idle Quay makes a block in two gaps.
        if older == head.height() && !quay.is_quay_resting() {
            let operators = operator_urls(&founders, head.state());
            let next = Vec::from_iter(operators.get(turn % operators.len().max(1)).cloned());
            turn += 1;
            let _asked_again_soon = quay.learn_handovers_from(&next).await;
        }
        // Held through the sleep, it would keep a second's worth of replaced rows in memory.
        drop(head);
        tasks::tick(GAP).await;
    }
}
