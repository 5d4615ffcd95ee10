//! One wallet's stream. It sleeps until the hub wakes it, and then reads what it was woken for.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{ScriptBuf, WScriptHash};
use bytes::Bytes;
use coin_index::Coins;
use indexer::history::{self, Order, Paging, Term};
use node_runtime::{Caller, Share, Subscription};
use quay_state::{AccountId, OutputKey, keys};
use tokio::time::{Instant, sleep_until};

use super::crossings::{Shown, ids_in, tell_archived};
use super::cursor::{Cursor, Endings, end_of};
use super::events::{CoinView, Events, News};
use super::hub::{Hub, Topic};
use super::proofs::prove;
use crate::error::ApiError;
use crate::json::bridge::PAGE_MAX;
use crate::json::history::lists_of;
use crate::json::state::AccountView;
use crate::service::{Service, charge};

/// An account with more crossings than this has them read on a blocking thread.
const QUICK_CROSSINGS_MAX: usize = 16;
/// The memory that a stream takes beyond any call's, and that each of its scripts takes.
const STREAM_BYTES: usize = 2 << 10;
const SCRIPT_BYTES: usize = 400;
/// What each payment, and the balance before them, take while they wait for their proofs.
const PAYMENT_BYTES: usize = 1 << 10;
const WAITING_EVENTS_BYTES: usize = 16 << 10;
/// Strangers choose how many coins a script has.
const COINS_MAX: usize = 1_000;
/// The pause before asking again an index that trails the state.
const INDEX_GAP: Duration = Duration::from_millis(500);

pub(super) struct Listener {
    service: Arc<Service>,
    hub: Arc<Hub>,
    caller: Option<Caller>,
    account: AccountId,
    scripts: Vec<ScriptBuf>,
    cursor: Cursor,
    /// The block at which the balance was last proven.
    balance_height: u64,
    is_caught_up: bool,
    shown: Shown,
    /// Pays for the stream's own memory, `shown` included.
    share: Option<Share>,
    wakers: Wakers,
}

/// What the stream waits for, and what it still owes without being woken.
struct Wakers {
    balance: Subscription<Topic>,
    crossings: Subscription<Topic>,
    /// Only while a crossing is under way.
    tip: Option<Subscription<Topic>>,
    bridge: Subscription<Topic>,
    coins: Option<Subscription<WScriptHash>>,
    pulse: Subscription<Topic>,
    more_payments: Option<Instant>,
    more_crossings: Option<Instant>,
    /// The index of coins had no tip when they were due.
    owes_coins: bool,
}

#[derive(Clone, Copy)]
enum Subject {
    Balance,
    Payments,
    Crossings,
    Bridge,
    Coins,
}

impl Wakers {
    /// What to tell of next, or nothing if it is the stream's turn for a `head`.
    async fn next(&self) -> Option<Subject> {
        async fn changed<T: Ord>(subscription: Option<&Subscription<T>>) {
            let Some(subscription) = subscription else { return pending().await };
            subscription.changed().await;
        }
        async fn due(at: Option<Instant>) {
            let Some(at) = at else { return pending().await };
            sleep_until(at).await;
        }
        Some(tokio::select! {
            () = self.balance.changed() => Subject::Balance,
            () = due(self.more_payments) => Subject::Payments,
            () = self.crossings.changed() => Subject::Crossings,
            () = changed(self.tip.as_ref()) => Subject::Crossings,
            () = due(self.more_crossings) => Subject::Crossings,
            () = self.bridge.changed() => Subject::Bridge,
            () = changed(self.coins.as_ref()) => Subject::Coins,
            () = self.pulse.changed() => return None,
        })
    }
}

impl Listener {
    /// With no `cursor`, it tells of the payments and endings from now on.
    pub(super) fn new(
        (service, hub, caller): (Arc<Service>, Arc<Hub>, Option<Caller>),
        account: AccountId,
        scripts: Vec<ScriptBuf>,
        cursor: Option<Cursor>,
    ) -> Self {
        let wakers = Wakers {
            balance: hub.topics.subscribe(vec![Topic::Balance(account)]),
            crossings: hub.topics.subscribe(vec![Topic::Crossings(account)]),
            tip: None,
            bridge: hub.topics.subscribe(vec![Topic::Addresses(account), Topic::Bridge]),
            coins: hub.coins.as_ref().map(|index| index.subscribe(&scripts)),
            pulse: hub.topics.subscribe(vec![Topic::Pulse]),
            more_payments: None,
            more_crossings: None,
            owes_coins: false,
        };
        let head = hub.head();
        let cursor = cursor.unwrap_or_else(|| Cursor {
            payments: history::Cursor {
                position: end_of(head.height().0),
                generation: head.state().generation(),
            },
            endings: Endings::of(head.state(), account),
        });
        service.listeners.inc();
        let (balance_height, is_caught_up, shown, share) = Default::default();
        Self {
            service,
            hub,
            caller,
            account,
            scripts,
            cursor,
            balance_height,
            is_caught_up,
            shown,
            share,
            wakers,
        }
    }

