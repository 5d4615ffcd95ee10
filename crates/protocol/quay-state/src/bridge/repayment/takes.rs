//! The second lock on the vault: a lot leaves only with Quay's seal.
//!
//! Quay keeps each seal, so that a released claim goes on if the sequencers stop afterwards.

use tx_graph::{Draft, InputSeal};

use crate::State;
use crate::bridge::{BridgeRefusal, Lot, LotId, LotStatus, Step};

impl State {
    /// The Take of a released lot. An ejected claimant's is approved too: its receipts have paid.
    pub(crate) fn approved_take(&self, id: LotId) -> Result<Draft, BridgeRefusal> {
        let lot = self.lots.get(&id).ok_or(BridgeRefusal::Unknown)?;
        let LotStatus::Released { operator, .. } = *self.claim_to_seal(lot) else {
            return Err(BridgeRefusal::Unknown);
        };
        Ok(self.claim_graph(lot, operator)?.take_to_seal().clone())
    }

    /// The lot's own claim, unless only a lapsed one awaits a seal for its Take.
    pub fn claim_to_seal<'a>(&'a self, lot: &'a Lot) -> &'a LotStatus {
        let is_unsealed = |it: &&LotStatus| matches!(it, LotStatus::Released { seal: None, .. });
        self.claims_on(lot).find(is_unsealed).unwrap_or(&lot.status)
    }

    /// Whether a Take of this lot is approved, and Quay has no seal for it yet.
    pub fn lacks_take_seal(&self, lot: &Lot) -> bool {
        matches!(self.claim_to_seal(lot), LotStatus::Released { seal: None, .. })
    }
}

impl Step<'_> {
    /// Verifies and stores the seal for a released lot's Take. Only the first is kept, so without
    /// the check one cheat's junk would shut out the real seal.
    pub(crate) fn store_take_seal(
        &mut self,
        id: LotId,
        seal: &InputSeal,
    ) -> Result<(), BridgeRefusal> {
        let lot = self.lots.get(&id).ok_or(BridgeRefusal::Unknown)?;
        let LotStatus::Released { operator, take_connector, seal: ref kept } =
            *self.claim_to_seal(lot)
        else {
            return Err(BridgeRefusal::Unknown);
        };
        if kept.is_some() {
            return Err(BridgeRefusal::AlreadyDone);
        }
        let sighash =
            self.approved_take(id)?.seal_sighashes().pop().ok_or(BridgeRefusal::Unknown)?;
        let sealer = self.context(lot.signers.roster)?.sealer();
        sealer.verify_input(sighash, seal).map_err(|_| BridgeRefusal::BadSeal)?;
        self.set_claim(
            id,
            operator,
            LotStatus::Released { operator, take_connector, seal: Some(seal.clone()) },
        );
        Ok(())
    }
}
