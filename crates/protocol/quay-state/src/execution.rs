//! Applying a block's body to a state. Proposing and checking a block take the same steps.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    AccountId, Action, Amount, Blob, Body, BridgeEntry, Candidacy, CommitteeRefusal, Event,
    MAX_BODY_BYTES, Outcome, Refusal, Rejection, Request, RequestId, SequencerIndex, Slot, State,
    Successor, Writes,
    authority::Authority,
    bridge::{BridgeAction, Facts, Step},
    budget::Budget,
    codec,
    payment_counts::Counted,
};

/// An account with no more runs of nonces than this is written free of any budget.
const FREE_NONCE_RUNS: usize = 64;

/// Why no honest sequencer would have proposed a body.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum InvalidBody {
    #[error("there is no sequencer {0}")]
    UnknownProposer(SequencerIndex),
    #[error("the body takes more than {MAX_BODY_BYTES} bytes")]
    TooLarge,
    #[error("the requests take more work than one block may")]
    OverBudget,
    #[error("the facts are malformed or impossible, or this Quay has no bridge")]
    BadFacts,
    #[error("request {id} may not be in the block: {reason}")]
    Inadmissible { id: RequestId, reason: Rejection },
}

/// All that a block did.
pub struct Effects {
    /// The state after it.
    pub state: State,
    /// The rows that it changed.
    pub writes: Writes,
    /// Its entry in the bridge log, if it made one.
    pub bridge_entry: Option<BridgeEntry>,
    /// One for each request, in order, and then one for each [`crate::Leg`] among the events.
    pub outcomes: Vec<(RequestId, Outcome)>,
    /// In the order that they happened.
    pub events: Vec<Event>,
    /// Who took a seat as it ended.
    pub successor: Option<Successor>,
}

/// A block being applied, request by request. It checks everything but signatures.
pub struct Execution {
    state: State,
    slot: Slot,
    facts: Option<Blob>,
    /// Whether the facts brought a Keelchain block, or the last part of one.
    new_tip: bool,
    /// Whether it holds a request that is not a member's duty.
    has_users_request: bool,
    fee_account: AccountId,
    room_bytes: usize,
    /// Duties have a budget of their own. They go first in a block, so cheats could use up one that
    /// they shared with users.
    duties_budget: Budget,
    users_budget: Budget,
    /// Apart from the others, so that only requests that write large accounts can wait for it.
    nonce_runs_budget: Budget,
    /// The accounts that it was charged for. A block writes each once.
    large_accounts: BTreeSet<AccountId>,
    payments_budget: Budget,
    /// Whether the request in hand would write more than a whole budget of such accounts. A budget's
    /// last request may overdraw it, and a thousand payees could do so several times over.
    writes_too_much: bool,
    outcomes: Vec<(RequestId, Outcome)>,
    events: Vec<Event>,
    /// The candidate that a quorum has endorsed. It takes its seat as the block ends.
    elected: Option<Candidacy>,
    /// Who has endorsed a candidate in this block. Each may do so once, since an endorsement is
    /// free and takes milliseconds to check.
    backers: BTreeSet<AccountId>,
}

impl Execution {
    /// Starts a block on top of `parent`.
    pub fn begin(parent: &State, slot: Slot, facts: Option<&Blob>) -> Result<Self, InvalidBody> {
        let proposer = parent.rules().sequencers.get(usize::from(slot.proposer.0));
        let room_bytes = MAX_BODY_BYTES.checked_sub(codec::encoded_bytes(&facts));
        let mut execution = Self {
            state: State { time_ms: slot.time_ms, ..parent.clone() },
            slot,
            facts: facts.cloned(),
            new_tip: false,
            has_users_request: false,
            fee_account: *proposer.ok_or(InvalidBody::UnknownProposer(slot.proposer))?,
            room_bytes: room_bytes.ok_or(InvalidBody::TooLarge)?,
            duties_budget: Budget::DUTIES,
            users_budget: Budget::USERS,
            nonce_runs_budget: Budget::NONCE_RUNS,
            large_accounts: BTreeSet::new(),
            payments_budget: Budget::PAYMENTS,
            writes_too_much: false,
            outcomes: Vec::new(),
            events: Vec::new(),
            elected: None,
            backers: BTreeSet::new(),
        };
        if parent.has_bridge() && !parent.first_under_rules_4.contains(&()) {
            execution.state.first_under_rules_4.insert((), slot.height);
        }
        execution.bridge().complete_target();
        if let Some(facts) = facts {
            let facts = codec::decode::<Facts>(facts)
                .ok()
                .filter(|it| parent.has_bridge() && parent.could_learn(it));
            execution.new_tip = execution.bridge().learn(&facts.ok_or(InvalidBody::BadFacts)?);
        }
        Ok(execution)
    }

    /// Applies a whole body.
    pub fn run(parent: &State, slot: Slot, body: &Body) -> Result<Effects, InvalidBody> {
        Ok(Self::of_body(parent, slot, body)?.finish())
    }

