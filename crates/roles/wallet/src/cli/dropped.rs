//! Payments on Keelchain whose commands are over, and that a mempool or a reorg can still drop.
//!
//! Each stays in the wallet's file until a spend of its coins is buried. Without that its coins would
//! look free, and the next payment would cancel it or, if equal, be the very same transaction.
//!
//! Only `status` sends one again, and it asks first. One that the user declines, or may have made in
//! another way, is given up: the wallet never sends it, and its next payment spends the same coin.

use std::io::{IsTerminal, stdin};

use anyhow::{Context, ensure};
use bitcoin::{Amount, Script, Transaction, TxOut, Txid};
use serde_json::json;

use super::{Report, Session, coins, record::Made, running::Running};
use crate::paying::{self, Raise};

const GIVEN_UP: &str = "it is given up; pay anew only if you haven't made it since";
const NO_TERMINAL: &str = "there is no terminal to ask on; `status --yes` sends it";
const INTERRUPTED: &str = "its command was interrupted; to make it, run that again";

/// Where a payment stands on Keelchain.
enum Standing {
    /// Nothing spends its coins.
    Dropped,
    /// One of its versions is in the mempool, or in a block that isn't buried.
    Held(Txid),
    /// So is this other transaction, which spends its coins.
    Contested(Txid),
    /// A buried transaction has spent its coins, and paid its payees.
    Made(Txid),
    /// A buried transaction has spent its coins, and hasn't.
    Displaced(Transaction),
}

/// What the user is told of a payment that Keelchain had dropped.
enum Fate {
    /// Keelchain has taken this version.
    SentAgain(Txid),
    /// The wallet has not sent it, for this reason.
    NotSent(String),
    /// It was given up, and someone else has sent this version.
    Returned(Txid),
    Contested(Txid),
    Displaced(Transaction),
}

impl Session {
    /// Fails if there is news of an earlier payment, to `payee` or else to anyone, since a new one may
    /// be meant to take its place. For the same reason a dropped one is given up. It sends nothing.
    pub(super) async fn check_none_dropped(
        &mut self,
        payee: Option<&Script>,
    ) -> anyhow::Result<()> {
        let own = self.keys.script();
        let matters = |versions: &Vec<Transaction>| {
            let mut payments = versions.iter().flat_map(|it| payments_of(it, &own));
            payments.any(|it| payee.is_none_or(|payee| *payee == it.script_pubkey))
        };
        for versions in self.interrupted().into_iter().filter(matters) {
            if let Standing::Dropped = self.standing(&versions).await? {
                let fate = Fate::NotSent(INTERRUPTED.into());
                eprintln!("Warning: {}", self.dropped_line(&versions[0], &fate).text);
            }
        }
        let mut found = Vec::new();
        for versions in self.memory().unburied.clone().into_iter().filter(matters) {
            found.push((self.standing(&versions).await?, versions));
        }
        let mut news = Vec::new();
        for (standing, versions) in found {
            if !self.unburied().contains(&versions) {
                continue;
            }
            let first = &versions[0];
            let fate = match standing {
                Standing::Dropped if !self.is_given_up(first) => Some(self.give_up(first)),
                // `status` has yet to show how it ended.
                Standing::Displaced(_) if self.is_given_up(first) => None,
                standing => self.conclude(&versions, standing),
            };
            news.extend(fate.map(|fate| self.dropped_line(first, &fate).text));
        }
        // Once this is saved, no later payment tells of them.
        news.iter().for_each(|line| eprintln!("Warning: {line}"));
        self.save()?;
        ensure!(
            news.is_empty(),
            "no new payment was made; if you still want one, run the command again. {}",
            news.join(" ")
        );
        Ok(())
    }

    /// Fails if `new` spends a coin of a payment that is neither buried nor given up. The mempool may
    /// have lacked that payment just while the coins were chosen.
    pub(super) fn check_no_rival(&self, new: &Transaction) -> anyhow::Result<()> {
        let is_spent = |coin| new.input.iter().any(|input| input.previous_output == coin);
        let wanted = self.unburied().iter().filter(|it| !self.is_given_up(&it[0]));
        ensure!(
            !wanted.flatten().flat_map(|it| &it.input).any(|input| is_spent(input.previous_output)),
            "nothing was sent, since an earlier payment that is not buried yet spends the same \
             coins; see `ferry wallet status`"
        );
        Ok(())
    }

