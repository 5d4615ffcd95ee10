//! Which waiting requests a leader puts in a block, and in what order.

use std::cell::RefCell;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use consensus::Seat;
use quay_state::{Request, Share, State};

use super::{DUTIES_MAX, Pool, Queue, Waiting, nonce_key};

/// This many duties and reclaims go in a block before any other request. It is half of what the
/// smallest block takes, so cheats can't keep users out with duties of their own.
pub(super) const BRIDGE_WORK_FIRST: usize = 128;
/// All members' duties together may fill only this percentage of a block's bytes, since a few can
/// be large.
const DUTY_BYTES_PERCENT: usize = 75;
/// The most work that a block's duties share: about 300 small ones, or 330 KiB of large ones. Under a
/// budget they get their share of [`DUTY_SPAN`] if that is less. Each member has one in any case.
const DUTIES_US_MAX: u64 = 400_000;
const DUTY_SPAN: Duration = Duration::from_secs(1);
/// Queues take turns with one request each, and with twice as many after each so many rounds. A
/// proposal names a run of requests in a few bytes, and a block that is cut short is still fair to
/// within about a sixteenth.
const ROUNDS_A_DOUBLING: u32 = 16;

/// How much to take at once.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    pub requests: usize,
    pub bytes: usize,
}

impl Budget {
    /// Counts a request of this size if it fits.
    fn spend(&mut self, size_bytes: usize) -> bool {
        let left = self.requests.checked_sub(1).zip(self.bytes.checked_sub(size_bytes));
        left.map(|(requests, bytes)| *self = Self { requests, bytes }).is_some()
    }
}

/// A request for a block, with its place in a stream.
#[derive(Clone)]
pub(crate) struct Selected {
    pub request: Arc<Request>,
    pub origin: Seat,
    pub offset: u64,
    pub size_bytes: usize,
}

/// Which of one stream's requests a leader may take.
#[derive(Clone)]
pub(crate) struct Scope {
    /// Those that start below this offset.
    pub limit: u64,
    /// But not those at these offsets, in rising order, which the block's unconfirmed ancestors hold. The
    /// ledger would turn them down too, but slowly.
    pub taken: Vec<u64>,
}

impl Scope {
    pub fn below(limit: u64) -> Self {
        Self { limit, taken: Vec::new() }
    }

    fn has(&self, offset: u64) -> bool {
        offset < self.limit && self.taken.binary_search(&offset).is_err()
    }
}

impl Pool {
    /// Picks the requests for a block on `parent`: duties and reclaims first, and then the oldest
    /// of each queue in turn. They stay in the pool, because the block may never be confirmed. Of each
    /// stream it takes only what is in its seat's scope.
    ///
    /// There may be more members' accounts than a block has room for, so the queue that has gone
    /// unserved for longest is first.
    pub fn select(&self, parent: &State, mut budget: Budget, scopes: &[Scope]) -> Vec<Selected> {
        let mut in_order = Vec::from_iter(&self.queues);
        in_order.sort_by_key(|(source, queue)| (!source.is_bridge_work(), queue.served));
        let (member_us, nonces) =
            (self.work_a_member_us(parent, scopes), RefCell::new(HashSet::new()));
        let is_first_copy =
            |waiting: &&Waiting| nonces.borrow_mut().insert(nonce_key(&waiting.request));
        let due = in_order.into_iter().map(|(source, queue)| {
            let admitted = queue.admitted(parent, scopes).filter(is_first_copy);
            let mut left_us = if source.is_duty() { member_us } else { u64::MAX };
            let has_work_left = move |waiting: &&Waiting| {
                let after_us = left_us.saturating_sub(waiting.work_us);
                std::mem::replace(&mut left_us, after_us) > 0
            };
            (source, admitted.take(source.requests_a_block()).take_while(has_work_left))
        });
        let (mut queues, mut selected, mut rounds) = (Vec::from_iter(due), Vec::new(), 0);
        let mut duties = Budget { bytes: budget.bytes * DUTY_BYTES_PERCENT / 100, ..budget };
        while let Some((first, _)) = queues.first() {
            let is_bridge_turn = first.is_bridge_work() && selected.len() < BRIDGE_WORK_FIRST;
            let run = 2_usize.saturating_pow(rounds / ROUNDS_A_DOUBLING);
            let run = run.min(budget.requests / queues.len()).max(1);
            rounds += u32::from(!is_bridge_turn);
            queues.retain_mut(|(source, queue)| {
                if is_bridge_turn
                    && (!source.is_bridge_work() || selected.len() >= BRIDGE_WORK_FIRST)
                {
                    return true;
                }
                (0..run).all(|_| {
                    let next = queue.next().filter(|Waiting { size_bytes, .. }| {
                        (!source.is_duty() || duties.spend(*size_bytes))
                            && budget.spend(*size_bytes)
                    });
                    selected.extend(next.and_then(Waiting::selected));
                    next.is_some()
                })
            });
        }
        selected
    }

    /// How much of a block's work for duties one member may start. Members get equal parts, and what
    /// one doesn't need goes to the rest.
    fn work_a_member_us(&self, parent: &State, scopes: &[Scope]) -> u64 {
        let share_us = self.budget(parent).map(|it| it.allowance_us(Share::Duties, DUTY_SPAN));
        let mut left_us = share_us.unwrap_or(u64::MAX).min(DUTIES_US_MAX);
        let need_us = |(_, queue): (_, &Queue)| {
            queue.admitted(parent, scopes).take(DUTIES_MAX).map(|it| it.work_us).sum::<u64>()
        };
        let members = self.queues.iter().filter(|(source, _)| source.is_duty());
        let mut needs_us = Vec::from_iter(members.map(need_us));
        needs_us.sort_unstable_by_key(|need_us| std::cmp::Reverse(*need_us));
        while let Some(need_us) = needs_us.pop() {
            let part_us = left_us / (needs_us.len() as u64 + 1);
            if need_us > part_us {
                return part_us.max(1);
            }
            left_us -= need_us;
        }
        u64::MAX
    }
}

impl Queue {
    /// Its requests within `scopes` that `state` admits, oldest first.
    fn admitted(&self, state: &State, scopes: &[Scope]) -> impl Iterator<Item = &Waiting> {
        self.by_arrival.values().filter(|Waiting { request, origin, offset, .. }| {
            offset.is_some_and(|offset| scopes[usize::from(origin.0)].has(offset))
                && state.admit_to_pool(request).is_ok()
        })
    }
}

impl Waiting {
    fn selected(&self) -> Option<Selected> {
        let Self { origin, size_bytes, .. } = *self;
        Some(Selected { request: self.request.clone(), origin, offset: self.offset?, size_bytes })
    }
}
