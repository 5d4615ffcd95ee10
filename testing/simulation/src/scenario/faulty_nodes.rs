//! Scenarios in which members' own Keelchain nodes lag, fork or have no fee estimate.

use fastrand::Rng;
use quay_state::{SequencerIndex, bridge::Member};

use super::{Fault, LAG_BLOCKS_MAX, Scenario, Seat, Trouble, dice::pick};

/// Twice the depth at which a node takes its own branch for buried.
const FORK_BLOCKS_MAX: u32 = 12;

impl Scenario {
    /// The same scenario with faults in members' own nodes, and with requests that expire. Any number
    /// of operators' nodes lag or fork, but only one sequencer's, or Quay itself would lag.
    #[must_use]
    pub fn with_faulty_nodes(mut self) -> Self {
        let dice = &mut Rng::with_seed(self.seed.rotate_left(24));
        let cheat = self.cheats.keys().copied().find(|it| matches!(it, Member::Sequencer(_)));
        let spare = cheat.unwrap_or(Member::Sequencer(SequencerIndex(dice.u8(0..self.sequencers))));
        let (stormy, block) = (self.stormy_ticks(), self.ticks_per_block);
        let [lags, forks, lacks] = [(); 3].map(|()| pick(dice, &[0, 30, 100]));
        for seat in self.seats() {
            let Seat::Member(member) = seat else { continue };
            let may_stray = member == spare || matches!(member, Member::Operator(_));
            for (percent, trouble, ticks_max) in [
                (
                    lags * u8::from(may_stray),
                    Trouble::Lagging(dice.u8(1..=LAG_BLOCKS_MAX)),
                    2 * stormy,
                ),
                (forks * u8::from(may_stray), Trouble::Forked, FORK_BLOCKS_MAX * block),
                (lacks, Trouble::NoEstimate, 2 * stormy),
            ] {
                if dice.u8(0..100) < percent {
                    let ticks = dice.u32(block..=ticks_max);
                    self.faults.push((dice.u32(0..stormy), Fault::Node { seat, trouble, ticks }));
                }
            }
        }
        self.faults.sort_by_key(|(tick, _)| *tick);
        Self { has_own_nodes: true, ..self }
    }
}
