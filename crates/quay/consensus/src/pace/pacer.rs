//! Decides how long timeouts are, and which views to give up at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use commonware_consensus::types::View;

use super::strikes::Strikes;
use crate::timing::FETCH_TIMEOUT;
use crate::{Seat, Timing};

/// The most that timeouts are multiplied by: enough for round trips of several seconds. It also
/// bounds what a dead leader costs afterwards.
const STRETCH_MAX: u32 = 16;
/// Timeouts are halved after this many quick views in a row. A node that was behind gets a few
/// views in a burst, which says nothing of the network.
const QUICK_VIEWS_TO_SHRINK: u32 = 8;
/// While a node lacks the block that its epoch builds on, timeouts double only once in this many
/// rounds. No timeout can save those turns, and each doubling slows the search for the block. They must
/// still grow, in case the block is too large to fetch in time.
const ROUNDS_A_DOUBLING_WITHOUT_BASE: usize = 2;

/// A leader has vanished if its echo is this much later than a quorum's, which is the shortest timeout.
const ECHO_LATE_MAX: Duration = Duration::from_millis(400);
/// How much longer a fetch may take while this node's link is full: enough for the largest block at
/// 256 kbit/s.
const CROWDED_STRETCH: u32 = 256;
/// A quorum is far away if its round trip stays above this.
const FAR: Duration = Duration::from_millis(50);
/// The most that one echo adds to the distance. One quick round trip takes it all back.
const DISTANCE_AN_ECHO: Duration = Duration::from_millis(1);

/// The turn that this node is in.
struct LeaderTurn {
    leader: Seat,
    began: SystemTime,
    has_block: bool,
    saw_confirmation: bool,
}

/// What a node has seen of recent turns, by its own clock.
pub(crate) struct Pacer {
    timing: Timing,
    me: Seat,
    sequencers: usize,
    /// How many sequencers a quorum can do without.
    spare: usize,
    view: View,
    /// When it entered the view, or the leader last said that it rests.
    entered: SystemTime,
    /// When it entered the view, if the leader has rested in it.
    rests_since: Option<SystemTime>,
    /// Whether this node leads the view and has yet to propose.
    owes_block: bool,
    /// The last view that was given up for want of a link to its leader.
    unlinked_in: View,
    /// When a quorum had voted in the view, too few of them for its block.
    split_since: Option<SystemTime>,
    turn: Option<LeaderTurn>,
    strikes: Strikes,
    /// The furthest view that each sequencer has voted to skip.
    skips: BTreeMap<Seat, View>,
    /// The furthest view in which each sequencer has voted for a block.
    endorsements: BTreeMap<Seat, View>,
    /// For each seat: when the first call since its last echo went out.
    unanswered_since: Vec<Option<SystemTime>>,
    /// For each seat: how long that echo took.
    round_trips: Vec<Duration>,
    /// When this node's own link was first and last seen to be full, in the present spell.
    crowded: Option<(SystemTime, SystemTime)>,
    /// The factor on the timeouts that failed turns have led to.
    stretch: u32,
    /// The round trip to the nearest quorum.
    round_trip: Duration,
    /// The part of it that isn't queueing.
    distance: Duration,
    /// Turns that outlasted the leader's timeout since a block was last confirmed.
    failed_turns: usize,
    /// See [`ROUNDS_A_DOUBLING_WITHOUT_BASE`].
    pub lacks_base: bool,
    quick_views: u32,
    /// The leaders whose latest block took longer than the timeout to be made and agreed on.
    slow_leaders: BTreeSet<Seat>,
}

impl Pacer {
    pub fn new(timing: Timing, me: Seat, sequencers: usize, quorum: usize) -> Self {
        Self {
            timing,
            me,
            sequencers,
            spare: sequencers - quorum,
            view: View::zero(),
            entered: SystemTime::UNIX_EPOCH,
            rests_since: None,
            owes_block: false,
            unlinked_in: View::zero(),
            split_since: None,
            turn: None,
            strikes: Strikes::new(sequencers, sequencers - quorum),
            skips: BTreeMap::new(),
            endorsements: BTreeMap::new(),
            unanswered_since: vec![None; sequencers],
            round_trips: vec![Duration::ZERO; sequencers],
            crowded: None,
            stretch: 1,
            round_trip: Duration::ZERO,
            distance: Duration::ZERO,
            failed_turns: 0,
            lacks_base: false,
            quick_views: 0,
            slow_leaders: BTreeSet::new(),
        }
    }

