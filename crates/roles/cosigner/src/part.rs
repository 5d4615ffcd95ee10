//! The two-round sessions that make up a Sweep plan.

use std::collections::{BTreeMap, BTreeSet};

use quay_state::{
    SequencerIndex, State,
    bridge::{KeySigning, Lot, LotId, Member, Migration, Sealing, SweepPlan, SweepPlanId},
};
use serde::{Deserialize, Serialize};
use signing::{Batch, XOnlyPublicKey, frost};
use tx_graph::{Covenant, Draft, RosterId, SweepPath};

use crate::{Refusal, Task};

/// The most inputs in one FROST session. FROST takes about a millisecond an input, and its second
/// round carries 600 bytes for each. In pieces this small it spreads over a signer's threads, and
/// no call is large or slow.
const INPUTS_PER_SEAL: usize = 32;
/// The most inputs in one session with shared keys, which takes a sequencer about as long.
const INPUTS_PER_KEY_SIGNING: usize = 128;
/// A sequencer signs with two of its three pair keys.
const KEYS_PER_SIGNER: usize = 2;
/// For each claimant: one on its Take, two on its Challenge and one on its Veto.
const SIGNATURES_PER_CLAIM: usize = 4;

/// What one set of keys signs in one session.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    /// A lot's graph, by the plan's signers.
    Graph(LotId),
    /// The Sweep's inputs that this roster's covenant spends, by all of its operators.
    Sweep(RosterId),
    /// The Sweep's inputs that are old lots, by those lots' signers.
    Migration(SweepPlanId),
    /// Some of the Sweep's rescued inputs, by the sequencers of one of the plan's `sealings`.
    Seal {
        /// Which of the sealings.
        sealing: usize,
        /// Where this session's inputs start, among those that name the sealing's key.
        first: usize,
    },
    /// Some of the Sweep's inputs under shared keys, by the members of one of the plan's `key_signings`.
    SharedKeys {
        /// Which of the signings.
        signing: usize,
        /// The plan's revision, so that a late call about replaced signers spoils no later session.
        revision: u32,
        /// Where this session's inputs start, among those under the signing's keys.
        first: usize,
    },
}

impl Part {
    /// The sessions that the plan's Sweep needs. One session signs both old lots and deposits if
    /// they are under one key. The pieces for one key are in the order of its inputs.
    pub fn of_sweep(state: &State, plan: &SweepPlan) -> impl Iterator<Item = Self> + use<> {
        let by_covenant = plan.sweep.deposits.iter().filter(|it| it.path == SweepPath::Covenant);
        let mut rosters: BTreeSet<_> = by_covenant.map(|deposit| deposit.roster).collect();
        rosters
            .retain(|id| !state.context(*id).is_ok_and(|context| context.deposit_keys().is_some()));
        let key_of = |id: &RosterId| state.context(*id).ok().map(|it| it.covenant().key());
        let rosters: BTreeMap<_, _> = rosters.into_iter().map(|id| (key_of(&id), id)).collect();
        let migrated = (plan.sweep.migrated.as_ref()).filter(|it| {
            it.path == SweepPath::Covenant && !rosters.contains_key(&Some(it.covenant))
        });
        let migration = migrated.map(|_| Self::Migration(SweepPlanId(plan.sweep.plan)));
        let seals =
            plan.sealings.iter().enumerate().flat_map(|(sealing, Sealing { inputs, .. })| {
                let firsts = (0..usize::from(*inputs)).step_by(INPUTS_PER_SEAL);
                firsts.map(move |first| Self::Seal { sealing, first })
            });
        let revision = plan.revision;
        let shared = plan.key_signings.iter().enumerate().flat_map(
            |(signing, KeySigning { inputs, .. })| {
                let firsts = (0..usize::from(*inputs)).step_by(INPUTS_PER_KEY_SIGNING);
                firsts.map(move |first| Self::SharedKeys { signing, revision, first })
            },
        );
        let pieces = Vec::from_iter(seals.chain(shared));
        rosters.into_values().map(Self::Sweep).chain(migration).chain(pieces)
    }

    /// Who signs it.
    pub fn members(self, state: &State, plan: &SweepPlan) -> Result<Vec<Member>, Refusal> {
        Ok(match self {
            Self::Graph(_) => plan.signers.members().collect(),
            Self::Migration(id) => migration_of(state, id)?.signers.members().collect(),
            Self::Sweep(roster) => {
                let operators = state.roster_version(roster)?.roster().operators.keys();
                operators.copied().map(Member::Operator).collect()
            }
            Self::Seal { sealing, .. } => {
                let sealing = plan.sealings.get(sealing).ok_or(Refusal::NotMine)?;
                sealing.sequencers.iter().copied().map(Member::Sequencer).collect()
            }
            Self::SharedKeys { signing, .. } => key_signing(plan, signing)?.members().collect(),
        })
    }

