//! Members' own Keelchain nodes. A sound one is Keelchain itself, and one that lags or has forked is a copy.

use bitcoin::{FeeRate, OutPoint};
use crew::probe;
use operator::Mempool;
use quay_state::bridge::Member;
use sequencer::bridge::going_rate::last_to_fit;
use tx_graph::OperatorId;

use crate::{
    Seat, Trouble,
    keel::{Keel, OwnNodes, Parcel},
    scenario::LAG_BLOCKS_MAX,
    stage::SimulationStage,
};

impl SimulationStage {
    /// Keelchain as this seat's node has it.
    pub(crate) fn keel_of(&self, seat: impl Into<Seat>) -> &Keel {
        self.own_nodes.as_ref().and_then(|it| it.copies.get(&seat.into())).unwrap_or(&self.keel)
    }

    /// Moves each copy on by a block, just before Keelchain mines one. Troubles begin and end here.
    pub(crate) fn move_own_nodes(&mut self) {
        let now_ms = self.now_ms();
        let Some(OwnNodes { past, copies }) = &mut self.own_nodes else { return };
        past.push_front(self.keel.ledger.clone());
        past.truncate(LAG_BLOCKS_MAX.into());
        for (nth, (seat, node)) in (1..).zip(&self.nodes) {
            let had = copies.remove(seat).map(|it| it.ledger);
            let lag = (1..=LAG_BLOCKS_MAX).rfind(|it| node.has(Trouble::Lagging(*it)));
            if node.has(Trouble::Forked) {
                let mut ledger = had.unwrap_or_else(|| past[0].clone());
                ledger.mine(now_ms + nth * 1_000);
                self.coverage.reach("fault: a node mines a block of its own");
                copies.insert(*seat, Keel::new(ledger));
            } else if let Some(blocks) = lag {
                self.coverage.reach("fault: a node lags");
                // It falls behind by standing still, and loses no block.
                let height = had.as_ref().unwrap_or(&past[0]).chain().tip().height;
                let mut due = past.iter().take(blocks.into());
                let mut ledger =
                    due.rfind(|it| it.chain().tip().height >= height).unwrap_or(&past[0]).clone();
                let waiting = had.iter().flat_map(|it| it.mempool().ranking());
                waiting.flat_map(|it| it.members).for_each(|it| _ = ledger.admit(&it));
                copies.insert(*seat, Keel::new(ledger));
            }
        }
    }

    /// Gives a parcel to this seat's node, and returns what that passes on to Keelchain.
    pub(crate) fn relayed(&mut self, seat: Seat, mut parcel: Parcel) -> Option<Parcel> {
        let Some(own) = self.own_nodes.as_mut().and_then(|it| it.copies.get_mut(&seat)) else {
            return Some(parcel);
        };
        own.post(self.tick, parcel.clone());
        own.deliver(self.tick);
        let (Parcel::Each(all) | Parcel::Package(all)) = &mut parcel;
        all.retain(|it| {
            let txid = it.compute_txid();
            own.ledger.mempool().get(&txid).is_some() || own.depth_of(txid) > 0
        });
        (!self.node(seat).has(Trouble::Forked)).then_some(parcel)
    }

    /// Its node's answer to an operator's questions.
    pub(crate) fn mempool_of(&mut self, id: OperatorId, questions: &[OutPoint]) -> Mempool {
        let me = Member::Operator(id);
        let mut answer = probe::mempool(&self.keel_of(me).ledger, questions);
        if self.node(me).has(Trouble::NoEstimate) {
            self.coverage.reach("fault: a node has no estimate");
            answer.fee_rate = answer.floor.max(self.cast.context.params().normal_fee_rate);
        }
        self.keel.note_answer(id, &answer);
        answer
    }

    /// The rate that a sequencer reports.
    pub(crate) fn going_rate_of(&self, me: Member) -> FeeRate {
        let (keel, params) = (self.keel_of(me), self.cast.context.params());
        if !self.node(me).has(Trouble::NoEstimate) {
            return keel.fee_rate(1);
        }
        let bids = keel.ledger.mempool().ranking().into_iter().filter_map(|it| {
            let units = u64::try_from(it.bid.fee_units).ok()? / it.bid.vbytes;
            Some((FeeRate::from_sat_per_vb(units)?, it.bid.vbytes))
        });
        let least = probe::mempool(&keel.ledger, &[]).floor.max(params.normal_fee_rate);
        let block_vbytes = keel.ledger.rules().block_vbytes.into();
        last_to_fit(bids.collect(), block_vbytes).map_or(least, |rate| rate.max(least))
    }
}
