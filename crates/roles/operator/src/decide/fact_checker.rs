//! Checking what Quay's blocks say about Keelchain against the operator's own view.
//!
//! Executing a block shows that it follows from its facts, but not that they are true. Only buried
//! facts move money, so only those are checked, and it doesn't matter which tip Quay saw.
//! Ejections are checked too: after false ones, new and migrated lots would lack their honest
//! guards.
//!
//! After a deep reorg, true facts name the heights of the lost branch. An operator may never have
//! seen that branch, so it goes by the present one alone. See `journal/resuming-after-a-reorg.md`.

use std::{
    collections::{BTreeSet, HashSet, VecDeque},
    sync::Arc,
};

use bitcoin::{OutPoint, Transaction, Txid};
use params::KeelHeight;
use quay_state::{
    State,
    bridge::{Facts, FalseClaim, KeelBlockId, Lot, LotId, LotStatus, Mined, Spend, Subject, View},
};
use serde::{Deserialize, Serialize};
use tx_graph::{ClaimTag, Claimant, OperatorId, Sweep};

use super::{
    Foothold,
    answers::Answers,
    spent_lots::SpentLots,
    vetoes::{claim_ids, derive},
};

/// The most Quay blocks whose facts may wait to be checked. It lets the operator's Keelchain node
/// be away for about a week of ten-minute blocks.
const UNCHECKED_MAX: usize = 1_024;
/// The most states that wait for earlier facts to be borne out. Each holds the rows that have changed
/// since, and ordinary lag needs only a few.
const CANDIDATES_MAX: usize = 8;
/// Keeps one call to Keelchain short.
const QUESTIONS_MAX: usize = 2_000;
/// Each takes two calls, and the operator's other duties wait for them.
const MOVED_MAX: usize = 32;

/// Why an operator no longer trusts Quay with its coins. Each takes a quorum's seal or certificate,
/// or an outage of the operator's own, so that no one cheat or stranger can stop it. It is saved,
/// so a new variant goes at the end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum Breach {
    #[error("Quay took {outpoint} as spent by {by}, which Keelchain doesn't show")]
    FalseFact { outpoint: OutPoint, by: Txid },
    #[error("Quay took {by} as not spending {outpoint}, which Keelchain shows that it does")]
    HiddenInput { outpoint: OutPoint, by: Txid },
    #[error("Quay ejected operator {} for a claim that Keelchain doesn't show to be false", .0.0)]
    FalseEjection(OperatorId),
    #[error("Quay took the Sweep {0} as buried, after withholding the graph of a claimed lot")]
    WithheldGraph(Txid),
    #[error("Quay has gone {UNCHECKED_MAX} Keelchain blocks beyond what this operator can check")]
    Unchecked,
    #[error("Quay skipped blocks that this operator never checked")]
    Skipped,
    #[error("{0} carries a seal that this operator's copy of Quay never approved")]
    RogueSeal(Txid),
    #[error("Quay took the Sweep {0} as buried, though a graph that it stored for it is false")]
    FalseGraph(Txid),
    #[error("Quay still counts lot {lot} in the vault, though its spend by {by} is buried")]
    HiddenSpend { lot: LotId, by: Txid },
    #[error("Quay knows nothing of {0}, which spent a lane's baton long ago: it is an old fork")]
    OldFork(Txid),
}

/// How far a transaction's height may differ from the one in its fact.
#[derive(Clone, Copy)]
enum Leeway {
    /// Not at all, since no reorg took the fact's block.
    Exact,
    /// Anywhere on the same side of a Sweep's deadline, which decides between a mint and an Unsweep.
    SameSideOf(KeelHeight),
    Any,
}

/// A state that becomes the checked one once the facts before it are borne out.
struct Candidate {
    /// How many entries of [`FactChecker::unchecked`] came before it, settled ones included.
    entries: u64,
    state: State,
    /// Its block, if the operator executed that on a trusted state.
    block: Option<Foothold>,
}

