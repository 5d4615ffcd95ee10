//! The work that goes on between calls. A duty's failure is one of the service's problems.

use std::{convert::Infallible, pin::pin, time::Duration};

use anyhow::{anyhow, bail};
use tokio::time::{Instant, sleep, timeout};

use super::service::{PAYOUTS, Service};
use crate::{
    account::Account,
    customers::{AddressBook, Strays},
    payouts::{Overdue, track},
};

const DUTY_PAUSE: Duration = Duration::from_millis(500);
/// A duty that takes longer than this counts as a problem until it ends.
const DUTY_PATIENCE: Duration = Duration::from_secs(60);
const RENEWAL_EVERY: Duration = Duration::from_secs(3_600);
/// How often a standby learns of the customers that the primary has signed up.
const CUSTOMERS_EVERY: Duration = Duration::from_secs(10);
/// A search for stray deposits derives every customer's address. So after each, the service rests for
/// this many times as long as the search took.
const SEARCH_REST_TIMES: u32 = 20;

impl Service {
    /// Does its duties. It must have started.
    pub async fn work(&self) -> Infallible {
        let addresses = &self.started().expect("it has started").addresses;
        let Account { journal, feed, .. } = &self.account;
        let follow = self.keep_doing("feed", async || feed.catch_up().await);
        let send = self.keep_doing(PAYOUTS, async || {
            let Some(sender) = &self.sender else { return Ok(()) };
            sender.send(journal.pending_keys().await?).await?;
            sender.close_failed_keys().await
        });
        let (watch, track) = (self.watch_the_bridge(), self.track_withdrawals());
        tokio::join!(follow, send, watch, track, self.renew(addresses), self.find_strays(addresses))
            .0
    }

    async fn watch_the_bridge(&self) -> Infallible {
        self.keep_doing("bridge", async || {
            let warnings = self.account.bridge.deposit_warnings().await?;
            self.deposit_warnings.lock().clone_from(&warnings);
            match warnings.into_iter().find(|warning| warning.is_standstill()) {
                Some(standstill) => bail!("{standstill}"),
                None => Ok(()),
            }
        })
        .await
    }

    async fn track_withdrawals(&self) -> Infallible {
        let Account { bridge, history, journal, feed, .. } = &self.account;
        let (mut tracked_at, mut overdue) = (None, Overdue::default());
        self.keep_doing("withdrawals", async || {
            // A withdrawal ends with a Keelchain block, or else with a credit.
            let now = Some((bridge.seen_by_quay().await?.buried, feed.count_reclaims().await?));
            if tracked_at != now {
                let mut found = Overdue::default();
                track(journal, history, Some((bridge, &mut found))).await?;
                (tracked_at, overdue) = (now, found);
            }
            overdue.check()
        })
        .await
    }

    async fn renew(&self, addresses: &AddressBook) -> Infallible {
        let (bridge, mut renewed, mut learnt_at) = (&self.account.bridge, None, Instant::now());
        self.keep_doing("addresses", async || {
            let newest = bridge.current_roster().await?;
            let is_due =
                |(roster, at): (_, Instant)| roster != newest || at.elapsed() > RENEWAL_EVERY;
            if renewed.is_none_or(is_due) {
                let roster = bridge.roster_to_pay().await?;
                if renewed.is_none_or(|(last, at)| last != roster || at.elapsed() > RENEWAL_EVERY) {
                    addresses.renew(roster).await?;
                    renewed = Some((roster, Instant::now()));
                }
            }
            if learnt_at.elapsed() > CUSTOMERS_EVERY {
                addresses.catch_up().await?;
                learnt_at = Instant::now();
            }
            Ok(())
        })
        .await
    }

    async fn find_strays(&self, addresses: &AddressBook) -> Infallible {
        let (mut searched_at, mut rested_at) = (None, Instant::now());
        self.keep_doing("deposits", async || {
            let (now, began) = (Some(addresses.extent().await?), Instant::now());
            if searched_at != now && began >= rested_at {
                let found = addresses.strays().await?;
                *self.strays.lock() = Some(found);
                (searched_at, rested_at) =
                    (now, Instant::now() + began.elapsed() * SEARCH_REST_TIMES);
            }
            self.strays.lock().as_ref().map_or(Ok(()), Strays::check)
        })
        .await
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
                    self.note(
                        name,
                        Err(anyhow!("it has been busy for over {} s", DUTY_PATIENCE.as_secs())),
                    );
                    doing.await
                }
            };
            self.note(name, done);
            sleep(DUTY_PAUSE).await;
        }
    }
}
