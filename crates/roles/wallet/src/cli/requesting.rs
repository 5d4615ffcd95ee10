//! `request`, `invoice list` and `invoice close`: the payee's side of an invoice.

use std::io::{IsTerminal, stderr};

use anyhow::{bail, ensure};
use bitcoin::{Address, Amount};
use futures::{StreamExt, TryStreamExt, stream};
use qrcode::{QrCode, render::unicode::Dense1x2};
use quay_state::{Invoice, InvoiceState};
use serde_json::json;

use super::{
    Report, Session, coins,
    invoice_arguments::NewInvoice,
    invoice_report::{date, own_words, standing},
    known_invoices::{INVOICES_KEPT, KnownInvoice},
};
use crate::{Error, PaymentLink, Place, paying};

const INVOICES_SHOWN: usize = 20;
const CALLS_AT_ONCE: usize = 8;
/// Black on bright white, whatever the terminal's theme: many scanners read nothing else.
const QR_COLOURS: [&str; 2] = ["\x1b[30;107m", "\x1b[0m"];

/// What an invoice's Keelchain address has been paid.
#[derive(Clone, Copy, serde::Serialize)]
struct Receipt {
    amount: Amount,
    /// Those of its newest payment.
    confirmations: u32,
}

impl Session {
    pub(super) async fn request(&mut self, asked: NewInvoice) -> anyhow::Result<Report> {
        let invoice = self.bridge.new_invoice(self.signer.id(), asked.amount, asked.expires_in)?;
        let link = PaymentLink::for_invoice(invoice, None).described(asked.label, asked.message)?;
        let is_relayed = asked.amount >= self.keys.script().minimal_non_dust();
        let place = match is_relayed && !asked.quay_only {
            true => Some(self.give_out_address().await?),
            false => None,
        };
        let keelchain = place.map(|place| self.keys.keychain().address(place));
        let fresh = keelchain.as_ref().filter(|_| place != Some(Place::FIRST));
        let script = fresh.map(Address::script_pubkey);
        let link = PaymentLink { keelchain, ..link };
        self.memory().invoices.entry(invoice, &link, true).script = script;
        self.save()?;
        if asked.qr || stderr().is_terminal() {
            draw(&QrCode::new(link.to_string())?);
        }
        eprintln!(
            "This link asks for {} on {}, until {}. `ferry wallet invoice list` shows its state.",
            coins(invoice.amount),
            if link.keelchain.is_some() { "either ledger" } else { "Quay" },
            date(invoice.expiry_s.time_ms()),
        );
        let mut json = Report::of_invoice(&invoice, InvoiceState::Open).json;
        (json["link"], json["address"]) = (json!(link.to_string()), json!(link.keelchain));
        Ok(Report { text: link.to_string(), json })
    }

    pub(super) async fn list_invoices(&mut self, shows_all: bool) -> anyhow::Result<Report> {
        self.connect_promptly().await?;
        let most = if shows_all { INVOICES_KEPT } else { INVOICES_SHOWN };
        let mut known = Vec::from_iter(self.memory().invoices.newest_first().cloned());
        let has_more = known.len() > most;
        known.truncate(most);
        let invoices = Vec::from_iter(known.iter().map(|known| known.invoice));
        let states = self.bridge.quay.invoices(&invoices).await?.value;
        let (receipts, trouble) = match self.receipts_of(most).await {
            Ok(receipts) => (receipts, None),
            Err(error) => (Vec::new(), Some(error)),
        };
        let receipts = receipts.into_iter().chain(std::iter::repeat(None));
        let lines = known.iter().zip(states).zip(receipts);
        let lines = lines.map(|((known, state), receipt)| line_of(known, state, receipt));
        let lines = lines.collect::<anyhow::Result<_>>()?;
        let mut report =
            Report::list("invoices", lines, "This wallet has made and paid no invoice.");
        if has_more {
            report.text += "\nThere are older ones; `invoice list --all` shows them.";
        }
        report.json["more_invoices"] = json!(has_more);
        if let Some(error) = trouble {
            report.text += &format!("\nPayments on Keelchain can't be shown: {error}");
            report.json["keelchain_error"] = json!(error.to_string());
        }
        self.save().map(|()| report)
    }

