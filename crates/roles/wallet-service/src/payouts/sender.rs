//! Signing and sending payouts until Quay has proven what came of each.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::{bail, ensure};
use bitcoin::Amount;
use parking_lot::Mutex;
use quay_client::{Error, wall_clock_ms};
use quay_state::{
    AccountKey, Action, Expiry, Fate, Rejection, Request, USUAL_LIFETIME, bridge::BridgeAction,
};
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep},
};
use wallet::Bridge;

use super::{
    journal::Journal,
    order::{Payee, canonical_key},
    outlook::Outlook,
    record::{Attempt, News, PayoutState, Record},
};
use crate::history::History;

const IN_FLIGHT_MAX: usize = 2_048;
/// A rejected payout has failed only once its request has expired, so the first one lives briefly.
/// Later ones have the usual lifetime, in case Quay is slow.
const FIRST_LIFETIME: Duration = Duration::from_secs(15);
const OUTLOOK_LIFETIME: Duration = Duration::from_millis(500);
const PAUSE_MIN: Duration = Duration::from_millis(250);
const PAUSE_MAX: Duration = Duration::from_secs(4);

type Sighting = (Instant, Result<Arc<Outlook>, String>);

pub(crate) struct Sender {
    key: AccountKey,
    bridge: Bridge,
    history: History,
    journal: Journal,
    /// The keys of the payouts that this process is working on. Each channel closes when that ends.
    sending: Mutex<HashMap<String, watch::Sender<()>>>,
    places: Semaphore,
    outlook: tokio::sync::Mutex<Option<Sighting>>,
    trouble: Mutex<Option<String>>,
}

impl Sender {
    pub fn new(key: AccountKey, bridge: Bridge, history: History, journal: Journal) -> Arc<Self> {
        let (sending, outlook, trouble) = <_>::default();
        let places = Semaphore::new(IN_FLIGHT_MAX);
        Arc::new(Self { key, bridge, history, journal, sending, places, outlook, trouble })
    }

    /// Works on these payouts in the background for as long as they are pending.
    pub async fn send(self: &Arc<Self>, mut keys: Vec<String>) -> anyhow::Result<()> {
        keys.retain(|key| !self.sending.lock().contains_key(&canonical_key(key)));
        for record in self.journal.records(&keys).await? {
            if record.payout.state == PayoutState::Pending {
                self.sending.lock().entry(canonical_key(&record.payout.key)).or_insert_with(|| {
                    tokio::spawn(self.clone().finish(record));
                    watch::Sender::new(())
                });
            }
        }
        Ok(())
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
            let place = self.places.acquire().await;
            let stepped = Box::pin(self.step(&mut record)).await;
            drop(place);
            if record.payout.state != PayoutState::Pending {
                break;
            }
            let error = stepped.err().map(|error| format!("{error:#}"));
            *self.trouble.lock() = error.or(record.payout.reason.clone());
            sleep(pause).await;
            pause = PAUSE_MAX.min(2 * pause);
        }
        *self.trouble.lock() = None;
        self.sending.lock().remove(&canonical_key(&record.payout.key));
    }

    /// Sends the payout's request once, and records the answer.
    async fn step(&self, record: &mut Record) -> anyhow::Result<()> {
        let (outlook, keys) = (self.outlook().await?, vec![record.payout.key.clone()]);
        if record.attempt.is_none() {
            let lifetime = record.payout.request.map_or(FIRST_LIFETIME, |_| USUAL_LIFETIME);
            let attempt = Attempt {
                expiry_s: Expiry::after(wall_clock_ms().max(outlook.time_ms), lifetime),
                fee_max: outlook.fees_of(&record.payout.order, &self.bridge)?.operator_max,
                fails_at_expiry: false,
            };
            let (nonce, id) = (record.nonce, self.sign(record, attempt)?.id());
            let begun =
                self.journal.update(keys.clone(), move |it, _| it.begin(nonce, attempt, id));
            *record = begun.await?.remove(0);
        }
        let is_pending = record.payout.state == PayoutState::Pending;
        let Some(attempt) = record.attempt.filter(|_| is_pending) else { return Ok(()) };
        let request = self.sign(record, attempt)?;
        let id = request.id();
        ensure!(record.payout.request == Some(id), "the payout {} is damaged", record.payout.key);
        let news = match outlook.fate_of(&request) {
            Fate::NeverExecuted => News::NeverExecuted,
            Fate::Open if record.is_cancelled => return Ok(()),
            _ => self.submit(request, record, &outlook).await?,
        };
        let heard = self.journal.update(keys, move |it, nonce| it.hear(id, news.clone(), nonce));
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
        let (id, landed) =
            (request.id(), |outcome, height| News::Landed { outcome, height, parts });
        let is_forbidden = outlook.forbids(self.key.public_key(), &request.action);
        Ok(match self.bridge.quay.submit(request).await {
            Ok(proven) => landed(proven.value, proven.evidence.height.0),
            Err(Error::Rejected(Rejection::Unauthorized)) if !is_forbidden => {
                bail!("this key has been rotated out; start again with the new one")
            }
            Err(Error::Rejected(why)) => News::Rejected(why),
            Err(Error::Expired(_)) => News::NeverExecuted,
            Err(Error::Undetermined(_)) => match self.history.block_of(id).await? {
                Some((header, outcomes)) => landed(outcomes[&id].clone(), header.height.0),
                None => News::Undetermined,
            },
            Err(error) => return Err(error.into()),
        })
    }

    fn sign(&self, record: &Record, attempt: Attempt) -> anyhow::Result<Request> {
        let (network, order) = (self.bridge.quay.network(), &record.payout.order);
        let (amount, memo) =
            (Amount::from_sat(order.amount), order.memo.clone().unwrap_or_default());
        let (fee, fee_max) = (quay_state::transfer_fee(network.fee, &memo), attempt.fee_max);
        let action = match order.payee(network)? {
            Payee::Account(to) => Action::Transfer { to, amount, memo },
            Payee::Address(to) => {
                BridgeAction::Withdraw { script: to.script_pubkey(), amount, fee_max }.into()
            }
        };
        Ok(self.key.sign_until(network.id, (record.nonce, attempt.expiry_s), fee, action))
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
