//! `descriptors`, `broadcast` and `--psbt`: working with a wallet that isn't this one.

use anyhow::{Context, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::{Address, Transaction, TxOut};
use keel_client::Spender;
use serde_json::json;
use tx_graph::Draft;

use super::{Report, Session, coins, on_keelchain::IS_RESERVED};
use crate::{
    Signed, descriptor, paying,
    versions::{Versions, coins_of, payments_of},
};

impl Session {
    pub(super) async fn descriptors(&mut self) -> anyhow::Result<Report> {
        self.check_signer_refunds()?;
        let (roster_announcements, posted) = self.roster_announcements().await;
        posted?;
        let watch = |script: &_| Address::from_script(script, keel_client::NETWORK);
        let addresses = roster_announcements.keys().flat_map(|script| watch(script.as_script()));
        let deposits = Vec::from_iter(addresses.map(|it| descriptor::watching(&it)));
        let own = self.keys.descriptor.to_string();
        let change = self.keys.change_descriptor.as_ref().map(ToString::to_string);
        let second = change
            .as_ref()
            .map_or_else(String::new, |change| format!("\n\nTheir change:\n  {change}"));
        Ok(Report {
            text: format!(
                "Keelchain coins:\n  {own}{second}\n\nDeposits, only to watch. `ferry wallet deposit` shows \
                 the address to pay:\n  {}",
                deposits.join("\n  ")
            ),
            json: json!({ "keelchain": own, "change": change, "deposits": deposits }),
        })
    }

    pub(super) fn export(&self, draft: &Draft) -> Report {
        eprintln!("Have this PSBT signed, and give the result to `ferry wallet broadcast`.");
        let text = BASE64_STANDARD.encode(self.keys.keychain().psbt(draft).serialize());
        Report { json: json!({ "psbt": text, "txid": draft.txid(), "fee": draft.fee() }), text }
    }

    pub(super) async fn broadcast(&mut self, given: &str) -> anyhow::Result<Report> {
        let file = node_runtime::typed_path(given);
        let bytes = if file.is_file() { std::fs::read(file)? } else { given.into() };
        let Signed { transaction, spent, fee } = Signed::in_psbt(&bytes)?;
        if self.pass_trial(&transaction, &spent)? {
            let text = "The signer can refund your deposits. Nothing was sent.".into();
            return Ok(Report { text, json: json!({ "signs_refunds": true }) });
        }
        let txid = transaction.compute_txid();
        let is_exported = self.memory().exported.contains(&txid);
        let rival = self.open_payments().map(|it| it.0).find(|it| it.conflicts_with(&transaction));
        match rival.cloned().filter(|_| is_exported) {
            Some(versions) => {
                let own = self.keys.keychain();
                let is_wanted = !(versions.is_cancelled(own) && versions.pays(&transaction, own));
                ensure!(is_wanted, "nothing was sent: that payment has been cancelled since");
                self.check_not_advanced(&versions).await?;
                self.confirm(&self.describe_version(&versions, &transaction, fee))?;
                self.note_signed(&transaction, spent);
                self.add_version(&versions, transaction).await?;
            }
            None => self.broadcast_new(Signed { transaction, spent, fee }).await?,
        }
        Ok(Report {
            text: format!("Sent {txid}, which waits for a block."),
            json: json!({ "txid": txid }),
        })
    }

    async fn broadcast_new(&mut self, signed: Signed) -> anyhow::Result<()> {
        let (Signed { transaction, spent, fee }, own) = (signed, self.keys.keychain());
        // A Refund spends no coin of the wallet's own, and may be meant to replace another.
        let is_payment = spent.iter().any(|it| own.has(&it.script_pubkey));
        if is_payment {
            self.check_unspent(&transaction).await?;
            let payees = payments_of(&transaction, own).into_iter().map(|it| it.script_pubkey);
            self.check_settled(&Vec::from_iter(payees)).await?;
            let reserved = self.reserved_coins();
            ensure!(!coins_of(&transaction).any(|it| reserved.contains(&it)), IS_RESERVED);
        }
        let outputs = self.describe(&transaction.output);
        self.confirm(&format!("Pay {outputs}, with a fee of {}.", coins(fee)))?;
        if is_payment {
            self.raise_floors(&[transaction.compute_txid()]).await?;
            self.note_signed(&transaction, spent);
            self.memory().unburied.push(Versions::new(transaction.clone()));
            self.save()?;
        }
        let sent = self.bridge.keelchain.send(&transaction).await;
        sent.map(drop).context("it may have been sent; see `ferry wallet status`")
    }

    /// Two PSBTs that were exported before either was sent spend the same coins. The second would
    /// replace the first or, if equal, be the same transaction.
    async fn check_unspent(&self, payment: &Transaction) -> anyhow::Result<()> {
        let coins = Vec::from_iter(coins_of(payment));
        let spenders = paying::spenders(&self.bridge.keelchain, &coins).await?;
        let Some(Spender { txid, .. }) = spenders.into_iter().flatten().next() else {
            return Ok(());
        };
        let how = match txid == payment.compute_txid() {
            true => "is this very transaction, and was sent before",
            false => "spends the same coins",
        };
        bail!("no new payment was made: {txid} {how}; to make another, export a new PSBT")
    }

    pub(super) fn describe(&self, outputs: &[TxOut]) -> String {
        let describe = |TxOut { value, script_pubkey }: &TxOut| {
            let payee = match Address::from_script(script_pubkey, keel_client::NETWORK) {
                _ if self.keys.keychain().has(script_pubkey) => "this wallet".into(),
                Ok(address) => address.to_string(),
                Err(_) => script_pubkey.to_string(),
            };
            format!("{} to {payee}", coins(*value))
        };
        Vec::from_iter(outputs.iter().map(describe)).join(", and ")
    }
}
