//! What must be so once the faults have healed.

use bitcoin::Amount;
use graph::Claimant;
use ledger::bridge::{Hold, LotStatus, Tenure};

use super::{Books, Violation};
use crate::{roles::Users, stage::Stage};

impl Books {
    /// Some work that is not over yet. A cheat's own claims may stay unfinished for ever.
    pub(crate) fn unfinished(&self, stage: &Stage, users: &Users) -> Option<String> {
        let (keel, state) = (&stage.keel, stage.quay.state());
        let deposit = users.deposits.iter().find(|it| {
            let outpoint = it.coin.outpoint;
            match keel.chain().spender(&outpoint) {
                Some(by) if self.newest.sweeps.contains_key(&by.transaction.txid) => {
                    !self.accounts.minted.contains_key(&outpoint)
                }
                Some(_) => !keel.is_spent_for_good(&outpoint) || state.watches.contains(&outpoint),
                None => {
                    keel.depth_of(outpoint.txid) > 0 || !keel.is_spent_for_good(&it.purse.outpoint)
                }
            }
        });
        let mut parts = self.accounts.withdrawals.values().flat_map(|asked| &asked.parts);
        let withdrawal = parts.find(|(_, part)| part.end.is_none());
        let lot = state.lots.iter().find(|(_, lot)| match &lot.status {
            LotStatus::Free | LotStatus::Planned(_) => false,
            LotStatus::Reserved(held) => stage.is_honest(held.operator),
            LotStatus::Released { operator, .. } => stage.is_honest(*operator),
            LotStatus::Escaping { .. } | LotStatus::Rolling(_) => true,
        });
        let claim =
            self.newest.gates.values().chain(self.buried.gates.values()).find(|(tag, _)| {
                let lot = state
                    .lots
                    .get(&ledger::bridge::LotId(tag.lot))
                    .filter(|it| it.plan().is_none());
                lot.is_some_and(|it| {
                    !it.answered.contains(&tag.claimant) || tag.claimant == Claimant::Quay
                })
            });
        let mut receipts = state.receipts.iter();
        let merge = receipts
            .find(|((id, _), it)| stage.is_honest(*id) && matches!(it.hold, Hold::Merge { .. }));
        // Only a cheat, an operator too poor to buy seeds, or the loss of a sequencer that signed it
        // can keep a lot from being rolled.
        let must_roll = self.is_liquid
            && stage.nodes.values().all(|node| node.is_honest())
            && !state.lots.iter().any(|(_, lot)| state.has_lost_a_stand_in(&lot.signers));
        let mut operators = state.operators.iter();
        let leaver = operators.find(|(_, it)| must_roll && it.tenure == Tenure::Leaving);
        (deposit.map(|it| format!("deposit {} is neither minted nor refunded", it.coin.outpoint)))
            .or(withdrawal.map(|(id, _)| format!("withdrawal {id} is neither paid nor reclaimed")))
            .or(lot.map(|(id, lot)| format!("lot {id} is still {:?}", lot.status)))
            .or(claim.map(|(tag, _)| format!("{tag:?} has no buried Challenge")))
            .or(leaver.map(|(id, _)| format!("operator {id} waits for {:?}", state.ties_of(*id))))
            .or(merge.map(|((_, receipt), _)| format!("receipt {receipt} is not merged")))
    }

    /// With no work left, each honest operator has had back all that it earned, or holds receipts
    /// for the rest.
    pub(crate) fn close(&self, stage: &Stage) -> Result<(), Violation> {
        let state = stage.quay.state();
        if let Some(withdrawal) = self.accounts.misread() {
            return Err(Violation::Withdrawal {
                withdrawal,
                reason: "is not what its user asked for",
            });
        }
        for operator in self.accounts.operators().filter(|id| stage.is_honest(*id)) {
            let (earned, got) = self.standing(operator);
            let is_real = |outpoint| stage.keel.chain().coin(&outpoint).is_some();
            let keys = self.accounts.keys_of(operator).into_iter();
            let receipts = keys
                .flat_map(|id| state.receipts_of(id))
                .filter(|(coin, _)| is_real(coin.outpoint));
            if got + receipts.map(|(_, it)| it.credit).sum::<Amount>() != earned {
                return Err(Violation::Wronged { operator, reason: "is not owed what it earned" });
            }
        }
        Ok(())
    }
}
