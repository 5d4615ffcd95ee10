//! Not asking about the mempool while a batch is still other operators' to pay.
//!
//! Bitcoin Core has no call that waits for an eviction, so somebody must keep asking. Those at the
//! head of a batch's line do. One further back would leave the batch to them for a while anyway, so
//! it asks only twice in that while. See `journal/asking-keelchain-less.md`.

use bitcoin::OutPoint;

use super::{OpenBatch, Spending, payouts::Races, stagger::delay_ms, turn::DecisionTurn};

/// If all who are ahead of it fail, an operator steps in later by its delay divided by this, at most.
const LOOKS_A_DELAY: u64 = 2;

/// Batons that a bystander need not ask about for now.
#[derive(Debug)]
pub(super) struct Lull {
    batons: Vec<OutPoint>,
    until_ms: u64,
}

impl Lull {
    /// The lull that follows a turn, if every batch that it may pay has a good Payout, or has others
    /// ahead of it in line whose time is not up.
    pub(super) fn after(turn: &DecisionTurn, races: &Races, open: &[OpenBatch]) -> Option<Self> {
        let now_ms = turn.observation.now_ms;
        let (mut batons, mut least_ms) = (Vec::new(), u64::MAX);
        for open in open.iter().filter(|it| turn.observation.may_pay(turn.keys.id, it.batch)) {
            let spending = turn.mempool.spendings.get(&open.baton.outpoint);
            let left_ms = match (spending?, races.turn_ms(&open.baton.outpoint)) {
                (_, Some(turn_ms)) => turn_ms.saturating_sub(now_ms),
                (Spending::Waiting(_), None) => delay_ms(turn, *open, 1, races.quay_pace.lag_ms()),
                (Spending::Unspent | Spending::Mined, None) => 0,
            };
            least_ms = least_ms.min(left_ms);
            (least_ms > 0).then_some(())?;
            batons.push(open.baton.outpoint);
        }
        let until_ms = now_ms.saturating_add(least_ms / LOOKS_A_DELAY);
        Some(Self { batons, until_ms })
    }

    pub(super) fn covers(&self, batons: &[OutPoint], now_ms: u64) -> bool {
        now_ms < self.until_ms && batons.iter().all(|it| self.batons.contains(it))
    }
}