/// Holds the buried facts that the view has yet to confirm, and the last Quay state before them.
pub struct FactChecker {
    checked: Arc<State>,
    checked_block: Option<Foothold>,
    /// The Keelchain block that Quay had buried in the last trusted state.
    compared_at: KeelHeight,
    /// Oldest first. A Keelchain node may lag at every moment, so some fact may always be in doubt.
    candidates: VecDeque<Candidate>,
    unchecked: VecDeque<(KeelBlockId, Vec<Spend>, Vec<FalseClaim>)>,
    /// What Keelchain says spent the outputs that are asked about in [`FactChecker::questions`].
    answers: Answers<OutPoint, Option<Mined>>,
    /// What it says of the claims in [`FactChecker::old_claims`].
    claims_mined: Answers<Txid, bool>,
    /// What follows from its answers about [`FactChecker::moved`].
    leeways: Answers<Txid, Leeway>,
    /// Claims that were due a Veto while Quay had published no graph to make one from.
    unvetoable: HashSet<Txid>,
    /// The Sweeps that would fund those claims' lots. Quay's taking one as buried is a breach.
    unguarded: HashSet<Txid>,
    /// Those of the checked state, as of the last search for a [hidden spend](Self::hidden_spend).
    spent_lots: SpentLots,
    breach: Option<Breach>,
    /// Whether Quay has buried a spend that the view doesn't show. That is no breach until the view
    /// is deep enough to be sure.
    is_unsupported: bool,
    /// How many entries of `unchecked` have been borne out.
    settled: u64,
}

impl FactChecker {
    /// Starts from a state that is taken on trust, as a snapshot is.
    pub fn new(state: State) -> Self {
        let (unchecked, answers, claims_mined, unvetoable, unguarded) = Default::default();
        Self {
            compared_at: state.keelchain().buried.height,
            checked: Arc::new(state),
            checked_block: None,
            candidates: VecDeque::new(),
            unchecked,
            answers,
            claims_mined,
            leeways: Answers::default(),
            unvetoable,
            unguarded,
            spent_lots: SpentLots::default(),
            breach: None,
            is_unsupported: false,
            settled: 0,
        }
    }

    /// Takes the facts of Quay's next block.
    pub fn hear(&mut self, facts: Facts) {
        let Facts { buried, mut spends, mut false_claims, .. } = facts;
        spends.retain(|spend| spend.by.height <= buried.height);
        false_claims.retain(|it| it.height <= buried.height);
        if self.is_full() {
            self.breach.get_or_insert(Breach::Unchecked);
        } else if !spends.is_empty() || !false_claims.is_empty() {
            self.unchecked.push_back((buried, spends, false_claims));
        }
    }

    /// Forgets all but its breach, and goes on from `state`, to which it will hear the facts since `foothold`.
    pub(super) fn start_again(&mut self, state: &State, foothold: Foothold) {
        let (breach, compared_at) = (self.breach.take(), foothold.buried);
        *self = Self { breach, compared_at, ..Self::new(state.clone()) };
    }

    /// Notes that the operator skipped some of Quay's blocks with the veto on, so that nobody can
    /// attest to them.
    pub(super) fn miss_blocks(&mut self) {
        self.breach.get_or_insert(Breach::Skipped);
    }

    /// Takes back the [`FactChecker::breach`] of an earlier run.
    pub(super) fn recall(&mut self, breach: Option<Breach>) {
        self.breach = breach;
    }

    /// Whether every fact that it has heard is borne out.
    pub fn is_level(&self) -> bool {
        self.unchecked.is_empty()
    }

    /// Whether hearing more facts would be a breach.
    pub fn is_full(&self) -> bool {
        self.unchecked.len() >= UNCHECKED_MAX
    }

    /// Outputs whose spends may lie before the view begins. They stay in doubt until
    /// [`FactChecker::answer`] tells what Keelchain has.
    pub fn questions(&self, view: &View) -> Vec<OutPoint> {
        let asked = self.unchecked.iter().flat_map(|(buried, spends, claims)| {
            let is_old =
                move |height| self.breach.is_none() && self.may_be_old(view, *buried, height);
            let old = spends.iter().filter(move |spend| is_old(spend.by.height));
            let spent = old.flat_map(|spend| self.said_of(spend)).map(|(outpoint, _)| outpoint);
            let claims = claims.iter().filter(move |it| is_old(it.height));
            spent.chain(claims.filter_map(|it| self.stake_output_of(it)))
        });
        let candidates = self.candidates.iter().filter(|_| self.breach.is_none());
        let asked = asked.chain(candidates.flat_map(|it| self.unwatched_batons(it)));
        asked.filter(|it| self.answers.get(view, it).is_none()).take(QUESTIONS_MAX).collect()
    }