    /// Everything as it stands and all that was missed, then a `head`, and then each change.
    pub(super) fn stream(mut self) -> impl futures::Stream<Item = Result<Bytes, ApiError>> {
        use Subject::*;
        async_stream::try_stream! {
            let mut owed = vec![Balance, Crossings, Bridge, Coins];
            while !owed.is_empty() {
                if let Some(events) = self.tell(&owed).await? {
                    yield events;
                }
                let Wakers { more_payments, more_crossings, .. } = self.wakers;
                let is_due = |at: &Instant| *at <= Instant::now();
                owed = Vec::from_iter(more_payments.filter(is_due).map(|_| Payments));
                owed.extend(more_crossings.map(|_| Crossings));
            }
            self.is_caught_up = true;
            let mut caught_up = Events::default();
            caught_up.push(&self.hub.head_news());
            yield caught_up.reaching(self.cursor).finish();
            loop {
                let subject = self.wakers.next().await;
                let owed = subject.or(self.wakers.owes_coins.then_some(Coins));
                if let Some(events) = self.tell(owed.as_slice()).await? {
                    yield events;
                }
                if subject.is_none() {
                    let pulse = self.hub.pulse.borrow().clone();
                    yield pulse;
                }
            }
        }
    }

    async fn tell(&mut self, subjects: &[Subject]) -> Result<Option<Bytes>, ApiError> {
        let mut events = Events::default();
        for subject in subjects {
            let mut more = Events::default();
            // Boxed, so that a stream that sleeps doesn't hold the room for its queries.
            Box::pin(self.tell_of(*subject, &mut more)).await?;
            events.append(&more.reaching(self.cursor));
        }
        Ok((!events.is_empty()).then(|| events.finish()))
    }

    async fn tell_of(&mut self, subject: Subject, events: &mut Events) -> Result<(), ApiError> {
        match subject {
            Subject::Balance => self.tell_balance(events).await?,
            Subject::Payments => {
                self.tell_payments(node_runtime::worker_place().await, events).await?
            }
            Subject::Crossings => self.tell_crossings(events).await?,
            Subject::Bridge => self.tell_bridge(events)?,
            Subject::Coins => self.tell_coins(events),
        }
        Ok(())
    }

    /// The balance, and the payments up to the same block. A wallet takes no cursor from past what
    /// has been proven to it.
    async fn tell_balance(&mut self, events: &mut Events) -> Result<(), ApiError> {
        let (hub, place) = (self.hub.clone(), node_runtime::worker_place().await);
        let turn = if self.is_caught_up { None } else { Some(hub.latecomers.acquire().await) };
        let head = hub.head();
        self.balance_height = head.height().0;
        let proof = head.read(&[keys::accounts(&self.account).bytes().clone()]);
        let proof = proof.ok_or_else(|| self.service.behind(head.height()))?;
        drop(head);
        events.push(&News::Account(AccountView::new(&self.service, self.account, proof)?));
        self.tell_payments((place, turn), events).await
    }