    /// How many shares one member gives for it at most, without the work of deriving them.
    pub fn signatures_max(self, state: &State, plan: &SweepPlan) -> usize {
        match self {
            Self::Graph(_) => {
                let roster_version = state.roster_version(plan.signers.roster);
                let operators = roster_version.map_or(0, |it| it.roster().operators.len());
                (operators + 1) * SIGNATURES_PER_CLAIM
            }
            Self::Sweep(_) | Self::Migration(_) => plan.inputs(),
            Self::Seal { .. } => INPUTS_PER_SEAL,
            Self::SharedKeys { .. } => INPUTS_PER_KEY_SIGNING * KEYS_PER_SIGNER,
        }
    }

    /// What they sign. `sweep` is the plan's draft.
    pub fn task(self, state: &State, plan: &SweepPlan, sweep: &Draft) -> Result<Task, Refusal> {
        let inputs_of = |covenant: &Covenant| {
            let messages = sweep.messages(&covenant.key());
            Ok(Task::Covenant(Batch::new(covenant.signers(), messages)?.into()))
        };
        match self {
            Self::Graph(lot) => graph_task(state, lot),
            Self::Migration(id) => inputs_of(&*state.covenant(&migration_of(state, id)?.signers)?),
            Self::Sweep(roster) => inputs_of(state.context(roster)?.covenant()),
            Self::Seal { sealing, first } => {
                let key = plan.sealings.get(sealing).ok_or(Refusal::NotMine)?.key;
                let group = state.seal_group(key).ok_or(Refusal::WrongSigners)?;
                let members = self.members(state, plan)?;
                let signers = members.into_iter().filter_map(|member| state.key_of(member));
                let messages =
                    sweep.messages_in(&key, first..first.saturating_add(INPUTS_PER_SEAL));
                let sighashes = messages.iter().map(|message| message.sighash).collect();
                Ok(Task::Seal(frost::Batch::new(group, signers, sighashes)?))
            }
            Self::SharedKeys { signing, first, .. } => {
                let signing = key_signing(plan, signing)?;
                let keys = state.context(signing.roster)?.deposit_signers();
                let inputs = first..first.saturating_add(INPUTS_PER_KEY_SIGNING);
                let batch = Batch::new(keys, sweep.messages_in(&keys.joint_key(), inputs))?;
                let holders = holders_of(state, signing).ok_or(Refusal::WrongSigners)?;
                Ok(Task::Covenant(batch.held_by(&holders)?.into()))
            }
        }
    }

    /// The roster whose deposit keys sign it, if any do.
    pub(crate) fn deposit_keys_of(self, plan: &SweepPlan) -> Option<RosterId> {
        let Self::SharedKeys { signing, .. } = self else { return None };
        Some(plan.key_signings.get(signing)?.roster)
    }
}

/// What the signers of a lot's graph sign.
pub fn graph_batch(state: &State, lot: &Lot) -> Result<Batch, Refusal> {
    Ok(Batch::new(state.covenant(&lot.signers)?.signers(), state.lot_graph(lot)?.messages())?)
}

/// The task of [`Part::Graph`], which needs no draft of the Sweep.
pub(crate) fn graph_task(state: &State, lot: LotId) -> Result<Task, Refusal> {
    let lot = state.lots.get(&lot).ok_or(Refusal::WrongLots)?;
    Ok(Task::Covenant(graph_batch(state, lot)?.into()))
}

fn key_signing(plan: &SweepPlan, nth: usize) -> Result<&KeySigning, Refusal> {
    plan.key_signings.get(nth).ok_or(Refusal::NotMine)
}

/// For each of a signing's deposit keys, the own key of the member that signs with it.
fn holders_of(
    state: &State,
    signing: &KeySigning,
) -> Option<BTreeMap<XOnlyPublicKey, XOnlyPublicKey>> {
    let roster = state.roster_version(signing.roster).ok()?;
    let present = Vec::from_iter(signing.sequencers.iter().map(|seat| seat.0));
    let seats = roster.seat_groups()?.signers(&present)?.into_iter().map(SequencerIndex);
    let members = seats.map(Member::Sequencer).chain([Member::Operator(signing.operator)]);
    let holders = roster.deposit_keys()?.all().zip(members);
    holders.map(|(key, member)| Some((key, roster.key_of(member)?))).collect()
}

fn migration_of(state: &State, id: SweepPlanId) -> Result<&Migration, Refusal> {
    state.plans.get(&id).and_then(|plan| plan.migration.as_ref()).ok_or(Refusal::NotBeingSigned)
}
