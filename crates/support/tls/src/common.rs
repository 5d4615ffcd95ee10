//! What `https://` and the members' channel share.

use std::sync::Arc;

use rustls::ClientConfig;
use rustls::crypto::CryptoProvider;

pub(crate) fn provider() -> Arc<CryptoProvider> {
    rustls::crypto::aws_lc_rs::default_provider().into()
}

/// It uses no proxy, and follows no redirect, by which a node could send it anywhere.
pub(crate) fn client_with(config: ClientConfig) -> reqwest::ClientBuilder {
    let builder = reqwest::Client::builder().use_preconfigured_tls(config);
    builder.no_proxy().redirect(reqwest::redirect::Policy::none())
}
