//! Who is left out of Sweep plans, so that one silent machine can't stop deposits.
//!
//! Silence can't be proved, so each sequencer publishes a [`SignerList`] by its own judgement. A plan
//! leaves out a member that its coordinator lists, or that more sequencers list than can cheat. Only a
//! plan for deposits that have missed a block heeds a single other list.
//! See `journal/signer-availability.md`.

use std::sync::Arc;

use crate::bridge::{BridgeRefusal, Member, PublishedList, SignerList, Signers, Step};
use crate::{SequencerIndex, State};

/// A list outlives this many Keelchain blocks after the one in which it was published. Without an
/// expiry, a dead sequencer's last list would add to the cheats' lists for good.
const LIST_BLOCKS: u32 = 2;
/// A member that the sequencers can't reach reports its presence once a day.
const PRESENCE_BLOCKS: u32 = 144;

/// What the sequencers hold against a member. The most reliable member sorts first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TrackRecord {
    /// Whether the coordinator, or more sequencers than can cheat, doubt the member.
    has_failed: bool,
    doubters: usize,
}

impl State {
    /// The list that `sequencer` has published, unless that is empty or has expired.
    pub fn list_of(&self, sequencer: SequencerIndex) -> Option<&SignerList> {
        self.lists.get(&sequencer).map(|row| &row.list)
    }

    fn all_lists(&self) -> impl Iterator<Item = &SignerList> {
        self.lists.iter().map(|(_, row)| &row.list)
    }

    /// Whether more lists say so than there are cheats, so that an honest sequencer does.
    fn is_confirmed(&self, says_so: impl Fn(&SignerList) -> bool) -> bool {
        self.all_lists().filter(|list| says_so(list)).nth(self.cheats_max()).is_some()
    }

    /// Whether `member` is left out of all plans: more sequencers list it than can cheat.
    pub fn is_unavailable(&self, member: Member) -> bool {
        self.is_confirmed(|list| list.names(member))
    }

    /// Whether `member` is unavailable because it is down, behind or stopping. One that has only
    /// spoilt plans is not away: it can still coordinate and seal.
    pub fn is_away(&self, member: Member) -> bool {
        self.is_confirmed(|list| list.silent.contains(&member) || list.stopping.contains(&member))
    }

    /// Whether more sequencers than can cheat have stopped hearing from `member`.
    pub(crate) fn is_silent(&self, member: Member) -> bool {
        self.is_confirmed(|list| list.silent.contains(&member))
    }

    /// Whether `member` is left out of the new plans that `coordinator` runs.
    pub fn is_left_out_by(&self, member: Member, coordinator: SequencerIndex) -> bool {
        self.list_of(coordinator).is_some_and(|list| list.names(member))
            || self.is_unavailable(member)
    }

    /// Whether `coordinator` no longer waits for `member` in the plans that it is signing.
    ///
    /// Other sequencers' lists end no plan. A cheat could otherwise spoil plans by missing their
    /// heartbeats alone, and the coordinator would never strike it.
    pub(crate) fn is_given_up_by(&self, member: Member, coordinator: SequencerIndex) -> bool {
        let list = self.list_of(coordinator);
        list.is_some_and(|list| list.silent.contains(&member) || list.spoilers.contains(&member))
    }

    /// Whether plans for late deposits avoid `member`, as far as they can.
    pub fn is_doubted(&self, member: Member) -> bool {
        let doubts = self.late_plans_doubt(member);
        self.all_lists().any(doubts)
    }

    /// The test of whether one list keeps `member` out of plans for late deposits.
    ///
    /// Earlier strikes count only while some member is listed for a spoilt plan. So cheats that take
    /// turns are all avoided, and a lone blip is forgotten after a block.
    fn late_plans_doubt(&self, member: Member) -> impl Fn(&SignerList) -> bool + use<> {
        let heeds_strikes = self.all_lists().any(|list| !list.spoilers.is_empty());
        move |list| list.names(member) || (heeds_strikes && list.struck.contains(&member))
    }

    /// Whether `member` should tell Quay that it runs, so that Quay forgets that it was away.
    pub fn should_report_presence(&self, member: Member) -> bool {
        let since = self.away_since.get(&member);
        since.is_some_and(|since| {
            !self.is_away(member) || self.tip().since(*since) >= self.presence_blocks()
        })
    }

    /// A day, or less on a bridge with short timelocks.
    fn presence_blocks(&self) -> u32 {
        PRESENCE_BLOCKS.min(u32::from(self.params().escape_blocks) / 2)
    }

    /// Who would sign a plan of `coordinator`'s, if it is safe to make one.
    ///
    /// An ejected operator's seat needs substitutes for good. One side of a fork can eject the
    /// honest operators for claims that only the other side approved, and must not then make lots
    /// whose signers are all cheats.
    pub fn signers_for(&self, coordinator: SequencerIndex) -> Option<Signers> {
        let present = |member| !self.is_left_out_by(member, coordinator);
        let seats = self.latest_roster_version().seats();
        let operators: Vec<_> =
            self.sitting_operators().filter(|id| present(Member::Operator(*id))).collect();
        let wanted = if operators.len() == seats { 0 } else { self.quorum() };
        let substitutes = self.most_reliable(self.sequencers(), wanted, coordinator)?;
        let needed = self.signers_needed(self.roster_id()).ok()?;
        (operators.len() >= needed && !self.has_rogue_seal()).then(|| Signers {
            roster: self.roster_id(),
            operators,
            substitutes,
        })
    }