    /// As [`Execution::run`], for a node that keeps no trie: [`Effects::writes`] is incomplete.
    pub fn run_without_writes(
        parent: &State,
        slot: Slot,
        body: &Body,
    ) -> Result<Effects, InvalidBody> {
        let mut effects = Self::of_body(parent, slot, body)?.end();
        effects.state.forget_writes();
        Ok(effects)
    }

    fn of_body(parent: &State, slot: Slot, body: &Body) -> Result<Self, InvalidBody> {
        let mut execution = Self::begin(parent, slot, body.facts.as_ref())?;
        body.requests.iter().try_for_each(|request| execution.apply(request))?;
        Ok(execution)
    }

    /// Applies the next request. An error changes nothing, so a proposer can leave that request
    /// out and go on.
    pub fn apply(&mut self, request: &Request) -> Result<(), InvalidBody> {
        let (id, size_bytes) = (request.id(), request.size_bytes());
        let authority = self.state.admit_sized(request, size_bytes);
        let authority = authority.map_err(|reason| InvalidBody::Inadmissible { id, reason })?;
        let room_bytes = self.room_bytes.checked_sub(size_bytes).ok_or(InvalidBody::TooLarge)?;
        let large = self.new_large_accounts(request);
        if !large.is_empty() && self.nonce_runs_budget.is_spent() {
            return Err(InvalidBody::OverBudget);
        }
        if let Action::Bridge(action) = request.action.plain()
            && let cost @ 1.. = self.state.action_cost(request.account, action, size_bytes)
        {
            let budget = match action {
                opening if opening.is_opening() => &mut self.users_budget,
                BridgeAction::Cancel { .. }
                | BridgeAction::Withdraw { .. }
                | BridgeAction::WithdrawWithoutDeadline { .. }
                | BridgeAction::Advance(_) => &mut self.users_budget,
                _ => &mut self.duties_budget,
            };
            budget.allows(cost).then_some(()).ok_or(InvalidBody::OverBudget)?;
        }
        if let Action::PayMany { payments } = request.action.plain()
            && !self.payments_budget.allows(payments.len())
        {
            return Err(InvalidBody::OverBudget);
        }
        self.room_bytes = room_bytes;
        self.writes_too_much = Budget::NONCE_RUNS.is_less_than(large.values().sum());
        for (account, runs) in large.into_iter().filter(|_| !self.writes_too_much) {
            self.large_accounts.insert(account);
            self.nonce_runs_budget.charge(runs);
        }

        self.has_users_request = self.has_users_request || !self.is_duty(request);
        if !request.is_free_to_strangers() {
            self.state.charge(request);
        }
        let burned = self.state.rules().burned_of(request);
        if burned > Amount::ZERO {
            self.state.burned.upsert((), |sum| *sum += burned);
        }
        self.state.credit(self.fee_account, request.fee - burned);
        let outcome = match self.act_within(authority, request) {
            Ok(number) => {
                self.state.use_key(request, self.slot.height, number);
                Outcome::Accepted { number }
            }
            Err(refusal) => Outcome::Refused(refusal),
        };
        self.state.tally_request(request, outcome.is_accepted());
        self.outcomes.push((id, outcome));
        Ok(())
    }

    /// Whether a member sends `request` for the bridge's sake, as it may do on an idle bridge.
    fn is_duty(&self, request: &Request) -> bool {
        request.fee == Amount::ZERO
            && matches!(request.action, Action::Bridge(_) | Action::Endorse(_))
            && self.state.member(request.account).is_ok()
    }

    /// The large accounts that a paying request is the first in this block to write, with their runs
    /// of nonces. Duties and reclaims are free, so they never wait for these.
    fn new_large_accounts(&self, request: &Request) -> BTreeMap<AccountId, usize> {
        let (receiver, payments) = match request.action.plain() {
            Action::Transfer { to, .. } => (Some(*to), &[][..]),
            Action::PayMany { payments } => (None, &payments[..]),
            action => (self.state.paid_by_lock(action), &[][..]),
        };
        self.state.accounts.prefetch(payments.iter().map(|payment| payment.to));
        let receivers = receiver.into_iter().chain(payments.iter().map(|payment| payment.to));
        let payer = (request.fee > Amount::ZERO).then_some(request.account);
        let runs = |id| Some((id, self.state.accounts.get(&id)?.nonces.run_count()));
        let written = payer.into_iter().chain(receivers).filter_map(runs);
        written
            .filter(|(id, runs)| *runs > FREE_NONCE_RUNS && !self.large_accounts.contains(id))
            .collect()
    }

