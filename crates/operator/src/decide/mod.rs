//! All that an operator decides. Nothing here does I/O or reads a clock.
//!
//! | module | decides |
//! | --- | --- |
//! | `lanes`, `order`, `payouts` | which batches to pay, when, and at what fee |
//! | `credit`, `lots`, `claims` | which lots to claim, and each step to their Takes |
//! | `vetoes`, `objection`, `late`, `scrutiny` | which claims to kill, and when to stop trusting Quay |
//! | `wallet`, `funds`, `selection`, `chores`, `seeds`, `upkeep` | which coins pay for what |

mod bumps;
mod chores;
mod claims;
mod credit;
mod fees;
mod funds;
mod lanes;
mod late;
mod lots;
mod objection;
mod order;
mod payouts;
mod scrutiny;
mod seeds;
mod selection;
mod sight;
mod turn;
mod upkeep;
mod vetoes;
mod wallet;

use bitcoin::OutPoint;
use graph::{ClaimTag, Claimant, Merge, OperatorId, Signpost};
pub use lanes::{OpenBatch, open_batches};
use ledger::{
    State,
    bridge::{BlockId, BridgeAction, LotId, Member, Mined, Stragglers, View},
};
pub use objection::VetoShare;
use params::Height;
pub use scrutiny::{Breach, Scrutiny};
pub use sight::{Duty, Keys, Mempool, Rival, Sight, Spending};
pub use vetoes::OBJECTIONS_MAX;
pub use wallet::{SeedStatus, Wallet};

use self::{
    funds::Funds,
    turn::{Turn, report},
};
use crate::Policy;

/// Work that follows blocks is also done this often, in case a call failed.
const REPEAT_MS: u64 = 2_000;

/// The blocks for which some work was last done, and when.
#[derive(Debug, Clone, Copy, Default)]
struct Done(Option<(Option<BlockId>, BlockId, u64)>);

impl Done {
    fn at(sight: &Sight) -> Self {
        Self(Some((sight.view.tip(), sight.checked.keelchain().tip, sight.now_ms)))
    }

    fn is_stale(self, sight: &Sight) -> bool {
        self.0.is_none_or(|(own_tip, quay_tip, at_ms)| {
            (own_tip, quay_tip) != (sight.view.tip(), sight.checked.keelchain().tip)
                || sight.now_ms >= at_ms + REPEAT_MS
        })
    }
}

/// One operator's judgement. What it remembers only saves time and fees.
///
/// Whenever either ledger moves, and every few tens of milliseconds while it has questions: bring
/// the [`Wallet`] level, ask Keelchain its [`questions`](Self::questions), and [`step`](Self::step).
#[derive(Debug)]
pub struct Operator {
    keys: Keys,
    policy: Policy,
    wallet: Wallet,
    races: payouts::Races,
    claims: claims::Claims,
    bumps: bumps::Bumps,
    chores: chores::Chores,
    vetoes: vetoes::Vetoes,
    merge: Option<Merge>,
    breach: Option<Breach>,
    guarded: Done,
    tended: Done,
    /// Whether its last round left requests whose answers call for another.
    awaits_answers: bool,
    /// Whether it has left, and no lot waits for it to earn the credit for a claim.
    is_done_paying: bool,
}

impl Operator {
    /// An operator that knows nothing but who it is.
    pub fn new(keys: Keys, policy: Policy, state: &State) -> Result<Self, graph::Error> {
        Ok(Self {
            wallet: Wallet::new(state.latest_context(), keys.id)?,
            keys,
            policy,
            races: Default::default(),
            claims: Default::default(),
            bumps: Default::default(),
            chores: Default::default(),
            vetoes: Default::default(),
            merge: None,
            breach: None,
            guarded: Done::default(),
            tended: Done::default(),
            awaits_answers: false,
            is_done_paying: false,
        })
    }

    /// Who it is.
    pub fn keys(&self) -> &Keys {
        &self.keys
    }

    /// Its coins.
    pub fn wallet(&self) -> &Wallet {
        &self.wallet
    }

    /// Its coins, to bring them level with the view.
    pub fn wallet_mut(&mut self) -> &mut Wallet {
        &mut self.wallet
    }

    /// Why it has stopped fronting for good, if it found a reason itself.
    pub fn breach(&self) -> Option<&Breach> {
        self.breach.as_ref()
    }

    /// The gate that Quay's claim on each lot would have. A claim may be older than the view, so
    /// an operator that starts looks these up and tells [`Operator::remember_claims`] what it finds.
    pub fn escape_gates(state: &State) -> Vec<(ClaimTag, OutPoint)> {
        let gates = state.lots.iter().filter_map(|(id, lot)| {
            let txid = vetoes::claim_id(state, lot, Claimant::Quay).ok()?;
            let tag = ClaimTag { lot: id.0, claimant: Claimant::Quay };
            Some((tag, OutPoint::new(txid, vetoes::GATE_VOUT)))
        });
        gates.collect()
    }

