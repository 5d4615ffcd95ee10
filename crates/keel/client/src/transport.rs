//! JSON-RPC 2.0 over HTTP.

use crate::endpoint::{Endpoint, Limit};
use crate::nodes::Nodes;
use crate::{Error, NodeUrls};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use std::sync::Arc;
use std::time::Duration;

/// Half of what Keelchain takes in one request.
const MAX_BATCH_CALLS: usize = 10_000;
/// The longest answer to most calls. It is four times the largest block in hexadecimal.
const ANSWER_BYTES_MAX: usize = 32 << 20;
/// Strangers can make the answers to these calls long, by sending many coins or transactions.
const LISTS: [&str; 5] =
    ["scantxoutset", "getdescriptoractivity", "getrawmempool", "getrawtransaction", "history"];
/// The longest answer to those: over a million coins.
const LIST_BYTES_MAX: usize = 512 << 20;
/// Bitcoin Core's answer to every call while it starts.
const IN_WARMUP: i32 = -28;

#[derive(Debug, Clone)]
pub(crate) struct Transport {
    pub nodes: Arc<Nodes>,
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

/// One reply, or a batch of them.
trait Answer: DeserializeOwned {
    /// Fails if the node only says that it is starting, which is no answer to the call.
    fn check_started(&self) -> Result<(), Error>;
}

impl<T: DeserializeOwned> Answer for Reply<T> {
    fn check_started(&self) -> Result<(), Error> {
        match &self.error {
            Some(Fault { code: IN_WARMUP, message }) => {
                Err(Error::Unreachable(format!("it is starting: {message}")))
            }
            _ => Ok(()),
        }
    }
}

impl<T: DeserializeOwned> Answer for Vec<Reply<T>> {
    fn check_started(&self) -> Result<(), Error> {
        self.iter().try_for_each(Reply::check_started)
    }
}

impl Transport {
    pub fn new(urls: NodeUrls, timeout: Duration) -> Self {
        Self { nodes: Nodes::new(Endpoint::list(&urls)), timeout, is_patient: false }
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
        self.post::<Reply<T>>(&request(0, method, params), wait, bytes_max(method))
            .await?
            .into_result()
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
        let most = calls.iter().map(|(method, _)| bytes_max(method)).max().unwrap_or(0);
        let calls = calls.into_iter().enumerate().map(|(id, call)| request(id, call.0, call.1));
        let calls = Vec::from_iter(calls);
        let mut replies: Vec<Reply<T>> = Vec::with_capacity(calls.len());
        for chunk in calls.chunks(MAX_BATCH_CALLS) {
            replies.extend(self.post::<Vec<Reply<T>>>(&chunk, Duration::ZERO, most).await?);
        }
        replies.sort_by_key(|reply| reply.id);
        if !replies.iter().map(|reply| reply.id).eq((0..calls.len()).map(Some)) {
            return Err(Error::malformed("a batch's replies don't match its calls"));
        }
        Ok(replies.into_iter().map(Reply::into_result).collect())
    }

    /// Asks the chosen node, and then each of the others until one answers.
    async fn post<T: Answer>(
        &self,
        body: &(impl serde::Serialize + Sync),
        wait: Duration,
        bytes_max: usize,
    ) -> Result<T, Error> {
        let limit = Limit {
            time: self.timeout.saturating_add(wait),
            is_of_silence: self.is_patient,
            bytes_max,
        };
        let mut choice = self.nodes.choice();
        loop {
            let chosen = *choice.borrow_and_update();
            tokio::select! {
                biased;
                outcome = self.post_from(chosen, body, limit) => return outcome,
                // A long poll of a node that is stuck would last to its end.
                _ = choice.changed() => {}
            }
        }
    }

    async fn post_from<T: Answer>(
        &self,
        chosen: usize,
        body: &(impl serde::Serialize + Sync),
        limit: Limit,
    ) -> Result<T, Error> {
        let all = &self.nodes.all;
        let started = |answer: T| answer.check_started().map(|()| answer);
        let error = match all[chosen].post(body, limit).await.and_then(started) {
            Ok(answer) => return Ok(answer),
            Err(error) => error,
        };
        for other in (chosen + 1..all.len()).chain(0..chosen) {
            if self.nodes.can_stand_in(other).await
                && let Ok(answer) = all[other].post(body, limit).await.and_then(started)
            {
                self.nodes.move_on(chosen, other, &error.to_string());
                return Ok(answer);
            }
        }
        Err(error)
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

fn bytes_max(method: &str) -> usize {
    if LISTS.contains(&method) { LIST_BYTES_MAX } else { ANSWER_BYTES_MAX }
}

fn request(id: usize, method: &str, params: Value) -> Value {
    let mut request = json!({ "jsonrpc": "2.0", "id": id, "method": method });
    request["params"] = params;
    request
}
