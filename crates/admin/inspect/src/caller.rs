//! Asking nodes what they say of themselves. None of it is proven.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::anyhow;
use node_runtime::Health;
use reqwest::dns::{Name, Resolve, Resolving};
use serde::de::DeserializeOwned;

const BODY_BYTES_MAX: usize = 64 << 10;
/// HTTP's dates drop the fraction of a second.
const DATE_STEP: Duration = Duration::from_secs(1);

pub(crate) struct Caller(reqwest::Client);

pub(crate) struct Answer<T> {
    pub body: T,
    /// The least by which this machine's clock must be ahead of that node's; negative if behind.
    pub clock_ahead_ms: Option<i64>,
}

/// A name's owner decides how long its lookup takes, so no lookup waits for another's thread.
struct ThreadForEachName;

impl Resolve for ThreadForEachName {
    fn resolve(&self, name: Name) -> Resolving {
        cosigner::Resolver::default().resolve(name)
    }
}

impl Caller {
    pub fn new() -> anyhow::Result<Self> {
        let client = tls::client().dns_resolver(Arc::new(ThreadForEachName));
        Ok(Self(client.timeout(crate::PATIENCE).build()?))
    }

    pub async fn health(&self, url: &str) -> anyhow::Result<Answer<Health>> {
        self.get(url, "/health").await
    }

    /// Reads the body whatever the status, since `/health` explains its own 503.
    pub async fn get<T: DeserializeOwned>(
        &self,
        url: &str,
        path: &str,
    ) -> anyhow::Result<Answer<T>> {
        let sent = SystemTime::now();
        let response = self.0.get(format!("{}{path}", url.trim_end_matches('/'))).send().await;
        let response =
            response.map_err(|error| anyhow!("{}", anyhow::Error::from(error).root_cause()))?;
        let date = response.headers().get(reqwest::header::DATE);
        let date = date.and_then(|date| httpdate::parse_http_date(date.to_str().ok()?).ok());
        let clock_ahead_ms = date.map(|date| clock_ahead_ms(date, sent, SystemTime::now()));
        let status = response.status();
        let body = serde_json::from_slice(&tls::read_at_most(response, BODY_BYTES_MAX).await?);
        let body = body.map_err(|_| anyhow!("it answers {status}, and not as a node"));
        Ok(Answer { body: body?, clock_ahead_ms })
    }
}

/// A slow answer widens the span in which `date` could be right, so it is never taken for a bad clock.
fn clock_ahead_ms(date: SystemTime, sent: SystemTime, received: SystemTime) -> i64 {
    let gap_ms = |later: SystemTime, earlier| {
        let gap = later.duration_since(earlier).unwrap_or_default();
        i64::try_from(gap.as_millis()).unwrap_or(i64::MAX)
    };
    gap_ms(sent, date + DATE_STEP) - gap_ms(date, received)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_looked_up_while_every_shared_thread_is_taken() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_all().max_blocking_threads(1).build().unwrap();
        let (_release, held) = std::sync::mpsc::channel::<()>();
        runtime.spawn_blocking(move || held.recv());
        let call = async { Caller::new().unwrap().health("http://localhost:1").await };
        let error = runtime.block_on(call).err().unwrap().to_string();
        assert!(!error.contains("timed out"), "the lookup waited for a shared thread");
    }
}
