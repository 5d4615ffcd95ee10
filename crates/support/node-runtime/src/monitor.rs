//! What a node says about itself: `/health` and `/metrics`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::{Arc, LazyLock};

use axum::http::{StatusCode, header};
use axum::routing::get;
use axum::{Json, Router};
use params::formats::{OtherVersion, WIRE};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::failures::{Failures, OUTAGES};
use crate::{Alarm, Gauge, Gauges, Metrics};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const STOPPING: &str = "stopping";
const WIRE_VERSION: &str = "wire_version";
/// The name of the condition that a follower's own copy of Quay is up to date.
pub const QUAY_CAUGHT_UP: &str = "quay_caught_up";

/// The name under which `/health` shows [`process_id`].
pub const PROCESS: &str = "process";

/// A random number that tells this process from any other, even one with the same key.
pub fn process_id() -> u64 {
    static ID: LazyLock<u64> =
        LazyLock::new(|| getrandom::u64().expect("the system has randomness"));
    *ID
}

/// The body of `/health`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Health {
    /// Which kind of node this is.
    pub role: String,
    /// Whether every condition is met, so that the node answers calls.
    pub ready: bool,
    /// The conditions that are not met.
    pub waiting_for: BTreeSet<String>,
    /// What needs a person's attention, by name, with the reason.
    pub alarms: BTreeMap<String, String>,
    /// Whatever else the role shows, such as `height` and `leader`.
    #[serde(flatten)]
    pub details: BTreeMap<String, serde_json::Value>,
}

impl Health {
    /// All that is wrong with the node, each as a predicate. `/health` is 200 only if there is
    /// nothing, and `ferry status` and `ferryd doctor` repeat it.
    pub fn problems(&self) -> Vec<String> {
        let alarms = self.alarms.iter().map(|(alarm, why)| format!("raises {alarm}: {why}"));
        alarms.chain(self.waiting_for.iter().map(|what| format!("waits for {what}"))).collect()
    }

    /// Whether this release can talk to the node. `/health` itself has no version, so any can ask.
    pub fn check_wire(&self) -> Result<(), OtherVersion> {
        let found = self.details.get(WIRE_VERSION).and_then(|it| it.as_u64()?.try_into().ok());
        found.map_or(Ok(()), |found| WIRE.check(found))
    }
}

/// A node's health and metrics. Clones share them.
#[derive(Clone)]
pub struct Monitor {
    health: Arc<Mutex<Health>>,
    metrics: Metrics,
    ready: Gauge,
    alarms: Gauges,
    /// The reasons for each alarm, by the check that gave them.
    reasons: Arc<Mutex<Reasons>>,
    pub(crate) failures: Arc<Mutex<Failures>>,
}

type Reasons = BTreeMap<&'static str, BTreeMap<&'static str, String>>;

impl Monitor {
    /// A monitor with no conditions, which is therefore ready.
    pub fn new(role: &str) -> Self {
        let metrics = Metrics::new();
        let monitor = Self {
            health: Arc::new(Mutex::new(Health { role: role.to_owned(), ..Health::default() })),
            ready: metrics.gauge("ready", "1 when the node has caught up and answers"),
            alarms: metrics.gauges("alarm", "1 while it is raised; /health says why", "name"),
            metrics,
            reasons: Arc::default(),
            failures: Arc::default(),
        };
        monitor.change(|_| ());
        monitor.show(WIRE_VERSION, WIRE.version);
        monitor.show(PROCESS, format!("{:016x}", process_id()));
        Alarm::ALL.iter().for_each(|alarm| monitor.alarms.set(alarm.name(), 0));
        monitor
    }

    /// The node's metrics.
    pub fn metrics(&self) -> &Metrics {
        &self.metrics
    }

    /// Adds a condition of readiness, not met at first. Add them all before serving.
    pub fn condition(&self, name: &'static str) -> Condition {
        let condition = Condition { monitor: self.clone(), name };
        condition.set(false);
        condition
    }

    /// Shows `value` under `name` in `/health`.
    pub fn show(&self, name: &'static str, value: impl Into<serde_json::Value>) {
        self.health.lock().details.insert(name.to_owned(), value.into());
    }