    /// Carries out a request, and counts what a hot key spends.
    fn act_within(
        &mut self,
        authority: Authority,
        request: &Request,
    ) -> Result<Option<u64>, Refusal> {
        if authority == Authority::Owners {
            return self.carry_out(request);
        }
        let mut spent = request.fee;
        let result = self
            .state
            .outlay(request, authority)
            .and_then(|amount| self.carry_out(request).inspect(|_| spent += amount));
        if spent > Amount::ZERO {
            self.state.hot_spending.upsert(request.account, |it| it.add(spent, self.slot.time_ms));
        }
        result
    }

    /// Carries out a request's action, and settles the invoice that it names, if any.
    fn carry_out(&mut self, request: &Request) -> Result<Option<u64>, Refusal> {
        let invoice = self.state.invoice_for(request)?;
        let number = self.act(request, &request.action)?;
        if let Some(invoice) = invoice {
            self.state.settle_invoice(&invoice, request, self.slot.height);
        }
        Ok(number)
    }

    /// Carries out an action whose fee is paid. An action that refuses must have changed nothing.
    fn act(&mut self, request: &Request, action: &Action) -> Result<Option<u64>, Refusal> {
        let (from, state, events) = (request.account, &mut self.state, &mut self.events);
        match *action {
            Action::Transfer { to, amount, .. } => {
                state.debit_as(Counted::Transfers(1), from, amount)?;
                state.credit_as(Counted::Transfers(1), to, amount);
                events.push(Event::Transferred { from, to, amount });
                Ok(None)
            }
            Action::PayMany { .. } if self.writes_too_much => Err(Refusal::PayeesTooLarge),
            Action::PayMany { ref payments } => {
                state.pay_many((request, payments), self.slot.height, events).map(|()| None)
            }
            Action::Lock(ref terms) => state.lock(request, terms, events).map(|()| None),
            Action::Unlock { lock, secret } => state.unlock(lock, secret, events).map(|()| None),
            Action::Decline { lock } => state.decline(lock, from, events).map(|()| None),
            Action::Bridge(ref action) => self.bridge().act(from, action),
            Action::Keyed { ref action, .. } => self.act(request, action),
            Action::CloseKey { .. } | Action::CloseInvoice { .. } => Ok(None),
            Action::Endorse(ref candidacy) => Ok(Some(self.endorse(from, candidacy.as_deref())?)),
            Action::SetPolicy(ref policy) => {
                self.state.set_policy(from, policy);
                Ok(None)
            }
        }
    }

    fn endorse(
        &mut self,
        from: AccountId,
        candidacy: Option<&Candidacy>,
    ) -> Result<u64, CommitteeRefusal> {
        if self.elected.is_some() {
            return Err(CommitteeRefusal::HandingOver);
        }
        if candidacy.is_some() && !self.backers.insert(from) {
            return Err(CommitteeRefusal::SecondInBlock);
        }
        let backers = self.state.endorse(from, candidacy)?;
        self.elected = candidacy.filter(|_| backers >= self.state.quorum()).cloned();
        Ok(backers as u64)
    }

    fn bridge(&mut self) -> Step<'_> {
        Step { state: &mut self.state, events: &mut self.events, slot: self.slot }
    }

    /// Ends the block.
    pub fn finish(self) -> Effects {
        let mut effects = self.end();
        effects.state.take_writes_into(&mut effects.writes);
        effects
    }

    fn end(mut self) -> Effects {
        // A request after the last endorsement may have changed the roster.
        let elected = self.elected.take().filter(|it| self.state.may_succeed(it).is_ok());
        if let Some(candidacy) = &elected {
            self.state.hand_over(candidacy);
        }
        self.state.tend_locks(self.slot, &mut self.events);
        self.outcomes.extend(self.events.iter().filter_map(|event| match event {
            Event::Leg(leg) => Some((leg.id(), Outcome::Accepted { number: None })),
            _ => None,
        }));
        if self.state.has_bridge() {
            if let Some(Candidacy { successor, seal_key, .. }) = &elected {
                self.bridge().reseal(successor.seat, *seal_key).expect("it has just been checked");
            }
            let (new_tip, has_users_request) = (self.new_tip, self.has_users_request);
            self.bridge().close(new_tip);
            self.bridge().commit(new_tip, has_users_request);
            let body_bytes = MAX_BODY_BYTES - self.room_bytes - codec::encoded_bytes(&None::<Blob>);
            self.bridge().set_target(new_tip, has_users_request, body_bytes as u64);
            self.state.copy_operator_accounts();
        }
        self.state.delete_empty_accounts();
        self.state.delete_old_invoices(self.slot.height);
        self.state.forget_spilled_nonces();
        // No write may follow this, or light replicas would miss it.
        let (height, mut writes) = (self.slot.height, Writes::default());
        let bridge_entry =
            self.state.log_block(height, self.facts.as_ref(), &self.events, &mut writes);
        let (Self { state, outcomes, events, .. }, successor) =
            (self, elected.map(|it| it.successor));
        Effects { state, writes, bridge_entry, outcomes, events, successor }
    }
}
