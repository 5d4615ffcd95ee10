//! What a lender and its customer do. The stranger is the lender.

use bitcoin::Amount;
use quay_state::Action;
use quay_state::bridge::{AdvanceOffer, BridgeAction, BridgeRefusal};
use tx_graph::Coin;

use super::{By, World};

impl World {
    /// The user goes over to its fast address, and gives the lender `float` to make them with.
    pub fn open_fast(&mut self, float: Amount) {
        self.fast = true;
        let opening = BridgeAction::open(self.state.roster_id(), self.terms());
        let gift = Action::transfer(By::Stranger.key().id(), float);
        for action in [opening.into(), gift] {
            assert!(self.request(By::User, self.state.rules().fee, action).is_accepted());
        }
    }

    /// An offer with no limit, for deposits that share their newest plan.
    pub fn advance_offer(&self, deposits: &[Coin]) -> AdvanceOffer {
        let plan = self.state.plans.get(&self.plan_of(deposits[0])).unwrap();
        AdvanceOffer {
            tip: self.state.keelchain().tip.hash,
            sweep: plan.txid,
            sweep_fee_each: plan.fee_each,
            limit: Amount::MAX_MONEY,
            deposits: deposits.iter().map(|coin| coin.outpoint).collect(),
        }
    }

    pub fn advance(&mut self, deposits: &[Coin]) -> Result<(), BridgeRefusal> {
        self.ask(By::Stranger, BridgeAction::Advance(self.advance_offer(deposits))).map(drop)
    }
}