    /// Transactions that are mined at another height than Quay said, each with the block that its
    /// fact took as buried. They stay in doubt until [`FactChecker::answer_moved`].
    pub fn moved(&self, view: &View) -> Vec<(Txid, KeelBlockId)> {
        let doubted = self.unchecked.iter().filter(|it| self.breach.is_none() && !view.holds(it.0));
        let moved = doubted.flat_map(|(buried, spends, _)| {
            spends.iter().filter_map(|Spend { by, outpoints, .. }| {
                let seen = self.spender(view, (*buried, by.height), *outpoints.first()?)??;
                (seen.txid == by.txid && seen != *by).then_some((by.txid, *buried))
            })
        });
        moved.filter(|(txid, _)| self.leeways.get(view, txid).is_none()).take(MOVED_MAX).collect()
    }

    /// Records one of [`FactChecker::moved`], and whether the chain of `as_of` has its fact's block.
    pub fn answer_moved(&mut self, as_of: KeelBlockId, transaction: &Transaction, has_block: bool) {
        let leeway = match has_block {
            true => Leeway::Exact,
            false => Sweep::due_of(transaction).map_or(Leeway::Any, Leeway::SameSideOf),
        };
        self.leeways.insert(as_of, transaction.compute_txid(), leeway);
    }

    /// False claims that Quay says were mined before the view begins, on lots that the checked state
    /// lacks. They stay in doubt until [`FactChecker::answer_claim`].
    pub fn old_claims(&self, view: &View) -> Vec<Txid> {
        let claims = self.unchecked.iter().flat_map(|(_, _, claims)| claims);
        let old = claims.filter(|it| self.breach.is_none() && it.height < view.first());
        let txids = old.filter(|it| self.stake_output_of(it).is_none()).map(|it| it.txid);
        txids.filter(|it| self.claims_mined.get(view, it).is_none()).collect()
    }

    /// Records whether the chain of `as_of` has one of [`FactChecker::old_claims`].
    pub fn answer_claim(&mut self, as_of: KeelBlockId, claim: Txid, is_mined: bool) {
        self.claims_mined.insert(as_of, claim, is_mined);
    }

    /// The outputs that a fact makes a statement about, each with whether the transaction is said
    /// to spend it. Quay gives a claimant its price back if a lot and its Take connector are spent
    /// separately, so a fact that names only one of them also says that the other was not spent
    /// there.
    fn said_of(&self, spend: &Spend) -> Vec<(OutPoint, bool)> {
        let mut said = Vec::from_iter(spend.outpoints.iter().map(|it| (*it, true)));
        for watch in spend.outpoints.iter().filter_map(|it| self.checked.watches.get(it)) {
            if let Subject::Lot(id) | Subject::TakeConnector(id) = watch.subject
                && let Some(lot) = self.checked.lots.get(&id)
            {
                let take_connectors =
                    self.checked.claims_on(lot).filter_map(LotStatus::take_connector);
                let others = take_connectors.chain([lot.output.outpoint]);
                said.extend(
                    others.filter(|it| !spend.outpoints.contains(it)).map(|it| (it, false)),
                );
            }
        }
        said
    }

    fn stake_output_of(&self, claim: &FalseClaim) -> Option<OutPoint> {
        let lot = self.checked.lots.get(&claim.lot)?;
        self.checked.stake_output_outpoint(lot, Claimant::Operator(claim.operator)).ok()
    }

    /// Records what spends `outpoint` in the chain that ends at `as_of`, which should be the view's
    /// tip. Only a node whose best chain has that block can tell.
    pub fn answer(&mut self, as_of: KeelBlockId, outpoint: OutPoint, spender: Option<Mined>) {
        self.answers.insert(as_of, outpoint, spender);
    }

    /// Checks what it can. `state` becomes the checked one once the facts so far are borne out, so all
    /// the facts that led to it must have been heard.
    pub fn check(&mut self, view: &View, state: &State) {
        self.note(state, None);
        self.settle(view, state);
    }

    /// The first half of [`Self::check`]. `block` is the state's, if that is to be trusted once checked.
    pub(super) fn note(&mut self, state: &State, block: Option<Foothold>) {
        let entries = self.settled + self.unchecked.len() as u64;
        let is_full = self.candidates.len() == CANDIDATES_MAX;
        self.candidates.pop_back_if(|last| is_full || last.entries == entries);
        self.candidates.push_back(Candidate { entries, state: state.clone(), block });
    }

