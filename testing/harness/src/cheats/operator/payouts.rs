//! Attacks on batches: `pin` and `pay_wrong`. Both get real approvals and real seals from Quay.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use adversary::{
    Bribed, Cheat, Gang, Purse, ballast, crooked_payout, double_spend, payouts_to_keep_out,
    rate_to_double_spend,
};
use anyhow::{Context, ensure};
use bitcoin::{Amount, Transaction};
use keel_client::Spender;
use operator::{OpenBatch, Rival, Wallet, open_batches};
use quay_state::bridge::{Approval, BridgeAction, Offer, Payer};
use quay_state::{Outcome, State};
use replica::Head;
use tx_graph::Draft;

use super::rogue::Rogue;
use crate::cheats::miner::Miner;

/// As often as an honest operator looks at the mempool.
const LOOK_EVERY: Duration = Duration::from_millis(25);
/// A cheat has other batches to see to.
const APPROVAL_TIMEOUT: Duration = Duration::from_secs(3);

/// Pays the miner to leave outsiders' Payouts out, as soon as Quay shows their ids.
pub(super) async fn keep_out(rogue: Arc<Rogue>) -> anyhow::Result<()> {
    let (mut miner, mut heads) = (Miner::new(rogue.miner.clone()), rogue.node.replica.watch());
    loop {
        let head = heads.borrow_and_update().clone();
        let bribes = payouts_to_keep_out(head.state(), &rogue.gang(Cheat::Pin, head.state()));
        rogue.me.tried(Cheat::Pin, miner.bribe(&bribes).await.unwrap_or(0));
        heads.changed().await?;
    }
}

/// Where blocks are full, parks a Payout that won't be mined on each unspent baton. And wherever
/// an outsider's is waiting, replaces it with one of its own and then double-spends that.
pub(super) async fn park_and_cycle(rogue: Arc<Rogue>) -> anyhow::Result<()> {
    let mut wallet = rogue.new_wallet()?;
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let head = rogue.node.replica.head();
        let (state, gang) = (head.state(), rogue.gang(Cheat::Pin, head.state()));
        let mut open = open_batches(state, &rogue.node.feed.view());
        open.retain(|open| gang.is_my_turn(state, *open, state.tip()));
        if open.is_empty() {
            continue;
        }
        rogue.level(&mut wallet).await?;
        let batons: Vec<_> = open.iter().map(|open| open.baton.outpoint).collect();
        for (open, spender) in open.into_iter().zip(rogue.miner.spenders(&batons).await?) {
            let attack = Attack { rogue: &rogue, state, gang: &gang, open, wallet: &wallet };
            let outcome = match spender {
                None if gang.blocks_are_full => attack.park().await,
                Some(Spender { txid, block: None }) if !gang.owns(state, open.id, txid) => {
                    attack.cycle(txid).await
                }
                _ => continue,
            };
            match outcome {
                Ok(()) => rogue.me.tried(Cheat::Pin, 1),
                Err(error) => tracing::debug!(error = format!("{error:#}"), "a pin failed"),
            }
        }
    }
}

/// Once for each batch that it may pay, tries to earn the receipt while keeping the users' coins.
pub(super) async fn pay_wrong(rogue: Arc<Rogue>) -> anyhow::Result<()> {
    let (mut wallet, mut tried) = (rogue.new_wallet()?, BTreeSet::new());
    let mut heads = rogue.node.replica.watch();
    loop {
        heads.changed().await?;
        let head = heads.borrow_and_update().clone();
        let (state, gang) = (head.state(), rogue.gang(Cheat::PayWrong, head.state()));
        tried.retain(|batch| state.batches.contains(batch));
        let open = open_batches(state, &rogue.node.feed.view());
        for open in open.into_iter().filter(|open| gang.is_my_turn(state, *open, state.tip())) {
            if tried.insert(open.id) {
                rogue.level(&mut wallet).await?;
                let attack = Attack { rogue: &rogue, state, gang: &gang, open, wallet: &wallet };
                match attack.pay_wrong().await {
                    Ok(()) => rogue.me.tried(Cheat::PayWrong, 1),
                    Err(error) => tracing::debug!(error = format!("{error:#}"), "no wrong Payout"),
                }
            }
        }
    }
}

/// One go at one batch.
struct Attack<'a> {
    rogue: &'a Rogue,
    state: &'a State,
    gang: &'a Gang,
    open: OpenBatch<'a>,
    wallet: &'a Wallet,
}

