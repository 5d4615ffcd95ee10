//! Following other nodes. Blocks and waiting transactions come down from each node that this one
//! follows, and the transactions that it is sent go up to them.

mod peer;
mod pull;
mod push;

use crate::service::{Outbox, Service};
use peer::Peer;
use std::sync::Arc;

/// Follows the node at `url` for as long as the runtime lasts.
pub(crate) fn follow(service: &Arc<Service>, url: reqwest::Url, outbox: Outbox) {
    let peer = Peer::new(url);
    tokio::spawn(pull::run(service.clone(), peer.clone()));
    tokio::spawn(push::run(service.clone(), peer, outbox));
}
