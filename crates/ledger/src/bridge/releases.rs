//! Quay's answer to a claim: a lot and receipts worth as much, reserved together.
//!
//! Both stay reserved until the Release is buried, or something that conflicts with it is. A seal
//! can't be taken back, so freeing them any sooner would let one payout be repaid twice.

use bitcoin::{Amount, OutPoint, Txid};
use graph::{Claimant, Coin, OperatorId, Release};
use serde::{Deserialize, Serialize};

use super::{BridgeRefusal, Hold, LotId, LotStatus, Mined, Step, Subject};

/// Enough to raise the fee in every block of the wait for a challenge, twice over.
const RELEASES_MAX: usize = 32;

/// A lot that is promised to an operator.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// Who claims it.
    pub operator: OperatorId,
    /// Its Claim's gate.
    pub gate: OutPoint,
    /// Its Claim's ticket.
    pub ticket: OutPoint,
    /// What every one of the Releases spends.
    pub receipts: Vec<Coin>,
    /// Each approved Release, oldest first, after the change receipt that it would make.
    pub releases: Vec<(Coin, Release)>,
}

impl Reservation {
    /// The approved Release with this id, after its change receipt.
    pub fn release(&self, txid: Txid) -> Option<&(Coin, Release)> {
        self.releases.iter().find(|(change, _)| change.outpoint.txid == txid)
    }
}

impl Step<'_> {
    pub(super) fn approve_release(
        &mut self,
        operator: OperatorId,
        id: LotId,
        release: &Release,
    ) -> Result<(), BridgeRefusal> {
        let lot = self.lots.get(&id).cloned().ok_or(BridgeRefusal::Unknown)?;
        let held = match &lot.status {
            LotStatus::Reserved(held) if held.operator == operator => Some(held),
            _ if lot.is_free_for(Claimant::Operator(operator)) => None,
            _ => return Err(BridgeRefusal::LotUnavailable),
        };
        let claim = self.claim_graph(&lot, operator)?;
        let draft = release.draft(self.context(lot.signers.roster)?, &claim)?;
        let change = draft.coin(Release::RECEIPT_VOUT).ok_or(BridgeRefusal::Unbuildable)?;
        if let Some(held) = held {
            return self.approve_another(id, held.clone(), (change, release.clone()));
        }
        self.check_serving(operator)?;
        let credit = self.credit_of(operator, &release.receipts, |hold| hold == Hold::Free)?;
        if credit < lot.output.value {
            return Err(BridgeRefusal::TooLittleCredit { credit });
        }
        let (gate, ticket) = (claim.gate().outpoint, claim.ticket().outpoint);
        self.hold(operator, &release.receipts, Hold::Release(id));
        self.watch(ticket, Subject::Ticket(id));
        let (receipts, releases) = (release.receipts.clone(), vec![(change, release.clone())]);
        let reservation = Reservation { operator, gate, ticket, receipts, releases };
        self.promise_lot(id, Claimant::Operator(operator), LotStatus::Reserved(reservation));
        Ok(())
    }

    fn approve_another(
        &mut self,
        id: LotId,
        mut held: Reservation,
        (change, release): (Coin, Release),
    ) -> Result<(), BridgeRefusal> {
        if release.receipts != held.receipts {
            return Err(BridgeRefusal::ReceiptHeld);
        }
        if held.release(change.outpoint.txid).is_some() {
            return Ok(());
        }
        if held.releases.len() >= RELEASES_MAX {
            return Err(BridgeRefusal::TooMany);
        }
        held.releases.push((change, release));
        self.set_lot_status(id, LotStatus::Reserved(held));
        Ok(())
    }

    /// A reservation's ticket or one of its receipts is spent: by its Release, or by a conflict.
    pub(super) fn settle_reservation(&mut self, id: LotId, by: Mined) {
        let Some(lot) = self.lots.get(&id).cloned() else { return };
        let LotStatus::Reserved(held) = &lot.status else { return };
        let Some((change, _)) = held.release(by.txid) else { return self.cancel_claim(id) };
        let credit = self.consume(held) - lot.output.value;
        self.add_receipt(held.operator, *change, credit, by.height);
        self.set_lot_status(id, LotStatus::Released { operator: held.operator, gate: held.gate });
    }

    /// Removes a reservation's receipts, and returns what they were worth.
    pub(super) fn consume(&mut self, held: &Reservation) -> Amount {
        self.watches.remove(&held.ticket);
        held.receipts.iter().map(|coin| self.remove_receipt(held.operator, coin.outpoint)).sum()
    }

    pub(super) fn unreserve(&mut self, held: &Reservation) {
        self.watches.remove(&held.ticket);
        self.hold(held.operator, &held.receipts, Hold::Free);
    }
}
