//! Trying to be repaid twice for one payout.

use std::collections::BTreeSet;

use graph::{Claimant, Merge, OperatorId, Release};
use ledger::bridge::{BridgeAction, LotId, LotStatus, Member};

use super::signed;
use crate::{roles::Requests, stage::Stage};

/// The reservations that it has tried this on.
#[derive(Default)]
pub(super) struct Receipts(BTreeSet<LotId>);

impl Receipts {
    /// The honest code goes on with the claim meanwhile.
    pub(super) fn reuse(&mut self, stage: &mut Stage, id: OperatorId, requests: &mut Requests) {
        let state = stage.state_of(Member::Operator(id));
        for (&lot, row) in state.lots.iter() {
            let LotStatus::Reserved(held) = &row.status else { continue };
            let Some((_, release)) = held.releases.first() else { continue };
            if held.operator != id || !self.0.insert(lot) {
                continue;
            }
            let Release { receipts, funding, fee_rate } = release.clone();
            let others = state.lots.iter().filter(|(_, it)| it.is_free_for(Claimant::Operator(id)));
            if let Some((&lot, _)) = others.min_by_key(|(_, it)| it.output.value) {
                requests.add(BridgeAction::Release { lot, release: release.clone() });
            }
            let merge = Merge { operator: id, receipts, funding, fee_rate };
            requests.add(BridgeAction::Merge(merge.clone()));
            for receipt in &merge.receipts {
                requests.add(BridgeAction::CashIn { receipt: receipt.outpoint });
            }
            if stage.dice.u8(0..3) == 0
                && let Some(spend) =
                    merge.draft(state.founding_context()).ok().and_then(|it| signed(stage, id, it))
                && stage.keel.submit(spend)
            {
                stage.coverage.reach("cheat: spends reserved receipts");
            }
            stage.coverage.reach("cheat: reuses receipts");
        }
    }
}
