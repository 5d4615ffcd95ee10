//! Signing and sending payouts until Quay has proven what came of each.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use bitcoin::Amount;
use parking_lot::Mutex;
use quay_client::Error;
use quay_state::{
    AccountKey, Action, Fate, Rejection, Request, USUAL_LIFETIME,
    bridge::{ReclaimForm, WithdrawalId},
    key_fee,
};
use tokio::{
    sync::{OnceCell, Semaphore, watch},
    time::{Instant, sleep},
};
use wallet::Bridge;

use super::{
    journal::Journal,
    key_rows::{KeyRows, on_quay},
    order::canonical_key,
    outlook::Outlook,
    payout::PayoutState,
    record::{Attempt, News, Record},
    unkeyed,
};
use crate::history::History;

const IN_FLIGHT_MAX: usize = 2_048;
/// A rejected payout is given up only once its request has expired, so the first one lives briefly.
/// Later ones have the usual lifetime, in case Quay is slow.
const FIRST_LIFETIME: Duration = Duration::from_secs(15);
const OUTLOOK_LIFETIME: Duration = Duration::from_millis(500);
const PAUSE_MIN: Duration = Duration::from_millis(250);
const PAUSE_MAX: Duration = Duration::from_secs(4);
const ROTATED_OUT: &str = "this key has been rotated out; start again with the new one";

type Sighting = (Instant, Result<Arc<Outlook>, String>);

pub(crate) struct Sender {
    pub(super) key: AccountKey,
    bridge: Bridge,
    history: History,
    journal: Journal,
    /// The keys of the payouts that this process is working on. Each channel closes when that ends.
    sending: Mutex<HashMap<String, watch::Sender<()>>>,
    places: Semaphore,
    outlook: tokio::sync::Mutex<Option<Sighting>>,
    trouble: Mutex<Option<String>>,
    failed_keys_closed: OnceCell<()>,
}

impl Sender {
    pub fn new(key: AccountKey, bridge: Bridge, history: History, journal: Journal) -> Arc<Self> {
        let (sending, outlook, trouble, failed_keys_closed) = <_>::default();
        let places = Semaphore::new(IN_FLIGHT_MAX);
        Arc::new(Self {
            key,
            bridge,
            history,
            journal,
            sending,
            places,
            outlook,
            trouble,
            failed_keys_closed,
        })
    }

    /// Works on these payouts in the background for as long as they are pending.
    pub async fn send(self: &Arc<Self>, mut keys: Vec<String>) -> anyhow::Result<()> {
        keys.retain(|key| !self.sending.lock().contains_key(&canonical_key(key)));
        for record in self.journal.records(&keys).await? {
            if record.payout.state == PayoutState::Pending {
                self.sending.lock().entry(canonical_key(&record.payout.key)).or_insert_with(|| {
                    node_runtime::spawn(self.clone().finish(record));
                    watch::Sender::new(())
                });
            }
        }
        Ok(())
    }

    /// Closes the keys of payouts that failed before Quay kept keys. No payout is signed until that is
    /// done, since any may take the place of one of those.
    pub async fn close_failed_keys(&self) -> anyhow::Result<()> {
        let close = || unkeyed::close_failed_keys(&self.key, &self.journal, &self.bridge);
        self.failed_keys_closed.get_or_try_init(close).await.copied()
    }

    /// Finds out what came of the requests with no key that these payouts have. It sends nothing.
    pub async fn look_up_unkeyed(&self, keys: &[String]) -> anyhow::Result<()> {
        for mut record in self.journal.records(keys).await? {
            self.hear_of_unkeyed(&mut record).await?;
        }
        Ok(())
    }

    async fn hear_of_unkeyed(&self, record: &mut Record) -> anyhow::Result<()> {
        if record.payout.state != PayoutState::Pending || !record.is_unkeyed() {
            return Ok(());
        }
        let (outlook, clients) = (self.outlook().await?, (&self.bridge, &self.history));
        let news = unkeyed::news_of(record, self.key.id(), &outlook, clients).await?;
        self.hear(record, news).await
    }

