//! Turns measured in time, on an engine that counts views.
//!
//! A turn has a view for each slot. If blocks come more slowly, the leader ends its turn on time by
//! declining to propose, and the others skip the views that are left. If it doesn't, they refuse its
//! blocks. The first block of a turn is always allowed, so a turn shorter than a view still makes one.
//! On slow links the last is allowed too, since skipping a view takes as long as filling it.

#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_consensus::marshal::ancestry;
use commonware_consensus::simplex::types::Context;
use commonware_consensus::types::View;
use commonware_cryptography::Digested;
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256::Digest;
use commonware_runtime::Clock;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::closing::Closing;
use crate::epoch_context::EpochContext;
use crate::pace::{EnginePace, Rest};
use crate::rejoin::{Guard, Haste};
use crate::{Block, Committee, Scheme, Seat, Status, Timing};

/// A block, then its parent, and so on back. Some of them may not be confirmed yet.
pub type Ancestry = BoxStream<'static, Block>;

/// Where in the engine's sequence of views a block is proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ViewStage {
    /// Whose turn it is.
    pub leader: Seat,
    /// The block's epoch.
    pub epoch: u64,
    /// The block's view.
    pub view: u64,
    /// Its parent's.
    pub parent_view: u64,
    /// How long the turn has lasted, by this node's clock. It is zero for a turn's first block.
    pub turn_age: Duration,
}

impl ViewStage {
    /// Whether a node with this `status` has left the parent's view. Until then it is running ahead.
    pub fn has_notarized_parent(&self, status: &Status) -> bool {
        (status.epoch, status.view) > (self.epoch, self.parent_view)
    }
}

/// A leader's chance to make a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opening {
    /// How long to wait for work.
    pub until: SystemTime,
    /// Whether to make a block even if none comes. If not, the turn is over, or the leader rests.
    pub heartbeat: bool,
    /// Whether a peer has asked for blocks, so that one is made without waiting for work. Any other
    /// wait stands, or a cheat that kept asking would keep a busy Quay's blocks small.
    pub is_hasty: bool,
}

impl Opening {
    /// A block with no wait at all.
    pub const AT_ONCE: Self =
        Self { until: SystemTime::UNIX_EPOCH, heartbeat: true, is_hasty: true };
}

/// What is being ordered. The engine drops these futures when their view ends.
pub trait Application: Send + Sync + 'static {
    /// Makes a block on top of `parent` as soon as there is work. `None` gives up the turn.
    fn propose(
        &self,
        stage: ViewStage,
        parent: Ancestry,
        opening: Opening,
    ) -> BoxFuture<'_, Option<Block>>;

    /// Holds on to a turn that has run out, at most until `until`, so that work gathers for the next
    /// block. The next leader alone can wait for only half of its timeout.
    fn linger(&self, _parent: Ancestry, _until: SystemTime) -> BoxFuture<'_, ()> {
        Box::pin(std::future::ready(()))
    }

    /// Whether nothing waits, and an empty block on the newest confirmed one would change nothing.
    fn is_quiet(&self) -> bool {
        false
    }

    /// Whether the first block of `ancestry` deserves a vote. It stays pending while that may change.
    fn verify(&self, stage: ViewStage, ancestry: Ancestry) -> BoxFuture<'_, bool>;
}

/// When the current turn began and the last block was made, by this node's clock alone.
struct TurnClock {
    timing: Timing,
    turn: View,
    began: SystemTime,
    last_block: SystemTime,
}

impl TurnClock {
    /// How long the turn of `view` has lasted, or `None` if `view` opens it.
    fn age(&mut self, view: View, now: SystemTime) -> Option<Duration> {
        let turn = view.term_start(self.timing.views_a_turn());
        if turn > self.turn {
            (self.turn, self.began) = (turn, now);
        }
        (view != turn).then(|| now.duration_since(self.began).unwrap_or_default())
    }

    fn is_worth_filling(&self, view: View, stretch: u32) -> bool {
        let next = view.next();
        stretch > 1 && next.term_start(self.timing.views_a_turn()) == next
    }

    fn opening(&mut self, view: View, now: SystemTime, stretch: u32) -> Option<Opening> {
        let heartbeat = self.timing.heartbeat();
        let left = match self.age(view, now) {
            Some(age) if !self.is_worth_filling(view, stretch) => {
                self.timing.turn.checked_sub(age)?
            }
            _ => heartbeat,
        };
        let until = now + left.min(heartbeat);
        Some(Opening { until, heartbeat: left >= heartbeat, is_hasty: false })
    }

    fn next_slot(&self, now: SystemTime) -> SystemTime {
        self.last_block.min(now) + self.timing.slot()
    }

    /// The latest that a leader may linger in a turn that has run out. It is well before the others
    /// would time out.
    fn last_call(&self, now: SystemTime) -> SystemTime {
        self.last_block.min(now) + self.timing.heartbeat() / 2
    }

    /// Whether the leader has overrun its turn, so that its block in `view` gets no vote. An honest
    /// leader's last block may be late by as long as any proposal may take.
    fn is_overdue(&mut self, view: View, now: SystemTime, stretch: u32) -> bool {
        let allowed = self.timing.turn + self.timing.leader_timeout * stretch;
        self.age(view, now).is_some_and(|age| age > allowed)
            && !self.is_worth_filling(view, stretch)
    }
}

