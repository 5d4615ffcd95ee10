//! Making invoices, looking them up, and refunding them.

use anyhow::ensure;
use axum::{Extension, Json};
use bitcoin::Amount;
use quay_client::wall_clock_ms;
use quay_state::{INVOICE_RETENTION, MAX_INVOICE_LIFETIME};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};
use wallet::{DepositAddress, PaymentLink};

use super::{
    access::Access,
    payouts::{KeyedOrder, Waiting, make},
    problem::{Answer, Body, Code, Path, Problem, Query},
    service::{Service, Shared, page_size, patience},
};
use crate::{
    customers::known_references,
    invoices::{Checkout, Filter, Invoice, InvoiceState, Issued, NAMES_BYTES_MAX, Terms},
    names::{check_name, check_new_name, check_url},
    payouts::{Order, Payout},
};

/// What to ask a payer for.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct InvoiceOrder {
    /// Your own id for the order. It and `reference` take 80 bytes together at most, and leave the
    /// service only encrypted.
    key: String,
    #[schema(minimum = 1)]
    amount: u64,
    /// From when it can't be paid, in seconds of Unix time, and at most a year ahead. Keep it with your
    /// order, since a repeat must give the same.
    expiry_s: u64,
    /// Your own name for the customer.
    reference: Option<String>,
    /// Lets a lender advance a payment on Keelchain after one confirmation, for a fee that you bear.
    #[serde(default)]
    fast: bool,
    /// Up to 200 bytes for the checkout to show. Only the checkout's URL has it.
    description: Option<String>,
    /// Where the checkout's link back to the shop leads. Only the checkout's URL has it.
    return_url: Option<String>,
}

impl InvoiceOrder {
    fn checked(self, now_s: u64) -> anyhow::Result<(Terms, Checkout)> {
        let Self { key, amount, expiry_s, reference, fast, description, return_url } = self;
        check_name("a key", &key).and_then(|()| check_new_name("that key", &key))?;
        reference.as_deref().map_or(Ok(()), |name| check_name("a reference", name))?;
        ensure!(
            key.len() + reference.as_ref().map_or(0, String::len) <= NAMES_BYTES_MAX,
            "an invoice's key and reference take {NAMES_BYTES_MAX} bytes together at most"
        );
        ensure!(
            (1..=Amount::MAX_MONEY.to_sat()).contains(&amount),
            "the amount must be more than nothing, and at most 21 million coins"
        );
        let (ahead_s, behind_s) = (MAX_INVOICE_LIFETIME.as_secs(), INVOICE_RETENTION.as_secs());
        ensure!(
            (now_s.saturating_sub(behind_s)..=now_s + ahead_s).contains(&expiry_s),
            "expiry_s is a date in seconds of Unix time, which is now {now_s}, and is at most a year ahead"
        );
        let description =
            description.map(|text| text.trim().to_owned()).filter(|text| !text.is_empty());
        description.as_deref().map_or(Ok(()), |text| check_name("a description", text))?;
        return_url.as_deref().map_or(Ok(()), |url| check_url("return_url", url))?;
        let terms = Terms { key, reference, amount, expiry_s: expiry_s.try_into()?, fast };
        Ok((terms, Checkout { description, return_url }))
    }
}

#[derive(Serialize, ToSchema)]
pub(super) struct Created {
    invoice: Invoice,
    /// A page for the payer, which offers both ledgers and updates by itself. It needs no token, and
    /// any copy of the service serves it.
    checkout_url: String,
}

/// Makes an invoice. It takes no request to Quay.
///
/// The same body gives the same invoice, as it stands, from every copy of the service. A key that this
/// copy has with other terms gets 409.
#[utoipa::path(
    post,
    path = "/v1/invoices",
    request_body = InvoiceOrder,
    responses((status = 200, body = Created), (status = "default", body = Problem)),
)]
pub(super) async fn create(service: Shared, Body(order): Body<InvoiceOrder>) -> Answer<Created> {
    let (terms, checkout) = order.checked(wall_clock_ms() / 1_000).map_err(Problem::invalid)?;
    let started = service.caught_up().await?;
    started.addresses.check_as_last_seen()?;
    if let Some(name) = terms.reference.as_deref()
        && let Err(fault) = check_new_name("that reference", name)
        && known_references(&service.account.database, &[name])
            .await
            .map_err(anyhow::Error::from)?
            .is_empty()
    {
        return Err(Problem::invalid(fault));
    }
    let invoice = service.invoices.create(started.issuers.issue(terms)?).await?;
    let invoice = invoice.ok_or_else(|| {
        Problem::new(Code::KeyReused, "that key names an invoice with other terms")
    })?;
    let token = issued(&service, &invoice.id).await?.token(&checkout);
    let base = service.settings.checkout_url.get().map_or("", String::as_str);
    Ok(Json(Created { invoice, checkout_url: format!("{base}/checkout/{token}") }))
}

