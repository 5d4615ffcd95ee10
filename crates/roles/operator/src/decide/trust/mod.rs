//! An operator's trust in Quay, as one state machine.
//!
//! A quorum of sequencers can certify any state. An operator fronts on the certificate, since that
//! risks only its own coins. It draws on the vault only on a *trusted* state: one that another
//! operator has attested to, or that it reached itself by executing blocks from a trusted one, with
//! every fact borne out by its own Keelchain node.
//!
//! The newest trusted block is its [`Foothold`]. The genesis is the first, and an attestation or the
//! owner's consent can give another.
//!
//! | state | fronts | draws and attests | left when |
//! | --- | --- | --- | --- |
//! | starting | no | no | the replica has caught up with Quay |
//! | linked: its blocks lead from the foothold to the head | yes | on the trusted state | the replica skips blocks |
//! | quarantined: they don't | yes | no | an attested block leads to the head |
//! | betrayed: Quay has told a lie, which is its [`Breach`] | no | only what was trusted before | its owner consents |
//!
//! With the veto on, an operator must stay safe even if all the others cheat. Attestations then count
//! for nothing, skipped blocks are a breach, and an empty disk takes Quay's word.
//!
//! `journal/trust-in-quay.md` has the design.

mod attesting;
mod chain;
mod rota;

use std::sync::Arc;

pub use chain::{Chain, ChainBlock, ChainHead, Foothold};
use quay_state::{
    Digest, QuayHeight, State,
    bridge::{Attestation, AttestationTarget, BridgeAction, RosterChain, View},
};

use self::{attesting::Attester, rota::Rota};
use super::{Breach, FactChecker, Keys, Observation, Operator};

/// A light operator asks for a target once it has waited for one through this many Keelchain blocks.
/// An honest Quay sets one at the first.
const ASK_AFTER_BLOCKS: u32 = 2;

/// What an operator remembers of Quay from its earlier runs.
#[derive(Debug, Clone, Default)]
pub struct TrustRecord {
    /// Its last saved foothold. An empty disk has none.
    pub foothold: Option<Foothold>,
    /// The lie that it has found, if any.
    pub breach: Option<Breach>,
    /// Whether its owner has accepted the state that this run catches up to.
    pub has_consent: bool,
    /// The block that its owner last accepted, until another operator attests to that or a later one.
    pub accepted: Option<Foothold>,
}

/// Whenever either ledger moves, call [`Trust::follow`], [`Trust::check`] and [`Trust::request`].
pub struct Trust {
    keys: Keys,
    /// The bridge's settings and founders, from the operator's own genesis file.
    founding: Arc<State>,
    /// Attesters' keys come from here, since a captured Quay can write any roster into its rows.
    rosters: RosterChain,
    facts: FactChecker,
    foothold: Foothold,
    /// Whether the state that it catches up to is taken on trust.
    believes_first_state: bool,
    /// See [`TrustRecord::accepted`].
    accepted: Option<Foothold>,
    /// The newest block whose facts it has heard, or `None` while it is starting.
    heard: Option<(QuayHeight, Digest)>,
    /// Whether the blocks that it has heard follow from the foothold, with no gap.
    is_linked: bool,
    /// The newest trusted state of this run.
    trusted: Option<Arc<State>>,
    /// The height of the last sound attestation. A light operator that lacks that block's state keeps
    /// its older foothold, but may still execute from a checkpoint at this height.
    attested: QuayHeight,
    /// The last attestation that it has examined.
    examined: Option<Attestation>,
    rota: Rota,
    attester: Attester,
}

impl Trust {
    /// Starts a run. `founding` needs only the genesis' rules, settings, roster and Keelchain row.
    pub fn new(keys: Keys, founding: State, record: TrustRecord) -> Self {
        let founders = founding.rosters.iter().next().expect("a bridge has founders").1.clone();
        let mut facts = FactChecker::new(founding.clone());
        facts.recall(record.breach);
        Self {
            keys,
            rosters: RosterChain::new(founders),
            facts,
            foothold: record.foothold.unwrap_or(Foothold::GENESIS),
            believes_first_state: record.has_consent
                || (founding.params().veto_is_on() && record.foothold.is_none()),
            accepted: record.accepted,
            heard: None,
            is_linked: false,
            trusted: None,
            attested: QuayHeight::GENESIS,
            examined: None,
            rota: Rota::default(),
            attester: Attester::default(),
            founding: Arc::new(founding),
        }
    }

    /// Hears the blocks up to `head`.
    pub fn follow(&mut self, chain: &impl Chain, head: ChainHead) {
        if self.heard.is_none() {
            self.facts.start_again(head.state, self.foothold);
            if !head.is_caught_up || head.height < self.foothold.height {
                return;
            }
            self.start(chain, head);
        }
        if self.hear(chain, head) && !self.take_attestation(chain, head) {
            let is_executed = self.is_linked && !head.state.is_light();
            self.facts.note(head.state, is_executed.then(|| Foothold::at(head)));
        }
    }

