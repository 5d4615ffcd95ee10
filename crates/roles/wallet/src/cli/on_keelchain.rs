//! `pay`, and getting any payment on Keelchain into a block, once, whatever the mempool does with it.

use anyhow::{Context, anyhow, bail};
use bitcoin::{OutPoint, Script, Transaction, TxOut, Txid};
use keel_client::{Located, Refusal};
use serde_json::json;
use tx_graph::Draft;

use super::{Payee, Report, Session, Size, coins};
use super::{
    payments::now_ms,
    record::{Made, Payment, Record},
};
use crate::Error;
use crate::paying::{self, Raise};

const MAY_BE_SENT: &str = "it may have been sent; run the same command again";
const IS_RESERVED: &str = "nothing was sent, and an unfinished equal payment keeps its own coins; \
                           to finish that one, run its command again";

impl Session {
    pub(super) async fn pay(&mut self, payee: Payee, as_psbt: bool) -> anyhow::Result<Report> {
        let (size, to) = payee.resolve()?;
        let to = to.context("name the address to pay, after the amount")?;
        let script = to.script_pubkey();
        let payment = |amount| Payment::OnKeelchain { script: script.clone(), amount };
        let size = if as_psbt { size } else { self.size_to_finish(size, payment) };
        let (output, draft) = self.draft(size, &script).await?;
        if as_psbt {
            return Ok(self.export(&draft?));
        }
        let amount = output.value;
        let txid = match self.resume(payment(amount))? {
            Some(Made::OnKeelchain(mut versions)) => self.send_again(&mut versions).await?,
            _ => {
                self.check_none_dropped(None).await?;
                let signed = draft?.sign(self.keys.keypair()?)?;
                let fee = coins(signed.fee());
                self.confirm(&format!("Pay {} to {to}, for a fee of {fee}.", coins(amount)))?;
                self.send_first(signed).await?.1
            }
        };
        Ok(Report {
            text: format!("Paid {} to {to} in {txid}, which waits for a block.", coins(amount)),
            json: json!({ "txid": txid, "to": to, "amount": amount }),
        })
    }

    /// The output that pays `to`, and the unsigned payment. The payment's error is returned
    /// separately, since the coins may be missing only because an earlier run has made this
    /// payment.
    ///
    /// It spends no coin of an unfinished equal payment. Only one of the two could be mined, and
    /// each command would take that one for its own.
    pub(super) async fn draft(
        &self,
        size: Size,
        to: &Script,
    ) -> Result<(TxOut, anyhow::Result<Draft>), Error> {
        let (keelchain, keys) = (&self.bridge.keelchain, &self.keys);
        // Asked first, or a block could confirm that coin after another had been chosen.
        let excludable =
            paying::check_excludable(keelchain, &self.given_up_like(&TxOut::NULL), to).await;
        let (output, draft) = match size {
            Size::Coins(value) => {
                let output = TxOut { value, script_pubkey: to.into() };
                let reserved = self.coins_reserved_for(&output);
                let (outputs, given_up) = (vec![output.clone()], self.given_up_like(&output));
                (output, paying::draft(keelchain, keys, outputs, &reserved, &given_up).await)
            }
            Size::All => {
                let given_up = self.given_up_like(&TxOut::NULL);
                let draft = paying::draft_of_all(keelchain, keys, to, &given_up).await?;
                (draft.unsigned().output[0].clone(), Ok(draft))
            }
        };
        let draft = excludable.and(draft);
        let reserved = self.coins_reserved_for(&output);
        let takes_reserved = |draft: &Draft| {
            draft.unsigned().input.iter().any(|input| reserved.contains(&input.previous_output))
        };
        let draft = match draft {
            Ok(draft) if takes_reserved(&draft) => Err(anyhow!(IS_RESERVED)),
            Err(error) if !reserved.is_empty() => Err(error).context(IS_RESERVED),
            draft => draft.map_err(Into::into),
        };
        Ok((output, draft))
    }

