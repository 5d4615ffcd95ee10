//! Passes on only the certificates that a peer may lack.
//!
//! The engine sends every certificate to every peer, which is half of all its messages. But if all
//! sequencers voted alike, the honest ones alone are a quorum, and each peer assembles the certificate
//! from their votes. A peer that missed those votes is missing from the next ballot, whose certificate
//! is then sent. Nor does anyone lack a notarization once all have voted to finalize its block. The engine allows for lost messages, so a mistake here can only cost time.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::Decode;
use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::{Attributable, Proposal};
use commonware_consensus::types::View;
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256::Digest;
use commonware_p2p::{CheckedSender, LimitedSender, Recipients, Sender};
use commonware_runtime::{Clock, IoBufs};
use commonware_utils::Participant;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::stores::VIEWS_KEPT;
use crate::{Activity, Certificate};

/// How long after a certificate the remaining votes may come.
const LAST_VOTES_WAIT: Duration = Duration::from_millis(50);
/// How many certificates may be held back after all have voted to confirm a block: those up to the
/// next block's confirmation. Any more are a sign of trouble, and go at once.
const HELD_A_BLOCK: usize = 3;

/// What a vote or a certificate says.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Subject {
    Notarize(Proposal<Digest>),
    Finalize(Proposal<Digest>),
    Nullify(View),
}

impl Subject {
    fn of(certificate: Certificate) -> Self {
        match certificate {
            Certificate::Notarization(it) => Self::Notarize(it.proposal),
            Certificate::Finalization(it) => Self::Finalize(it.proposal),
            Certificate::Nullification(it) => Self::Nullify(it.view()),
        }
    }

    fn view(&self) -> View {
        match self {
            Self::Notarize(proposal) | Self::Finalize(proposal) => proposal.view(),
            Self::Nullify(view) => *view,
        }
    }
}

/// Who has voted for what, and the certificates that wait for their last votes. No I/O.
#[derive(Default)]
struct Turnout {
    sequencers: usize,
    voters: HashMap<Subject, BTreeSet<Participant>>,
    /// Oldest first: when each is counted, and its message unless that has been sent.
    waiting: VecDeque<(SystemTime, Subject, Option<Bytes>)>,
    /// See [`HELD_A_BLOCK`].
    holds_left: usize,
}

impl Turnout {
    /// Takes a certificate, and returns its message if that is to be sent at once.
    fn offer(&mut self, subject: Subject, message: Bytes, now: SystemTime) -> Option<Bytes> {
        let is_held = self.holds_left > 0;
        self.holds_left -= usize::from(is_held);
        self.waiting.push_back((now + LAST_VOTES_WAIT, subject, is_held.then(|| message.clone())));
        (!is_held).then_some(message)
    }

    /// Counts the votes for the oldest certificate, and returns its message if that is to be sent.
    /// They count once, so a certificate that the engine repeats is always sent.
    fn count_oldest(&mut self) -> Option<Bytes> {
        let (_, subject, held) = self.waiting.pop_front()?;
        let mut voters = self.voters.remove(&subject).unwrap_or_default().len();
        // The slowest to execute a block find it notarized without them, and vote only to finalize it.
        if let Subject::Notarize(proposal) = &subject
            && voters > 0
        {
            let holders = self.voters.get(&Subject::Finalize(proposal.clone()));
            voters = voters.max(holders.map_or(0, BTreeSet::len));
        }
        self.voters.retain(|other, _| other.view() >= subject.view().saturating_sub(VIEWS_KEPT));
        if voters < self.sequencers {
            self.holds_left = 0;
            return held;
        }
        if matches!(subject, Subject::Finalize(_)) {
            self.holds_left = HELD_A_BLOCK;
        }
        None
    }
}

/// Stands between the engine and the channel for certificates.
pub(crate) struct CertificateGossip {
    turnout: Mutex<Turnout>,
    offered: Notify,
    now: Box<dyn Fn() -> SystemTime + Send + Sync>,
}

impl CertificateGossip {
    pub fn new(clock: impl Clock, sequencers: usize) -> Arc<Self> {
        let turnout = Mutex::new(Turnout { sequencers, ..Turnout::default() });
        Arc::new(Self { turnout, offered: Notify::new(), now: Box::new(move || clock.current()) })
    }

    /// Notes a vote. Its signature may be unchecked, but it came over the voter's own link.
    pub fn hear(&self, activity: &Activity) {
        let (subject, voter) = match activity {
            Activity::Notarize(vote) => (Subject::Notarize(vote.proposal.clone()), vote.signer()),
            Activity::Finalize(vote) => (Subject::Finalize(vote.proposal.clone()), vote.signer()),
            Activity::Nullify(vote) => (Subject::Nullify(vote.view()), vote.signer()),
            _ => return,
        };
        self.turnout.lock().voters.entry(subject).or_default().insert(voter);
    }

