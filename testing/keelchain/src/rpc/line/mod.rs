//! Scheduling RPC requests when more is asked than the node can do. No I/O.
//!
//! Two queues get half of the turns each. In the common one, callers take turns, so that more
//! connections win no more of it. The other is for requests whose last turn brought the miner new
//! fees, the most first. Only a verified transaction that the mempool took counts, so a place there
//! can't be had by calling, only by paying.

use super::caller::Caller;
use bitcoin::Amount;
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

/// Those who wait for a turn.
pub(super) struct Line<T> {
    common: BTreeMap<Caller, VecDeque<T>>,
    /// Each key of `common` once, the next to be served first.
    rota: VecDeque<Caller>,
    paying: BTreeMap<(Reverse<Amount>, u64), T>,
    arrivals: u64,
    was_last_paying: bool,
}

impl<T> Line<T> {
    pub fn new() -> Self {
        Self {
            common: BTreeMap::new(),
            rota: VecDeque::new(),
            paying: BTreeMap::new(),
            arrivals: 0,
            was_last_paying: false,
        }
    }

    /// `brought` is what the waiter's last turn added to the mempool's fees.
    pub fn join(&mut self, caller: Caller, brought: Amount, waiter: T) {
        if brought > Amount::ZERO {
            self.arrivals += 1;
            self.paying.insert((Reverse(brought), self.arrivals), waiter);
            return;
        }
        let own = self.common.entry(caller).or_default();
        if own.is_empty() {
            self.rota.push_back(caller);
        }
        own.push_back(waiter);
    }

    pub fn pop(&mut self) -> Option<T> {
        self.was_last_paying =
            !self.paying.is_empty() && (!self.was_last_paying || self.rota.is_empty());
        if self.was_last_paying {
            return self.paying.pop_first().map(|(_, waiter)| waiter);
        }
        let caller = self.rota.pop_front()?;
        let own = self.common.get_mut(&caller)?;
        let waiter = own.pop_front();
        if own.is_empty() {
            self.common.remove(&caller);
        } else {
            self.rota.push_back(caller);
        }
        waiter
    }
}

#[cfg(test)]
mod tests;