    /// Checks all that `view` lets it, once it has followed Quay to `head`.
    pub fn check(&mut self, head: ChainHead, view: &View) {
        self.facts.settle(view, head.state);
        if !self.has_started() {
            return;
        }
        if let Some(foothold) = self.facts.take_checked_block()
            && foothold.height >= self.foothold.height
        {
            (self.foothold, self.trusted) = (foothold, Some(self.facts.share_checked()));
        }
        let attested = match head.state.is_light() {
            true => self.trusted.as_ref().map_or(QuayHeight::GENESIS, |_| self.foothold.height),
            false => head.state.attested_height(),
        };
        self.rota.follow(self.keys.id, head, attested, view);
        if head.state.is_light() && self.trusted().is_none() {
            self.rota.await_attestation();
        }
    }

    /// The attestation to send now, or a request for one. Call it after [`Operator::step`] has seen the
    /// same `observation`, since that step looks for rogue seals.
    pub fn request(
        &mut self,
        operator: &Operator,
        observation: &Observation,
    ) -> Option<BridgeAction> {
        use BridgeAction::{AskForAttestation, Attest};
        let (state, pending) = (observation.state, observation.pending);
        let is_offering = pending.iter().any(|action| action.offer().is_some());
        // Forged entries could show no target, while the operator fronts their withdrawals.
        if state.is_light() && is_offering {
            self.rota.await_attestation();
        }
        if self.is_veto_on()
            || observation.is_betrayed
            || !observation.is_near()
            || pending.iter().any(|action| matches!(action, Attest { .. } | AskForAttestation))
        {
            return None;
        }
        if state.target_height().is_none() {
            let lacks_state = !self.is_linked || (state.is_light() && self.trusted.is_none());
            // Until the first attestation, every operator must execute every block.
            let is_first =
                !state.attestation.contains(&()) && state.is_on_attestation_duty(self.keys.id);
            let is_needed =
                lacks_state || is_first || self.rota.waited_blocks() >= ASK_AFTER_BLOCKS;
            return is_needed.then(|| self.attester.ask(&self.keys, observation))?;
        }
        // One owner's mistake must not end the others' quarantine.
        let rests_on_consent = self.accepted.is_some() && !operator.policy().attest_after_consent;
        if !self.is_linked || state.is_light() || rests_on_consent || operator.breach().is_some() {
            return None;
        }
        let executed = (self.trusted.as_deref()?, self.foothold.digest);
        self.attester.attest(&self.keys, executed, observation)
    }

    /// Goes back to the foothold, to check every fact since.
    fn start(&mut self, chain: &impl Chain, head: ChainHead) {
        if self.facts.breach().is_some() {
            self.heard = Some((head.height, head.digest));
            return;
        }
        if self.believes_first_state {
            self.foothold = Foothold::at(head);
            self.accepted = Some(self.foothold);
            self.facts.start_again(head.state, self.foothold);
            self.trusted = Some(self.facts.share_checked());
        }
        // Earlier releases saved a foothold before they had checked that block's own facts.
        let Foothold { height, digest, .. } = self.foothold;
        let below = QuayHeight(height.0.saturating_sub(1));
        let own = (!self.believes_first_state).then(|| chain.blocks_after(below));
        let own = own.into_iter().flatten().next().filter(|block| block.digest == digest);
        self.heard = Some(own.map_or((height, digest), |block| (below, block.parent)));
        self.is_linked = true;
    }

    /// Hears the facts of the blocks up to `head`, and returns whether it got there.
    fn hear(&mut self, chain: &impl Chain, head: ChainHead) -> bool {
        let mut blocks = Vec::new().into_iter();
        while let Some((height, digest)) = self.heard.filter(|heard| heard.1 != head.digest) {
            // The rest waits in the replica. With the veto on, running so far ahead is a breach.
            if self.facts.is_full() && !(self.is_veto_on() && self.trusted.is_some()) {
                return false;
            }
            if blocks.len() == 0 && height < head.height {
                blocks = chain.blocks_after(height).into_iter();
            }
            // A replica executes its first block on its own genesis.
            let is_first = height == QuayHeight::GENESIS;
            match blocks.next().filter(|block| block.height <= head.height) {
                Some(block) if is_first || block.parent == digest => {
                    self.heard = Some((block.height, block.digest));
                    block.facts.into_iter().for_each(|facts| self.facts.hear(facts));
                }
                _ if is_first && head.height == height => break,
                _ => self.skip_to(head),
            }
        }
        true
    }

