//! Telling one wallet of its crossings.

use std::collections::BTreeMap;

use quay_client::wire::Search;
use quay_proof::ProvenRead;
use quay_state::bridge::{Archived, CrossingId, Cursor, Finished};
use quay_state::{AccountId, State};
use replica::Head;

use super::cursor::Endings;
use super::events::{Events, News};
use super::hub::View;
use crate::bridge::{AnyCrossing, Crossing as _, WithdrawalView};
use crate::error::ApiError;
use crate::json::bridge::{AsOf, PAGE_MAX};
use crate::service::Service;

/// The most crossings that are proven and held at once. The rest follow when these have been read.
const TOLD_AT_ONCE: usize = 5 * PAGE_MAX;
/// How far back an account's archive is searched for endings that it missed, for each kind.
const ARCHIVE_PAGES_MAX: usize = 5;
/// The memory that remembering one crossing takes.
const SHOWN_BYTES: usize = 2 * size_of::<AnyCrossing>();

/// The account's crossings in the state, as its wallet last had them.
#[derive(Default)]
pub(super) struct Shown(BTreeMap<CrossingId, AnyCrossing>);

/// The account's crossings in the view's state, newest first.
pub(super) fn ids_in(view: &View, account: AccountId) -> Vec<CrossingId> {
    let (state, index) = (view.head.state(), &view.deposits);
    let withdrawals = WithdrawalView::in_state(state, index, account, Cursor::WITHDRAWALS);
    withdrawals.chain(index.deposits_of(account, Cursor::deposits())).map(Cursor::id).collect()
}

impl Shown {
    pub(super) fn size_bytes(&self) -> usize {
        self.0.len() * SHOWN_BYTES
    }

    pub(super) fn has_one_under_way(&self) -> bool {
        !self.0.values().all(AnyCrossing::has_ended)
    }

    /// The events for those of `ids` that have changed, and whether that was all of them.
    pub(super) fn update(&mut self, head: &Head, ids: &[CrossingId]) -> (Events, bool) {
        let (mut before, mut changed) = (std::mem::take(&mut self.0), Vec::new());
        let mut is_all = true;
        for now in ids.iter().rev().filter_map(|id| AnyCrossing::current(head.state(), *id)) {
            if before.remove(&now.id()).as_ref() != Some(&now) {
                is_all = changed.len() < TOLD_AT_ONCE;
                if !is_all {
                    continue;
                }
                changed.push(now.clone());
            }
            self.0.insert(now.id(), now);
        }
        let mut events = Events::default();
        changed.chunks(PAGE_MAX).for_each(|some| events.push(&news(head, some, <_>::default())));
        (events, is_all)
    }
}

fn news(head: &Head, of: &[AnyCrossing], archived: (Vec<Archived>, Vec<ProvenRead>)) -> News {
    let (mut deposits, mut withdrawals, mut keys) = (Vec::new(), Vec::new(), Vec::new());
    for crossing in of {
        match crossing.clone() {
            AnyCrossing::Deposit(it) => {
                keys.extend(it.keys());
                deposits.push(it);
            }
            AnyCrossing::Withdrawal(it) => {
                keys.extend(it.keys(head.state()));
                withdrawals.push(it);
            }
        }
    }
    News::Crossings { deposits, withdrawals, as_of: AsOf::new(head, true, keys, archived) }
}

/// Whether every crossing that has ended since `told` is still in the state.
fn has_all_since(state: &State, told: Endings) -> bool {
    let first_kept = state.finished.iter().next().map(|(first, _)| *first);
    told.leaves >= first_kept.unwrap_or(state.archive().leaves)
}

/// Tells of the crossings that have ended since `told`, and have left the state too. Quay counts each
/// account's endings, so it is known when all have been found.
pub(super) async fn tell_archived(
    service: &Service,
    (head, account): (&Head, AccountId),
    told: Endings,
    events: &mut Events,
) -> Result<(), ApiError> {
    let (state, now) = (head.state(), Endings::of(head.state(), account));
    if has_all_since(state, told) {
        return Ok(());
    }
    let mut is_whole = true;
    for mut from in [Cursor::deposits(), Cursor::WITHDRAWALS] {
        let mut missing = now.own.of(from).saturating_sub(told.own.of(from));
        for page in 0..ARCHIVE_PAGES_MAX {
            if missing == 0 {
                break;
            }
            let (_place, search) =
                (node_runtime::worker_place().await, Search::OfAccount { account, from });
            let (mut leaves, earlier) = service.archived(head, &search, PAGE_MAX, true).await?;
            let last = leaves.get(PAGE_MAX - 1).and_then(|it| Finished::of(&it.entry));
            // A page begins with the last leaf of the one before.
            leaves.drain(..leaves.len().min(page.min(1)));
            leaves.retain(|leaf| leaf.index >= told.leaves);
            let view = |leaf: &Archived| AnyCrossing::finished(state, &Finished::of(&leaf.entry)?);
            let found = Vec::from_iter(leaves.iter().rev().filter_map(view));
            missing = missing.saturating_sub(found.len() as u64);
            if !found.is_empty() {
                events.push(&news(head, &found, (leaves, earlier)));
            }
            let Some(last) = last else { break };
            from = last.cursor();
        }
        is_whole &= missing == 0;
    }
    if !is_whole {
        events.push(&News::Gap { of: "crossings" });
    }
    Ok(())
}
