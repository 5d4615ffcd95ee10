//! Claims that are never finished. See `journal/unfinished-claims.md`.
//!
//! Nobody can make a claimant take its lot, and a lot under an earlier committee's seal holds up
//! the replacement of sequencers. So after a week the claim *lapses*: the lot is free again, and
//! the old claim stays valid beside any new one. Whichever takes the lot has paid for it. The
//! others are cancelled, and their operators keep their credit.
//!
//! A migration has the first chance at the lot. Each further claimant has half as long as the last,
//! so that any number of cheats hold it for about as long as two.

use std::borrow::Cow;

use tx_graph::{Claimant, OperatorId};

use crate::State;
use crate::bridge::{Lot, LotId, LotStatus, MIGRATING_BLOCKS, MIGRATION_FEE_BLOCKS, Record, Step};

/// How long a lot takes no new claim after its first has lapsed: time for a migration fee to be paid.
const MIGRATION_FIRST_BLOCKS: u32 = MIGRATION_FEE_BLOCKS;

impl State {
    /// The lapsed claims on a lot, each with its operator.
    pub fn lapsed_on(&self, id: LotId) -> impl Iterator<Item = (OperatorId, &LotStatus)> {
        let all = self.lapsed_claims.range((id, OperatorId(0))..=(id, OperatorId(u16::MAX)));
        all.map(|((_, operator), claim)| (*operator, claim))
    }

    /// The lot's status, and then its lapsed claims.
    pub fn claims_on<'a>(&'a self, lot: &'a Lot) -> impl Iterator<Item = &'a LotStatus> {
        let lapsed = self.lapsed_on(LotId(lot.output.number)).map(|(_, claim)| claim);
        [&lot.status].into_iter().chain(lapsed)
    }

    /// A copy of the lot for each of [`Self::claims_on`], with that claim as its status.
    pub fn as_claimed<'a>(&'a self, lot: &'a Lot) -> impl Iterator<Item = Cow<'a, Lot>> {
        let lapsed = self.lapsed_on(LotId(lot.output.number));
        let lapsed =
            lapsed.map(|(_, claim)| Cow::Owned(Lot { status: claim.clone(), ..lot.clone() }));
        [Cow::Borrowed(lot)].into_iter().chain(lapsed)
    }

    /// Sets the status of an operator's claim, whether or not it has lapsed.
    pub(super) fn set_claim(&mut self, id: LotId, operator: OperatorId, claim: LotStatus) {
        if self.lapsed_claims.update(&(id, operator), |it| *it = claim.clone()).is_none() {
            self.set_lot_status(id, claim);
        }
    }

    /// Schedules an operator's claim to lapse, if its lot is under an earlier committee's seal. None
    /// does within a week of that committee's end.
    pub(crate) fn time_claim(&mut self, id: LotId) {
        let Some(lot) = self.lots.get(&id) else { return };
        let ended = self.tree_rosters.iter().find(|(_, (next, _))| *next > lot.seal_roster());
        if let Some((operator, (_, (_, ended_at)))) = lot.status.operator().zip(ended) {
            let claimants = lot.answered.iter().filter(|it| **it != Claimant::Quay).count() as u32;
            let blocks = MIGRATING_BLOCKS.unbounded_shr(claimants.saturating_sub(1)).max(1);
            let at = (self.tip() + blocks).max(*ended_at + MIGRATING_BLOCKS);
            self.review_at(at, Record::Claim(id, operator));
        }
    }

    /// Whether a lot takes no new claim just now, so that a migration can have it. None can unless
    /// Quay has the stake outputs for it.
    pub(super) fn is_kept_for_migration(&self, id: LotId) -> bool {
        self.first_lapses.get(&id).is_some_and(|at| self.tip() < *at + MIGRATION_FIRST_BLOCKS)
            && (self.params().veto_is_on() || self.fresh_quay_stake_outputs(1) > 0)
    }
}

impl Step<'_> {
    /// Frees a lot if this operator's claim on it is still unfinished, and keeps the claim as
    /// lapsed. An operator claims a lot once at most, so this must be the claim that was scheduled
    /// to lapse.
    pub(crate) fn lapse_claim(&mut self, id: LotId, operator: OperatorId) {
        let claim = self.lots.get(&id).map(|lot| lot.status.clone());
        if let Some(claim) = claim.filter(|it| it.operator() == Some(operator)) {
            self.lapsed_claims.insert((id, operator), claim);
            self.set_lot_status(id, LotStatus::Free);
            let first = self.first_lapses.get(&id).copied().unwrap_or(self.tip());
            self.first_lapses.insert(id, first);
        }
    }
}
