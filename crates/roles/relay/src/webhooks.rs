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
use axum::http::{HeaderMap, StatusCode};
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
use tokio::sync::Notify;
use web::problem;
use webhook::{PAUSE, Receiver};

/// The cursor is saved this often while events are sent, so a crash repeats few of them.
const SAVING_GAP: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(60);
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
    receiver: Receiver,
    accounts: Option<HashSet<AccountId>>,
    index: Index,
    monitor: Monitor,
    failure: Mutex<Option<String>>,
    replayed: Notify,
    /// How many replays there have been. A delivery that began before one must not move the cursor,
    /// though the replay may have put that just where the delivery found it.
    replays: tokio::sync::Mutex<u64>,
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
    ) -> anyhow::Result<(Receiver, Option<HashSet<AccountId>>)> {
        let receiver = Receiver::new(&self.url, &self.secret_file)?;
        let accounts =
            self.accounts.as_ref().map(|all| all.iter().map(|it| it.on(network)).collect());
        Ok((receiver, accounts.transpose()?))
    }
}

impl Hook {
    fn new(
        config: &Config,
        network: &Network,
        index: Index,
        monitor: Monitor,
    ) -> anyhow::Result<Self> {
        let (receiver, accounts) = config.read(network)?;
        Ok(Self {
            name: config.name.clone(),
            reader: format!("webhook {}", config.name),
            receiver,
            accounts,
            index,
            monitor,
            failure: Mutex::default(),
            replayed: Notify::new(),
            replays: tokio::sync::Mutex::default(),
        })
    }

    async fn keep_delivering(&self) {
        let mut failures = 0;
        loop {
            let pause = match self.deliver_some().await {
                Ok(has_more) => {
                    *self.failure.lock() = None;
                    if has_more { Duration::ZERO } else { PAUSE }
                }
                Err(error) => {
                    let failure = format!("webhook `{}`: {error:#}", self.name);
                    let is_first = self.failure.lock().replace(failure.clone()).is_none();
                    failures = if is_first { 1 } else { failures + 1 };
                    let backoff = webhook::pause_after(&error, failures);
                    tracing::warn!(
                        failure,
                        ?backoff,
                        "an event was not taken, and will be sent again"
                    );
                    backoff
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
            self.receiver
                .post(&id, json!({ "type": "gap", "timestamp": now, "data": gap }))
                .await?;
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
            self.receiver.post(&id, body_of(event, entry, cursor)).await?;
        }
        // Only a whole entry is progress, since each retry begins with its first event.
        if !events.is_empty() {
            *self.failure.lock() = None;
        }
        Ok(())
    }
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
    let is_signed = |hook: &&Hook| hook.receiver.has_signed(&body, &headers);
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
