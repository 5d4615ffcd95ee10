//! Listens to the engine: for the rejoin rule, for evidence, for the pace, and for `/health`.

use std::sync::Arc;
use std::time::SystemTime;

use commonware_actor::Feedback;
use commonware_consensus::simplex::elector::{Config, Elector, RoundRobinElector};
use commonware_consensus::simplex::types::Attributable;
use commonware_consensus::types::{Epoch, Round, TermLength, View};
use commonware_consensus::{Reporter, Viewable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Recipients};
use commonware_parallel::Sequential;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::certificate_gossip::CertificateGossip;
use crate::epoch_context::EpochContext;
use crate::evidence::CrossCheck;
use crate::pace::{EnginePace, Outlook, Pacer, Rest, Sounding, Word};
use crate::rejoin::{Guard, RejoinStanding};
use crate::scheme::LastSkip;
use crate::{Activity, Certificate, Committee, Evidence, Runtime, Scheme, Seat, Status, Turn};

/// The most pieces of evidence that are kept against one sequencer. One is enough to convict, and a
/// cheat could otherwise fill the disk with more.
const EVIDENCE_A_SEQUENCER_MAX: usize = 4;

pub(crate) struct Observer<R> {
    committee: Committee,
    rotation: RoundRobinElector<Scheme>,
    views_a_turn: TermLength,
    /// The height of the block that the epoch builds on.
    base_height: u64,
    cross_check: CrossCheck,
    pub gossip: Arc<CertificateGossip>,
    /// Lists the peers that this node has a link to.
    linked: Box<dyn FnMut() -> Vec<PublicKey> + Send>,
    context: R,
    pacer: Pacer,
    pace: EnginePace,
    fetch_pace: EnginePace,
    rest: Rest,
    guard: Guard,
    last_skip: LastSkip,
    standing: Arc<Mutex<RejoinStanding>>,
    status: watch::Sender<Status>,
}

impl<R: Runtime> Observer<R> {
    pub fn new(
        context: R,
        epoch_context: EpochContext,
        base_height: u64,
        standing: Arc<Mutex<RejoinStanding>>,
        mut peers: impl LimitedSender<PublicKey = PublicKey>,
        status: watch::Sender<Status>,
    ) -> Self {
        let EpochContext { member, timing, guard, last_skip, pace, fetch_pace, rest, .. } =
            epoch_context;
        let committee = member.committee;
        let rotation = Config::<Scheme>::build(timing.rotation(), committee.participants());
        let cross_check = CrossCheck::default();
        let pacer = Pacer::new(timing, member.seat, committee.seats().len(), committee.quorum());
        Self {
            gossip: CertificateGossip::new(context.child("gossip"), committee.seats().len()),
            linked: Box::new(move || {
                peers.check(Recipients::All).map(|it| it.recipients()).unwrap_or_default()
            }),
            committee,
            rotation,
            views_a_turn: timing.views_a_turn(),
            base_height,
            cross_check,
            context,
            pacer,
            pace,
            fetch_pace,
            rest,
            guard,
            last_skip,
            standing,
            status,
        }
    }

    /// Fits the timeouts to the distance of a quorum, and gives up on a leader that has vanished.
    pub fn sounded(&mut self, sounding: Sounding<'_>) {
        let now = self.context.current();
        let (peer, took, round_trip) = match sounding {
            Sounding::Echo { peer, took, round_trip } => (peer, took, round_trip),
            Sounding::Called => return self.pacer.called(now),
            Sounding::Strikes { peer, counts } => return self.pacer.hear_strikes(peer, counts),
            Sounding::Word { word: Word::Wake, .. } => return self.rest.hear_wake(),
            Sounding::Word { peer, word: Word::Resting(view) } => {
                return self.grant_rest(peer, view);
            }
        };
        self.pacer.answered(peer, took);
        self.pacer.measured(round_trip);
        self.pace.set_stretch(self.pacer.stretch(), now);
        self.show_avoided(now);
        let view = View::new(self.status.borrow().view);
        self.check_leaders_echoes(view, now);
    }

    /// A block that is not confirmed yet needs a child, so no leader may rest on one. A node that won't
    /// wait has most likely missed a word or a certificate, and new blocks bring it level.
    fn grant_rest(&mut self, speaker: Option<Seat>, view: View) {
        let now = self.context.current();
        let is_settled = self.status.borrow().is_confirmed_before(view.get());
        if is_settled && self.pacer.rests(speaker, view, now) {
            self.pace.restart_view(now);
            self.show_rest(now);
        } else if !self.pacer.has_ended_rest(speaker, view) {
            self.rest.ask_to_wake();
        }
    }

    fn show_avoided(&self, now: SystemTime) {
        self.status.send_if_modified(|status| {
            status.avoided = self.pacer.avoided(now);
            false
        });
    }

    fn show_rest(&self, now: SystemTime) {
        let is_resting = self.pacer.is_resting(now);
        self.status.send_if_modified(|status| {
            std::mem::replace(&mut status.is_resting, is_resting) != is_resting
        });
    }

    /// Looks at the links between messages, and says whether all [is calm](Pacer::is_calm).
    pub fn look_around(&mut self) -> Outlook {
        self.check_link_to_leader();
        self.check_split();
        let (linked, now) = (self.linked_seats(), self.context.current());
        self.fetch_pace.set_stretch(self.pacer.fetch_stretch(&linked, now), now);
        self.show_rest(now);
        self.show_avoided(now);
        Outlook { is_calm: self.pacer.is_calm(now), strikes: self.pacer.strikes().to_vec() }
    }

    fn linked_seats(&mut self) -> Vec<Seat> {
        (self.linked)().iter().filter_map(|key| self.committee.seat(key)).collect()
    }

