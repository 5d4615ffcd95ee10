//! Sending a peer the transactions that this node was sent.

use super::peer::{Peer, RETRY_PAUSE};
use crate::gossip::{PACKAGES_BYTES, RELAY_PATH, encode_packages, size_bytes};
use crate::service::{Outbox, Service};
use std::sync::Arc;

pub(super) async fn run(service: Arc<Service>, peer: Peer, mut outbox: Outbox) {
    let mut links = service.link.subscribe();
    while let Some(first) = outbox.recv().await {
        let (mut bytes, mut packages) = (size_bytes(&first), vec![first]);
        while bytes < PACKAGES_BYTES
            && let Ok(next) = outbox.try_recv()
        {
            bytes += size_bytes(&next);
            packages.push(next);
        }
        let message = encode_packages(&packages);
        while links.wait_for(|link| !link.is_cut).await.is_ok()
            && peer.post::<()>(RELAY_PATH, &message).await.is_err()
        {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}
