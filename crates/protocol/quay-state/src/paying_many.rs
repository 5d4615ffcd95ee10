//! One request that pays many, all or none. See `journal/conditional-payments.md`.

use std::collections::BTreeSet;

use crate::{
    Event, Invoice, InvoicePayment, InvoiceRefusal, Leg, LegRole, Payment, QuayHeight, Refusal,
    Request, State, payment_counts::Counted,
};

impl State {
    /// Gives a leg's receiver the coins that its sender has been debited.
    pub(crate) fn deliver(&mut self, leg: Leg, events: &mut Vec<Event>) {
        self.credit_as(Counted::Transfers(1), leg.to, leg.amount);
        self.tally_receipt(leg.to, leg.amount);
        events.push(Event::Leg(leg));
    }

    /// The invoices that `payments` would pay, each after its payment's place, or why they may not.
    pub(crate) fn invoices_among(
        &self,
        payments: &[Payment],
    ) -> Result<Vec<(u16, Invoice)>, Refusal> {
        let (mut invoices, mut named) = (Vec::new(), BTreeSet::new());
        for (place, Payment { to, amount, memo }) in (0..).zip(payments) {
            if Invoice::is_meant_by(memo) {
                let first = |invoice: Invoice| match named.insert(invoice.to_bytes()) {
                    true => Ok((place, invoice)),
                    false => Err(InvoiceRefusal::AlreadyPaid),
                };
                let invoice = self.open_invoice(memo, *to, Some(*amount)).and_then(first);
                invoices.push(invoice.map_err(|why| Refusal::Payment { place, why })?);
            }
        }
        Ok(invoices)
    }

    /// Makes every one of a request's payments, or changes nothing.
    pub(crate) fn pay_many(
        &mut self,
        (request, payments): (&Request, &[Payment]),
        height: QuayHeight,
        events: &mut Vec<Event>,
    ) -> Result<(), Refusal> {
        let (from, source, total) = (request.account, request.id(), Payment::total(payments));
        let invoices = self.invoices_among(payments)?;
        self.debit_as(Counted::Transfers(payments.len() as u32), from, total)?;
        self.tally_sending(from, total);
        let leg = |place: u16| {
            let Payment { to, amount, memo } = payments[usize::from(place)].clone();
            Leg { source, role: LegRole::Payment(place), from, to, amount, memo }
        };
        for (place, invoice) in invoices {
            let (request, time_ms) = (leg(place).id(), self.time_ms);
            let payment = InvoicePayment { payer: from, request, height, time_ms };
            self.write_invoice(&invoice, Some(payment));
        }
        events.reserve(payments.len());
        (0..payments.len() as u16).for_each(|place| self.deliver(leg(place), events));
        Ok(())
    }
}
