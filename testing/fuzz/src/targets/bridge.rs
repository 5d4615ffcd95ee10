//! Fuzzes Quay's state machine, from any point of an honest run onwards.

use std::collections::BTreeMap;

use bitcoin::{Amount, OutPoint};
use operator::{Keys, Mempool, Observation, Operator, Policy, Spending};
use quay_state::bridge::Tallied;
use quay_state::{
    Action, Blob, Body, Execution, Nonce, QuayHeight, Request, SequencerIndex, Slot, State,
    bridge::{Facts, WithdrawalStatus},
    codec,
};
use testkit::world::{By, RATE, coins};
use tx_graph::OperatorId;

use crate::{Tape, Target, history::History};

const BLOCKS_MAX: usize = 24;
const SENDERS: [By; 7] = [
    By::User,
    By::Stranger,
    By::Operator(0),
    By::Operator(1),
    By::Operator(3),
    By::Sequencer(0),
    By::Sequencer(3),
];

/// Anyone sends anything, while the facts stay true. No request may create a coin.
pub fn requests() -> Target {
    let mut quay = Fork::new();
    Box::new(move |tape| {
        let (run, mut next) = quay.start(tape);
        let blocks = quay.histories[run].blocks.len();
        tape.repeat(BLOCKS_MAX, |tape| {
            let honest = quay.histories[run].blocks[next % blocks].1.requests.first().cloned();
            next += 1;
            if let Some(request) = if tape.one_in(2) { quay.hostile(tape) } else { honest } {
                quay.submit(request);
            } else if let Ok(Some(facts)) = quay.histories[run].view.news(&quay.state) {
                assert!(quay.learn(&facts), "true facts were refused");
            }
            quay.state.check_invariants().unwrap_or_else(|defect| panic!("{defect}"));
        });
    })
}

/// A captured Quay certifies any facts. Operators execute its blocks, and must live to veto.
pub fn facts() -> Target {
    let mut quay = Fork::new();
    Box::new(move |tape| {
        let (run, mut next) = quay.start(tape);
        let blocks = quay.histories[run].blocks.len();
        tape.repeat(BLOCKS_MAX, |tape| {
            let history = &quay.histories[run];
            let Body { facts, mut requests } = history.blocks[next % blocks].1.clone();
            next += 1;
            let Some(facts) = facts else { return quay.submit(requests.remove(0)) };
            let mut facts: Facts = codec::decode(&facts).unwrap();
            if tape.one_in(2) {
                let donor = tape.pick(&quay.eventful);
                if tape.one_in(4) {
                    facts = Facts { tip: facts.tip, buried: facts.buried, ..donor.clone() };
                }
                let watched = Vec::from_iter(quay.state.watches.iter().map(|(at, _)| at));
                let Some(lie) = tape.crossed(&facts, &(&facts, donor, watched)) else { return };
                if history.view.agrees(&quay.state, &lie) == Ok(true) {
                    assert!(history.view.holds(lie.tip), "a voter agreed to an unknown block");
                }
                facts = lie;
            }
            quay.learn(&facts);
            let _lies_may_break_them = quay.state.check_invariants();
        });
        operate(&quay.state, &quay.histories[run]);
    })
}

/// A snapshot's rows, from every table that the honest runs fill, and put in any other table too.
pub fn rows() -> Target {
    let mut samples = BTreeMap::new();
    for (state, _) in History::all().iter().flat_map(|it| &it.blocks) {
        samples.extend(state.entries().map(|it| ((it.key[0], it.value.len()), it)));
    }
    let samples = Vec::from_iter(samples.into_values());
    Box::new(move |tape| {
        let (mut key, donor) = (tape.pick(&samples).key.to_vec(), tape.pick(&samples));
        if !tape.one_in(4) {
            key = donor.key.to_vec();
        }
        if tape.one_in(4) {
            key = [&[tape.below(256) as u8], &tape.bytes(&key[1..])[..]].concat();
        }
        let mut state = State::default();
        if state.restore_entry(&key, &tape.bytes(&donor.value)).is_ok() {
            let (row, mut copy) = (state.entries().next().unwrap(), State::default());
            copy.restore_entry(&row.key, &row.value).unwrap();
            assert_eq!(copy.read(&row.key), Some(row.value), "a row changes as it is passed on");
        }
    })
}

/// Has an operator decide, and a sequencer draft its own transactions, on whatever Quay now says.
fn operate(state: &State, History { view, world, .. }: &History) {
    let keys = Keys { id: OperatorId(0), keypair: world.cast.operators[0], veto: None };
    let mut operator = Operator::new(keys, Policy::default(), state).unwrap();
    let coin = (
        OutPoint::null(),
        world.cast.context.wallet(keys.id).unwrap().holding(coins(300)),
        view.first(),
    );
    operator.wallet_mut().restore(view.tip().unwrap(), &[coin]);
    let observation = Observation {
        state,
        checked: state,
        trusted: Some(state),
        view,
        open_claims: &[],
        pending: &[],
        sealed: &[],
        is_caught_up: true,
        is_betrayed: false,
        now_ms: 0,
    };
    let questions = operator.questions(&observation).unwrap_or_default();
    let spendings = questions.into_iter().map(|it| (it, Spending::Unspent)).collect();
    operator.step(&observation, Some(&Mempool { fee_rate: RATE, floor: RATE, spendings }));
    state.own_approvals().into_iter().for_each(|approval| drop(state.approved(approval)));
}

/// A state that has left the honest runs.
struct Fork {
    histories: Vec<History>,
    requests: Vec<Request>,
    /// The honest facts that said more than that a block came.
    eventful: Vec<Facts>,
    senders: Vec<quay_state::AccountId>,
    state: State,
    nonce: u64,
}

