//! Webhooks: posting the events of some accounts to a URL, signed as [Standard Webhooks] says.
//!
//! A webhook is a cursor in the index's history, which moves only past events that the receiver
//! accepted. So there is no queue to lose, and a replay just moves the cursor back. Only the
//! configuration names URLs.
//!
//! [Standard Webhooks]: https://www.standardwebhooks.com

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use axum::Router;
use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use futures::future::join_all;
use indexer::Index;
use indexer::history::{AccountEvent, Cursor, Entry, Gap, Item, Next, Position, date_of};
use node_runtime::{Alarm, Monitor};
use parking_lot::Mutex;
use quay_state::{AccountAddress, AccountId, Network};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use standardwebhooks::{
    HEADER_WEBHOOK_ID, HEADER_WEBHOOK_SIGNATURE, HEADER_WEBHOOK_TIMESTAMP, Webhook,
};
use tokio::sync::Notify;
use web::problem;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);
/// The pause when there is nothing to send, and after a first failure. Each further one doubles it.
const PAUSE: Duration = Duration::from_millis(200);
const PAUSE_MAX: Duration = Duration::from_secs(300);
/// The longest that a receiver can ask to be left alone.
const RETRY_AFTER_MAX: Duration = Duration::from_secs(3_600);
/// The cursor is saved this often while events are sent, so a crash repeats few of them.
const SAVING_GAP: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(60);
/// The base64 of 24 bytes, which is the least that the standard allows.
const SECRET_LENGTH_MIN: usize = 32;
/// Ends the id of the event of a transfer's sender or a deposit's lender.
const AS_PAYER: &str = "-1";
/// Begins the id of a `gap` event.
const GAP: &str = "gap-";

/// One receiver.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Its place in the history is kept under this name, so a new name starts from the beginning.
    pub name: String,
    /// Where events are posted.
    pub url: String,
    /// Holds `whsec_` and then 24 or more random bytes in base64. While a secret is being changed, it
    /// has each on a line of its own.
    pub secret_file: PathBuf,
    /// Whose events it is told of. Leave it out for everyone's.
    pub accounts: Option<Vec<AccountAddress>>,
}

struct Hook {
    name: String,
    /// Its name among the index's readers.
    reader: String,
    url: reqwest::Url,
    signers: Vec<Webhook>,
    accounts: Option<HashSet<AccountId>>,
    http: reqwest::Client,
    index: Index,
    monitor: Monitor,
    failure: Mutex<Option<String>>,
    replayed: Notify,
    /// How many replays there have been. A delivery that began before one must not move the cursor,
    /// though the replay may have put that just where the delivery found it.
    replays: tokio::sync::Mutex<u64>,
}

/// A receiver's answer that took no event.
#[derive(Debug, thiserror::Error)]
#[error("event {id} was answered with {status}")]
struct Declined {
    id: String,
    status: StatusCode,
    retry_after: Duration,
}

type Hooks = Arc<HashMap<String, Hook>>;

/// The route for replays, and a future that delivers for ever.
pub(crate) fn start(
    configs: &[Config],
    network: &Network,
    index: &Index,
    monitor: &Monitor,
) -> anyhow::Result<(Router, impl Future<Output: Send> + Send + use<>)> {
    let mut hooks = HashMap::new();
    for config @ Config { name, .. } in configs {
        let hook = Hook::new(config, network, index.clone(), monitor.clone());
        let hook = hook.with_context(|| format!("can't use the webhook `{name}`"))?;
        ensure!(hooks.insert(name.clone(), hook).is_none(), "two webhooks are named `{name}`");
    }
    let (hooks, watchdog) = (Arc::new(hooks), monitor.watchdog(Alarm::WebhookFailing, PATIENCE));
    let routes = Router::new().route("/v1/webhooks/{name}/replay", post(replay));
    Ok((routes.with_state(hooks.clone()), async move {
        let check = || {
            let failure = hooks.values().find_map(|hook| hook.failure.lock().clone());
            std::future::ready(failure.map_or(Ok(()), Err))
        };
        tokio::join!(
            join_all(hooks.values().map(Hook::keep_delivering)),
            watchdog.keep_checking(check)
        );
    }))
}

