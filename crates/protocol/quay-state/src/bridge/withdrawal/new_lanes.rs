//! Adding lanes to a bridge that has fewer than a Keelchain block can use.
//!
//! An *opening* is a batch of no withdrawals whose Payout makes new batons where its users would be.
//! Rival Payouts conflict, so each baton is paid for once, whatever is held back or reorged.
//! `journal/spare-lanes.md` has the options.

use bitcoin::{OutPoint, Txid};
use tx_graph::{Coin, Payout, RosterId};

use super::backlog::LONE_BLOCKS_A_ROUND;
use crate::State;
use crate::bridge::{Batch, Lane, LaneId, Step, Subject};

/// The most full batches that are cut in a Keelchain block. Their Payouts take nine tenths of it,
/// and more would only outbid each other.
pub const BLOCK_BATCHES: usize = 95;
/// How many lanes a bridge keeps: the escape lane, and enough for one operator alone to fill blocks.
pub const LANES: usize = 1 + BLOCK_BATCHES * LONE_BLOCKS_A_ROUND as usize;
/// The most lanes that one opening adds, so that operators share the price of the batons.
const OPENED_MAX: usize = 8;
/// One lane in this many may hold an opening, so that withdrawals keep the rest.
const LANES_PER_OPENING: usize = 4;

impl State {
    /// How many lanes a batch's Payout adds.
    pub fn lanes_opened_by(&self, batch: &Batch) -> usize {
        let batons = batch.amount.to_sat().checked_div(self.settings().baton_value.to_sat());
        batons.filter(|_| batch.withdrawals.is_empty()).unwrap_or(0) as usize
    }

    pub(crate) fn add_lane(&mut self, baton: Coin, roster: RosterId) {
        let (id, round) = (LaneId(self.lanes.len() as u64), self.lanes.len());
        self.lanes.insert(id, Lane { baton, batches: Vec::new(), roster });
        self.watch(baton.outpoint, Subject::Baton(id));
        self.traffic.upsert((), |traffic| traffic.set_lanes(round.min(BLOCK_BATCHES)));
    }

    /// How many lanes the next opening should add, if one is due.
    fn due_opening(&self) -> Option<usize> {
        let opened = self.batches.iter().map(|(_, batch)| self.lanes_opened_by(batch));
        let under_way = Vec::from_iter(opened.filter(|lanes| *lanes > 0));
        let lacking = LANES.saturating_sub(self.lanes.len() + under_way.iter().sum::<usize>());
        let has_room = under_way.len() * LANES_PER_OPENING < self.lanes.len();
        (lacking > 0 && has_room).then_some(lacking.min(OPENED_MAX))
    }
}

impl Step<'_> {
    /// Orders the lanes that the bridge lacks, each opening from the next operator. It takes only
    /// lanes that no withdrawal waits for, since admission counted on all of them.
    pub(super) fn order_openings(&mut self) {
        if self.lanes.len() >= LANES || self.fixed_lanes.contains(&()) {
            return;
        }
        let mut payer = self.turn.get(&()).map(|turn| turn.operator);
        for lane in self.free_lanes() {
            let Some(count) = self.due_opening() else { return };
            let amount = self.settings().baton_value * count as u64;
            let id = self.make_batch(lane, Vec::new());
            payer = self.next_payer(payer);
            self.batches.update(&id, |batch| (batch.amount, batch.assigned) = (amount, payer));
        }
    }

    /// Adds the lanes whose batons `payout` made, now that it is buried.
    pub(super) fn open_lanes(&mut self, batch: &Batch, payout: Txid) {
        let value = self.settings().baton_value;
        for vout in (Payout::FIRST_USER_VOUT..).take(self.lanes_opened_by(batch)) {
            self.add_lane(Coin { outpoint: OutPoint::new(payout, vout), value }, batch.roster);
        }
    }
}