    /// Sends each certificate that was held back, once it turns out that not all voted for it.
    pub async fn run(self: Arc<Self>, clock: impl Clock, peers: impl Sender) {
        let mut outlet = Outlet(peers, self.clone());
        loop {
            let due = self.turnout.lock().waiting.front().map(|(due, ..)| *due);
            let Some(due) = due else {
                self.offered.notified().await;
                continue;
            };
            clock.sleep_until(due).await;
            if let Some(message) = self.turnout.lock().count_oldest() {
                outlet.0.send(Recipients::All, message, true);
            }
        }
    }
}

/// Sends whatever is still held back when the epoch ends, since no ballot follows its last.
struct Outlet<S: Sender>(S, Arc<CertificateGossip>);

impl<S: Sender> Drop for Outlet<S> {
    fn drop(&mut self) {
        for message in self.1.turnout.lock().waiting.drain(..).filter_map(|(.., held)| held) {
            self.0.send(Recipients::All, message, true);
        }
    }
}

/// The sending end that the engine is given. It only ever broadcasts there.
#[derive(Clone)]
pub(crate) struct Gossiping<S>(pub S, pub Arc<CertificateGossip>);

impl<S: LimitedSender<PublicKey = PublicKey>> LimitedSender for Gossiping<S> {
    type PublicKey = PublicKey;
    type Checked<'a> = Gossiping<S::Checked<'a>>;

    fn check(&mut self, to: Recipients<PublicKey>) -> Result<Self::Checked<'_>, SystemTime> {
        Ok(Gossiping(self.0.check(to)?, self.1.clone()))
    }
}

impl<S: CheckedSender<PublicKey = PublicKey>> CheckedSender for Gossiping<S> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.0.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let (Self(peers, gossip), message) = (self, Bytes::from(message.into().coalesce()));
        let mut turnout = gossip.turnout.lock();
        let Ok(certificate) = Certificate::decode_cfg(message.clone(), &turnout.sequencers) else {
            return peers.send(message, priority);
        };
        gossip.offered.notify_one();
        match turnout.offer(Subject::of(certificate), message, (gossip.now)()) {
            Some(message) => peers.send(message, priority),
            None => Unreliable::new(Feedback::Ok),
        }
    }
}

#[cfg(test)]
mod tests {
    use commonware_consensus::types::{Epoch, Round};

    use super::*;

    fn confirm(view: u64) -> Subject {
        let round = Round::new(Epoch::zero(), View::new(view));
        Subject::Finalize(Proposal::new(round, View::zero(), [0; 32].into()))
    }

    /// Whether a certificate with this many new votes is sent at once, and whether after the count.
    fn sent(turnout: &mut Turnout, subject: Subject, votes: u32) -> [bool; 2] {
        let at_once = turnout.offer(subject.clone(), Bytes::new(), SystemTime::UNIX_EPOCH);
        turnout.voters.entry(subject).or_default().extend((0..votes).map(Participant::new));
        [at_once.is_some(), turnout.count_oldest().is_some()]
    }

    #[test]
    fn a_certificate_is_sent_once_unless_all_voted_for_it_and_for_the_last() {
        let turnout = &mut Turnout { sequencers: 12, ..Turnout::default() };
        assert_eq!(sent(turnout, confirm(1), 12), [true, false]);
        assert_eq!(sent(turnout, confirm(2), 12), [false, false]);
        assert_eq!(sent(turnout, confirm(3), 11), [false, true]);
        assert_eq!(sent(turnout, confirm(4), 12), [true, false]);
        assert_eq!(sent(turnout, confirm(5), 12), [false, false]);
        assert_eq!(
            sent(turnout, confirm(5), 0),
            [false, true],
            "the engine repeats one when it is stuck"
        );
    }

    #[test]
    fn a_notarization_that_some_did_not_vote_for_is_sent_unless_all_have_shown_that_they_hold_it() {
        for (holders, is_sent) in [(12, false), (11, true)] {
            let turnout = &mut Turnout { sequencers: 12, ..Turnout::default() };
            sent(turnout, confirm(1), 12);
            turnout.voters.insert(confirm(2), (0..holders).map(Participant::new).collect());
            let Subject::Finalize(proposal) = confirm(2) else { unreachable!() };
            assert_eq!(sent(turnout, Subject::Notarize(proposal), 9), [false, is_sent]);
        }
    }

    #[test]
    fn while_no_block_is_confirmed_all_are_sent() {
        let turnout = &mut Turnout { sequencers: 12, ..Turnout::default() };
        sent(turnout, confirm(1), 12);
        let at_once =
            [2, 3, 4, 5, 6].map(|it| sent(turnout, Subject::Nullify(View::new(it)), 12)[0]);
        assert_eq!(at_once, [false, false, false, true, true]);
    }

    #[test]
    fn votes_that_make_no_certificate_are_forgotten() {
        let turnout = &mut Turnout { sequencers: 12, ..Turnout::default() };
        turnout.voters.insert(Subject::Nullify(View::new(1)), [Participant::new(0)].into());
        sent(turnout, confirm(100), 12);
        assert!(turnout.voters.is_empty());
    }
}
