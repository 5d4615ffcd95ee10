//! What the routes and the duties share.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use wallet::Warning;

use super::problem::{Code, Problem, at_most};
use crate::{
    account::Account,
    customers::{AddressBook, Strays},
    payouts::{NewNames, Sender},
};

pub(super) const PAYOUTS: &str = "payouts";
const START: &str = "start";
const WAIT_S_MAX: u64 = 30;
pub(super) const ITEMS_MAX: u32 = 1_000;

pub(super) type Shared = axum::extract::State<Arc<Service>>;

pub(crate) struct Service {
    pub(super) account: Account,
    /// A watch-only service has none.
    pub(super) sender: Option<Arc<Sender>>,
    started: OnceLock<Started>,
    /// Why each duty last failed, until it works again.
    problems: Mutex<BTreeMap<&'static str, String>>,
    pub(super) deposit_warnings: Mutex<Vec<Warning>>,
    /// As of the last search of Keelchain.
    pub(super) strays: Mutex<Option<Strays>>,
}

/// What the service has once Quay has answered, and the checks of a start have passed.
pub(crate) struct Started {
    pub addresses: AddressBook,
    pub new_names: NewNames,
}

impl Service {
    pub fn new(account: Account, sender: Option<Arc<Sender>>) -> Arc<Self> {
        let (started, problems, deposit_warnings, strays) = <_>::default();
        Arc::new(Self { account, sender, started, problems, deposit_warnings, strays })
    }

    /// Takes in a try at starting. Until one succeeds, calls that need Quay get 503.
    pub fn note_start(&self, tried: anyhow::Result<Started>) {
        self.note(START, tried.map(|started| _ = self.started.set(started)));
    }

    pub fn has_started(&self) -> bool {
        self.started.get().is_some()
    }

    pub(super) fn started(&self) -> Result<&Started, Problem> {
        let waiting = || Problem::new(Code::Unavailable, self.problems().join("; "));
        self.started.get().ok_or_else(waiting)
    }

    pub(super) fn problems(&self) -> Vec<String> {
        let duties = self.problems.lock().clone();
        let held_up = self.sender.as_ref().and_then(|it| it.progress().1).map(|it| (PAYOUTS, it));
        duties.into_iter().chain(held_up).map(|(duty, why)| format!("{duty}: {why}")).collect()
    }

    /// Keeps a duty's failure as a problem, and logs when one begins and ends.
    pub(super) fn note(&self, duty: &'static str, done: anyhow::Result<()>) {
        match done.map_err(|error| format!("{error:#}")) {
            Ok(()) if self.problems.lock().remove(duty).is_some() => {
                tracing::info!(duty, "it works again");
            }
            Err(why) if self.problems.lock().insert(duty, why.clone()).is_none() => {
                tracing::warn!(duty, "{why}");
            }
            _ => {}
        }
    }
}

pub(super) fn patience(wait_s: Option<u64>) -> Result<Duration, Problem> {
    at_most("wait_s", wait_s.unwrap_or(0), WAIT_S_MAX).map(Duration::from_secs)
}

pub(super) fn page_size(limit: Option<u32>) -> Result<u32, Problem> {
    at_most("limit", limit.unwrap_or(ITEMS_MAX), ITEMS_MAX)
}
