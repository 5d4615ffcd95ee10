//! `bump` and `cancel`: the only ways in which a signed payment on Keelchain gets another version.

use anyhow::{Context, bail, ensure};
use bitcoin::{Amount, FeeRate, OutPoint, Transaction, TxOut, Txid};
use quay_state::keys;
use serde_json::json;
use tx_graph::Draft;

use super::{
    Replace, Report, Session, arguments::Target, coins, record::Made, unburied::NODE_BEHIND,
};
use crate::{
    Error, markers,
    paying::{self, Order, Outputs},
    versions::{Depth, Effect, Standing, Versions, payments_of},
};

/// What the next version of a payment is to do.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Aim {
    /// Pay the same amounts.
    Pay,
    /// Pay what is left after the fee.
    PayLess,
    /// Send the coins back to the wallet.
    Cancel,
}

/// Where sending a payment again, as it is, has left it.
pub(super) enum Resent {
    /// This transaction does what is wanted, and is mined or pays the rate.
    Done(Txid),
    /// It needs another version, which must outbid this one if there is one in the mempool.
    Wanting(Option<Txid>),
}

impl Session {
    pub(super) async fn replace(&mut self, aim: Aim, asked: Replace) -> anyhow::Result<Report> {
        let txid = match asked.target {
            Some(Target::Withdrawal(_)) => {
                bail!("a withdrawal's fee on Keelchain is for its operator to raise")
            }
            Some(Target::Payment(txid)) => Some(txid),
            None => None,
        };
        self.adopt_waiting(txid).await?;
        let versions = self.payment_named(txid).await?;
        // A deposit may get ahead of its cancellation, and be advanced.
        let is_cancelled = versions.is_cancelled(self.keys.keychain())
            && !matches!(self.advanced(&versions).await, Ok(Some(_)));
        let aim = if is_cancelled { Aim::Cancel } else { aim };
        let fee_rate = asked.fee_rate.map(FeeRate::from_sat_per_vb_u32);
        match (self.standing(&versions).await?, aim) {
            (Standing::Undone, _) if self.is_node_behind(&versions).await? => bail!(NODE_BEHIND),
            (Standing::Undone, Aim::Cancel) => return self.forget_undone(&versions).await,
            (Standing::Dropped, Aim::Pay | Aim::PayLess) => {
                self.confirm(&format!("Send {} again.", self.name_of(&versions)))?;
            }
            _ => {}
        }
        let txid = match self.resend(&versions, aim, fee_rate).await? {
            Resent::Done(txid) => txid,
            Resent::Wanting(rival) => {
                let draft = self.next_version(&versions, aim, fee_rate, rival).await?;
                if asked.psbt {
                    self.memory().exported.push(draft.txid());
                    self.save()?;
                    return Ok(self.export(&draft));
                }
                self.send_version(&versions, draft).await?
            }
        };
        let blocks = self.bridge.settings().params.burial_blocks;
        if paying::is_stuck(&self.bridge.keelchain, txid).await.is_ok_and(|is_stuck| is_stuck) {
            eprintln!("Its fee is still under the going rate; --fee-rate names a higher one.");
        }
        let standing = self.standing(&versions).await;
        let text = match aim {
            Aim::Cancel
                if let Ok(Standing::Spent { txid: by, effect: Effect::Pays, .. }) = standing =>
            {
                format!(
                    "{txid} cancels this try, but {by} has made the payment, so don't pay anew."
                )
            }
            Aim::Cancel => format!(
                "{txid} cancels it. It can still be mined until that is {blocks} blocks deep, which \
                 `ferry wallet status` will say."
            ),
            _ => format!("Keelchain has the payment as {txid}."),
        };
        Ok(Report { text, json: json!({ "txid": txid, "payment": versions.id() }) })
    }

