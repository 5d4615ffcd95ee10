//! Paying and closing invoices, and proving what became of them.

use quay_proof::InvoiceProof;
use quay_state::{Invoice, InvoiceState, Signer};

use crate::submitter::Answer;
use crate::{Client, Error, Proven};

impl Client {
    /// An invoice's state. Only [`InvoiceState::Open`] can be out of date.
    #[tasks::boxed]
    pub async fn invoice(&self, invoice: &Invoice) -> Result<Proven<InvoiceState>, Error> {
        let row = self.read(&invoice.row()).await?;
        let time_ms = row.evidence.head.header.time_ms;
        Ok(row.map(|row| invoice.state(row, time_ms)))
    }

    /// The states of up to [`MAX_BATCH`](crate::wire::MAX_BATCH) invoices, all at one height.
    #[tasks::boxed]
    pub async fn invoices(&self, invoices: &[Invoice]) -> Result<Proven<Vec<InvoiceState>>, Error> {
        let rows = self.read_many(&Vec::from_iter(invoices.iter().map(Invoice::row))).await?;
        let time_ms = rows.evidence.head.header.time_ms;
        let state = |(invoice, row): (&Invoice, _)| invoice.state(row, time_ms);
        Ok(rows.map(|rows| invoices.iter().zip(rows).map(state).collect()))
    }

    /// A checked proof of an invoice's state, to be shown to others. Anyone with the code can get one.
    #[tasks::boxed]
    pub async fn prove_invoice(&self, invoice: &Invoice) -> Result<InvoiceProof, Error> {
        let read = self.prove(vec![invoice.row().bytes().clone()]).await?;
        let handovers = self.succession().since(0).to_vec();
        Ok(InvoiceProof { invoice: *invoice, network: self.network().id, handovers, read })
    }

    /// Pays an invoice. Quay takes one payment at most, so it is safe to call this again after any error.
    #[tasks::boxed]
    pub async fn pay_invoice(&self, from: &Signer, invoice: &Invoice) -> Answer {
        self.submit(from.sign(invoice.fee(self.network().fee), invoice.payment())).await
    }

    /// Makes sure that one of the payee's own invoices is never paid on Quay.
    #[tasks::boxed]
    pub async fn close_invoice(&self, payee: &Signer, invoice: &Invoice) -> Answer {
        self.submit(payee.sign(invoice.fee(self.network().fee), invoice.closing())).await
    }
}
