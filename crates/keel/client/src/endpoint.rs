//! Posting JSON to one node.

use crate::login::COOKIE_VARIABLE;
use crate::{Cookie, Error, NodeUrls};
use reqwest::{RequestBuilder, StatusCode, Url};
use serde::de::DeserializeOwned;
use std::time::Duration;
use tokio::time::Instant;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Each byte of an answer earns it this much more time, so that a trickle can't last for ever.
const TIME_A_BYTE: Duration = Duration::from_millis(1);
/// The most that is allocated on a node's word for its answer's length: a full block, in hexadecimal.
const RESERVED_BYTES_MAX: usize = 8 << 20;

#[derive(Debug, Clone)]
pub(crate) struct Endpoint {
    http: reqwest::Client,
    pub url: NodeUrls,
    pub cookie: Cookie,
}

/// When a call counts as unanswered.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Limit {
    pub time: Duration,
    /// Whether `time` bounds each silence, and not the whole call.
    pub is_of_silence: bool,
    pub bytes_max: usize,
}

impl Endpoint {
    pub fn list(urls: &NodeUrls) -> Vec<Self> {
        let builder = tls::client().connect_timeout(CONNECT_TIMEOUT);
        let http = builder.build().expect("its TLS is already set up");
        let endpoint = |url: NodeUrls| Self {
            http: http.clone(),
            cookie: Cookie::from_environment(&url.with_login()),
            url,
        };
        urls.each().into_iter().map(endpoint).collect()
    }

    /// Its URL without the password.
    pub fn origin(&self) -> String {
        let shown = self.url.without_logins();
        let url = Url::parse(&NodeUrls::from(&shown).with_login());
        url.map_or(shown, |it| it.origin().ascii_serialization())
    }

    pub fn request(&self) -> Result<RequestBuilder, Error> {
        let url = self.url.with_login();
        if tls::try_without_login(&url).is_none() {
            let why = "its URL is invalid: percent-encode the signs in its password";
            return Err(Error::Login(why.to_owned()));
        }
        // The file goes when its own node stops, and this one may need no cookie.
        Ok(match self.cookie.read() {
            Ok(Some((user, password))) => self.http.post(url).basic_auth(user, Some(password)),
            Ok(None) | Err(_) => self.http.post(url),
        })
    }

    pub async fn post<T: DeserializeOwned>(
        &self,
        body: &(impl serde::Serialize + Sync),
        limit: Limit,
    ) -> Result<T, Error> {
        let (status, answer) = self.exchange(self.request()?.json(body), limit).await?;
        serde_json::from_slice(&answer)
            .map_err(|error| Error::Malformed(format!("{status}: {error}")))
    }

    /// Sends `request`, and returns the answer's status and bytes.
    #[tasks::boxed]
    async fn exchange(
        &self,
        mut request: RequestBuilder,
        limit: Limit,
    ) -> Result<(StatusCode, Vec<u8>), Error> {
        if !limit.is_of_silence {
            request = request.timeout(limit.time);
        }
        let mut response = within(limit.time, request.send()).await?;
        let status = response.status();
        if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS {
            return Err(Error::Unreachable(status.to_string()));
        } else if status == StatusCode::UNAUTHORIZED {
            self.cookie.read()?;
            return Err(Error::Login(format!(
                "{status}. Put `user:password@` in its URL or, for a node on this machine, \
                 set {COOKIE_VARIABLE}"
            )));
        }
        let announced = response.content_length().and_then(|it| usize::try_from(it).ok());
        let room = announced.unwrap_or(0).min(limit.bytes_max).min(RESERVED_BYTES_MAX);
        let (mut answer, began) = (Vec::with_capacity(room), Instant::now());
        while let Some(chunk) = within(limit.time, response.chunk()).await? {
            if answer.len() + chunk.len() > limit.bytes_max {
                return Err(Error::Malformed(format!("it is over {} bytes", limit.bytes_max)));
            }
            answer.extend_from_slice(&chunk);
            if began.elapsed() > limit.time.saturating_add(TIME_A_BYTE * answer.len() as u32) {
                return Err(Error::Unreachable("its answer comes too slowly".to_owned()));
            }
        }
        Ok((status, answer))
    }
}

async fn within<T>(
    limit: Duration,
    step: impl Future<Output = reqwest::Result<T>>,
) -> Result<T, Error> {
    let silent = |_| Error::Unreachable("operation timed out".to_owned());
    tokio::time::timeout(limit, step).await.map_err(silent)?.map_err(unreachable)
}

/// The outer error only says that a request failed; the innermost says how.
fn unreachable(error: reqwest::Error) -> Error {
    let outer: &dyn std::error::Error = &error;
    let innermost = std::iter::successors(Some(outer), |error| error.source()).last();
    Error::Unreachable(innermost.unwrap_or(outer).to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_password_with_an_unescaped_sign_is_not_shown() {
        for password in ["2024#secret", "2024/secret", "?secret", "2024,secret", "p@secret,x"] {
            for before in ["", "node:1,"] {
                let urls = NodeUrls::from(format!("{before}http://ann:{password}@spare"));
                let names = Vec::from_iter(Endpoint::list(&urls).iter().map(Endpoint::origin));
                let shown = format!("{urls:?} {:?} {names:?}", urls.each());
                assert!(!shown.contains("secret") && !shown.contains("2024"), "{shown}");
            }
        }
    }
}
