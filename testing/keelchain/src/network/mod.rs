//! Following other nodes. Blocks and waiting transactions come down from each node that this one
//! follows, and the transactions that it is sent go up to them.

mod pull;
mod push;

use crate::service::{Outbox, Service};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::sync::Arc;
use std::time::Duration;

/// The longest silence of a peer that is up. It bounds no whole message, so a thin link is only slow.
const SILENCE_MAX: Duration = Duration::from_secs(20);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Well under a block even at a test's pace.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// A node that this one follows.
#[derive(Clone)]
struct Peer {
    http: reqwest::Client,
    url: reqwest::Url,
}

/// Follows the node at `url` for as long as the runtime lasts.
pub(crate) fn follow(service: &Arc<Service>, url: reqwest::Url, outbox: Outbox) {
    let builder = reqwest::Client::builder().no_proxy().connect_timeout(CONNECT_TIMEOUT);
    let http = builder.read_timeout(SILENCE_MAX).build().expect("it has no TLS to set up");
    let peer = Peer { http, url };
    tokio::spawn(pull::run(service.clone(), peer.clone()));
    tokio::spawn(push::run(service.clone(), peer, outbox));
}

impl Peer {
    async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        message: &(impl Serialize + Sync),
    ) -> Result<T, Failure> {
        let request = self.http.post(self.url.join(path)?).body(postcard::to_stdvec(message)?);
        let answer = async { request.send().await?.error_for_status()?.bytes().await };
        // The URL may hold a password.
        Ok(postcard::from_bytes(&answer.await.map_err(reqwest::Error::without_url)?)?)
    }
}
