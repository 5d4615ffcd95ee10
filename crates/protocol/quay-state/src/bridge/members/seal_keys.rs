//! The sequencers' FROST key, which seals a rescue with one signature instead of a quorum's.
//!
//! Whenever the newest roster has no such key, its sequencers make one here, in three rounds of
//! requests. Until all of them have finished, new addresses use the seal in script, so a sequencer
//! that disrupts this DKG costs bytes and nothing else. See `journal/frost-seal.md`.

use std::sync::Arc;

use bitcoin::XOnlyPublicKey;
use signing::frost::{Contribution, Formation, Group};
use tx_graph::{RosterId, SweepPath, SweptDeposit};

use crate::bridge::{BridgeRefusal, Change, Member, Sealing, Signers, Step};
use crate::{SequencerIndex, State};

impl State {
    /// The state of the DKG that the sequencers should be running now, if any.
    pub fn seal_key_in_the_making(&self) -> Option<Arc<Formation>> {
        let roster = self.latest_roster_version().roster();
        if !self.settings().frost_rescue || roster.seal_key.is_some() {
            return None;
        }
        let begun = self.seal_formation.get(&()).filter(|it| it.members() == roster.sequencers);
        let begin = || Formation::new(roster.sequencers.clone(), self.quorum()).ok().map(Arc::new);
        begun.cloned().or_else(begin)
    }

    /// Whether `coordinator` could get the seal on a rescue of one of `roster`'s deposits.
    pub(crate) fn can_seal_rescue(&self, roster: RosterId, coordinator: SequencerIndex) -> bool {
        match self.seal_key(roster) {
            Some(key) => self.sealers(key, coordinator).is_some(),
            None => self.can_seal(roster),
        }
    }

    /// Who would seal these deposits in a plan of `coordinator`'s, for each FROST key among them: its
    /// substitutes, if they all have shares.
    pub(crate) fn sealings(
        &self,
        deposits: &[SweptDeposit],
        coordinator: SequencerIndex,
        Signers { substitutes, .. }: &Signers,
    ) -> Option<Vec<Sealing>> {
        let rescued = deposits.iter().filter(|deposit| deposit.path != SweepPath::Covenant);
        let mut keys: Vec<_> = rescued.filter_map(|it| self.seal_key(it.roster)).collect();
        keys.sort_unstable();
        let sealing = |same: &[XOnlyPublicKey]| {
            let (key, inputs) = (same[0], same.len().try_into().ok()?);
            let can_seal = self.seal_groups.get(&key)?.threshold() == substitutes.len()
                && substitutes.iter().all(|seat| self.is_share_held((key, *seat)));
            let sequencers =
                if can_seal { substitutes.clone() } else { self.sealers(key, coordinator)? };
            Some(Sealing { key, sequencers, inputs })
        };
        keys.chunk_by(PartialEq::eq).map(sealing).collect()
    }

    fn seal_key(&self, roster: RosterId) -> Option<XOnlyPublicKey> {
        self.roster_version(roster).ok()?.roster().seal_key
    }

    /// The holders of `key`'s shares that would sign in a plan of `coordinator`'s. They are chosen
    /// as substitutes are, so that a plan seldom depends on any extra sequencer.
    pub(crate) fn sealers(
        &self,
        key: XOnlyPublicKey,
        coordinator: SequencerIndex,
    ) -> Option<Vec<SequencerIndex>> {
        let group = self.seal_groups.get(&key)?;
        let has_share = |index: &SequencerIndex| self.is_share_held((key, *index));
        self.most_reliable(self.sequencers().filter(has_share), group.threshold(), coordinator)
    }

    /// Keeps the group behind the newest roster's `seal_key`, if it is one that fits the roster.
    pub(crate) fn found_seal_key(
        &mut self,
        group: Option<Arc<Group>>,
    ) -> Result<(), BridgeRefusal> {
        let roster = self.latest_roster_version().roster();
        let quorum = params::quorum(roster.sequencers.len());
        let fits = |it: &Arc<Group>| it.members() == roster.sequencers && it.threshold() == quorum;
        if roster.seal_key != group.as_ref().map(|it| it.key()) || !group.iter().all(fits) {
            return Err(BridgeRefusal::Unbuildable);
        }
        if let Some(group) = group {
            self.seal_groups.insert(group.key(), group);
        }
        Ok(())
    }
}

impl Step<'_> {
    pub(crate) fn make_seal_key(
        &mut self,
        by: SequencerIndex,
        contribution: &Contribution,
    ) -> Result<(), BridgeRefusal> {
        let formation = self.seal_key_in_the_making().ok_or(BridgeRefusal::Unknown)?;
        let sender = self.key_of(Member::Sequencer(by)).ok_or(BridgeRefusal::NotASequencer)?;
        let mut formation = Arc::unwrap_or_clone(formation);
        formation.take(&sender, contribution.clone()).map_err(|_| BridgeRefusal::AlreadyDone)?;
        if !formation.missing().is_empty() {
            self.seal_formation.insert((), Arc::new(formation));
            return Ok(());
        }
        let group = formation.finish().map_err(|_| BridgeRefusal::Unbuildable)?;
        self.amend_roster(Change::SealKey(group.key()))?;
        self.seal_groups.insert(group.key(), Arc::new(group));
        self.seal_formation.remove(&());
        Ok(())
    }
}