    /// The coins of the payments of `output` that a command can still finish.
    fn coins_reserved_for(&self, output: &TxOut) -> Vec<OutPoint> {
        let open = self.unreported().iter().filter(|it| !it.is_given_up);
        let signed = open.filter_map(|it| match &it.made {
            Some(Made::OnKeelchain(versions)) => versions.first(),
            _ => None,
        });
        let equal = signed.filter(|it| it.output.first() == Some(output));
        equal.flat_map(|it| &it.input).map(|input| input.previous_output).collect()
    }

    /// Saves a signed payment, and sends it. Returns its list of RBF versions, which has only this
    /// one, and its txid.
    pub(super) async fn send_first(
        &mut self,
        signed: Draft,
    ) -> anyhow::Result<(Vec<Transaction>, Txid)> {
        let versions = vec![signed.finish()?];
        self.check_no_rival(&versions[0])?;
        self.began_ms = Some(now_ms());
        self.note(&versions)?;
        // A refusal proves nothing: the node has the signed transaction, and can still pass it on.
        let txid = self.bridge.keelchain.send(&versions[0]).await.context(MAY_BE_SENT)?;
        Ok((versions, txid))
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
        let burial_blocks = u32::from(self.bridge.settings().params.burial_blocks);
        let mut held = None;
        for spender in spenders {
            let found = keelchain.transaction(spender.txid).await?;
            let pays = |it: &Located| it.transaction.output.first() == versions[0].output.first();
            let is_own = versions.iter().any(|it| it.compute_txid() == spender.txid)
                || found.as_ref().is_some_and(pays);
            match (is_own, spender.block) {
                (true, Some(_)) => return Ok(spender.txid),
                (true, None) => held = Some(spender.txid),
                (false, _) if found.is_some_and(|it| it.confirmations >= burial_blocks) => {
                    self.take_record();
                    self.save()?;
                    bail!("nothing was paid: {} has spent the same coins", spender.txid)
                }
                // Until then a reorg could mine this payment in its place.
                (false, _) => bail!(
                    "{} spends the same coins; run this again once that is {burial_blocks} deep",
                    spender.txid
                ),
            }
        }
        let mut sent = self.send_raised(versions, Raise::IfBehind).await?;
        if sent.is_err() && held.is_none() {
            // A reorg may have barred that txid for good.
            sent = self.send_raised(versions, Raise::Anyway).await?;
        }
        sent.or_else(|refusal| held.ok_or(refusal))
            .context("Keelchain doesn't take the payment now; run the same command again")
    }

    /// Sends the newest version, after adding a dearer one if `raise` calls for it. The inner error
    /// is Keelchain's refusal.
    async fn send_raised(
        &mut self,
        versions: &mut Vec<Transaction>,
        raise: Raise,
    ) -> anyhow::Result<Result<Txid, keel_client::Error>> {
        let keelchain = self.bridge.keelchain.clone();
        let last = versions.last().context("a payment has a version")?;
        if let Some(dearer) = paying::dearer(&keelchain, &self.keys, last, raise).await? {
            versions.push(dearer);
            self.note(versions)?;
        }
        let last = versions.last().context("a payment has a version")?;
        match keelchain.send(last).await {
            Ok(_) | Err(keel_client::Error::Refused(Refusal::AlreadyMined, _)) => {
                Ok(Ok(last.compute_txid()))
            }
            Err(refusal @ keel_client::Error::Refused(..)) => Ok(Err(refusal)),
            Err(error) => Err(error).context(MAY_BE_SENT),
        }
    }

    /// Saves the payment's RBF versions in the wallet file. Do this before sending any of them.
    fn note(&mut self, versions: &[Transaction]) -> anyhow::Result<()> {
        let (payment, began_ms) = self.payment.clone().zip(self.began_ms).context("it is begun")?;
        let made = Some(Made::OnKeelchain(versions.to_vec()));
        self.memory().unreported.retain(|it| it.began_ms != began_ms);
        let record = Record::new(payment, made, began_ms, self.asked);
        self.memory().unreported.push(record);
        self.save()
    }
}
