//! JSON-RPC 2.0 over HTTP.

use crate::login::COOKIE_VARIABLE;
use crate::{Cookie, Error};
use reqwest::StatusCode;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use std::time::Duration;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Half of what Keelchain takes in one request.
const MAX_BATCH_CALLS: usize = 10_000;

#[derive(Debug, Clone)]
pub(crate) struct Transport {
    http: reqwest::Client,
    pub url: String,
    pub cookie: Cookie,
    pub timeout: Duration,
    /// Whether `timeout` bounds each silence, and not the whole call.
    pub is_patient: bool,
}

#[derive(Deserialize)]
#[serde(bound = "T: DeserializeOwned")]
struct Reply<T> {
    id: Option<usize>,
    /// A null result says "spent" or "none", and a missing one says nothing.
    #[serde(default, deserialize_with = "present")]
    result: Option<Option<T>>,
    error: Option<Fault>,
}

#[derive(Deserialize)]
struct Fault {
    code: i32,
    message: String,
}

impl Transport {
    pub fn new(url: String, timeout: Duration) -> Self {
        let builder = tls::client().connect_timeout(CONNECT_TIMEOUT);
        let http = builder.build().expect("its TLS is already set up");
        let url = if url.contains("://") { url } else { format!("http://{url}") };
        Self { http, cookie: Cookie::from_environment(&url), url, timeout, is_patient: false }
    }

    pub async fn call<T: DeserializeOwned>(&self, method: &str, params: Value) -> Result<T, Error> {
        self.call_waiting(method, params, Duration::ZERO).await
    }

    /// A call that Keelchain may rightly hold for `wait` before it answers.
    pub async fn call_waiting<T: DeserializeOwned>(
        &self,
        method: &str,
        params: Value,
        wait: Duration,
    ) -> Result<T, Error> {
        self.post::<Reply<T>>(&request(0, method, params), wait).await?.into_result()
    }

    /// One method called many times, in few round trips. The answers keep the calls' order.
    pub async fn batch<T: DeserializeOwned>(
        &self,
        method: &str,
        params: impl IntoIterator<Item = Value>,
    ) -> Result<Vec<Result<T, Error>>, Error> {
        self.mixed_batch(Vec::from_iter(params.into_iter().map(|params| (method, params)))).await
    }

    /// The same for any methods.
    pub async fn mixed_batch<T: DeserializeOwned>(
        &self,
        calls: Vec<(&str, Value)>,
    ) -> Result<Vec<Result<T, Error>>, Error> {
        let calls = calls.into_iter().enumerate().map(|(id, call)| request(id, call.0, call.1));
        let calls = Vec::from_iter(calls);
        let mut replies: Vec<Reply<T>> = Vec::with_capacity(calls.len());
        for chunk in calls.chunks(MAX_BATCH_CALLS) {
            replies.extend(self.post::<Vec<_>>(&chunk, Duration::ZERO).await?);
        }
        replies.sort_by_key(|reply| reply.id);
        if !replies.iter().map(|reply| reply.id).eq((0..calls.len()).map(Some)) {
            return Err(Error::malformed("a batch's replies don't match its calls"));
        }
        Ok(replies.into_iter().map(Reply::into_result).collect())
    }

    async fn post<T: DeserializeOwned>(
        &self,
        body: &(impl serde::Serialize + Sync),
        wait: Duration,
    ) -> Result<T, Error> {
        let (mut request, limit) = (
            self.cookie.add_to(self.http.post(&self.url).json(body))?,
            self.timeout.saturating_add(wait),
        );
        if !self.is_patient {
            request = request.timeout(limit);
        }
        let mut response = within(limit, request.send()).await?;
        let status = response.status();
        if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS {
            return Err(Error::Unreachable(status.to_string()));
        } else if status == StatusCode::UNAUTHORIZED {
            return Err(Error::Login(format!(
                "{status}. Put `user:password@` in its URL or, for a node on this machine, \
                 set {COOKIE_VARIABLE}"
            )));
        }
        let mut chunks = Vec::new();
        while let Some(chunk) = within(limit, response.chunk()).await? {
            chunks.push(chunk);
        }
        serde_json::from_slice(&chunks.concat())
            .map_err(|error| Error::Malformed(format!("{status}: {error}")))
    }
}

impl<T: DeserializeOwned> Reply<T> {
    fn into_result(self) -> Result<T, Error> {
        match (self.error, self.result) {
            (Some(Fault { code, message }), _) => Err(Error::from_rpc(code, message)),
            (None, Some(Some(result))) => Ok(result),
            (None, Some(None)) => serde_json::from_value(Value::Null).map_err(Error::malformed),
            (None, None) => Err(Error::malformed("it has neither a result nor an error")),
        }
    }
}

fn present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(from: D) -> Result<Option<T>, D::Error> {
    T::deserialize(from).map(Some)
}

fn request(id: usize, method: &str, params: Value) -> Value {
    let mut request = json!({ "jsonrpc": "2.0", "id": id, "method": method });
    request["params"] = params;
    request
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
