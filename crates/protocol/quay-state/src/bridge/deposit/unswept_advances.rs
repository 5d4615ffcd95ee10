//! An advance follows its coins through an Unsweep.
//!
//! The first deposit ends as refunded, and its advance is written off. What comes back is a new deposit
//! that counts as advanced for nothing, so its mint is the lender's, and its owner is paid once.

use bitcoin::{Amount, OutPoint, Txid};

use crate::bridge::{Advance, Step, UnsweepId};

impl Step<'_> {
    /// Notes what the lenders of an overdue Sweep's deposits are owed, before those deposits end.
    pub(super) fn keep_advances_of(&mut self, id: UnsweepId) {
        for deposit in self.returned_by(id) {
            let Some(row) = self.deposits.get(&deposit) else { continue };
            if let Some(Advance { lender, paid, .. }) = row.advance {
                let owed = self.advance_fees.get(&deposit).map_or(row.value, |fee| paid + *fee);
                self.unswept_advances.insert(deposit, (lender, owed));
            }
        }
    }

    /// Passes those debts to the outputs of an Unsweep that was mined as `txid`.
    pub(crate) fn see_unsweep(&mut self, id: UnsweepId, txid: Txid) {
        for (vout, deposit) in (0..).zip(self.returned_by(id)) {
            if let Some(&debt) = self.unswept_advances.get(&deposit) {
                self.unswept_advances.insert(OutPoint::new(txid, vout), debt);
                self.inherit_advance(OutPoint::new(txid, vout));
            }
        }
    }

    /// Moves such a debt to the row of the deposit that carries it, once there is one.
    pub(super) fn inherit_advance(&mut self, deposit: OutPoint) {
        if let Some(&(lender, owed)) = self.unswept_advances.get(&deposit)
            && self.deposits.contains(&deposit)
        {
            let advance = Advance { lender, paid: Amount::ZERO, at: self.tip() };
            self.deposits.update(&deposit, |it| (it.fast, it.advance) = (true, Some(advance)));
            self.advance_fees.insert(deposit, owed);
            self.unswept_advances.remove(&deposit);
        }
    }

    /// Forgets a buried Unsweep. A large deposit may have another part in one that is still to come.
    pub(crate) fn bury_unsweep(&mut self, id: UnsweepId) {
        let returned = self.returned_by(id);
        self.unsweeps.remove(&id);
        let others = self.unsweeps_of(id.plan).flat_map(|(other, _)| self.returned_by(*other));
        let others = Vec::from_iter(others);
        for deposit in returned.iter().filter(|it| !others.contains(it)) {
            self.unswept_advances.remove(deposit);
        }
    }

    /// The deposit that each of an Unsweep's outputs returns.
    fn returned_by(&self, id: UnsweepId) -> Vec<OutPoint> {
        let returns = self.unsweeps.get(&id).and_then(|row| row.unsweep.returns().ok());
        returns.into_iter().flatten().map(|(deposit, _)| deposit.coin.outpoint).collect()
    }
}
