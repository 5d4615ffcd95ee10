//! Following a run through its load and its drain, until nothing is left to wait for.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::bail;
use bitcoin::OutPoint;
use node_runtime::KEELCHAIN_LAG_BLOCKS_MAX;
use params::KeelHeight;
use tx_graph::Claimant;

use super::faults::Faults;
use super::load::{OpenClaim, Users};
use super::stage::BenchStage;
use crate::cluster::Disk;
use crate::scenario::{Effect, Fault, Role, Scenario, Victims};

/// An operator claims a block or two after its payout is buried, so the drain waits this long for more.
/// It waits as long from a reservation to its Claim, and then leaves the audit to find the lot untaken.
const QUIET_BLOCKS: u32 = 4;
/// The drain counts mined blocks. If Keelchain is down, it ends after this many times their time.
const DRAIN_TIMES_MAX: f64 = 2.0;
const BLOCKS_A_PROGRESS_LINE: u32 = 5;
/// How often to ask whether Quay has seen the blocks that were mined ahead of their time.
const HURRYING_POLL_GAP: Duration = Duration::from_millis(50);

/// How long a drain was.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Drain {
    pub blocks: u32,
    /// Those of them that were [mined ahead of their time](Progress::mine_through_timelocks).
    pub hurried_blocks: u32,
}

pub(super) struct Progress<'a> {
    pub stage: &'a BenchStage,
    pub users: &'a Users,
    pub faults: &'a Faults,
    /// Whether the errand of [`Run::play_beside`](super::Run::play_beside) is still going.
    pub has_errand: &'a AtomicBool,
}

/// Blocks in which nothing has been under way on Keelchain.
struct Lull {
    busy_tip: KeelHeight,
    /// When each reservation that awaits its Claim was first seen.
    reserved: BTreeMap<OutPoint, KeelHeight>,
}

impl Lull {
    fn after(busy_tip: KeelHeight) -> Self {
        Self { busy_tip, reserved: BTreeMap::new() }
    }

    fn note(&mut self, tip: KeelHeight, take_connectors: Vec<OutPoint>) {
        let seen =
            |take_connector| (take_connector, *self.reserved.get(&take_connector).unwrap_or(&tip));
        self.reserved = take_connectors.into_iter().map(seen).collect();
    }

    fn is_over(&self, tip: KeelHeight) -> bool {
        tip.since(*self.reserved.values().min().unwrap_or(&self.busy_tip)) >= QUIET_BLOCKS
    }
}

