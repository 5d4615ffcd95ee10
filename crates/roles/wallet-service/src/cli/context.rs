//! What the commands share: the wallet's own options, and where an account's database is.

use std::{
    path::{Path, PathBuf},
    sync::OnceLock,
};

use anyhow::Context as _;
use network_file::NetworkOptions;
use quay_state::AccountId;
use serde::{Serialize, de::DeserializeOwned};
use wallet::{Bridge, Keys, Public, cli::WalletFile};

use crate::{
    account::Account,
    database::{Database, json},
    history::{CHANGES_AT_ONCE, History},
    payouts::{Outlook, check_unkeyed_payouts},
};

pub(super) const UNREACHABLE: &str = "can't reach Quay; is the bridge running?";

/// As in [`wallet::cli::Arguments`].
pub(super) struct Context {
    pub wallet: PathBuf,
    pub network: NetworkOptions,
    pub json: bool,
    pub yes: bool,
    pub again: u8,
    /// The one that the command has opened, to be closed as it ends.
    pub database: OnceLock<Database>,
}

impl Context {
    pub fn keys(&self) -> anyhow::Result<Keys> {
        Ok(WalletFile::load(&self.wallet)?.1)
    }

    /// Clients that keep nothing on disk.
    pub async fn connect(&self) -> anyhow::Result<(Bridge, History)> {
        let public = self.network.load()?;
        let bridge = Bridge::new(public.clone())?;
        bridge.quay.refresh().await.context(UNREACHABLE)?;
        let history = History::new(bridge.quay.clone(), &public)?;
        Ok((bridge, history))
    }

    pub fn print(&self, text: &str, value: &impl Serialize) {
        if self.json { self.print_json(value) } else { println!("{text}") }
    }

    /// Prints `value` if the user asked for JSON.
    pub fn print_json(&self, value: &impl Serialize) {
        if self.json {
            println!("{}", json(value));
        }
    }
}

#[derive(Debug, clap::Args)]
pub(super) struct Place {
    /// The account's database. By default it is beside the wallet's file, and named for the account.
    #[arg(long, value_name = "FILE", env = "FERRY_DATABASE")]
    database: Option<PathBuf>,
    /// About how many changes a feed that is behind holds in memory. The rest wait in a temporary file.
    #[arg(long, value_name = "COUNT", default_value_t = CHANGES_AT_ONCE)]
    changes_at_once: usize,
    /// Take a payment that no indexer proves, with `proven: false`. Give this only if every indexer
    /// is yours, and all have lost the proof.
    // The feed then outlasts the loss of every proof. It is off because a lying indexer could then
    // withhold a proof and hide the payment. See `journal/payment-counts.md`.
    #[arg(long)]
    trust_indexers: bool,
}

impl Place {
    /// Opens the account, and connects to Quay.
    pub async fn open(
        &self,
        context: &Context,
        public: Public,
        id: AccountId,
    ) -> anyhow::Result<Account> {
        let (account, _) = self.open_offline(context, public, id).await?;
        account.bridge.quay.refresh().await.context(UNREACHABLE)?;
        account.check_rules().await.map(|()| account)
    }

    /// Opens the account, and says where its database is. The name leaves out the wallet's, so that a
    /// rotated key finds the same one, and the network's, so that a refounded bridge is refused and
    /// doesn't quietly start with no references.
    pub async fn open_offline(
        &self,
        context: &Context,
        public: Public,
        id: AccountId,
    ) -> anyhow::Result<(Account, PathBuf)> {
        let address = public.network.address_of(id).to_string();
        let name = format!("{address:.20}.sqlite");
        let wallet = context.wallet.canonicalize().unwrap_or(context.wallet.clone());
        let file = self.database.clone().unwrap_or(wallet.with_file_name(name));
        let account =
            Account::open(public, id, &file, (self.changes_at_once, self.trust_indexers)).await?;
        context.database.get_or_init(|| account.database.clone());
        Ok((account, file))
    }
}

#[derive(Debug, clap::Args)]
pub(super) struct Paying {
    #[command(flatten)]
    pub place: Place,
    /// Go on although the database lacks payouts from before version 4 of Quay's rules. Quay doesn't
    /// have their keys, so each would be paid again if it were sent.
    #[arg(long)]
    forget_old_keys: bool,
}

impl Paying {
    /// Fails unless this key and this database may pay from the account.
    pub async fn check(&self, account: &Account, keys: &Keys) -> anyhow::Result<Outlook> {
        let Account { bridge, address, database, .. } = account;
        check_unkeyed_payouts(database, &bridge.quay, address.id(), self.forget_old_keys).await?;
        let outlook = Outlook::read(&bridge.quay, address.id()).await?;
        outlook.check_key(keys.account.public_key())?;
        Ok(outlook)
    }
}

pub(super) fn read_json<T: DeserializeOwned>(file: &Path) -> anyhow::Result<T> {
    let read = || anyhow::Ok(serde_json::from_str(&node_runtime::read_text(file)?)?);
    read().with_context(|| format!("can't read {}", file.display()))
}
