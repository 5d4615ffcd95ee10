//! Starts the users, and offers each arrival when it is due.

use std::{
    sync::Arc,
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use node_runtime::Shutdown;
use parking_lot::{Mutex, RwLock};
use tokio::task::JoinSet;
use tokio_util::task::TaskTracker;
use tx_graph::Coin;

use super::{
    KEYS_KEPT, Users,
    arrivals::{Arrival, Kind, Stream},
    balances::Balances,
    demand::{self, Demand},
    deposits::Payment,
    records::{self, Intent, UserView},
};
use crate::{
    bench::{clock::now_ms, stage::BenchStage},
    bridge::Wallets,
};

/// Past this many unanswered requests the next ones wait here. Their waits still count.
const ERRANDS_MAX: usize = 250_000;
/// Arrivals that are already due are started by a task of their own, this many at a time. One task that
/// started them all would fall behind a heavy load while most cores were idle.
const BURST_MAX: usize = 256;
const CROWDED_PAUSE: Duration = Duration::from_millis(5);

impl Users {
    pub fn new(stage: &BenchStage) -> anyhow::Result<Arc<Self>> {
        let BenchStage { scenario, bridge, recorder, clock } = stage.clone();
        let Wallets { accounts, balances } = &bridge.wallets;
        Ok(Arc::new(Self {
            client: wallet::Bridge::new(bridge.public.clone())?,
            quay_urls: bridge.public.quay_urls.clone(),
            http: reqwest::Client::builder().no_proxy().timeout(clock.block).build()?,
            recorder,
            clock,

            accounts: accounts.clone(),
            keys: vec![Default::default(); KEYS_KEPT],
            balances: Balances::new(balances),
            nonces: accounts.iter().map(|_| AtomicU64::new(0)).collect(),
            strangers: AtomicU64::new(0),
            unfunded: AtomicU64::new(0),
            late_ms: AtomicU64::new(0),
            lateness: records::Lateness::new(&scenario),
            scenario,
            purse: demand::purse(),
            user_view: RwLock::new(UserView::new(&bridge)),
            deposits: Mutex::default(),
            withdrawals: Mutex::default(),
            statuses: records::Recent::default(),
            confirmed: records::Recent::default(),

            payments: Mutex::default(),
            forked: parking_lot::Once::new(),
            errands: TaskTracker::new(),
            stop: Shutdown::new(),
        }))
    }

    /// Offers the load, and sees each crossing to its end, until the tasks are dropped. `coins`
    /// are the demand's, now on Keelchain.
    pub fn start(self: &Arc<Self>, demand: Demand, coins: Vec<Coin>) -> JoinSet<()> {
        let (mut tasks, mut coins) = (JoinSet::new(), coins.into_iter());
        for (stream, count) in demand.streams {
            let offer = self.clone().offer(stream, coins.by_ref().take(count).collect());
            tasks.spawn(self.errands.track_future(offer));
        }
        tasks.spawn(self.clone().follow_keelchain());
        tasks.spawn(self.clone().follow_fee_rate());
        tasks.spawn(self.clone().follow_quay());
        tasks.spawn(self.clone().follow_deposits());
        tasks.spawn(self.clone().follow_withdrawals());
        tasks
    }

    async fn offer(self: Arc<Self>, stream: Stream, coins: Vec<Coin>) {
        let (mut arrivals, stream) = (stream.clone().peekable(), Arc::new(stream));
        let mut coins = coins.into_iter();
        let mut with_payment = |arrival: Arrival| {
            let amount = stream.deposit_amount(&arrival, self.settings());
            let payment = amount.and_then(|amount| {
                let fast = arrival.is_among(stream.phase.fast);
                // One draw serves both shares, which are taken from its opposite ends.
                let is_old = !arrival.is_among(1.0 - stream.phase.old_addresses);
                Some(Payment { funding: coins.next()?, amount, fast, is_old })
            });
            (arrival, payment)
        };
        while let Some(first) = arrivals.next() {
            let due_ms = self.clock.ms_at(first.block);
            self.clock.wait_until(first.block).await;
            while self.errands.len() > ERRANDS_MAX {
                tokio::time::sleep(CROWDED_PAUSE).await;
            }
            let now = self.clock.now();
            let also_due = std::iter::from_fn(|| arrivals.next_if(|next| next.block <= now));
            let burst = [first].into_iter().chain(also_due).take(BURST_MAX);
            let burst = Vec::from_iter(burst.map(&mut with_payment));
            // They count as unanswered from now, or this loop could run far ahead of their tasks.
            let tokens = Vec::from_iter(burst.iter().map(|_| self.errands.token()));
            let (users, stream) = (self.clone(), stream.clone());
            self.errands.spawn(async move {
                users.late_ms.fetch_max(now_ms().saturating_sub(due_ms), Ordering::Relaxed);
                for ((arrival, payment), _token) in burst.into_iter().zip(tokens) {
                    users.errands.spawn(users.clone().act(stream.clone(), arrival, payment));
                }
            });
            tokio::task::consume_budget().await;
        }
    }

    async fn act(self: Arc<Self>, stream: Arc<Stream>, arrival: Arrival, payment: Option<Payment>) {
        let (phase, hostile) = (&stream.phase, stream.kind == Kind::Hostile);
        let intent = Intent { due_ms: self.clock.ms_at(arrival.block), hostile };
        let random = &mut arrival.random.clone();
        match (stream.kind, payment) {
            (Kind::Hostile, _) => self.make_trouble(intent, phase.zipf, payment, random).await,
            (_, Some(payment)) => {
                let rank = self.draw_wallet(phase.zipf, random);
                self.deposit(intent, rank, payment, None).await;
            }
            (Kind::Withdrawal, _) => self.withdraw(intent, phase, random).await,
            (Kind::Transfer, _) => self.transfer(intent, phase.zipf, random).await,
            (Kind::Read, _) => self.look(intent, phase.zipf, random).await,
            (Kind::Deposit, None) => unreachable!("the demand has a coin for every deposit"),
        }
    }
}
