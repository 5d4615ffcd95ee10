//! Which payments and closings of invoices Quay must refuse.

use std::collections::HashSet;

use bitcoin::Amount;
use quay_state::{AccountId, Action, Invoice, Request};

use super::Books;

const LIFETIME_S_MAX: u64 = 365 * 24 * 60 * 60;

/// Each code that `request` names, with the payee and the amount that it takes that invoice to have.
fn named_by(request: &Request) -> Vec<(&str, AccountId, Option<Amount>)> {
    match (request.action.plain(), request.action.invoice_code()) {
        (Action::PayMany { payments }, _) => {
            let naming = payments.iter().filter(|it| Invoice::is_meant_by(&it.memo));
            naming.map(|it| (&*it.memo, it.to, Some(it.amount))).collect()
        }
        (Action::Transfer { to, amount, .. }, Some(code)) => vec![(code, *to, Some(*amount))],
        (_, code) => Vec::from_iter(code.map(|code| (code, request.account, None))),
    }
}

impl Books<'_> {
    /// Whether `request` names an invoice, and is not its first, exact and timely settlement.
    pub(super) fn breaks_an_invoice(&self, request: &Request) -> bool {
        let mut seen = HashSet::new();
        named_by(request).into_iter().any(|(code, payee, amount)| {
            let Ok(invoice) = code.parse::<Invoice>() else { return true };
            let is_exact = invoice.payee.on(&self.founding.network) == Ok(payee)
                && amount.is_none_or(|amount| amount == invoice.amount);
            let (now_ms, expiry_s) = (self.policies.time_ms, u64::from(invoice.expiry_s.0));
            let is_timely =
                now_ms < expiry_s * 1_000 && expiry_s <= now_ms.div_ceil(1_000) + LIFETIME_S_MAX;
            let code = code.to_lowercase();
            !is_exact || !is_timely || self.settled_invoices.contains(&code) || !seen.insert(code)
        })
    }

    pub(super) fn settle_invoices(&mut self, request: &Request) {
        let codes = named_by(request).into_iter().map(|(code, ..)| code.to_lowercase());
        self.settled_invoices.extend(codes);
    }
}
