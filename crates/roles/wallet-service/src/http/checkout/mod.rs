//! The checkout: a public page for one invoice, which updates by itself.
//!
//! The URL's token holds the invoice and the shop's text, sealed. So a page needs no login, a stranger
//! can't make one, and any copy of the service serves it. The page never shows the shop's key or
//! reference.

mod page;

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    extract::{Path, Query},
    http::{StatusCode, header},
    middleware::map_response,
    response::{AppendHeaders, Html, IntoResponse, Response},
    routing::get,
};
use maud::Markup;
use page::{Panel, Shop};
use quay_client::wall_clock_ms;
use serde::Deserialize;
use tokio::time::{Instant, timeout};

use super::service::{Service, Shared};
use crate::invoices::{Checkout, Invoice, Issued};

/// Proxies give up on a call after about half a minute.
const WAIT: Duration = Duration::from_secs(25);
/// A page is shown without its Keelchain address rather than wait longer for Quay to open that.
const OPENING_PATIENCE: Duration = Duration::from_secs(3);
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
const UNAVAILABLE: &str = "The shop can't show this invoice just now. This page will try again.";

pub(super) fn routes() -> Router<Arc<Service>> {
    let file = |kind: &'static str, text: &'static str| {
        get(async move || ([(header::CONTENT_TYPE, kind)], text))
    };
    let guard = async |response: Response| {
        let headers = [
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, "no-store"),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        ];
        (AppendHeaders(headers), response)
    };
    Router::new()
        .route(
            "/checkout/checkout.css",
            file("text/css; charset=utf-8", include_str!("checkout.css")),
        )
        .route(
            "/checkout/checkout.js",
            file("text/javascript; charset=utf-8", include_str!("checkout.js")),
        )
        .route("/checkout/{token}", get(whole))
        .route("/checkout/{token}/panel", get(news))
        .layer(map_response(guard))
}

/// Why there is no page.
enum Missing {
    Unknown,
    Unavailable,
}

impl IntoResponse for Missing {
    fn into_response(self) -> Response {
        let (status, page) = match self {
            Self::Unknown => (
                StatusCode::NOT_FOUND,
                page::notice("This link is incomplete, or is not this shop's.", false),
            ),
            Self::Unavailable => (StatusCode::SERVICE_UNAVAILABLE, page::notice(UNAVAILABLE, true)),
        };
        (status, html(page)).into_response()
    }
}

fn html(markup: Markup) -> Html<String> {
    Html(markup.into_string())
}

async fn whole(service: Shared, Path(token): Path<String>) -> Result<Html<String>, Missing> {
    let (issued, checkout) = open(&service, &token).await?;
    let invoice = service.invoices.get(&issued).await.or(Err(Missing::Unavailable))?;
    let shop = Shop { name: service.settings.shop_name.as_deref(), checkout: &checkout };
    Ok(html(page::whole(&shop, &panel(&service, &issued, invoice).await)))
}

#[derive(Deserialize)]
struct Seen {
    /// The version of the panel that the page has.
    #[serde(default)]
    version: String,
}

/// The panel, once the invoice differs from what the page has, or else after a while.
async fn news(
    service: Shared,
    Path(token): Path<String>,
    Query(seen): Query<Seen>,
) -> Result<Html<String>, Missing> {
    let (issued, checkout) = open(&service, &token).await?;
    // The offer is withdrawn at the expiry by this machine's clock, even if Quay's has stopped.
    let left_ms = issued.code.expiry_s.time_ms().checked_sub(wall_clock_ms());
    let deadline = Instant::now()
        + left_ms.map_or(WAIT, |left_ms| WAIT.min(Duration::from_millis(left_ms + 1)));
    let is_news = |invoice: &Invoice| Panel::version_of(invoice, wall_clock_ms()) != seen.version;
    // After a failover this copy must watch the address that the page shows, from now on.
    let current = panel(
        &service,
        &issued,
        service.invoices.get(&issued).await.or(Err(Missing::Unavailable))?,
    )
    .await;
    let current = match is_news(&current.invoice) {
        true => current,
        false => {
            let invoice = service.invoices.wait(&issued, deadline, is_news).await;
            panel(&service, &issued, invoice.or(Err(Missing::Unavailable))?).await
        }
    };
    let shop = Shop { name: service.settings.shop_name.as_deref(), checkout: &checkout };
    Ok(html(page::panel(&shop, &current)))
}

async fn open(service: &Service, token: &str) -> Result<(Issued, Checkout), Missing> {
    let started = service.caught_up().await.or(Err(Missing::Unavailable))?;
    started.issuers.in_token(token).ok_or(Missing::Unknown)
}

async fn panel(service: &Service, issued: &Issued, invoice: Invoice) -> Panel {
    let settings = service.account.bridge.settings();
    let mut panel = Panel {
        invoice,
        code: issued.code,
        now_ms: wall_clock_ms(),
        address: None,
        is_keelchain_delayed: !service.deposit_warnings.lock().is_empty(),
        credit_blocks: u32::from(settings.params.burial_blocks) + 1,
    };
    if panel.is_payable()
        && panel.invoice.due >= settings.deposit_min.to_sat()
        && let Ok(started) = service.started()
    {
        let opening = started.invoice_addresses.open(issued, &started.addresses);
        match timeout(OPENING_PATIENCE, opening).await {
            Ok(Ok(address)) => panel.address = address.map(|address| address.address()),
            _ => panel.is_keelchain_delayed = true,
        }
    }
    panel
}
