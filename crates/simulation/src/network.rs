//! Messages between nodes, and from nodes to the ledgers. Any of them may be lost or late.

use cosigner::{Answer, Call, Refusal, checks};
use graph::{DepositTerms, Draft, OperatorId, RosterId, output::DepositOutput};
use ledger::bridge::{Approval, BridgeAction, Member};

use crate::{
    Seat, TICKS_PER_BLOCK, Trouble, cheats, founding::account, keel::Parcel, quay::RequestNumber,
    stage::Stage,
};

/// A lossy node's message may arrive after the node has crashed and come back.
const DELAY_TICKS_MAX: u32 = 2 * TICKS_PER_BLOCK;

impl Stage {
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
            self.note_fare_address(id, *roster);
        }
        Some(self.quay.post(arrival, self.account(seat), action))
    }

    /// Derived from the operator's own key and account, so a fare to any other address is a loss.
    fn note_fare_address(&mut self, id: OperatorId, roster: RosterId) {
        let (me, state) = (Member::Operator(id), self.quay.state());
        let refund_key = self.keypair(me).x_only_public_key().0;
        let terms = DepositTerms { account: account(me.into()).0, refund_key };
        if let Ok(context) = state.context(roster) {
            self.fare_scripts
                .insert(DepositOutput::new(context, &terms).script_pubkey().into(), id);
        }
    }

    /// Sends transactions to Keelchain once. Returns whether they will get there.
    pub(crate) fn send(&mut self, seat: impl Into<Seat>, parcel: Parcel) -> bool {
        let seat = seat.into();
        let arrival = self.reaches_keelchain(seat).then(|| self.arrival_tick(seat));
        arrival.map(|arrival| self.keel.post(arrival, parcel)).is_some()
    }

    /// One try at a call. The callee may have acted even if no answer comes.
    pub(crate) fn call(&mut self, caller: Member, callee: Member, call: &Call) -> Option<Answer> {
        let is_local = caller == callee;
        if !(is_local || (self.reaches_quay(caller) && self.reaches_quay(callee))) {
            return None;
        }
        let answer = self.answer(caller, callee, call).ok()?;
        if self.node(callee).is_honest() {
            self.signed.note_answer(
                &self.state_of(callee),
                (callee, self.node(callee).life),
                call,
                &answer,
            );
        }
        cheats::spoil(self, (callee, call), answer)
            .filter(|_| is_local || self.reaches_quay(callee))
    }

    /// What [`cosigner::Desk`] does around its [`Cosigner`].
    fn answer(&mut self, caller: Member, callee: Member, call: &Call) -> Result<Answer, Refusal> {
        if callee != caller && self.node(callee).is_ready {
            self.catch_up(callee);
        }
        let state = self.state_of(callee);
        if !self.node(callee).is_ready || self.node(callee).height < self.node(caller).height {
            return Err(Refusal::Behind);
        }
        if let Call::Seal(approval) = call {
            for coin in checks::funding(&state, *approval) {
                let found = self.keel.chain().coin(&coin.outpoint).map(|(output, _)| output.value);
                if found != Some(coin.value) || !self.reaches_keelchain(callee) {
                    return Err(Refusal::FundingUnconfirmed(coin.outpoint));
                }
            }
        }
        let node = self.node(callee);
        node.cosigner.as_ref().ok_or(Refusal::Behind)?.answer(&state, &node.feed, caller, call)
    }

    /// One try at gathering a seal for the drafts that `approval` names.
    pub(crate) fn seal(
        &mut self,
        caller: Member,
        approval: Approval,
        drafts: Vec<Draft>,
    ) -> Option<Vec<Draft>> {
        let state = self.state_of(caller);
        let (sealer, mut given) = (state.latest_context().sealer(), Vec::new());
        let sealed = state.sequencers().map(Member::Sequencer).find_map(|sequencer| {
            let Answer::Seal(shares) = self.call(caller, sequencer, &Call::Seal(approval))? else {
                return None;
            };
            let is_valid = self.node(sequencer).is_honest()
                || (drafts.iter().zip(&shares)).all(|(draft, share)| {
                    sealer.verify_share(&draft.seal_sighashes(), share).is_ok()
                });
            given.extend(is_valid.then_some(shares));
            sealer.seal(&drafts, &given)
        })?;
        self.signed.note_seal(&state, approval, &sealed);
        Some(sealed)
    }
}
