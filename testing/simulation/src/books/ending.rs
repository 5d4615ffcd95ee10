//! What must be true at the end of a run, once the faults have healed.

use bitcoin::Amount;
use quay_state::{
    State,
    bridge::{ExitBlockers, Lot, LotId, LotStatus, OperatorStatus},
};
use tx_graph::{Claimant, OperatorId};

use super::Books;
use crate::{Violation, roles::Users, stage::SimulationStage};

/// Over 10,000 times what a claim costs at the normal rate, which is the bar of operators' policy.
const WORTH_ITS_FEES: Amount = Amount::from_int_btc(2);
/// Beside its timelock, a claim has this many burials to end in, or to be followed by the next.
const BURIALS_A_CLAIM: u16 = 2;

impl Books {
    /// Some work that is not over yet, other than repaying operators. A cheat's own claims may stay
    /// unfinished for ever.
    pub(crate) fn unfinished(&self, stage: &SimulationStage, users: &Users) -> Option<String> {
        (self.open_deposit(stage, users))
            .or_else(|| Some(format!("lot {} is not unswept", self.buried.overdue_lots.first()?)))
            .or_else(|| self.open_withdrawal())
            .or_else(|| busy_lot(stage))
            .or_else(|| uncommitted_block(stage))
            .or_else(|| self.unchallenged_claim(stage))
            .or_else(|| self.waiting_exiting_operator(stage))
            .or_else(|| super::closed_lots::find_unmigrated(stage).filter(|_| self.is_liquid))
    }

    /// Something that an honest operator's repayment still waits for.
    pub(crate) fn unrepaid(&self, stage: &SimulationStage) -> Option<String> {
        claimed_lot(stage)
            .or_else(|| unmerged_receipt(stage))
            .or_else(|| self.must_repay.then(|| unspent_credit(stage))?)
    }

    /// Whether honest operators that must be repaid are still getting lots. A receipt claims one
    /// for each burial, and what is left has one cut, so small lots can take any time in all.
    pub(crate) fn is_repaying(&self, stage: &SimulationStage) -> bool {
        let state = stage.quay.state();
        let params = state.params();
        let blocks = u32::from(params.take_blocks + BURIALS_A_CLAIM * params.burial_blocks);
        let is_released = |state: &State, id| {
            let status = state.lots.get(id).map(|lot| &lot.status);
            matches!(status, Some(LotStatus::Released { operator, .. }) if stage.is_honest(*operator))
        };
        let pairs = stage.quay.log.iter().zip(stage.quay.log.iter().skip(1)).rev();
        let mut recent = pairs.take_while(|(_, it)| state.tip().since(it.state.tip()) <= blocks);
        self.must_repay
            && recent.any(|(parent, block)| {
                let mut lots = block.state.lots.iter();
                lots.any(|(id, _)| is_released(&block.state, id) && !is_released(&parent.state, id))
            })
    }

    fn open_deposit(&self, stage: &SimulationStage, users: &Users) -> Option<String> {
        let (keel, state) = (&stage.keel, stage.quay.state());
        let open = users.deposits.iter().find(|it| {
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
        })?;
        Some(format!("deposit {} is neither minted nor refunded", open.coin.outpoint))
    }

    fn open_withdrawal(&self) -> Option<String> {
        let mut parts = self.accounts.withdrawals.values().flat_map(|asked| &asked.parts);
        let (id, _) = parts.find(|(_, part)| part.end.is_none())?;
        Some(format!("withdrawal {id} is neither paid nor reclaimed"))
    }

    fn unchallenged_claim(&self, stage: &SimulationStage) -> Option<String> {
        let state = stage.quay.state();
        let mut claims =
            self.newest.take_connectors.values().chain(self.buried.take_connectors.values());
        let (tag, _) = claims.find(|(tag, _)| {
            let lot = state.lots.get(&LotId(tag.lot)).filter(|it| it.plan().is_none());
            lot.is_some_and(|it| {
                !it.answered.contains(&tag.claimant) || tag.claimant == Claimant::Quay
            })
        })?;
        Some(format!("{tag:?} has no buried Challenge"))
    }

    fn waiting_exiting_operator(&self, stage: &SimulationStage) -> Option<String> {
        let state = stage.quay.state();
        // An operator that is too poor to buy stake outputs can keep a lot from being migrated.
        let (id, _) = state.operators.iter().find(|(id, it)| {
            self.is_liquid
                && stage.is_honest(**id)
                && it.operator_status == OperatorStatus::Leaving
                && !awaits_withdrawals(&state, **id)
                && !awaits_unsweeps(stage, **id)
                && !awaits_a_cheat(stage, **id)
        })?;
        Some(format!("operator {id} waits for {:?}", state.exit_blockers_of(*id)))
    }

