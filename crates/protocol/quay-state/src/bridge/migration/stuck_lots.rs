//! Stuck lots: those that keep an old seal in use or an exiting operator waiting, and that no
//! migration is likely to move, so that they must be claimed. With the veto on, one missing signer
//! is enough for that. With it off, the lot's migration must have failed with nobody to blame, or be
//! a week late.

use std::sync::Arc;

use params::KeelHeight;
use tx_graph::{OperatorId, RosterId};

use crate::State;
use crate::bridge::{Lot, LotId, Member, Vault};

/// How long migrations are given: a week of ten-minute blocks. Migrating the largest vault takes
/// four days if nobody hinders it.
pub(crate) const MIGRATING_BLOCKS: u32 = 1_008;

/// Tells stuck lots from the rest. Make one for each pass over the vault.
pub struct StuckLots<'a> {
    state: &'a State,
    /// The first roster of the sitting committee.
    resealed: RosterId,
    /// The first roster of the newest committee that began longer ago than migrations take.
    long_resealed: RosterId,
    /// The exiting operators, and whether each has waited longer than migrations take.
    exiting_operators: Vec<(OperatorId, bool)>,
    /// The operators that can't sign a migration now: gone, ejected or unavailable.
    away: Vec<OperatorId>,
}

impl<'a> StuckLots<'a> {
    /// Notes which operators are exiting, and which can't sign.
    pub fn new(state: &'a State) -> Self {
        let operators = || state.operators.iter();
        let exiting_operators = operators()
            .filter(|(_, it)| it.is_serving())
            .filter_map(|(id, it)| Some((*id, state.tip().since(it.left_at?) > MIGRATING_BLOCKS)));
        let away = operators()
            .filter(|(id, it)| !it.is_serving() || state.is_unavailable(Member::Operator(**id)));
        let mut replacements = state.tree_rosters.iter().rev().map(|(_, it)| *it);
        let long_ago = replacements.find(|(_, at)| state.tip().since(*at) > MIGRATING_BLOCKS);
        Self {
            state,
            resealed: state.resealed_roster(),
            long_resealed: long_ago.map(|(roster, _)| roster).unwrap_or_default(),
            exiting_operators: exiting_operators.collect(),
            away: away.map(|(id, _)| *id).collect(),
        }
    }

    /// Whether `lot` keeps an earlier seal in use or an exiting operator waiting, and either lacks
    /// a signer for its migration or has not been migrated when it should have been.
    pub fn includes(&self, lot: &Lot) -> bool {
        let waiting = self.exiting_operators.iter().filter(|it| self.state.is_tied_to(lot, it.0));
        let is_overdue = waiting.map(|(_, is_overdue)| *is_overdue).max();
        (is_overdue.is_some() || lot.seal_roster() < self.resealed)
            && (is_overdue == Some(true)
                || lot.seal_roster() < self.long_resealed
                || lot.cooldown_until > KeelHeight::default()
                || self.lacks_a_signer(lot))
    }

    /// Whether `lot` can't be migrated now: it can't be rescued, and one of its signers is gone,
    /// ejected, unavailable or replaced.
    pub fn lacks_a_signer(&self, lot: &Lot) -> bool {
        (self.away.iter().any(|id| lot.signers.operators.contains(id))
            || self.state.has_lost_a_substitute(&lot.signers))
            && !self.state.can_rescue_lots(lot.signers.roster)
    }

    /// Whether there is a stuck lot that `operator` could claim or redeem now.
    pub fn await_claim_by(&self, operator: OperatorId) -> bool {
        self.free_in(&self.state.vault()).any(|(_, lot)| self.state.is_open_to(lot, operator))
    }

    /// The stuck lots that are free. [`Self::includes`] reads only what a group's lots share.
    pub fn free_in(&self, vault: &Vault<'a>) -> impl Iterator<Item = (LotId, &'a Arc<Lot>)> {
        vault.free_groups().filter(|it| self.includes(it.sample)).flat_map(|it| it.lots())
    }
}
