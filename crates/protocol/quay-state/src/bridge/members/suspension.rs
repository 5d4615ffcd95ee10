//! Signers that are left out for a while, so that one silent machine can't stop deposits.
//!
//! Silence can't be proved. So an accusation suspends a signer only for the plans that its accuser
//! coordinates, until more sequencers agree than can cheat. Meanwhile other coordinators heed it only
//! for deposits that have missed a block. See `journal/benching.md`.

use bitcoin::XOnlyPublicKey;
use params::KeelHeight;
use tx_graph::RosterId;

use crate::bridge::{Absence, BridgeRefusal, Member, Signers, Step};
use crate::{SequencerIndex, State};

/// Each suspension is twice the last that was served in full, up to this many times.
const DOUBLINGS_MAX: u8 = 7;
/// The limit on doublings while a member's accusers might all be cheats. With no doubling at all,
/// signers that each disrupt only a few coordinators' plans would come back faster than they could
/// be suspended.
const UNPROVEN_DOUBLINGS_MAX: u8 = 3;
/// A suspension that holds up a deposit lasts that deposit's timeout divided by this. It is not cut to
/// one block, since a cheat can keep such a deposit waiting for next to nothing.
const RECALLS_PER_TIMEOUT: u16 = 8;

impl State {
    /// Whether `member` is left out of all plans: more sequencers have accused it since it last
    /// returned than can cheat, so at least one accuser is honest.
    pub fn is_suspended(&self, member: Member) -> bool {
        self.absences.get(&member).is_some_and(|absence| absence.accusers.len() > self.cheats_max())
    }

    /// Whether `member` is left out of the plans that `coordinator` runs.
    pub fn is_suspended_by(&self, member: Member, coordinator: SequencerIndex) -> bool {
        let absence = self.absences.get(&member);
        self.is_suspended(member) || absence.is_some_and(|it| it.accusers.contains(&coordinator))
    }

    /// Whether `member` is accused and has served its time, so that it should ask to return.
    pub fn may_return(&self, member: Member) -> bool {
        let absence = self.absences.get(&member);
        absence.is_some_and(|it| {
            !it.accusers.is_empty() && self.end_of_suspension(member, it) <= self.tip()
        })
    }

    /// The height at which `member` may return. Suspension exists to keep deposits moving, so if it
    /// is what stops them, or stops payouts, it lasts only one block.
    fn end_of_suspension(&self, member: Member, absence: &Absence) -> KeelHeight {
        let seals = matches!(member, Member::Sequencer(_));
        if self.suspension_stops_plans() || (seals && self.suspension_stops_batches()) {
            absence.until.min(absence.since + 1u32)
        } else {
            absence.until
        }
    }

    /// Whether so few sequencers could still coordinate a plan that they might all be cheats.
    fn suspension_stops_plans(&self) -> bool {
        let can_plan = |index: &SequencerIndex| {
            !self.is_suspended(Member::Sequencer(*index)) && self.signers_for(*index).is_some()
        };
        self.sequencers().filter(can_plan).nth(self.cheats_max()).is_none()
    }

    /// The key with which `member` signs on Keelchain.
    pub fn key_of(&self, member: Member) -> Option<XOnlyPublicKey> {
        self.latest_roster_version().key_of(member)
    }

    /// Who would sign a plan of `coordinator`'s, if it is safe to make one.
    ///
    /// An ejected operator's seat needs substitutes for good. One side of a fork can eject the
    /// honest operators for claims that only the other side approved, and must not then make lots
    /// whose signers are all cheats.
    pub(crate) fn signers_for(&self, coordinator: SequencerIndex) -> Option<Signers> {
        let present = |member| !self.is_suspended_by(member, coordinator);
        let seats = self.latest_roster_version().seats();
        let operators: Vec<_> =
            self.sitting_operators().filter(|id| present(Member::Operator(*id))).collect();
        let wanted = if operators.len() == seats { 0 } else { self.quorum() };
        let substitutes = self.least_accused(self.sequencers(), wanted, coordinator)?;
        let needed = self.signers_needed(self.roster_id()).ok()?;
        (operators.len() >= needed && !self.has_rogue_seal()).then(|| Signers {
            roster: self.roster_id(),
            operators,
            substitutes,
        })
    }

    /// `signers`, less those that any sequencer accuses, as far as a plan can do without them. That is
    /// as safe as what each accuser may do in its own plans. With the veto on it returns nothing,
    /// since an operator can't guard a lot that it didn't sign.
    pub(crate) fn unaccused(
        &self,
        signers: &Signers,
        coordinator: SequencerIndex,
    ) -> Option<Signers> {
        let is_clear = |member| self.absences.get(&member).is_none_or(|it| it.accusers.is_empty());
        let mut operators = signers.operators.clone();
        if operators.iter().any(|id| is_clear(Member::Operator(*id))) {
            operators.retain(|id| is_clear(Member::Operator(*id)));
        }
        let is_whole = operators.len() == self.latest_roster_version().seats();
        let wanted = if is_whole { 0 } else { self.quorum() };
        let clear = self.sequencers().filter(|index| is_clear(Member::Sequencer(*index)));
        let substitutes = (self.least_accused(clear, wanted, coordinator))
            .or_else(|| self.least_accused(self.sequencers(), wanted, coordinator))?;
        let unaccused = Signers { roster: signers.roster, operators, substitutes };
        (unaccused != *signers && !self.params().veto_is_on()).then_some(unaccused)
    }

