//! Finds out once whom Quay's new blocks concern, and wakes only their streams.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use coin_index::CoinIndex;
use node_runtime::Topics;
use quay_client::wire::Code;
use quay_state::{AccountId, State, keys};
use replica::{Head, Replica};
use tokio::sync::{Mutex, Semaphore, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, interval, sleep};

use super::events::{Events, News};
use crate::bridge::DepositIndex;
use crate::error::ApiError;
use crate::service::Service;

/// The pause between two looks at Quay. The busiest account's stream is woken no more often.
const LOOK_GAP: Duration = Duration::from_millis(100);
/// Every stream is sent a `head` this often, so that its wallet can tell quiet from dead.
const PULSE_GAP: Duration = Duration::from_secs(15);
/// The streams get it a few at a time, or news would wait behind thousands of writes.
const PULSE_STEP: Duration = Duration::from_millis(50);
const PULSES_A_STEP_MIN: usize = 50;
/// Fewer than the index has readers.
const LATECOMERS_AT_ONCE: usize = 3;

/// What a stream can wait for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Topic {
    /// The account's own row.
    Balance(AccountId),
    /// A row behind one of its crossings.
    Crossings(AccountId),
    /// One of its deposit addresses.
    Addresses(AccountId),
    /// Keelchain's tip as Quay sees it, on which every crossing under way depends.
    Tip,
    /// The roster, or whether there is a deep reorg.
    Bridge,
    /// It is this stream's turn for a `head`.
    Pulse,
}

/// The newest block whose changes have been published. Its trie is hashed, so proofs are quick.
pub(super) struct View {
    pub(super) head: Head,
    pub(super) deposits: DepositIndex,
}

/// What all of a node's streams share. Its tasks end with the last stream.
pub(super) struct Hub {
    pub(super) topics: Topics<Topic>,
    pub(super) view: watch::Sender<View>,
    /// The newest `head` event.
    pub(super) pulse: watch::Sender<Bytes>,
    pub(super) coins: Option<CoinIndex>,
    /// Streams that are catching up queue here for the index, so that news doesn't wait behind a crowd.
    pub(super) latecomers: Semaphore,
    has_payments: bool,
}

/// The node's hub, while it has one.
#[derive(Clone, Default)]
pub(super) struct Slot(Arc<Mutex<Weak<Hub>>>);

impl Slot {
    pub(super) async fn hub(
        &self,
        service: &Service,
        coins: Option<CoinIndex>,
    ) -> Result<Arc<Hub>, ApiError> {
        let _place = node_runtime::worker_place().await;
        let mut slot = self.0.clone().lock_owned().await;
        if let Some(hub) = slot.upgrade() {
            return Ok(hub);
        }
        let (replica, has_payments) = (service.replica.clone(), service.index.is_some());
        let head = crate::light::full(replica.head())?;
        // The job holds the slot, so callers that hang up can't have many hubs made at once.
        let start = move || {
            let mut view = View { head: hashed(head), deposits: <_>::default() };
            view.deposits.update(view.head.state());
            let (topics, view, pulse) = (<_>::default(), watch::Sender::new(view), <_>::default());
            let latecomers = Semaphore::new(LATECOMERS_AT_ONCE);
            let hub = Arc::new(Hub { topics, view, pulse, coins, latecomers, has_payments });
            *slot = Arc::downgrade(&hub);
            node_runtime::spawn(follow(slot.clone(), replica));
            node_runtime::spawn(pulse_all(slot.clone()));
            hub
        };
        spawn_blocking(start).await.map_err(|error| ApiError::new(Code::Internal, error))
    }
}

impl Hub {
    pub(super) fn head(&self) -> Head {
        self.view.borrow().head.clone()
    }

    pub(super) fn head_news(&self) -> News {
        News::head(&self.head(), self.coins.as_ref(), self.has_payments)
    }

    /// Keelchain's tip, as Quay and as the index of coins have it.
    fn tips(&self) -> impl PartialEq + use<> {
        let head = self.head();
        let on_quay = head.state().keelchain.get(&()).map(|it| it.tip);
        (on_quay, self.coins.as_ref().and_then(CoinIndex::tip))
    }

