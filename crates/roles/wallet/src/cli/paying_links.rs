//! Paying a link once, on one ledger.
//!
//! Quay takes one payment of an invoice, but it can't see one on Keelchain, and Keelchain takes any
//! number. So before it pays on either ledger, the wallet looks for its own payment on the other.

use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use bitcoin::{Address, Amount};
use quay_state::{Invoice, InvoiceState, RequestId, transfer_fee};

use super::{
    Ledger, Payee, Report, Session, Size, coins,
    invoice_report::{date, own_words, standing},
    record::Payment,
};
use crate::{PaymentLink, QuayPayee};

const IS_PAID: &str = "This account has paid that invoice already, so nothing is sent.";
const UNCHECKED: &str =
    "Warning: Quay doesn't answer, so nothing shows whether the invoice has been paid there.";

impl Session {
    /// `pay`.
    pub(super) async fn pay_link(
        &mut self,
        payee: Payee,
        named: Option<Ledger>,
        as_psbt: bool,
    ) -> anyhow::Result<Report> {
        let (size, link) = payee.link()?;
        let link = link.context("name the address to pay, after the amount")?;
        let named = named.or(as_psbt.then_some(Ledger::Keelchain));
        if let Some(words) = own_words(&link) {
            eprintln!("The link says {words}. Nothing checks that.");
        }
        let ledger = match (link.quay, &link.keelchain) {
            (Some(to), Some(address)) => self.ledger_for(size, (to, address), named).await?,
            (Some(_), None) => named.unwrap_or(Ledger::Quay),
            (None, _) => named.unwrap_or(Ledger::Keelchain),
        };
        if let Some(invoice) = link.invoice() {
            invoice.payee.on(self.bridge.quay.network())?;
            self.memory().invoices.entry(invoice, &link, false);
        }
        match ledger {
            Ledger::Quay => {
                ensure!(!as_psbt, "a payment on Quay has no PSBT");
                let to = link.quay.context("that can be paid only on Keelchain")?;
                self.online().await?.send(to, size, String::new()).await
            }
            Ledger::Keelchain => {
                let to = link.keelchain.clone().context("that can be paid only on Quay")?;
                let report = self.pay(size, to, as_psbt).await?;
                if let Some(invoice) = link.invoice().filter(|_| !as_psbt) {
                    let txid = self.own_versions()?.id();
                    self.memory().invoices.entry(invoice, &link, false).txid = Some(txid);
                }
                Ok(report)
            }
        }
    }

    /// Where to pay a link that names both ledgers: where an interrupted run began, or else where the
    /// user has `named`, or else on Quay if the coins there are enough.
    async fn ledger_for(
        &mut self,
        size: Size,
        (to, address): (QuayPayee, &Address),
        named: Option<Ledger>,
    ) -> anyhow::Result<Ledger> {
        let (account, memo) = (to.account().on(self.bridge.quay.network())?, to.memo());
        let Size::Coins(amount) = size else { return Ok(named.unwrap_or(Ledger::Quay)) };
        let on_keelchain = Payment::OnKeelchain { script: address.script_pubkey(), amount };
        let on_quay = Payment::Send { to: account, amount, memo: memo.clone().unwrap_or_default() };
        let is_online = match named {
            Some(Ledger::Keelchain) => self.connect_promptly().await.is_ok(),
            _ => self.online().await.map(|_| true)?,
        };
        if self.has_begun(&on_keelchain) {
            ensure!(
                named != Some(Ledger::Quay),
                "nothing was sent: an interrupted run has paid that link on Keelchain; run that again"
            );
            return Ok(Ledger::Keelchain);
        }
        let pending = self.memory().pending.as_ref().and_then(|sent| Payment::of(&sent.action));
        let mut is_on_quay = self.has_begun(&on_quay) || pending.as_ref() == Some(&on_quay);
        if let QuayPayee::Invoice(invoice) = to {
            self.check_unpaid_on_keelchain(&invoice, Some(address))?;
            match is_online {
                true => is_on_quay |= self.own_payment_of(&invoice).await?.is_some(),
                false => eprintln!("{UNCHECKED}"),
            }
        }
        if is_on_quay {
            return Ok(Ledger::Quay);
        }
        let fee = transfer_fee(self.bridge.quay.network().fee, &memo.unwrap_or_default());
        let mut rejections = self.memory().rejections.clone();
        rejections.retain(|request| Payment::of(&request.action).as_ref() == Some(&on_quay));
        let now_ms = quay_client::wall_clock_ms();
        if let Some(open) = rejections.iter().find(|request| !request.expiry_s.has_passed(now_ms)) {
            ensure!(
                named != Some(Ledger::Keelchain),
                "nothing was sent: nodes rejected this payment on Quay, but it could land there until {}",
                date(open.expiry_s.time_ms())
            );
            return Ok(Ledger::Quay);
        }
        let ledger = match named {
            Some(named) => named,
            None if self.holdings_on_quay(fee).await?.1 >= amount => Ledger::Quay,
            None => {
                eprintln!("The wallet has too little on Quay, so it pays on Keelchain.");
                Ledger::Keelchain
            }
        };
        // A Quay that has halted shows an invoice as open for good.
        if let (Ledger::Keelchain, QuayPayee::Invoice(Invoice { expiry_s, .. })) = (ledger, to) {
            let expiry = date(expiry_s.time_ms());
            ensure!(
                !expiry_s.has_passed(now_ms),
                "nothing was sent: the invoice expired at {expiry}"
            );
        }
        Ok(ledger)
    }

