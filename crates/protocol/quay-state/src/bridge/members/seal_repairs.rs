//! Gives a new sequencer its seat's share of each earlier FROST key, which older deposit addresses
//! name for good. See `journal/share-repair.md`.

use std::sync::Arc;

use bitcoin::XOnlyPublicKey;
use signing::frost::{Group, Repair, RepairMessage};

use crate::bridge::{BridgeRefusal, Member, Step};
use crate::{Digest, SequencerIndex, State};

/// A FROST key, and a seat.
type Share = (XOnlyPublicKey, SequencerIndex);

/// How many repairs run at once. Each takes tens of milliseconds of a helper's time in a block.
const REPAIRS_AT_ONCE: usize = 8;
/// A repair takes four blocks. One that isn't done in this many begins again with other helpers.
const TRY_BLOCKS: u32 = 24;

impl State {
    /// A FROST key with all who have been given its shares.
    pub fn seal_group(&self, key: XOnlyPublicKey) -> Option<Arc<Group>> {
        let group = self.seal_groups.get(&key)?;
        let done = self.repairs_of(key).filter(|it| it.holder().is_some());
        let heirs = Vec::from_iter(done.filter_map(|it| it.heir().ok()));
        Some(if heirs.is_empty() { group.clone() } else { Arc::new(group.with_heirs(heirs)) })
    }

    /// The repairs that the sequencers should be running now.
    pub fn seal_repairs_due(&self) -> impl Iterator<Item = (Share, Repair)> {
        let keys = self.seal_groups.iter().map(|(key, _)| *key);
        let shares = keys.flat_map(|key| self.sequencers().map(move |seat| (key, seat)));
        shares.filter_map(|share| Some((share, self.repair_due(share)?))).take(REPAIRS_AT_ONCE)
    }

    /// Whether the seat's present holder can sign with that key.
    pub(super) fn is_share_held(&self, share @ (key, seat): Share) -> bool {
        self.key_of(Member::Sequencer(seat)).is_some_and(|own| {
            self.seal_groups.get(&key).is_some_and(|group| group.members().contains(&own))
                || self.seal_repairs.get(&share).is_some_and(|it| it.holder() == Some(own))
        })
    }

    /// A repair begins again whenever its helpers change, as they do if one is listed as silent.
    fn repair_due(&self, share @ (key, seat): Share) -> Option<Repair> {
        // Any heir may be a cheat, and keeps its share once it is replaced. With the cheats among
        // the key's makers, heirs must never have a quorum's.
        let seats_max = self.quorum().saturating_sub(self.cheats_max() + 1);
        let begun = self.seal_repairs.get(&share);
        if self.is_share_held(share)
            || (begun.is_none() && self.repairs_of(key).count() >= seats_max)
        {
            return None;
        }
        let key_at = |seat| self.key_of(Member::Sequencer(seat));
        let helpers = self.repair_helpers(share)?.into_iter().filter_map(key_at).collect();
        let new = Repair::new(key, (seat.0, key_at(seat)?), helpers);
        Some(begun.filter(|it| it.id() == new.id()).cloned().unwrap_or(new))
    }

    /// Those who would seal, and after that a new draw for each try. A helper can spoil a repair with
    /// nothing to show which one did.
    fn repair_helpers(&self, share @ (key, seat): Share) -> Option<Vec<SequencerIndex>> {
        let sealers = self.sealers(key, seat)?;
        let (_, (_, replaced_at)) = self.tree_rosters.iter().next_back()?;
        let tries = self.tip().since(*replaced_at) / TRY_BLOCKS;
        if tries == 0 {
            return Some(sealers);
        }
        let mut drawn = Vec::from_iter(self.sequencers().filter(|other| {
            self.is_share_held((key, *other))
                && !self.is_left_out_by(Member::Sequencer(*other), seat)
        }));
        drawn.sort_by_cached_key(|other| Digest::of("bridge/helpers", &(share, tries, other)).0);
        drawn.truncate(sealers.len());
        drawn.sort_unstable();
        Some(drawn)
    }

    fn repairs_of(&self, key: XOnlyPublicKey) -> impl Iterator<Item = &Repair> {
        self.sequencers().filter_map(move |seat| self.seal_repairs.get(&(key, seat)))
    }
}

impl Step<'_> {
    pub(crate) fn repair_seal_share(
        &mut self,
        by: SequencerIndex,
        share: Share,
        message: &RepairMessage,
    ) -> Result<(), BridgeRefusal> {
        let mut repair = self.repair_due(share).ok_or(BridgeRefusal::Unknown)?;
        let sender = self.key_of(Member::Sequencer(by)).ok_or(BridgeRefusal::NotASequencer)?;
        repair.take(&sender, message.clone()).map_err(|_| BridgeRefusal::AlreadyDone)?;
        self.seal_repairs.insert(share, repair);
        Ok(())
    }
}
