//! Operators at work in a [`World`], for tests. Time moves in ticks. All of them look at the same
//! moment, and what they decide takes effect a tick later, so they can race as real ones do.
#![allow(
    clippy::unwrap_used,
    missing_docs,
    reason = "these are tests' steps, named for what they do"
)]

pub mod probe;
mod watch;

use std::{
    borrow::Cow,
    collections::BTreeMap,
    ops::{Deref, DerefMut},
};

use bitcoin::{Amount, OutPoint, Transaction, Txid};
use operator::{Duty, Keys, Mempool, Mirrored, Observation, Operator, Policy, Vetoer};
use params::KeelHeight;
use quay_state::{
    State,
    bridge::{
        Approval, BridgeAction, BridgeRefusal, LotId, Member, WithdrawalId, WithdrawalStatus,
    },
};
use testkit::{
    Cast,
    world::{By, Size, World, coins},
};
use tx_graph::OperatorId;
pub use watch::Watch;
use watcher::OpenClaim;

const TICK_MS: u64 = 100;
const TICKS_A_BLOCK: u32 = 20;

/// An operator with its vetoer.
pub struct Running {
    operator: Operator,
    pub vetoer: Vetoer,
}

impl Deref for Running {
    type Target = Operator;

    fn deref(&self) -> &Operator {
        &self.operator
    }
}

impl DerefMut for Running {
    fn deref_mut(&mut self) -> &mut Operator {
        &mut self.operator
    }
}

pub enum Trusted {
    /// The one that they are shown, as if they had executed every block.
    Shown,
    /// An earlier one, as if it were the last to be attested.
    Earlier(Box<State>),
    /// None, as in quarantine.
    Nothing,
}

pub struct Crew {
    pub world: World,
    pub policy: Policy,
    /// The live, honest operators.
    pub operators: BTreeMap<u16, Running>,
    /// The lots that their mirrors hold.
    pub mirror: BTreeMap<LotId, Mirrored>,
    /// Shown to them in place of Quay's newest state, as if they were cut off from it.
    pub stale: Option<State>,
    /// The state on which they may draw on the vault.
    pub trusted: Trusted,
    pub open_claims: Vec<OpenClaim>,
    /// Every request that they made, and Quay's answer.
    pub requests: Vec<(u16, BridgeAction, Result<(), BridgeRefusal>)>,
    /// Turned off to hold back what needs a seal.
    pub is_sealing: bool,
    /// Turned off to leave every claim to its pre-signed Take.
    pub seals_prompt_takes: bool,
    /// Whether the operators' requests reach Quay.
    pub takes_requests: bool,
    /// Turned off to leave them with Keelchain's last answers, as a slow link does.
    pub is_answering: bool,
    /// Turned off as if they had started while Quay was out of reach.
    pub is_caught_up: bool,
    /// How far their views of Keelchain are behind. No reorg may come while this is set.
    pub lag_blocks: u32,
    /// Whether they tell Quay of their coins, as nodes do. Quay then gives no deadline that those
    /// can't meet, so a test that overloads poor operators leaves this off.
    pub is_reporting: bool,
    /// How many times they have asked about the mempool.
    pub looks: usize,
    answers: BTreeMap<u16, Mempool>,
    decided: Vec<(u16, Duty)>,
    sealed: Vec<Txid>,
    now_ms: u64,
}

impl Crew {
    /// Four operators with 1,000 coins each, and lots of 100.
    pub fn small() -> Self {
        Self::new(4, 0, vec![coins(100); 12], coins(1_000))
    }

    /// Four operators under a veto of `veto_operators`, of which only the first `honest` are at work.
    pub fn with_veto(veto_operators: u16, honest: u16) -> Self {
        let mut crew = Self::new(4, veto_operators, vec![coins(100); 4], coins(1_000));
        crew.keep_only(|id| id < honest);
        crew
    }

    pub fn new(operators: u16, veto_operators: u16, lots: Vec<Amount>, each: Amount) -> Self {
        Self::of(Cast::new(operators, 4, veto_operators).unwrap(), lots, each)
    }

    pub fn of(cast: Cast, lots: Vec<Amount>, each: Amount) -> Self {
        let operators = cast.operators.len() as u16;
        let size = Size { stake_outputs: lots.len() as u32 + 16, lots, lanes: 12 };
        let mut world = World::sized(cast, |_| {}, &size);
        let wallet = |id| world.cast.context.wallet(OperatorId(id)).unwrap().holding(each);
        world.keelchain.faucet(&Vec::from_iter((0..operators).map(wallet))).unwrap();
        world.mine(1);
        let mut crew = Self::in_world(world);
        (0..operators).for_each(|id| crew.restart(id));
        crew.run(2);
        crew
    }

