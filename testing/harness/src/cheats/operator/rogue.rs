//! What all of a cheating operator's tasks share.

use std::{collections::BTreeSet, sync::Arc};

use adversary::{Cheat, Gang};
use anyhow::Context;
use bitcoin::Txid;
use operator::{Node, Wallet};
use params::KeelHeight;
use parking_lot::Mutex;
use quay_state::{State, bridge::KeelBlockId};
use tx_graph::Draft;

use crate::{
    bridge::SEQUENCER,
    cheats::{challenger::Challenger, cheat_plan::Conspirator, sequencer::ask_for_shares},
    cluster::NodeId,
};

/// What a cheating operator's tasks share.
pub(super) struct Rogue {
    pub(super) node: Node,
    /// Keelchain's miner. Side payments aren't relayed, and its mempool is the one worth pinning.
    pub(super) miner: keel_client::Client,
    pub(super) me: Conspirator,
    pub(super) http: reqwest::Client,
    /// The Challenges to its false claims.
    pub(super) challenges: Mutex<BTreeSet<Txid>>,
}

impl Rogue {
    pub(super) fn on_order<F>(self: &Arc<Self>, how: Cheat, work: fn(Arc<Self>) -> F)
    where
        F: Future<Output = anyhow::Result<()>> + Send + 'static,
    {
        let rogue = self.clone();
        tokio::spawn(self.me.clone().whenever(move |me| me.does(how), move || work(rogue.clone())));
    }

    pub(super) fn gang(&self, how: Cheat, state: &State) -> Gang {
        self.me.cheat_plan().gang(self.node.keys.id, how, state.params().normal_fee_rate)
    }

    pub(super) fn challenger(&self) -> Challenger {
        let Node { keelchain, quay, signer, .. } = &self.node;
        let (keelchain, quay, reporter) = (keelchain.clone(), quay.clone(), signer.clone());
        Challenger { me: self.me.clone(), keelchain, quay, reporter }
    }

    pub(super) fn new_wallet(&self) -> Result<Wallet, tx_graph::Error> {
        Wallet::new(self.node.replica.head().state().latest_context(), self.node.keys.id)
    }

    pub(super) async fn level(&self, wallet: &mut Wallet) -> Result<(), keel_client::Error> {
        if wallet.follow(&self.node.feed.view()) {
            let scan = self.node.keelchain.scan(&wallet.scripts()).await?;
            let unspents = scan.unspents.into_iter();
            let unspents = unspents.map(|it| (it.outpoint, it.output, KeelHeight(it.height)));
            let tip = KeelBlockId { height: KeelHeight(scan.tip.height), hash: scan.tip.hash };
            wallet.restore(tip, &Vec::from_iter(unspents));
        }
        Ok(())
    }

    /// Seals Takes with the sequencers' own test keys.
    pub(super) fn forge_seals(
        &self,
        state: &State,
        takes: Vec<Draft>,
    ) -> anyhow::Result<Vec<Draft>> {
        let sealer = state.latest_context().sealer();
        let key = |index| self.me.test_key_of(NodeId { role: SEQUENCER, index });
        let keys = (0..sealer.quorum()).map(key).collect::<anyhow::Result<Vec<_>>>()?;
        self.me.tried(Cheat::ForgeTakeSeals, takes.len());
        let seal = |take: Draft| {
            let sighashes = take.seal_sighashes();
            let shares = keys.iter().map(|key| sealer.share(key, &sighashes));
            take.attach_seal(&sealer.combine(shares.collect::<Result<Vec<_>, _>>()?)?)
        };
        Ok(takes.into_iter().map(seal).collect::<Result<_, _>>()?)
    }

    /// Has the sequencers that are in the cheat plan seal what Quay never approved. While they are
    /// too few, it only tries them with the first.
    pub(super) async fn seal_falsely(
        &self,
        state: &State,
        drafts: Vec<Draft>,
    ) -> anyhow::Result<Vec<Draft>> {
        let sealer = state.latest_context().sealer();
        let willing =
            self.me.cheat_plan().nodes(SEQUENCER, |it| it.how.contains(&Cheat::FalseSeals));
        let asked = if willing.len() < sealer.quorum() { 1 } else { drafts.len() };
        let sighashes: Vec<_> = drafts.iter().take(asked).map(Draft::seal_sighashes).collect();
        let urls = willing.iter().filter_map(|index| self.node.config.sequencers.get(*index));
        let asking = urls.map(|url| ask_for_shares(&self.http, url, &sighashes));
        let given: Vec<_> = futures::future::join_all(asking).await.into_iter().flatten().collect();
        let attach = |(nth, draft): (usize, Draft)| {
            let seal = sealer.combine(given.iter().filter_map(|it| it.get(nth).cloned()))?;
            draft.attach_seal(&seal)
        };
        drafts.into_iter().enumerate().map(attach).collect::<Result<_, _>>().context("no seal")
    }
}
