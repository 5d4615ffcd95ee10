//! Requests whose signatures are checked, waiting for a block. No I/O.
//!
//! Each sequencer that requests come in through has a queue of its own, with its own share of the
//! memory, and blocks draw from the queues in turn. A flood at one sequencer, or a cheating one,
//! therefore can't crowd out the others' requests.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::time::SystemTime;

use consensus::Seat;
use ledger::{AccountId, Amount, Nonce, Request, State};

/// What a request's indexes take, on top of its encoding.
const OVERHEAD_BYTES: usize = 320;

/// Of two requests with the same one, only one can land.
type Ticket = (AccountId, Nonce);

/// Why a request that the ledger would admit is not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unpooled {
    /// Its origin's share of the memory is used up.
    Full,
    /// Another request with its nonce is waiting.
    Rival,
    /// The balance is already promised, as the fees of waiting requests.
    FeesPromised,
}

/// How much to take at once.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    pub requests: usize,
    pub bytes: usize,
}

impl Budget {
    /// Counts `request` if it fits.
    pub fn spend(&mut self, request: &Request) -> bool {
        let left = self.requests.checked_sub(1).zip(self.bytes.checked_sub(request.size_bytes()));
        left.map(|(requests, bytes)| *self = Self { requests, bytes }).is_some()
    }
}

struct Waiting {
    request: Request,
    since: SystemTime,
}

#[derive(Default)]
struct Queue {
    by_arrival: BTreeMap<u64, Waiting>,
    bytes: usize,
}

pub(crate) struct Pool {
    bytes_an_origin: usize,
    queues: BTreeMap<Seat, Queue>,
    places: HashMap<Ticket, (Seat, u64)>,
    fees_promised: HashMap<AccountId, Amount>,
    arrivals: u64,
}

impl Pool {
    pub fn new(bytes_an_origin: usize) -> Self {
        let (queues, places, fees_promised) = Default::default();
        Self { bytes_an_origin, queues, places, fees_promised, arrivals: 0 }
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    /// Whether this very request is waiting, signature and all.
    pub fn holds(&self, request: &Request) -> bool {
        self.with_ticket_of(request) == Some(request)
    }

    /// Whether `origin` could add `request`, so that a flood is turned away before it costs a
    /// signature check.
    pub fn has_room(&self, origin: Seat, request: &Request) -> bool {
        let used = self.queues.get(&origin).map_or(0, |queue| queue.bytes);
        used + cost_bytes(request) <= self.bytes_an_origin
    }

    /// Adds a signed request whose account has `balance`, and says whether it is new.
    pub fn insert(
        &mut self,
        (origin, now): (Seat, SystemTime),
        request: Request,
        balance: Amount,
    ) -> Result<bool, Unpooled> {
        if let Some(waiting) = self.with_ticket_of(&request) {
            return if waiting.id() == request.id() { Ok(false) } else { Err(Unpooled::Rival) };
        }
        if !self.has_room(origin, &request) {
            return Err(Unpooled::Full);
        }
        if request.fee > Amount::ZERO {
            let promised = self.fees_promised.get(&request.account).copied().unwrap_or_default();
            let promised = promised.checked_add(request.fee).filter(|&fees| fees <= balance);
            self.fees_promised.insert(request.account, promised.ok_or(Unpooled::FeesPromised)?);
        }
        self.arrivals += 1;
        self.places.insert(ticket(&request), (origin, self.arrivals));
        let queue = self.queues.entry(origin).or_default();
        queue.bytes += cost_bytes(&request);
        queue.by_arrival.insert(self.arrivals, Waiting { request, since: now });
        Ok(true)
    }

    /// Drops whichever request has the nonce that `confirmed` spent.
    pub fn retire(&mut self, confirmed: &Request) {
        self.remove(ticket(confirmed));
    }

    /// The oldest requests of each origin in turn that `parent` admits. They stay in the pool,
    /// because the block may never be confirmed.
    pub fn select(&self, parent: &State, mut budget: Budget) -> Vec<Request> {
        let mut queues: Vec<_> = self.queues.values().map(|q| q.by_arrival.values()).collect();
        let mut selected = Vec::new();
        while !queues.is_empty() {
            queues.retain_mut(|queue| {
                let next = queue.find(|waiting| parent.admit(&waiting.request).is_ok());
                let next = next.filter(|waiting| budget.spend(&waiting.request));
                selected.extend(next.map(|waiting| waiting.request.clone()));
                next.is_some()
            });
        }
        selected
    }

    /// Drops requests that have waited since `cutoff` and that `confirmed` no longer admits. It
    /// looks at `checks` of each origin at most.
    pub fn sweep(&mut self, confirmed: &State, cutoff: SystemTime, checks: usize) {
        let old = self.queues.keys().flat_map(|&origin| self.overdue(origin, cutoff).take(checks));
        let dead: Vec<_> = old.filter(|old| confirmed.admit(old).is_err()).map(ticket).collect();
        dead.into_iter().for_each(|ticket| self.remove(ticket));
    }

    /// The requests of `origin` that have waited since `cutoff`, oldest first.
    pub fn overdue(&self, origin: Seat, cutoff: SystemTime) -> impl Iterator<Item = &Request> {
        let queue = self.queues.get(&origin).into_iter().flat_map(|q| q.by_arrival.values());
        queue.take_while(move |waiting| waiting.since <= cutoff).map(|waiting| &waiting.request)
    }

    /// The requests of `origin` after the one that `cursor` marks, each with its own mark.
    pub fn after(&self, origin: Seat, cursor: u64) -> impl Iterator<Item = (u64, &Request)> {
        let queue = self.queues.get(&origin).into_iter();
        let later = queue.flat_map(move |queue| queue.by_arrival.range(cursor + 1..));
        later.map(|(&arrival, waiting)| (arrival, &waiting.request))
    }

    fn with_ticket_of(&self, request: &Request) -> Option<&Request> {
        let (origin, arrival) = self.places.get(&ticket(request))?;
        Some(&self.queues.get(origin)?.by_arrival.get(arrival)?.request)
    }

    fn remove(&mut self, ticket: Ticket) {
        let Some((origin, arrival)) = self.places.remove(&ticket) else { return };
        let queue = self.queues.get_mut(&origin).expect("a place is in a queue");
        let request = queue.by_arrival.remove(&arrival).expect("a place holds a request").request;
        queue.bytes -= cost_bytes(&request);
        if let Some(promised) = self.fees_promised.get_mut(&request.account) {
            *promised -= request.fee;
            if *promised == Amount::ZERO {
                self.fees_promised.remove(&request.account);
            }
        }
    }
}

fn ticket(request: &Request) -> Ticket {
    (request.account, request.nonce)
}

fn cost_bytes(request: &Request) -> usize {
    request.size_bytes() + OVERHEAD_BYTES
}