/// Wraps an [`Application`], so that it proposes and votes only within the leader's turn.
#[derive(Clone)]
pub(crate) struct Turns {
    application: Arc<dyn Application>,
    committee: Committee,
    closing: Closing,
    guard: Guard,
    haste: Haste,
    pace: EnginePace,
    rest: Rest,
    status: watch::Receiver<Status>,
    clock: Arc<Mutex<TurnClock>>,
}

impl Turns {
    pub fn new(
        application: Arc<dyn Application>,
        epoch_context: EpochContext,
        status: watch::Receiver<Status>,
    ) -> Self {
        let EpochContext { member, timing, closing, guard, haste, pace, rest, .. } = epoch_context;
        let (committee, never) = (member.committee, SystemTime::UNIX_EPOCH);
        let clock = TurnClock { timing, turn: View::zero(), began: never, last_block: never };
        let clock = Arc::new(Mutex::new(clock));
        Self { application, committee, closing, guard, haste, pace, rest, status, clock }
    }

    /// Whether to put off the block that `opening` calls for, in a view that began at `began`.
    fn may_rest(&self, view: View, began: SystemTime, opening: Opening) -> bool {
        let timing = self.clock.lock().timing;
        opening.heartbeat
            && params::quay_rests(timing.turn)
            && view != view.term_start(timing.views_a_turn())
            && opening.until < began + params::QUAY_REST_MAX
            && !self.haste.covers(view)
            && self.application.is_quiet()
    }

    fn stage(&self, context: &Context<Digest, PublicKey>, now: SystemTime) -> ViewStage {
        ViewStage {
            leader: self.committee.seat(&context.leader).expect("leaders are in the committee"),
            epoch: self.committee.epoch(),
            view: context.round.view().get(),
            parent_view: context.parent.0.get(),
            turn_age: self.clock.lock().age(context.round.view(), now).unwrap_or_default(),
        }
    }
}

impl<E: Clock> commonware_consensus::Application<E> for Turns {
    type SigningScheme = Scheme;
    type Context = Context<Digest, PublicKey>;
    type Block = Block;
    type Input = ();

    async fn propose(
        &mut self,
        (runtime, context): (E, Self::Context),
        mut ancestry: impl ancestry::Ancestry<Block>,
        (): (),
    ) -> Option<Digested<Block>> {
        let (view, now) = (context.round.view(), runtime.current());
        let parent = ancestry.next().await?;
        if self.closing.is_last(&parent.inner().id) || !self.guard.may_endorse(view) {
            return None;
        }
        let opening = self.clock.lock().opening(view, now, self.pace.stretch());
        let Some(opening) = opening else {
            let until = self.clock.lock().last_call(now);
            self.application.linger(erase([parent], ancestry), until).await;
            return None;
        };
        let mut opening = Opening { is_hasty: self.haste.covers(view), ..opening };
        let next_slot = self.clock.lock().next_slot(now);
        runtime.sleep_until(next_slot).await;
        let (stage, began) = (self.stage(&context, now), now);
        let chain = move || erase([parent.clone()], ancestry.clone());
        let block = loop {
            let may_rest = self.may_rest(view, began, opening);
            let offered = Opening { heartbeat: opening.heartbeat && !may_rest, ..opening };
            let block = self.application.propose(stage, chain(), offered).await;
            let now = runtime.current();
            if block.is_some() || !may_rest || now < opening.until {
                break block?;
            }
            let is_settled = self.status.borrow().is_confirmed_before(view.get());
            if is_settled && !self.rest.is_awake() && self.may_rest(view, began, opening) {
                self.rest.announce(view);
                opening = self.clock.lock().opening(view, now, self.pace.stretch())?;
                opening.until = opening.until.min(began + params::QUAY_REST_MAX);
            } else {
                break self.application.propose(stage, chain(), Opening::AT_ONCE).await?;
            }
        };
        self.clock.lock().last_block = runtime.current();
        let digest = block.id.digest.into();
        Some(Digested::precomputed(block, digest))
    }

    async fn verify(
        &mut self,
        (runtime, context): (E, Self::Context),
        mut ancestry: impl ancestry::Ancestry<Block>,
    ) -> bool {
        let (view, now) = (context.round.view(), runtime.current());
        self.clock.lock().last_block = now;
        self.pace.note_block(context.round);
        if self.clock.lock().is_overdue(view, now, self.pace.stretch()) {
            return false;
        }
        let (Some(block), Some(parent)) = (ancestry.next().await, ancestry.next().await) else {
            return false;
        };
        if self.closing.is_last(&parent.inner().id) {
            return false;
        }
        self.application.verify(self.stage(&context, now), erase([block, parent], ancestry)).await
    }
}

fn erase<const N: usize>(
    taken: [Digested<Block>; N],
    rest: impl ancestry::Ancestry<Block>,
) -> Ancestry {
    futures::stream::iter(taken).chain(rest).map(|block| block.inner().clone()).boxed()
}
