//! The MuSig2 sessions that make up a plan.

use std::collections::BTreeSet;

use graph::{Draft, RosterId, SweepPath};
use ledger::{
    State,
    bridge::{LotId, Member, Plan, PlanId, Roll},
};
use serde::{Deserialize, Serialize};
use signing::Batch;

use crate::Refusal;

/// What one set of keys signs in one session.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    /// A lot's graph, by the plan's signers.
    Graph(LotId),
    /// The Sweep's inputs that this roster's covenant spends, by all of its operators.
    Sweep(RosterId),
    /// The Sweep's inputs that are old lots, by those lots' signers.
    Roll(PlanId),
}

impl Part {
    /// The sessions that the plan's Sweep needs. One that only rescues needs none, and one session
    /// signs both old lots and deposits if they are under one key.
    pub fn of_sweep(state: &State, plan: &Plan) -> impl Iterator<Item = Self> + use<> {
        let by_covenant = plan.sweep.deposits.iter().filter(|it| it.path == SweepPath::Covenant);
        let rosters: BTreeSet<_> = by_covenant.map(|deposit| deposit.roster).collect();
        let is_signed_with_deposits = |key| {
            rosters.iter().any(|id| state.context(*id).is_ok_and(|it| it.covenant().key() == key))
        };
        let rolled = plan.sweep.rolled.as_ref().filter(|it| !is_signed_with_deposits(it.covenant));
        let roll = rolled.map(|_| Self::Roll(PlanId(plan.sweep.plan)));
        rosters.into_iter().map(Self::Sweep).chain(roll)
    }

    /// Who signs it.
    pub fn members(self, state: &State, plan: &Plan) -> Result<Vec<Member>, Refusal> {
        Ok(match self {
            Self::Graph(_) => plan.signers.members().collect(),
            Self::Roll(id) => roll_of(state, id)?.signers.members().collect(),
            Self::Sweep(roster) => {
                let operators = state.sitting(roster)?.roster().operators.keys();
                operators.copied().map(Member::Operator).collect()
            }
        })
    }

    /// What they sign. `sweep` is the plan's draft.
    pub fn batch(self, state: &State, sweep: &Draft) -> Result<Batch, Refusal> {
        Ok(match self {
            Self::Graph(lot) => {
                let lot = state.lots.get(&lot).ok_or(Refusal::WrongLots)?;
                let covenant = state.covenant(&lot.signers)?;
                Batch::new(covenant.signers(), state.lot_graph(lot)?.messages())?
            }
            Self::Roll(id) => {
                let covenant = state.covenant(&roll_of(state, id)?.signers)?;
                Batch::new(covenant.signers(), sweep.messages(&covenant.key()))?
            }
            Self::Sweep(roster) => {
                let covenant = state.context(roster)?.covenant();
                Batch::new(covenant.signers(), sweep.messages(&covenant.key()))?
            }
        })
    }
}

fn roll_of(state: &State, id: PlanId) -> Result<&Roll, Refusal> {
    state.plans.get(&id).and_then(|plan| plan.roll.as_ref()).ok_or(Refusal::NotBeingSigned)
}
