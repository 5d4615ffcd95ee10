//! A crowd of wallets that each listen for their news on a connection of their own, and the check
//! that they missed none.

mod listener;
mod news;
mod relays;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use quay_state::{AccountId, Key, RequestId, keys};
use rayon::prelude::*;
use rustix::process::{Resource, getrlimit};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use self::listener::{Listener, Surroundings};
use self::news::Certificates;
use super::faults::FaultPlan;
use super::load::deposit_scripts;
use crate::bridge::Bridge;
use crate::scenario::Scenario;

/// How long the crowd may take to connect, and to hear the last news once the users have stopped.
const PATIENCE: Duration = Duration::from_secs(90);
const LOOK_GAP: Duration = Duration::from_millis(250);
/// The open files that the rest of the harness needs.
const OTHER_FILES: u64 = 1_000;

pub(super) struct Crowd {
    listeners: Vec<Arc<Listener>>,
    client: quay_client::Client,
    _tasks: JoinSet<()>,
}

/// What the whole crowd heard.
#[derive(Debug, Default)]
pub(super) struct Hearing {
    waits_ms: Vec<u64>,
    join_ms: u64,
    catch_up_ms: u64,
    reopenings: u64,
    missed: u64,
    wrong: u64,
    events: u64,
    bytes: u64,
}

impl Crowd {
    /// Starts the relays, lets all the wallets loose at once, and waits until each has caught up.
    pub async fn gather(
        scenario: &Scenario,
        bridge: &Bridge,
        plan: &FaultPlan,
    ) -> anyhow::Result<Self> {
        let (size, network) = (scenario.crowd.wallets, &bridge.public.network);
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let room = files.saturating_sub(OTHER_FILES);
        ensure!(size as u64 <= room, "the limit on open files leaves room for a crowd of {room}");
        let client = quay_client::Client::new(network.clone(), &bridge.public.quay_urls)?;
        let around = Arc::new(Surroundings {
            relays: relays::start(scenario, bridge, plan).await?,
            certificates: Certificates { client: client.clone(), checked: <_>::default() },
            http: reqwest::Client::builder().no_proxy().timeout(PATIENCE).build()?,
        });
        let (accounts, scripts_of) = (&bridge.wallets.accounts, deposit_scripts(bridge));
        let listener = |number: usize| {
            let rank = number * accounts.len() / size;
            let scripts = scripts_of(rank).map(|it| it.to_hex_string()).join(",");
            let account = network.address_of(accounts[rank]);
            Arc::new(Listener { number: number as u32, account, scripts, heard: <_>::default() })
        };
        let listeners: Vec<_> = (0..size).into_par_iter().map(listener).collect();
        let _tasks = listeners.iter().map(|it| it.clone().listen(around.clone())).collect();
        let joining = async {
            for listener in &listeners {
                while listener.heard.lock().await.catch_ups_ms.is_empty() {
                    sleep(LOOK_GAP).await;
                }
            }
        };
        timeout(PATIENCE, joining).await.context("the relays didn't take the whole crowd")?;
        Ok(Self { listeners, client, _tasks })
    }

    /// Waits for the last news, and hangs up. `payments` has each side of each confirmed transfer.
    pub async fn disperse(self, payments: Vec<(AccountId, RequestId)>) -> anyhow::Result<Hearing> {
        let mut owed = HashMap::<_, Vec<_>>::new();
        payments.into_iter().for_each(|(account, id)| owed.entry(account).or_default().push(id));
        let deadline = Instant::now() + PATIENCE;
        let mut all = Hearing { missed: self.count_missed(&owed).await?, ..Hearing::default() };
        while all.missed > 0 && Instant::now() < deadline {
            sleep(LOOK_GAP).await;
            all.missed = self.count_missed(&owed).await?;
        }
        for listener in &self.listeners {
            let heard = listener.heard.lock().await;
            let (first, later) = heard.catch_ups_ms.split_first().context("it never joined")?;
            all.join_ms = all.join_ms.max(*first);
            all.catch_up_ms = later.iter().copied().fold(all.catch_up_ms, u64::max);
            all.reopenings += later.len() as u64;
            all.waits_ms.extend(&heard.waits_ms);
            all.wrong += heard.wrong;
            all.events += heard.events;
            all.bytes += heard.bytes;
        }
        all.waits_ms.sort_unstable();
        Ok(all)
    }

    /// The payments, balances and endings that the sequencers prove, and that wallets haven't heard
    /// of. A wallet with no stream counts too.
    async fn count_missed(&self, owed: &HashMap<AccountId, Vec<RequestId>>) -> anyhow::Result<u64> {
        let mut missed = 0;
        for some in self.listeners.chunks(quay_client::wire::MAX_BATCH / 4) {
            let accounts = self.read(some, keys::accounts).await?;
            let counts = self.read(some, keys::finished_counts).await?;
            for (listener, (account, ended)) in some.iter().zip(accounts.into_iter().zip(counts)) {
                let heard = listener.heard.lock().await;
                let owed = owed.get(&listener.account.id()).into_iter().flatten();
                missed += owed.filter(|id| !heard.payments.contains(id)).count() as u64;
                missed += u64::from(!heard.is_caught_up || account.balance != heard.balance);
                missed += (ended.deposits + ended.withdrawals).abs_diff(heard.endings.len() as u64);
            }
        }
        Ok(missed)
    }

    async fn read<V: serde::de::DeserializeOwned + Default>(
        &self,
        of: &[Arc<Listener>],
        key: fn(&AccountId) -> Key<V>,
    ) -> anyhow::Result<Vec<V>> {
        let keys = Vec::from_iter(of.iter().map(|it| key(&it.account.id())));
        let rows = self.client.read_many(&keys).await?.value;
        Ok(rows.into_iter().map(Option::unwrap_or_default).collect())
    }
}

impl Hearing {
    /// Its part of the report.
    pub fn numbers(&self) -> [(&'static str, f64); 11] {
        let wait_ms = |percent: usize| {
            let rank = (self.waits_ms.len() * percent).div_ceil(100);
            self.waits_ms.get(rank.saturating_sub(1)).copied().unwrap_or(0)
        };
        [
            ("news_wait_ms_p50", wait_ms(50)),
            ("news_wait_ms_p99", wait_ms(99)),
            ("news_wait_ms_max", wait_ms(100)),
            ("news_payments", self.waits_ms.len() as u64),
            ("news_missed", self.missed),
            ("news_wrong", self.wrong),
            ("news_events", self.events),
            ("news_bytes", self.bytes),
            ("crowd_join_ms_max", self.join_ms),
            ("crowd_catch_up_ms_max", self.catch_up_ms),
            ("crowd_reopenings", self.reopenings),
        ]
        .map(|(key, number)| (key, number as f64))
    }
}