impl Progress<'_> {
    /// Waits out the load and the drain.
    pub async fn see_out(&self, may_give_up: bool) -> anyhow::Result<Drain> {
        let Scenario { blocks, drain_blocks, .. } = *self.stage.scenario;
        for block in 1..=blocks {
            self.stage.clock.wait_until(block.into()).await;
            self.show(block);
            if let Some(key) = self.users.hopeless_limit().filter(|_| may_give_up) {
                bail!("by block {block}, too many waits were over the limit on {key}");
            }
        }
        let load_tip = self.users.tip();
        let (mut lull, mut hurried_blocks) = (Lull::after(load_tip), 0);
        let last_block = blocks + (f64::from(drain_blocks) * DRAIN_TIMES_MAX) as u32;
        for block in blocks + 1..=last_block {
            // Halfway through a block, what the last one set off has settled.
            self.stage.clock.wait_until(f64::from(block) + 0.5).await;
            self.show(block);
            hurried_blocks += self.mine_through_timelocks(load_tip + drain_blocks).await;
            let tip = self.users.tip();
            if self.is_busy() {
                lull = Lull::after(tip);
            } else if let Some(take_connectors) = self.claims_due().await {
                lull.note(tip, take_connectors);
            }
            if lull.is_over(tip) || tip.since(load_tip) >= drain_blocks {
                break;
            }
        }
        Ok(Drain { blocks: self.users.tip().since(load_tip), hurried_blocks })
    }

    /// Mines blocks as fast as Quay sees them, up to `last`, while nothing is left but to wait until
    /// repaid claims' stakes can be recovered. Returns how many it mined.
    ///
    /// The nodes still take every block and recover every stake, and the audit sees that. The run is only
    /// spared a minute of an idle Quay. See `journal/operator-cpu.md`.
    async fn mine_through_timelocks(&self, last: KeelHeight) -> u32 {
        let BenchStage { scenario, bridge, clock, .. } = self.stage;
        let stake_blocks = bridge.blueprint.settings.params.stake_blocks().into();
        let mut mined_blocks = 0;
        while scenario.faults.iter().all(leaves_time_alone) && !self.has_other_work() {
            let tip = self.users.tip();
            let blocks = locked_blocks(&self.awaited_claims(), stake_blocks).min(last.since(tip));
            let blocks = blocks.min(KEELCHAIN_LAG_BLOCKS_MAX);
            if blocks == 0 || bridge.controls.mine(blocks).await.is_err() {
                break;
            }
            mined_blocks += blocks;
            let seen = async {
                while !self.users.have_seen(tip + blocks).await {
                    tokio::time::sleep(HURRYING_POLL_GAP).await;
                }
            };
            if tokio::time::timeout(clock.block, seen).await.is_err() {
                break;
            }
        }
        mined_blocks
    }

    fn is_busy(&self) -> bool {
        self.has_other_work() || !self.awaited_claims().is_empty()
    }

    /// Whether anything but a claim is under way.
    fn has_other_work(&self) -> bool {
        self.users.waiting() != [0; 3]
            || !self.faults.is_done()
            || self.has_errand.load(Ordering::Relaxed)
    }

    /// The Take connectors of sound operators' reservations, unless Quay is down, as a scenario may
    /// leave it.
    async fn claims_due(&self) -> Option<Vec<OutPoint>> {
        let held = tokio::time::timeout(self.stage.clock.block, self.users.reservations()).await;
        let (victims, held) = (self.faults.victims(), held.ok()??.into_iter());
        let sound = held.filter(|(id, _)| !victims.contains(&Role::Operator.node(id.0.into())));
        Some(sound.map(|(_, take_connector)| take_connector).collect())
    }

    /// A sound operator must see its claim through. Any other's is waited for while it could still
    /// be challenged, and a little longer to see whether it is taken.
    fn awaited_claims(&self) -> Vec<OpenClaim> {
        let (params, victims) =
            (&self.stage.bridge.blueprint.settings.params, self.faults.victims());
        let is_awaited = |claim: &OpenClaim| {
            let is_sound = match claim.claimant {
                Claimant::Operator(id) => !victims.contains(&Role::Operator.node(id.0.into())),
                Claimant::Quay => false,
            };
            is_sound || claim.depth <= u32::from(params.take_blocks + params.burial_blocks)
        };
        self.users.open_claims().into_iter().filter(is_awaited).collect()
    }

    fn show(&self, block: u32) {
        if block.is_multiple_of(BLOCKS_A_PROGRESS_LINE) {
            let [requests, deposits, withdrawals] = self.users.waiting();
            eprintln!(
                "block {block}: Keelchain at {}, Quay at {}; open: {requests} requests, {deposits} \
                 deposits, {withdrawals} withdrawals, {} claims",
                self.users.tip(),
                self.users.quay_height(),
                self.awaited_claims().len(),
            );
        }
    }
}

/// Whether a run with this fault may hurry its drain. Fault tests keep their pace, but a run that only
/// kills single members, and keeps their disks, is compared with one that has none.
fn leaves_time_alone(fault: &Fault) -> bool {
    fault.effect == Effect::Kill(Disk::Kept)
        && matches!(fault.victims, Victims::Drawn(Role::Operator | Role::Sequencer, 1))
}

/// How many blocks the last stake of `claims` is still locked for, or 0 unless all are repaid.
fn locked_blocks(claims: &[OpenClaim], stake_blocks: u32) -> u32 {
    let newest = claims.iter().map(|claim| claim.depth).min();
    let newest = newest.filter(|_| claims.iter().all(|claim| claim.is_repaid));
    newest.map_or(0, |depth| stake_blocks.saturating_sub(depth))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_wait_for_repaid_claims_stakes_is_hurried() {
        let claimant = Claimant::Operator(tx_graph::OperatorId(0));
        let claim = |depth, is_repaid| OpenClaim { claimant, depth, is_repaid };
        assert_eq!(locked_blocks(&[claim(30, true), claim(8, true)], 37), 29);
        assert_eq!(locked_blocks(&[claim(30, false), claim(8, true)], 37), 0);
        assert_eq!(locked_blocks(&[claim(40, true)], 37), 0);
        assert_eq!(locked_blocks(&[], 37), 0);
    }

    /// Where a lull from block 0 ends, if a lot is reserved in each of these blocks and never claimed.
    fn end(reserved_at: &[u32]) -> Option<u32> {
        let mut lull = Lull::after(KeelHeight(0));
        (1..200).find(|tip| {
            let reserved = reserved_at.iter().filter(|at| *at <= tip);
            let take_connectors = reserved.map(|at| OutPoint { vout: *at, ..OutPoint::null() });
            lull.note(KeelHeight(*tip), take_connectors.collect());
            lull.is_over(KeelHeight(*tip))
        })
    }

    #[test]
    fn a_reservation_gets_four_blocks_for_its_claim_and_later_ones_do_not_add_to_them() {
        assert_eq!([end(&[]), end(&[1]), end(&[4]), end(&[1, 4, 7])], [4, 5, 8, 5].map(Some));
    }
}
