//! The MuSig2 sessions that make up a plan.

use std::collections::BTreeSet;

use graph::{Draft, RosterId, SweepPath};
use ledger::{
    State,
    bridge::{LotId, Member, Plan},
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
}

impl Part {
    /// The sessions that the plan's Sweep needs. One that only rescues needs none.
    pub fn of_sweep(plan: &Plan) -> impl Iterator<Item = Self> + use<> {
        let by_covenant = plan.sweep.deposits.iter().filter(|it| it.path == SweepPath::Covenant);
        let rosters: BTreeSet<_> = by_covenant.map(|deposit| deposit.roster).collect();
        rosters.into_iter().map(Self::Sweep)
    }

    /// Who signs it.
    pub fn members(self, state: &State, plan: &Plan) -> Result<Vec<Member>, Refusal> {
        Ok(match self {
            Self::Graph(_) => plan.signers.members().collect(),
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
            Self::Sweep(roster) => {
                let covenant = state.context(roster)?.covenant();
                Batch::new(covenant.signers(), sweep.messages(&covenant.key()))?
            }
        })
    }
}
