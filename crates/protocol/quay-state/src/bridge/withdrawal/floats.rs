//! What each operator says that it can front. Quotes (`forecast`) and the room for withdrawals with
//! a deadline (`liquidity`) go by this.

use params::KeelHeight;
use tx_graph::OperatorId;

use crate::State;
use crate::bridge::{BridgeRefusal, Float, Reservation, Step};

/// A Take's coin is cut to fit in the block after it, and funds Payouts in the next.
pub(super) const TAKE_TO_PAYOUT_BLOCKS: u32 = 2;

impl State {
    /// The reports of the operators that are likely to pay.
    pub(super) fn reported_floats(&self) -> impl Iterator<Item = (OperatorId, &Float)> {
        self.likely_payers().filter_map(|id| Some((id, self.floats.get(&id)?)))
    }

    /// The block in which a reserved lot should be taken. Its Claim was made a burial after a Payout.
    pub(super) fn expected_take(&self, held: &Reservation, float: &Float) -> KeelHeight {
        let release = self.spender(&held.release_connector);
        let claimed = release.map_or(self.tip() + 1u32, |by| by.height);
        claimed + float.repayment_blocks.saturating_sub(self.params().burial_blocks)
    }
}

impl Step<'_> {
    pub(crate) fn report_float(
        &mut self,
        operator: OperatorId,
        float: &Float,
    ) -> Result<(), BridgeRefusal> {
        self.check_serving(operator)?;
        self.floats.insert(operator, float.clone());
        Ok(())
    }
}
