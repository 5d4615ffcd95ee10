//! An account's crossings, pushed as they change.

use std::mem::discriminant;
use std::ops::Range;
use std::time::Duration;

use async_stream::try_stream;
use axum::Extension;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures::Stream;
use node_runtime::Caller;
use quay_client::wire::{Problem, Search};
use quay_state::bridge::{CrossingId, Cursor, Finished};
use quay_state::{AccountAddress, AccountId, QuayHeight, State};
use replica::Head;
use serde::Deserialize;
use serde_json::json;
use utoipa::IntoParams;

use super::PAGE_MAX;
use super::crossings::page_size;
use crate::bridge::{
    AnyCrossing as Crossing, Crossing as _, DepositIndex, DepositView, WithdrawalView,
};
use crate::error::ApiError;
use crate::json::extract::{Path, Query, Shared, head_from};
use crate::service::Service;

/// How often a stream looks for changes. Not at every block: Quay makes dozens a second, and a
/// crossing changes a few times in a Keelchain block.
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// How many more looks a stream gives the node's index, which trails its state, to show how a
/// crossing ended.
const INDEX_LOOKS: u32 = 20;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Window {
    /// How many of the newest deposits, and of the newest withdrawals, to follow.
    #[param(minimum = 1, maximum = 100, default = 25)]
    limit: Option<usize>,
}

fn event_of(crossing: &Crossing, height: QuayHeight) -> Result<Event, axum::Error> {
    let name = match crossing {
        Crossing::Deposit(_) => "deposit",
        Crossing::Withdrawal(_) => "withdrawal",
    };
    Event::default().event(name).id(height.to_string()).json_data(crossing)
}

/// How a crossing ended, if the node's index can say.
async fn archived(service: &Service, head: &Head, id: CrossingId) -> Option<Crossing> {
    let (leaves, _) = service.archived(head, &Search::One(id), 1, false).await.ok()?;
    Crossing::finished(head.state(), &Finished::of(&leaves.first()?.entry)?)
}

/// An account's endings between two looks, which the state doesn't account for.
struct Missed {
    /// The archive's leaves that they are among.
    leaves: Range<u64>,
    count: u64,
    looks_left: u32,
}

impl Missed {
    /// All of them, oldest first, if the node's index has them in the newest page of each kind.
    async fn find(
        &self,
        service: &Service,
        head: &Head,
        account: AccountId,
    ) -> Option<Vec<Crossing>> {
        let mut found = Vec::new();
        for from in [Cursor::deposits(), Cursor::WITHDRAWALS] {
            let search = Search::OfAccount { account, from };
            let (leaves, _) = service.archived(head, &search, PAGE_MAX, false).await.ok()?;
            for leaf in leaves.iter().rev().filter(|it| self.leaves.contains(&it.index)) {
                found.push(Crossing::finished(head.state(), &Finished::of(&leaf.entry)?)?);
            }
        }
        (found.len() as u64 == self.count).then_some(found)
    }
}

fn is_in(state: &State, id: CrossingId) -> bool {
    Crossing::current(state, id).is_some()
}

/// How many of the endings since `shown` the stream is sure to tell of.
fn endings_told(state: &State, shown: &[Crossing], now: &[Crossing], size: usize) -> u64 {
    let before = |it: &Crossing| shown.iter().find(|old| old.id() == it.id());
    // One that is new to a full window may be an old one, for which another has made room.
    let is_full = |it: &Crossing| {
        shown.iter().filter(|old| discriminant(*old) == discriminant(it)).count() >= size
    };
    let is_news = |it: &&Crossing| before(it).map_or(!is_full(it), |old| !old.has_ended());
    let ended = now.iter().filter(|it| it.has_ended()).filter(is_news);
    // A deposit can leave the state without having ended, but a withdrawal can't.
    let left = shown.iter().filter(|it| {
        matches!(it, Crossing::Withdrawal(_)) && !it.has_ended() && !is_in(state, it.id())
    });
    (ended.count() + left.count()) as u64
}

fn gone(id: CrossingId, height: QuayHeight) -> Result<Event, axum::Error> {
    Event::default().event("gone").id(height.to_string()).json_data(match id {
        CrossingId::Deposit(outpoint) => json!({ "deposit": outpoint }),
        CrossingId::Withdrawal(id) => json!({ "withdrawal": id }),
    })
}

