//! The second lock on the vault: with `sealed_takes`, a lot leaves only with Quay's seal.
//!
//! Quay keeps each seal, so that a released claim goes on if the sequencers stop afterwards.

use graph::{Draft, InputSeal};

use super::{BridgeRefusal, Lot, LotId, LotStatus, Step};
use crate::State;

impl Lot {
    /// The seal that Quay keeps for the Take of its released claim.
    pub fn take_seal(&self) -> Option<&InputSeal> {
        if let LotStatus::Released { seal, .. } = &self.status { seal.as_ref() } else { None }
    }
}

impl State {
    /// The Take of a released lot. An ejected claimant's is approved too: its receipts have paid.
    pub(super) fn approved_take(&self, id: LotId) -> Result<Draft, BridgeRefusal> {
        let lot = self.lots.get(&id).filter(|_| self.params().sealed_takes);
        let lot = lot.ok_or(BridgeRefusal::Unknown)?;
        let LotStatus::Released { operator, .. } = lot.status else {
            return Err(BridgeRefusal::Unknown);
        };
        Ok(self.claim_graph(lot, operator)?.take_to_seal().clone())
    }

    /// Whether this lot's Take is approved, and Quay has no seal for it yet.
    pub fn lacks_take_seal(&self, lot: &Lot) -> bool {
        matches!(lot.status, LotStatus::Released { seal: None, .. }) && self.params().sealed_takes
    }
}

impl Step<'_> {
    /// The first seal is kept for good, so it is verified: junk from one cheat would displace it.
    pub(super) fn store_take_seal(
        &mut self,
        id: LotId,
        seal: &InputSeal,
    ) -> Result<(), BridgeRefusal> {
        let lot = self.lots.get(&id).ok_or(BridgeRefusal::Unknown)?;
        let LotStatus::Released { operator, gate, seal: kept } = &lot.status else {
            return Err(BridgeRefusal::Unknown);
        };
        if kept.is_some() {
            return Err(BridgeRefusal::AlreadyDone);
        }
        let sighash =
            self.approved_take(id)?.seal_sighashes().pop().ok_or(BridgeRefusal::Unknown)?;
        let sealer = self.context(lot.signers.roster)?.sealer();
        sealer.verify_input(sighash, seal).map_err(|_| BridgeRefusal::BadSeal)?;
        let status =
            LotStatus::Released { operator: *operator, gate: *gate, seal: Some(seal.clone()) };
        self.set_lot_status(id, status);
        Ok(())
    }
}
