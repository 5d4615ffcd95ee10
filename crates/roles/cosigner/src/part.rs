//! The two-round sessions that make up a Sweep plan.

use std::collections::{BTreeMap, BTreeSet};

use quay_state::{
    State,
    bridge::{LotId, Member, Migration, Sealing, SweepPlan, SweepPlanId},
};
use serde::{Deserialize, Serialize};
use signing::{Batch, frost};
use tx_graph::{Covenant, Draft, RosterId, SweepPath};

use crate::{Refusal, Task};

/// The most inputs in one FROST session. FROST takes about a millisecond an input, and its second
/// round carries 600 bytes for each. In pieces this small it spreads over a signer's threads, and
/// no call is large or slow.
const INPUTS_PER_SEAL: usize = 32;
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
}

impl Part {
    /// The sessions that the plan's Sweep needs. One session signs both old lots and deposits if
    /// they are under one key. The pieces of a seal are in the order of its inputs.
    pub fn of_sweep(state: &State, plan: &SweepPlan) -> impl Iterator<Item = Self> + use<> {
        let by_covenant = plan.sweep.deposits.iter().filter(|it| it.path == SweepPath::Covenant);
        let rosters: BTreeSet<_> = by_covenant.map(|deposit| deposit.roster).collect();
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
        rosters.into_values().map(Self::Sweep).chain(migration).chain(seals.collect::<Vec<_>>())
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
        })
    }

    /// How many signatures it has at most, without the work of deriving them.
    pub fn signatures_max(self, state: &State, plan: &SweepPlan) -> usize {
        match self {
            Self::Graph(_) => {
                let roster_version = state.roster_version(plan.signers.roster);
                let operators = roster_version.map_or(0, |it| it.roster().operators.len());
                (operators + 1) * SIGNATURES_PER_CLAIM
            }
            Self::Sweep(_) | Self::Migration(_) => plan.inputs(),
            Self::Seal { .. } => INPUTS_PER_SEAL,
        }
    }

    /// What they sign. `sweep` is the plan's draft.
    pub fn task(self, state: &State, plan: &SweepPlan, sweep: &Draft) -> Result<Task, Refusal> {
        let by_all = |covenant: &Covenant, messages| {
            Ok(Task::Covenant(Batch::new(covenant.signers(), messages)?.into()))
        };
        let inputs_of = |covenant: &Covenant| by_all(covenant, sweep.messages(&covenant.key()));
        match self {
            Self::Graph(lot) => {
                let lot = state.lots.get(&lot).ok_or(Refusal::WrongLots)?;
                by_all(&*state.covenant(&lot.signers)?, state.lot_graph(lot)?.messages())
            }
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
        }
    }
}

fn migration_of(state: &State, id: SweepPlanId) -> Result<&Migration, Refusal> {
    state.plans.get(&id).and_then(|plan| plan.migration.as_ref()).ok_or(Refusal::NotBeingSigned)
}
