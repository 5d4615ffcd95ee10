//! Sealing Takes and Unsweeps, and what a claimant does when Quay won't seal one.

use bitcoin::Transaction;
use quay_state::{
    SequencerIndex,
    bridge::{Approval, BridgeAction, BridgeRefusal, LotId},
};
use tx_graph::{ClaimGraph, Draft, OperatorId};

use super::{By, RATE, World};
use crate::forge_seal;

impl World {
    /// Sends a claim's Take.
    pub fn take(&mut self, lot: LotId, graph: &ClaimGraph) {
        let signatures = self.state.graphs.get(&lot).unwrap().claims[&graph.operator()];
        let take = graph.take(&signatures, &self.user_script(), RATE).unwrap();
        self.send(&self.finish_take(take, graph.operator().0));
    }

    /// An approved, sealed and signed prompt Take, not yet sent.
    pub fn prompt_take(&self, operator: u16, lot: LotId) -> Result<Transaction, BridgeRefusal> {
        let approval = Approval::PromptTake { lot, operator: OperatorId(operator), fee_step: 7 };
        let sealed = self.cast.seal(self.state.approved(approval)?.remove(0))?;
        Ok(self.signed(sealed, operator).finish()?)
    }

    /// The best that `operator` can make of a Take. The seal is valid if Quay approves the Take or
    /// the cast [forges seals](crate::Cast::forges_take_seals), and is otherwise junk.
    pub fn finish_take(&self, take: Draft, operator: u16) -> Transaction {
        let approvals = self.state.lots.iter().map(|(lot, _)| Approval::Take { lot: *lot });
        let mut approved = approvals.flat_map(|it| self.state.approved(it)).flatten();
        let is_approved = approved.any(|draft| draft.seal_sighashes() == take.seal_sighashes());
        let sealed = if is_approved || self.cast.forges_take_seals {
            self.cast.seal(take)
        } else {
            forge_seal(&self.cast.context, take, &[], &self.cast.operators[usize::from(operator)])
        };
        self.signed(sealed.unwrap(), operator).finish().unwrap()
    }

    /// Has `operator` sign and store every Unsweep that Quay lacks and it can sign.
    pub fn store_unsweeps(&mut self, operator: u16) {
        let id = OperatorId(operator);
        for unsweep in Vec::from_iter(self.state.unsweeps_for(id).map(|(unsweep, _)| *unsweep)) {
            let sealed = self.sealed(Approval::Unsweep { unsweep, operator: id }).remove(0);
            let store =
                self.state.store_unsweep_request((unsweep, id), &self.signed(sealed, operator));
            self.ask(By::Operator(operator), store.unwrap()).unwrap();
        }
    }

    /// Has a sequencer store every seal that Quay lacks.
    pub fn store_take_seals(&mut self) {
        let unsealed = self.state.lots.iter().filter(|(_, lot)| self.state.lacks_take_seal(lot));
        for lot in Vec::from_iter(unsealed.map(|(id, _)| *id)) {
            let seal = self.sealed(Approval::Take { lot })[0].input_seal().unwrap().clone();
            let store = BridgeAction::StoreTakeSeal { lot, seal };
            self.ask(self.holder(SequencerIndex(0)), store).unwrap();
        }
    }
}
