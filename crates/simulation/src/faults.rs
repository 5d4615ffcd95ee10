//! What goes wrong by accident, and how it is drawn.

use fastrand::Rng;
use keelchain::{Reorg, Strangers};
use ledger::bridge::Member;

use crate::{Scenario, Seat, TICKS_PER_BLOCK, roles::Users, scenario::pick, stage::Stage};

/// One less than the depth at which Quay believes a block.
const REORG_DEPTH_MAX: u32 = 5;
/// A watcher must be online, so its absences and Keelchain's amnesia stay well inside the 24 blocks
/// between a claim's Challenge and its Take.
const BLIND_TICKS_MAX: u32 = 5 * TICKS_PER_BLOCK;

/// One mishap.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Fault {
    /// A node has this trouble for a while.
    Node { seat: Seat, trouble: Trouble, ticks: u32 },
    /// Keelchain loses its newest blocks. The new branch may mine their transactions again, may
    /// double-spend a deposit, and may hold a transaction that had lost to another, or a Claim
    /// without its Release.
    Reorg { depth: u32, remine: bool },
    /// Strangers fill every block at this multiple of the normal rate.
    Fees { times: u8, ticks: u32 },
    /// Keelchain restarts just before each block, and so forgets its mempool.
    Amnesia { ticks: u32 },
}

/// What can be wrong with one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trouble {
    /// It is down, and comes back with no memory and this disk.
    Crashed(Disk),
    /// It does nothing, and goes on later as if no time had passed.
    Paused,
    /// It reaches Keelchain, but no other node.
    OffQuay,
    /// It reaches the other nodes, but not Keelchain.
    OffKeelchain,
    /// Its messages are lost, late or out of order, and it follows both ledgers in fits.
    Lossy,
}

/// How much of Quay a node has when it comes back.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Disk {
    /// All that it had.
    Kept,
    /// Some of that.
    Old,
    /// Only the genesis.
    Empty,
}

pub(crate) fn draw(scenario: &Scenario, dice: &mut Rng) -> Vec<(u32, Fault)> {
    let (seats, stormy_ticks) = (scenario.seats(), scenario.stormy_blocks * TICKS_PER_BLOCK);
    let members = &seats[..seats.len() - 1];
    let mut faults = Vec::new();
    for _ in 0..pick(dice, &[0, 2, 6, 16]) {
        let ticks_max = pick(dice, &[2, 12, 8 * TICKS_PER_BLOCK]);
        let seat = pick(dice, members);
        faults.push(draw_trouble(dice, seat, ticks_max));
    }
    for _ in 0..dice.u8(0..=2) {
        faults.push(draw_trouble(dice, Seat::Watcher, BLIND_TICKS_MAX));
    }
    for _ in 0..pick(dice, &[0, 1, 3, scenario.stormy_blocks / 5]) {
        faults.push(Fault::Reorg { depth: dice.u32(1..=REORG_DEPTH_MAX), remine: dice.bool() });
    }
    if dice.u8(0..3) == 0 {
        faults.push(Fault::Fees { times: pick(dice, &[3, 10]), ticks: dice.u32(8..=120) });
    }
    if dice.u8(0..3) == 0 {
        faults.push(Fault::Amnesia { ticks: dice.u32(1..=BLIND_TICKS_MAX) });
    }
    let mut faults: Vec<_> = faults.into_iter().map(|it| (dice.u32(0..stormy_ticks), it)).collect();
    let tick = dice.u32(0..stormy_ticks.min(30 * TICKS_PER_BLOCK));
    match dice.u8(0..10) {
        // The honest operators, or all, leave for long enough that users take the timeout paths.
        0 | 1 | 4 => {
            let (trouble, ticks) = (draw_crash(dice), dice.u32(20..=80) * TICKS_PER_BLOCK);
            let cheats_stay = dice.bool();
            let leaves = |seat: &&Seat| matches!(seat, Seat::Member(it @ Member::Operator(_)) if !(cheats_stay && scenario.cheats.contains_key(it)));
            let leave = |seat: &Seat| (tick, Fault::Node { seat: *seat, trouble, ticks });
            faults.extend(members.iter().filter(leaves).map(leave));
        }
        2 => faults.extend(members.iter().map(|seat| {
            let (trouble, ticks) = (draw_crash(dice), dice.u32(1..=24));
            (tick, Fault::Node { seat: *seat, trouble, ticks })
        })),
        3 => faults.extend(members.iter().map(|seat| {
            (tick, Fault::Node { seat: *seat, trouble: Trouble::Lossy, ticks: stormy_ticks / 2 })
        })),
        _ => {}
    }
    faults.sort_by_key(|(tick, _)| *tick);
    faults
}

fn draw_crash(dice: &mut Rng) -> Trouble {
    Trouble::Crashed(pick(dice, &[Disk::Kept, Disk::Old, Disk::Empty]))
}

fn draw_trouble(dice: &mut Rng, seat: Seat, ticks_max: u32) -> Fault {
    use Trouble::*;
    let crash = draw_crash(dice);
    let trouble = pick(dice, &[crash, crash, Paused, OffQuay, OffKeelchain, Lossy]);
    Fault::Node { seat, trouble, ticks: dice.u32(1..=ticks_max) }
}

impl Fault {
    pub(crate) fn strike(self, stage: &mut Stage, users: &mut Users) {
        tracing::info!("{self:?}");
        let tick = stage.tick;
        match self {
            Self::Node { seat, trouble, ticks } => {
                stage.node_mut(seat).afflict(trouble, tick + ticks)
            }
            Self::Reorg { depth, remine } => reorg(stage, users, (depth, remine)),
            Self::Fees { times, ticks } => {
                let strangers = Strangers::new(1.0, times.into()).expect("both are in range");
                stage.keel.ledger.set_strangers(strangers);
                stage.keel.crowded_until = tick + ticks;
                stage.coverage.reach("fault: fee spike");
            }
            Self::Amnesia { ticks } => stage.keel.forgetful_until = tick + ticks,
        }
    }
}

/// A branch that Keelchain refuses for what it holds is made with less in it.
fn reorg(stage: &mut Stage, users: &mut Users, (depth, remine): (u32, bool)) {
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
    stage.keel.calm_since = stage.keel.tip();
    stage.coverage.reach("reorg");
}
