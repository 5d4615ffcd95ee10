//! Limits the bytes of answers that each peer is sent. A question of 42 bytes can have the thread
//! that votes copy 4 MiB, and a peer that doesn't read its answers leaves them in this node's
//! memory.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::{Clock, IoBuf, IoBufs};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Runtime;
use crate::meter::Meter;

/// The most bytes of blocks that one peer is sent in a second. A node that needs more asks the
/// others too.
pub(crate) const REPAIRED_BYTES_MAX: usize = 16 << 20;
/// What may wait on one channel for one peer's link to take it.
const UNSENT_BYTES_MAX: usize = 17 << 20;
/// The most questions of one peer that may await their answers. An answer is charged only once it is
/// made, and the store makes all that are due at once after it has waited for the disk. An honest peer
/// asks for 16 old blocks at a time, and seldom for a new one too.
const OPEN_QUESTIONS_MAX: usize = 20;
/// A question stops counting after this long, since a malformed one is never answered.
const OPEN_FOR_MAX: Duration = Duration::from_secs(30);

/// Whether a message of commonware's resolver is a request. Its tag follows an id of 8 bytes.
pub(crate) fn asks_for_repair(message: &[u8]) -> bool {
    message.get(8) == Some(&0)
}

/// One end of a channel, or a message about to be sent on it.
pub(crate) struct Charged<T, C> {
    end: T,
    account: Arc<Account<C>>,
}

struct Account<C> {
    clock: C,
    meter: Mutex<Meter<PublicKey>>,
    /// Once a peer has been sent this much in a second, its questions are dropped. That leaves room
    /// for the answers to those already read.
    heard_until_bytes: usize,
    unsent: Mutex<BTreeMap<PublicKey, Arc<Semaphore>>>,
    /// Picks out the messages that count against [`OPEN_QUESTIONS_MAX`].
    is_question: fn(&[u8]) -> bool,
    /// When each peer's open questions were read, oldest first.
    open: Mutex<BTreeMap<PublicKey, VecDeque<SystemTime>>>,
}

/// An answer that holds its part of [`UNSENT_BYTES_MAX`] until the link is done with it.
struct Unsent {
    answer: IoBuf,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        self.answer.as_ref()
    }
}

impl<C: Clock> Account<C> {
    /// Whether to read `message`. If so, and it is a question, it is now open.
    fn admit(&self, peer: &PublicKey, message: &[u8]) -> bool {
        let now = self.clock.current();
        if *self.meter.lock().spent_bytes(peer.clone(), now) >= self.heard_until_bytes {
            return false;
        }
        if !(self.is_question)(message) {
            return true;
        }
        let mut open = self.open.lock();
        let open = open.entry(peer.clone()).or_default();
        open.retain(|asked| *asked + OPEN_FOR_MAX > now);
        let has_room = open.len() < OPEN_QUESTIONS_MAX;
        open.extend(has_room.then_some(now));
        has_room
    }

    fn charge(&self, peer: &PublicKey, answer: IoBufs) -> Option<Bytes> {
        let new = || Arc::new(Semaphore::new(UNSENT_BYTES_MAX));
        let room = self.unsent.lock().entry(peer.clone()).or_insert_with(new).clone();
        let _room = room.try_acquire_many_owned(answer.len().try_into().ok()?).ok()?;
        let is_paid = self.meter.lock().spend(peer.clone(), answer.len(), self.clock.current());
        is_paid.then(|| Bytes::from_owner(Unsent { answer: answer.coalesce(), _room }))
    }
}

/// Wraps a channel so that it drops the questions of a peer that has been sent enough answers for
/// this second, or that has too many open.
pub(crate) fn charged<E: Runtime, S, R>(
    context: &E,
    (sender, receiver): (S, R),
    bytes_a_second: usize,
    is_question: fn(&[u8]) -> bool,
) -> (Charged<S, E>, Charged<R, E>) {
    let account = Arc::new(Account {
        clock: context.child("answers"),
        meter: Mutex::new(Meter::new(bytes_a_second)),
        heard_until_bytes: bytes_a_second / 2,
        unsent: Mutex::default(),
        is_question,
        open: Mutex::default(),
    });
    (Charged { end: sender, account: account.clone() }, Charged { end: receiver, account })
}