    /// The block that was [noted](Self::note) with the checked state, the first time that it is asked for.
    pub(super) fn take_checked_block(&mut self) -> Option<Foothold> {
        self.checked_block.take()
    }

    /// The second half of [`Self::check`]. `state` is Quay's newest.
    pub(super) fn settle(&mut self, view: &View, state: &State) {
        self.settle_facts(view, state);
        if self.breach.is_none() {
            self.advance(view, state);
        }
        self.is_unsupported = self.unchecked.iter().any(|(buried, spends, _)| {
            spends.iter().any(|Spend { by, outpoints, .. }| {
                outpoints.iter().any(|it| self.is_spent_by(view, *buried, *it, *by) != Some(true))
            })
        });
    }

    fn settle_facts(&mut self, view: &View, state: &State) {
        self.note_unguarded(view, state);
        while self.breach.is_none()
            && let Some((buried, spends, claims)) = self.unchecked.front()
            && self.can_check(view, state, *buried)
        {
            for spend in spends {
                if self.unguarded.contains(&spend.by.txid) {
                    self.breach = Some(Breach::WithheldGraph(spend.by.txid));
                    return;
                }
                for (outpoint, is_named) in self.said_of(spend) {
                    let Some(is_spent) = self.is_spent_by(view, *buried, outpoint, spend.by) else {
                        return;
                    };
                    let by = spend.by.txid;
                    if is_spent && !is_named {
                        self.breach = Some(Breach::HiddenInput { outpoint, by });
                        return;
                    } else if is_named && !is_spent {
                        let breach = Breach::FalseFact { outpoint, by };
                        return self.accuse(view, [*buried, state.settled_block()], breach);
                    }
                }
            }
            for claim in claims {
                let Some(is_mined) = self.is_mined(view, *buried, claim) else { return };
                if !is_mined {
                    let breach = Breach::FalseEjection(claim.operator);
                    return self.accuse(view, [*buried, state.settled_block()], breach);
                }
            }
            if let Some(sweep) = self.false_graph(state, spends) {
                self.breach = Some(Breach::FalseGraph(sweep));
                return;
            }
            self.unchecked.pop_front();
            self.settled += 1;
        }
    }

    /// Makes the newest candidate whose facts are borne out the checked state.
    fn advance(&mut self, view: &View, state: &State) {
        if let Some(breach) = released_ejection(view, state) {
            return self.accuse(view, [state.keelchain().buried, state.settled_block()], breach);
        }
        let ready = self.candidates.partition_point(|it| it.entries <= self.settled);
        let Some(newest) = ready.checked_sub(1).map(|last| &self.candidates[last]) else { return };
        match self.old_fork(view, newest) {
            None => return,
            Some(None) => {}
            breach => return self.breach = breach.flatten(),
        }
        let Some(newest) = self.candidates.drain(..ready).next_back() else { return };
        if let Some(breach) = self.hidden_spend(view, &newest.state) {
            let above = [self.checked.keelchain().buried, newest.state.settled_block()];
            return self.accuse(view, above, breach);
        }
        self.compared_at = newest.block.map_or(self.compared_at, |block| block.buried);
        (self.checked, self.checked_block) = (Arc::new(newest.state), newest.block);
        if self.unchecked.is_empty() {
            self.forget_answers();
        }
    }

    /// The lanes' batons, if a state that is to be trusted has come so far that a view may lack a spend
    /// of one.
    fn unwatched_batons(&self, Candidate { state, block, .. }: &Candidate) -> Vec<OutPoint> {
        let since = self.compared_at.max(state.keelchain().founded);
        let is_far = block.is_some() && state.first_needed_block() > since + 1u32;
        let lanes = state.lanes.iter().take_while(|_| is_far);
        let batons = lanes.map(|(_, lane)| lane.baton.outpoint);
        batons.filter(|baton| !state.alarms.contains(baton)).collect()
    }