    /// Sends a dropped payment as it was signed, if that serves `aim`.
    pub(super) async fn resend(
        &self,
        versions: &Versions,
        aim: Aim,
        fee_rate: Option<FeeRate>,
    ) -> anyhow::Result<Resent> {
        let (keelchain, wants_paid) = (&self.bridge.keelchain, aim != Aim::Cancel);
        if wants_paid {
            self.check_id_is_unused(versions).await?;
        }
        let mut standing = self.standing(versions).await?;
        if standing == Standing::Dropped {
            let version = self.advanced(versions).await?.unwrap_or(versions.last());
            if versions.pays(version, self.keys.keychain()) == wants_paid {
                match keelchain.send(version).await {
                    Err(refusal @ keel_client::Error::Refused(..)) => eprintln!("{refusal}"),
                    sent => _ = sent?,
                }
                standing = self.standing(versions).await?;
            }
        }
        let (txid, effect, depth) = match standing {
            Standing::Dropped => return Ok(Resent::Wanting(None)),
            Standing::Undone => bail!("Keelchain lacks its coins; see `ferry wallet status`"),
            Standing::Spent { txid, effect, depth } => (txid, effect, depth),
        };
        let wanted = if wants_paid { Effect::Pays } else { Effect::Cancels };
        match (effect, depth) {
            (_, Depth::Mined | Depth::Buried) if effect == wanted => Ok(Resent::Done(txid)),
            (_, Depth::Waiting) if effect == wanted => {
                let rate = paying::rate_or_going(keelchain, fee_rate).await?;
                let is_under = paying::is_under(keelchain, txid, rate).await?;
                Ok(if is_under { Resent::Wanting(Some(txid)) } else { Resent::Done(txid) })
            }
            (Effect::Displaces, _) if !wants_paid => bail!(
                "nothing was cancelled: {txid} is another payment, and has taken its coins; see `ferry wallet status`"
            ),
            (_, Depth::Waiting) => Ok(Resent::Wanting(Some(txid))),
            (Effect::Pays, _) => bail!("it is too late: the payment is mined, as {txid}"),
            _ => bail!("{txid} is mined, and spends the same coins"),
        }
    }

    /// Fails if the payment has a marker, and another copy of the wallet has used that marker's id
    /// in a transaction that the payment could be mined beside.
    async fn check_id_is_unused(&self, versions: &Versions) -> anyhow::Result<()> {
        if let Some(marker) = versions.marker()
            && let Some(found) =
                markers::find(&self.bridge.keelchain, self.keys.keychain(), marker).await?
            && !versions.conflicts_with(&found.transaction)
        {
            let (txid, id) = (found.transaction.compute_txid(), versions.id());
            bail!("nothing was sent: {txid} has used its --id. Run `ferry wallet cancel {id}`");
        }
        Ok(())
    }

    /// A version that conflicts with all the others, has a txid of its own, and outbids `rival`.
    pub(super) async fn next_version(
        &self,
        versions: &Versions,
        aim: Aim,
        fee_rate: Option<FeeRate>,
        rival: Option<Txid>,
    ) -> anyhow::Result<Draft> {
        self.check_not_advanced(versions).await?;
        let (keelchain, own) = (&self.bridge.keelchain, self.keys.keychain());
        let (payments, required) =
            (versions.payments(own), versions.funding(keelchain, own).await?);
        ensure!(!required.is_empty(), "a reorg has undone its coins; see `ferry wallet status`");
        let marker = versions.marker().filter(|_| aim != Aim::Cancel).cloned();
        ensure!(
            marker.is_none() || !versions.lacks_a_coin(keelchain).await?,
            "a reorg has undone some of its coins, and without those its --id could be paid twice. Run \
             this again once they are back, or `ferry wallet cancel` it"
        );
        let has_change = versions.last().output.len() > 1 + marker.iter().len();
        let holdings = self.holdings().await?;
        let change = versions.change(own).unwrap_or_else(|| self.next_change(&holdings));
        let outputs = match (aim, &payments[..]) {
            (Aim::Cancel, _) => Outputs::Rest(own.output(change).script_pubkey()),
            (Aim::PayLess, [only]) if !has_change => Outputs::Rest(&only.script_pubkey),
            (Aim::Pay | Aim::PayLess, _) => Outputs::Exactly(&payments),
        };
        let order = Order {
            required,
            spare: holdings.free,
            outputs,
            change,
            marker,
            fee_rate: paying::rate_or_going(keelchain, fee_rate).await?,
            earlier: versions
                .txids()
                .chain(self.memories().flat_map(|it| it.buried.clone()))
                .collect(),
        };
        let rival = match rival {
            Some(txid) => {
                let found = keelchain.transaction(txid).await?.ok_or(Error::ChainChanging)?;
                ensure!(
                    versions.conflicts_with(&found.transaction),
                    "another copy of the wallet has paid its --id from other coins, so name {txid}"
                );
                keelchain.mempool_entry(txid).await?
            }
            None => None,
        };
        let draft = match order.outbidding(&self.keys, rival) {
            Err(Error::TooFewCoins { .. }) if !has_change => bail!(
                "the wallet has no other coin for a higher fee; `ferry wallet bump --from-amount` \
                 takes it out of the amount"
            ),
            draft => draft?,
        };
        if aim == Aim::PayLess && self.is_deposit(versions).await? {
            self.check_deposit(draft.unsigned().output[0].value)?;
        }
        Ok(draft)
    }

    /// Asks, signs, saves and sends a [`Session::next_version`].
    pub(super) async fn send_version(
        &mut self,
        versions: &Versions,
        draft: Draft,
    ) -> anyhow::Result<Txid> {
        self.keys.keypair()?;
        self.confirm(&self.describe_version(versions, draft.unsigned(), draft.fee()))?;
        let spent = draft.prevouts();
        let version = self.keys.sign(draft)?;
        self.note_signed(&version, spent);
        self.add_version(versions, version).await
    }

