//! Asking the other sequencers how far their Keelchain nodes are. When too many nodes are stuck for
//! Quay's tip to move, Quay can't tell their owners that they are behind.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use quay_state::bridge::Member;

use super::Bridge;

const PAUSE: Duration = Duration::from_secs(3);

pub(super) async fn run(bridge: Arc<Bridge>) {
    loop {
        tokio::time::sleep(PAUSE * bridge.slowdown()).await;
        let (seats, cheats_max) = {
            let head = bridge.signer_service.replica.head();
            (
                head.state().sequencers().map(Member::Sequencer).collect::<Vec<_>>(),
                head.state().cheats_max(),
            )
        };
        let heights =
            join_all(seats.into_iter().map(|it| bridge.peers.keelchain_height_of(it))).await;
        let mut heights = Vec::from_iter(heights.into_iter().flatten());
        heights.sort_unstable();
        let honest = heights.into_iter().nth_back(cheats_max);
        bridge.signer_service.feed.hear_of(honest.unwrap_or_default());
    }
}
