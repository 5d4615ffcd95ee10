//! Payments on Keelchain whose commands are over, and that a mempool or a reorg can still drop.
//!
//! Each stays in the wallet's file until a spend of its coins is buried. Without that its coins would
//! look free, and the next payment would cancel it or, if equal, be the very same transaction.

use anyhow::{Context, ensure};
use bitcoin::{Amount, Transaction, TxOut, Txid};
use serde_json::json;

use super::{Report, Session, coins};
use crate::paying::{self, Raise};

/// What became of a payment that Keelchain had dropped.
enum Fate {
    /// Keelchain has taken this version.
    SentAgain(Txid),
    /// The user or Keelchain said no, as this explains.
    NotSent(String),
    /// This transaction has spent its coins, and is buried.
    Displaced(Txid),
}

impl Session {
    /// Fails if an earlier payment had been dropped, since a new one may be meant to take its place.
    /// One that is not sent again now never is, for the same reason.
    pub(super) async fn check_none_dropped(&mut self) -> anyhow::Result<()> {
        let mut news = Vec::new();
        for (first, fate) in self.find_dropped().await? {
            if !matches!(fate, Fate::SentAgain(_)) {
                self.forget_unburied(&first)?;
            }
            news.push(self.dropped_line(&first, &fate).text);
        }
        ensure!(
            news.is_empty(),
            "no new payment was made; if you still want one, run the command again. {}",
            news.join(" ")
        );
        Ok(())
    }

    /// Fails if `new` spends a coin of a payment that isn't buried. The mempool may have lacked that
    /// payment just while the coins were chosen.
    pub(super) fn check_no_rival(&mut self, new: &Transaction) -> anyhow::Result<()> {
        let is_spent = |coin| new.input.iter().any(|input| input.previous_output == coin);
        let mut inputs = self.memory().unburied.iter().flatten().flat_map(|it| &it.input);
        ensure!(
            !inputs.any(|input| is_spent(input.previous_output)),
            "nothing was sent, since an earlier payment that is not buried yet spends the same \
             coins; see `ferry wallet status`"
        );
        Ok(())
    }

    /// Offers to send each dropped payment again, and says what came of it.
    pub(super) async fn dropped_lines(&mut self) -> anyhow::Result<Vec<Report>> {
        let mut lines = Vec::new();
        for (first, fate) in self.find_dropped().await? {
            if matches!(fate, Fate::Displaced(_)) {
                self.forget_unburied(&first)?;
            }
            lines.push(self.dropped_line(&first, &fate));
        }
        Ok(lines)
    }

    /// The first version and the fate of each payment that was dropped. It forgets the buried ones.
    async fn find_dropped(&mut self) -> anyhow::Result<Vec<(Transaction, Fate)>> {
        let keelchain = self.bridge.keelchain.clone();
        let burial_blocks = u32::from(self.bridge.settings().params.burial_blocks);
        let mut dropped = Vec::new();
        for versions in self.memory().unburied.clone() {
            let first = versions.first().context("a payment has a version")?.clone();
            let spent = Vec::from_iter(first.input.iter().map(|input| input.previous_output));
            let Some(spender) = keelchain.spenders(&spent).await?.into_iter().flatten().next()
            else {
                dropped.push((first, self.offer_again(versions).await?));
                continue;
            };
            let found = keelchain.transaction(spender.txid).await?;
            match found.filter(|it| it.confirmations >= burial_blocks).map(|it| it.transaction) {
                Some(it) if it.output.first() == first.output.first() => {
                    self.forget_unburied(&first)?
                }
                Some(_) => dropped.push((first, Fate::Displaced(spender.txid))),
                None => {}
            }
        }
        Ok(dropped)
    }

    /// Sends the newest version, or else a dearer one. It asks before each.
    async fn offer_again(&mut self, versions: Vec<Transaction>) -> anyhow::Result<Fate> {
        let keelchain = self.bridge.keelchain.clone();
        let declined = || Ok(Fate::NotSent("you said no".into()));
        let last = versions.last().context("a payment has a version")?;
        let dropped = self.describe_dropped(&versions[0]);
        if !self.agrees(&format!("{dropped} Send it again."))? {
            return declined();
        }
        let refusal = match keelchain.send(last).await {
            Err(refusal @ keel_client::Error::Refused(..)) => refusal,
            sent => return Ok(Fate::SentAgain(sent?)),
        };
        // An outside wallet may hold the key, or have built a payment to several addresses.
        let is_change = |output: &TxOut| output.script_pubkey == self.keys.script();
        let dearer = match self.keys.keypair().is_ok() && last.output[1..].iter().all(is_change) {
            true => paying::dearer(&keelchain, &self.keys, last, Raise::Anyway).await?,
            false => None,
        };
        let Some(dearer) = dearer else { return Ok(Fate::NotSent(refusal.to_string())) };
        let paid = |it: &Transaction| it.output.iter().map(|output| output.value).sum::<Amount>();
        let more = coins(paid(last) - paid(&dearer));
        if !self.agrees(&format!("Keelchain doesn't take it. Add {more} to its fee."))? {
            return declined();
        }
        for saved in self.memory().unburied.iter_mut().filter(|it| **it == versions) {
            saved.push(dearer.clone());
        }
        self.save()?;
        match keelchain.send(&dearer).await {
            Err(refusal @ keel_client::Error::Refused(..)) => {
                Ok(Fate::NotSent(refusal.to_string()))
            }
            sent => Ok(Fate::SentAgain(sent?)),
        }
    }

    fn forget_unburied(&mut self, first: &Transaction) -> anyhow::Result<()> {
        self.memory().unburied.retain(|versions| versions.first() != Some(first));
        self.save()
    }

    fn describe_dropped(&self, first: &Transaction) -> String {
        let (txid, payment) = (first.compute_txid(), self.describe(&first.output[0]));
        format!("Keelchain has dropped {txid}, which paid {payment}.")
    }

    fn dropped_line(&self, first: &Transaction, fate: &Fate) -> Report {
        let (news, sent_again) = match fate {
            Fate::SentAgain(txid) => (format!("It is sent again, as {txid}."), Some(txid)),
            Fate::NotSent(why) => (
                format!(
                    "It is not sent again ({why}), but a node that kept it can mine it until its \
                     coins are spent."
                ),
                None,
            ),
            Fate::Displaced(txid) => {
                (format!("It will never be made: {txid} has spent the same coins."), None)
            }
        };
        Report {
            text: format!("{} {news}", self.describe_dropped(first)),
            json: json!({ "txid": first.compute_txid(), "sent_again": sent_again }),
        }
    }
}
