//! Calling a node that this one follows.

use serde::Serialize;
use serde::de::DeserializeOwned;
use std::time::Duration;

/// The longest silence of a peer that is up. It bounds no whole message, so a thin link is only slow.
const SILENCE_MAX: Duration = Duration::from_secs(20);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Well under a block even at a test's pace.
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub(super) type Failure = Box<dyn std::error::Error + Send + Sync>;

/// A node that this one follows.
#[derive(Clone)]
pub(super) struct Peer {
    http: reqwest::Client,
    pub url: reqwest::Url,
}

impl Peer {
    pub fn new(url: reqwest::Url) -> Self {
        let builder = reqwest::Client::builder().no_proxy().connect_timeout(CONNECT_TIMEOUT);
        let http = builder.read_timeout(SILENCE_MAX).build().expect("it has no TLS to set up");
        Self { http, url }
    }

    pub async fn post<T: DeserializeOwned>(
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