    /// Whether an interrupted command has made `payment`, and this one doesn't ask for another.
    fn has_begun(&self, payment: &Payment) -> bool {
        let mut records = self.unreported().iter();
        records.any(|record| record.payment == *payment && !self.asked.passes_over(record.asked))
    }

    /// Fails if this wallet has paid the invoice on Keelchain, or has an equal payment under way to its
    /// address, unless the command has `--again`.
    fn check_unpaid_on_keelchain(
        &self,
        invoice: &Invoice,
        address: Option<&Address>,
    ) -> anyhow::Result<()> {
        let known = self.remembered().and_then(|memory| memory.invoices.get(invoice));
        let link = known.and_then(|known| known.link.parse::<PaymentLink>().ok());
        let address = address.or(link.as_ref().and_then(|link| link.keelchain.as_ref()));
        let pays_it = |output: &bitcoin::TxOut| {
            output.value == invoice.amount
                && address.is_some_and(|to| to.matches_script_pubkey(&output.script_pubkey))
        };
        let known_invoices =
            self.remembered().into_iter().flat_map(|memory| memory.invoices.newest_first());
        let assigned = BTreeSet::from_iter(known_invoices.filter_map(|other| other.txid));
        let open = self.open_payments().map(|(versions, _)| versions);
        let mut open = open.filter(|versions| !assigned.contains(&versions.id()));
        let open =
            open.find(|versions| versions.payments(self.keys.keychain()).iter().any(pays_it));
        match known.and_then(|known| known.txid).or(open.map(|versions| versions.id())) {
            Some(txid) if self.asked.again == 0 => bail!(
                "nothing was sent: this wallet has paid that invoice on Keelchain, in {txid}. If \
                 `ferry wallet status` has shown that this will never be made, add --again"
            ),
            _ => Ok(()),
        }
    }

    /// The request by which this account has paid the invoice. It fails unless there is one, or the
    /// invoice is open.
    async fn own_payment_of(&self, invoice: &Invoice) -> anyhow::Result<Option<RequestId>> {
        match self.bridge.quay.invoice(invoice).await?.value {
            InvoiceState::Open => Ok(None),
            InvoiceState::Paid(paid) if paid.payer == self.signer.id() => Ok(Some(paid.request)),
            state => bail!("nothing was sent: the invoice {}", standing(invoice, state)),
        }
    }

    /// What a transfer with this memo does first. If the memo is an invoice that this account has
    /// paid, it returns that request, which then ends this command.
    pub(super) async fn paid_under_memo(
        &mut self,
        payment: &Payment,
    ) -> anyhow::Result<Option<RequestId>> {
        let Payment::Send { to, amount, memo } = payment else { return Ok(None) };
        let Some(invoice) = Invoice::in_memo(memo).transpose()? else { return Ok(None) };
        check_terms(&invoice, invoice.payee.on(self.bridge.quay.network())? == *to, *amount)?;
        let paid = self.own_payment_of(&invoice).await?;
        if paid.is_some() {
            let own = self.unreported().iter().find(|record| record.payment == *payment);
            (self.began_ms, self.is_resumed) = (own.map(|record| record.began_ms), true);
            eprintln!("{IS_PAID}");
        } else {
            self.check_unpaid_on_keelchain(&invoice, None)?;
        }
        self.memory().invoices.entry(invoice, &PaymentLink::for_invoice(invoice, None), false);
        self.save().map(|()| paid)
    }
}

fn check_terms(invoice: &Invoice, is_to_payee: bool, amount: Amount) -> anyhow::Result<()> {
    ensure!(is_to_payee, "that invoice is another account's, {}", invoice.payee);
    ensure!(amount == invoice.amount, "that invoice is for exactly {}", coins(invoice.amount));
    Ok(())
}
