//! Which payments and closings of invoices Quay must refuse.

use quay_state::{Action, Invoice, Request};

use super::Books;

const LIFETIME_S_MAX: u64 = 365 * 24 * 60 * 60;

impl Books<'_> {
    /// Whether `request` names an invoice, and is not its first, exact and timely settlement.
    pub(super) fn breaks_an_invoice(&self, request: &Request) -> bool {
        let Some(code) = request.action.invoice_code() else { return false };
        let Ok(invoice) = code.parse::<Invoice>() else { return true };
        let payee = invoice.payee.on(&self.founding.network);
        let is_exact = match *request.action.plain() {
            Action::Transfer { to, amount, .. } => payee == Ok(to) && amount == invoice.amount,
            _ => payee == Ok(request.account),
        };
        let (now_ms, expiry_s) = (self.policies.time_ms, u64::from(invoice.expiry_s.0));
        let is_timely =
            now_ms < expiry_s * 1_000 && expiry_s <= now_ms.div_ceil(1_000) + LIFETIME_S_MAX;
        !is_exact || !is_timely || self.settled_invoices.contains(&code.to_lowercase())
    }
}
