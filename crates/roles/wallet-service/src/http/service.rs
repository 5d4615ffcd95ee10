//! What the routes and the duties share.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::watch;
use wallet::{Keys, Warning};

use super::problem::{Code, Problem, at_most};
use crate::{
    account::Account,
    customers::AddressBook,
    deposits::Deposits,
    invoices::{self, Invoices, Issuers},
    owners::Owners,
    payouts::{NewNames, Sender},
    swaps::Swaps,
};

pub(super) const PAYOUTS: &str = "payouts";
pub(super) const START: &str = "start";
const WAIT_S_MAX: u64 = 30;
/// How long a call waits for a service that has just started to catch up.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(5);
pub(super) const ITEMS_MAX: u32 = 1_000;

pub(super) type Shared = axum::extract::State<Arc<Service>>;

pub(crate) struct Service {
    pub(super) account: Account,
    /// A watch-only service has none.
    pub(super) sender: Option<Arc<Sender>>,
    /// Its own wallet's. They sign Refunds, if the refund descriptor is that wallet's.
    pub(super) keys: Option<Keys>,
    pub(super) settings: Settings,
    pub(super) invoices: Invoices,
    started: OnceLock<Started>,
    /// Whether the feed has caught up since the start, and deposits have been looked for since then.
    pub(super) has_caught_up: watch::Sender<bool>,
    /// Why each duty last failed, until it works again.
    problems: Mutex<BTreeMap<&'static str, String>>,
    pub(super) deposit_warnings: Mutex<Vec<Warning>>,
}

/// What the service's owner has chosen.
pub(crate) struct Settings {
    /// The URL under which payers reach `/checkout`. It has no slash at its end.
    pub checkout_url: OnceLock<String>,
    pub shop_name: Option<String>,
    pub webhook: Option<webhook::Receiver>,
    pub low_balance: bitcoin::Amount,
    /// With `--maker`.
    pub swaps: Option<Swaps>,
}

/// What the service has once Quay has answered, and the checks of a start have passed.
pub(crate) struct Started {
    pub(super) addresses: AddressBook,
    pub(super) new_names: NewNames,
    pub(super) issuers: Issuers,
    pub(super) invoice_addresses: invoices::Addresses,
    pub(super) deposits: Deposits,
}

impl Started {
    /// Opening the `addresses` has stored the descriptors, which all the rest comes from.
    pub async fn new(account: &Account, addresses: AddressBook) -> anyhow::Result<Self> {
        let Account { address, bridge, database, .. } = account.clone();
        let owners =
            Owners::load((address, account.history.generation), &bridge, &database).await?;
        let issuers = owners.issuers.clone();
        let invoice_addresses = invoices::Addresses { bridge, database, issuers: issuers.clone() };
        let deposits = Deposits::new(address.id(), owners, invoice_addresses.clone());
        Ok(Self {
            addresses,
            new_names: account.new_names().await?,
            issuers,
            invoice_addresses,
            deposits,
        })
    }
}

impl Service {
    /// A watch-only service has no `keys`.
    pub fn new(account: Account, keys: Option<Keys>, settings: Settings) -> Arc<Self> {
        let (started, has_caught_up, problems, deposit_warnings) = <_>::default();
        let sender = keys.as_ref().map(|keys| account.sender(keys));
        let invoices = Invoices::start(account.database.clone());
        Arc::new(Self {
            account,
            sender,
            keys,
            settings,
            invoices,
            started,
            has_caught_up,
            problems,
            deposit_warnings,
        })
    }

    /// Says where payers reach the checkout, once the service listens.
    pub fn set_checkout_url(&self, url: &str) {
        self.settings.checkout_url.get_or_init(|| url.trim_end_matches('/').to_owned());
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

    /// The same, once the service has caught up. Until then an old database would call a paid invoice new.
    pub(super) async fn caught_up(&self) -> Result<&Started, Problem> {
        let (started, mut has) = (self.started()?, self.has_caught_up.subscribe());
        let behind = || format!("the service is catching up; {}", self.problems().join("; "));
        match tokio::time::timeout(CATCH_UP_PATIENCE, has.wait_for(|has| *has)).await {
            Ok(_) => Ok(started),
            Err(_) => Err(Problem::new(Code::Unavailable, behind().trim_end_matches("; "))),
        }
    }

    /// Why a deposit that is made now would probably wait.
    pub(super) fn warnings(&self) -> Vec<String> {
        self.deposit_warnings.lock().iter().map(ToString::to_string).collect()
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
