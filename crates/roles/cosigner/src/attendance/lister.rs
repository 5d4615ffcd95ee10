//! One sequencer's judgement of whom to list as unavailable. It is no part of Quay's rules, so a
//! release can change it without a halt. See `journal/signer-availability.md`.

use std::collections::{BTreeMap, BTreeSet};

use params::KeelHeight;
use quay_state::bridge::{Member, SignerList, SweepPlan};
use quay_state::{SequencerIndex, State};

use crate::duties;

/// For how many Keelchain blocks a spoiler is listed, by its number of strikes.
const LISTED_BLOCKS: [u32; 4] = [1, 4, 16, 64];
/// One strike is forgiven for each this many blocks after a listing has ended.
const DECAY_BLOCKS: u32 = 72;
/// While a deposit to an old address waits, no listing outlasts a deposit's timeout divided by this.
/// Listings are not simply ended, since a cheat can keep such a deposit waiting for next to nothing.
const LISTINGS_PER_TIMEOUT: u32 = 8;

/// Whether Quay has `list` as the list of `me`, and it needs no renewal in this Keelchain block.
pub fn is_published(state: &State, me: SequencerIndex, list: &SignerList) -> bool {
    match state.lists.get(&me) {
        Some(row) => row.list == *list && row.published >= state.tip(),
        None => list.is_empty(),
    }
}

/// What one sequencer holds against the other members.
#[derive(Debug)]
pub struct Lister {
    me: SequencerIndex,
    silent: BTreeSet<Member>,
    stopping: BTreeSet<Member>,
    strikes: BTreeMap<Member, Strikes>,
    /// The Keelchain height at which it last made a list.
    tip: KeelHeight,
}

/// The plans of this sequencer's that one member has spoilt.
#[derive(Debug, Default, Clone, Copy)]
struct Strikes {
    count: u32,
    /// The heights at which its last listing began and ends.
    since: KeelHeight,
    until: KeelHeight,
    /// Whether it has answered a heartbeat since. A member that died during a plan stays listed while
    /// heartbeats find that out, or it would spoil a second plan.
    has_answered: bool,
}

impl Strikes {
    fn count_at(self, tip: KeelHeight) -> u32 {
        self.count.saturating_sub(tip.since(self.until) / DECAY_BLOCKS)
    }
}

impl Lister {
    /// The lister of a sequencer that has just started. It goes on listing those whom its last list in
    /// `state` found away, and forgets its strikes.
    pub fn new(me: SequencerIndex, state: &State) -> Self {
        let SignerList { silent, stopping, .. } = state.list_of(me).cloned().unwrap_or_default();
        Self { me, silent, stopping, strikes: BTreeMap::new(), tip: state.tip() }
    }

    /// Whether `member` is listed for missing heartbeats, so that no roll call need wait for it.
    pub fn is_silent(&self, member: Member) -> bool {
        self.silent.contains(&member)
    }

    /// Notes an answer to a heartbeat. Returns whether the member has just come back or begun to stop,
    /// which the other sequencers should hear of.
    pub fn note_answer(&mut self, member: Member, is_stopping: bool) -> bool {
        self.strikes.entry(member).and_modify(|strikes| strikes.has_answered = true);
        let has_changed = match is_stopping {
            true => self.stopping.insert(member),
            false => self.stopping.remove(&member),
        };
        self.silent.remove(&member) || has_changed
    }

    /// Lists a member that has missed heartbeats. That is a strike only if it ends one of this
    /// sequencer's plans, since cheats could otherwise spoil plans for free by going quiet.
    pub fn note_silence(&mut self, state: &State, member: Member) {
        self.stopping.remove(&member);
        if self.silent.insert(member) {
            let plans = duties::plans_to_sign(state, self.me).filter_map(|id| state.plans.get(&id));
            for plan in plans.filter(|plan| state.still_awaited(plan).contains(&member)) {
                self.note_spoiler(state, plan, member);
            }
        }
    }

    /// Lists a member that has spoilt `plan`. Returns whether that is a new strike: plans that were
    /// ordered before a listing had ended fail together, and count once.
    ///
    /// A light operator may have to refuse a migration until that is attested. So while Quay awaits an
    /// attestation, such a failure costs only what a first strike does.
    pub fn note_spoiler(&mut self, state: &State, plan: &SweepPlan, member: Member) -> bool {
        let (tip, strikes) = (state.tip(), self.strikes.entry(member).or_default());
        let is_new = plan.ordered >= strikes.until;
        if is_new {
            strikes.since = tip;
            let may_be_unattested = matches!(member, Member::Operator(_))
                && plan.migration.is_some()
                && state.target_height().is_some();
            let standing = strikes.count_at(tip);
            let earlier = standing.min(LISTED_BLOCKS.len() as u32 - 1);
            let earlier = if may_be_unattested { 0 } else { earlier };
            strikes.count = standing.max(earlier + 1);
            strikes.until = tip + LISTED_BLOCKS[earlier as usize];
        }
        (strikes.until, strikes.has_answered) = (strikes.until.max(tip + 1u32), false);
        is_new
    }

    /// Whom this sequencer lists now.
    pub fn list(&mut self, state: &State) -> SignerList {
        let tip = state.tip();
        if std::mem::replace(&mut self.tip, tip) != tip {
            self.begin_block(state);
        }
        let is_listed = |member, strikes: &Strikes| {
            tip < strikes.until || !(strikes.has_answered || self.is_silent(member))
        };
        let spoilers = self.strikes.iter().filter(|(member, strikes)| is_listed(**member, strikes));
        SignerList {
            silent: self.silent.clone(),
            stopping: self.stopping.clone(),
            spoilers: spoilers.map(|(member, _)| *member).collect(),
            struck: self.strikes.keys().copied().collect(),
        }
    }

    /// Forgets what is out of date. Listings are there to keep deposits moving, so those that may be
    /// what stops a deposit are cut short. Their strikes stay.
    fn begin_block(&mut self, state: &State) {
        let (tip, members) = (state.tip(), BTreeSet::from_iter(state.members()));
        self.silent.retain(|member| members.contains(member));
        self.stopping.retain(|member| members.contains(member));
        self.strikes
            .retain(|member, strikes| members.contains(member) && strikes.count_at(tip) > 0);
        if self.strikes.values().all(|strikes| strikes.until <= tip) {
            return;
        }
        let longest_blocks = if state.signers_for(self.me).is_none() {
            0
        } else if state.has_old_deposit_waiting() {
            u32::from(state.params().refund_blocks) / LISTINGS_PER_TIMEOUT
        } else {
            return;
        };
        for strikes in self.strikes.values_mut() {
            strikes.until = strikes.until.min(tip.max(strikes.since + longest_blocks));
        }
    }
}