    fn check_link_to_leader(&mut self) {
        let linked = self.linked_seats();
        if self.pacer.linked_to(&linked) {
            self.pace.set_hurried(true);
        }
    }

    fn check_leaders_echoes(&mut self, view: View, now: SystemTime) {
        let has_block = self.pace.has_block(Round::new(Epoch::new(self.committee.epoch()), view));
        if self.pacer.has_lost_its_leader(has_block, now) {
            self.pace.set_hurried(true);
        }
    }

    fn check_split(&mut self) {
        if self.pacer.stays_split(self.context.current()) {
            self.pace.set_hurried(true);
        }
    }

    fn observe(&mut self, activity: Activity) {
        self.gossip.hear(&activity);
        match activity {
            Activity::Notarize(vote) => {
                self.cross_check.remember(&vote);
                let voter = self.committee.seat_of(vote.signer());
                if voter.is_some_and(|voter| self.pacer.endorsed(voter, vote.view())) {
                    self.pace.set_hurried(true);
                }
                self.show_avoided(self.context.current());
                self.check_split();
            }
            Activity::Notarization(notarization) => {
                for conflict in self.cross_check.conflicts(&notarization) {
                    self.keep(&conflict);
                }
            }
            Activity::Certification(held) => self.advance(Certificate::Notarization(held)),
            Activity::Nullification(skip) => self.advance(Certificate::Nullification(skip)),
            Activity::Finalization(finalization) => {
                self.guard.update(|doubt| doubt.confirmed(finalization.view()));
                if self.guard.may_endorse(finalization.view().next()) {
                    let epoch = self.committee.epoch();
                    let end =
                        |status: &mut Status| status.doubt_ended_in.replace(epoch) != Some(epoch);
                    self.status.send_if_modified(end);
                }
                self.pacer.confirmed();
                self.advance(Certificate::Finalization(finalization));
            }
            // Its signature may be unchecked, but it came over the voter's own link.
            Activity::Nullify(vote) => {
                let voter = self.committee.seat_of(vote.signer());
                // The engine follows a leader's vote to skip by itself. Its timer would then only repeat
                // that vote, with a certificate, to every peer.
                if voter.is_some_and(|voter| self.pacer.skipped(voter, vote.view()))
                    && self.last_skip.view() != vote.view().get()
                {
                    self.pace.set_hurried(true);
                }
                self.check_split();
            }
            Activity::Finalize(_) => {}
            Activity::ConflictingNotarize(_)
            | Activity::ConflictingFinalize(_)
            | Activity::NullifyFinalize(_) => self.keep(&activity),
        }
    }

    fn advance(&mut self, certificate: Certificate) {
        let by_block = !matches!(certificate, Certificate::Nullification(_));
        let mut standing = self.standing.lock();
        standing.learn(certificate);
        let view = standing.view();
        drop(standing);
        let leader = self.leader_of(view);
        if self.status.borrow().view == view.get() {
            return;
        }
        let now = self.context.current();
        self.pacer.lacks_base = self.status.borrow().tip_height < self.base_height;
        let first_view = view.term_start(self.views_a_turn).get();
        let turn = Turn { epoch: self.committee.epoch(), first_view };
        let is_lost = self.pacer.enter(view, leader, by_block, now);
        self.rest.note_new_view();
        self.pace.begin_view(now);
        self.pace.set_hurried(is_lost || self.pace.has_given_up(turn));
        self.check_link_to_leader();
        // Within a turn, the block that ended the last view shows that its leader was just there.
        if !by_block {
            self.check_leaders_echoes(view, now);
        }
        self.pace.set_stretch(self.pacer.stretch(), now);
        self.status.send_modify(|status| {
            (status.view, status.leader, status.turn) = (view.get(), Some(leader), turn);
            status.backoff = self.pacer.stretch().ilog2();
            status.round_trip = self.pacer.round_trip();
            (status.is_far, status.is_resting) = (self.pacer.is_far(), false);
        });
    }

    fn leader_of(&self, view: View) -> Seat {
        let leader = self.rotation.elect(Round::new(Epoch::new(self.committee.epoch()), view), ());
        self.committee.seat_of(leader).expect("leaders are in the committee")
    }

    /// Keeps a conflict as evidence, if it is new and its signatures are valid. The engine checks
    /// signatures only when it needs them, so a conflict may be a forgery.
    fn keep(&mut self, conflict: &Activity) {
        let Some(new) = Evidence::from_conflict(&self.committee, conflict) else { return };
        let wanted = {
            let status = self.status.borrow();
            // Pairs that a lost disk could explain must leave room for equivocations.
            let kind = |pair: &Evidence| (pair.epoch, pair.sequencer, pair.is_equivocation());
            let is_same = |kept: &&Evidence| kind(kept) == kind(&new);
            let mut same = status.evidence.iter().filter(is_same);
            same.clone().count() < EVIDENCE_A_SEQUENCER_MAX
                && same.all(|kept| kept.view != new.view)
        };
        if wanted
            && conflict.verify(&mut self.context, &Scheme::verifier(&self.committee), &Sequential)
        {
            self.status.send_modify(|status| Arc::make_mut(&mut status.evidence).push(new));
        }
    }
}

/// The engine reports from two tasks, so they share the observer.
pub(crate) struct Shared<R>(pub Arc<Mutex<Observer<R>>>);

impl<R> Clone for Shared<R> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<R: Runtime> Reporter for Shared<R> {
    type Activity = Activity;

    fn report(&mut self, activity: Activity) -> Feedback {
        self.0.lock().observe(activity);
        Feedback::Ok
    }
}
