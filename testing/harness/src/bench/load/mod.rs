//! The simulated users. They are real clients of both ledgers, check what they are told, and never
//! wait for one answer before sending the next request.

mod arrivals;
mod balances;
mod calls;
mod demand;
mod deposits;
mod everyday;
mod hostile;
mod lateness;
mod offering;
mod records;
mod user_view;
mod withdrawals;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use arrivals::{Random, draw_rank};
use audit::record::Recorder;
use balances::Balances;
use bitcoin::{Amount, ScriptBuf};
pub(super) use demand::Demand;
pub(super) use deposits::deposit_scripts;
use keelchain::Purse;
use node_runtime::Shutdown;
use parking_lot::{Mutex, RwLock};
use quay_state::bridge::Settings;
use quay_state::{AccountId, AccountKey, Blob, Request, RequestId, Signer};
use tokio::task::JoinSet;
use tokio_util::task::TaskTracker;
pub(super) use user_view::OpenClaim;

use super::clock::Clock;
use crate::bridge::Wallets;
use crate::scenario::Scenario;
use records::UserView;

/// A wallet that is too poor is drawn again, up to this many times.
const DRAWS_MAX: usize = 10_000;
/// The richest wallets send nine requests in ten, so their keys are derived only once.
const KEYS_KEPT: usize = 1 << 16;

/// All the users of a run.
pub(super) struct Users {
    client: wallet::Bridge,
    quay_urls: Vec<String>,
    http: reqwest::Client,
    recorder: Arc<Recorder>,
    clock: Clock,
    scenario: Arc<Scenario>,
    accounts: Vec<AccountId>,
    keys: Vec<OnceLock<AccountKey>>,
    balances: Balances,
    nonces: Vec<AtomicU64>,
    /// How many accounts hostile users have made up.
    strangers: AtomicU64,
    /// Requests that no wallet was rich enough for.
    unfunded: AtomicU64,
    /// The longest that an arrival has waited to be started, since that was last asked.
    late_ms: AtomicU64,
    lateness: records::Lateness,
    purse: Purse,
    user_view: RwLock<UserView>,
    deposits: Mutex<records::Book>,
    withdrawals: Mutex<Vec<records::OpenWithdrawal>>,
    /// The rows of recent crossings, for reads of their status.
    statuses: records::Recent<Blob>,
    /// Recent confirmed requests, to be replayed.
    confirmed: records::Recent<Request>,
    /// Each side of each confirmed transfer, if a crowd should hear of them.
    payments: Mutex<Vec<(AccountId, RequestId)>>,
    /// Keeps a fork from being recorded by every request that meets it.
    forked: parking_lot::Once,
    errands: TaskTracker,
    stop: Shutdown,
}

impl Users {
    /// Gives up on every unanswered request, and waits until each is in the record.
    pub async fn stop(&self, mut tasks: JoinSet<()>) {
        self.stop.cancel();
        tasks.shutdown().await;
        self.errands.close();
        self.errands.wait().await;
    }

    /// Requests with no answer, deposits with no ending and withdrawals with none.
    pub fn waiting(&self) -> [usize; 3] {
        [self.errands.len(), self.deposits.lock().len(), self.withdrawals.lock().len()]
    }

    /// How many requests were left out because no wallet could afford them.
    pub fn unfunded(&self) -> u64 {
        self.unfunded.load(Ordering::Relaxed)
    }

    /// The longest that an arrival has waited to be started, since the last call.
    pub fn take_late_ms(&self) -> u64 {
        self.late_ms.swap(0, Ordering::Relaxed)
    }

    /// Each side of each transfer that was confirmed, in a run with a crowd.
    pub fn take_payments(&self) -> Vec<(AccountId, RequestId)> {
        std::mem::take(&mut self.payments.lock())
    }

    /// The newest Quay block that any user has been shown.
    pub fn quay_height(&self) -> quay_state::QuayHeight {
        self.client.quay.floor()
    }

    /// What deposits are paid from.
    pub fn script(&self) -> ScriptBuf {
        self.purse.script().into()
    }

    fn settings(&self) -> &Settings {
        self.client.settings()
    }

    fn quay_fee(&self) -> Amount {
        self.client.quay.network().fee
    }

    fn draw_wallet(&self, zipf: f64, random: &mut Random) -> usize {
        draw_rank(self.accounts.len(), zipf, random)
    }

    /// Draws a wallet that has at least `least`, and sets aside up to `most` of its coins.
    fn draw_payer(
        &self,
        zipf: f64,
        (least, most): (Amount, Amount),
        random: &mut Random,
    ) -> Option<(usize, Amount)> {
        let payer = (0..DRAWS_MAX).find_map(|_| {
            let rank = self.draw_wallet(zipf, random);
            Some((rank, self.balances.take(rank, least, most)?))
        });
        self.unfunded.fetch_add(payer.is_none().into(), Ordering::Relaxed);
        payer
    }

    /// A rank past the last wallet's is that of an account which a hostile user made up.
    fn account(&self, rank: usize) -> AccountId {
        self.accounts.get(rank).copied().unwrap_or_else(|| Wallets::key(rank).id())
    }

    /// A signer for one request. Keeping one for each of millions of wallets would take gigabytes.
    fn signer(&self, rank: usize) -> Signer {
        let nonce = match self.nonces.get(rank) {
            Some(counter) => counter.fetch_add(1, Ordering::Relaxed),
            None => self.strangers.fetch_add(1, Ordering::Relaxed),
        };
        let derive = || Wallets::key(rank);
        Signer::new(
            self.keys.get(rank).map_or_else(derive, |kept| kept.get_or_init(derive).clone()),
            self.client.quay.network().id,
            quay_state::Nonce(nonce),
            quay_client::wall_clock_ms,
        )
    }

    /// The rank of an account that nobody has used.
    fn new_stranger(&self) -> usize {
        self.accounts.len() + self.strangers.fetch_add(1, Ordering::Relaxed) as usize
    }
}