async fn issued(service: &Service, id: &str) -> Result<Issued, Problem> {
    let found = service.caught_up().await?.issuers.read(id);
    found.ok_or_else(|| match id.parse::<quay_state::Invoice>() {
        Ok(_) => Problem::new(
            Code::NotFound,
            "that invoice is of another service or descriptor, or from before a refounding",
        ),
        Err(why) => {
            Problem::invalid(format!("{why}. To find one by its key, use /v1/invoices?key="))
        }
    })
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Watching {
    /// The state that you know. The call waits for another.
    #[serde(rename = "while")]
    known: Option<InvoiceState>,
    /// Seconds to wait for that.
    #[param(maximum = 30, default = 0)]
    wait_s: Option<u64>,
}

/// One invoice, by its id. Every copy of the service has it, whichever made it.
#[utoipa::path(
    get,
    path = "/v1/invoices/{id}",
    params(("id" = String, Path), Watching),
    responses((status = 200, body = Invoice), (status = "default", body = Problem)),
)]
pub(super) async fn invoice(
    service: Shared,
    Path(id): Path<String>,
    Query(asked): Query<Watching>,
) -> Answer<Invoice> {
    let (deadline, invoice) =
        (Instant::now() + patience(asked.wait_s)?, issued(&service, &id).await?);
    let is_news = |now: &Invoice| Some(now.state) != asked.known;
    Ok(Json(service.invoices.wait(&invoice, deadline, is_news).await?))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Listing {
    state: Option<InvoiceState>,
    key: Option<String>,
    reference: Option<String>,
    /// The last `id` of the page before.
    after: Option<String>,
    #[param(maximum = 1000, default = 1000)]
    limit: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Invoices {
    invoices: Vec<Invoice>,
}

/// Every invoice that has had a payment, and the others that this copy has made or been asked about.
#[utoipa::path(
    get,
    path = "/v1/invoices",
    params(Listing),
    responses((status = 200, body = Invoices), (status = "default", body = Problem)),
)]
pub(super) async fn list_invoices(
    service: Shared,
    Query(asked): Query<Listing>,
) -> Answer<Invoices> {
    service.caught_up().await?;
    let after = match &asked.after {
        Some(id) => Some(issued(&service, id).await?),
        None => None,
    };
    let (key, reference) = (asked.key.as_deref(), asked.reference.as_deref());
    let filter = Filter { state: asked.state, key, reference, after: after.as_ref() };
    Ok(Json(Invoices { invoices: service.invoices.list(filter, page_size(asked.limit)?).await? }))
}

#[derive(Serialize, ToSchema)]
pub(super) struct InvoiceLink {
    /// A BIP 321 link, for a QR code. A wallet pays it on whichever ledger it has coins.
    link: String,
    /// The link's Keelchain address. There is none if no deposit can have the invoice's amount.
    #[schema(required)]
    address: Option<String>,
    /// Why a deposit that is made now would probably wait.
    warnings: Vec<String>,
}

/// One link that pays the invoice on either ledger, for a shop that has a checkout of its own.
///
/// The first call waits for a block of Quay, which then knows the Keelchain address and whose it is.
/// The address changes with the operators, so ask each time that you show it.
#[utoipa::path(
    post,
    path = "/v1/invoices/{id}/link",
    params(("id" = String, Path)),
    responses((status = 200, body = InvoiceLink), (status = "default", body = Problem)),
)]
pub(super) async fn link(service: Shared, Path(id): Path<String>) -> Answer<InvoiceLink> {
    let (invoice, started) = (issued(&service, &id).await?, service.started()?);
    let address = started.invoice_addresses.open(&invoice, &started.addresses).await?;
    if let Some(address) = &address {
        // Quay may have evicted the address with its label before this copy met a deposit to it.
        service.account.feed.name_again(Some(&address.terms)).await?;
    }
    let address = address.as_ref().map(DepositAddress::address);
    let link = PaymentLink::for_invoice(invoice.code, address.clone());
    let link =
        link.described(service.settings.shop_name.clone(), None).map_err(Problem::invalid)?;
    let address = address.map(|address| address.to_string());
    Ok(Json(InvoiceLink { link: link.to_string(), address, warnings: service.warnings() }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct InvoiceRefundOrder {
    /// A payee on either ledger. By default it is the account that paid on Quay, which may be an
    /// exchange's. A payment on Keelchain has no sender, so ask its payer.
    to: Option<String>,
    /// What the payee gets, with fees on top. By default it is all that the invoice has `received`.
    #[schema(minimum = 1)]
    amount: Option<u64>,
}

/// Pays an invoice back, once, however often this is called and on whichever copy.
///
/// The refund is a payout, whose key is the invoice's `refund_key`. Another payee or amount gets 409.
#[utoipa::path(
    post,
    path = "/v1/invoices/{id}/refund",
    params(("id" = String, Path), Waiting),
    request_body = InvoiceRefundOrder,
    responses((status = 200, body = Payout), (status = "default", body = Problem)),
)]
pub(super) async fn refund_invoice(
    service: Shared,
    Extension(access): Extension<Access>,
    Path(id): Path<String>,
    Query(waiting): Query<Waiting>,
    Body(asked): Body<InvoiceRefundOrder>,
) -> Answer<Payout> {
    let invoice = service.invoices.get(&issued(&service, &id).await?).await?;
    let Invoice { refund_key: key, reference, received, payments, .. } = invoice;
    // A payment that came after the refund must not make its repeat another order.
    let earlier = service.account.journal.payouts(std::slice::from_ref(&key)).await?.pop();
    let amount = asked.amount.or(earlier.map(|payout| payout.order.amount)).unwrap_or(received);
    if received == 0 || amount > received {
        return Err(Problem::invalid(format!("that invoice has received only {received} units")));
    }
    let payer = payments.into_iter().find_map(|payment| payment.payer);
    let to = asked
        .to
        .or(payer)
        .ok_or_else(|| Problem::invalid("it was paid on Keelchain, so give `to`"))?;
    let orders =
        vec![KeyedOrder { key, order: Order { to, amount, reference, ..Order::default() } }];
    Ok(Json(make(&service, access, orders, waiting).await?.remove(0)))
}
