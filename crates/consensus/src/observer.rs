//! Listens to the engine: for the rejoin rule, for evidence, and for `/health`.

use std::sync::Arc;

use commonware_actor::Feedback;
use commonware_consensus::simplex::elector::{Config, Elector, RoundRobinElector};
use commonware_consensus::types::{Epoch, Round};
use commonware_consensus::{Reporter, Viewable};
use commonware_parallel::Sequential;
use parking_lot::Mutex;
use rand_core::CryptoRng;
use tokio::sync::watch;

use crate::evidence::CrossCheck;
use crate::rejoin::{Guard, Standing};
use crate::{Activity, Certificate, Committee, Evidence, Scheme, Status, Timing};

/// One piece is enough to convict, and a cheat could otherwise fill the disk with more.
const EVIDENCE_A_SEQUENCER_MAX: usize = 4;

pub(crate) struct Observer<R> {
    committee: Committee,
    rotation: RoundRobinElector<Scheme>,
    cross_check: CrossCheck,
    rng: R,
    guard: Guard,
    standing: Arc<Mutex<Standing>>,
    status: watch::Sender<Status>,
}

impl<R: CryptoRng> Observer<R> {
    pub fn new(
        rng: R,
        (committee, timing): (Committee, Timing),
        (guard, standing): (Guard, Arc<Mutex<Standing>>),
        status: watch::Sender<Status>,
    ) -> Self {
        let rotation = Config::<Scheme>::build(timing.rotation(), committee.participants());
        let cross_check = CrossCheck::default();
        Self { committee, rotation, cross_check, rng, guard, standing, status }
    }

    fn observe(&mut self, activity: Activity) {
        match activity {
            Activity::Notarize(vote) => self.cross_check.remember(&vote),
            Activity::Notarization(notarization) => {
                for conflict in self.cross_check.conflicts(&notarization) {
                    self.keep(&conflict);
                }
            }
            Activity::Certification(held) => self.advance(Certificate::Notarization(held)),
            Activity::Nullification(skip) => self.advance(Certificate::Nullification(skip)),
            Activity::Finalization(finalization) => {
                self.guard.update(|doubt| doubt.confirmed(finalization.view()));
                self.advance(Certificate::Finalization(finalization));
            }
            Activity::Nullify(_) | Activity::Finalize(_) => {}
            Activity::ConflictingNotarize(_)
            | Activity::ConflictingFinalize(_)
            | Activity::NullifyFinalize(_) => self.keep(&activity),
        }
    }

    fn advance(&mut self, certificate: Certificate) {
        let mut standing = self.standing.lock();
        standing.learn(certificate);
        let view = standing.view();
        let leader = self.rotation.elect(Round::new(Epoch::zero(), view), ());
        self.status.send_if_modified(|status| {
            status.leader = self.committee.seat_of(leader);
            std::mem::replace(&mut status.view, view.get()) != view.get()
        });
    }

    /// The engine checks signatures only when it needs them, so a conflict may be a forgery.
    fn keep(&mut self, conflict: &Activity) {
        let Some(new) = Evidence::from_conflict(&self.committee, conflict) else { return };
        let wanted = {
            let status = self.status.borrow();
            let mut same = status.evidence.iter().filter(|kept| kept.sequencer == new.sequencer);
            same.clone().count() < EVIDENCE_A_SEQUENCER_MAX
                && same.all(|kept| kept.view != new.view)
        };
        if wanted && conflict.verify(&mut self.rng, &Scheme::verifier(&self.committee), &Sequential)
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

impl<R: CryptoRng + Send + 'static> Reporter for Shared<R> {
    type Activity = Activity;

    fn report(&mut self, activity: Activity) -> Feedback {
        self.0.lock().observe(activity);
        Feedback::Ok
    }
}