impl Fork {
    fn new() -> Self {
        let histories = History::all();
        let bodies = || histories.iter().flat_map(|it| &it.blocks).map(|(_, body)| body);
        let mut requests = Vec::from_iter(bodies().flat_map(|body| body.requests.clone()));
        let action = Action::transfer(By::Operator(0).key().id(), Amount::ONE_BTC);
        requests.push(Request { action, fee: Amount::from_sat(10), ..requests[0].clone() });
        let facts = bodies().filter_map(|body| codec::decode::<Facts>(body.facts.as_ref()?).ok());
        let eventful =
            facts.filter(|it| it.arrivals.len() + it.spends.len() + it.false_claims.len() > 0);
        let (eventful, senders) = (eventful.collect(), SENDERS.map(|by| by.key().id()).into());
        Self { requests, eventful, senders, histories, state: State::default(), nonce: 0 }
    }

    fn start(&mut self, tape: &mut Tape) -> (usize, usize) {
        let run = tape.below(self.histories.len());
        let block = tape.below(self.histories[run].blocks.len());
        (self.state, self.nonce) = (self.histories[run].blocks[block].0.clone(), 1 << 20);
        (run, block)
    }

    fn hostile(&mut self, tape: &mut Tape) -> Option<Request> {
        self.nonce += 1;
        let mut request = Request { nonce: Nonce(self.nonce), ..tape.pick(&self.requests).clone() };
        if tape.one_in(4) {
            request.account = *tape.pick(&self.senders);
        }
        if tape.one_in(8) {
            return tape.mangled(&request);
        }
        let donor = &tape.pick(&self.requests).action;
        Some(Request { action: tape.crossed(&request.action, donor)?, ..request })
    }

    fn begin(&self, facts: Option<&Blob>) -> Option<Execution> {
        let time_ms = self.histories[0].world.time_ms;
        let slot = Slot::new(QuayHeight(self.nonce), time_ms, SequencerIndex(0));
        Execution::begin(&self.state, slot, facts).ok()
    }

    fn learn(&mut self, facts: &Facts) -> bool {
        let execution = self.begin(Some(&codec::encode(facts).into()));
        execution.map(|execution| self.state = execution.finish().state).is_some()
    }

    fn submit(&mut self, request: Request) {
        let _at_the_door = self.state.screen(&request);
        let mut execution = self.begin(None).unwrap();
        if execution.apply(&request).is_err() {
            return;
        }
        let (effects, idle) = (execution.finish(), self.begin(None).unwrap().finish());
        assert_eq!(owed_units(&effects.state), owed_units(&self.state), "{request:?}");
        if !effects.outcomes[0].1.is_accepted() {
            let (accounts, burned) =
                (quay_state::keys::accounts(&request.account), quay_state::keys::burned(&()));
            let fees = [accounts.bytes()[0], burned.bytes()[0]];
            // Its nonce is spent too, so a sender whose fee is all that it has is queued for
            // deletion, even if it leads the block and so gets part of the fee back.
            let is_empty = self.state.balance(&request.account) == request.fee;
            let queued = effects
                .state
                .emptied
                .iter()
                .rfind(|((_, id), _)| is_empty && *id == request.account);
            let queued = queued.map(|(key, _)| quay_state::keys::emptied(key));
            // The fee of an operator or a lender is tallied for its books, in all and by date.
            let tally = quay_state::keys::tallies(&(request.account, Tallied::RequestFees));
            let dated = (request.account, (Tallied::RequestFees, params::KeelHeight(0)));
            let tallies = [tally.bytes()[0], quay_state::keys::dated_tallies(&dated).bytes()[0]];
            // Its size counts towards the next attestation.
            let sizes = quay_state::keys::body_bytes(&());
            // A fee is activity, which is attested. The log's hash only repeats the other writes.
            let due = (request.fee > Amount::ZERO).then(|| quay_state::keys::attesting(&()));
            let log = quay_state::keys::bridge_log(&());
            let is_cost = |key: &[u8]| {
                fees.contains(&key[0])
                    || **sizes.bytes() == *key
                    || **log.bytes() == *key
                    || due.as_ref().is_some_and(|it| **it.bytes() == *key)
                    || (tallies.contains(&key[0]) && key[1..].starts_with(&tally.bytes()[1..]))
                    || queued.as_ref().is_some_and(|it| **it.bytes() == *key)
            };
            let [written, idle] = [&effects.writes, &idle.writes]
                .map(|writes| Vec::from_iter(writes.iter().filter(|it| !is_cost(it.key))));
            assert_eq!(written, idle, "refused: {request:?}");
            let burned = effects.state.total_burned() - self.state.total_burned();
            assert_eq!(burned, request.fee.min(self.state.rules().fee / 2), "{request:?}");
            let paid = self.state.balance(&request.account) - request.fee;
            assert!(effects.state.balance(&request.account) >= paid, "refused: {request:?}");
        }
        self.state = effects.state;
    }
}

/// Balances, burned fees, escrow, bonds and credit. The ledger's own sum is under test too.
fn owed_units(state: &State) -> u128 {
    let escrow = state.withdrawals.iter().filter(|(_, it)| {
        !matches!(it.status, WithdrawalStatus::Paid(_) | WithdrawalStatus::Reclaimed(_))
    });
    let balances = state.accounts.iter().map(|(_, it)| it.balance).chain([state.total_burned()]);
    let owed = (escrow.flat_map(|(_, it)| [it.amount, it.fee]))
        .chain(state.operators.iter().map(|(_, it)| it.bond))
        .chain(state.receipts.iter().map(|(_, it)| it.credit));
    balances.chain(owed).map(|amount| u128::from(amount.to_sat())).sum()
}