    /// How many times longer than configured the timeouts should be.
    pub fn stretch(&self) -> u32 {
        let needed =
            (self.round_trip.saturating_mul(3) / 2).div_duration_f64(self.timing.leader_timeout);
        self.stretch.max((needed.ceil() as u32).min(STRETCH_MAX))
    }

    /// A quorum is `round_trip` away. The farthest voter waits that long for each proposal.
    pub fn measured(&mut self, round_trip: Duration) {
        // Zero says that no quorum has answered lately, and a full link is no reason to wait less.
        if round_trip.is_zero() && self.crowded.is_some() {
            return;
        }
        self.round_trip = round_trip;
        self.distance = round_trip.min(self.distance + DISTANCE_AN_ECHO);
    }

    pub fn is_far(&self) -> bool {
        self.distance > FAR
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Whether the leader is punctual, and either rests or was last found close to a quorum.
    pub fn is_calm(&self, now: SystemTime) -> bool {
        let is_near = self.round_trip < self.slack().min(FAR);
        self.is_punctual(now) && self.stretch == 1 && (is_near || self.rests_since.is_some())
    }

    /// Whether the leader rests, and has said so on time.
    pub fn is_resting(&self, now: SystemTime) -> bool {
        self.rests_since.is_some() && self.is_punctual(now)
    }

    /// Whether this view has lasted little longer than an idle leader takes.
    fn is_punctual(&self, now: SystemTime) -> bool {
        now < self.entered + self.timing.heartbeat() + self.slack()
    }

    fn slack(&self) -> Duration {
        self.timing.leader_timeout / 8
    }

    /// `speaker`, or with `None` this node, says that it rests in `view`. Returns whether to wait for it
    /// afresh. A turn's first view gets no more time, since no complaint can end that one.
    pub fn rests(&mut self, speaker: Option<Seat>, view: View, now: SystemTime) -> bool {
        let since = self.rests_since.unwrap_or(self.entered);
        let is_granted = params::quay_rests(self.timing.turn)
            && view == self.view
            && view != view.term_start(self.timing.views_a_turn())
            && self.turn.as_ref().is_some_and(|turn| turn.leader == speaker.unwrap_or(self.me))
            && self.skips.get(&self.me) != Some(&view)
            && now < since + params::QUAY_REST_MAX + self.leader_timeout();
        if is_granted {
            (self.rests_since, self.entered) = (Some(since), now);
        }
        is_granted
    }

    /// Whether a word that `speaker` rests in `view` was overtaken by the end of that view. Votes go by
    /// another channel, so that is usual for a turn's last word.
    pub fn has_ended_rest(&self, speaker: Option<Seat>, view: View) -> bool {
        view < self.view || self.skips.get(&speaker.unwrap_or(self.me)) == Some(&view)
    }

    /// A block was confirmed.
    pub fn confirmed(&mut self) {
        self.failed_turns = 0;
        self.turn.iter_mut().for_each(|turn| turn.saw_confirmation = true);
    }

    /// The node has moved on to `view`, by a block or by a skip. Returns whether to give it up.
    pub fn enter(&mut self, view: View, leader: Seat, by_block: bool, now: SystemTime) -> bool {
        if by_block {
            self.time_block(now.duration_since(self.entered).unwrap_or_default());
        }
        let turn_of = |view: View| view.term_index(self.timing.views_a_turn());
        let turns_passed = turn_of(view) - turn_of(self.view);
        let owes_block = leader == self.me && !self.has_endorsed(self.me, view);
        (self.view, self.entered, self.owes_block) = (view, now, owes_block);
        (self.split_since, self.rests_since) = (None, None);
        if turns_passed == 0 {
            return self.is_lost();
        }
        let begun = LeaderTurn { leader, began: now, has_block: false, saw_confirmation: false };
        // After a jump this node can't tell whose fault the wait was.
        if let Some(ended) = self.turn.replace(begun).filter(|_| turns_passed == 1) {
            self.judge(&ended, now.duration_since(ended.began).unwrap_or_default());
        }
        self.passes_over(leader, view) || self.is_lost()
    }

    /// This node has links to `linked` alone. Returns whether to give the view up now: a leader that
    /// has crashed closes its links, and no proposal can come. A node that lacks links to a quorum
    /// is more likely at fault itself, and waits.
    pub fn linked_to(&mut self, linked: &[Seat]) -> bool {
        let Some(LeaderTurn { leader, .. }) = self.turn else { return false };
        let gives_up = leader != self.me
            && !linked.contains(&leader)
            && linked.len() + 1 + self.spare >= self.sequencers
            && std::mem::replace(&mut self.unlinked_in, self.view) != self.view;
        if gives_up {
            // The strike that waiting would have given it. It will be linked again before it can lead.
            self.strikes.add_first(leader);
        }
        gives_up
    }

    /// Every peer has been asked for an echo.
    pub fn called(&mut self, now: SystemTime) {
        self.unanswered_since.iter_mut().for_each(|since| _ = since.get_or_insert(now));
    }

    /// `peer` has sent one.
    pub fn answered(&mut self, peer: Seat, took: Duration) {
        self.round_trips[usize::from(peer.0)] = took;
        self.unanswered_since[usize::from(peer.0)] = None;
    }

    /// Whether the echoes of `peer` have stopped: one that loses its power or its network closes no link.
    /// Echoes also queue behind a large block, so this is off while the timeouts are stretched.
    fn has_vanished(&self, peer: Seat, now: SystemTime) -> bool {
        peer != self.me && self.stretch() == 1 && self.is_late(peer, now)
    }

    /// The peers that have vanished, or none if a quorum can't do without them.
    fn vanished(&self, now: SystemTime) -> Vec<Seat> {
        let seats = (0..self.sequencers as u16).map(Seat);
        let vanished = Vec::from_iter(seats.filter(|seat| self.has_vanished(*seat, now)));
        if vanished.len() <= self.spare { vanished } else { Vec::new() }
    }

    /// The peers that are not to be asked for a block or a certificate, since each that doesn't answer
    /// costs a timeout.
    ///
    /// A node that has just fallen behind asks before it can know who has vanished. So it asks only those
    /// whose votes have come furthest, who were the last to be heard, and who hold the blocks. They are
    /// one more than can cheat. The leader is not among them: it votes first, even if it then vanishes.
    pub fn avoided(&self, now: SystemTime) -> Vec<Seat> {
        let mut avoided = self.vanished(now);
        let was_level = self.endorsements.get(&self.me).is_some_and(|own| {
            self.view.saturating_sub(Timing::LOOKAHEAD) <= *own
                && now < self.entered + self.timing.leader_timeout
        });
        let Some(turn) = self.turn.as_ref().filter(|_| was_level) else { return avoided };
        let peers = (0..self.sequencers as u16).map(Seat).filter(|seat| *seat != self.me);
        let peers = Vec::from_iter(peers.filter(|seat| !avoided.contains(seat)));
        let reach = |seat: &Seat| self.endorsements.get(seat).filter(|_| *seat != turn.leader);
        let mut reaches = Vec::from_iter(peers.iter().map(reach));
        reaches.sort_unstable();
        let least = reaches.into_iter().nth_back(self.spare).flatten();
        avoided.extend(peers.iter().filter(|seat| reach(seat) < least));
        avoided
    }

    fn is_late(&self, peer: Seat, now: SystemTime) -> bool {
        let (since, usual) =
            (self.unanswered_since[usize::from(peer.0)], self.round_trips[usize::from(peer.0)]);
        since.is_some_and(|since| now >= since + usual + ECHO_LATE_MAX)
    }

    /// How many times longer than usual a peer may take to supply a block.
    ///
    /// A silent link is dropped, so one that is `linked` and brings no echo is busy with something
    /// else. If more are than cheats explain, this node's own link is full. A fetch that timed out then
    /// would throw its answer away, and ask for another copy.
    pub fn fetch_stretch(&mut self, linked: &[Seat], now: SystemTime) -> u32 {
        let busy = linked.iter().filter(|peer| self.is_late(**peer, now)).count();
        if busy > self.spare {
            self.crowded = Some((self.crowded.map_or(now, |(first, _)| first), now));
        }
        // The peer that was asked last finishes last. A cheat can at most double the spell.
        self.crowded.take_if(|(first, last)| {
            busy == 0 || now > *last + last.duration_since(*first).unwrap_or_default()
        });
        // Between smaller blocks the echoes do come, and show how long the queues are.
        let mut trips =
            Vec::from_iter(linked.iter().map(|peer| self.round_trips[usize::from(peer.0)]));
        trips.sort_unstable();
        let queueing = trips.into_iter().nth_back(self.spare).unwrap_or_default();
        let needed = (2.0 * queueing.div_duration_f64(FETCH_TIMEOUT)) as u32;
        self.crowded.map_or(needed.clamp(self.stretch(), CROWDED_STRETCH), |_| CROWDED_STRETCH)
    }

    /// Returns whether to give the view up now, because its leader has vanished before this node had its
    /// block. Its vote alone is no use: the requests that a proposal names may have vanished with it.
    pub fn has_lost_its_leader(&mut self, has_block: bool, now: SystemTime) -> bool {
        let Some(LeaderTurn { leader, .. }) = self.turn else { return false };
        if has_block && self.has_endorsed(leader, self.view) {
            return false;
        }
        let seats = (0..self.sequencers as u16).map(Seat);
        let heard = seats.filter(|seat| *seat != self.me && !self.has_vanished(*seat, now));
        self.linked_to(&Vec::from_iter(heard))
    }

    /// `voter` has voted to skip `view`. Returns whether that is what loses the current view.
    pub fn skipped(&mut self, voter: Seat, view: View) -> bool {
        let was_lost = self.is_lost();
        let furthest = self.skips.entry(voter).or_insert(view);
        *furthest = view.max(*furthest);
        !was_lost && self.is_lost()
    }

    /// `voter` has voted for a block in `view`. Returns whether to give the view up now.
    pub fn endorsed(&mut self, voter: Seat, view: View) -> bool {
        let furthest = self.endorsements.entry(voter).or_insert(view);
        *furthest = view.max(*furthest);
        let is_own = (voter, view) == (self.me, self.view);
        is_own && std::mem::take(&mut self.owes_block) && self.is_lost()
    }

    /// Returns whether to give the view up now: a quorum has voted, too few of them for its block, and
    /// the rest have had a leader's timeout since, or [no quorum is left](Self::is_hopeless). While some
    /// sequencers are away, a single one that passes over a leader causes that.
    ///
    /// Cheats can cause it too, with slow voters. Such turns count as failed, so the timeouts grow,
    /// and at their longest the rule is off.
    pub fn stays_split(&mut self, now: SystemTime) -> bool {
        let seats = (0..self.sequencers as u16).map(Seat);
        let endorsers =
            BTreeSet::from_iter(seats.clone().filter(|seat| self.has_endorsed(*seat, self.view)));
        let skippers =
            BTreeSet::from_iter(seats.filter(|seat| self.skips.get(seat) == Some(&self.view)));
        let quorum = self.sequencers - self.spare;
        let is_split = endorsers.len() < quorum && endorsers.union(&skippers).count() >= quorum;
        !skippers.contains(&self.me)
            && self.stretch() < STRETCH_MAX
            && (self.is_hopeless(now)
                || (is_split
                    && now >= *self.split_since.get_or_insert(now) + self.leader_timeout()))
    }

    /// Whether too many have vanished or skipped for the rest to confirm a block in this turn. A skip covers
    /// the rest of its turn, and its voter may be a few views behind.
    fn is_hopeless(&self, now: SystemTime) -> bool {
        let first = self.view.term_start(self.timing.views_a_turn());
        let recent = first.max(self.view.saturating_sub(Timing::LOOKAHEAD))..=self.view;
        let skips = self.skips.iter().filter(|(_, view)| recent.contains(view));
        let lost = BTreeSet::from_iter(skips.map(|(seat, _)| *seat).chain(self.vanished(now)));
        lost.len() > self.spare && !self.owes_block
    }

    /// A vote for a later block of the same turn comes only after one for the block of `view`.
    fn has_endorsed(&self, voter: Seat, view: View) -> bool {
        let turn = view..view.next_term_start(self.timing.views_a_turn());
        self.endorsements.get(&voter).is_some_and(|furthest| turn.contains(furthest))
    }

    /// Whether too many have voted to skip the view for the rest to confirm a block in it. One of
    /// them is honest, so cheats alone can't end a view this way. A leader proposes first.
    fn is_lost(&self) -> bool {
        let skips = self.skips.values().filter(|&&view| view == self.view).count();
        skips > self.spare && !self.owes_block
    }

    fn leader_timeout(&self) -> Duration {
        self.timing.leader_timeout * self.stretch()
    }

    fn time_block(&mut self, took: Duration) {
        let is_slow = took > self.leader_timeout();
        if let Some(turn) = &mut self.turn {
            turn.has_block = true;
            match is_slow {
                true => self.slow_leaders.insert(turn.leader),
                false => self.slow_leaders.remove(&turn.leader),
            };
        }
        // Too many leaders are slow, so lengthen the timeouts. On starved machines some blocks get
        // through, but the next leader is often still executing one when its time is up, which
        // wastes all the work on its own block.
        if self.slow_leaders.len() > self.spare {
            self.slow_leaders.clear();
            self.stretch = (self.stretch() * 2).min(STRETCH_MAX);
        }
        let fits_half = self.stretch > 1 && took < self.leader_timeout() / 2;
        self.quick_views = if fits_half { self.quick_views + 1 } else { 0 };
        if self.quick_views == QUICK_VIEWS_TO_SHRINK {
            (self.stretch, self.quick_views) = (self.stretch / 2, 0);
        }
    }

    fn judge(&mut self, turn: &LeaderTurn, lasted: Duration) {
        let timeout = self.leader_timeout();
        // On slow links the last view of a turn runs past its end.
        let overrun = timeout - self.timing.leader_timeout;
        let earned = if turn.has_block { self.timing.turn + overrun } else { Duration::ZERO };
        if lasted >= earned + timeout {
            self.strikes.add(turn.leader);
        } else if turn.has_block {
            self.strikes.forgive(turn.leader);
        }
        let may_have_vanished = self.stretch() == 1 && !turn.has_block;
        let waited = if may_have_vanished { timeout.min(ECHO_LATE_MAX) } else { timeout };
        let has_failed = lasted >= waited && !turn.saw_confirmation;
        self.failed_turns += usize::from(has_failed);
        let slow_turns = ROUNDS_A_DOUBLING_WITHOUT_BASE * self.sequencers;
        let may_double = !self.lacks_base || self.failed_turns.is_multiple_of(slow_turns);
        // More turns have failed than faulty leaders can account for, so an honest leader had too
        // little time.
        if has_failed && may_double && self.failed_turns > self.spare {
            (self.stretch, self.quick_views) = ((self.stretch() * 2).min(STRETCH_MAX), 0);
        }
    }

    /// Whether `leader` gets no chance in the turn of `view`.
    pub fn passes_over(&self, leader: Seat, view: View) -> bool {
        self.strikes.passes_over(leader, view, self.timing)
    }

    /// This node's own count of each seat's strikes, for its peers.
    pub fn strikes(&self) -> &[u8] {
        self.strikes.own()
    }

    /// `peer` counts these.
    pub fn hear_strikes(&mut self, peer: Seat, counts: &[u8]) {
        self.strikes.hear(peer, counts);
    }
}
