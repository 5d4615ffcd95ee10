//! Keelchain's facts, as this sequencer's own view has them.

use cosigner::Feed;
use params::KeelHeight;
use quay_state::bridge::Facts;
use quay_state::{Blob, State, codec};
use tokio::sync::watch;

use crate::FactSource;

impl FactSource for Feed {
    fn changes(&self) -> watch::Receiver<()> {
        Feed::changes(self)
    }

    fn facts(&self, parent: &State) -> Option<Blob> {
        self.facts_up_to(parent, KeelHeight(u32::MAX))
    }

    fn tip(&self) -> Option<KeelHeight> {
        Some(self.view().tip().map(|tip| tip.height).unwrap_or_default())
    }

    fn facts_up_to(&self, parent: &State, shared: KeelHeight) -> Option<Blob> {
        let facts = self.view().news_up_to(parent, shared).ok()??;
        Some(codec::encode(&facts).into())
    }

    fn agrees(&self, parent: &State, facts: &Blob) -> Option<bool> {
        let Ok(facts) = codec::decode::<Facts>(facts) else { return Some(false) };
        let view = self.view();
        // A block that a reorg took won't be back, so waiting for it would only stall Quay.
        let is_orphan = || {
            view.block_id(facts.tip.height) != Some(facts.tip)
                && view.height_of(facts.tip.hash).is_some()
        };
        view.agrees(parent, &facts).ok().or_else(|| is_orphan().then_some(false))
    }
}
