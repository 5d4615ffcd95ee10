//! Making each request wait for its turn in the [`Line`].

use super::caller::Caller;
use super::line::Line;
use bitcoin::Amount;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use tokio::sync::oneshot;

/// Each follower holds one while it waits for a block.
const REQUESTS_MAX: usize = 16_384;
/// Beyond that, a caller is let in only while it has fewer than this many, up to as many again in
/// all. So those who took all the places can't shut others out.
const MODEST_REQUESTS: usize = 64;

/// A port's requests under way. Clones share them.
#[derive(Clone)]
pub(super) struct Turns(Arc<Mutex<Books>>);

struct Books {
    line: Line<oneshot::Sender<RpcSlot>>,
    free_turns: usize,
    places: usize,
    places_by_caller: HashMap<Caller, usize>,
}

/// A request's right to ask for turns, until it is dropped.
pub(super) struct Place {
    turns: Turns,
    caller: Caller,
}

/// The right to work, until it is dropped.
pub(super) struct RpcSlot(Option<Turns>);

impl Turns {
    pub fn new(at_once: usize) -> Self {
        Self(Arc::new(Mutex::new(Books {
            line: Line::new(),
            free_turns: at_once,
            places: 0,
            places_by_caller: HashMap::new(),
        })))
    }

    /// Nothing if there is no room for another request of this caller's.
    pub fn enter(&self, caller: Caller) -> Option<Place> {
        let mut books = self.0.lock();
        let own = books.places_by_caller.get(&caller).copied().unwrap_or(0);
        let most = if own < MODEST_REQUESTS { 2 * REQUESTS_MAX } else { REQUESTS_MAX };
        (books.places < most).then(|| {
            books.places += 1;
            books.places_by_caller.insert(caller, own + 1);
            Place { turns: self.clone(), caller }
        })
    }
}

impl Place {
    /// Waits for a turn. `brought` is what the request's last turn added to the mempool's fees.
    pub async fn turn(&self, brought: Amount) -> RpcSlot {
        let called = {
            let mut books = self.turns.0.lock();
            if books.free_turns > 0 {
                books.free_turns -= 1;
                return RpcSlot(Some(self.turns.clone()));
            }
            let (waiter, called) = oneshot::channel();
            books.line.join(self.caller, brought, waiter);
            called
        };
        called.await.expect("the line outlives its places, and drops no waiter uncalled")
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut books = self.turns.0.lock();
        books.places -= 1;
        if let Some(own @ 2..) = books.places_by_caller.remove(&self.caller) {
            books.places_by_caller.insert(self.caller, own - 1);
        }
    }
}

impl Drop for RpcSlot {
    /// Passes the turn to the next in line whose caller hasn't hung up.
    fn drop(&mut self) {
        let Some(turns) = self.0.take() else { return };
        loop {
            let mut books = turns.0.lock();
            let Some(waiter) = books.line.pop() else {
                books.free_turns += 1;
                return;
            };
            drop(books);
            match waiter.send(RpcSlot(Some(turns.clone()))) {
                Ok(()) => return,
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
    }
}