    /// No operator is at work until it is [restarted](Self::restart).
    pub fn in_world(world: World) -> Self {
        Self {
            world,
            policy: Policy::default(),
            operators: BTreeMap::new(),
            mirror: BTreeMap::new(),
            stale: None,
            trusted: Trusted::Shown,
            open_claims: Vec::new(),
            requests: Vec::new(),
            is_sealing: true,
            seals_prompt_takes: true,
            takes_requests: true,
            is_answering: true,
            is_caught_up: true,
            lag_blocks: 0,
            is_reporting: false,
            looks: 0,
            answers: BTreeMap::new(),
            decided: Vec::new(),
            sealed: Vec::new(),
            now_ms: 0,
        }
    }

    /// Starts an operator with nothing but its keys.
    pub fn restart(&mut self, id: u16) {
        let cast = &self.world.cast;
        let veto = cast.context.roster().veto_key.map(|_| cast.veto);
        let keys = Keys { id: OperatorId(id), keypair: cast.operators[usize::from(id)], veto };
        let operator = Operator::new(keys, self.policy.clone(), &self.world.state).unwrap();
        self.operators.insert(id, Running { operator, vetoer: Vetoer::new(keys, &self.policy) });
        self.decided.retain(|(by, _)| *by != id);
    }

    pub fn keep_only(&mut self, is_kept: impl Fn(u16) -> bool) {
        self.operators.retain(|id, _| is_kept(*id));
    }

    pub fn run(&mut self, blocks: u32) {
        for _ in 0..blocks {
            self.work();
            self.world.mine(1);
        }
    }

    /// As [`Self::run`], while honest coordinators get every plan signed and sent, migrations included.
    pub fn run_signing(&mut self, blocks: u32) {
        for _ in 0..blocks {
            self.run(1);
            self.world.sign_all();
        }
    }

    /// One block's worth of time, with no block.
    pub fn work(&mut self) {
        // Live operators answer heartbeats, so those that were listed in an earlier block are back.
        for id in self.operators.keys() {
            let member = quay_state::bridge::Member::Operator(OperatorId(*id));
            if self.world.state.away_since.contains(&member) {
                self.world.unlist(member);
            }
        }
        if self.is_sealing {
            self.world.store_take_seals();
        }
        self.ticks(TICKS_A_BLOCK);
    }

    pub fn ticks(&mut self, count: u32) {
        for _ in 0..count {
            self.now_ms += TICK_MS;
            for (id, duty) in std::mem::take(&mut self.decided) {
                self.perform(id, duty);
            }
            self.decide();
        }
    }

    /// A tick in which what they decide takes effect at once. Returns whether they did anything.
    pub fn act(&mut self) -> bool {
        self.ticks(1);
        let duties = std::mem::take(&mut self.decided);
        let has_acted = !duties.is_empty();
        duties.into_iter().for_each(|(id, duty)| self.perform(id, duty));
        has_acted
    }

    fn decide(&mut self) {
        let mut view = Cow::Borrowed(&self.world.view);
        (0..self.lag_blocks).for_each(|_| view.to_mut().disconnect());
        let (keelchain, view) = (&self.world.keelchain, &*view);
        // Most operators are light, so no decision may read any other table.
        let state = &self.stale.as_ref().unwrap_or(&self.world.state).to_light();
        let observation = Observation {
            state,
            checked: state,
            trusted: match &self.trusted {
                Trusted::Shown => Some(state),
                Trusted::Earlier(earlier) => Some(earlier),
                Trusted::Nothing => None,
            },
            view,
            open_claims: &self.open_claims,
            pending: &[],
            sealed: &self.sealed,
            is_caught_up: self.is_caught_up,
            is_betrayed: false,
            now_ms: self.now_ms,
        };
        let shares = Vec::from_iter(self.operators.values().filter_map(|it| {
            Some((state.key_of(Member::Operator(it.keys().id))?, it.vetoer.shares()))
        }));
        for (id, Running { operator, vetoer }) in &mut self.operators {
            if operator.wallet_mut().follow(view) {
                let found = probe::scan(keelchain, operator.wallet());
                operator.wallet_mut().restore(view.tip().unwrap(), &found);
            }
            if vetoer.lacks_shares() {
                shares.iter().for_each(|(key, shares)| vetoer.hear_shares(*key, shares));
            }
            let mirror = |lot| self.mirror.get(&lot).cloned();
            let briefing = operator.briefing(observation.checked.clone().into(), view);
            let vetoes = vetoer.review(view, &briefing, mirror, self.now_ms);
            self.decided.extend((!vetoes.is_empty()).then_some((*id, Duty::Send(vetoes))));
            operator.hear_vetoer(vetoer.findings());
            let duties = if self.is_answering {
                let mempool =
                    operator.questions(&observation).map(|asked| probe::mempool(keelchain, &asked));
                let duties = operator.step(&observation, mempool.as_ref());
                self.looks += usize::from(mempool.is_some());
                self.answers.extend(mempool.map(|it| (*id, it)));
                duties
            } else {
                operator.step_ahead(&observation, &self.answers[id])
            };
            let report = self.is_reporting.then(|| operator.report_float(&observation)).flatten();
            self.decided.extend(duties.into_iter().chain(report).map(|duty| (*id, duty)));
        }
    }

