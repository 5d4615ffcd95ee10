//! What every state must satisfy, whatever operators, users and miners do.
//!
//! Solvency spans every life cycle, so it is checked here. The rest is in each folder's
//! `invariants.rs`. These compare rows with rows; `audit` and `simulation` compare them with Keelchain.
//! A captured Quay can certify any rows, so nothing here may panic.

use bitcoin::Amount;

use super::{
    Alarm, Defect, LotStatus, Row, WithdrawalStatus,
    defect::{Checked, sum},
};
use crate::State;

impl State {
    /// The first invariant that this state breaks, or else the defect that a block has recorded.
    /// It visits every row but the accounts that an earlier check has summed.
    pub fn check_invariants(&self) -> Checked {
        if !self.has_bridge() {
            return Ok(());
        }
        self.check_credit()?;
        self.check_solvency()?;
        self.covers_its_locks().then_some(()).ok_or(Defect::Inconsistent(Row::Locks))?;
        self.check_watches()?;
        self.check_deposits()?;
        self.check_advances()?;
        self.check_lots()?;
        self.check_escape_outputs()?;
        self.check_withdrawals()?;
        self.check_batches()?;
        self.check_commitments()?;
        self.defect.get(&()).copied().map_or(Ok(()), Err)
    }

    /// All that Quay owes: balances (with the locks), escrow, bonds and credit. Burned fees count too, since their
    /// coins never leave the vault.
    pub fn owed(&self) -> Amount {
        let escrow = self.withdrawals.iter().filter(|(_, it)| {
            !matches!(it.status, WithdrawalStatus::Paid(_) | WithdrawalStatus::Reclaimed(_))
        });
        sum([self.total_balance(), self.total_burned()]
            .into_iter()
            .chain(escrow.flat_map(|(_, it)| [it.amount, it.fee]))
            .chain(self.operators.iter().map(|(_, it)| it.bond))
            .chain(self.receipts.iter().map(|(_, it)| it.credit)))
    }

    /// Checks that the escape outputs and the lots not yet released cover all that Quay owes, and
    /// would if every reserved lot were taken. A theft is no error in the accounts, and has its own
    /// alarm, so what was stolen still counts.
    fn check_solvency(&self) -> Checked {
        let mut stolen = Vec::new();
        for (outpoint, alarm) in self.alarms.iter() {
            let is_baton = || self.lanes.iter().any(|(_, it)| it.baton.outpoint == *outpoint);
            match alarm {
                Alarm::LotStolen { value, .. } => stolen.push(*value),
                Alarm::DepositLost { .. } => {}
                Alarm::RogueSeal { .. } if is_baton() => {}
                // The rogue transaction spent an escape output, whose value Quay no longer has on
                // record.
                Alarm::RogueSeal { .. } => return Ok(()),
            }
        }
        let lots = self.lots.iter().map(|(_, lot)| match &lot.status {
            LotStatus::Planned(_) | LotStatus::Released { .. } => Amount::ZERO,
            // Its Take would cancel no more credit than its receipts still have.
            LotStatus::Reserved(held) => {
                lot.output.value.min(self.credit_in(held.operator, &held.receipts))
            }
            _ => lot.output.value,
        });
        let escape_outputs =
            self.escape_outputs.iter().map(|(_, escape_output)| escape_output.value);
        // An operator whose lapsed claim was released has given up credit for it, so it is owed the
        // lot or its value.
        let paid =
            self.lapsed_claims.iter().filter(|(_, it)| matches!(it, LotStatus::Released { .. }));
        let prices = paid.filter_map(|((id, _), _)| Some(self.lots.get(id)?.output.value));
        let (owed, vault) =
            (sum(prices.chain([self.owed()])), sum(lots.chain(escape_outputs).chain(stolen)));
        if owed <= vault { Ok(()) } else { Err(Defect::Insolvent { owed, vault }) }
    }

    /// Keeps the first defect, for good. Later ones may only follow from it.
    pub(super) fn record(&mut self, defect: Defect) {
        if self.defect.is_empty() {
            self.defect.insert((), defect);
        }
    }

    /// Records that a row which the invariants promise is not there.
    pub(super) fn miss(&mut self, row: Row) {
        self.record(Defect::Missing(row));
    }

    /// Subtracts `taken` from the `amount` in `row`. If that is too much, records a defect and
    /// returns zero.
    pub(super) fn less(&mut self, row: Row, amount: Amount, taken: Amount) -> Amount {
        amount.checked_sub(taken).unwrap_or_else(|| {
            self.record(Defect::Inconsistent(row));
            Amount::ZERO
        })
    }
}