/// An account's newest crossings, pushed now and whenever one changes.
///
/// These are server-sent events named `deposit` and `withdrawal`, with no proofs. An event's id is
/// Quay's height. Each holds the whole crossing, so a reader that is slow or reconnects may skip a
/// state, but always reaches the newest. If a crossing may have ended that the stream never sent, and this node can't find it, an event
/// named `gap` says so: read the account's lists again. If one leaves the state before its ending was sent, and this node has no record of that
/// ending, an event named `gone` holds `{"deposit": outpoint}` or `{"withdrawal": id}`: ask an indexer.
#[utoipa::path(
    get,
    path = "/v1/bridge/accounts/{id}/updates",
    operation_id = "crossing_updates",
    params(("id" = crate::schema::Account, Path), Window),
    responses(
        (status = 200, content_type = "text/event-stream", body = Crossing),
        (status = 429, body = Problem, description = "The node has `streams_max` open"),
        (status = "default", body = Problem),
    ),
)]
pub(super) async fn updates(
    service: Shared,
    caller: Option<Extension<Caller>>,
    Path(address): Path<AccountAddress>,
    Query(window): Query<Window>,
) -> Result<Sse<impl Stream<Item = Result<Event, axum::Error>>>, ApiError> {
    let account = address.on(service.replica.network())?;
    let size = page_size(window.limit)?;
    head_from(&service, QuayHeight::GENESIS).await?;
    let place = service.history_worker.open_stream(caller.as_deref()).await?;
    let events = try_stream! {
        let (_place, mut shown) = (place, Vec::<Crossing>::new());
        // Those that left the state before their endings were sent, and the looks that each has left.
        let mut unended = Vec::new();
        // How many of the account's crossings had ended at the last look, and how many of everyone's.
        let (mut ended_before, mut missed) = (None, None::<Missed>);
        let looks = if service.index.is_some() { INDEX_LOOKS } else { 0 };
        yield Event::default().comment("open");
        loop {
            let look = service.history_worker.sit(&service.replica).await.work(move |head, index| {
                let head = crate::light::full(head.clone())?;
                let now = newest(head.state(), index, account, size);
                Ok((head, now))
            });
            let (head, now) = look.await.flatten().map_err(|error| axum::Error::new(error.0))?;
            let (height, mut events) = (head.height(), Vec::new());
            let lost = shown.iter().filter(|it| !it.has_ended() && !now.contains(it));
            let counts = head.state().finished_counts.get(&account);
            let ended = counts.map_or(0, |it| it.deposits + it.withdrawals);
            let told = endings_told(head.state(), &shown, &now, size);
            unended.extend(lost.map(|it| (it.id(), looks)));
            let (leaves, mut is_gap) = (head.state().archive().leaves, false);
            if let Some((before, first_leaf)) = ended_before.replace((ended, leaves))
                && ended > before + told
            {
                let (leaves, count) = (first_leaf..leaves, ended - before);
                is_gap = missed.replace(Missed { leaves, count, looks_left: looks }).is_some();
            }
            if let Some(sought) = missed.take() {
                match sought.find(&service, &head, account).await {
                    Some(found) => {
                        unended.retain(|(id, _)| found.iter().all(|it| it.id() != *id));
                        for crossing in found.iter().filter(|it| !now.contains(it)) {
                            events.push(event_of(crossing, height)?);
                        }
                    }
                    None if sought.looks_left == 0 => is_gap = true,
                    None => missed = Some(Missed { looks_left: sought.looks_left - 1, ..sought }),
                }
            }
            if is_gap {
                events.push(Event::default().event("gap").id(height.to_string()).data("{}"));
            }
            unended.retain(|(id, _)| !is_in(head.state(), *id));
            for (id, looks) in std::mem::take(&mut unended) {
                match archived(&service, &head, id).await {
                    Some(crossing) => events.push(event_of(&crossing, height)?),
                    None if looks == 0 => events.push(gone(id, height)?),
                    None => unended.push((id, looks - 1)),
                }
            }
            // A slow reader must not keep an old state in memory.
            drop(head);
            for event in events {
                yield event;
            }
            if now != shown {
                for crossing in now.iter().rev().filter(|crossing| !shown.contains(*crossing)) {
                    yield event_of(crossing, height)?;
                }
                shown = now;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    };
    Ok(Sse::new(events).keep_alive(KeepAlive::default()))
}

fn newest(state: &State, index: &DepositIndex, of: AccountId, size: usize) -> Vec<Crossing> {
    let withdrawals = WithdrawalView::in_state(state, index, of, Cursor::WITHDRAWALS).take(size);
    let withdrawals = withdrawals.filter_map(|it| WithdrawalView::current(state, it.id()));
    let mut all: Vec<_> = withdrawals.map(Crossing::Withdrawal).collect();
    let deposits = index.deposits_of(of, Cursor::deposits()).take(size);
    all.extend(
        deposits.filter_map(|it| DepositView::current(state, it.id())).map(Crossing::Deposit),
    );
    all
}
