//! `ferry wallet serve`.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::ensure;
use node_runtime::{Certificate, Monitor, logs};
use quay_state::AccountAddress;
use serde_json::json;
use wallet::{Descriptor, cli::WalletFile};

use super::context::{Context, Paying};
use crate::{
    addresses::AddressBook,
    http::{Service, Tokens, router},
};

/// The arguments of `ferry wallet serve`.
#[derive(Debug, clap::Args)]
pub struct Serve {
    /// Where to listen. Any address that other machines can reach needs TLS.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7830")]
    listen: SocketAddr,
    #[command(flatten)]
    paying: Paying,
    /// The file with the token that allows every call. It is made if it doesn't exist. By default it
    /// is beside the database.
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The same for the token that allows every call but payouts.
    #[arg(long, value_name = "FILE")]
    watch_token_file: Option<PathBuf>,
    /// The wallet whose keys can refund customers' stray deposits: tr([fingerprint/86h/1h/0h]tpub…/0/*).
    /// The first start fixes it for good. By default it is this wallet's.
    #[arg(long, value_name = "DESCRIPTOR")]
    refund_descriptor: Option<Descriptor>,
    /// Serve this account with no wallet file and no key. It does all but payouts.
    #[arg(long, value_name = "ACCOUNT")]
    watch_only: Option<AccountAddress>,
    /// Serve over TLS, with this certificate chain in PEM.
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The certificate's key.
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
}

impl Serve {
    pub(super) async fn run(self, context: &Context) -> anyhow::Result<()> {
        logs::init(&logs::LogConfig::default())?;
        node_runtime::outlive_hangups()?;
        let files = self.tls_certificate.zip(self.tls_key);
        let tls =
            files.map(|(certificate_file, key_file)| tls::Config { certificate_file, key_file });
        ensure!(
            tls.is_some() || self.listen.ip().is_loopback(),
            "a token that can pay would cross the network in the clear; add --tls-certificate"
        );
        let certificate = Certificate::load(tls.as_ref(), &Monitor::new("wallet"))?;
        let public = context.network.load()?;
        let (id, wallet) = match self.watch_only {
            Some(account) => (account.on(&public.network)?, None),
            None => WalletFile::load(&context.wallet).map(|it| (it.1.account.id(), Some(it)))?,
        };
        let (account, database) = self.paying.place.open(context, public, id).await?;
        account.bridge.check_network_file().await?;
        let sender = match &wallet {
            Some((_, keys)) => Some(self.paying.sender(&account, keys).await?.0),
            None => None,
        };
        let addresses = AddressBook::open(&account, self.refund_descriptor, wallet).await?;
        let paying = self.token_file.unwrap_or(database.with_extension("token"));
        let watching = self.watch_token_file.unwrap_or(database.with_extension("watch-token"));
        let tokens = Tokens::load(&paying, &watching)?;
        let (listener, shutdown) =
            (node_runtime::listen(self.listen)?, node_runtime::shutdown_on_signal()?);
        let url =
            format!("http{}://{}", if tls.is_some() { "s" } else { "" }, listener.local_addr()?);
        context.print(
            &format!(
                "Serving {} at {url}\nDatabase     {}\nToken        {}\nWatch token  {}",
                account.address,
                database.display(),
                paying.display(),
                watching.display()
            ),
            &json!({
                "account": account.address, "url": url, "database": database,
                "token_file": paying, "watch_token_file": watching,
            }),
        );
        let service = Service::new(account, addresses, sender);
        let routes = router(service.clone(), tokens);
        let serving =
            node_runtime::spawn(node_runtime::serve_with(listener, certificate, routes, shutdown));
        tokio::select! {
            never = service.work() => match never {},
            stopped = serving => Ok(stopped?),
        }
    }
}
