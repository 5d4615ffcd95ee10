//! What the routes share, and the work that goes on between calls.

use std::{collections::BTreeMap, convert::Infallible, pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::problem::{Problem, at_most};
use crate::{
    account::Account,
    addresses::AddressBook,
    payouts::{Sender, track},
};

const DUTY_PAUSE: Duration = Duration::from_millis(500);
/// A duty that takes longer than this counts as a problem until it ends.
const DUTY_PATIENCE: Duration = Duration::from_secs(60);
const RENEWAL_EVERY: Duration = Duration::from_secs(3_600);
const PAYOUTS: &str = "payouts";
const WAIT_S_MAX: u64 = 30;
pub(super) const ITEMS_MAX: u32 = 1_000;

pub(super) type Shared = axum::extract::State<Arc<Service>>;

pub(crate) struct Service {
    pub(super) account: Account,
    pub(super) addresses: AddressBook,
    /// A watch-only service has none.
    pub(super) sender: Option<Arc<Sender>>,
    /// Why each duty last failed, until it works again.
    problems: Mutex<BTreeMap<&'static str, String>>,
}

impl Service {
    pub fn new(account: Account, addresses: AddressBook, sender: Option<Arc<Sender>>) -> Arc<Self> {
        Arc::new(Self { account, addresses, sender, problems: Mutex::default() })
    }

    pub(super) fn problems(&self) -> Vec<String> {
        let duties = self.problems.lock().clone();
        let held_up = self.sender.as_ref().and_then(|it| it.progress().1).map(|it| (PAYOUTS, it));
        duties.into_iter().chain(held_up).map(|(duty, why)| format!("{duty}: {why}")).collect()
    }

    /// Does its duties.
    pub async fn work(&self) -> Infallible {
        let Account { bridge, history, journal, feed, .. } = &self.account;
        let (mut tracked_at, mut renewed) = (None, None);
        let follow = self.keep_doing("feed", async || feed.catch_up().await);
        let send = self.keep_doing(PAYOUTS, async || match &self.sender {
            Some(sender) => sender.send(journal.pending_keys().await?).await,
            None => Ok(()),
        });
        let track = self.keep_doing("withdrawals", async || {
            // A withdrawal ends with a Keelchain block, or else with a credit.
            let now = Some((bridge.seen_by_quay().await?.buried, feed.count_reclaims().await?));
            if tracked_at != now {
                track(journal, history).await?;
                tracked_at = now;
            }
            Ok(())
        });
        let renew = self.keep_doing("addresses", async || {
            let newest = bridge.current_roster().await?;
            let is_due =
                |(roster, at): (_, Instant)| roster != newest || at.elapsed() > RENEWAL_EVERY;
            if renewed.is_none_or(is_due) {
                let roster = bridge.roster_to_pay().await?;
                if renewed.is_none_or(|(last, at)| last != roster || at.elapsed() > RENEWAL_EVERY) {
                    self.addresses.renew(roster).await?;
                    renewed = Some((roster, Instant::now()));
                }
            }
            Ok(())
        });
        tokio::join!(follow, send, track, renew).0
    }

    async fn keep_doing(
        &self,
        name: &'static str,
        mut duty: impl AsyncFnMut() -> anyhow::Result<()>,
    ) -> Infallible {
        loop {
            let mut doing = pin!(duty());
            let done = match timeout(DUTY_PATIENCE, &mut doing).await {
                Ok(done) => done,
                Err(_) => {
                    let why = format!("it has been busy for over {} s", DUTY_PATIENCE.as_secs());
                    tracing::warn!(duty = name, "{why}");
                    self.problems.lock().entry(name).or_insert(why);
                    doing.await
                }
            };
            match done.map_err(|error| format!("{error:#}")) {
                Ok(()) if self.problems.lock().remove(name).is_some() => {
                    tracing::info!(duty = name, "it works again");
                }
                Err(why) if self.problems.lock().insert(name, why.clone()).is_none() => {
                    tracing::warn!(duty = name, "{why}");
                }
                _ => {}
            }
            sleep(DUTY_PAUSE).await;
        }
    }
}

pub(super) fn patience(wait_s: Option<u64>) -> Result<Duration, Problem> {
    at_most("wait_s", wait_s.unwrap_or(0), WAIT_S_MAX).map(Duration::from_secs)
}

pub(super) fn page_size(limit: Option<u32>) -> Result<u32, Problem> {
    at_most("limit", limit.unwrap_or(ITEMS_MAX), ITEMS_MAX)
}