impl<T: Clone, C> Clone for Charged<T, C> {
    fn clone(&self) -> Self {
        Self { end: self.end.clone(), account: self.account.clone() }
    }
}

impl<T, C> fmt::Debug for Charged<T, C> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.account.meter.fmt(formatter)
    }
}

impl<S: LimitedSender<PublicKey = PublicKey>, C: Clock> LimitedSender for Charged<S, C> {
    type PublicKey = PublicKey;
    type Checked<'a> = Charged<S::Checked<'a>, C>;

    fn check(&mut self, to: Recipients<PublicKey>) -> Result<Self::Checked<'_>, SystemTime> {
        // An answer that the link won't take gets no further than this. A question of this node's own
        // passes for one too, which only lets one more in.
        if let Recipients::One(peer) = &to {
            self.account.open.lock().get_mut(peer).map(VecDeque::pop_front);
        }
        Ok(Charged { end: self.end.check(to)?, account: self.account.clone() })
    }
}

impl<S: CheckedSender<PublicKey = PublicKey>, C: Clock> CheckedSender for Charged<S, C> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.end.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        // A broadcast is not charged: it is this node's own message, and no slow peer may hold it
        // back.
        let [peer] = &self.end.recipients()[..] else { return self.end.send(message, priority) };
        match self.account.charge(peer, message.into()) {
            Some(answer) => self.end.send(answer, priority),
            None => Unreliable::Rejected,
        }
    }
}

impl<R: Receiver<PublicKey = PublicKey>, C: Clock> Receiver for Charged<R, C> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        loop {
            let (peer, message) = self.end.recv().await?;
            if self.account.admit(&peer, message.as_ref()) {
                return Ok((peer, message));
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.end.capacity()
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::{Signer, ed25519::PrivateKey};
    use commonware_runtime::{Runner, deterministic};

    use super::*;

    #[test]
    fn a_peer_that_leaves_its_answers_unread_gets_no_more_and_costs_another_nothing() {
        deterministic::Runner::default().start(async |context| {
            let (Charged { account, .. }, _) = charged(&context, ((), ()), usize::MAX, |_| false);
            let [slow, other] = [0, 1].map(|seed| PrivateKey::from_seed(seed).public_key());
            let answer = |peer| account.charge(peer, vec![0; 4 << 20].into());
            let unread = Vec::from_iter((0..40).filter_map(|_| answer(&slow)));
            assert!(unread.len() == 4 && answer(&other).is_some());
            drop(unread);
            assert!(answer(&slow).is_some());
        });
    }

    /// A link that is over its rate limit.
    #[derive(Clone)]
    struct Full;

    impl LimitedSender for Full {
        type PublicKey = PublicKey;
        type Checked<'a> = Self;

        fn check(&mut self, _: Recipients<PublicKey>) -> Result<Self, SystemTime> {
            Err(SystemTime::UNIX_EPOCH)
        }
    }

    impl CheckedSender for Full {
        type PublicKey = PublicKey;

        fn recipients(&self) -> Vec<PublicKey> {
            Vec::new()
        }

        fn send(self, _: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
            Unreliable::Rejected
        }
    }

    #[test]
    fn a_peer_cant_pile_up_questions_while_the_store_waits_for_its_disk() {
        deterministic::Runner::default().start(async |context| {
            let (mut sender, Charged { account, .. }) =
                charged(&context, (Full, ()), REPAIRED_BYTES_MAX, asks_for_repair);
            let [cheat, other] = [0, 1].map(|seed| PrivateKey::from_seed(seed).public_key());
            let read = |peer, tag| (0..500).filter(|_| account.admit(peer, &[tag; 42])).count();
            assert_eq!([read(&cheat, 0), read(&other, 0)], [OPEN_QUESTIONS_MAX; 2]);
            assert_eq!(read(&cheat, 1), 500, "its answers are still read");
            assert!(sender.check(Recipients::One(cheat.clone())).is_err());
            assert_eq!([read(&cheat, 0), read(&other, 0)], [1, 0]);
            context.sleep(OPEN_FOR_MAX).await;
            assert_eq!(read(&cheat, 0), OPEN_QUESTIONS_MAX);
        });
    }
}
