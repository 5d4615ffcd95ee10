//! `ferry wallet serve`.

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::{Context as _, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::Amount;
use node_runtime::{Certificate, Monitor, Secret, logs};
use quay_state::AccountAddress;
use serde_json::json;
use tokio::net::TcpListener;
use wallet::{
    Descriptor, Keys,
    cli::{WalletFile, parse_coins},
};

use super::context::{Context, Paying, UNREACHABLE};
use crate::{
    account::{Account, EarlierRules},
    customers::AddressBook,
    events,
    http::{Service, Settings, Started, Tokens, checkout_router, router},
    names::{check_name, check_url},
    swaps::Swaps,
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
    /// The wallet whose keys can refund customers' and invoices' deposits: tr([fingerprint/86h/1h/0h]tpub…/0/*).
    /// The database keeps it. By default it is this wallet's, if that is an owner of the account. A hot
    /// key's is never used. Name a new one to change every customer's address; a new database needs the
    /// earlier ones too, named first.
    #[arg(long, value_name = "DESCRIPTOR")]
    refund_descriptor: Vec<Descriptor>,
    /// Serve this account with no wallet file and no key. It does all but payouts.
    #[arg(long, value_name = "ACCOUNT")]
    watch_only: Option<AccountAddress>,
    /// Also listen here, for the checkout pages alone. Open this one to payers, and keep --listen private.
    #[arg(long, value_name = "ADDRESS")]
    checkout_listen: Option<SocketAddr>,
    /// The URL under which payers reach the service's /checkout, such as `https://pay.example.com`. By
    /// default it is that of the listener.
    #[arg(long, value_name = "URL", value_parser = web_url)]
    checkout_url: Option<String>,
    /// The name that checkout pages and payers' wallets show.
    #[arg(long, value_name = "TEXT", value_parser = shop_name)]
    shop_name: Option<String>,
    /// Post each entry, and each change to an invoice, a deposit or a payout, to this URL.
    #[arg(long, value_name = "URL", requires = "webhook_secret_file")]
    webhook_url: Option<String>,
    /// The file with the secret that signs those events. It is made if it doesn't exist.
    #[arg(long, value_name = "FILE", requires = "webhook_url")]
    webhook_secret_file: Option<PathBuf>,
    /// The balance, in coins, under which the shipped alert fires. It also fires if the balance is on
    /// course to run out within six hours.
    #[arg(long, value_name = "COINS", value_parser = parse_coins)]
    low_balance: Option<Amount>,
    /// Swap with the maker at this URL when a call asks, and finish this wallet's swaps.
    #[arg(long, value_name = "URL", value_parser = web_url, conflicts_with = "watch_only")]
    maker: Option<String>,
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
        ensure!(
            tls.is_some() || self.checkout_listen.is_none_or(|address| address.ip().is_loopback()),
            "anyone on the way could change the address that a payer sees; add --tls-certificate, or \
             listen on loopback behind a proxy that has TLS"
        );
        let webhook = self.webhook().context("can't use the webhook")?;
        let certificate = Certificate::load(tls.as_ref(), &Monitor::new("wallet"))?;
        let public = context.network.load()?;
        let (id, wallet) = match self.watch_only {
            Some(account) => (account.on(&public.network)?, None),
            None => WalletFile::load(&context.wallet).map(|it| (it.1.account.id(), Some(it)))?,
        };
        let (account, database) = self.paying.place.open_offline(context, public, id).await?;
        events::set_queueing(&account.database, webhook.is_some()).await?;
        let keys = wallet.as_ref().map(|(_, keys)| keys.clone());
        let open_swaps =
            |(maker, keys)| Swaps::open(maker, (&context.wallet, keys), account.bridge.clone());
        let settings = Settings {
            checkout_url: <_>::default(),
            shop_name: self.shop_name.clone(),
            webhook,
            low_balance: self.low_balance.unwrap_or_default(),
            swaps: self.maker.as_deref().zip(keys.clone()).map(open_swaps).transpose()?,
        };
        let service = Service::new(account.clone(), keys, settings);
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
        let public_listener = self.checkout_listen.map(node_runtime::listen).transpose()?;
        let url_of = |listener: &TcpListener| {
            anyhow::Ok(format!(
                "http{}://{}",
                if tls.is_some() { "s" } else { "" },
                listener.local_addr()?
            ))
        };
        let (url, checkout) =
            (url_of(&listener)?, url_of(public_listener.as_ref().unwrap_or(&listener))?);
        service.set_checkout_url(self.checkout_url.as_ref().unwrap_or(&checkout));
        context.print(
            &format!(
                "Serving {} at {url}\nCheckout     {checkout}\nDatabase     {}\nToken        {}\nWatch token  {}",
                account.address,
                database.display(),
                paying.display(),
                watching.display()
            ),
            &json!({
                "account": account.address, "url": url, "checkout_url": checkout, "database": database,
                "token_file": paying, "watch_token_file": watching,
            }),
        );
        if let Some(listener) = public_listener {
            let routes = checkout_router(service.clone());
            node_runtime::spawn(node_runtime::serve_with(
                listener,
                certificate.clone(),
                routes,
                shutdown.clone(),
            ));
        }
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
            never = service.tend_swaps() => match never {},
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
        Started::new(account, addresses).await
    }

    fn webhook(&self) -> anyhow::Result<Option<webhook::Receiver>> {
        let Some((url, file)) = self.webhook_url.as_ref().zip(self.webhook_secret_file.as_ref())
        else {
            return Ok(None);
        };
        if !file.exists() {
            let secret = BASE64_STANDARD.encode(Secret::generate().derive("webhook"));
            node_runtime::create_file(file, format!("whsec_{secret}\n").as_bytes(), 0o600)?;
        }
        webhook::Receiver::new(url, file).map(Some)
    }
}

fn web_url(text: &str) -> anyhow::Result<String> {
    check_url("it", text).map(|()| text.to_owned())
}

fn shop_name(text: &str) -> anyhow::Result<String> {
    check_name("it", text).map(|()| text.to_owned())
}

/// Whether a start failed only because Quay is down, or has yet to be upgraded.
fn may_pass(error: &anyhow::Error) -> bool {
    use quay_client::Error::Unavailable;
    error.is::<EarlierRules>()
        || matches!(error.downcast_ref(), Some(Unavailable(_)))
        || matches!(error.downcast_ref(), Some(wallet::Error::Quay(Unavailable(_))))
}
