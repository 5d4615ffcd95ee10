//! Quay's rules for invoices: one exact payment, before the expiry. See `journal/invoices.md`.
//!
//! An invoice has no row until it is paid or closed. No block after its expiry can write one, so
//! from then on the row's absence proves that it was never paid.

use crate::{
    AccountId, Action, Amount, Digest, Expiry, Invoice, InvoicePayment, InvoiceRefusal, InvoiceRow,
    InvoiceState, Key, MAX_INVOICE_LIFETIME, QuayHeight, Request, State, Subtrie, keys,
};

/// The most rows that a block deletes. It is more than a full block can add, and costs about as much.
const DELETED_MAX: usize = 32_768;

impl Invoice {
    /// Its row, for a provable read.
    pub fn row(&self) -> Key<InvoiceRow> {
        keys::invoices(&self.row_id())
    }

    /// Its state by the block dated `time_ms`, given [its row](Self::row) after that block.
    pub fn state(&self, row: Option<InvoiceRow>, time_ms: u64) -> InvoiceState {
        match row.map(|row| row.payment) {
            Some(Some(payment)) => InvoiceState::Paid(payment),
            Some(None) => InvoiceState::NeverPaid { closed: true },
            None if self.expiry_s.is_past_retention(time_ms) => InvoiceState::Forgotten,
            None if self.expiry_s.has_passed(time_ms) => InvoiceState::NeverPaid { closed: false },
            None => InvoiceState::Open,
        }
    }

    /// A digest in the shape of an account's id, so that the rows can be in an [`crate::AccountTable`].
    fn row_id(&self) -> AccountId {
        AccountId(Digest::of("quay/invoice", &self.to_bytes()).0)
    }
}

impl Action {
    /// The code of the invoice that it pays or closes, which may be mistyped.
    pub fn invoice_code(&self) -> Option<&str> {
        match self.plain() {
            Self::Transfer { memo, .. } if Invoice::is_meant_by(memo) => Some(memo),
            Self::CloseInvoice { code } => Some(code),
            _ => None,
        }
    }
}

impl State {
    /// The invoice that `request` would pay or close, if it names one, or why it may not.
    pub(crate) fn invoice_for(&self, request: &Request) -> Result<Option<Invoice>, InvoiceRefusal> {
        let Some(code) = request.action.invoice_code() else { return Ok(None) };
        let (payee, amount) = match *request.action.plain() {
            Action::Transfer { to, amount, .. } => (to, Some(amount)),
            _ => (request.account, None),
        };
        self.open_invoice(code, payee, amount).map(Some)
    }

    /// The invoice with this code, if it is `payee`'s and can be paid now, with `amount` if that is given.
    pub(crate) fn open_invoice(
        &self,
        code: &str,
        payee: AccountId,
        amount: Option<Amount>,
    ) -> Result<Invoice, InvoiceRefusal> {
        let invoice = code.parse::<Invoice>().ok();
        let invoice = invoice.filter(|invoice| invoice.payee.is_devnet() == self.rules().devnet);
        let invoice = invoice.ok_or(InvoiceRefusal::Malformed)?;
        if payee != invoice.payee.id() {
            return Err(InvoiceRefusal::WrongPayee);
        }
        if amount.is_some_and(|amount| amount != invoice.amount) {
            return Err(InvoiceRefusal::WrongAmount { asked: invoice.amount });
        }
        // A state that was read from its rows has no date, and only screens requests.
        let is_too_far = self.time_ms > 0
            && invoice.expiry_s > Expiry::after(self.time_ms, MAX_INVOICE_LIFETIME);
        match invoice.state(self.invoices.get(&invoice.row_id()).copied(), self.time_ms) {
            InvoiceState::Open if is_too_far => Err(InvoiceRefusal::TooFarAhead),
            InvoiceState::Open => Ok(invoice),
            InvoiceState::Paid(_) => Err(InvoiceRefusal::AlreadyPaid),
            InvoiceState::NeverPaid { closed: true } => Err(InvoiceRefusal::Closed),
            InvoiceState::NeverPaid { .. } | InvoiceState::Forgotten => {
                Err(InvoiceRefusal::Expired)
            }
        }
    }

    /// Writes the row of the invoice that an accepted request has paid or closed.
    pub(crate) fn settle_invoice(
        &mut self,
        invoice: &Invoice,
        request: &Request,
        height: QuayHeight,
    ) {
        let payment = matches!(request.action.plain(), Action::Transfer { .. }).then(|| {
            let (payer, time_ms) = (request.account, self.time_ms);
            InvoicePayment { payer, request: request.id(), height, time_ms }
        });
        self.write_invoice(invoice, payment);
    }

    pub(crate) fn write_invoice(&mut self, invoice: &Invoice, payment: Option<InvoicePayment>) {
        self.invoices.insert(invoice.row_id(), InvoiceRow { expiry_s: invoice.expiry_s, payment });
    }

    /// Deletes rows that are past their retention. Each block reviews the 65,536th of the table that
    /// its height names, so the rows need no queue, which would double what a payment stores.
    pub(crate) fn delete_old_invoices(&mut self, height: QuayHeight) {
        if self.invoices.is_empty() {
            return;
        }
        let mut path = [0; 32];
        path[..2].copy_from_slice(&(height.0 as u16).to_be_bytes());
        let reviewed = self.invoices.settled_under(Subtrie::above(path, 16));
        let old = reviewed.filter(|(_, row)| row.expiry_s.is_past_retention(self.time_ms));
        for id in Vec::from_iter(old.map(|(id, _)| *id).take(DELETED_MAX)) {
            self.invoices.remove(&id);
        }
    }
}
