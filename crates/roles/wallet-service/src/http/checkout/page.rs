//! The checkout's HTML. The templates escape all text. No I/O.

use bitcoin::{Address, Amount};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use params::coins;
use qrcode::{EcLevel, QrCode, render::svg};
use quay_state::{Digest, Expiry};
use wallet::PaymentLink;

use crate::{
    deposit::DepositState,
    invoices::{Checkout, Invoice, InvoiceState, Ledger, Payment},
};

/// The shop's own words.
pub(super) struct Shop<'a> {
    pub name: Option<&'a str>,
    pub checkout: &'a Checkout,
}

/// The part of the page that changes.
pub(super) struct Panel {
    pub invoice: Invoice,
    pub code: quay_state::Invoice,
    pub now_ms: u64,
    /// Where to pay on Keelchain, if that is offered.
    pub address: Option<Address>,
    pub is_keelchain_delayed: bool,
    /// How many confirmations a deposit usually has when it is credited.
    pub credit_blocks: u32,
}

impl Panel {
    /// It differs whenever the panel must be sent again, and is the same on every copy.
    pub fn version_of(invoice: &Invoice, now_ms: u64) -> String {
        let has_expired = Expiry(invoice.expiry_s).has_passed(now_ms);
        format!("{:.16}", Digest::of("wallet/panel", &(invoice, has_expired)).to_string())
    }

    pub fn is_payable(&self) -> bool {
        self.invoice.due > 0 && !self.code.expiry_s.has_passed(self.now_ms)
    }

    /// Quay takes only the whole amount, so the rest of a short payment is offered on Keelchain alone.
    fn link(&self, shop: &Shop) -> Option<PaymentLink> {
        let link = match self.invoice.due == self.invoice.amount {
            true => PaymentLink::for_invoice(self.code, self.address.clone()),
            false => PaymentLink {
                keelchain: Some(self.address.clone()?),
                amount: Some(Amount::from_sat(self.invoice.due)),
                ..PaymentLink::default()
            },
        };
        let (label, message) = (shop.name.map(str::to_owned), shop.checkout.description.clone());
        link.described(label, message).ok().filter(|_| self.is_payable())
    }

    /// The state's class, its heading, and what the payer should know.
    fn verdict(&self) -> (&'static str, &'static str, String) {
        let Invoice { state, amount, received, due, .. } = self.invoice;
        let in_coins = |units| coins(Amount::from_sat(units));
        let short = || format!("{} is still due.", in_coins(due));
        match state {
            InvoiceState::New if self.is_payable() => {
                ("open", "Waiting for your payment", String::new())
            }
            InvoiceState::New | InvoiceState::Expired => (
                "bad",
                "Expired",
                "Don't pay this invoice any more. Ask the shop for a new one.".into(),
            ),
            InvoiceState::Seen if due > 0 => {
                ("open", "Part of your payment is on its way", short())
            }
            InvoiceState::Seen => (
                "open",
                "Your payment is on its way",
                "You can close this page. The shop will be told when it arrives.".into(),
            ),
            InvoiceState::Paid => ("good", "Paid", "Thank you. The shop has your payment.".into()),
            InvoiceState::Overpaid => (
                "good",
                "Paid",
                format!(
                    "You paid {} too much. Ask the shop for a refund.",
                    in_coins(received - amount)
                ),
            ),
            InvoiceState::Underpaid => ("bad", "Paid in part", short()),
            InvoiceState::Late => (
                "bad",
                "Paid late",
                "Your payment came after the expiry. Ask the shop to accept or refund it.".into(),
            ),
        }
    }

    fn describe(&self, payment: &Payment) -> String {
        use DepositState::*;
        match payment.state {
            Seen => "seen, and waiting for a block".into(),
            Confirming if self.invoice.fast => "mined, and about to arrive".into(),
            Confirming => {
                let depth = payment.depth.unwrap_or(0).min(self.credit_blocks);
                format!("{depth} of about {} confirmations", self.credit_blocks)
            }
            Held => "mined, and waiting for the network's fees to fall".into(),
            Credited => "received".into(),
            Dropped => "replaced or undone, so it doesn't count".into(),
            TooSmall => "too small to be received, so ask the shop for a refund".into(),
            TooLarge | Refundable | Lost => "not received, so ask the shop about it".into(),
            Refunding | Refunded => "refunded".into(),
        }
    }
}

