//! A sequencer that cheats: the honest one, with its fact source, proposer and routes wrapped.

mod front;
mod proposers;

use std::path::Path;
use std::sync::Arc;

use adversary::{Cheat, false_mint};
use anyhow::Context;
use consensus::{Ancestry, Application, Block, Opening, ViewStage};
use cosigner::Feed;
pub(super) use front::ask_for_shares;
use futures::future::BoxFuture;
use params::KeelHeight;
pub use proposers::{Censor, Equivocator};
use quay_state::{Blob, State, codec};
use sequencer::bridge::Bridge;
use sequencer::{Config, Extension, FactSource};
use tokio::sync::watch;

use super::cheat_plan::Conspirator;
use super::signer::Signer;

pub(super) fn main(config_file: &Path, me: Conspirator) -> anyhow::Result<()> {
    let config = Config::load(config_file)?;
    sequencer::run(&config, |node| {
        let bridge = Bridge::start(config.bridge.as_ref().context("there is no bridge")?, &node)?;
        let fact_source = Perjurer { honest: bridge.signer_service.feed.clone(), me: me.clone() };
        let honest = node.sequencer.proposer(Arc::new(fact_source));
        let cheating = Arc::new(Censor::new(honest.clone(), node.setup));
        let honest = Arc::new(Switch { how: Cheat::Censor, me: me.clone(), cheating, honest });
        let cheating = Arc::new(Equivocator::new(honest.clone(), node.setup, node.taps.clone())?);
        let proposer =
            Arc::new(Switch { how: Cheat::Equivocate, me: me.clone(), cheating, honest });
        let signer = Arc::new(Signer {
            honest: bridge.signer_service.clone(),
            me: me.clone(),
            member: bridge.me.member,
        });
        let routes = front::wrap(bridge.routes(&node, signer), &bridge, me);
        Ok(Extension { proposer, routes })
    })
}

/// Is one proposer while the cheat plan orders `how`, and another while it doesn't.
struct Switch {
    how: Cheat,
    me: Conspirator,
    cheating: Arc<dyn Application>,
    honest: Arc<dyn Application>,
}

impl Application for Switch {
    fn propose(
        &self,
        stage: ViewStage,
        parent: Ancestry,
        opening: Opening,
    ) -> BoxFuture<'_, Option<Block>> {
        if !self.me.does(self.how) {
            return self.honest.propose(stage, parent, opening);
        }
        Box::pin(async move {
            let block = self.cheating.propose(stage, parent, opening).await;
            block.inspect(|_| self.me.tried(self.how, 1))
        })
    }

    fn is_quiet(&self) -> bool {
        !self.me.does(self.how) && self.honest.is_quiet()
    }

    fn verify(&self, stage: ViewStage, ancestry: Ancestry) -> BoxFuture<'_, bool> {
        if self.me.does(self.how) { &self.cheating } else { &self.honest }.verify(stage, ancestry)
    }
}

/// `false_mint`: puts false facts in each of its blocks, and votes for anyone's.
struct Perjurer {
    honest: Feed,
    me: Conspirator,
}

impl FactSource for Perjurer {
    fn changes(&self) -> watch::Receiver<()> {
        self.honest.changes()
    }

    fn facts(&self, parent: &State) -> Option<Blob> {
        self.facts_up_to(parent, KeelHeight(u32::MAX))
    }

    fn tip(&self) -> Option<KeelHeight> {
        self.honest.tip()
    }

    fn facts_up_to(&self, parent: &State, shared: KeelHeight) -> Option<Blob> {
        if !self.me.does(Cheat::FalseMint) {
            return self.honest.facts_up_to(parent, shared);
        }
        self.me.tried(Cheat::FalseMint, 1);
        let news = self.honest.view().news(parent).ok().flatten();
        Some(codec::encode(&false_mint(parent, news)).into())
    }

    fn agrees(&self, parent: &State, facts: &Blob) -> Option<bool> {
        if self.me.does(Cheat::FalseMint) { Some(true) } else { self.honest.agrees(parent, facts) }
    }
}