    /// What Keelchain has paid each of the newest invoices.
    async fn receipts_of(&mut self, most: usize) -> Result<Vec<Option<Receipt>>, Error> {
        if self.memory().invoices.newest_first().any(|known| known.script.is_some()) {
            let holdings = paying::holdings(&self.bridge.keelchain, &self.keys).await?;
            self.note_coins(&holdings.outputs);
        }
        let known = Vec::from_iter(self.memory().invoices.newest_first().take(most).cloned());
        let receipts = Vec::from_iter(known.iter().map(|known| self.receipt_of(known)));
        stream::iter(receipts).buffered(CALLS_AT_ONCE).try_collect().await
    }

    /// What Keelchain still shows of the coins that were seen at an invoice's address.
    async fn receipt_of(&self, known: &KnownInvoice) -> Result<Option<Receipt>, Error> {
        let mut receipt = Receipt { amount: Amount::ZERO, confirmations: u32::MAX };
        for coin in &known.received {
            if let Some(found) = self.bridge.keelchain.transaction(coin.outpoint.txid).await? {
                receipt.amount += coin.value;
                receipt.confirmations = receipt.confirmations.min(found.confirmations);
            }
        }
        Ok((receipt.amount > Amount::ZERO).then_some(receipt))
    }

    pub(super) async fn close_invoice(&mut self, invoice: Invoice) -> anyhow::Result<Report> {
        let (quay, fee) = (&self.bridge.quay, invoice.fee(self.bridge.quay.network().fee));
        ensure!(
            invoice.payee.on(quay.network())? == self.signer.id(),
            "only its payee, {}, can close that invoice",
            invoice.payee
        );
        match quay.invoice(&invoice).await?.value {
            InvoiceState::Open => {}
            state @ InvoiceState::NeverPaid { .. } => {
                return Ok(Report::of_invoice(&invoice, state));
            }
            state => bail!("it is too late: the invoice {}", standing(&invoice, state)),
        }
        let amount = coins(invoice.amount);
        self.confirm(&format!("Close the invoice for {amount}, for a fee of {}.", coins(fee)))?;
        self.carry_out(self.signer.sign(fee, invoice.closing())).await?;
        Ok(Report::of_invoice(&invoice, InvoiceState::NeverPaid { closed: true }))
    }
}

fn line_of(
    known: &KnownInvoice,
    state: InvoiceState,
    receipt: Option<Receipt>,
) -> anyhow::Result<Report> {
    let link: PaymentLink = known.link.parse()?;
    let Report { mut text, mut json } = Report::of_invoice(&known.invoice, state);
    if let Some(words) = own_words(&link) {
        text += &format!("\n  Its link says {words}.");
    }
    if let Some(Receipt { amount, confirmations }) = receipt {
        text += &format!(
            "\n  Its Keelchain address has received {}, {confirmations} blocks deep.",
            coins(amount)
        );
    }
    json["keelchain"] = json!(receipt);
    if let Some(txid) = known.txid {
        text += &format!("\n  This wallet sent its payment on Keelchain, in {txid}.");
    }
    (json["link"], json["address"]) = (json!(known.link), json!(link.keelchain));
    (json["label"], json["message"]) = (json!(link.label), json!(link.message));
    (json["is_own"], json["txid"]) = (json!(known.is_own), json!(known.txid));
    Ok(Report { text, json })
}

fn draw(code: &QrCode) {
    let [begin, end] = QR_COLOURS;
    for line in code.render::<Dense1x2>().build().lines() {
        eprintln!("{begin}{line}{end}");
    }
}
