//! Following a run through its load and its drain, until nothing is left to wait for.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::bail;
use graph::Claimant;

use super::faults::Faults;
use super::load::{OpenClaim, Users};
use super::stage::Stage;
use crate::scenario::{Role, Scenario};

/// An operator claims a block or two after its payout is buried, so the drain waits this long for more.
const QUIET_BLOCKS: u32 = 4;
/// The drain counts mined blocks. If Keelchain is down, it ends after this many times their time.
const DRAIN_TIMES_MAX: f64 = 2.0;
const BLOCKS_A_PROGRESS_LINE: u32 = 5;

pub(super) struct Progress<'a> {
    pub stage: &'a Stage,
    pub users: &'a Users,
    pub faults: &'a Faults,
    /// Whether the errand of [`Run::play_beside`](super::Run::play_beside) is still going.
    pub has_errand: &'a AtomicBool,
}

impl Progress<'_> {
    /// Waits out the load and the drain, and returns how many blocks the drain took.
    pub async fn see_out(&self, may_give_up: bool) -> anyhow::Result<u32> {
        let Scenario { blocks, drain_blocks, .. } = *self.stage.scenario;
        for block in 1..=blocks {
            self.stage.clock.wait_until(block.into()).await;
            self.show(block);
            if let Some(key) = self.users.hopeless_limit().filter(|_| may_give_up) {
                bail!("by block {block}, too many waits were over the limit on {key}");
            }
        }
        let (load_tip, mut busy_tip) = (self.users.tip(), self.users.tip());
        let last_block = blocks + (f64::from(drain_blocks) * DRAIN_TIMES_MAX) as u32;
        for block in blocks + 1..=last_block {
            // Halfway through a block, what the last one set off has settled.
            self.stage.clock.wait_until(f64::from(block) + 0.5).await;
            self.show(block);
            let tip = self.users.tip();
            if self.is_busy() || (tip.since(busy_tip) >= QUIET_BLOCKS && self.is_claim_due().await)
            {
                busy_tip = tip;
            }
            if tip.since(busy_tip) >= QUIET_BLOCKS || tip.since(load_tip) >= drain_blocks {
                break;
            }
        }
        Ok(self.users.tip().since(load_tip))
    }

    fn is_busy(&self) -> bool {
        self.users.waiting() != [0; 3]
            || self.awaited_claims() > 0
            || !self.faults.is_done()
            || self.has_errand.load(Ordering::Relaxed)
    }

    /// Whether a sound operator has reserved a lot. Its Claim may not be on Keelchain yet.
    async fn is_claim_due(&self) -> bool {
        // A scenario may end with Quay down.
        let holders = tokio::time::timeout(self.stage.clock.block, self.users.lot_holders()).await;
        let (victims, mut holders) =
            (self.faults.victims(), holders.into_iter().flatten().flatten());
        holders.any(|id| !victims.contains(&Role::Operator.node(id.0.into())))
    }

    /// A sound operator must see its claim through. Any other's is waited for while it could still
    /// be challenged, and a little longer to see whether it is taken.
    fn awaited_claims(&self) -> usize {
        let (params, victims) =
            (&self.stage.bridge.blueprint.settings.params, self.faults.victims());
        let is_awaited = |claim: &&OpenClaim| {
            let is_sound = match claim.claimant {
                Claimant::Operator(id) => !victims.contains(&Role::Operator.node(id.0.into())),
                Claimant::Quay => false,
            };
            is_sound || claim.depth <= u32::from(params.take_blocks + params.burial_blocks)
        };
        self.users.open_claims().iter().filter(is_awaited).count()
    }

    fn show(&self, block: u32) {
        if block.is_multiple_of(BLOCKS_A_PROGRESS_LINE) {
            let [requests, deposits, withdrawals] = self.users.waiting();
            eprintln!(
                "block {block}: Keelchain at {}, Quay at {}; open: {requests} requests, {deposits} \
                 deposits, {withdrawals} withdrawals, {} claims",
                self.users.tip(),
                self.users.quay_height(),
                self.awaited_claims(),
            );
        }
    }
}