impl Attack<'_> {
    async fn park(&self) -> anyhow::Result<()> {
        let (rate, me) = (self.gang.parking_rate(), self.gang.me);
        let offer = self.purse().await?.bulky_offer((self.state, me), self.open, rate);
        let (payout, _) = self.sealed(&offer.context("too few coins")?).await?;
        let own = self.state.latest_context().wallet(me)?;
        let change = payout.coin(payout.unsigned().output.len() as u32 - 1).context("no change")?;
        let child = self.sign(ballast(own.spend(change), &[own.holding(change.value)])?)?;
        self.rogue.miner.send(&self.sign(payout)?).await?;
        let child = Bribed::up_to(rate, child, Amount::ZERO);
        Ok(Miner::new(self.rogue.miner.clone()).send(&[child]).await?)
    }

    async fn cycle(&self, txid: bitcoin::Txid) -> anyhow::Result<()> {
        let (keelchain, me) = (&self.rogue.miner, self.gang.me);
        let entry = keelchain.mempool_entry(txid).await?.context("it has left the mempool")?;
        let rival = Rival {
            txid,
            vbytes: entry.vbytes,
            fee: entry.ancestor_fee,
            family_vbytes: entry.descendant_vbytes,
            family_fee: entry.descendant_fee,
        };
        let offer = self.purse().await?.offer_to_replace((self.state, me), self.open, &rival);
        let offer = offer.context("too few coins")?;
        let (payout, _) = self.sealed(&offer).await?;
        let (own, coin) = (self.state.latest_context().wallet(me)?, offer.funding[0]);
        let undoing = double_spend(own, coin, rate_to_double_spend(own, coin, &payout)?)?;
        let both = [self.sign(payout)?, self.sign(undoing)?];
        // Sending the second alone would get it barred for nothing.
        keelchain.dry_run(&both[0]).await?;
        keelchain.send_all(&both).await?;
        Ok(())
    }

    /// It tries the right Payout's seal on the wrong one, then asks for the wrong one's: from all
    /// sequencers in the usual way, and from those in the cheat plan.
    async fn pay_wrong(&self) -> anyhow::Result<()> {
        let (node, me) = (&self.rogue.node, self.gang.me);
        let offer = self.purse().await?.offer((self.state, me), self.open, self.gang.bribe_rate());
        let offer = offer.context("too few coins")?;
        let (right, head) = self.sealed(&offer).await?;
        let wrong = crooked_payout((self.state.latest_context(), me), &offer, &right)?;

        let mut forged = self.sign(right)?;
        forged.output.clone_from(&wrong.unsigned().output);
        let own = wrong.messages(&node.keys.keypair.x_only_public_key().0);
        let signatures = signing::sign(&node.keys.keypair, &own)?;
        for (input, signature) in forged.input[1..].iter_mut().zip(signatures) {
            input.witness = bitcoin::Witness::from_slice(&[signature.serialize()]);
        }
        let approval = Approval::Attempt { batch: self.open.id, txid: wrong.txid() };
        let asked = node.sequencers.seal_drafts(&head, approval, vec![wrong.clone()]).await;
        let begged = self.rogue.seal_falsely(self.state, vec![wrong]).await;
        let sealed = asked.into_iter().chain(begged).flatten().flat_map(|it| self.sign(it));
        node.keelchain.send_all(&Vec::from_iter(sealed.chain([forged]))).await?;
        Ok(())
    }

    async fn purse(&self) -> anyhow::Result<Purse> {
        let outpoints: Vec<_> = self.wallet.coins().map(|coin| coin.outpoint).collect();
        let spenders = self.rogue.miner.spenders(&outpoints).await?;
        let unspent = self.wallet.coins().zip(spenders).filter(|(_, spender)| spender.is_none());
        Ok(Purse(unspent.map(|(coin, _)| coin).collect()))
    }

    /// The offer's Payout with its seal, and a block that approves it.
    async fn sealed(&self, offer: &Offer) -> anyhow::Result<(Draft, Head)> {
        let (node, batch) = (&self.rogue.node, self.open.id);
        let payer = Payer::Operator(self.gang.me, offer.clone());
        let draft = self.state.attempt_draft(self.open.batch, &payer)?;
        let txid = draft.txid();
        let approved = async {
            if !node.replica.head().state().attempts.contains(&(batch, txid)) {
                let pay = BridgeAction::Pay { batch, offer: offer.clone() };
                let outcome = node.quay.submit(node.signer.sign(Amount::ZERO, pay.into())).await?;
                ensure!(matches!(outcome.value, Outcome::Accepted { .. }), "{:?}", outcome.value);
            }
            let is_shown = |head: &Head| head.state().attempts.contains(&(batch, txid));
            Ok(node.replica.watch().wait_for(is_shown).await?.clone())
        };
        let head = tokio::time::timeout(APPROVAL_TIMEOUT, approved).await??;
        let approval = Approval::Attempt { batch, txid };
        let mut sealed = node.sequencers.seal_drafts(&head, approval, vec![draft]).await?;
        Ok((sealed.pop().context("no draft came back")?, head))
    }

    fn sign(&self, draft: Draft) -> Result<Transaction, tx_graph::Error> {
        draft.sign(&self.rogue.node.keys.keypair)?.finish()
    }
}