    /// Takes those of [`Operator::escape_gates`] that are on Keelchain, to veto them.
    pub fn remember_claims(&mut self, gates: impl IntoIterator<Item = (ClaimTag, OutPoint)>) {
        let claim = |gate: OutPoint| Mined { txid: gate.txid, height: Height::default() };
        self.vetoes.older = gates.into_iter().map(|(tag, gate)| (tag, claim(gate))).collect();
        self.guarded = Done::default();
    }

    /// The claimed lots for whose graphs Quay can't be relied on: those that it claims itself, and
    /// with the veto on, any that `checked` lacks. Look them up in the node's mirror and tell
    /// [`Operator::remember_lots`].
    pub fn lots_to_recall(checked: &State, view: &View) -> Vec<LotId> {
        let is_doubtful = |tag: &ClaimTag| {
            tag.claimant == Claimant::Quay
                || (checked.params().veto_is_on() && !checked.graphs.contains(&LotId(tag.lot)))
        };
        let is_open =
            |claim: &Mined| view.spender(&OutPoint::new(claim.txid, vetoes::GATE_VOUT)).is_none();
        let open = view.claims().filter(|(tag, claim)| is_doubtful(tag) && is_open(claim));
        open.map(|(tag, _)| LotId(tag.lot)).collect()
    }

    /// Takes a state with the rows of [`Operator::lots_to_recall`], as they were when signed.
    pub fn remember_lots(&mut self, copies: State) {
        self.vetoes.copies = vetoes::Copies(copies);
    }

    /// Takes the signposts of rosters that Keelchain lacks, to post them in its turn.
    pub fn remember_unposted(&mut self, signposts: &[Signpost]) {
        self.chores.unposted = signposts.to_vec();
    }

    /// Its signatures on the Vetoes of the claims that it condemns, for the other operators.
    pub fn veto_shares(&self) -> Vec<VetoShare> {
        self.vetoes.objections.values().map(|objection| objection.share()).collect()
    }

    /// Whether a Veto of its still lacks other operators' signatures.
    pub fn lacks_veto_shares(&self) -> bool {
        self.vetoes.objections.values().any(|objection| objection.veto.is_none())
    }

    /// Takes another operator's [`Operator::veto_shares`].
    pub fn hear_veto_shares(&mut self, state: &State, from: OperatorId, shares: &[VetoShare]) {
        let Some(key) = state.key_of(Member::Operator(from)) else { return };
        let whole =
            |vetoes: &vetoes::Vetoes| vetoes.objections.values().flat_map(|it| &it.veto).count();
        let whole_before = whole(&self.vetoes);
        if let Err(error) = self.vetoes.hear(key, shares) {
            tracing::debug!(%from, %error, "a bad share of a Veto");
        }
        if whole(&self.vetoes) > whole_before {
            self.guarded = Done::default();
        }
    }

    /// The outputs whose spenders it needs to know now, if it needs the mempool at all.
    pub fn questions(&self, sight: &Sight) -> Option<Vec<OutPoint>> {
        if !self.wallet.is_level_with(sight.view) {
            return None;
        }
        let open = if self.is_fronting(sight) { self.to_pay(sight) } else { Vec::new() };
        let payable = open.iter().filter(|it| sight.may_pay(self.keys.id, it.batch));
        let mut questions: Vec<_> = payable.map(|it| it.baton.outpoint).collect();
        if questions.is_empty() && !self.is_round_due(sight) {
            return None;
        }
        questions.extend(self.wallet.coins().map(|coin| coin.outpoint));
        Some(questions)
    }

    /// Whether every open batch is another operator's, and has missed one block at most. All the
    /// operators watch such a batch, so none of them need look often.
    pub fn is_bystander(&self, sight: &Sight) -> bool {
        let is_anothers = |batch: &ledger::bridge::Batch| {
            batch.assigned.is_some_and(|id| id != self.keys.id)
                && sight.tip().since(batch.made) <= 1
        };
        open_batches(sight.state, sight.view).iter().all(|open| is_anothers(open.batch))
    }

    /// What to do now. `mempool` answers its questions about this same sight, if it had any and
    /// Keelchain replied.
    pub fn step(&mut self, sight: &Sight, mempool: Option<&Mempool>) -> Vec<Duty> {
        let mut duties = Vec::from_iter(self.guard(sight));
        let is_behind = sight.state.tip().since(sight.tip()) > 1;
        if sight.is_caught_up && (is_behind || self.is_stopped(sight)) {
            let batches = sight.state.batches.iter();
            duties
                .extend(batches.filter_map(|(id, it)| payouts::pass(sight, self.keys.id, *id, it)));
        }
        if let Some(mempool) = mempool.filter(|_| self.wallet.is_level_with(sight.view)) {
            duties.extend(self.spend(sight, mempool));
        }
        duties
    }

