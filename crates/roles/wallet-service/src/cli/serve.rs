//! `ferry wallet serve`.

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::{Context as _, ensure};
use node_runtime::{Certificate, Monitor, logs};
use quay_state::AccountAddress;
use serde_json::json;
use wallet::{Descriptor, Keys, cli::WalletFile};

use super::context::{Context, Paying, UNREACHABLE};
use crate::{
    account::{Account, EarlierRules},
    customers::AddressBook,
    http::{Service, Started, Tokens, router},
};

const START_PAUSE: Duration = Duration::from_secs(1);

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
    /// The database keeps it. By default it is this wallet's, if that is an owner of the account. A hot
    /// key's is never used. Name a new one to change every customer's address; a new database needs the
    /// earlier ones too, named first.
    #[arg(long, value_name = "DESCRIPTOR")]
    refund_descriptor: Vec<Descriptor>,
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
        let files = self.tls_certificate.clone().zip(self.tls_key.clone());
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
        let (account, database) = self.paying.place.open_offline(context, public, id).await?;
        let sender = wallet.as_ref().map(|(_, keys)| account.sender(keys));
        let service = Service::new(account.clone(), sender);
        let try_to_start = async || match self.start(&account, wallet.as_ref()).await {
            Err(error) if !may_pass(&error) => Err(error),
            tried => {
                service.note_start(tried);
                Ok(())
            }
        };
        // The first try comes before listening, so that a refusal is the first thing that it prints.
        try_to_start().await?;
        let paying = self.token_file.clone().unwrap_or(database.with_extension("token"));
        let watching =
            self.watch_token_file.clone().unwrap_or(database.with_extension("watch-token"));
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
        let routes = router(service.clone(), tokens);
        let serving =
            node_runtime::spawn(node_runtime::serve_with(listener, certificate, routes, shutdown));
        let work = async {
            while !service.has_started() {
                tokio::time::sleep(START_PAUSE).await;
                try_to_start().await?;
            }
            match service.work().await {}
        };
        tokio::select! {
            refused = work => refused,
            stopped = serving => Ok(stopped?),
        }
    }

    /// All that a start needs from Quay.
    async fn start(
        &self,
        account: &Account,
        wallet: Option<&(WalletFile, Keys)>,
    ) -> anyhow::Result<Started> {
        let Account { address, bridge, database, .. } = account;
        bridge.quay.refresh_if_up().await.context(UNREACHABLE)?;
        account.check_rules().await?;
        bridge.check_network_file().await?;
        if let Some((_, keys)) = wallet {
            self.paying.check(account, keys).await?;
        }
        let addresses =
            AddressBook::open((address.id(), bridge, database), &self.refund_descriptor, wallet)
                .await?;
        Ok(Started { addresses, new_names: account.new_names().await? })
    }
}

/// Whether a start failed only because Quay is down, or has yet to be upgraded.
fn may_pass(error: &anyhow::Error) -> bool {
    use quay_client::Error::Unavailable;
    error.is::<EarlierRules>()
        || matches!(error.downcast_ref(), Some(Unavailable(_)))
        || matches!(error.downcast_ref(), Some(wallet::Error::Quay(Unavailable(_))))
}