    /// Takes withdrawals that have timed out back to Quay. Another copy may be quicker.
    pub(super) async fn reclaim(&self, ids: &[WithdrawalId]) -> anyhow::Result<()> {
        let signer = self.bridge.quay.signer(self.key.clone());
        let reclaim = |id: &WithdrawalId| {
            self.bridge.carry_out(self.bridge.reclaim(&signer, *id, ReclaimForm::OnQuay))
        };
        let answers = futures::future::join_all(ids.iter().map(reclaim)).await;
        answers.into_iter().try_for_each(|answer| answer.map(drop).context("can't reclaim"))
    }

    /// Returns once it works on none of these.
    pub async fn wait_for(&self, keys: &[String]) {
        for key in keys {
            let work = self.sending.lock().get(&canonical_key(key)).map(watch::Sender::subscribe);
            if let Some(mut work) = work {
                let _has_closed = work.changed().await;
            }
        }
    }

    /// How many payouts it is working on, and what last held one of them up.
    pub fn progress(&self) -> (usize, Option<String>) {
        let count = self.sending.lock().len();
        (count, self.trouble.lock().clone().filter(|_| count > 0))
    }

    async fn finish(self: Arc<Self>, mut record: Record) {
        let mut pause = PAUSE_MIN;
        loop {
            let was_given_up = record.is_given_up;
            let place = self.places.acquire().await;
            let stepped = Box::pin(self.step(&mut record)).await;
            drop(place);
            if record.payout.state != PayoutState::Pending {
                break;
            }
            let error = stepped.err().map(|error| format!("{error:#}"));
            *self.trouble.lock() = error.or(record.payout.reason.clone());
            if record.is_given_up != was_given_up {
                pause = PAUSE_MIN;
            }
            sleep(pause.min(self.time_left(&record).await.unwrap_or(pause))).await;
            pause = PAUSE_MAX.min(2 * pause);
        }
        *self.trouble.lock() = None;
        self.sending.lock().remove(&canonical_key(&record.payout.key));
    }

    /// How long until Quay can show that the payout's request has expired, if it hasn't yet.
    async fn time_left(&self, record: &Record) -> Option<Duration> {
        let expiry_ms =
            record.attempt.filter(|attempt| attempt.fails_at_expiry)?.expiry_s.time_ms();
        let left_ms = expiry_ms.checked_sub(self.outlook().await.ok()?.time_ms)?;
        Some(Duration::from_millis(left_ms) + OUTLOOK_LIFETIME)
    }

    /// Sends the payout's request once, and records the answer.
    async fn step(&self, record: &mut Record) -> anyhow::Result<()> {
        let (outlook, keys) = (self.outlook().await?, vec![record.payout.key.clone()]);
        self.hear_of_unkeyed(record).await?;
        if record.needs_a_request() {
            self.close_failed_keys().await?;
            let lifetime = record.payout.request.map_or(FIRST_LIFETIME, |_| USUAL_LIFETIME);
            let fees = || outlook.fees_of(&record.payout.order, &self.bridge);
            let attempt = Attempt {
                expiry_s: outlook.expiry_after(lifetime + self.bridge.quay.network().rest_max()),
                fee_max: if record.is_given_up { Amount::ZERO } else { fees()?.operator_max },
                fails_at_expiry: false,
                closes: record.is_given_up,
            };
            let (nonce, id) = (record.nonce, self.sign(record, attempt)?.id());
            let begun =
                self.journal.update(keys.clone(), move |it, _| it.begin(nonce, attempt, id));
            *record = begun.await?.remove(0);
        }
        let is_ready = record.payout.state == PayoutState::Pending
            && !record.is_unkeyed()
            && !record.needs_a_request();
        let Some(attempt) = record.attempt.filter(|_| is_ready) else { return Ok(()) };
        let request = self.sign(record, attempt)?;
        let is_whole = record.payout.request == Some(request.id());
        ensure!(is_whole, "the payout {} is damaged", record.payout.key);
        let news = match outlook.fate_of(&request) {
            Fate::NeverExecuted => Ok(News::NeverExecuted),
            Fate::NonceSpent | Fate::Forgotten => Ok(News::Undetermined),
            Fate::Open => self.submit(request, record, &outlook).await,
        };
        if !matches!(&news, Ok(News::Landed { outcome, .. }) if outcome.is_accepted()) {
            let rows = KeyRows::read(&self.bridge, self.key.id(), &keys).await?;
            if let Some(settled) = rows.settled(&self.journal, &self.bridge).await?.pop() {
                *record = settled;
                return Ok(());
            }
        }
        self.hear(record, news.as_ref().ok().cloned()).await?;
        match news? {
            News::Rejected(why) if attempt.closes => bail!("can't close a payout's key: {why}"),
            _ => Ok(()),
        }
    }

