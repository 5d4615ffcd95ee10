//! Quay's confirmed blocks, and the requests on their way into one.
//!
//! Each block is executed once. A node's replica is a place in this one log, which leaves out
//! the idle blocks that changed nothing.

use std::{collections::BTreeMap, rc::Rc};

use bitcoin::Amount;
use quay_state::{
    AccountId, Action, Body, Digest, Event, Execution, Expiry, Nonce, Outcome, QuayHeight, Request,
    SequencerIndex, Signature, Slot, State,
    bridge::{BridgeAction, Facts, SeatAction},
    codec,
};

/// A confirmed block and what it did.
pub(crate) struct Confirmed {
    /// It counts idle blocks, so it may be above the block's place in the log.
    pub(crate) height: QuayHeight,
    pub(crate) digest: Digest,
    pub(crate) state: Rc<State>,
    pub(crate) facts: Option<Facts>,
    pub(crate) proposer: SequencerIndex,
    pub(crate) requests: Vec<(Request, Outcome)>,
    pub(crate) events: Vec<Event>,
}

/// Names a request that was sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RequestNumber(u64);

pub(crate) struct Quay {
    pub(crate) log: Vec<Confirmed>,
    /// How many blocks were confirmed, idle ones included.
    pub(crate) blocks: u64,
    pub(crate) digest: Digest,
    /// By the tick at which each arrives.
    pool: BTreeMap<(u32, RequestNumber), Request>,
    /// The height at which each request was executed or turned away.
    answers: BTreeMap<RequestNumber, usize>,
    nonces: BTreeMap<AccountId, u64>,
    posted: u64,
}

impl Quay {
    pub(crate) fn new(state: State) -> Self {
        let (state, proposer) = (Rc::new(state), SequencerIndex(0));
        let (facts, requests, events, pool, answers, nonces) = Default::default();
        let (height, digest) = (QuayHeight::GENESIS, Digest([0; 32]));
        let log = vec![Confirmed { height, digest, state, facts, proposer, requests, events }];
        Self { log, blocks: 0, digest, pool, answers, nonces, posted: 0 }
    }

    pub(crate) fn height(&self) -> usize {
        self.log.len() - 1
    }

    pub(crate) fn state(&self) -> Rc<State> {
        self.log[self.height()].state.clone()
    }

    /// The place in the log of the last block at or below `height`.
    pub(crate) fn place_of(&self, height: QuayHeight) -> usize {
        self.log.partition_point(|block| block.height <= height) - 1
    }

    /// A request that never expires can land at any later time.
    pub(crate) fn post(
        &mut self,
        arrival_tick: u32,
        account: AccountId,
        action: impl Into<Action>,
    ) -> RequestNumber {
        self.post_expiring((arrival_tick, Expiry::LATEST), account, action.into())
    }

    pub(crate) fn post_expiring(
        &mut self,
        (arrival_tick, expiry_s): (u32, Expiry),
        account: AccountId,
        action: Action,
    ) -> RequestNumber {
        let usual = self.state().rules().fee;
        let fee = match &action {
            Action::Bridge(
                BridgeAction::Withdraw { .. }
                | BridgeAction::WithdrawWithoutDeadline { .. }
                | BridgeAction::Seat(SeatAction::Join(_)),
            ) => usual,
            Action::Bridge(BridgeAction::Advance(offer)) => offer.request_fee(usual),
            Action::PayMany { payments } => quay_state::payments_fee(usual, payments),
            Action::Lock(terms) => quay_state::lock_fee(usual, &terms.memo),
            Action::Decline { .. } => usual,
            _ => Amount::ZERO,
        };
        let nonce = self.nonces.entry(account).or_default();
        (*nonce, self.posted) = (*nonce + 1, self.posted + 1);
        let (nonce, signature) = (Nonce(*nonce), Signature([0; 64]).into());
        let request = Request { account, nonce, expiry_s, fee, action, signature };
        self.pool.insert((arrival_tick, RequestNumber(self.posted)), request);
        RequestNumber(self.posted)
    }

    /// Whether a replica at `height` shows all that will ever come of a request.
    pub(crate) fn is_answered(&self, number: RequestNumber, height: usize) -> bool {
        self.answers.get(&number).is_some_and(|answered| *answered <= height)
    }

    pub(crate) fn has_requests(&self, tick: u32) -> bool {
        self.pool.first_key_value().is_some_and(|((arrival, _), _)| *arrival <= tick)
    }

    /// Confirms an empty block if it changes nothing, and returns whether it did so.
    pub(crate) fn confirm_idle(&mut self, (proposer, time_ms): (SequencerIndex, u64)) -> bool {
        let slot =
            Slot { height: QuayHeight(self.blocks + 1), parent: self.digest, time_ms, proposer };
        let execution = Execution::begin(&self.log[self.height()].state, slot, None);
        let is_idle = execution.expect("it has no facts").finish().writes.iter().len() == 0;
        self.blocks += u64::from(is_idle);
        is_idle
    }

    /// Confirms a block of these facts and of the requests that have arrived by `tick`, if any.
    pub(crate) fn confirm(
        &mut self,
        (proposer, time_ms): (SequencerIndex, u64),
        facts: Option<Facts>,
        tick: Option<u32>,
    ) {
        self.blocks += 1;
        let slot = Slot { height: QuayHeight(self.blocks), parent: self.digest, time_ms, proposer };
        let mut body =
            Body { facts: facts.as_ref().map(|it| codec::encode(it).into()), requests: Vec::new() };
        let mut execution = Execution::begin(&self.state(), slot, body.facts.as_ref())
            .expect("a quorum voted for these facts");
        while tick.is_some_and(|tick| self.has_requests(tick))
            && let Some(((_, number), request)) = self.pool.pop_first()
        {
            self.answers.insert(number, self.log.len());
            if execution.apply(&request).is_ok() {
                body.requests.push(request);
            }
        }
        self.digest = Digest::of("simulation/quay", &(self.digest, body.digest()));
        let effects = execution.finish();
        let outcomes = effects.outcomes.into_iter().map(|(_, outcome)| outcome);
        let requests = body.requests.into_iter().zip(outcomes).collect();
        let (state, events) = (Rc::new(effects.state), effects.events);
        let (height, digest) = (slot.height, self.digest);
        self.log.push(Confirmed { height, digest, state, facts, proposer, requests, events });
    }
}
