//! Cutting a lot to fit an operator's credit, since only whole lots leave the vault. See
//! `journal/small-credit.md`.
//!
//! A cut is a migration of one lot, whose first new lots have the values that operators asked for. It
//! holds a whole lot for a credit that may be tiny. So one cut serves as many operators as it can, in
//! the order that they asked, and the next must wait.

use std::sync::Arc;

use bitcoin::Amount;
use tx_graph::OperatorId;

use crate::State;
use crate::bridge::{BridgeRefusal, Cut, Lot, LotId, Step, SweepPlan};

/// With the rest of the old lot, that makes no more graphs than a pool of deposits does.
const PIECES_MAX: usize = 7;
/// How long a new lot is for its asker alone, from its plan, in multiples of `burial_blocks`.
const KEPT_BURIALS: u32 = 3;
/// The time from one cut to the next, in the same unit. Even the last lot of a vault is then open to
/// everyone for a while.
const SPACING_BURIALS: u32 = 4;

/// An old lot, and the operators that get a piece of it, each with its piece's value.
pub(super) struct Cutting {
    pub(super) lot: Arc<Lot>,
    pub(super) pieces: Vec<(OperatorId, Amount)>,
}

impl State {
    /// The operator that alone may claim or redeem this lot just now, because it was cut for it.
    pub fn cut_for(&self, lot: &Lot) -> Option<OperatorId> {
        let kept_blocks = KEPT_BURIALS * u32::from(self.params().burial_blocks);
        self.cuts.iter().find_map(|(operator, cut)| {
            let (id, planned) = cut.planned?;
            (id.0 == lot.output.number && self.tip() < planned + kept_blocks).then_some(*operator)
        })
    }

    /// What an operator's free receipts are worth.
    pub fn free_credit(&self, operator: OperatorId) -> Amount {
        let free = self.receipts_of(operator).filter(|(_, receipt)| receipt.is_free());
        free.map(|(_, receipt)| receipt.credit).sum()
    }

    /// The cut that is due: of the largest free lot that `can_move` and that has room for any piece.
    pub(super) fn next_cut(&self, can_move: impl Fn(&Lot) -> bool) -> Option<Cutting> {
        let mut asked = Vec::from_iter(self.cuts.iter());
        asked.iter().all(|(_, cut)| cut.planned.is_none()).then_some(())?;
        asked.sort_by_key(|(_, cut)| cut.asked);
        let least = asked.iter().map(|(_, cut)| cut.value).min()?;
        let vault = self.vault();
        let larger = Vec::from_iter(vault.free_worth(least + Amount::ONE_SAT..=Amount::MAX));
        let (_, lot) = larger.into_iter().rev().find(|(_, lot)| can_move(lot))?;
        let (mut rest, mut pieces) = (lot.output.value, Vec::new());
        for (operator, cut) in asked {
            if cut.value < rest && pieces.len() < PIECES_MAX {
                rest -= cut.value;
                pieces.push((*operator, cut.value));
            }
        }
        Some(Cutting { lot: lot.clone(), pieces })
    }
}

impl Step<'_> {
    pub(crate) fn ask_for_cut(
        &mut self,
        operator: OperatorId,
        value: Amount,
    ) -> Result<(), BridgeRefusal> {
        self.check_sitting(operator)?;
        let (least, most) = (self.settings().deposit_min, self.params().lot_max - Amount::ONE_SAT);
        let credit = self.free_credit(operator);
        if !(least..=most).contains(&value) {
            return Err(BridgeRefusal::AmountOutOfRange { least, most });
        } else if credit < value {
            return Err(BridgeRefusal::TooLittleCredit { credit });
        } else if self.cuts.contains(&operator) {
            return Err(BridgeRefusal::AlreadyDone);
        }
        let asked = self.tip();
        self.cuts.insert(operator, Cut { value, asked, planned: None });
        Ok(())
    }

    /// Forgets the last cut once the next may follow, and any that its asker could no longer pay for.
    pub(crate) fn review_cuts(&mut self) {
        let spacing_blocks = SPACING_BURIALS * u32::from(self.params().burial_blocks);
        let is_over = |(operator, cut): &(&OperatorId, &Cut)| match cut.planned {
            Some((_, planned)) => self.tip() >= planned + spacing_blocks,
            None => {
                self.check_sitting(**operator).is_err() || self.free_credit(**operator) < cut.value
            }
        };
        for operator in Vec::from_iter(self.cuts.iter().filter(is_over).map(|(id, _)| *id)) {
            self.cuts.remove(&operator);
        }
    }

    /// Notes that the pieces of `cutting` are planned, as the lots from `first` on.
    pub(super) fn note_cut(&mut self, cutting: &Cutting, first: LotId) {
        let tip = self.tip();
        for (lot, (operator, _)) in (first.0..).map(LotId).zip(&cutting.pieces) {
            self.cuts.update(operator, |cut| cut.planned = Some((lot, tip)));
        }
    }

    /// Lets the askers of a plan that is to be made again keep their places.
    pub(super) fn retry_cuts(&mut self, plan: &SweepPlan) {
        let is_in_plan = |cut: &Cut| cut.planned.is_some_and(|(lot, _)| plan.lots.contains(&lot));
        let askers = self.cuts.iter().filter(|(_, cut)| is_in_plan(cut));
        for operator in Vec::from_iter(askers.map(|(id, _)| *id)) {
            self.cuts.update(&operator, |cut| cut.planned = None);
        }
    }
}
