//! Getting a deposit's payment into a block, once, whatever the mempool does with it.

use anyhow::{Context, bail};
use bitcoin::{Transaction, TxOut, Txid};
use keel_client::Refusal;

use super::Session;
use super::payments::{Made, Payment, Record, now_ms};
use crate::paying;

const MAY_BE_SENT: &str = "it may have been sent; run the same command again";

impl Session {
    /// Pays `output` from the wallet's Keelchain coins, unless an earlier run did. Returns each
    /// version of the payment, and the one that Keelchain has.
    pub(super) async fn pay_on_keelchain(
        &mut self,
        output: TxOut,
    ) -> anyhow::Result<(Vec<Transaction>, Txid)> {
        if let Some(Made::OnKeelchain(mut versions)) =
            self.resume(Payment::Deposit { amount: output.value })?
        {
            let txid = self.send_again(&mut versions).await?;
            return Ok((versions, txid));
        }
        let versions =
            vec![paying::payment(&self.bridge.keelchain, &self.keys, vec![output]).await?];
        self.began_ms = Some(now_ms());
        self.note(&versions)?;
        let sent = self.bridge.keelchain.send(&versions[0]).await;
        if let Err(error @ keel_client::Error::Refused(..)) = sent {
            self.finish()?;
            return Err(error.into());
        }
        Ok((versions, sent.context(MAY_BE_SENT)?))
    }

    /// Sends the payment again, at the going fee rate if that is higher, unless a version is mined.
    /// Returns the version that Keelchain then has.
    pub(super) async fn send_again(
        &mut self,
        versions: &mut Vec<Transaction>,
    ) -> anyhow::Result<Txid> {
        let (keelchain, began_ms) = (self.bridge.keelchain.clone(), self.began_ms);
        // A run in another terminal may have added some.
        let record = self.memory().unreported.iter().find(|it| Some(it.began_ms) == began_ms);
        if let Some(Record { made: Some(Made::OnKeelchain(saved)), .. }) = record {
            versions.clone_from(saved);
        }
        let coins = Vec::from_iter(versions[0].input.iter().map(|input| input.previous_output));
        let spenders = Vec::from_iter(keelchain.spenders(&coins).await?.into_iter().flatten());
        let mut held = None;
        for spender in spenders {
            let pays = |it: keel_client::Located| {
                it.transaction.output.first() == versions[0].output.first()
            };
            let is_own = versions.iter().any(|it| it.compute_txid() == spender.txid)
                || keelchain.transaction(spender.txid).await?.is_some_and(pays);
            match (is_own, spender.block) {
                (true, Some(_)) => return Ok(spender.txid),
                (true, None) => held = Some(spender.txid),
                (false, Some(_)) => {
                    self.finish()?;
                    bail!("nothing was deposited: {} has spent the same coins", spender.txid)
                }
                (false, None) => {
                    bail!("{} spends the same coins; run this again after a block", spender.txid)
                }
            }
        }
        let last = versions.last().context("a payment has a version")?;
        if let Some(dearer) = paying::dearer(&keelchain, &self.keys, last).await? {
            versions.push(dearer);
            self.note(versions)?;
        }
        let last = versions.last().context("a payment has a version")?;
        match keelchain.send(last).await {
            Ok(_) | Err(keel_client::Error::Refused(Refusal::AlreadyMined, _)) => {
                Ok(last.compute_txid())
            }
            Err(error @ keel_client::Error::Refused(..)) => held
                .ok_or(error)
                .context("Keelchain doesn't take the deposit now; run the same command again"),
            Err(error) => Err(error).context(MAY_BE_SENT),
        }
    }

    /// Saves the versions, which must come before any is sent.
    fn note(&mut self, versions: &[Transaction]) -> anyhow::Result<()> {
        let (payment, began_ms) = self.payment.clone().zip(self.began_ms).context("it is begun")?;
        let made = Some(Made::OnKeelchain(versions.to_vec()));
        self.memory().unreported.retain(|it| it.began_ms != began_ms);
        self.memory().unreported.push(Record { payment, made, began_ms });
        self.save()
    }
}
