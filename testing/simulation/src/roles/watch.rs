//! A watcher, alone or inside an operator. Its replica of Quay stands in for its mirror.

use bitcoin::Transaction;
use crew::probe;
use params::KeelHeight;
use quay_state::bridge::{BridgeAction, KeelBlockId};
use watcher::{Guard, OpenClaim};

use crate::{
    Seat,
    keel::{Keel, Parcel},
    stage::SimulationStage,
};

pub(crate) struct Watch {
    seat: Seat,
    life: u32,
    guard: Guard,
    /// The blocks that the guard has taken, oldest first.
    taken: Vec<KeelBlockId>,
    /// Whether its last round left something to try again before the next block.
    is_busy: bool,
    pub(super) open: Vec<OpenClaim>,
}

impl Watch {
    pub(crate) fn new(stage: &SimulationStage, seat: Seat) -> Self {
        let (life, guard) =
            (stage.node(seat).life, Guard::new(stage.cast.context.params().clone()));
        Self { seat, life, guard, taken: Vec::new(), is_busy: false, open: Vec::new() }
    }

    pub(crate) fn step(&mut self, stage: &mut SimulationStage) {
        if self.life != stage.node(self.seat).life {
            *self = Self::new(stage, self.seat);
        }
        if stage.reaches_keelchain(self.seat)
            && (self.follow(stage.keel_of(self.seat)) || self.is_busy)
        {
            self.round(stage);
        }
    }

    /// Returns whether there was a new block.
    fn follow(&mut self, keel: &Keel) -> bool {
        while let Some(lost) = self.taken.pop_if(|it| keel.block_id(it.height) != Some(*it)) {
            self.guard.disconnect(lost.height);
        }
        let start = keel.tip().0.saturating_sub(self.guard.memory_blocks()) + 1;
        let next = self.taken.last().map_or(start, |last| last.height.0 + 1);
        for height in (next..=keel.tip().0).map(KeelHeight) {
            self.guard.connect(height, &keel.block(height).map(|it| it.txdata).unwrap_or_default());
            self.taken.extend(keel.block_id(height));
        }
        next <= keel.tip().0
    }

    fn round(&mut self, stage: &mut SimulationStage) {
        let (state, keel) = (stage.state_of(self.seat), stage.keel_of(self.seat));
        self.guard.hear_tip(keel.tip());
        for release_connector in self.guard.release_connectors_to_check() {
            self.guard.saw(
                release_connector,
                probe::spender(&keel.ledger, &release_connector),
                keel.tip(),
            );
        }
        self.guard.arm(|claim| {
            let (lot, signatures) = state.lots.get(&claim.lot).zip(state.graphs.get(&claim.lot))?;
            Some(watcher::challenge(&state, (lot, signatures), claim))
        });
        self.open = self.guard.open();
        let due: Vec<_> = self.guard.due().iter().map(|it| Transaction::clone(it)).collect();
        let is_lost = !due.is_empty() && !stage.send(self.seat, Parcel::Each(due));
        self.is_busy = is_lost || self.open.iter().any(|claim| claim.challenge.is_none());
        for operator in self.guard.suspects() {
            let suspicion = state.operators.get(&operator).and_then(|it| it.suspicion.as_ref());
            if suspicion.is_some_and(|it| it.reporter.is_none()) {
                stage.request(self.seat, BridgeAction::ReportClaim { operator });
            }
        }
    }
}
