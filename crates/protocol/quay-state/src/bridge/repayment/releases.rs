//! Quay's answer to a claim: a lot and receipts worth as much, reserved together.
//!
//! Both stay reserved until the Release is buried, or a spend of the Take connector or the lot is.
//! Until then a Take is possible, so nothing that happens to the receipts or the Release connector
//! frees either.

use std::borrow::Cow;

use bitcoin::{Amount, Txid};
use tx_graph::{ClaimGraph, Claimant, Coin, Draft, OperatorId, Release};

use crate::State;
use crate::bridge::{
    APPROVALS_MAX, BridgeRefusal, Hold, Lot, LotId, LotStatus, Receipt, ReceiptSpend, Reservation,
    Step, Subject,
};

impl State {
    /// An approved Release. That of a stranded claim can buy no lot, but still keeps its stake from
    /// a Challenge.
    pub(crate) fn approved_release(&self, id: LotId, txid: Txid) -> Result<Draft, BridgeRefusal> {
        let in_vault = self.lots.get(&id).into_iter().flat_map(|lot| self.as_claimed(lot));
        let stranded = self.stakes.iter().filter(|((operator, _), lot)| {
            lot.output.number == id.0 && self.receipt_spends.contains(&(*operator, txid))
        });
        for lot in in_vault.chain(stranded.map(|(_, lot)| Cow::Borrowed(&**lot))) {
            if let LotStatus::Reserved(held) = &lot.status
                && let Some((_, release)) = held.release(txid)
            {
                let claim = self.claim_graph(&lot, held.operator)?;
                return Ok(release.draft(self.context(lot.signers.roster)?, &claim)?);
            }
        }
        Err(BridgeRefusal::Unknown)
    }
}

impl Step<'_> {
    pub(crate) fn approve_release(
        &mut self,
        operator: OperatorId,
        id: LotId,
        release: &Release,
    ) -> Result<(), BridgeRefusal> {
        let lot = self.lots.get(&id).cloned().ok_or(BridgeRefusal::Unknown)?;
        let own = self.claims_on(&lot).find(|it| it.operator() == Some(operator)).cloned();
        let held = match &own {
            Some(LotStatus::Reserved(held)) => Some(held),
            _ if self.may_claim(&lot, operator) => None,
            _ => return Err(BridgeRefusal::LotUnavailable),
        };
        let claim = self.claim_graph(&lot, operator)?;
        let draft = release.draft(self.context(lot.signers.roster)?, &claim)?;
        let change = draft.coin(Release::RECEIPT_VOUT).ok_or(BridgeRefusal::Unbuildable)?;
        let mut reservation = match held {
            Some(held) if held.release(change.outpoint.txid).is_some() => return Ok(()),
            Some(held) => self.check_another(held, release).map(|()| held.clone())?,
            None => self.reserve(&lot, &claim, &release.receipts)?,
        };
        // The operator may spend the change in a CPFP child while Quay can't be reached, so it must
        // never fund a Payout.
        let fee_change = draft.coin(Release::RECEIPT_VOUT + 1);
        if let Some(coin) = fee_change.filter(|it| it.value > self.params().fee_coin_max()) {
            self.set_aside(operator, &[coin.outpoint]);
        }
        let (receipts, price) = (release.receipts.clone(), lot.output.value);
        let spend = ReceiptSpend::Release { receipts, lot: id, price, change };
        self.remember_spend(operator, change.outpoint.txid, spend);
        reservation.releases.push((change, release.clone()));
        self.set_claim(id, operator, LotStatus::Reserved(reservation));
        Ok(())
    }

    fn reserve(
        &mut self,
        lot: &Lot,
        claim: &ClaimGraph,
        receipts: &[Coin],
    ) -> Result<Reservation, BridgeRefusal> {
        let (id, operator) = (LotId(lot.output.number), claim.operator());
        self.check_serving(operator)?;
        let credit = self.credit_of(operator, receipts, Receipt::is_free)?;
        if credit < lot.output.value {
            return Err(BridgeRefusal::TooLittleCredit { credit });
        }
        let (take_connector, release_connector) =
            (claim.take_connector().outpoint, claim.release_connector().outpoint);
        self.hold(operator, receipts, Some(Hold::Reserved(id)));
        self.watch(release_connector, Subject::ReleaseConnector(id));
        self.list_connectors(claim.claim());
        let (receipts, releases) = (receipts.to_vec(), Vec::new());
        let held = Reservation { operator, take_connector, release_connector, receipts, releases };
        self.promise_lot(id, Claimant::Operator(operator), LotStatus::Reserved(held.clone()));
        Ok(held)
    }

    fn check_another(&self, held: &Reservation, release: &Release) -> Result<(), BridgeRefusal> {
        if release.receipts != held.receipts {
            return Err(BridgeRefusal::ReceiptHeld);
        }
        if held.releases.len() >= APPROVALS_MAX {
            return Err(BridgeRefusal::TooMany);
        }
        self.credit_of(held.operator, &held.receipts, |_| true).map(drop)
    }

    /// Settles a buried Release, which has taken `price` out of its receipts. That buys the lot. If
    /// the Take connector or the lot was spent first, the operator gets the price as a balance
    /// instead. An operator reserves a lot once at most, so any reservation that it has is this
    /// Release's.
    pub(super) fn bury_release(&mut self, operator: OperatorId, id: LotId, price: Amount) {
        let mut claims = self.lots.get(&id).into_iter().flat_map(|lot| self.claims_on(lot));
        let claim = claims.find(|it| it.operator() == Some(operator)).cloned();
        drop(claims);
        let Some(LotStatus::Reserved(Reservation { take_connector, release_connector, .. })) =
            claim
        else {
            return self.pay_on_quay(operator, price);
        };
        self.watches.remove(&release_connector);
        self.set_claim(id, operator, LotStatus::Released { operator, take_connector, seal: None });
    }

    /// Ends a reservation that has no buried Release. Its Releases stay approved, since they need
    /// neither Take connector nor lot, so its receipts can be merged or cashed but can't back
    /// another claim.
    pub(super) fn unreserve(&mut self, held: &Reservation) {
        self.watches.remove(&held.release_connector);
        self.hold(held.operator, &held.receipts, None);
    }

    /// Forgets a reservation's Releases, once a Challenge has spent the Release connector and none
    /// of them can be mined.
    pub(super) fn forget_releases(&mut self, held: &Reservation) {
        for (change, _) in &held.releases {
            self.forget_spend(held.operator, change.outpoint.txid);
        }
    }

    /// Ends a reservation whose Take skipped its Release, and deducts the lot from its receipts.
    /// They held at least `value`, so whatever they now lack was forfeited, and is in the vault.
    pub(super) fn charge_receipts(&mut self, held: &Reservation, value: Amount) {
        let mut unpaid = value;
        for coin in &held.receipts {
            self.receipts.update(&(held.operator, coin.outpoint), |receipt| {
                let part = receipt.credit.min(unpaid);
                (receipt.credit, unpaid) = (receipt.credit - part, unpaid - part);
            });
        }
        for (change, _) in &held.releases {
            self.receipt_spends.update(&(held.operator, change.outpoint.txid), |spend| {
                if let ReceiptSpend::Release { price, .. } = spend {
                    *price = Amount::ZERO;
                }
            });
        }
        self.unreserve(held);
    }
}