    /// What to do while Keelchain is slow to answer, going by its `last` answers. A baton that those
    /// don't cover is taken to be unspent: a wrong guess costs an offer, and a wait costs blocks.
    pub fn step_ahead(&mut self, sight: &Sight, last: &Mempool) -> Vec<Duty> {
        if !self.is_fronting(sight) || !self.wallet.is_level_with(sight.view) {
            return Vec::new();
        }
        let (open, mut guess) = (self.to_pay(sight), last.clone());
        for batch in &open {
            guess.spendings.entry(batch.baton.outpoint).or_insert(Spending::Unspent);
        }
        let (keys, policy, wallet, mempool) = (&self.keys, &self.policy, &self.wallet, &guess);
        let funds = Funds::new(keys.id, sight, (wallet, mempool));
        let mut turn = Turn { keys, policy, sight, wallet, mempool, funds, duties: Vec::new() };
        self.chores.hold_coins(&mut turn);
        self.races.enter(&mut turn, open);
        turn.duties
    }

    fn to_pay<'a>(&self, sight: &Sight<'a>) -> Vec<OpenBatch<'a>> {
        if self.is_done_paying { Vec::new() } else { open_batches(sight.state, sight.view) }
    }

    fn is_stopped(&self, sight: &Sight) -> bool {
        sight.is_betrayed || self.breach.is_some()
    }

    fn is_fronting(&self, sight: &Sight) -> bool {
        sight.is_near() && !self.is_stopped(sight)
    }

    fn is_round_due(&self, sight: &Sight) -> bool {
        self.tended.is_stale(sight)
            || (self.awaits_answers && !sight.pending.iter().any(is_of_a_round))
    }

    /// Needs no coins and no word from Quay, so it goes on whatever else has stopped.
    fn guard(&mut self, sight: &Sight) -> Option<Duty> {
        if !self.guarded.is_stale(sight) {
            return None;
        }
        self.guarded = Done::at(sight);
        let (state, me) = (sight.state, self.keys.id);
        self.is_done_paying = state.operators.get(&me).is_some_and(|row| !row.is_sitting())
            && !Stragglers::new(state).await_claim_by(me);
        let released = self.vetoes.review(&self.keys, sight, self.policy.doubt_ms);
        let mut strange = lanes::strange_spends(sight.state, sight.view).into_iter();
        let rogue = strange.find(|spend| sight.has_seen(sight.state, spend.height));
        let recorded = sight.state.alarms.iter().next();
        self.breach = (self.breach.take().or(released))
            .or(rogue.map(|spend| Breach::RogueSeal(spend.txid)))
            .or(recorded.map(|(_, alarm)| Breach::Recorded(alarm.clone())));
        let vetoes: Vec<_> =
            self.vetoes.objections.values().filter_map(|it| it.veto.clone()).collect();
        (!vetoes.is_empty()).then_some(Duty::Send(vetoes))
    }

    fn spend(&mut self, sight: &Sight, mempool: &Mempool) -> Vec<Duty> {
        let (is_fronting, is_round_due) = (self.is_fronting(sight), self.is_round_due(sight));
        let (keys, policy, wallet) = (&self.keys, &self.policy, &self.wallet);
        let funds = Funds::new(keys.id, sight, (wallet, mempool));
        let turn = &mut Turn { keys, policy, sight, wallet, mempool, funds, duties: Vec::new() };
        self.chores.hold_coins(turn);
        if is_fronting {
            let open = self.to_pay(sight);
            self.races.run(turn, &open);
        }
        if !is_round_due {
            return std::mem::take(&mut turn.duties);
        }
        self.merge.iter().for_each(|merge| turn.funds.take(&merge.funding));
        self.bumps.begin(turn);
        if sight.is_current() {
            self.claims.run(turn, &mut self.bumps);
        }
        late::bump(turn, &mut self.bumps, self.vetoes.objections.values());
        if is_fronting && sight.is_current() {
            report("merge", credit::finish_merge(turn, self.merge.as_ref()));
            credit::spend(turn);
            report("chores", self.chores.run(turn));
            if sight.state.may_return(Member::Operator(keys.id))
                && !sight.pending.contains(&BridgeAction::Return)
            {
                turn.request(BridgeAction::Return);
            }
        }
        let duties = std::mem::take(&mut turn.duties);
        self.note_round(sight, &duties);
        duties
    }

    fn note_round(&mut self, sight: &Sight, duties: &[Duty]) {
        self.tended = Done::at(sight);
        self.awaits_answers = sight.pending.iter().any(is_of_a_round);
        for duty in duties {
            let Duty::Request(action) = duty else { continue };
            self.awaits_answers |= is_of_a_round(action);
            if let BridgeAction::Merge(merge) = action {
                self.merge = Some(merge.clone());
            }
        }
    }
}

/// Whether the answer to a request opens the way to more of a round's work.
fn is_of_a_round(action: &BridgeAction) -> bool {
    matches!(
        action,
        BridgeAction::Release { .. }
            | BridgeAction::Merge(_)
            | BridgeAction::CashIn { .. }
            | BridgeAction::SetAside(_)
            | BridgeAction::OpenAddress { .. }
    )
}