    fn skip_to(&mut self, head: ChainHead) {
        (self.heard, self.is_linked) = (Some((head.height, head.digest)), false);
        if self.is_veto_on() {
            self.facts.miss_blocks();
        }
    }

    /// Takes the head's attestation as its foothold, if that is sound and of any use. Returns whether it
    /// has gone back to that block, and has yet to hear the facts of all that follow.
    fn take_attestation(&mut self, chain: &impl Chain, head: ChainHead) -> bool {
        let is_of_use = !self.is_linked || head.state.is_light() || self.accepted.is_some();
        if !is_of_use || self.is_veto_on() || self.facts.breach().is_some() {
            return false;
        }
        let Some(target) = self.sound_target(chain, head.state) else { return false };
        (self.accepted, self.attested) = (None, target.height);
        // The digest shows that the replica's last snapshot was of a true ancestor, and the hash names
        // every change to the bridge's tables since.
        let state = chain.target_state(target.height).and_then(|(digest, state)| {
            ((digest, state.bridge_log()) == (target.digest, target.bridge_log)).then_some(state)
        });
        if !self.is_linked || (state.is_some() && target.height >= self.foothold.height) {
            (self.foothold, self.trusted) = (Foothold::attested(&target), state.map(Arc::new));
        }
        if self.is_linked {
            return false;
        }
        self.facts.start_again(head.state, self.foothold);
        (self.heard, self.is_linked) = (Some((target.height, target.digest)), true);
        !self.hear(chain, head)
    }

    /// The block of `state`'s attestation, if that is new, duly signed, and in this replica's chain.
    fn sound_target(&mut self, chain: &impl Chain, state: &State) -> Option<AttestationTarget> {
        let attestation = state.attestation.get(&())?;
        let target = attestation.target;
        let is_new = self.examined.replace(*attestation) != Some(*attestation);
        if !is_new || !self.oldest_useful().may_precede(&target) {
            return None;
        }
        while self.rosters.next_id() <= target.roster {
            let change = state.roster_version(self.rosters.next_id()).ok()?.change()?;
            self.rosters.extend(change.clone()).ok()?;
        }
        attestation.verify(self.rosters.get(target.roster)?).ok()?;
        (chain.parent_after(target.height)? == target.digest).then_some(target)
    }

    /// The oldest block whose attestation tells it anything. Its foothold runs ahead of the attested block
    /// while it executes, so one that rests on consent goes by the block that its owner accepted.
    fn oldest_useful(&self) -> Foothold {
        self.accepted.filter(|_| self.is_linked).unwrap_or(self.foothold)
    }

    fn is_veto_on(&self) -> bool {
        self.founding.params().veto_is_on()
    }

    /// Whether it has caught up with Quay since it started.
    pub fn has_started(&self) -> bool {
        self.heard.is_some()
    }

    /// The state on which it may draw on the vault.
    pub fn trusted(&self) -> Option<&State> {
        self.trusted.as_deref().filter(|_| self.is_linked)
    }

    /// The checked and the trusted state, for an [`Observation`].
    pub fn states(&self) -> (Arc<State>, Option<Arc<State>>) {
        (self.facts.share_checked(), self.trusted.clone().filter(|_| self.is_linked))
    }

    /// The state that its vetoer goes by. With the veto on, the vetoer needs the approvals even of a
    /// first state that is yet to be checked: see [`Briefing::borne_out`](super::Briefing::borne_out).
    pub fn vetoers_state(&self) -> Arc<State> {
        match self.is_veto_on() {
            true => self.facts.share_checked(),
            false => self.trusted.as_ref().unwrap_or(&self.founding).clone(),
        }
    }

    /// The newest trusted block, to be saved for a later run.
    pub fn foothold(&self) -> Option<Foothold> {
        Some(self.foothold).filter(|_| self.is_linked)
    }

    /// See [`TrustRecord::accepted`]. Save it together with the foothold.
    pub fn accepted(&self) -> Option<Foothold> {
        self.accepted
    }

    /// The height of the newest trusted block in the replica's chain.
    pub fn trusted_height(&self) -> QuayHeight {
        self.foothold().map_or(QuayHeight::GENESIS, |foothold| foothold.height.max(self.attested))
    }

    /// Whether it has skipped blocks that nobody has attested to, or has stayed light for long after it
    /// should have stepped in.
    pub fn is_quarantined(&self) -> bool {
        self.has_started() && (!self.is_linked || self.rota.has_failed_to_step_in())
    }

    /// Whether its replica should execute every block.
    pub fn wants_full(&self) -> bool {
        !self.is_linked || self.rota.wants_full()
    }

    /// What it has checked of Quay's facts.
    pub fn facts(&self) -> &FactChecker {
        &self.facts
    }

    /// The same, to answer that checker's questions about Keelchain.
    pub fn facts_mut(&mut self) -> &mut FactChecker {
        &mut self.facts
    }
}
