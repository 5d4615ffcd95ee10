//! An invoice as callers see it, and the state that its payments give it. No I/O.

use quay_state::Expiry;
use serde::{Deserialize, Serialize};
use strum::Display;
use utoipa::ToSchema;
use wallet::PaymentLink;

use super::issued::{Issued, Terms, refund_key};
use crate::deposit::DepositState;

/// A request for one payment, and what has come of it.
#[derive(Debug, Clone, PartialEq, Serialize, ToSchema)]
pub(crate) struct Invoice {
    /// Its code on Quay. Keep it with your order, and match payments by it.
    pub id: String,
    /// Your own id for the order.
    pub key: String,
    /// Your own name for the customer.
    #[schema(required)]
    pub reference: Option<String>,
    pub amount: u64,
    /// From when it can't be paid, in seconds of Unix time.
    pub expiry_s: u32,
    /// Whether a lender may advance a payment on Keelchain, for a fee that you bear.
    pub fast: bool,
    pub state: InvoiceState,
    /// The sum of its credited payments, before the bridge's fees. It only rises.
    pub received: u64,
    /// What is still to be paid, if every payment that is on its way arrives.
    pub due: u64,
    /// Credited ones first, in the feed's order.
    pub payments: Vec<Payment>,
    /// A link that pays it on Quay. `/link` gives one for both ledgers.
    pub quay_link: String,
    /// The idempotency key that its refund has, or would have, among the payouts.
    pub refund_key: String,
}

/// `new` has no payment, and `expired` had none in time. `seen` has one on its way, and a reorg can
/// undo that. `paid` and `overpaid` had their amount in time, and `late` only afterwards. `underpaid`
/// has had less. A further payment can change any state, but `paid` only to `overpaid`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema, Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub(crate) enum InvoiceState {
    New,
    Seen,
    Paid,
    Overpaid,
    Underpaid,
    Late,
    Expired,
}

/// A transfer or a deposit that is meant for an invoice.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub(crate) struct Payment {
    /// The transfer's request, or the deposit's outpoint.
    pub id: String,
    pub ledger: Ledger,
    /// What was paid, before the bridge's fees.
    pub value: u64,
    /// A transfer is `credited` at once.
    pub state: DepositState,
    /// A deposit's confirmations, until it has ended.
    #[schema(required)]
    pub depth: Option<u32>,
    /// Whether a credited deposit was mined over 6 blocks after the expiry.
    #[schema(required)]
    pub late: Option<bool>,
    /// The number of its entry in the feed.
    #[schema(required)]
    pub entry: Option<u64>,
    /// The account that paid on Quay.
    #[schema(required)]
    pub payer: Option<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Ledger {
    Quay,
    Keelchain,
}

impl Payment {
    /// A credit counts once it is known to be late or not.
    fn is_on_its_way(&self) -> bool {
        self.state.is_on_its_way() || self.state == DepositState::Credited && self.late.is_none()
    }
}

/// An invoice's row.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub id: String,
    #[serde(flatten)]
    pub terms: Terms,
    pub state: InvoiceState,
    pub received: u64,
    pub payments: Vec<Payment>,
}

impl Record {
    /// The row of an invoice that has these `payments`, in a feed that has reached `time_ms`.
    pub(super) fn of(invoice: &Issued, payments: Vec<Payment>, time_ms: u64) -> Self {
        let terms = invoice.terms.clone();
        let received = sum(&payments, |payment| payment.late.is_some());
        let state = state_of(terms.amount, &payments);
        Self { id: invoice.id(), terms, state, received, payments }.at(time_ms)
    }

    /// The row in a feed that has reached `time_ms`. By Quay's clock, `expired` proves that no payment
    /// on Quay can follow.
    pub(super) fn at(mut self, time_ms: u64) -> Self {
        if self.state == InvoiceState::New && Expiry(self.terms.expiry_s).has_passed(time_ms) {
            self.state = InvoiceState::Expired;
        }
        self
    }

    pub fn shown(self) -> anyhow::Result<Invoice> {
        let Self {
            id,
            terms: Terms { key, reference, amount, expiry_s, fast },
            state,
            received,
            payments,
        } = self;
        Ok(Invoice {
            due: amount.saturating_sub(received + sum(&payments, Payment::is_on_its_way)),
            quay_link: PaymentLink::for_invoice(id.parse()?, None).to_string(),
            refund_key: refund_key(&id),
            id,
            key,
            reference,
            amount,
            expiry_s,
            fast,
            state,
            received,
            payments,
        })
    }
}

fn sum(payments: &[Payment], counts: impl Fn(&Payment) -> bool) -> u64 {
    payments.iter().filter(|payment| counts(payment)).map(|payment| payment.value).sum()
}

/// The state of an invoice for `amount`, but for its expiry.
fn state_of(amount: u64, payments: &[Payment]) -> InvoiceState {
    let received = sum(payments, |payment| payment.late.is_some());
    if sum(payments, |payment| payment.late == Some(false)) >= amount {
        if received > amount { InvoiceState::Overpaid } else { InvoiceState::Paid }
    } else if payments.iter().any(Payment::is_on_its_way) {
        InvoiceState::Seen
    } else if received >= amount {
        InvoiceState::Late
    } else if received > 0 {
        InvoiceState::Underpaid
    } else {
        InvoiceState::New
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_credits_settle_an_invoice_and_a_later_payment_never_unsettles_a_paid_one() {
        use DepositState::{Confirming, Credited, Dropped, TooSmall};
        use InvoiceState::*;
        let payment = |value, state, late| {
            let (id, depth, entry, payer) = <_>::default();
            Payment { id, ledger: Ledger::Keelchain, value, state, depth, late, entry, payer }
        };
        let (timely, late) = (
            |value| payment(value, Credited, Some(false)),
            |value| payment(value, Credited, Some(true)),
        );
        for (payments, state) in [
            (vec![payment(10, Dropped, None), payment(1, TooSmall, None)], New),
            (vec![payment(10, Confirming, None)], Seen),
            (vec![payment(10, Credited, None)], Seen),
            (vec![timely(9)], Underpaid),
            (vec![timely(9), payment(1, Confirming, None)], Seen),
            (vec![timely(9), timely(1)], Paid),
            (vec![timely(10), payment(1, Confirming, None)], Paid),
            (vec![timely(10), late(1)], Overpaid),
            (vec![timely(9), late(1)], Late),
            (vec![late(9)], Underpaid),
        ] {
            assert_eq!(state_of(10, &payments), state, "{payments:?}");
        }
    }
}
