//! The nodes that a wallet may ask for finished crossings.

use std::time::Duration;

use parking_lot::Mutex;
use quay_client::{Client, Options};
use quay_state::QuayHeight;
use tokio::time::Instant;

use crate::Public;

const PATIENCE: Duration = Duration::from_secs(5);
/// Some of the many operators are always away.
const OPERATORS_PATIENCE: Duration = Duration::from_secs(2);
/// How long silent indexers are left alone, so that one command waits for them only once.
const REST: Duration = Duration::from_secs(60);

pub(crate) struct Indexers {
    client: Option<Client>,
    failed_at: Mutex<Option<Instant>>,
}

impl Indexers {
    /// The network file's indexers, and then its operators.
    pub(crate) fn of(public: &Public) -> [Self; 2] {
        let groups =
            [(&public.index_urls[..], PATIENCE), (public.operator_urls(), OPERATORS_PATIENCE)];
        groups.map(|(urls, timeout)| {
            let options = Options { timeout, ..Options::default() };
            let client = Client::with_options(public.network.clone(), urls, options).ok();
            Self { client, failed_at: Mutex::default() }
        })
    }

    /// Their client, unless they are being left alone. It checks answers against the handovers that
    /// `quay` knows, or a retired committee's keys could forge them.
    pub(crate) fn client(&self, quay: &Client) -> Option<&Client> {
        let is_resting = self.failed_at.lock().is_some_and(|at| at.elapsed() < REST);
        let client = self.client.as_ref().filter(|_| !is_resting)?;
        client.resume(quay.succession().since(0), QuayHeight::GENESIS).ok()?;
        Some(client)
    }

    /// Notes whether they have answered.
    pub(crate) fn note<T>(&self, found: Option<T>) -> Option<T> {
        *self.failed_at.lock() = found.is_none().then(Instant::now);
        found
    }
}
