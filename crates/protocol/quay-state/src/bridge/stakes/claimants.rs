//! Which operators get a Claim on a new lot. See `journal/few-claimants.md`.
//!
//! Each claimant adds three signatures to a lot's graph, and every operator makes every signature.
//! So most lots have only a few claimants, and the other operators can redeem it.

use bitcoin::Amount;
use tx_graph::{Claimant, Sweep};

use crate::State;
use crate::bridge::{LOT_PER_LARGE, StakeAssignment};

/// How many operators have a Claim on a large lot, or on any that follows one in a Keelchain block.
pub const LOT_CLAIMANTS: usize = 8;

impl State {
    /// Whether new lots can leave out an operator that has stake outputs. With the veto on they
    /// can't, since there is no Redeem.
    pub fn has_few_claimants(&self) -> bool {
        !self.params().veto_is_on() && self.sitting_operators().nth(LOT_CLAIMANTS).is_some()
    }

    /// Whether a lot of this value is large: see [`LOT_PER_LARGE`].
    pub(crate) fn is_large_lot(&self, value: Amount) -> bool {
        value >= self.params().lot_max / LOT_PER_LARGE
    }

    /// Whether `sweep` takes the rest of a Keelchain block's deposits, after others have made a large
    /// lot. A busy bridge has such a Sweep in every other block, and operators there have large lots to
    /// claim.
    pub(crate) fn follows_a_large_lot(&self, sweep: &Sweep) -> bool {
        let mut plans = self.plans.iter().rev().take_while(|(_, plan)| plan.ordered >= self.tip());
        sweep.migrated.is_none()
            && plans.any(|(_, plan)| {
                plan.migration.is_none() && plan.sweep.lots.iter().any(|it| self.is_large_lot(*it))
            })
    }

    /// Assigns stake outputs to the lot with this number. It keeps the claimants of a `rival` lot, whose
    /// stake outputs it shares.
    ///
    /// Lots that `need_few` go to groups of operators in turn. An absent operator keeps its turn, so
    /// that nobody can take it away by an accusation. The others go to every operator: on a quiet bridge
    /// small lots are all that an operator's credit can buy.
    pub(crate) fn assign_stakes(
        &mut self,
        (number, need_few): (u64, bool),
        rival: StakeAssignment,
    ) -> StakeAssignment {
        let mut operators = Vec::from_iter(self.sitting_operators().map(Claimant::Operator));
        let mut wanted = operators.len();
        if self.has_few_claimants() && need_few {
            let group = number % operators.len().div_ceil(LOT_CLAIMANTS) as u64;
            operators.rotate_left(group as usize * LOT_CLAIMANTS);
            wanted = LOT_CLAIMANTS;
        }
        let StakeAssignment { mut stake_outputs, plans } = rival;
        let quays = stake_outputs.remove(&Claimant::Quay);
        stake_outputs.retain(|claimant, _| operators.contains(claimant));
        for claimant in operators {
            if stake_outputs.len() < wanted && !stake_outputs.contains_key(&claimant) {
                stake_outputs.extend(self.take_stake_output(claimant).map(|own| (claimant, own)));
            }
        }
        if !self.params().veto_is_on() {
            let quays = quays.or_else(|| self.take_stake_output(Claimant::Quay));
            stake_outputs.extend(quays.map(|own| (Claimant::Quay, own)));
        }
        StakeAssignment { stake_outputs, plans }
    }
}