    /// With no work left, each honest operator has had back all that it earned, or holds receipts
    /// for the rest.
    pub(crate) fn close(&self, stage: &SimulationStage) -> Result<(), Violation> {
        let state = stage.quay.state();
        if let Some(withdrawal) = self.accounts.misread() {
            return Err(Violation::Withdrawal {
                withdrawal,
                reason: "is not what its user asked for",
            });
        }
        if let Some(lot) = super::closed_lots::find(stage) {
            return Err(Violation::Closed(lot));
        }
        if let Some(lot) = super::closed_lots::find_without_escape(stage) {
            return Err(Violation::NoEscape(lot));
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

fn busy_lot(stage: &SimulationStage) -> Option<String> {
    let state = stage.quay.state();
    let (id, lot) = state.lots.iter().find(|(_, lot)| match &lot.status {
        // It must open to honest operators, but only once the cheat's hold has lapsed.
        LotStatus::Free if state.cut_for(lot).is_some_and(|id| !stage.is_honest(id)) => true,
        // A lot stays free until its Redeem is buried.
        LotStatus::Free => stage.keel.chain().spender(&lot.output.outpoint).is_some(),
        LotStatus::Planned(_) | LotStatus::Reserved(_) | LotStatus::Released { .. } => false,
        LotStatus::Escaping { .. } | LotStatus::Migrating(_) => true,
    })?;
    Some(format!("lot {id} is still {:?}", lot.status))
}

fn claimed_lot(stage: &SimulationStage) -> Option<String> {
    let state = stage.quay.state();
    let mut lots = state.lots.iter();
    let (id, lot) =
        lots.find(|(_, it)| it.status.operator().is_some_and(|id| stage.is_honest(id)))?;
    Some(format!("lot {id} is still {:?}", lot.status))
}

fn unmerged_receipt(stage: &SimulationStage) -> Option<String> {
    let state = stage.quay.state();
    let mut receipts = state.receipts.iter();
    let ((_, receipt), _) = receipts.find(|((id, _), it)| stage.is_honest(*id) && !it.is_free())?;
    Some(format!("receipt {receipt} is not merged or cashed"))
}

fn unspent_credit(stage: &SimulationStage) -> Option<String> {
    let state = stage.quay.state();
    state.sitting_operators().filter(|id| stage.is_honest(*id)).find_map(|id| {
        let credit: Amount = state.receipts_of(id).map(|(_, it)| it.credit).sum();
        let largest = state.lots.iter().map(|(_, lot)| lot.output.value).max()?;
        // Gathering makes lots that are larger than any that a seed draws, and worth saving up for.
        let is_saving = largest > credit.max(state.settings().batch_max / 10);
        let least = if is_saving { WORTH_ITS_FEES.max(credit / 8) } else { WORTH_ITS_FEES };
        let (lot, _) = state.lots.iter().find(|(_, lot)| {
            lot.is_free_for(Claimant::Operator(id)) && (least..=credit).contains(&lot.output.value)
        })?;
        Some(format!("operator {id} has a credit of {credit}, and has not claimed lot {lot}"))
    })
}

/// Whether a cheat may hold an exiting operator. With the veto on, any cheat can refuse a migration.
/// Otherwise only its unfinished claims can, for a week, which is longer than a run.
fn awaits_a_cheat(stage: &SimulationStage, exiting_operator: OperatorId) -> bool {
    let state = stage.quay.state();
    let mut claimants = state.lots_tying(exiting_operator).filter_map(|lot| lot.status.operator());
    match state.params().veto_is_on() {
        true => stage.operators().any(|id| !stage.is_honest(id)),
        false => claimants.any(|id| !stage.is_honest(id)),
    }
}

/// Whether all that holds an exiting operator is the lots of Sweeps that a reorg left without a
/// deposit, and that will be overdue within a week. It stays to sign their Unsweeps, which the
/// `unsweeps` tests wait for.
fn awaits_unsweeps(stage: &SimulationStage, exiting_operator: OperatorId) -> bool {
    let state = stage.quay.state();
    let plans = state.lots_tying(exiting_operator).filter_map(|lot| state.plans.get(&lot.plan()?));
    let unminable = plans.filter(|plan| {
        plan.sweep.due().is_some_and(|due| state.keelchain().buried.height <= due)
            && plan.sweep.deposits.iter().any(|it| stage.keel.depth_of(it.coin.outpoint.txid) == 0)
    });
    let lots = unminable.count();
    lots > 0
        && !state.params().veto_is_on()
        && state.exit_blockers_of(exiting_operator)
            == ExitBlockers { lots, ..ExitBlockers::default() }
}

/// Whether all that holds an exiting operator is lots that have lost a signer's key, and that no
/// claimant has earned yet. Only a claim can spend such a lot, and only more withdrawals can pay
/// for that.
fn awaits_withdrawals(state: &State, exiting_operator: OperatorId) -> bool {
    let credit_of = |key| {
        let own =
            state.receipts.iter().filter(|(it, _)| state.rotated_to(it.0) == state.rotated_to(key));
        own.map(|(_, receipt)| receipt.credit).sum::<Amount>()
    };
    let is_earned = |lot: &Lot| {
        let mut keys = state.serving_operators();
        keys.any(|id| lot.is_free_for(Claimant::Operator(id)) && credit_of(id) >= lot.output.value)
    };
    let unearned = state.lots.iter().filter(|(_, lot)| {
        lot.plan().is_none()
            && lot.stake_outputs.contains_key(&Claimant::Operator(exiting_operator))
            && state.has_lost_a_substitute(&lot.signers)
            && !is_earned(lot)
    });
    let lots = unearned.count();
    // It saves its receipts for those lots.
    let receipts = state.receipts_of(exiting_operator).count();
    lots > 0
        && state.exit_blockers_of(exiting_operator)
            == ExitBlockers { lots, receipts, ..ExitBlockers::default() }
}

/// No run loses a block, so every commitment is Quay's own, and the last is buried in the end.
fn uncommitted_block(stage: &SimulationStage) -> Option<String> {
    let state = stage.quay.state();
    let row = state.committing.get(&())?;
    if let Some((commitment, _)) = state.adopted_commitment.get(&()) {
        return Some(format!("Quay took its own commitment {} for another's", commitment.txid));
    }
    (row.wanted > row.buried)
        .then(|| format!("Quay's block {} has no buried commitment", row.wanted))
}
