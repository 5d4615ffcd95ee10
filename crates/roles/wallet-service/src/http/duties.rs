//! The work that goes on between calls. A duty's failure is one of the service's problems.

use std::{
    convert::Infallible,
    pin::pin,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use anyhow::{anyhow, bail};
use tokio::time::{Instant, sleep, timeout};

use super::service::{PAYOUTS, START, Service, Started};
use crate::{
    account::Account,
    deposits::Place,
    events, invoices,
    payouts::{Holding, check_overdue, track},
};

const FEED: &str = "feed";
const BRIDGE: &str = "bridge";
const HELD: &str = "held";
const WITHDRAWALS: &str = "withdrawals";
const ADDRESSES: &str = "addresses";
const DEPOSITS: &str = "deposits";
const MEMPOOL: &str = "mempool";
const SCAN: &str = "scan";
const INVOICES: &str = "invoices";
const SWAPS: &str = "swaps";
const WEBHOOK: &str = "webhook";
/// What each problem can begin with.
pub(super) const SUBJECTS: [&str; 13] = [
    START,
    FEED,
    BRIDGE,
    PAYOUTS,
    HELD,
    WITHDRAWALS,
    ADDRESSES,
    DEPOSITS,
    MEMPOOL,
    SCAN,
    INVOICES,
    SWAPS,
    WEBHOOK,
];

const DUTY_PAUSE: Duration = Duration::from_millis(500);
/// While a payer is looking at a checkout, the feed and the page are this prompt.
const BRISK_PAUSE: Duration = Duration::from_millis(100);
/// A duty that takes longer than this counts as a problem until it ends.
const DUTY_PATIENCE: Duration = Duration::from_secs(60);
const RENEWAL_EVERY: Duration = Duration::from_secs(3_600);
/// How often a standby learns of the customers that the primary has signed up.
const CUSTOMERS_EVERY: Duration = Duration::from_secs(10);
/// Deposits are all looked at this often though neither ledger seems to have a new block.
const DEPOSITS_EVERY: Duration = Duration::from_secs(10);
/// A duty that grows with the business rests for this many times as long as it took, so that it takes
/// a bounded share of the machine and of the nodes.
const REST_TIMES: u32 = 4;
/// The same for the scan of all addresses, which finds only what every other search has missed.
const SCAN_REST_TIMES: u32 = 20;
/// A slow node must not keep a duty away for long, since its time would count as work.
const REST_MAX: Duration = Duration::from_secs(30);
const SCAN_REST_MAX: Duration = Duration::from_secs(600);

/// How long a duty pauses, given how long it took.
type Pace<'a> = &'a dyn Fn(Duration) -> Duration;

const STEADY: Pace = &|_| DUTY_PAUSE;
const RESTING: Pace = &|took| (took * REST_TIMES).clamp(DUTY_PAUSE, REST_MAX);

impl Service {
    /// Does its duties. It must have started.
    pub async fn work(&self) -> Infallible {
        let (started, is_fed) = (self.started().expect("it has started"), &AtomicBool::new(false));
        let Account { journal, database, .. } = &self.account;
        let send = self.keep_doing(PAYOUTS, STEADY, async || {
            let Some(sender) = &self.sender else { return Ok(()) };
            sender.send(journal.pending_keys().await?).await?;
            sender.close_failed_keys().await
        });
        let search_mempool = self.keep_doing(MEMPOOL, RESTING, async || {
            started.deposits.search_customers(started.addresses.directories(), Place::Mempool).await
        });
        let expire = self.keep_doing(INVOICES, STEADY, async || invoices::expire(database).await);
        let wake = async {
            loop {
                sleep(BRISK_PAUSE / 2).await;
                let _callers_wake_at_their_deadlines_too = self.invoices.wake().await;
            }
        };
        tokio::join!(
            self.follow_feed(is_fed),
            send,
            self.watch_the_bridge(),
            self.release_payouts(),
            self.track_withdrawals(),
            self.renew(started),
            self.follow_deposits(started, is_fed),
            search_mempool,
            self.scan_coins(started),
            expire,
            wake,
            self.deliver_events(),
        )
        .0
    }

    /// It doesn't wait for the service to have started, since a halt of Quay must not hold a claim up.
    pub async fn tend_swaps(&self) -> Infallible {
        let Some(swaps) = &self.settings.swaps else { return std::future::pending().await };
        self.keep_doing(SWAPS, RESTING, async || swaps.round().await).await
    }

    async fn follow_feed(&self, is_fed: &AtomicBool) -> Infallible {
        let (feed, mut is_first) = (&self.account.feed, true);
        let pace: Pace = &|_| match self.invoices.is_awaited() {
            true => BRISK_PAUSE,
            false => DUTY_PAUSE,
        };
        self.keep_doing(FEED, pace, async || {
            // The start may have brought a descriptor that the feed lacked.
            if is_first {
                feed.name_again(None).await?;
                is_first = false;
            }
            feed.catch_up().await.inspect(|()| is_fed.store(true, Ordering::Relaxed))
        })
        .await
    }

    async fn watch_the_bridge(&self) -> Infallible {
        self.keep_doing(BRIDGE, STEADY, async || {
            let warnings = self.account.bridge.deposit_warnings().await?;
            self.deposit_warnings.lock().clone_from(&warnings);
            match warnings.into_iter().find(|warning| warning.is_standstill()) {
                Some(standstill) => bail!("{standstill}"),
                None => Ok(()),
            }
        })
        .await
    }

    async fn release_payouts(&self) -> Infallible {
        let (Account { address, bridge, journal, .. }, mut holding) =
            (&self.account, Holding::default());
        self.keep_doing(HELD, STEADY, async || {
            holding.look(journal, (bridge, address.id()), self.sender.as_deref()).await?;
            holding.check()
        })
        .await
    }

    async fn track_withdrawals(&self) -> Infallible {
        let Account { bridge, history, journal, .. } = &self.account;
        self.keep_doing(WITHDRAWALS, RESTING, async || {
            track(journal, history, Some((bridge, self.sender.as_deref()))).await?;
            check_overdue(journal).await
        })
        .await
    }

    async fn renew(&self, Started { addresses, deposits, .. }: &Started) -> Infallible {
        let (bridge, mut renewed, mut learnt_at) = (&self.account.bridge, None, Instant::now());
        self.keep_doing(ADDRESSES, STEADY, async || {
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
            deposits.open_paid_addresses().await
        })
        .await
    }

    async fn follow_deposits(&self, started: &Started, is_fed: &AtomicBool) -> Infallible {
        let (Account { bridge, database, .. }, deposits) = (&self.account, &started.deposits);
        let mut looked = None;
        let mut follow = async || {
            invoices::time_credits(database, bridge, &started.issuers).await?;
            deposits.search_invoices(Place::Mempool).await?;
            let tips = (bridge.keelchain.tip().await?.hash, bridge.seen_by_quay().await?.tip.hash);
            let is_due = looked.is_none_or(|(then, at): (_, Instant)| {
                then != tips || at.elapsed() > DEPOSITS_EVERY
            });
            deposits.follow(is_due).await?;
            if is_due {
                deposits.search_quay().await?;
                looked = Some((tips, Instant::now()));
            }
            deposits.check().await
        };
        let pace: Pace = &|took| match *self.has_caught_up.borrow() {
            true => RESTING(took),
            false => BRISK_PAUSE,
        };
        self.keep_doing(DEPOSITS, pace, async || {
            let (was_fed, followed) = (is_fed.load(Ordering::Relaxed), follow().await);
            // Payments on Quay go on while Keelchain is down, so a failure here counts as a look.
            self.has_caught_up.send_if_modified(|has| was_fed && !std::mem::replace(has, true));
            followed
        })
        .await
    }

    async fn scan_coins(&self, Started { addresses, deposits, .. }: &Started) -> Infallible {
        let mut scanned = None;
        let pace: Pace = &|took| (took * SCAN_REST_TIMES).clamp(DUTY_PAUSE, SCAN_REST_MAX);
        self.keep_doing(SCAN, pace, async || {
            let mut extent = (self.account.bridge.keelchain.tip().await?.hash, 0);
            for directory in addresses.directories() {
                extent.1 += directory.next_number().await?;
            }
            if scanned != Some(extent) {
                deposits.search_customers(addresses.directories(), Place::Coins).await?;
                deposits.search_invoices(Place::Coins).await?;
                scanned = Some(extent);
            }
            Ok(())
        })
        .await
    }

    async fn deliver_events(&self) -> Infallible {
        let Some(receiver) = &self.settings.webhook else { return std::future::pending().await };
        let mut failures = 0;
        loop {
            let delivered = events::deliver(&self.account.database, receiver, &mut failures).await;
            failures = if delivered.is_ok() { 0 } else { failures + 1 };
            let pause = match &delivered {
                Ok(true) => Duration::ZERO,
                Ok(false) => webhook::PAUSE,
                Err(error) => webhook::pause_after(error, failures),
            };
            self.note(WEBHOOK, delivered.map(drop));
            sleep(pause).await;
        }
    }

    async fn keep_doing(
        &self,
        name: &'static str,
        pace: Pace<'_>,
        mut duty: impl AsyncFnMut() -> anyhow::Result<()>,
    ) -> Infallible {
        loop {
            let (began, mut doing) = (Instant::now(), pin!(duty()));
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
            sleep(pace(began.elapsed())).await;
        }
    }
}
