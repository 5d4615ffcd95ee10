//! Repaying an operator as soon as its Release is buried, if all of the lot's signers agree.
//!
//! An early Take spends the lot and the Take connector by their key paths, with no wait. It gives
//! only what the pre-signed Take would give anyway, so Quay keeps no record of it, and if anyone
//! refuses, stalls or withholds it, the operator just waits. See `journal/early-repayment.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bitcoin::{OutPoint, Transaction};
use parking_lot::Mutex;
use quay_state::{
    SequencerIndex, State,
    bridge::{Lot, LotId, LotStatus, Member, View},
};
use signing::Batch;
use tx_graph::Draft;

use crate::{Answer, Call, Collector, Refusal, Task, session::Session};

/// One released lot's early Take.
struct EarlyTake {
    draft: Draft,
    task: Task,
    members: Vec<Member>,
}

impl EarlyTake {
    /// Derives the early Take, if only the timelock still keeps the claimant from the lot.
    ///
    /// This doesn't rest on Quay's word. The stored signatures prove that the covenant has signed a
    /// Take of this lot with this Take connector, and `view` shows a buried spend of the Release
    /// connector, which rules out the Challenge.
    fn new(state: &State, view: &View, id: LotId) -> Result<Self, Refusal> {
        let lot = state.lots.get(&id).filter(|_| is_on(state)).ok_or(Refusal::NotApproved)?;
        let LotStatus::Released { operator, .. } = lot.status else {
            return Err(Refusal::NotApproved);
        };
        // An early Take pays the claimant's own wallet, and a rotated key's lot is for the new one.
        if state.rotated_to(operator) != operator {
            return Err(Refusal::NotApproved);
        }
        let claim = state.claim_graph(lot, operator)?;
        let answered = view.spender(&claim.release_connector().outpoint).zip(view.tip());
        let depth = answered.map_or(0, |(release, tip)| release.height.depth_at(tip.height));
        if depth < state.params().burial_blocks.into() {
            return Err(Refusal::NotApproved);
        }
        let promise = state.graphs.get(&id).and_then(|graph| graph.claims.get(&operator));
        let promise = promise.ok_or(Refusal::GraphNotStored(id))?;
        claim.verify(promise).map_err(|_| Refusal::GraphInvalid(id))?;

        let covenant = state.covenant(&lot.signers)?;
        let draft = claim.early_take(state.context(lot.signers.roster)?)?;
        let batch = Batch::new(covenant.signers(), draft.messages(&covenant.key()))?;
        Ok(Self {
            draft,
            task: Task::Covenant(batch.into()),
            members: lot.signers.members().collect(),
        })
    }
}

/// A sequencer's side of one early Take. It puts each [`Rounds::next_call`] to all of the
/// [`Rounds::members`], and hands their answers to [`Rounds::hear`].
pub struct Rounds {
    lot: LotId,
    draft: Draft,
    members: Vec<Member>,
    collector: Collector,
    round: Option<EarlyRound>,
}

#[derive(Clone, Copy)]
enum EarlyRound {
    Nonces,
    Shares,
}

impl Rounds {
    /// Refuses whatever a signer with the same `state` and `view` would.
    pub fn new(state: &State, view: &View, lot: LotId) -> Result<Self, Refusal> {
        let EarlyTake { draft, task, members } = EarlyTake::new(state, view, lot)?;
        Ok(Self { lot, draft, members, collector: Collector::new(task), round: None })
    }

    /// The lot's signers.
    pub fn members(&self) -> Vec<Member> {
        self.members.clone()
    }

    /// Starts the next round; `None` after the last.
    pub fn next_call(&mut self) -> Result<Option<Call>, Refusal> {
        let (round, call) = match self.round {
            None => (EarlyRound::Nonces, Call::EarlyNonces(self.lot)),
            Some(EarlyRound::Nonces) => {
                let nonces = self.collector.aggregate_nonces()?;
                (EarlyRound::Shares, Call::EarlyShares { lot: self.lot, nonces })
            }
            Some(EarlyRound::Shares) => return Ok(None),
        };
        self.round = Some(round);
        Ok(Some(call))
    }

