//! What the users remember between one step and the next.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use bitcoin::{Amount, FeeRate, OutPoint, Transaction, Txid};
use params::KeelHeight;
use parking_lot::Mutex;
use quay_state::{
    OutputKey,
    bridge::{KeelBlockId, RosterVersion, View, WithdrawalId},
};
use rand::RngExt;
use tokio::sync::watch;
use tx_graph::{ClaimTag, Coin, RosterId};
use wallet::DepositAddress;

use super::arrivals::Random;
use crate::{
    bridge::Bridge,
    scenario::{Phase, Scenario},
};

/// The deposits that have no buried ending, by the coin that funds each.
#[derive(Default)]
pub(super) struct Book {
    pub(super) open: HashMap<OutPoint, Open>,
    pub(super) made: u64,
    /// What `made` was when each wallet last paid its address under a roster.
    pub(super) last_uses: HashMap<(RosterId, usize, bool), u64>,
}

pub(super) struct Open {
    pub(super) intent: Intent,
    pub(super) rank: usize,
    pub(super) funding: Coin,
    pub(super) amount: Amount,
    pub(super) address: DepositAddress,
    pub(super) roster_version: Arc<RosterVersion>,
    /// The depth at which a hostile user first tells Quay of its address.
    pub(super) open_at_depth: Option<u32>,
    /// Every version of the payment.
    pub(super) payments: Vec<Txid>,
    /// What the user wants mined: the newest of those, or a double spend.
    pub(super) spend: Option<Transaction>,
    pub(super) sent: (KeelHeight, FeeRate),
    pub(super) refund: Option<Refunds>,
    /// Whether it counts towards [`super::Users::hopeless_limit`] when it is late. It does so once.
    pub(super) is_timed: bool,
}

pub(super) struct Refunds {
    pub(super) due_ms: u64,
    pub(super) txids: Vec<Txid>,
    pub(super) newest: Option<(Transaction, FeeRate)>,
}

impl Book {
    pub fn len(&self) -> usize {
        self.open.len()
    }
}

pub(super) struct UserView {
    pub view: View,
    /// The claims that a mined prompt Take says it settles, even if a reorg has taken it since.
    pub prompt_takes: HashSet<ClaimTag>,
    pub fee_rate: FeeRate,
    /// The rate that Quay quotes withdrawals by.
    pub quoted_rate: FeeRate,
    /// The newest roster that has addresses.
    pub roster: (RosterId, Arc<RosterVersion>),
    /// The first roster of all.
    pub founders: (RosterId, Arc<RosterVersion>),
    /// Changes with the view.
    pub changes: watch::Sender<()>,
    pub(super) founded_on: KeelBlockId,
    burial_blocks: u32,
}

impl UserView {
    pub fn new(bridge: &Bridge) -> Self {
        let params = &bridge.public.settings.params;
        let founders = RosterVersion::new(bridge.public.roster.clone(), params.clone());
        Self {
            view: View::starting_at(bridge.founded_on.height + 1u32),
            prompt_takes: HashSet::new(),
            fee_rate: params.normal_fee_rate,
            quoted_rate: params.normal_fee_rate,
            roster: bridge.first_roster(),
            founders: (RosterId::default(), Arc::new(founders)),
            changes: watch::Sender::default(),
            founded_on: bridge.founded_on,
            burial_blocks: params.burial_blocks.into(),
        }
    }

    pub fn tip(&self) -> KeelHeight {
        self.view.tip().unwrap_or(self.founded_on).height
    }

    pub fn is_buried(&self, height: KeelHeight) -> bool {
        height.depth_at(self.tip()) >= self.burial_blocks
    }
}

const RECENT_MAX: usize = 4_096;

/// The last few thousand of something.
pub(super) struct Recent<T>(Mutex<VecDeque<T>>);

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone> Recent<T> {
    pub fn add(&self, item: T) {
        let mut items = self.0.lock();
        items.truncate(RECENT_MAX - 1);
        items.push_front(item);
    }

    pub fn draw(&self, random: &mut Random) -> Option<T> {
        let items = self.0.lock();
        items.get(random.random_range(0..items.len().max(1))).cloned()
    }
}

/// A quarter more than a 99th percentile allows, since the number of arrivals is known only on average.
/// Users count a wait only once it is sure to be too long.
const HOPELESS_SHARE: f64 = 0.0125;
/// So that a handful can't end a small run.
const HOPELESS_COUNT_MIN: f64 = 25.0;

/// Counts the waits that are over one of the scenario's limits on a 99th percentile.
pub(super) struct Overruns {
    pub(super) key: &'static str,
    limit: f64,
    pub(super) allowed: f64,
    pub(super) count: AtomicU64,
}

/// The waits that grow first when a bridge is overloaded.
pub(super) struct Lateness {
    pub mining: Overruns,
    pub minting: Overruns,
    pub confirming: Overruns,
}

impl Lateness {
    pub fn new(scenario: &Scenario) -> Self {
        let overruns = |key, rate: fn(&Phase) -> f64| {
            let blocks =
                |it: &Phase| it.to_block.min(scenario.blocks).saturating_sub(it.from_block);
            let total: f64 =
                scenario.traffic.iter().map(|it| rate(it) * f64::from(blocks(it))).sum();
            Overruns {
                key,
                limit: scenario.expect.get(key).copied().unwrap_or(f64::INFINITY),
                allowed: (total * HOPELESS_SHARE).max(HOPELESS_COUNT_MIN),
                count: AtomicU64::new(0),
            }
        };
        Self {
            mining: overruns("deposit_mining_wait_blocks_p99", |it| it.deposits),
            minting: overruns("deposit_wait_blocks_p99", |it| it.deposits),
            confirming: overruns("quay_confirm_ms_p99", |it| {
                it.deposits + it.withdrawals + it.transfers
            }),
        }
    }
}

impl Overruns {
    /// Counts a wait that will be at least this long, if that is over the limit, and says so.
    pub fn note(&self, least_wait: f64) -> bool {
        let is_over = least_wait > self.limit;
        self.count.fetch_add(is_over.into(), Ordering::Relaxed);
        is_over
    }
}

/// A withdrawal, or one part of a large one, that has no ending yet.
#[derive(Clone, Copy)]
pub(super) struct OpenWithdrawal {
    pub(super) id: WithdrawalId,
    pub(super) rank: usize,
    pub(super) hostile: bool,
    pub(super) key: OutputKey,
    pub(super) asked_at: KeelHeight,
    /// What its owner set aside for its fee.
    pub(super) fee_max: Amount,
}

/// When a request was due, and whether it means well.
#[derive(Debug, Clone, Copy)]
pub(super) struct Intent {
    pub(super) due_ms: u64,
    pub(super) hostile: bool,
}