    /// `places` are held while the index is read.
    async fn tell_payments(
        &mut self,
        places: impl Send,
        events: &mut Events,
    ) -> Result<(), ApiError> {
        let (height, after) = (self.balance_height, self.cursor.payments.position);
        self.wakers.more_payments = None;
        let Some(index) = self.service.index.as_ref().filter(|_| after < end_of(height)) else {
            return Ok(());
        };
        let lists = lists_of(self.account, Some("transfer"), None, Term::movements)?;
        let paging = Paging { cursor: Some(after), limit: PAGE_MAX, order: Order::Oldest };
        let page = index.changes(&lists, paging).await?;
        drop(places);
        let whole_to = end_of(page.coverage.height.min(height));
        let next = page.next_cursor.map(|it| it.position).filter(|it| *it < whole_to);
        let reached = next.unwrap_or(whole_to).max(after);
        let mut gaps = page.coverage.gaps.iter();
        let has_gap =
            gaps.any(|it| after < end_of(it.last_height) && it.first_height <= reached.height());
        let mut items = page.items;
        items.retain(|it| it.cursor.position <= reached);
        items.shrink_to_fit();
        let (count, mut proofs) = (items.len(), Vec::new());
        if count > 0 {
            let size_bytes = count * PAYMENT_BYTES + WAITING_EVENTS_BYTES;
            let _waiting = charge(self.caller.as_ref(), size_bytes).await?;
            proofs = prove(&self.service, &mut items).await?;
        }
        if has_gap || items.len() < count {
            events.push(&News::Gap { of: "payments" });
        }
        if !items.is_empty() {
            events.push(&News::Payments { items, proofs });
        }
        let pause = if next.is_some() { Duration::ZERO } else { INDEX_GAP };
        self.wakers.more_payments = (reached < end_of(height)).then(|| Instant::now() + pause);
        self.cursor.payments.position = reached;
        Ok(())
    }

    async fn tell_crossings(&mut self, events: &mut Events) -> Result<(), ApiError> {
        let tip = self.hub.topics.subscribe(vec![Topic::Tip]);
        let (head, ids) = {
            let view = self.hub.view.borrow();
            (view.head.clone(), ids_in(&view, self.account))
        };
        tell_archived(&self.service, (&head, self.account), self.cursor.endings, events).await?;
        let endings = Endings::of(head.state(), self.account);
        let (is_quick, mut shown) =
            (ids.len() <= QUICK_CROSSINGS_MAX, std::mem::take(&mut self.shown));
        let update = move || (shown.update(&head, &ids), shown);
        let ((changed, is_all), shown) =
            if is_quick { update() } else { self.service.slowly(|_| update()).await? };
        events.append(&changed);
        self.share = None;
        let size_bytes = STREAM_BYTES + self.scripts.len() * SCRIPT_BYTES + shown.size_bytes();
        self.share = charge(self.caller.as_ref(), size_bytes).await?;
        self.wakers.tip = shown.has_one_under_way().then_some(tip);
        self.wakers.more_crossings = (!is_all).then(Instant::now);
        self.shown = shown;
        if is_all {
            self.cursor.endings = endings;
        }
        Ok(())
    }

    fn tell_bridge(&self, events: &mut Events) -> Result<(), ApiError> {
        let head = self.hub.head();
        let (state, mut open_scripts, mut fast_scripts) = (head.state(), Vec::new(), Vec::new());
        for script in &self.scripts {
            let id = OutputKey::of(script).and_then(|key| state.address_keys.get(&key));
            let Some(address) = id.and_then(|id| state.addresses.get(id)) else { continue };
            open_scripts.push(script.clone());
            fast_scripts.extend(address.terms.fast.then(|| script.clone()));
        }
        let rows = [keys::roster_id(&()).bytes().clone(), keys::deep_reorg(&()).bytes().clone()];
        let proof = head.read(&rows).ok_or_else(|| self.service.behind(head.height()))?;
        events.push(&News::Bridge { open_scripts, fast_scripts, proof });
        Ok(())
    }

    fn tell_coins(&mut self, events: &mut Events) {
        let Some(index) = self.hub.coins.as_ref().filter(|_| !self.scripts.is_empty()) else {
            return;
        };
        let news = index.read(|all| coins_of(all, &self.scripts));
        self.wakers.owes_coins = news.is_none();
        news.inspect(|news| events.push(news));
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.service.listeners.dec();
    }
}

fn coins_of(all: &Coins, scripts: &[ScriptBuf]) -> News {
    let found = scripts.iter().flat_map(|script| all.of(script).map(move |coin| (script, coin)));
    let mut coins = Vec::from_iter(found.take(COINS_MAX + 1).map(|(script, coin)| CoinView {
        outpoint: coin.outpoint,
        script: script.clone(),
        value: coin.value,
        height: coin.block.map(|block| block.height),
        spender: coin.spender,
    }));
    let is_whole = coins.len() <= COINS_MAX;
    coins.truncate(COINS_MAX);
    News::Coins { coins, is_whole }
}
