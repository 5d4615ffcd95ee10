//! `descriptors`, `broadcast` and `--psbt`: working with a wallet that isn't this one.

use std::path::Path;

use anyhow::{Context, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::{Address, Transaction, TxOut};
use keel_client::Spender;
use serde_json::json;
use tx_graph::Draft;

use super::{Report, Session, coins};
use crate::{Signed, descriptor};

impl Session {
    pub(super) async fn descriptors(&mut self) -> anyhow::Result<Report> {
        let (roster_announcements, posted) = self.roster_announcements().await;
        posted?;
        let watch = |script: &_| Address::from_script(script, keel_client::NETWORK);
        let addresses = roster_announcements.keys().flat_map(|script| watch(script.as_script()));
        let deposits = Vec::from_iter(addresses.map(|it| descriptor::watching(&it)));
        let own = self.keys.descriptor.to_string();
        Ok(Report {
            text: format!(
                "Keelchain coins:\n  {own}\n\nDeposits, only to watch. `ferry wallet deposit` shows \
                 the address to pay:\n  {}",
                deposits.join("\n  ")
            ),
            json: json!({ "keelchain": own, "deposits": deposits }),
        })
    }

    pub(super) fn export(&self, draft: &Draft) -> Report {
        eprintln!("Have this PSBT signed, and give the result to `ferry wallet broadcast`.");
        let text = BASE64_STANDARD.encode(self.keys.descriptor.psbt(draft).serialize());
        Report { json: json!({ "psbt": text, "txid": draft.txid(), "fee": draft.fee() }), text }
    }

    pub(super) async fn broadcast(&mut self, given: &str) -> anyhow::Result<Report> {
        let bytes = if Path::new(given).is_file() { std::fs::read(given)? } else { given.into() };
        let Signed { transaction, spent, fee } = Signed::in_psbt(&bytes)?;
        // A Refund spends no coin of the wallet's own, and may be meant to replace another.
        let is_payment = spent.iter().all(|it| it.script_pubkey == self.keys.script());
        if is_payment {
            self.check_none_dropped(None).await?;
            self.check_unspent(&transaction).await?;
        }
        let outputs = Vec::from_iter(transaction.output.iter().map(|it| self.describe(it)));
        let fee = coins(fee);
        self.confirm(&format!("Pay {}, with a fee of {fee}.", outputs.join(", and ")))?;
        let txid = self.bridge.keelchain.send(&transaction).await?;
        if is_payment {
            // It may have been dropped and given up before.
            let memory = self.memory();
            memory.given_up.retain(|it| *it != txid);
            memory.unburied.retain(|it| it[0].compute_txid() != txid);
            memory.unburied.push(vec![transaction]);
            self.save().with_context(|| format!("{txid} was sent"))?;
        }
        Ok(Report {
            text: format!("Sent {txid}, which waits for a block."),
            json: json!({ "txid": txid }),
        })
    }

    /// Two PSBTs that were exported before either was sent spend the same coins. The second would
    /// replace the first or, if equal, be the same transaction.
    async fn check_unspent(&self, payment: &Transaction) -> anyhow::Result<()> {
        let coins = Vec::from_iter(payment.input.iter().map(|input| input.previous_output));
        let spenders = self.bridge.keelchain.spenders(&coins).await?;
        let Some(Spender { txid, .. }) = spenders.into_iter().flatten().next() else {
            return Ok(());
        };
        let how = match txid == payment.compute_txid() {
            true => "is this very transaction, and was sent before",
            false => "spends the same coins",
        };
        bail!("no new payment was made: {txid} {how}; to make another, export a new PSBT")
    }

    pub(super) fn describe(&self, TxOut { value, script_pubkey }: &TxOut) -> String {
        let payee = match Address::from_script(script_pubkey, keel_client::NETWORK) {
            _ if *script_pubkey == self.keys.script() => "this wallet".into(),
            Ok(address) => address.to_string(),
            Err(_) => script_pubkey.to_string(),
        };
        format!("{} to {payee}", coins(*value))
    }
}
