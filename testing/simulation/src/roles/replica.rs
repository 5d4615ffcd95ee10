//! An operator's replica of Quay, as its trust reads it: a stretch of the one log.

use std::rc::Rc;

use operator::{Chain, ChainBlock, ChainHead, Foothold};
use quay_state::{QuayHeight, State, bridge::Member};

use crate::{Trouble, quay::Quay, stage::SimulationStage};

#[derive(Default, Clone)]
pub(crate) struct OperatorReplica {
    /// The place in the log of the snapshot that it began from.
    base: usize,
    /// The foothold that is saved beside it.
    pub(crate) foothold: Option<Foothold>,
    is_light: bool,
    /// The tick at which it will have executed Quay's blocks, if it is becoming full.
    full_at: Option<u32>,
    /// The place of the last block that it had when it started. It has no state from before.
    started_at: usize,
}

impl OperatorReplica {
    /// A replica on a lost disk. Sequencers may have dropped every block before the attested one.
    pub(crate) fn from_attested_block(stage: &SimulationStage, me: Member) -> Self {
        let first = if stage.node(me).is_ready { stage.state_of(me) } else { stage.quay.state() };
        Self { base: stage.quay.place_of(first.attested_height()), ..Self::default() }
    }

    /// The same replica after a crash.
    pub(crate) fn restarted(&self, stage: &SimulationStage, me: Member) -> Self {
        Self { full_at: None, started_at: stage.node(me).height, ..self.clone() }
    }

    /// Becomes light at once, or full after a download that takes one Keelchain block.
    pub(crate) fn change_kind(
        &mut self,
        stage: &mut SimulationStage,
        me: Member,
        wants_full: bool,
    ) {
        if !wants_full && stage.has_light_operators {
            (self.is_light, self.full_at) = (true, None);
        } else if self.is_light && !stage.node(me).has(Trouble::OffQuay) {
            let full_at = *self.full_at.get_or_insert(stage.tick + stage.pace.ticks_per_block());
            if stage.tick >= full_at {
                (self.is_light, self.full_at) = (false, None);
                stage.coverage.reach("trust: a light operator becomes full");
            }
        }
    }

    pub(crate) fn is_light(&self) -> bool {
        self.is_light
    }

    pub(crate) fn has_skipped_blocks(&self) -> bool {
        self.base > 0
    }

    pub(crate) fn state(&self, stage: &SimulationStage, me: Member) -> Rc<State> {
        if self.is_light { Rc::new(stage.state_of(me).to_light()) } else { stage.state_of(me) }
    }

    pub(crate) fn head<'a>(
        &self,
        stage: &SimulationStage,
        me: Member,
        state: &'a State,
    ) -> ChainHead<'a> {
        let node = stage.node(me);
        let block = &stage.quay.log[node.height];
        ChainHead { height: block.height, digest: block.digest, state, is_caught_up: node.is_ready }
    }

    pub(crate) fn chain<'a>(&self, stage: &'a SimulationStage, me: Member) -> impl Chain + use<'a> {
        Stretch {
            quay: &stage.quay,
            base: self.base,
            started_at: self.started_at,
            head: stage.node(me).height,
        }
    }
}

struct Stretch<'a> {
    quay: &'a Quay,
    base: usize,
    started_at: usize,
    head: usize,
}

impl Chain for Stretch<'_> {
    fn blocks_after(&self, height: QuayHeight) -> Vec<ChainBlock> {
        let place = self.quay.place_of(height);
        if !(self.base..self.head).contains(&place) {
            return Vec::new();
        }
        let [parent, block] = [place, place + 1].map(|place| &self.quay.log[place]);
        let facts = block.facts.clone();
        vec![ChainBlock {
            height: block.height,
            parent: parent.digest,
            digest: block.digest,
            facts,
        }]
    }

    fn target_state(&self, height: QuayHeight) -> Option<(quay_state::Digest, State)> {
        let place = self.quay.place_of(height);
        let block = (place > self.started_at.max(self.base)).then(|| &self.quay.log[place])?;
        Some((block.digest, block.state.to_light()))
    }
}
