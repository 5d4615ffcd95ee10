//! Replacing a sequencer.
//!
//! A newcomer signs a [`Candidacy`] for one seat, and each sitting sequencer endorses it or not. The
//! block that completes a quorum names the [`Successor`] in its header, and is the last that the old
//! committee confirms. The sequencer that leaves is not needed, so it may be dead or have lost its key.

use std::collections::BTreeSet;

use crate::{
    AccountId, SequencerIndex, State,
    candidacy::{Candidacy, CommitteeRefusal, Successor},
};

impl State {
    /// The seat of `from`, if it may send this endorsement at all.
    pub(crate) fn endorser(
        &self,
        from: AccountId,
        candidacy: Option<&Candidacy>,
    ) -> Result<SequencerIndex, CommitteeRefusal> {
        if candidacy.is_some_and(|candidacy| !candidacy.is_reachable()) {
            return Err(CommitteeRefusal::BadAddress);
        }
        self.sequencer_of(from).map_err(|_| CommitteeRefusal::NotSitting)
    }

    /// Records what `from` now endorses, and returns how many sequencers do.
    pub(crate) fn endorse(
        &mut self,
        from: AccountId,
        candidacy: Option<&Candidacy>,
    ) -> Result<usize, CommitteeRefusal> {
        let seat = self.endorser(from, candidacy)?;
        let Some(candidacy) = candidacy else {
            self.endorsements.remove(&seat);
            return Ok(0);
        };
        self.may_succeed(candidacy)?;
        let digest = candidacy.digest();
        let earlier = self.endorsements.iter().filter(|(_, endorsed)| endorsed.digest() == digest);
        let backers: BTreeSet<_> = earlier.map(|(backer, _)| *backer).chain([seat]).collect();
        if self.has_bridge() && backers.len() >= self.quorum() {
            self.may_do_without(candidacy.successor.seat, &backers)?;
        }
        self.endorsements.insert(seat, candidacy.clone());
        Ok(backers.len())
    }

    /// Whether the candidate could take its seat now.
    pub fn may_succeed(&self, candidacy: &Candidacy) -> Result<(), CommitteeRefusal> {
        let Successor { seat, key, .. } = candidacy.successor;
        if self.rules().sequencers.get(usize::from(seat.0)) != Some(&candidacy.outgoing) {
            return Err(CommitteeRefusal::WrongSeat);
        }
        if self.member(key).is_ok() || self.retired.contains(&key) {
            return Err(CommitteeRefusal::KeyReused);
        }
        if !candidacy.is_signed() || !self.has_its_first_key(key) {
            return Err(CommitteeRefusal::Unsigned);
        }
        if self.has_bridge() { self.may_reseal(seat, candidacy.seal_key) } else { Ok(()) }
    }

    /// Gives the candidate its seat. Every endorsement is dropped, since each was given under the
    /// old committee.
    pub(crate) fn hand_over(&mut self, candidacy: &Candidacy) {
        let Successor { seat, key, .. } = candidacy.successor;
        let mut rules = self.rules().clone();
        rules.sequencers[usize::from(seat.0)] = key;
        self.rules.insert((), rules);
        self.retired.insert(candidacy.outgoing, ());
        self.successors.insert(seat, candidacy.successor.clone());
        for endorser in self.sequencers() {
            self.endorsements.remove(&endorser);
        }
    }
}
