//! A sequencer that cheats: the honest one, with its fact source, proposer and routes wrapped.

mod front;
mod proposers;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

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
use crate::bridge::SEQUENCER;

pub(super) fn main(config_file: &Path, me: Conspirator) -> anyhow::Result<()> {
    let config = Config::load(config_file)?;
    sequencer::run(&config, |node| {
        let bridge = Bridge::start(config.bridge.as_ref().context("there is no bridge")?, &node)?;
        let fact_source = Perjurer { honest: bridge.signer_service.feed.clone(), me: me.clone() };
        let honest = node.sequencer.proposer(Arc::new(fact_source));
        let switch = |how, cheating: Arc<dyn Application>, honest| -> Arc<dyn Application> {
            Arc::new(Switch { how, me: me.clone(), cheating, honest, has_led: false.into() })
        };
        let censor = Censor::new(honest.clone(), node.setup);
        let honest = switch(Cheat::Censor, Arc::new(censor), honest);
        let equivocator = Equivocator::new(honest.clone(), node.setup, node.taps.clone())?;
        let proposer = switch(Cheat::Equivocate, Arc::new(equivocator), honest);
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
    /// Whether it has proposed a block as a cheat.
    has_led: AtomicBool,
}

impl Switch {
    /// Peers shut out a voter that equivocates, and it may then never lead. So a cheat with no
    /// accomplices begins in a turn of its own.
    fn cheats_as_voter(&self) -> bool {
        let cheats = || self.me.cheat_plan().nodes(SEQUENCER, |it| it.how.contains(&self.how));
        self.me.does(self.how) && (self.has_led.load(Ordering::Relaxed) || cheats().len() > 1)
    }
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
            let block = self.cheating.propose(stage, parent, opening).await?;
            self.me.tried(self.how, 1);
            self.has_led.store(true, Ordering::Relaxed);
            Some(block)
        })
    }

    fn is_quiet(&self) -> bool {
        !self.me.does(self.how) && self.honest.is_quiet()
    }

    fn verify(&self, stage: ViewStage, ancestry: Ancestry) -> BoxFuture<'_, bool> {
        if self.cheats_as_voter() { &self.cheating } else { &self.honest }.verify(stage, ancestry)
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