    /// Every version of the payments that were given up. Those most like `output` come first.
    pub(super) fn given_up_like(&self, output: &TxOut) -> Vec<Transaction> {
        let given_up = self.unburied().iter().filter(|it| self.is_given_up(&it[0]));
        let mut versions = Vec::from_iter(given_up.flatten().cloned());
        versions.sort_by_key(|it| {
            let has_payee = it.output.iter().any(|it| it.script_pubkey == output.script_pubkey);
            (!has_payee, !it.output.contains(output))
        });
        versions
    }

    /// Says what came of each dropped payment. It offers to send those that aren't given up.
    pub(super) async fn dropped_lines(&mut self) -> Vec<anyhow::Result<Report>> {
        let mut lines = Vec::new();
        for versions in self.unburied().to_vec() {
            if self.unburied().contains(&versions) {
                lines.extend(self.line_of_reported(versions).await.transpose());
            }
        }
        for versions in self.interrupted() {
            lines.extend(self.line_of_interrupted(&versions).await.transpose());
        }
        lines
    }

    async fn line_of_reported(
        &mut self,
        versions: Vec<Transaction>,
    ) -> anyhow::Result<Option<Report>> {
        let (standing, first) = (self.standing(&versions).await?, versions[0].clone());
        let fate = match (standing, self.is_given_up(&first)) {
            (Standing::Dropped, false) => Some(self.offer_again(versions).await?),
            (Standing::Dropped, true) => Some(Fate::NotSent(GIVEN_UP.into())),
            (Standing::Contested(txid), true) => Some(Fate::Contested(txid)),
            (standing, _) => self.conclude(&versions, standing),
        };
        self.save()?;
        Ok(fate.map(|fate| self.dropped_line(&first, &fate)))
    }

    async fn line_of_interrupted(
        &self,
        versions: &[Transaction],
    ) -> anyhow::Result<Option<Report>> {
        let fate = match self.standing(versions).await? {
            Standing::Dropped => Fate::NotSent(INTERRUPTED.into()),
            Standing::Contested(txid) => Fate::Contested(txid),
            Standing::Displaced(spender) => Fate::Displaced(spender),
            Standing::Held(_) | Standing::Made(_) => return Ok(None),
        };
        Ok(Some(self.dropped_line(&versions[0], &fate)))
    }

    /// The versions of each payment that only its own command, run again, will finish.
    fn interrupted(&self) -> Vec<Vec<Transaction>> {
        let records = self.unreported().iter();
        let left = records.filter(|it| !Running::is_marked(&self.path, it.began_ms));
        Vec::from_iter(left.filter_map(|it| match &it.made {
            Some(Made::OnKeelchain(versions)) => Some(versions.clone()),
            _ => None,
        }))
    }

    async fn standing(&self, versions: &[Transaction]) -> anyhow::Result<Standing> {
        let keelchain = &self.bridge.keelchain;
        let burial_blocks = u32::from(self.bridge.settings().params.burial_blocks);
        let first = versions.first().context("a payment has a version")?;
        let spent = Vec::from_iter(first.input.iter().map(|input| input.previous_output));
        let Some(spender) = keelchain.spenders(&spent).await?.into_iter().flatten().next() else {
            return Ok(Standing::Dropped);
        };
        let (txid, payments) = (spender.txid, payments_of(first, &self.keys.script()));
        let found = keelchain.transaction(txid).await?;
        Ok(match found.filter(|it| it.confirmations >= burial_blocks).map(|it| it.transaction) {
            // An outside wallet that raises a fee may put the outputs in any order.
            Some(it) if payments.iter().all(|paid| it.output.contains(paid)) => {
                Standing::Made(txid)
            }
            Some(it) => Standing::Displaced(it),
            None if is_among(txid, versions) => Standing::Held(txid),
            None => Standing::Contested(txid),
        })
    }

