//! Which operators get a Claim on a new lot. See `journal/few-claimants.md`.
//!
//! Each claimant adds three signatures to a lot's graph, and every operator makes every signature.
//! So a large lot has only a few claimants, and the other operators can redeem it.

use bitcoin::Amount;
use tx_graph::Claimant;

use crate::State;
use crate::bridge::{LOT_PER_LARGE, StakeAssignment};

/// How many operators have a Claim on a large lot: see [`LOT_PER_LARGE`].
pub const LOT_CLAIMANTS: usize = 8;

impl State {
    /// Whether new lots can leave out an operator that has stake outputs. With the veto on they
    /// can't, since there is no Redeem.
    pub fn has_few_claimants(&self) -> bool {
        !self.params().veto_is_on() && self.sitting_operators().nth(LOT_CLAIMANTS).is_some()
    }

    /// Assigns stake outputs to the lot with this number and value. It keeps the claimants of a
    /// `rival` lot, whose stake outputs it shares.
    ///
    /// Large lots go to groups of operators in turn. An absent operator keeps its turn, so that
    /// nobody can take it away by an accusation. Small lots go to every operator: a busy bridge
    /// makes few, and on a quiet one they are all that an operator's credit can buy.
    pub(crate) fn assign_stakes(
        &mut self,
        (number, value): (u64, Amount),
        rival: StakeAssignment,
    ) -> StakeAssignment {
        let mut operators = Vec::from_iter(self.sitting_operators().map(Claimant::Operator));
        let mut wanted = operators.len();
        if self.has_few_claimants() && value >= self.params().lot_max / LOT_PER_LARGE {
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