fn document(title: &str, retries: bool, body: Markup) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta name="robots" content="noindex";
                @if retries { meta http-equiv="refresh" content="5"; }
                title { (title) }
                link rel="icon" href="data:,";
                link rel="stylesheet" href="checkout.css";
                script type="module" src="checkout.js" {}
            }
            body { main { (body) } }
        }
    }
}

/// A page that has only a sentence. One that `retries` loads itself again.
pub(super) fn notice(text: &str, retries: bool) -> Markup {
    document("Checkout", retries, html! { h1 { "Checkout" } p { (text) } })
}

pub(super) fn whole(shop: &Shop, current: &Panel) -> Markup {
    let title = shop.name.map_or("Checkout".into(), |name| format!("Pay {name}"));
    let body = html! {
        header {
            @if let Some(name) = shop.name { p.shop { bdi { (name) } } }
            h1 { (coins(current.code.amount)) }
            @if let Some(text) = &shop.checkout.description { p.description { bdi { (text) } } }
        }
        p #offline role="alert" hidden { "The shop can't be reached, so this page may be out of date. It is trying again." }
        div #panel aria-live="polite" { (panel(shop, current)) }
        noscript { p { "Load this page again to see your payment." } }
    };
    document(&title, false, body)
}

pub(super) fn panel(shop: &Shop, panel: &Panel) -> Markup {
    let (invoice, (class, heading, advice)) = (&panel.invoice, panel.verdict());
    let link = panel.link(shop);
    html! {
        section data-version=(Panel::version_of(invoice, panel.now_ms)) data-state=(invoice.state) {
            h2 class=(class) { (heading) }
            @if !advice.is_empty() { p { (advice) } }
            @if !invoice.payments.is_empty() {
                ul.payments {
                    @for payment in &invoice.payments {
                        li {
                            strong { (coins(Amount::from_sat(payment.value))) }
                            (if payment.ledger == Ledger::Quay { " on Quay: " } else { " on Keelchain: " })
                            (panel.describe(payment))
                        }
                    }
                }
            }
            @if let Some(link) = &link {
                (offer(link, panel))
            } @else if invoice.due > 0 && invoice.due < invoice.amount {
                p { "The rest can't be paid here. Ask the shop what to do." }
            }
            @if let Some(url) = &shop.checkout.return_url {
                a class=(if link.is_some() { "back" } else { "button" }) href=(url) { "Back to the shop" }
            }
        }
    }
}

fn offer(link: &PaymentLink, panel: &Panel) -> Markup {
    let text = link.to_string();
    html! {
        (qr_code(&text))
        a.button href=(text) { "Open in a wallet" }
        p.faint aria-live="off" data-left-ms=(panel.code.expiry_s.time_ms().saturating_sub(panel.now_ms)) {}
        @if link.quay.is_some() { (field("Quay invoice", "Arrives at once", &panel.invoice.id)) }
        @if let Some(address) = &link.keelchain {
            @let hint = match panel.invoice.fast {
                true => "Arrives after a confirmation or more".into(),
                false => format!("Arrives after about {} confirmations", panel.credit_blocks),
            };
            (field("Keelchain address", &hint, &address.to_string()))
        }
        @if panel.is_keelchain_delayed { p.faint { "Payments on Keelchain are delayed or unavailable just now." } }
    }
}

/// Some text to copy into a wallet.
fn field(name: &str, hint: &str, value: &str) -> Markup {
    html! {
        div.field {
            div { strong { (name) } " " span.faint { (hint) } code { (value) } }
            button type="button" data-copy=(value) aria-label={ "Copy the " (name) } { "Copy" }
        }
    }
}

fn qr_code(link: &str) -> Markup {
    let Ok(code) = QrCode::with_error_correction_level(link, EcLevel::L) else { return html! {} };
    let image = code.render::<svg::Color>().module_dimensions(1, 1).build();
    // The library's output has only numbers and colours, after an XML declaration.
    let image = &image[image.find("<svg").unwrap_or(0)..];
    html! { div.qr role="img" aria-label="A QR code of the payment link" { (PreEscaped(image)) } }
}
