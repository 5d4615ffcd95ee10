//! `account`: the several accounts of one set of words. Each has a wallet file of its own.

use std::path::{Path, PathBuf};

use anyhow::Context;
use bitcoin::Amount;
use clap::Subcommand;
use serde_json::json;

use super::{Report, Session, WalletFile, coins};
use crate::{Keys, keys::ACCOUNTS_MAX};

/// What can be done with the accounts of a wallet's words.
#[derive(Debug, Subcommand)]
pub enum AccountCommand {
    /// Look on both ledgers for every account of these words, and show those that are in use.
    List,
    /// Write a wallet file for one of them, with the same passphrase. Name that file with --wallet.
    Open {
        /// From 0, which is the account that `new` and `restore` open, to 9.
        #[arg(value_parser = clap::value_parser!(u32).range(..i64::from(ACCOUNTS_MAX)))]
        number: u32,
        /// The new file.
        file: PathBuf,
    },
}

pub(super) fn open(wallet: &Path, number: u32, file: &Path) -> anyhow::Result<Keys> {
    WalletFile::read(wallet)?.create_sibling(wallet, number, &node_runtime::typed_path(file))
}

impl Session {
    /// It looks at every number, since an account that was emptied leaves no trace to mark a gap.
    pub(super) async fn list_accounts(&mut self) -> anyhow::Result<Report> {
        self.connect_promptly().await?;
        let mut lines = Vec::new();
        for number in 0..ACCOUNTS_MAX {
            let Some(keys) = self.keys.sibling(number) else { continue };
            let line = self.account_line(number, &keys).await;
            lines.extend(line.with_context(|| format!("can't look at account {number}"))?);
        }
        let mut report = Report::list("accounts", lines, "");
        report.text +=
            "\n`ferry wallet account open NUMBER FILE` opens one of these, or a new one.";
        Ok(report)
    }

    async fn account_line(&self, number: u32, keys: &Keys) -> anyhow::Result<Option<Report>> {
        let (bridge, id) = (&self.bridge, keys.account.id());
        let addresses = self.addresses_of(keys.terms()).await?;
        let scripts = Vec::from_iter(addresses.into_iter().map(|address| address.script));
        let row = bridge.quay.read(&quay_state::keys::accounts(&id)).await?.value;
        let (confirmed, arriving) = crate::balance(&bridge.keelchain, keys).await?;
        let deposits = bridge.unspent_at(&scripts).await?.len();
        let is_own = id == self.signer.id();
        if !is_own && row.is_none() && confirmed + arriving == Amount::ZERO && deposits == 0 {
            return Ok(None);
        }
        let (account, quay) =
            (bridge.quay.network().address_of(id), row.unwrap_or_default().balance);
        let text = format!(
            "Account {number}{}: {account}\n  {} on Quay, {} on Keelchain, and {deposits} unswept deposits",
            if is_own { " (this file's)" } else { "" },
            coins(quay),
            coins(confirmed + arriving),
        );
        let json = json!({
            "number": number,
            "account": account,
            "quay": quay,
            "keelchain": confirmed,
            "keelchain_arriving": arriving,
            "unswept_deposits": deposits,
        });
        Ok(Some(Report { text, json }))
    }
}
