//! What each fault does when its tick comes.

use keelchain::{Reorg, Strangers};

use crate::{Fault, roles::Users, stage::SimulationStage};

/// How many blocks' worth the strangers of a squeeze send for each block.
const SQUEEZE_FILL: f64 = 1.5;

impl Fault {
    pub(crate) fn strike(self, stage: &mut SimulationStage, users: &mut Users) {
        tracing::info!("{self:?}");
        let tick = stage.tick;
        match self {
            Self::Node { seat, trouble, ticks } => {
                stage.node_mut(seat).afflict(trouble, tick + ticks)
            }
            Self::Reorg { depth, remine } => reorg(stage, users, (depth, remine)),
            Self::Fees { times, ticks } => {
                crowd(stage, (1.0, times), ticks);
                stage.coverage.reach("fault: fee spike");
            }
            Self::Squeeze { times, ticks } => crowd(stage, (SQUEEZE_FILL, times), ticks),
            Self::Amnesia { ticks } => stage.keel.forgetful_until = tick + ticks,
            Self::OverdueSweep => {
                let state = stage.quay.state();
                let written_off = state.unsweeps.iter().map(|(_, it)| it.txid);
                stage.keel.mine_kept_sweep(written_off, stage.now_ms());
            }
        }
    }
}

fn crowd(stage: &mut SimulationStage, (fill, times): (f64, u8), ticks: u32) {
    let strangers = Strangers::new(fill, times.into()).expect("both are in range");
    stage.keel.ledger.set_strangers(strangers);
    stage.keel.crowded_until = stage.tick + ticks;
}

/// A branch that Keelchain refuses for what it holds is made with less in it.
fn reorg(stage: &mut SimulationStage, users: &mut Users, (depth, remine): (u32, bool)) {
    let (now_ms, fork) = (stage.now_ms(), stage.keel.tip().0 - depth);
    let double_spend = users.double_spend(stage, fork).filter(|_| stage.dice.u8(0..3) == 0);
    let revived = stage.dice.choice(stage.keel.losers(fork)).filter(|_| stage.dice.u8(0..4) != 0);
    let paths =
        [(double_spend, "reorg: double-spends a deposit"), (revived, "reorg: revives a loser")];
    let (conflicts, paths): (Vec<_>, Vec<_>) =
        paths.into_iter().filter_map(|(transaction, path)| Some((transaction?, path))).unzip();
    for count in (0..=conflicts.len()).rev() {
        let reorg =
            Reorg { depth, remine, conflicts: conflicts[..count].to_vec(), drop: Vec::new() };
        if stage.keel.ledger.reorg(reorg, now_ms).is_ok() {
            paths[..count].iter().for_each(|path| stage.coverage.reach(path));
            break;
        }
    }
    if stage.dice.u8(0..4) == 0 {
        stage.keel.ledger.clear_mempool();
    }
    stage.keel.note_reorg(fork);
    stage.coverage.reach("reorg");
}
