//! Looking up rosters, past and present, and the scripts that follow from their keys.

use std::sync::Arc;

use tx_graph::{Context, Covenant, OperatorId, RosterId};

use crate::State;
use crate::bridge::{BridgeRefusal, Change, RosterVersion, Signers};

impl State {
    /// The roster that new addresses and lots are made under.
    pub fn roster_id(&self) -> RosterId {
        *self.roster_id.get(&()).expect("a bridge is founded with a roster")
    }

    /// A roster, past or present.
    pub fn roster_version(&self, roster: RosterId) -> Result<&RosterVersion, tx_graph::Error> {
        self.rosters.get(&roster).map(Arc::as_ref).ok_or(tx_graph::Error::UnknownRoster(roster))
    }

    /// A roster's scripts.
    pub fn context(&self, roster: RosterId) -> Result<&Arc<Context>, tx_graph::Error> {
        self.roster_version(roster)?.context()
    }

    /// The founders' scripts.
    pub fn founding_context(&self) -> &Arc<Context> {
        self.context(RosterId::default()).expect("founding checks the first roster")
    }

    /// The newest roster.
    pub fn latest_roster_version(&self) -> &RosterVersion {
        self.roster_versions_from_newest().next().expect("a bridge is founded with a roster")
    }

    /// The scripts of the newest roster that has any. It knows every operator that ever sat, so it
    /// serves for all that doesn't depend on a covenant: wallets, receipts, stake outputs and
    /// seals.
    pub fn latest_context(&self) -> &Arc<Context> {
        let latest = self
            .roster_versions_from_newest()
            .find_map(|roster_version| roster_version.context().ok());
        latest.expect("founding checks the first roster")
    }

    /// The roster of [`State::latest_context`].
    pub(crate) fn latest_roster(&self) -> RosterId {
        let mut ids = (0..self.rosters.len() as u32).rev().map(RosterId);
        ids.find(|id| self.context(*id).is_ok()).expect("founding checks the first roster")
    }

    fn roster_versions_from_newest(&self) -> impl Iterator<Item = &RosterVersion> {
        (0..self.rosters.len() as u32).rev().filter_map(|id| self.roster_version(RosterId(id)).ok())
    }

    /// The covenant of these signers. Deriving one takes milliseconds that no budget counts, so a
    /// lot's is remembered from its planning on.
    pub fn covenant(&self, signers: &Signers) -> Result<Arc<Covenant>, tx_graph::Error> {
        let in_use = self.lots.iter().map(|(_, lot)| &lot.signers);
        self.roster_version(signers.roster)?.covenant(signers, in_use)
    }

    /// The operators of the newest roster.
    pub fn sitting_operators(&self) -> impl Iterator<Item = OperatorId> {
        self.operators.iter().filter(|(_, operator)| operator.is_sitting()).map(|(id, _)| *id)
    }

    /// Starts the next roster, if `change` is duly signed.
    pub(crate) fn amend_roster(&mut self, change: Change) -> Result<(), BridgeRefusal> {
        let next = self.latest_roster_version().amend(change)?;
        self.begin_roster_version(next);
        Ok(())
    }

    pub(crate) fn begin_roster_version(&mut self, next: impl Into<Arc<RosterVersion>>) {
        let id = RosterId(self.roster_id().0 + 1);
        self.rosters.insert(id, next.into());
        self.roster_id.insert((), id);
        self.list_scripts_of_roster(id);
    }
}