    /// Stores news of the record's request, and reads what others have done to it meanwhile.
    async fn hear(&self, record: &mut Record, news: Option<News>) -> anyhow::Result<()> {
        let (id, keys) = (record.payout.request, vec![record.payout.key.clone()]);
        let heard = self.journal.update(keys, move |it, nonce| {
            if let Some(news) = &news {
                it.hear(id, news.clone(), nonce);
            }
        });
        *record = heard.await?.remove(0);
        Ok(())
    }

    async fn submit(
        &self,
        request: Request,
        record: &Record,
        outlook: &Outlook,
    ) -> anyhow::Result<News> {
        let parts = self.bridge.settings().part_count(Amount::from_sat(record.payout.order.amount));
        let is_forbidden = outlook.forbids(self.key.public_key(), &request.action);
        Ok(match self.bridge.quay.submit(request).await {
            Ok(it) => News::Landed { outcome: it.value, height: it.evidence.height.0, parts },
            Err(Error::Rejected(Rejection::Unauthorized)) if !is_forbidden => bail!(ROTATED_OUT),
            Err(Error::Rejected(why)) => News::Rejected(why),
            Err(Error::Expired(_)) => News::NeverExecuted,
            Err(Error::Undetermined(_)) => News::Undetermined,
            Err(error) => return Err(error.into()),
        })
    }

    fn sign(&self, record: &Record, attempt: Attempt) -> anyhow::Result<Request> {
        let (network, order) = (self.bridge.quay.network(), &record.payout.order);
        let key = on_quay(self.key.id(), &record.payout.key);
        let (action, fee) = match attempt.closes {
            true => (Action::CloseKey { key }, network.fee + key_fee(network.fee)),
            false => (order.action(network, attempt.fee_max)?.under(key), order.quay_fee(network)?),
        };
        Ok(self.key.sign_until(network.id, (record.nonce, attempt.expiry_s), fee, action))
    }

    /// Fails if Quay proves that its key can't pay from the account.
    pub async fn check_key(&self) -> anyhow::Result<()> {
        let Ok(outlook) = self.outlook().await else { return Ok(()) };
        outlook.check_key(self.key.public_key()).ok().context(ROTATED_OUT)
    }

    /// A recent outlook. An old one is safe, since what it proves never executed stays so. A failure
    /// is shared too, or each payout in turn would wait out a timeout.
    async fn outlook(&self) -> anyhow::Result<Arc<Outlook>> {
        let mut latest = self.outlook.lock().await;
        latest.take_if(|(at, _)| at.elapsed() > OUTLOOK_LIFETIME);
        let (_, outlook) = match &*latest {
            Some(recent) => recent,
            None => {
                let read = Outlook::read(&self.bridge.quay, self.key.id()).await;
                let read = read.map(Arc::new).map_err(|error| format!("{error:#}"));
                latest.insert((Instant::now(), read))
            }
        };
        outlook.clone().map_err(anyhow::Error::msg)
    }
}
