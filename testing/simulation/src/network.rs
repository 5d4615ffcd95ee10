//! Which messages get through, and those from nodes to the ledgers. Any of them may be lost or late.

use quay_state::bridge::{BridgeAction, Member};
use quay_state::{Expiry, USUAL_LIFETIME};
use tx_graph::{DepositTerms, OperatorId, RosterId, output::DepositOutput};

use crate::{
    Seat, TICKS_PER_BLOCK, Trouble, founding::account, keel::Parcel, quay::RequestNumber,
    stage::SimulationStage,
};

/// A lossy node's message may arrive after the node has crashed and come back.
const DELAY_TICKS_MAX: u32 = 2 * TICKS_PER_BLOCK;

impl SimulationStage {
    /// Whether one message gets between this node and the others.
    pub(crate) fn reaches_quay(&mut self, seat: impl Into<Seat>) -> bool {
        self.reaches(seat.into(), Trouble::OffQuay)
    }

    /// Whether one call of this node's gets to Keelchain.
    pub(crate) fn reaches_keelchain(&mut self, seat: impl Into<Seat>) -> bool {
        self.reaches(seat.into(), Trouble::OffKeelchain)
    }

    fn reaches(&mut self, seat: Seat, cut: Trouble) -> bool {
        let node = &self.nodes[&seat];
        node.is_running() && !node.has(cut) && (!node.has(Trouble::Lossy) || self.dice.u8(0..3) > 0)
    }

    fn arrival_tick(&mut self, seat: Seat) -> u32 {
        let is_late = self.node(seat).has(Trouble::Lossy) && self.dice.bool();
        self.tick + if is_late { self.dice.u32(1..=DELAY_TICKS_MAX) } else { self.lags().into() }
    }

    /// Sends a request to Quay once. It has no number if it is lost.
    pub(crate) fn request(
        &mut self,
        seat: impl Into<Seat>,
        action: BridgeAction,
    ) -> Option<RequestNumber> {
        let seat = seat.into();
        let arrival = self.reaches_quay(seat).then(|| self.arrival_tick(seat))?;
        if let (Seat::Member(Member::Operator(id)), BridgeAction::OpenAddress { roster, .. }) =
            (seat, &action)
        {
            self.note_migration_fee_address(id, *roster);
        }
        if self.node(seat).is_honest() {
            self.pace.stir(self.tick);
        }
        let expiry = match self.own_nodes {
            Some(_) => Expiry::after(self.now_ms(), USUAL_LIFETIME),
            None => Expiry::LATEST,
        };
        Some(self.quay.post_expiring((arrival, expiry), self.account(seat), action.into()))
    }

    /// Derived from the operator's own key and account, so a migration fee to any other address is
    /// a loss.
    fn note_migration_fee_address(&mut self, id: OperatorId, roster: RosterId) {
        let (me, state) = (Member::Operator(id), self.quay.state());
        let refund_key = self.keypair(me).x_only_public_key().0;
        let terms = DepositTerms::new(account(me.into()).0, refund_key);
        if let Ok(context) = state.context(roster) {
            self.migration_fee_scripts
                .insert(DepositOutput::new(context, &terms).script_pubkey().into(), id);
        }
    }

    /// Sends transactions to Keelchain once. Returns whether they will get there.
    pub(crate) fn send(&mut self, seat: impl Into<Seat>, parcel: Parcel) -> bool {
        let seat = seat.into();
        let arrival = self.reaches_keelchain(seat).then(|| self.arrival_tick(seat));
        if let Some(arrival) = arrival
            && let Some(parcel) = self.relayed(seat, parcel)
        {
            self.keel.post(arrival, parcel);
        }
        arrival.is_some()
    }
}
