//! An open-loop load of transfers: each is sent when it is due, whatever came of earlier ones.

use std::sync::Arc;
use std::time::Duration;

use backon::{ConstantBuilder, Retryable};
use node_runtime::Shutdown;
use parking_lot::Mutex;
use quay_client::{Client, Error, wire::Code};
use quay_state::{Action, Amount, QuayHeight, Rejection, Request};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp, Zipf};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::Instant;

use super::{Answer, Reading, Record, Sent, Wallets};

/// Small enough that the poorest of millions of wallets never runs dry.
const MAX_TRANSFER_UNITS: u64 = 1_000;
/// A Quay that sheds one call this often has not recovered.
const RETRIES_MAX: usize = 60;

/// What the wallets do.
#[derive(Debug, Clone, Copy)]
pub struct Load {
    /// The mean rate of transfers, whose arrivals are Poisson.
    pub transfers_a_second: f64,
    /// How unevenly payers and payees are chosen; 0 is even.
    pub zipf: f64,
    /// The share of transfers after which the payer reads its balance.
    pub read_share: f64,
    /// The share of transfers that are sent again once they have landed.
    pub resend_share: f64,
    /// Fixes every draw.
    pub seed: u64,
}

/// A load in progress.
pub struct Traffic {
    senders: Arc<Senders>,
    stop: Shutdown,
    generator: JoinHandle<()>,
}

struct Senders {
    client: Client,
    wallets: Arc<Wallets>,
    started: Instant,
    retries: Mutex<usize>,
    shed: Mutex<usize>,
    record: Mutex<Record>,
}

/// One drawn transfer.
struct Errand {
    due: Duration,
    payer: usize,
    action: Action,
    reads: bool,
    resends: bool,
}

impl Traffic {
    /// Starts to send through `client`, until [`Traffic::finish`].
    pub fn start(client: Client, wallets: Arc<Wallets>, load: Load) -> anyhow::Result<Self> {
        let (gaps, ranks) =
            (Exp::new(load.transfers_a_second)?, Zipf::new(wallets.ids().len() as f64, load.zipf)?);
        let (mut rng, mut due, ids) =
            (StdRng::seed_from_u64(load.seed), Duration::ZERO, wallets.ids().to_vec());
        let errands = std::iter::repeat_with(move || {
            due += Duration::from_secs_f64(rng.sample(gaps));
            let [payer, payee] = [(); 2].map(|()| rng.sample(ranks) as usize - 1);
            let amount = Amount::from_sat(rng.random_range(1..=MAX_TRANSFER_UNITS));
            let (reads, resends) =
                (rng.random_bool(load.read_share), rng.random_bool(load.resend_share));
            Errand { due, payer, action: Action::transfer(ids[payee], amount), reads, resends }
        });
        let senders = Arc::new(Senders {
            client,
            wallets,
            started: Instant::now(),
            retries: Mutex::new(0),
            shed: Mutex::new(0),
            record: Mutex::default(),
        });
        let stop = Shutdown::new();
        let generator = tokio::spawn(senders.clone().generate(errands, stop.clone()));
        Ok(Self { senders, stop, generator })
    }

    /// From now on, a new call that is shed is made again when Quay says. Otherwise it
    /// fails the audit, as it should unless a halt has left a backlog that Quay is meant to shed.
    pub fn allow_shedding(&self) {
        *self.senders.retries.lock() = RETRIES_MAX;
    }

    /// How many calls have been shed and made again so far.
    pub fn shed(&self) -> usize {
        *self.senders.shed.lock()
    }

    /// How many sendings have been answered so far.
    pub fn answered(&self) -> usize {
        self.senders.record.lock().sent.len()
    }

    /// Sends a request of the caller's own, on the record.
    pub async fn send(&self, request: Request) -> Option<QuayHeight> {
        self.senders.send(request, self.senders.client.floor()).await
    }

    /// Stops the load and waits for all answers, and then for those of one last transfer. A block
    /// that holds that one comes after every fault, so the chain up to it shows what survived.
    pub async fn finish(mut self) -> anyhow::Result<Record> {
        self.stop.cancel();
        (&mut self.generator).await?;
        let Senders { client, wallets, record, .. } = &*self.senders;
        let action = Action::transfer(wallets.ids()[0], Amount::ONE_SAT);
        self.send(wallets.signer(0).sign(client.network().fee, action)).await;
        Ok(std::mem::take(&mut record.lock()))
    }
}

impl Drop for Traffic {
    fn drop(&mut self) {
        self.generator.abort();
    }
}

impl Senders {
    async fn generate(self: Arc<Self>, errands: impl Iterator<Item = Errand>, stop: Shutdown) {
        let mut running = JoinSet::new();
        for errand in errands.take_while(|_| !stop.is_cancelled()) {
            if errand.due > self.started.elapsed() {
                tokio::time::sleep_until(self.started + errand.due).await;
                while let Some(ended) = running.try_join_next() {
                    ended.expect("an errand doesn't panic");
                }
            }
            running.spawn(self.clone().run(errand));
        }
        running.join_all().await;
    }

    async fn run(self: Arc<Self>, errand: Errand) {
        let request =
            self.wallets.signer(errand.payer).sign(self.client.network().fee, errand.action);
        let (account, after) = (request.account, self.client.floor());
        let Some(own_write) = self.send(request.clone(), after).await else { return };
        if errand.reads {
            let answer = self.unless_shed(|| self.client.account(&account)).await;
            let answer = answer.map(|proven| proven.map(|account| account.balance).into());
            self.record.lock().readings.push(Reading { account, own_write, answer });
        }
        if errand.resends {
            self.send(request, after).await;
        }
    }

    async fn send(&self, request: Request, after: QuayHeight) -> Option<QuayHeight> {
        let id = request.id();
        let answer =
            self.unless_shed(|| self.client.submit(request.clone())).await.map(Answer::from);
        let height = answer.as_ref().ok().map(|answer| answer.height);
        self.record.lock().sent.push(Sent { id, after, answer });
        height
    }

    async fn unless_shed<T, F>(&self, call: impl FnMut() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let retrying = call.retry(ConstantBuilder::new().with_max_times(*self.retries.lock()));
        let retrying = retrying.adjust(|error, left| left.and(pause_after_shedding(error)));
        retrying.notify(|_, _| *self.shed.lock() += 1).await
    }
}

/// How long Quay asks its caller to stay away, if `error` is a refusal for overload.
fn pause_after_shedding(error: &Error) -> Option<Duration> {
    let seconds = match error {
        Error::Rejected(Rejection::Overloaded { retry_seconds }) => *retry_seconds,
        Error::Refused(problem) if problem.code == Code::Overloaded => 1,
        _ => return None,
    };
    Some(Duration::from_secs(seconds.into()))
}
