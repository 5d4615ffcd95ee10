//! Plays a [`Storm`] on Keelchain, and with `pin` defends its claims in the mempool.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use adversary::{Bribed, Cheat, Gang, Killer, Storm, ballast};
use bitcoin::Txid;
use operator::Wallet;
use quay_state::State;

use super::rogue::Rogue;
use crate::cheats::miner::Miner;

/// How often it looks for Challenges in the mempool.
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// Ballast can't slow its parent, only make a bump dear, and nobody bumps a Challenge before it is
/// late. So it goes on every late one, and on only this many others a block.
const EARLY_PINS_MAX: usize = 8;

struct StormPlayer {
    rogue: Arc<Rogue>,
    wallet: Wallet,
    claims: Miner,
    sealed: Miner,
    against_killers: Miner,
    /// The killers that have no ballast yet.
    unpinned: Vec<Killer>,
    pinned: HashSet<Txid>,
}

pub(super) async fn storm(rogue: Arc<Rogue>) -> anyhow::Result<()> {
    let claims = rogue.me.order(Cheat::FalseClaims).and_then(|order| order.claims);
    let (mut storm, mut sightings) =
        (Storm::new(rogue.node.keys, claims), rogue.node.feed.changes());
    let miner = || Miner::new(rogue.miner.clone());
    let mut raid = StormPlayer {
        wallet: rogue.new_wallet()?,
        claims: miner(),
        sealed: miner(),
        against_killers: miner(),
        unpinned: Vec::new(),
        pinned: HashSet::new(),
        rogue: rogue.clone(),
    };
    let mut played = None;
    loop {
        let head = rogue.node.replica.head();
        let gang = rogue.gang(Cheat::FalseClaims, head.state());
        let now = Some((rogue.node.feed.view().tip(), gang.going_rate));
        let outcome = if played == now {
            raid.pin(&gang).await
        } else {
            raid.play(&mut storm, head.state(), &gang).await.map(|()| played = now)
        };
        if let Err(error) = outcome {
            tracing::debug!(error = format!("{error:#}"), "the storm missed a round");
        }
        let _idle = tokio::time::timeout(LOOK_EVERY, sightings.changed()).await;
    }
}

impl StormPlayer {
    async fn play(&mut self, storm: &mut Storm, state: &State, gang: &Gang) -> anyhow::Result<()> {
        self.rogue.level(&mut self.wallet).await?;
        {
            let view = self.rogue.node.feed.view();
            anyhow::ensure!(self.wallet.is_level_with(&view), "a block has just come");
            storm.observe(state, &view);
        }
        if self.rogue.me.does(Cheat::Pin) {
            self.bid_against(storm.killers(state), gang).await?;
        }
        let volley = tokio::task::block_in_place(|| storm.volley(state, &self.wallet, gang))?;
        *self.rogue.challenges.lock() = storm.challenges();
        self.rogue.me.tried(Cheat::FalseClaims, volley.new_claims);
        self.claims.send(&volley.transactions).await?;
        let (mut takes, mut sealed) = (volley.takes, Vec::new());
        if !takes.is_empty() && self.rogue.me.does(Cheat::ForgeTakeSeals) {
            sealed = self.rogue.forge_seals(state, std::mem::take(&mut takes))?;
        }
        let unsealed = [takes, volley.releases].concat();
        if !unsealed.is_empty() {
            sealed.extend(self.rogue.seal_falsely(state, unsealed).await.unwrap_or_default());
        }
        if !sealed.is_empty() {
            let paid = sealed.into_iter().map(|draft| {
                let fee = draft.fee();
                anyhow::Ok(Bribed::up_to(gang.bribe_rate(), draft.finish()?, fee))
            });
            self.sealed.send(&paid.collect::<Result<Vec<_>, _>>()?).await?;
        }
        Ok(())
    }

    async fn bid_against(&mut self, mut killers: Vec<Killer>, gang: &Gang) -> anyhow::Result<()> {
        let bribes: Vec<_> = killers.iter().map(|it| gang.against(it.txid, it.vbytes)).collect();
        self.rogue.me.tried(Cheat::Pin, self.against_killers.bribe(&bribes).await?);
        let ids: HashSet<_> = killers.iter().map(|it| it.txid).collect();
        self.pinned.retain(|txid| ids.contains(txid));
        killers.retain(|it| !self.pinned.contains(&it.txid));
        killers.sort_by_key(|it| !it.is_late);
        killers.truncate(killers.iter().filter(|it| it.is_late).count() + EARLY_PINS_MAX);
        self.unpinned = killers;
        Ok(())
    }

    async fn pin(&mut self, gang: &Gang) -> anyhow::Result<()> {
        if self.unpinned.is_empty() {
            return Ok(());
        }
        let keelchain = &self.rogue.miner;
        let take_connectors: Vec<_> = self.unpinned.iter().map(|it| it.take_connector).collect();
        let mut pins = Vec::new();
        for (killer, spender) in
            self.unpinned.iter().zip(keelchain.spenders(&take_connectors).await?)
        {
            if spender.is_some_and(|it| it.txid == killer.txid && it.block.is_none()) {
                let child = ballast(killer.anchor.clone(), &[])?;
                let fee = child.fee();
                pins.push(Bribed::up_to(gang.parking_rate(), child.finish()?, fee));
                self.pinned.insert(killer.txid);
            }
        }
        self.unpinned.retain(|it| !self.pinned.contains(&it.txid));
        self.rogue.me.tried(Cheat::Pin, pins.len());
        Ok(Miner::new(keelchain.clone()).send(&pins).await?)
    }
}