    /// Finds a spend of a baton that is too old for the view, and that Quay has left out of its facts.
    /// Captors could go on from any old state in that way, and pay its balances out a second time. It
    /// gives `None` until Keelchain has answered.
    fn old_fork(&self, view: &View, candidate: &Candidate) -> Option<Option<Breach>> {
        let state = &candidate.state;
        let old_below = state.first_needed_block().min(state.settled_block().height);
        for baton in self.unwatched_batons(candidate) {
            view.check(state).ok()?;
            let spender = match view.spender(&baton) {
                None => self.answers.get(view, &baton)?,
                seen => seen,
            };
            if let Some(by) = spender.filter(|by| by.height < old_below) {
                return Some(Some(Breach::OldFork(by.txid)));
            }
        }
        Some(None)
    }

    /// Holds `breach` against Quay if the view has one of the blocks that Quay says lie above the
    /// transaction. Otherwise its node may be on a losing branch, or have yet to reach where a deep
    /// reorg put that. The state then stays in doubt, and nobody fronts on such a view.
    fn accuse(&mut self, view: &View, above: [KeelBlockId; 2], breach: Breach) {
        if above.into_iter().any(|block| view.holds(block)) {
            self.breach = Some(breach);
        } else {
            self.forget_answers();
        }
    }

    fn forget_answers(&mut self) {
        self.answers.clear();
        self.claims_mined.clear();
        self.leeways.clear();
    }

    /// Finds a lot whose spend Quay has left out of its facts. One side of a fork could migrate the
    /// vault by rescue, while the operators on the other guard lots that are gone.
    ///
    /// A block's facts may come in parts, but Quay buries no later block until it has had them all.
    fn hidden_spend(&mut self, view: &View, state: &State) -> Option<Breach> {
        let settled = self.checked.keelchain().buried.height;
        (state.keelchain().buried.height > settled).then_some(())?;
        self.spent_lots.follow(&self.checked, view);
        self.spent_lots.ids().find_map(|id| {
            let lot = self.checked.lots.get(id).filter(|lot| lot.plan().is_none())?;
            let by = view.spender(&lot.output.outpoint)?;
            let is_hidden = by.height <= settled
                && state.lots.contains(id)
                && by.height.depth_at(view.tip()?.height) >= state.params().burial_blocks.into();
            is_hidden.then_some(Breach::HiddenSpend { lot: *id, by: by.txid })
        })
    }

    /// With the veto on, finds a Sweep among `spends` that funds a lot whose graph is false. Quay leaves
    /// that check to the Sweep's signers, but if it lies about a deposit, the Sweep needs none of them.
    fn false_graph(&self, state: &State, spends: &[Spend]) -> Option<Txid> {
        let is_sound = |id: &LotId, lot: &Lot| {
            let verify = |signatures| derive(|| state.lot_graph(lot)?.verify(signatures));
            state.graphs.get(id).is_some_and(|it| verify(it).is_ok())
        };
        let vault = self.checked.params().veto_is_on().then(|| state.vault())?;
        let buried = BTreeSet::from_iter(spends.iter().map(|it| it.by.txid));
        let made = buried.into_iter().flat_map(|sweep| vault.made_by(sweep));
        let mut minted = made.filter(|(_, lot)| lot.plan().is_none());
        minted.find(|(id, lot)| !is_sound(id, lot)).map(|(_, lot)| lot.output.outpoint.txid)
    }

    /// With the veto on, notes each lot that has a Claim due for a Veto but no published graph.
    /// This is the attack: cheats who hold every key of an old address fund a lot whose Claim has
    /// already matured, take it at once, and publish its graph only then, to get the mint.
    fn note_unguarded(&mut self, view: &View, state: &State) {
        let (params, last) = (self.checked.params(), std::mem::take(&mut self.unvetoable));
        let tip = view.tip().map(|tip| tip.height).unwrap_or_default();
        for (tag, claim) in view.claims().filter(|_| params.veto_is_on()) {
            if claim.height.depth_at(tip) >= params.release_blocks.into()
                && !state.graphs.contains(&LotId(tag.lot))
                && let Some(lot) = state.lots.get(&LotId(tag.lot))
                && self.unvetoable.insert(claim.txid)
                && !last.contains(&claim.txid)
                && claim_ids(state, lot, tag.claimant).contains(&claim.txid)
            {
                self.unguarded.insert(lot.output.outpoint.txid);
            }
        }
    }

