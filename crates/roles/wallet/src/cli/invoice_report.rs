//! An invoice and its state, in words and as JSON.

use std::time::{Duration, SystemTime};

use bitcoin::hex::DisplayHex;
use quay_state::{AccountAddress, Invoice, InvoiceState};
use serde_json::json;

use super::report::Report;
use crate::{PaymentLink, coins};

impl Report {
    pub(super) fn of_invoice(invoice: &Invoice, state: InvoiceState) -> Self {
        let Invoice { payee, amount, expiry_s, reference } = invoice;
        let mut json = json!({
            "invoice": invoice,
            "payee": payee,
            "amount": amount,
            "expiry_s": expiry_s,
            "reference": reference.to_lower_hex_string(),
            "state": match state {
                InvoiceState::Open => "open",
                InvoiceState::Paid(_) => "paid",
                InvoiceState::NeverPaid { closed: true } => "closed",
                InvoiceState::NeverPaid { closed: false } => "expired",
                InvoiceState::Forgotten => "forgotten",
            },
        });
        if let InvoiceState::Paid(payment) = state {
            json["payer"] = json!(AccountAddress::new(payment.payer, payee.is_devnet()));
            (json["request"], json["height"]) = (json!(payment.request), json!(payment.height));
            json["time_ms"] = json!(payment.time_ms);
        }
        let text = format!(
            "Invoice {invoice}\n  {} to {payee}\n  It {}.",
            coins(*amount),
            standing(invoice, state)
        );
        Self { text, json }
    }
}

/// What follows "It" or "the invoice".
pub(super) fn standing(invoice: &Invoice, state: InvoiceState) -> String {
    let expiry = date(invoice.expiry_s.time_ms());
    match state {
        InvoiceState::Open => format!("is unpaid on Quay, and can be paid until {expiry}"),
        InvoiceState::Paid(payment) => format!(
            "was paid on Quay at {}, by {}, in the request {}",
            date(payment.time_ms),
            AccountAddress::new(payment.payer, invoice.payee.is_devnet()),
            payment.request
        ),
        InvoiceState::NeverPaid { closed: true } => {
            "was closed by its payee, and was never paid on Quay".into()
        }
        InvoiceState::NeverPaid { closed: false } => {
            format!("expired at {expiry}, and was never paid on Quay")
        }
        InvoiceState::Forgotten => {
            format!("expired at {expiry}, too long ago for Quay to say whether it was paid")
        }
    }
}

/// A link's label and message. Quoting shows control characters, which could rewrite the terminal.
pub(super) fn own_words(link: &PaymentLink) -> Option<String> {
    let quoted = [&link.label, &link.message].into_iter().flatten().map(|text| format!("{text:?}"));
    Some(Vec::from_iter(quoted).join(", ")).filter(|words| !words.is_empty())
}

/// In RFC 3339, whose last year is 9999.
pub(super) fn date(time_ms: u64) -> String {
    let since_1970 = Duration::from_millis(time_ms).min(Duration::from_secs(253_402_300_799));
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + since_1970).to_string()
}