impl Config {
    /// Its URL, its secrets and its accounts, each checked.
    pub(crate) fn read(
        &self,
        network: &Network,
    ) -> anyhow::Result<(reqwest::Url, Vec<Webhook>, Option<HashSet<AccountId>>)> {
        let secrets = node_runtime::read_text(&self.secret_file).context("its `secret_file`")?;
        let secrets =
            Vec::from_iter(secrets.split_whitespace().map(|it| it.trim_start_matches("whsec_")));
        ensure!(
            secrets.iter().map(|it| it.len()).min() >= Some(SECRET_LENGTH_MIN),
            "its secret must be at least 24 bytes, in base64"
        );
        let signers = secrets.into_iter().map(Webhook::new).collect::<Result<_, _>>()?;
        let accounts =
            self.accounts.as_ref().map(|all| all.iter().map(|it| it.on(network)).collect());
        Ok((self.url.parse().context("its `url`")?, signers, accounts.transpose()?))
    }
}

impl Hook {
    fn new(
        config: &Config,
        network: &Network,
        index: Index,
        monitor: Monitor,
    ) -> anyhow::Result<Self> {
        let (url, signers, accounts) = config.read(network)?;
        Ok(Self {
            name: config.name.clone(),
            reader: format!("webhook {}", config.name),
            url,
            signers,
            accounts,
            http: tls::client().timeout(ANSWER_TIMEOUT).build()?,
            index,
            monitor,
            failure: Mutex::default(),
            replayed: Notify::new(),
            replays: tokio::sync::Mutex::default(),
        })
    }

    async fn keep_delivering(&self) {
        let mut backoff = PAUSE;
        loop {
            let pause = match self.deliver_some().await {
                Ok(has_more) => {
                    *self.failure.lock() = None;
                    if has_more { Duration::ZERO } else { PAUSE }
                }
                Err(error) => {
                    let failure = format!("webhook `{}`: {error:#}", self.name);
                    let is_first = self.failure.lock().replace(failure.clone()).is_none();
                    backoff = if is_first { PAUSE } else { PAUSE_MAX.min(2 * backoff) };
                    tracing::warn!(
                        failure,
                        ?backoff,
                        "an event was not taken, and will be sent again"
                    );
                    // Chance keeps the webhooks of several indexers from all coming back together.
                    let asked = error.downcast_ref::<Declined>().map(|it| it.retry_after);
                    backoff.mul_f64(1.0 - fastrand::f64() / 4.0).max(asked.unwrap_or_default())
                }
            };
            _ = tokio::time::timeout(pause, self.replayed.notified()).await;
        }
    }

    /// Returns whether more is waiting.
    async fn deliver_some(&self) -> anyhow::Result<bool> {
        let replays = *self.replays.lock().await;
        let (place, entries) = match self.index.next_for(&self.reader).await? {
            (place, Next::Entries(entries)) => (place, entries),
            (place, Next::Gap(gap)) => return self.report(replays, place, gap).await,
        };
        let (mut reached, mut outcome) = (place, Ok(entries.len() == Next::ENTRIES_MAX));
        let start = Instant::now();
        for entry in &entries {
            if let Err(error) = self.post_events_of(entry).await {
                outcome = Err(error);
                break;
            }
            reached = entry.position;
            if start.elapsed() > SAVING_GAP {
                outcome = Ok(true);
                break;
            }
        }
        if reached != place {
            self.unless_replayed(replays, self.index.advance(&self.reader, place, reached)).await?;
        }
        outcome
    }

    async fn unless_replayed(
        &self,
        replays: u64,
        moving: impl Future<Output = Result<(), indexer::Error>>,
    ) -> Result<(), indexer::Error> {
        let count = self.replays.lock().await;
        if *count == replays { moving.await } else { Ok(()) }
    }

    /// Handles a gap in the history, and returns whether it moved past it. Events wait while the
    /// gap is being filled. If it can't be, the receiver is told.
    async fn report(&self, replays: u64, place: Position, gap: Gap) -> anyhow::Result<bool> {
        // The alarm alone may be left from an outage, and the gap that followed it not yet tried.
        let is_lasting =
            self.index.is_lasting(gap) && self.monitor.is_raised(Alarm::IndexIncomplete);
        if is_lasting {
            let now = date_of(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64);
            let suffix = Cursor::suffix(self.index.cursor_at(place).generation);
            let id = format!("{GAP}{}-{}{suffix}", gap.first_height, gap.last_height);
            self.post(&id, json!({ "type": "gap", "timestamp": now, "data": gap })).await?;
            self.unless_replayed(replays, self.index.step_over(&self.reader, place, gap)).await?;
        }
        Ok(is_lasting)
    }