    /// The `wanted` least accused of these sequencers, for a plan of `coordinator`'s, in order of
    /// index. Returns nothing if too few are unsuspended.
    ///
    /// There are enough spares to do without every cheat, so a sequencer that is back from
    /// suspension is chosen last. False accusations can't put an honest sequencer behind one that
    /// is known to have failed.
    pub(super) fn least_accused(
        &self,
        candidates: impl Iterator<Item = SequencerIndex>,
        wanted: usize,
        coordinator: SequencerIndex,
    ) -> Option<Vec<SequencerIndex>> {
        let is_present = |index: &_| !self.is_suspended_by(Member::Sequencer(*index), coordinator);
        let mut chosen: Vec<_> = candidates.filter(is_present).collect();
        chosen.sort_by_key(|index| self.track_record(Member::Sequencer(*index), coordinator));
        chosen.truncate(wanted);
        chosen.sort_unstable();
        (chosen.len() == wanted).then_some(chosen)
    }

    /// What `coordinator` holds against `member`, as a key that sorts the most reliable first:
    /// whether it is known to have failed, and how many have accused it.
    pub(crate) fn track_record(
        &self,
        member: Member,
        coordinator: SequencerIndex,
    ) -> Option<(bool, usize)> {
        let accusers =
            &self.absences.get(&member).filter(|it| !self.is_forgiven(it))?.past_accusers;
        let has_failed = accusers.contains(&coordinator) || accusers.len() > self.cheats_max();
        Some((has_failed, accusers.len()))
    }

    fn is_forgiven(&self, absence: &Absence) -> bool {
        absence.accusers.is_empty() && self.tip() >= absence.until + self.params().take_blocks
    }
}

impl Step<'_> {
    pub(crate) fn accuse(
        &mut self,
        accuser: SequencerIndex,
        members: &[Member],
    ) -> Result<(), BridgeRefusal> {
        let exists = |member: &Member| match member {
            Member::Operator(id) => self.operators.contains(id),
            Member::Sequencer(index) => self.sequencers().any(|other| other == *index),
        };
        if !members.iter().all(exists) {
            return Err(BridgeRefusal::Unknown);
        }
        let tip = self.tip();
        for member in members {
            let is_forgiven = self.absences.get(member).is_some_and(|it| self.is_forgiven(it));
            self.absences.upsert(*member, |absence| {
                if is_forgiven {
                    *absence = Absence::default();
                }
                if absence.accusers.is_empty() {
                    // Suspensions end on round heights, so that cheats who take turns come back
                    // together and spoil one plan instead of one each.
                    let suspension_blocks = absence.suspension_blocks();
                    absence.since = tip;
                    absence.until =
                        KeelHeight((tip + suspension_blocks).0.next_multiple_of(suspension_blocks));
                }
                absence.accusers.insert(accuser);
                absence.past_accusers.insert(accuser);
            });
        }
        Ok(())
    }

    pub(crate) fn end_suspension(&mut self, member: Member) -> Result<(), BridgeRefusal> {
        let absence = self.absences.get(&member).filter(|absence| !absence.accusers.is_empty());
        let absence = absence.ok_or(BridgeRefusal::AlreadyDone)?;
        self.wait_for(self.end_of_suspension(member, absence))?;
        let is_confirmed = absence.past_accusers.len() > self.cheats_max();
        // Only a suspension that was served in full doubles the next. Those that are cut short can
        // come in every block, so they would soon double to days.
        let is_served = self.tip() >= absence.since + absence.suspension_blocks();
        let may_double = is_confirmed || absence.strikes < UNPROVEN_DOUBLINGS_MAX;
        let strike = u8::from(is_served && may_double);
        if self.suspension_stops_plans() {
            self.shorten_every_suspension();
            self.close_signing_window();
        }
        self.absences.update(&member, |absence| {
            absence.accusers.clear();
            absence.strikes = (absence.strikes + strike).min(DOUBLINGS_MAX);
        });
        Ok(())
    }

    /// Cuts every member's suspension to one block. A member may return early only while
    /// suspensions stop all plans. Without this, a cheat could return first and make plans possible
    /// again, and the honest members would have to serve their time in full.
    fn shorten_every_suspension(&mut self) {
        for member in self.members().collect::<Vec<_>>() {
            self.shorten_suspension(member);
        }
    }

    /// Shortens the suspensions of an older roster's members, since a deposit to one of its addresses
    /// can't be swept by those who are left. A suspension can outlast a deposit's timeout.
    pub(crate) fn recall_members_of(&mut self, roster: RosterId) {
        let blocks = self.params().refund_blocks / RECALLS_PER_TIMEOUT;
        let Ok(then) = self.roster_version(roster) else { return };
        let long = self.absences.iter().filter(|(member, it)| {
            !it.accusers.is_empty()
                && it.until > it.since + blocks
                && then.key_of(**member).is_some()
        });
        for member in Vec::from_iter(long.map(|(member, _)| *member)) {
            self.absences.update(&member, |it| it.until = it.since + blocks);
        }
    }

    /// Cuts a member's suspension to one block.
    pub(crate) fn shorten_suspension(&mut self, member: Member) {
        self.absences.update(&member, |it| it.until = it.until.min(it.since + 1u32));
    }
}
