//! An operator that has given up its seat: what still needs it, and paying it off once nothing does.

use serde::Serialize;
use tx_graph::{Claimant, OperatorId, RosterId};

use crate::bridge::{
    BridgeEvent, Hold, Lot, MIGRATING_BLOCKS, Member, OperatorStatus, ReceiptSpend, Row, Signers,
    Step, Task,
};
use crate::budget::READ;
use crate::{SequencerIndex, State};

/// What an exiting operator waits for before it gets its bond back.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct ExitBlockers {
    /// Lots that it could claim, or that may need its signature to move. Planned ones count until
    /// their Unsweep is signed, or if they can have none, until their deposits have timed out. Those
    /// that another key claims, or that only others can, count until a week after its seat was given up.
    pub lots: usize,
    /// Its approved Payouts that could still be mined.
    pub payouts: usize,
    /// Its receipts, which only it can cash. Frozen ones don't count, since nobody can.
    pub receipts: usize,
    /// Approved Merges that would give it a new receipt.
    pub merges: usize,
    /// Its stakes in the Take connectors of claims whose lots were spent another way.
    pub stakes: usize,
    /// Its earlier keys that are still exiting, and whose false claims would cost its bond.
    pub earlier_keys: usize,
    /// Blocks until no deposit made before the operator left can still need it. This is zero unless
    /// the veto is on, when sweeping a deposit needs most of its address's operators.
    pub deposit_blocks: u32,
}

impl State {
    /// Whether an exiting operator signed the lot, has a Claim on it, or has a path to it with the
    /// seal. It may be the only honest operator that has one.
    pub(crate) fn is_tied_to(&self, lot: &Lot, id: OperatorId) -> bool {
        lot.stake_outputs.contains_key(&Claimant::Operator(id))
            || lot.signers.operators.contains(&id)
            || self.has_redeem_path(lot, id)
    }

    /// The lots that [`ExitBlockers::lots`] counts.
    pub fn lots_tying(&self, id: OperatorId) -> impl Iterator<Item = &Lot> {
        // Nobody can make a claimant finish, so another key's claim blocks the exit only for a
        // time. That time starts when the operator's newest key leaves: until then this key holds
        // no bond, and loses nothing by waiting.
        let vacated_at = self.operators.get(&self.rotated_to(id)).and_then(|it| it.left_at);
        let is_overdue = vacated_at.is_some_and(|at| self.tip().since(at) > MIGRATING_BLOCKS);
        let is_anothers = move |lot: &Lot| lot.status.operator().is_some_and(|it| it != id);
        // Nor can anyone be made to sign a migration, which is all that it could do for such a lot.
        let is_left_to_others = move |lot: &Lot| {
            self.params().veto_is_on()
                && !lot.stake_outputs.contains_key(&Claimant::Operator(id))
                && !self.lacks_claims(lot)
        };
        self.lots.iter().map(|(_, lot)| &**lot).filter(move |lot| {
            self.is_tied_to(lot, id)
                && !lot.plan().is_some_and(|plan| self.is_forlorn(plan))
                && !(is_overdue && (is_anothers(lot) || is_left_to_others(lot)))
        })
    }

    /// What still depends on an operator.
    pub fn exit_blockers_of(&self, id: OperatorId) -> ExitBlockers {
        let attempts = self.attempts.iter().map(|(_, attempt)| &attempt.payer);
        let payouts = attempts.filter(|it| it.offer_by(id).is_some());
        let left_at = self.operators.get(&id).and_then(|it| it.left_at);
        let needed_until = left_at.map(|at| at + self.params().refund_blocks);
        let needed_until = needed_until.filter(|_| self.params().veto_is_on());
        let receipts = self.receipts_of(id).filter(|(_, it)| it.hold != Some(Hold::Frozen));
        let merges = (self.receipt_spends.iter())
            .filter(|(_, it)| matches!(it, ReceiptSpend::Merge { merge, .. } if merge.to == id));
        let overdue_lots: usize = self.unsweeps_for(id).map(|(_, it)| it.unsweep.lot_count()).sum();
        ExitBlockers {
            lots: self.lots_tying(id).count() + overdue_lots,
            payouts: payouts.count(),
            receipts: receipts.count(),
            merges: merges.count(),
            stakes: self.stakes_of(id).count(),
            earlier_keys: self.earlier_keys(id).count(),
            deposit_blocks: needed_until.map_or(0, |until| until.since(self.tip())),
        }
    }

    /// The exiting operators that help to sweep a deposit of `roster`, if `signers` are too few.
    pub(crate) fn exiting_operators_needed(
        &self,
        roster: RosterId,
        (coordinator, signers): (SequencerIndex, &Signers),
    ) -> Vec<OperatorId> {
        let Ok(roster_version) = self.roster_version(roster) else { return Vec::new() };
        let owners = &roster_version.roster().operators;
        let present = signers.operators.iter().filter(|id| owners.contains_key(id)).count();
        let lacking = self.params().assisting_operators(owners.len()).saturating_sub(present);
        let can_help = |id: &OperatorId| {
            self.operators.get(id).is_some_and(|it| it.is_serving() && !it.is_sitting())
                && !self.is_left_out_by(Member::Operator(*id), coordinator)
        };
        owners.keys().copied().filter(can_help).take(lacking).collect()
    }
}

impl Step<'_> {
    pub(super) fn begin_leaving(&mut self, id: OperatorId, rotated_to: Option<OperatorId>) {
        self.consents.remove(&id);
        if self.nominees.contains(&id) {
            self.nominees.remove(&id);
        }
        let leaving = (OperatorStatus::Leaving, rotated_to, Some(self.tip()));
        self.operators.update(&id, |it| (it.operator_status, it.rotated_to, it.left_at) = leaving);
    }

    /// Returns the bond of each exiting operator that has no exit blockers. A lot's row lasts until
    /// its spend is buried, so no reorg can bring back a lot that the operator could claim.
    pub(crate) fn retire_exiting_operators(&mut self) {
        let visit = |step: &mut Self, id| {
            if step.check_serving(id).is_err() || step.check_sitting(id).is_ok() {
                return Some(READ);
            }
            let rows = step.lots.len() + step.attempts.len() + step.receipt_spends.len();
            let cost = READ * (rows + step.receipts_of(id).count());
            if step.exit_blockers_of(id) == ExitBlockers::default() {
                step.retire(id);
            }
            Some(cost)
        };
        self.walk(Task::RetireExitingOperators, |it| &it.operators, visit);
    }

    fn retire(&mut self, id: OperatorId) {
        let paid = self.operators.update(&id, |operator| {
            operator.operator_status = OperatorStatus::Gone;
            (operator.account, std::mem::take(&mut operator.bond))
        });
        let Some((account, bond)) = paid else { return self.miss(Row::Operator(id)) };
        self.credit(account, bond);
        self.away_since.remove(&Member::Operator(id));
        self.retired_seats.remove(&id);
        self.coins_aside.remove(&id);
        self.floats.remove(&id);
        self.emit(BridgeEvent::Retired { operator: id, bond });
    }
}
