//! What a wallet's file keeps of the invoices that it has made or paid.

use bitcoin::Txid;
use quay_state::Invoice;
use serde::{Deserialize, Serialize};

use crate::PaymentLink;

/// As many as one read of Quay proves. A business with more should run the wallet service.
pub(super) const INVOICES_KEPT: usize = 1_000;

/// The newest, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct KnownInvoices(Vec<KnownInvoice>);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct KnownInvoice {
    pub(super) invoice: Invoice,
    pub(super) link: String,
    /// Whether this wallet made it. Otherwise it has tried to pay it.
    pub(super) is_own: bool,
    /// The transaction by which this wallet paid it on Keelchain, where Quay can't see that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) txid: Option<Txid>,
}

impl KnownInvoices {
    /// The record of an invoice, which is made from `link` if there is none yet.
    pub(super) fn entry(
        &mut self,
        invoice: Invoice,
        link: &PaymentLink,
        is_own: bool,
    ) -> &mut KnownInvoice {
        let at = self.0.iter().position(|known| known.invoice == invoice).unwrap_or_else(|| {
            self.0.drain(..self.0.len().saturating_sub(INVOICES_KEPT - 1));
            // A stranger's words may be of any length.
            let bare = PaymentLink::for_invoice(invoice, link.keelchain.clone());
            let kept = bare.clone().described(link.label.clone(), link.message.clone());
            let link = kept.unwrap_or(bare).to_string();
            self.0.push(KnownInvoice { invoice, link, is_own, txid: None });
            self.0.len() - 1
        });
        &mut self.0[at]
    }

    pub(super) fn get(&self, invoice: &Invoice) -> Option<&KnownInvoice> {
        self.0.iter().find(|known| known.invoice == *invoice)
    }

    pub(super) fn newest_first(&self) -> impl Iterator<Item = &KnownInvoice> {
        self.0.iter().rev()
    }
}