    /// Keelchain may refuse any of these, as it may a real operator's.
    fn perform(&mut self, id: u16, duty: Duty) {
        let package = match duty {
            Duty::Request(_) if !self.takes_requests => return,
            Duty::Request(action) => {
                let answer = self.world.ask(By::Operator(id), action.clone()).map(drop);
                return self.requests.push((id, action, answer));
            }
            Duty::Send(transactions) => {
                return transactions
                    .into_iter()
                    .for_each(|it| drop(self.world.keelchain.submit(it)));
            }
            Duty::SendPackage(package) => package.to_vec(),
            Duty::StoreUnsweep { unsweep, operator, draft } => {
                let state = &self.world.state;
                let approved = state.approved(Approval::Unsweep { unsweep, operator });
                let (Ok(approved), true) = (approved, self.is_sealing) else { return };
                assert_eq!(approved[0].seal_sighashes(), draft.seal_sighashes());
                let sealed = self.world.cast.seal(*draft).unwrap();
                let action = state.store_unsweep_request((unsweep, operator), &sealed).unwrap();
                return self.perform(id, Duty::Request(action));
            }
            Duty::SendSealed { approval, draft, claim } => {
                let Ok(approved) = self.world.state.approved(approval) else { return };
                assert_eq!(approved[0].seal_sighashes(), draft.seal_sighashes());
                let is_prompt = matches!(approval, Approval::PromptTake { .. });
                if !self.is_sealing || (is_prompt && !self.seals_prompt_takes) {
                    return;
                }
                if !self.sealed.contains(&draft.txid()) {
                    self.sealed.push(draft.txid());
                }
                let sealed = self.world.cast.seal(*draft).unwrap().finish().unwrap();
                claim.into_iter().chain([sealed]).collect()
            }
        };
        self.world.keelchain.submit_package(package).unwrap();
    }

    /// Runs a block, and then asks for a withdrawal, which no operator has yet seen.
    pub fn batch(&mut self, amount: Amount) -> WithdrawalId {
        self.run(1);
        self.world.withdraw(amount)
    }

    /// Blocks from a buried withdrawal's request to its payout.
    pub fn wait_blocks(&self, id: WithdrawalId) -> u32 {
        let withdrawal = self.world.state.withdrawals.get(&id).unwrap();
        let WithdrawalStatus::Paid(mined) = withdrawal.status else { panic!("{withdrawal:?}") };
        mined.height.since(withdrawal.requested)
    }

    pub fn count(&self, is_it: impl Fn(&BridgeAction) -> bool) -> usize {
        self.requests.iter().filter(|(_, action, answer)| is_it(action) && answer.is_ok()).count()
    }

    pub fn offers(&self) -> usize {
        self.count(|it| matches!(it, BridgeAction::Pay { .. }))
    }

    /// What the user has been paid on Keelchain.
    pub fn paid(&self) -> Amount {
        self.world.keelchain.chain().coins_of(&self.world.user_script()).map(|it| it.1.value).sum()
    }

    /// All of an operator's confirmed coins.
    pub fn balance(&self, id: u16) -> Amount {
        let context = self.world.state.latest_context();
        let script = context.wallet(OperatorId(id)).unwrap().script_pubkey();
        self.world.keelchain.chain().coins_of(script).map(|it| it.1.value).sum()
    }

    pub fn mined_spender(&self, outpoint: OutPoint) -> Option<Txid> {
        self.world.keelchain.chain().spender(&outpoint).map(|it| it.transaction.txid)
    }

    pub fn waiting_spender(&self, outpoint: OutPoint) -> Option<Transaction> {
        let mempool = self.world.keelchain.mempool();
        Some(mempool.get(&mempool.spender(&outpoint)?)?.transaction.body.clone())
    }

    pub fn assert_in_good_standing(&self) {
        for (id, operator) in &self.operators {
            let row = self.world.state.operators.get(&OperatorId(*id)).unwrap();
            assert_eq!(
                (row.barred_until, row.ejected, operator.breach()),
                (KeelHeight(0), false, None)
            );
        }
    }
}