    /// It compares states and reads no blocks, so a leap to a snapshot is no special case.
    fn advance(&self, head: Head) {
        let (before, head) = (self.head(), hashed(head));
        let topics = changes(before.state(), head.state());
        self.view.send_modify(|view| {
            view.deposits.update(head.state());
            view.head = head;
        });
        topics.iter().for_each(|topic| self.topics.publish(topic));
    }
}

fn hashed(head: Head) -> Head {
    head.read(&[keys::rules(&()).bytes().clone()]);
    head
}

async fn follow(hub: Weak<Hub>, replica: Replica) {
    let mut heads = replica.watch();
    drop(replica);
    heads.mark_changed();
    while heads.changed().await.is_ok()
        && let Some(hub) = hub.upgrade()
    {
        let head = heads.borrow_and_update().clone();
        // Its streams end once the node is light.
        if head.state().is_light() {
            continue;
        }
        let advancing = spawn_blocking(move || hub.advance(head));
        advancing.await.unwrap_or_else(|error| assert!(error.is_cancelled(), "{error}"));
        sleep(LOOK_GAP).await;
    }
}

/// Goes round all the streams every [`PULSE_GAP`], and sooner if Keelchain has a new tip.
async fn pulse_all(hub: Weak<Hub>) {
    let (mut steps, mut began, mut told) = (interval(PULSE_STEP), Instant::now(), None);
    let (mut waiting, mut at_once) = (Vec::new().into_iter(), 0);
    loop {
        steps.tick().await;
        let Some(hub) = hub.upgrade() else { return };
        let tips = Some(hub.tips());
        if waiting.len() == 0 {
            if tips == told && began.elapsed() < PULSE_GAP {
                continue;
            }
            (began, told) = (Instant::now(), tips);
            waiting = hub.topics.subscribers(&Topic::Pulse).into_iter();
            let in_time = waiting.len().div_ceil(PULSE_GAP.div_duration_f64(PULSE_STEP) as usize);
            at_once = in_time.max(PULSES_A_STEP_MIN);
        }
        let mut pulse = Events::default();
        pulse.push(&hub.head_news());
        hub.pulse.send_replace(pulse.finish());
        waiting.by_ref().take(at_once).for_each(|stream| stream.notify_one());
    }
}

/// Its cost follows the rows that differ, since the tables skip what two states share.
fn changes(before: &State, after: &State) -> Vec<Topic> {
    macro_rules! changed {
        ($table:ident) => {
            after.$table.changes_since(&before.$table)
        };
    }
    let plans =
        changed!(open_plans).filter_map(|(id, ..)| after.plans.get(id).or(before.plans.get(id)));
    let deposits = (changed!(deposits).map(|it| *it.0))
        .chain(changed!(watches).map(|it| *it.0))
        .chain(changed!(over_fee_cap).map(|(outpoint, ..)| *outpoint))
        .chain(plans.flat_map(|plan| plan.sweep.deposits.iter().map(|it| it.coin.outpoint)))
        .filter_map(|id| Some(after.deposits.get(&id).or(before.deposits.get(&id))?.account()));
    let batches = changed!(batches).map(|it| it.0).chain(changed!(mined_parts).map(|it| it.0));
    let batched =
        batches.filter_map(|id| after.batches.get(id)).flat_map(|it| it.withdrawals.iter());
    let withdrawals = (changed!(withdrawals).map(|it| it.0))
        .chain(changed!(standby).map(|it| it.0))
        .chain(batched)
        .filter_map(|id| Some(after.withdrawals.get(id).or(before.withdrawals.get(id))?.account));
    let crossings = deposits.chain(withdrawals).chain(changed!(finished_counts).map(|it| *it.0));
    let addresses = changed!(addresses).filter_map(|(_, old, new)| new.or(old));

    let mut topics = Vec::from_iter(changed!(accounts).map(|it| Topic::Balance(*it.0)));
    topics.extend(crossings.map(Topic::Crossings));
    topics.extend(addresses.map(|it| Topic::Addresses(AccountId(it.terms.account))));
    let tip = |state: &State| state.keelchain.get(&()).map(|it| it.tip);
    topics.extend((tip(before) != tip(after)).then_some(Topic::Tip));
    topics.extend(changed!(roster_id).map(|_| Topic::Bridge));
    topics.extend(changed!(deep_reorg).map(|_| Topic::Bridge));
    topics.sort_unstable();
    topics.dedup();
    topics
}