    pub(super) fn describe_version(
        &self,
        versions: &Versions,
        new: &Transaction,
        fee: Amount,
    ) -> String {
        let (name, own, fee) = (self.name_of(versions), self.keys.keychain(), coins(fee));
        match versions.pays(new, own) {
            true => format!(
                "Replace {name}, by a payment of {}, for a fee of {fee}.",
                self.describe(&payments_of(new, own))
            ),
            false => {
                format!("Cancel {name}, by sending its coins to this wallet, for a fee of {fee}.")
            }
        }
    }

    /// Saves a version with the others, and only then sends it.
    pub(super) async fn add_version(
        &mut self,
        versions: &Versions,
        version: Transaction,
    ) -> anyhow::Result<Txid> {
        let memory = self.memory();
        let unreported = memory.unreported.iter_mut().filter_map(|it| match &mut it.made {
            Some(Made::OnKeelchain(versions)) => Some(versions),
            _ => None,
        });
        for saved in unreported.chain(&mut memory.unburied).filter(|it| *it == versions) {
            saved.push(version.clone());
        }
        memory.exported.retain(|it| *it != version.compute_txid());
        self.save()?;
        let sent = self.bridge.keelchain.send(&version).await;
        sent.context("Keelchain doesn't take it now; run the same command again")
    }

    /// Nothing can conflict with a payment that has no coins, so the user must take the risk.
    async fn forget_undone(&mut self, versions: &Versions) -> anyhow::Result<Report> {
        self.check_not_advanced(versions).await?;
        let is_parent = |it: &&Versions| versions.coins().any(|coin| it.get(coin.txid).is_some());
        if let Some(parent) = self.open_payments().map(|it| it.0).find(is_parent) {
            bail!("it spends the change of {}, and ends with that; see `status`", parent.id());
        }
        self.confirm(&format!(
            "Forget {}. A reorg has undone its coins, so nothing can cancel it: if their payer's \
             transaction is mined again, it can be too, beside any payment that you make instead.",
            self.name_of(versions)
        ))?;
        let text = "It is forgotten, and not cancelled. It can be mined if its coins return.";
        self.memory().named.note_failure(versions.id(), text);
        let memory = self.memory();
        memory.unburied.retain(|it| it != versions);
        memory
            .unreported
            .retain(|it| !matches!(&it.made, Some(Made::OnKeelchain(it)) if it == versions));
        self.save()?;
        Ok(Report { text: text.into(), json: json!({ "txid": null, "payment": versions.id() }) })
    }

    async fn is_deposit(&self, versions: &Versions) -> Result<bool, Error> {
        let (addresses, paid) = (self.addresses().await?, versions.payments(self.keys.keychain()));
        let is_own = |it: &TxOut| addresses.iter().any(|own| own.script == it.script_pubkey);
        Ok(paid.iter().any(is_own))
    }

    /// The version of a deposit that a lender has paid for. A reorg can undo it after that. It
    /// counts no longer if it still lacks a coin when it would have timed out.
    pub(super) async fn advanced<'a>(
        &self,
        versions: &'a Versions,
    ) -> anyhow::Result<Option<&'a Transaction>> {
        if !self.is_deposit(versions).await? {
            return Ok(None);
        }
        let (quay, unknown) = (&self.bridge.quay, "only Quay knows if a lender has paid for it");
        quay.refresh_if_up().await.context(unknown)?;
        for (txid, version) in versions.txids().filter_map(|it| Some((it, versions.get(it)?))) {
            for vout in 0..version.output.len() as u32 {
                let row = quay.read(&keys::deposits(&OutPoint::new(txid, vout))).await;
                if let Some(advance) = row.context(unknown)?.value.and_then(|it| it.advance) {
                    // The wallet's other coins don't wait for good for one that is gone.
                    let keelchain = &self.bridge.keelchain;
                    let blocks = u32::from(self.bridge.settings().params.refund_blocks);
                    let is_void = keelchain.tip().await?.height > advance.at.0 + blocks
                        && versions.lacks_a_coin(keelchain).await?;
                    return Ok((!is_void).then_some(version));
                }
            }
        }
        Ok(None)
    }

    /// Another version would be another deposit: its mint would pay the user twice, and the lender never.
    pub(super) async fn check_not_advanced(&self, versions: &Versions) -> anyhow::Result<()> {
        let Some(version) = self.advanced(versions).await? else { return Ok(()) };
        bail!(
            "a lender has paid you for {}, and only that very transaction repays it, so it is neither \
             replaced nor cancelled",
            version.compute_txid()
        )
    }
}