    /// Forgets a payment whose outcome is proven, and takes back one that was given up and has
    /// returned. It gives what the user must be told of that. The caller saves.
    fn conclude(&mut self, versions: &[Transaction], standing: Standing) -> Option<Fate> {
        let (first_txid, was_given_up) =
            (versions[0].compute_txid(), self.is_given_up(&versions[0]));
        let mined = match &standing {
            Standing::Made(txid) => Some(*txid),
            Standing::Displaced(spender) => Some(spender.compute_txid()),
            _ => None,
        };
        if let Some(mined) = mined {
            let txids = versions.iter().map(Transaction::compute_txid);
            self.forget_heirs(txids.filter(|it| *it != mined).collect());
        }
        let fate = match standing {
            Standing::Dropped | Standing::Contested(_) => return None,
            Standing::Held(txid) => was_given_up.then_some(Fate::Returned(txid)),
            Standing::Made(txid) => {
                (was_given_up && is_among(txid, versions)).then_some(Fate::Returned(txid))
            }
            Standing::Displaced(spender) => Some(Fate::Displaced(spender)),
        };
        let memory = self.memory();
        memory.given_up.retain(|it| *it != first_txid);
        memory.unburied.retain(|it| !(mined.is_some() && it == versions));
        fate
    }

    /// Forgets the payments that were given up, and that spend the change of transactions which can
    /// never be mined. No spend of their own coins could ever prove their outcome.
    fn forget_heirs(&mut self, mut unminable: Vec<Txid>) {
        let memory = self.memory();
        while let Some(parent) = unminable.pop() {
            let is_heir = |versions: &mut Vec<Transaction>| {
                memory.given_up.contains(&versions[0].compute_txid())
                    && versions[0].input.iter().any(|it| it.previous_output.txid == parent)
            };
            let heirs = memory.unburied.extract_if(.., is_heir).flatten();
            unminable.extend(heirs.map(|it| it.compute_txid()));
            memory.given_up.retain(|it| !unminable.contains(it));
        }
    }

    /// The caller saves.
    fn give_up(&mut self, first: &Transaction) -> Fate {
        self.memory().given_up.push(first.compute_txid());
        Fate::NotSent(GIVEN_UP.into())
    }

    /// Sends the newest version, or else a dearer one. It asks before each.
    async fn offer_again(&mut self, versions: Vec<Transaction>) -> anyhow::Result<Fate> {
        let keelchain = self.bridge.keelchain.clone();
        let last = versions.last().context("a payment has a version")?;
        let dropped = self.describe_dropped(&versions[0]);
        if self.asks_first && !stdin().is_terminal() {
            return Ok(Fate::NotSent(NO_TERMINAL.into()));
        }
        if !self.agrees(&format!("{dropped} Send it again."))? {
            return Ok(self.give_up(&versions[0]));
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
            return Ok(self.give_up(&versions[0]));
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

    fn describe_dropped(&self, first: &Transaction) -> String {
        let (txid, payments) = (first.compute_txid(), self.describe_payments(first));
        format!("Keelchain has dropped {txid}, which paid {payments}.")
    }

    fn describe_payments(&self, transaction: &Transaction) -> String {
        let payments = payments_of(transaction, &self.keys.script());
        Vec::from_iter(payments.into_iter().map(|it| self.describe(it))).join(", and ")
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
            Fate::Returned(txid) => {
                (format!("Someone has sent it again, as {txid}, so don't pay anew."), Some(txid))
            }
            Fate::Contested(txid) => {
                (format!("{txid} spends the same coins, and is not buried yet."), None)
            }
            Fate::Displaced(spender) => {
                let (txid, payments) = (spender.compute_txid(), self.describe_payments(spender));
                (format!("It will never be made: {txid} has paid {payments} in its place."), None)
            }
        };
        Report {
            text: format!("{} {news}", self.describe_dropped(first)),
            json: json!({ "txid": first.compute_txid(), "sent_again": sent_again }),
        }
    }
}

/// The outputs that aren't change. A payment to the wallet's `own` script has its amount first.
fn payments_of<'a>(transaction: &'a Transaction, own: &Script) -> Vec<&'a TxOut> {
    let outputs = &transaction.output;
    let to_others = Vec::from_iter(outputs.iter().filter(|it| it.script_pubkey != *own));
    if to_others.is_empty() { Vec::from_iter(outputs.first()) } else { to_others }
}

fn is_among(txid: Txid, versions: &[Transaction]) -> bool {
    versions.iter().any(|it| it.compute_txid() == txid)
}
