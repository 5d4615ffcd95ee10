//! Posting events to a URL, signed as [Standard Webhooks] says. Relays and wallet services use it.
//!
//! [Standard Webhooks]: https://www.standardwebhooks.com

use std::{
    path::Path,
    time::{Duration, SystemTime},
};

use anyhow::{Context, ensure};
use reqwest::{
    StatusCode,
    header::{self, HeaderMap},
};
use serde_json::Value;
use standardwebhooks::{
    HEADER_WEBHOOK_ID, HEADER_WEBHOOK_SIGNATURE, HEADER_WEBHOOK_TIMESTAMP, Webhook,
};

/// The pause when there is nothing to send, and after a first failure. Each further one doubles it.
pub const PAUSE: Duration = Duration::from_millis(200);
const PAUSE_MAX: Duration = Duration::from_secs(300);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);
/// The longest that a receiver can ask to be left alone.
const RETRY_AFTER_MAX: Duration = Duration::from_secs(3_600);
/// The base64 of 24 bytes, which is the least that the standard allows.
const SECRET_LENGTH_MIN: usize = 32;

/// A URL that takes events, and the secrets that it shares with the sender.
pub struct Receiver {
    url: reqwest::Url,
    signers: Vec<Webhook>,
    http: reqwest::Client,
}

/// A receiver's answer that took no event.
#[derive(Debug, thiserror::Error)]
#[error("event {id} was answered with {status}")]
struct Declined {
    id: String,
    status: StatusCode,
    retry_after: Duration,
}

impl Receiver {
    /// `secret_file` holds `whsec_` and then 24 or more random bytes in base64. While a secret is
    /// being changed, the file has each on a line of its own.
    pub fn new(url: &str, secret_file: &Path) -> anyhow::Result<Self> {
        let secrets = user_files::read_text(secret_file).context("its `secret_file`")?;
        let secrets = secrets.split_whitespace().map(|secret| secret.trim_start_matches("whsec_"));
        let secrets = Vec::from_iter(secrets);
        ensure!(
            secrets.iter().map(|secret| secret.len()).min() >= Some(SECRET_LENGTH_MIN),
            "its secret must be at least 24 bytes, in base64"
        );
        let url: reqwest::Url = url.parse().context("its `url`")?;
        ensure!(matches!(url.scheme(), "http" | "https"), "its `url` must be http:// or https://");
        Ok(Self {
            url,
            signers: secrets.into_iter().map(Webhook::new).collect::<Result<_, _>>()?,
            http: tls::client().timeout(ANSWER_TIMEOUT).build()?,
        })
    }

    /// Posts one event, and fails unless the receiver takes it.
    pub async fn post(&self, id: &str, event: Value) -> anyhow::Result<()> {
        let (body, now_s) = (event.to_string(), SystemTime::UNIX_EPOCH.elapsed()?.as_secs() as i64);
        let sign = |signer: &Webhook| signer.sign(id, now_s, body.as_bytes());
        let signatures = self.signers.iter().map(sign).collect::<Result<Vec<_>, _>>()?;
        let request = (self.http.post(self.url.clone()))
            .header(header::CONTENT_TYPE, "application/json")
            .header(HEADER_WEBHOOK_ID, id)
            .header(HEADER_WEBHOOK_TIMESTAMP, now_s)
            .header(HEADER_WEBHOOK_SIGNATURE, signatures.join(" "));
        // The reason ends up in `/health`, and a URL may hold a token.
        let answer = request.body(body).send().await.map_err(reqwest::Error::without_url)?;
        let status = answer.status();
        if !status.is_success() {
            let asked = answer.headers().get(header::RETRY_AFTER);
            let asked = asked.and_then(|value| wait_in(value.to_str().ok()?));
            let retry_after = asked.unwrap_or_default().min(RETRY_AFTER_MAX);
            return Err(Declined { id: id.to_owned(), status, retry_after }.into());
        }
        Ok(())
    }

    /// Whether a call is signed with one of the secrets, as an event would be.
    pub fn has_signed(&self, body: &[u8], headers: &HeaderMap) -> bool {
        // The library subtracts the timestamp from its clock first, which overflows far below zero.
        let sent_s = headers.get(HEADER_WEBHOOK_TIMESTAMP);
        let sent_s = sent_s.and_then(|value| value.to_str().ok()?.parse::<u32>().ok());
        sent_s.is_some() && self.signers.iter().any(|signer| signer.verify(body, headers).is_ok())
    }
}

/// How long to wait after a delivery has failed with `error`, for so many `failures` in a row.
pub fn pause_after(error: &anyhow::Error, failures: u32) -> Duration {
    let doubled = PAUSE.saturating_mul(2u32.saturating_pow(failures.saturating_sub(1)));
    let asked = error.downcast_ref::<Declined>().map(|declined| declined.retry_after);
    // Chance keeps several senders from all coming back together.
    doubled.min(PAUSE_MAX).mul_f64(1.0 - fastrand::f64() / 4.0).max(asked.unwrap_or_default())
}

/// A `Retry-After` is a number of seconds, or a date.
fn wait_in(retry_after: &str) -> Option<Duration> {
    let until =
        || httpdate::parse_http_date(retry_after).ok()?.duration_since(SystemTime::now()).ok();
    retry_after.parse().ok().map(Duration::from_secs).or_else(until)
}
