//! Which operator a batch is assigned to.
//!
//! Operators take turns to be assigned batches. An operator is repaid only in whole lots, and its
//! leftover credit waits for its next turn. So a turn is as near to a full lot as the withdrawals
//! allow. `journal/idle-credit.md` has the numbers.

use bitcoin::Amount;
use tx_graph::OperatorId;

use crate::State;
use crate::bridge::{BatchId, BridgeRefusal, Member, PayerTurn, Step, StuckLots, WithdrawalId};

/// Enough small lots for every operator's leftover credit. More would only tie up stake outputs.
const SMALL_LOTS_WANTED: usize = 40;
/// A lot under this share of a full one is too small to count among those.
const LOT_PER_SMALL_LOT_MAX: u64 = 64;

impl State {
    /// How many of these withdrawals it takes to complete the turn's lot, if they do.
    pub(super) fn count_to_end_turn(&self, withdrawals: &[WithdrawalId]) -> Option<usize> {
        let mut given = self.open_turn()?.given;
        let last = withdrawals.iter().position(|id| {
            given += self.withdrawals.get(id).map_or(Amount::ZERO, |it| it.amount);
            given >= self.params().lot_max
        });
        Some(last? + 1)
    }

    /// Whether the turn would still be short of a lot with `amount` more.
    pub(super) fn is_within_turn(&self, amount: Amount) -> bool {
        self.open_turn().is_some_and(|turn| turn.given + amount < self.params().lot_max)
    }

    fn open_turn(&self) -> Option<PayerTurn> {
        let turn = self.turn.get(&()).copied();
        turn.filter(|it| self.tip() <= it.until && it.given < self.params().lot_max)
    }

    /// The last turn, for one more block, if it is short of a lot while a stuck lot awaits its
    /// operator. Operators save their credit for stuck lots, so with short turns none would be
    /// repaid until light traffic had brought nearly a lot to every one of them.
    fn prolonged_turn(&self) -> Option<PayerTurn> {
        let last = *self.turn.get(&())?;
        let is_saving = last.given < self.params().lot_max
            && self.likely_payers().any(|id| id == last.operator)
            && StuckLots::new(self).await_claim_by(last.operator);
        is_saving.then_some(PayerTurn { until: self.tip(), ..last })
    }

    /// The next operator's turn. It may last into the next Keelchain block, if traffic is heavy
    /// enough to fill a lot by then. But if every turn earned a full lot, small lots would pile up,
    /// so turns stay short while there are many of those.
    fn next_turn(&self) -> Option<PayerTurn> {
        let (last, half) = (self.turn.get(&()), self.params().lot_max / 2);
        let operator = self.next_payer(last.map(|turn| turn.operator))?;
        let is_long = last.is_some_and(|it| it.given >= half) && !self.has_small_lots_to_spare();
        Some(PayerTurn { operator, given: Amount::ZERO, until: self.tip() + u32::from(is_long) })
    }

    fn has_small_lots_to_spare(&self) -> bool {
        let lot_max = self.params().lot_max;
        let small = lot_max / LOT_PER_SMALL_LOT_MAX..=lot_max / 2 - Amount::ONE_SAT;
        self.vault().free_worth(small).nth(SMALL_LOTS_WANTED).is_some()
    }

    /// The next operator after `after` that is likely to pay.
    pub(super) fn next_payer(&self, after: Option<OperatorId>) -> Option<OperatorId> {
        self.likely_payers().min_by_key(|id| (Some(*id) <= after, *id))
    }

    pub(super) fn likely_payers(&self) -> impl Iterator<Item = OperatorId> {
        self.sitting_operators().filter(|id| {
            !self.is_unavailable(Member::Operator(*id))
                && self.operators.get(id).is_some_and(|it| {
                    it.barred_until <= self.tip() && it.bond >= self.settings().bond
                })
        })
    }
}

impl Step<'_> {
    pub(super) fn assign(&mut self, amount: Amount) -> Option<OperatorId> {
        let turn = self.open_turn().or_else(|| self.prolonged_turn());
        let turn = turn.or_else(|| self.next_turn())?;
        self.turn.insert((), PayerTurn { given: turn.given + amount, ..turn });
        Some(turn.operator)
    }

    pub(crate) fn pass(&mut self, operator: OperatorId, id: BatchId) -> Result<(), BridgeRefusal> {
        let batch = self.batches.get(&id).ok_or(BridgeRefusal::Unknown)?;
        if batch.assigned != Some(operator) {
            return Err(BridgeRefusal::NotYours);
        }
        let given = batch.amount;
        let all_have_passed = usize::from(batch.passes) + 1 >= self.sitting_operators().count();
        let next = self.next_payer(Some(operator)).filter(|_| !all_have_passed);
        let passes = batch.passes.saturating_add(1);
        self.batches.update(&id, |batch| (batch.assigned, batch.passes) = (next, passes));
        if let Some(next) = next
            && let Some(turn) = self.turn.get(&()).copied().filter(|it| it.operator == operator)
        {
            let until = turn.until.max(self.tip());
            self.turn.insert((), PayerTurn { operator: next, given, until });
        }
        Ok(())
    }
}