    /// Raises an alarm, which stays until it is cleared. Raising it again only updates the reason.
    pub fn raise(&self, alarm: Alarm, reason: impl Display) {
        self.set(alarm, "", Some(reason.to_string()));
    }

    /// Clears an alarm, if it was raised.
    pub fn clear(&self, alarm: Alarm) {
        self.set(alarm, "", None);
    }

    /// Gives or withdraws one `check`'s reason for an alarm, which is raised while any check has one.
    pub fn set(&self, alarm: Alarm, check: &'static str, reason: Option<String>) {
        let (name, mut all) = (alarm.name(), self.reasons.lock());
        let reasons = all.entry(name).or_default();
        match reason {
            Some(reason) => reasons.insert(check, reason),
            None => reasons.remove(check),
        };
        if reasons.is_empty() {
            if self.change(|health| health.alarms.remove(name)).is_some() {
                self.alarms.set(name, 0);
                tracing::info!(alarm = name, "alarm cleared");
            }
            return;
        }
        let reason = Vec::from_iter(reasons.values().map(String::as_str)).join("; ");
        if self.change(|health| health.alarms.insert(name.to_owned(), reason.clone())).is_none() {
            self.alarms.set(name, 1);
            tracing::error!(alarm = name, %reason, "alarm raised");
            drop(all);
            if OUTAGES.contains(&alarm) {
                self.forget_failures();
            }
        }
    }

    /// Whether `alarm` is raised now.
    pub fn is_raised(&self, alarm: Alarm) -> bool {
        self.health.lock().alarms.contains_key(alarm.name())
    }

    /// Whether every condition is met.
    pub fn is_ready(&self) -> bool {
        self.ready.get() == 1
    }

    /// Notes that the node has been told to stop, and is finishing its work.
    pub fn begin_stopping(&self) {
        self.show(STOPPING, true);
    }

    /// Whether the node is finishing its work before it stops.
    pub fn is_stopping(&self) -> bool {
        self.health.lock().details.contains_key(STOPPING)
    }

    /// What `/health` would say now.
    pub fn health(&self) -> Health {
        self.note_crash();
        self.health.lock().clone()
    }

    /// The routes `/health` and `/metrics`, to merge with the role's own.
    pub fn router(&self) -> Router {
        let (monitor, measured) = (self.clone(), self.clone());
        let health = async move || {
            let health = monitor.health();
            let is_well = health.problems().is_empty();
            let status = if is_well { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
            (status, Json(health))
        };
        let metrics = async move || {
            measured.note_crash();
            ([(header::CONTENT_TYPE, OPEN_METRICS)], measured.metrics.encode())
        };
        Router::new().route("/health", get(health)).route("/metrics", get(metrics))
    }

    fn note_crash(&self) {
        if let Some(origin) = tasks::first_crash() {
            self.set(Alarm::TaskCrashed, "unnamed", Some(format!("a task from {origin} panicked")));
        }
    }

    fn forget_failures(&self) {
        for (duty, _) in self.failures.lock().drain() {
            self.set(Alarm::DutyFailing, duty, None);
        }
    }

    fn change<R>(&self, change: impl FnOnce(&mut Health) -> R) -> R {
        let mut health = self.health.lock();
        let result = change(&mut health);
        health.ready = health.waiting_for.is_empty();
        self.ready.set(health.ready.into());
        result
    }
}

/// One thing that must hold for a node to be ready.
#[derive(Clone)]
pub struct Condition {
    monitor: Monitor,
    name: &'static str,
}

impl Condition {
    /// Says whether the condition holds now.
    pub fn set(&self, met: bool) {
        self.monitor.change(|Health { waiting_for, .. }| {
            if met {
                waiting_for.remove(self.name)
            } else {
                waiting_for.insert(self.name.to_owned())
            }
        });
    }

    /// Whether the condition holds now.
    pub fn is_met(&self) -> bool {
        !self.monitor.health.lock().waiting_for.contains(self.name)
    }
}