    /// `signers`, less those that any sequencer doubts, as far as a plan can do without them. That is
    /// as safe as what each sequencer may do in its own plans. With the veto on it returns nothing,
    /// since an operator can't guard a lot that it didn't sign.
    ///
    /// A cheat can doubt every operator. The plan then still avoids those that are known to have failed.
    pub(crate) fn undoubted(
        &self,
        signers: &Signers,
        coordinator: SequencerIndex,
    ) -> Option<Signers> {
        let rank = |id: &_| {
            let record = self.judge(self.late_plans_doubt(Member::Operator(*id)), coordinator);
            (record.has_failed, record.doubters > 0)
        };
        let best = signers.operators.iter().map(rank).min()?;
        let mut operators = signers.operators.clone();
        operators.retain(|id| rank(id) == best);
        let is_whole = operators.len() == self.latest_roster_version().seats();
        let wanted = if is_whole { 0 } else { self.quorum() };
        let clear = self.sequencers().filter(|index| !self.is_doubted(Member::Sequencer(*index)));
        let substitutes = (self.most_reliable(clear, wanted, coordinator))
            .or_else(|| self.most_reliable(self.sequencers(), wanted, coordinator))?;
        let undoubted = Signers { roster: signers.roster, operators, substitutes };
        (undoubted != *signers && !self.params().veto_is_on()).then_some(undoubted)
    }

    /// The `wanted` most reliable of these sequencers, for a plan of `coordinator`'s, in order of
    /// index. Returns nothing if too many are left out.
    ///
    /// There are enough spares to do without every cheat, so a sequencer that was struck lately is
    /// chosen last. False lists can't put an honest sequencer behind one that is known to have failed.
    pub(crate) fn most_reliable(
        &self,
        candidates: impl Iterator<Item = SequencerIndex>,
        wanted: usize,
        coordinator: SequencerIndex,
    ) -> Option<Vec<SequencerIndex>> {
        let is_present = |index: &_| !self.is_left_out_by(Member::Sequencer(*index), coordinator);
        let mut chosen: Vec<_> = candidates.filter(is_present).collect();
        chosen
            .sort_by_cached_key(|index| self.track_record(Member::Sequencer(*index), coordinator));
        chosen.truncate(wanted);
        chosen.sort_unstable();
        (chosen.len() == wanted).then_some(chosen)
    }

    /// How `coordinator` ranks `member` where a plan has a choice of signers.
    pub(crate) fn track_record(&self, member: Member, coordinator: SequencerIndex) -> TrackRecord {
        self.judge(|list| list.names(member) || list.struck.contains(&member), coordinator)
    }

    fn judge(
        &self,
        doubts: impl Fn(&SignerList) -> bool,
        coordinator: SequencerIndex,
    ) -> TrackRecord {
        let doubters = self.all_lists().filter(|list| doubts(list)).count();
        let has_failed =
            doubters > self.cheats_max() || self.list_of(coordinator).is_some_and(doubts);
        TrackRecord { has_failed, doubters }
    }

    /// Whether a deposit to an address of earlier members has no plan. It may need listed members, though
    /// plans for newer addresses do without them.
    pub fn has_old_deposit_waiting(&self) -> bool {
        let mut waiting =
            self.unplanned.iter().filter_map(|((_, coin), _)| self.deposits.get(coin));
        waiting.any(|deposit| !self.needs_every_member(deposit.roster, self.roster_id()))
    }

    /// Whether so few sequencers could coordinate a plan that they might all be cheats.
    fn do_lists_stop_plans(&self) -> bool {
        let can_plan = |index: &SequencerIndex| {
            !self.is_away(Member::Sequencer(*index)) && self.signers_for(*index).is_some()
        };
        self.sequencers().filter(can_plan).nth(self.cheats_max()).is_none()
    }
}

impl Step<'_> {
    /// Replaces the list of the sequencer `by`.
    pub(crate) fn publish_list(
        &mut self,
        by: SequencerIndex,
        list: &SignerList,
    ) -> Result<(), BridgeRefusal> {
        let exists = |member: &Member| match member {
            Member::Operator(id) => self.operators.contains(id),
            Member::Sequencer(index) => self.sequencers().any(|other| other == *index),
        };
        if !list.mentioned().all(exists) {
            return Err(BridgeRefusal::Unknown);
        }
        let lets_one_back = self.list_of(by).is_some_and(|old| {
            old.mentioned().any(|member| old.names(*member) && !list.names(*member))
        });
        if lets_one_back && self.do_lists_stop_plans() {
            self.close_signing_window();
        }
        if list.is_empty() {
            self.lists.remove(&by);
        } else {
            let row = PublishedList { list: list.clone(), published: self.tip() };
            self.lists.insert(by, Arc::new(row));
        }
        Ok(())
    }

    /// With each Keelchain block: notes who has gone away, and drops the lists that have expired.
    pub(crate) fn review_lists(&mut self) {
        let tip = self.tip();
        let gone = self.members().filter(|member| self.is_away(*member));
        for member in Vec::from_iter(gone.filter(|member| !self.away_since.contains(member))) {
            self.away_since.insert(member, tip);
        }
        let expired = self.lists.iter().filter(|(_, row)| tip.since(row.published) > LIST_BLOCKS);
        for sequencer in Vec::from_iter(expired.map(|(sequencer, _)| *sequencer)) {
            self.lists.remove(&sequencer);
        }
    }

    /// Drops a replaced sequencer's list, and the note that it was away.
    pub(crate) fn forget_seat(&mut self, seat: SequencerIndex) {
        self.lists.remove(&seat);
        self.away_since.remove(&Member::Sequencer(seat));
    }

    /// Forgets that `member` was away, which also ends its seat's retirement.
    pub(crate) fn report_presence(&mut self, member: Member) -> Result<(), BridgeRefusal> {
        self.away_since.remove(&member).ok_or(BridgeRefusal::AlreadyDone)?;
        if let Member::Operator(id) = member {
            self.retired_seats.remove(&id);
        }
        Ok(())
    }
}
