//! What a wallet's file keeps of the invoices that it has made or paid.

use std::{cmp::Reverse, collections::HashMap};

use bitcoin::{OutPoint, Script, ScriptBuf, TxOut, Txid};
use quay_state::Invoice;
use serde::{Deserialize, Serialize};
use tx_graph::Coin;

use crate::PaymentLink;

/// As many as one read of Quay proves. A business with more should run the wallet service.
pub(super) const INVOICES_KEPT: usize = 1_000;
/// Anyone who has a link can send its address any number of tiny coins.
const RECEIVED_KEPT: usize = 16;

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
    /// The fresh address in its link, until that is given out again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) script: Option<ScriptBuf>,
    /// The largest coins that this wallet has seen there. Some may have been replaced since.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) received: Vec<Coin>,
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
            self.0.push(KnownInvoice {
                invoice,
                link,
                is_own,
                txid: None,
                script: None,
                received: Vec::new(),
            });
            self.0.len() - 1
        });
        &mut self.0[at]
    }

    /// The addresses of the invoices that have not expired.
    pub(super) fn awaited(&self, now_ms: u64) -> impl Iterator<Item = &ScriptBuf> {
        let open = self.0.iter().filter(move |known| !known.invoice.expiry_s.has_passed(now_ms));
        open.filter_map(|known| known.script.as_ref())
    }

    /// Stops counting coins at `script` for the invoice that had it.
    pub(super) fn release(&mut self, script: &Script) {
        for known in &mut self.0 {
            known.script.take_if(|own| **own == *script);
        }
    }

    pub(super) fn note_received(&mut self, outputs: &[(OutPoint, TxOut)]) {
        let watched = self
            .0
            .iter_mut()
            .filter_map(|known| Some((known.script.as_ref()?, &mut known.received)));
        let mut watched: HashMap<_, _> = watched.collect();
        for (outpoint, output) in outputs {
            let coin = Coin { outpoint: *outpoint, value: output.value };
            if let Some(received) = watched.get_mut(&output.script_pubkey)
                && !received.contains(&coin)
            {
                // Among equals the newest stays, since a fee bump replaces a coin by one like it.
                received.insert(0, coin);
                received.sort_by_key(|coin| Reverse(coin.value));
                received.truncate(RECEIVED_KEPT);
            }
        }
    }

    pub(super) fn get(&self, invoice: &Invoice) -> Option<&KnownInvoice> {
        self.0.iter().find(|known| known.invoice == *invoice)
    }

    pub(super) fn newest_first(&self) -> impl Iterator<Item = &KnownInvoice> {
        self.0.iter().rev()
    }
}