    /// Takes a member's answer to the latest call.
    pub fn hear(&mut self, state: &State, member: Member, answer: &Answer) -> Result<(), Refusal> {
        let failed = |how: &str| Refusal::Unsignable(format!("{member} {how}"));
        let key = state.key_of(member).ok_or_else(|| failed("has left"))?;
        match (self.round, answer) {
            (Some(EarlyRound::Nonces), Answer::Nonces(it)) => {
                Ok(self.collector.add_nonces(&key, it)?)
            }
            (Some(EarlyRound::Shares), Answer::Shares(it)) => {
                Ok(self.collector.add_shares(&key, it)?)
            }
            _ => Err(failed("answered another call")),
        }
    }

    /// The signed Take.
    pub fn finish(self) -> Result<Transaction, Refusal> {
        Ok(self.draft.attach(&self.collector.key(), &self.collector.finish()?)?.finish()?)
    }
}

/// Whether early Takes are allowed. They aren't with the veto on, since a Veto needs the Take's
/// whole timelock.
fn is_on(state: &State) -> bool {
    state.settings().early_take && !state.params().veto_is_on()
}

/// The members that can be expected to sign an early Take. It is empty if early Takes are off.
pub struct Willing(BTreeSet<Member>);

impl Willing {
    /// Those that serve and aren't suspended.
    pub fn new(state: &State) -> Self {
        Self(state.members().filter(|it| is_on(state) && !state.is_suspended(*it)).collect())
    }

    /// Whether all of the lot's signers are among them.
    pub fn can_repay(&self, lot: &Lot) -> bool {
        lot.signers.members().all(|member| self.0.contains(&member))
    }
}

/// The lots whose early Takes `me` should get signed and sent, each with its claim's Take
/// connector.
pub fn due(state: &State, view: &View, me: SequencerIndex) -> Vec<(LotId, OutPoint)> {
    let willing = Willing::new(state);
    let present: Vec<_> =
        state.sequencers().filter(|it| willing.0.contains(&Member::Sequencer(*it))).collect();
    let Some(place) = present.iter().position(|it| *it == me) else { return Vec::new() };
    let own = state.vault().claimed().filter(|(id, _)| id.0 % present.len() as u64 == place as u64);
    own.filter_map(|(id, lot)| match lot.status {
        LotStatus::Released { operator, take_connector, .. }
            if view.spender(&take_connector).is_none() =>
        {
            (willing.can_repay(lot) && state.rotated_to(operator) == operator)
                .then_some((id, take_connector))
        }
        _ => None,
    })
    .collect()
}

/// A signer's sessions: one for each released claim and each sequencer that asks, so that none can
/// use up another's nonces.
#[derive(Default)]
pub(crate) struct Sessions(Mutex<BTreeMap<(LotId, OutPoint, Member), Arc<Signing>>>);

pub(crate) struct Signing {
    pub(crate) task: Task,
    pub(crate) session: Mutex<Session>,
}

impl Sessions {
    pub(crate) fn open(
        &self,
        state: &State,
        view: &View,
        (me, caller): (Member, Member),
        id: LotId,
    ) -> Result<Arc<Signing>, Refusal> {
        let Member::Sequencer(_) = caller else { return Err(Refusal::NotYours) };
        let Some(&LotStatus::Released { take_connector, .. }) =
            state.lots.get(&id).map(|lot| &lot.status)
        else {
            return Err(Refusal::NotApproved);
        };
        if let Some(known) = self.0.lock().get(&(id, take_connector, caller)) {
            return Ok(known.clone());
        }
        let EarlyTake { task, members, .. } = EarlyTake::new(state, view, id)?;
        if !members.contains(&me) {
            return Err(Refusal::NotMine);
        }
        let mut sessions = self.0.lock();
        sessions.retain(|(lot, ..), _| state.lots.contains(lot));
        let fresh = || Arc::new(Signing { task, session: Mutex::default() });
        Ok(sessions.entry((id, take_connector, caller)).or_insert_with(fresh).clone())
    }
}