    /// Posts the events that the entry gives this webhook's accounts.
    ///
    /// An event's id doesn't depend on which accounts are listed. So once an account is added and its
    /// events are replayed, a receiver takes just those as new.
    async fn post_events_of(&self, entry: &Entry) -> anyhow::Result<()> {
        let mut events = entry.events();
        if let Some(accounts) = &self.accounts {
            events.retain(|event| accounts.contains(&event.account.id()));
        }
        let cursor = self.index.cursor_at(entry.position);
        for event in &events {
            let id = format!("{cursor}{}", if event.is_payers { AS_PAYER } else { "" });
            self.post(&id, body_of(event, entry, cursor)).await?;
        }
        // Only a whole entry is progress, since each retry begins with its first event.
        if !events.is_empty() {
            *self.failure.lock() = None;
        }
        Ok(())
    }

    async fn post(&self, id: &str, event: Value) -> anyhow::Result<()> {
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
            let asked = asked.and_then(|it| wait_in(it.to_str().ok()?));
            let retry_after = asked.unwrap_or_default().min(RETRY_AFTER_MAX);
            return Err(Declined { id: id.to_owned(), status, retry_after }.into());
        }
        Ok(())
    }
}

/// A `Retry-After` is a number of seconds, or a date.
fn wait_in(retry_after: &str) -> Option<Duration> {
    let until =
        || httpdate::parse_http_date(retry_after).ok()?.duration_since(SystemTime::now()).ok();
    retry_after.parse().ok().map(Duration::from_secs).or_else(until)
}

fn body_of(event: &AccountEvent, entry: &Entry, cursor: Cursor) -> Value {
    json!({
        "type": event.name,
        "timestamp": date_of(entry.time_ms),
        "account": event.account,
        "change": event.change,
        "data": Item::of(cursor, std::slice::from_ref(entry)),
    })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Replay {
    /// An event's id, or `0-0` for the beginning.
    after: String,
    /// Whether to give up the events up to there that the receiver has not taken.
    #[serde(default)]
    skip: bool,
}

impl Replay {
    fn place(&self, index: &Index) -> Option<Position> {
        if self.after == "0-0" {
            return Some(Position::default());
        }
        // A gap's event comes before whatever is later found in the gap.
        if let Some(gap) = self.after.strip_prefix(GAP) {
            let first_height: u64 = gap.split_once('-')?.0.parse().ok()?;
            return Some(*Position::of_blocks(0..=first_height.checked_sub(1)?).end());
        }
        let read = |id| index.position_in(id).ok();
        read(&self.after).or_else(|| read(self.after.strip_suffix(AS_PAYER)?))
    }
}

/// The route that moves a webhook's cursor. The caller signs its call just as events are signed. No
/// event's body can pass for a [`Replay`].
async fn replay(
    State(hooks): State<Hooks>,
    Path(name): Path<String>,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    // The library subtracts the timestamp from its clock first, which overflows far below zero.
    let sent_s =
        headers.get(HEADER_WEBHOOK_TIMESTAMP).and_then(|it| it.to_str().ok()?.parse::<u32>().ok());
    let is_by = |signer: &Webhook| signer.verify(&body, &headers).is_ok();
    let is_signed = |hook: &&Hook| sent_s.is_some() && hook.signers.iter().any(is_by);
    let Some(hook) = hooks.get(&name).filter(is_signed) else {
        return problem(
            StatusCode::UNAUTHORIZED,
            "rejected",
            "no webhook of that name has that secret",
        );
    };
    let asked = serde_json::from_slice::<Replay>(&body).ok();
    let Some((place, skip)) = asked.and_then(|it| Some((it.place(&hook.index)?, it.skip))) else {
        return problem(StatusCode::BAD_REQUEST, "malformed", r#"send {"after": an event's id}"#);
    };
    let mut replays = hook.replays.lock().await;
    *replays += 1;
    let moved = match skip {
        true => hook.index.move_reader(&hook.reader, place).await,
        false => hook.index.replay(&hook.reader, place).await,
    };
    match moved {
        Ok(()) => {
            hook.replayed.notify_one();
            StatusCode::NO_CONTENT.into_response()
        }
        Err(error) => problem(StatusCode::INTERNAL_SERVER_ERROR, "internal", error.to_string()),
    }
}
