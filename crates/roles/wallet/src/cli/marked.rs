//! What Keelchain shows of the `--id` of a `pay` or a `deposit`.
//!
//! The payment carries the id's [marker](crate::markers), so it is made once whatever the wallet's file
//! remembers.

use anyhow::{Context, bail, ensure};
use bitcoin::{Amount, ScriptBuf, Transaction, TxOut};
use keel_client::Located;

use super::{
    Session, Size,
    payments::now_ms,
    record::{Made, Payment, Record},
};
use crate::{markers, versions::Versions};

impl Session {
    pub(super) fn marker(&self) -> Option<TxOut> {
        self.key.map(|key| markers::of(&self.keys, key))
    }

    /// The transaction that has paid this command's `--id`, or cancelled it.
    pub(super) async fn found_under_id(&self) -> anyhow::Result<Option<Located>> {
        let Some(marker) = self.marker() else { return Ok(None) };
        let found = markers::find(&self.bridge.keelchain, &self.keys.script(), &marker).await;
        found.context("can't check that --id's payment")
    }

    /// Whether a transaction with a marker sends all else back to the wallet.
    pub(super) fn is_cancellation(&self, marked: &Transaction) -> bool {
        matches!(&marked.output[..], [rest, _] if rest.script_pubkey == self.keys.script())
    }

    /// As [`Session::size_to_finish`], once a payment that only Keelchain knows under the `--id` has
    /// become this command's interrupted one. It fails unless that pays `size` to one of `payees`.
    pub(super) async fn size_under_id(
        &mut self,
        size: Size,
        payees: &[ScriptBuf],
        payment: impl Fn(Amount) -> Payment,
    ) -> anyhow::Result<Size> {
        let (unfinished, asked) = (self.size_to_finish(size, &payment), self.asked);
        let Some(Located { transaction, confirmations, .. }) = self.found_under_id().await? else {
            return Ok(unfinished);
        };
        let txid = transaction.compute_txid();
        let is_known = |it: &Record| {
            it.asked.id == asked.id
                && matches!(&it.made, Some(Made::OnKeelchain(it)) if it.get(txid).is_some())
        };
        if self.unreported().iter().any(is_known) {
            return Ok(unfinished);
        }
        let is_asked = |it: &&TxOut| {
            payees.contains(&it.script_pubkey) && [Size::All, Size::Coins(it.value)].contains(&size)
        };
        let Some(amount) = transaction.output.first().filter(is_asked).map(|it| it.value) else {
            let blocks = self.bridge.settings().params.burial_blocks;
            ensure!(
                self.is_cancellation(&transaction),
                "nothing was sent: that --id belongs to another payment, {}",
                self.name_of(&Versions::new(transaction))
            );
            ensure!(
                confirmations >= u32::from(blocks),
                "nothing was sent: {txid} cancels that --id's payment, which can still be mined until \
                 that is {blocks} blocks deep"
            );
            bail!(
                "nothing was sent: {txid} has that --id closed unpaid. To pay anew, use another --id"
            )
        };
        let height = self.bridge.keelchain.tip().await?.height;
        let memory = self.memory();
        for record in Vec::from_iter(memory.unreported.extract_if(.., |it| it.asked.id == asked.id))
        {
            self.keep_until_buried(record);
        }
        let memory = self.memory();
        let rivals = memory.unburied.extract_if(.., |it| {
            it.conflicts_with(&transaction) && it.marker() == markers::carried_by(&transaction)
        });
        let known = rivals.filter(|it| it.get(txid).is_some()).last();
        let versions = known.unwrap_or_else(|| Versions::new(transaction));
        memory.raise_floor(versions.id(), height);
        let made = Made::OnKeelchain(versions);
        memory.unreported.push(Record::new(payment(amount), Some(made), now_ms(), asked));
        self.save()?;
        Ok(Size::Coins(amount))
    }

    /// Fails if another copy of the wallet has used this payment's `--id`, from other coins.
    pub(super) async fn check_id_is_unused(&self, versions: &Versions) -> anyhow::Result<()> {
        if let Some(marker) = versions.marker()
            && let Some(found) =
                markers::find(&self.bridge.keelchain, &self.keys.script(), marker).await?
            && !versions.conflicts_with(&found.transaction)
        {
            let (txid, id) = (found.transaction.compute_txid(), versions.id());
            bail!("nothing was sent: {txid} has used its --id. Run `ferry wallet cancel {id}`");
        }
        Ok(())
    }
}
