//! False reports of what an operator can front.

use bitcoin::Amount;
use operator::Duty;
use params::KeelHeight;
use quay_state::bridge::{BridgeAction, Float};

use crate::stage::SimulationStage;

/// How long a cheat keeps to one story.
const STORY_BLOCKS: u32 = 8;

#[derive(Default)]
pub(super) struct FalseFloats {
    /// The honest code would report again and again, since Quay's row is never the true one.
    next: KeelHeight,
}

impl FalseFloats {
    /// Has each report claim no coins, more than there are, or absurd dates.
    pub(super) fn falsify(&mut self, stage: &mut SimulationStage, duties: &mut Vec<Duty>) {
        duties.retain_mut(|duty| {
            let Duty::Request(BridgeAction::ReportFloat(float)) = duty else { return true };
            if stage.keel.tip() < self.next {
                return false;
            }
            self.next = stage.keel.tip() + STORY_BLOCKS;
            stage.coverage.reach("cheat: reports a false float");
            match stage.dice.u8(0..4) {
                0 => *float = Float::default(),
                1 => float.coins = Amount::MAX,
                2 => float.takes = [(KeelHeight(0), Amount::MAX); 2].into(),
                _ => (float.as_of, float.repayment_blocks) = (KeelHeight(u32::MAX), u16::MAX),
            }
            true
        });
    }
}