    /// Whether the view is on Quay's branch, with `block`'s height buried. Quay's newest buried block
    /// counts too: an operator fronts by that one, so a made-up `block` must not put the check off.
    fn can_check(&self, view: &View, state: &State, block: KeelBlockId) -> bool {
        (view.holds(block) || view.holds(state.keelchain().buried) || block.height < view.first())
            && self.has_buried(view, block.height)
    }

    /// Whether the Claim was mined where Quay says, or `None` until Keelchain has answered.
    /// Executing the block has already checked that the txid is that of a Claim which Quay never
    /// approved.
    fn is_mined(&self, view: &View, buried: KeelBlockId, claim: &FalseClaim) -> Option<bool> {
        let seen = match self.stake_output_of(claim) {
            Some(stake_output) => self.spender(view, (buried, claim.height), stake_output)?,
            None if claim.height < view.first() => {
                return self.claims_mined.get(view, &claim.txid);
            }
            None => view.claims().map(|(_, mined)| mined).find(|it| it.txid == claim.txid),
        };
        let Some(seen) = seen.filter(|it| it.txid == claim.txid) else { return Some(false) };
        if seen.height == claim.height || view.holds(buried) {
            return Some(seen.height == claim.height);
        }
        // With the veto on, too low a height would have the ejection proven early.
        let is_harmless = seen.height < claim.height || !self.checked.params().veto_is_on();
        self.has_buried(view, seen.height).then_some(is_harmless)
    }

    /// Whether `by` spends `outpoint` as a fact under `buried` says, or `None` while that is open.
    fn is_spent_by(
        &self,
        view: &View,
        buried: KeelBlockId,
        outpoint: OutPoint,
        by: Mined,
    ) -> Option<bool> {
        let seen = self.spender(view, (buried, by.height), outpoint)?;
        let Some(seen) = seen.filter(|it| it.txid == by.txid) else { return Some(false) };
        if seen == by || view.holds(buried) {
            return Some(seen == by);
        }
        self.has_buried(view, seen.height).then_some(match self.leeways.get(view, &by.txid)? {
            Leeway::Exact => false,
            Leeway::SameSideOf(due) => (seen.height <= due) == (by.height <= due),
            Leeway::Any => true,
        })
    }

    /// What spends an output that a fact says was spent at `height`, once Keelchain has answered.
    fn spender(
        &self,
        view: &View,
        (buried, height): (KeelBlockId, KeelHeight),
        outpoint: OutPoint,
    ) -> Option<Option<Mined>> {
        match view.spender(&outpoint) {
            None if self.may_be_old(view, buried, height) => self.answers.get(view, &outpoint),
            seen => Some(seen),
        }
    }

    /// Whether what a fact puts at `height` may lie before the view. A deep reorg can put it lower.
    fn may_be_old(&self, view: &View, buried: KeelBlockId, height: KeelHeight) -> bool {
        height < view.first() || !view.holds(buried) && self.has_buried(view, buried.height)
    }

    fn has_buried(&self, view: &View, height: KeelHeight) -> bool {
        let depth = view.tip().map_or(0, |tip| height.depth_at(tip.height));
        depth >= self.checked.params().burial_blocks.into()
    }

    /// The newest state that rests on no fact in doubt.
    pub fn checked(&self) -> &State {
        &self.checked
    }

    pub(super) fn share_checked(&self) -> Arc<State> {
        self.checked.clone()
    }

    /// Why Quay is not to be trusted, if it isn't.
    pub fn breach(&self) -> Option<&Breach> {
        self.breach.as_ref()
    }

    /// Whether it must not front: for its breach, or for now, since a spend in doubt looks false.
    pub fn is_betrayed(&self) -> bool {
        self.is_unsupported || self.breach.is_some()
    }
}

/// Finds an operator that Quay ejected although its claim was answered. Quay takes an ejection as
/// proven if its facts name no spend of the Release connector before the Challenge was due. Only a
/// seal can make such a spend, so one in the view shows that Quay hid a Release.
fn released_ejection(view: &View, state: &State) -> Option<Breach> {
    let mut proven = state.ejections.iter().filter(|(_, it)| it.is_proven);
    let (operator, _) = proven.find(|(_, it)| {
        view.spender(&ClaimTag::release_connector_of(it.claim)).is_some_and(|by| by.height < it.due)
    })?;
    Some(Breach::FalseEjection(*operator))
}
