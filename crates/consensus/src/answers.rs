//! Charges a peer for the blocks that it asks for. A question of 42 bytes can have the thread that
//! votes copy and encrypt 4 MiB.

use std::fmt;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::SystemTime;

use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::{Clock, IoBufs};
use parking_lot::Mutex;

use crate::Runtime;
use crate::meter::Meter;

/// What one peer is sent in a second. A node that needs more asks the others too.
const ANSWERED_BYTES_MAX: usize = 16 << 20;
/// Past this its questions go unread, which leaves room for the answers to those that were.
const HEARD_UNTIL_BYTES: usize = ANSWERED_BYTES_MAX / 2;

/// One end of a channel, or a message about to be sent on it.
pub(crate) struct Charged<T, C> {
    end: T,
    account: Arc<Account<C>>,
}

struct Account<C> {
    clock: C,
    meter: Mutex<Meter<PublicKey>>,
}

/// Makes a channel deaf to a peer that has had its fill of answers for this second.
pub(crate) fn charged<E: Runtime, S, R>(
    context: &E,
    (sender, receiver): (S, R),
) -> (Charged<S, E>, Charged<R, E>) {
    let meter = Mutex::new(Meter::new(ANSWERED_BYTES_MAX));
    let account = Arc::new(Account { clock: context.child("answers"), meter });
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
        Ok(Charged { end: self.end.check(to)?, account: self.account.clone() })
    }
}

impl<S: CheckedSender<PublicKey = PublicKey>, C: Clock> CheckedSender for Charged<S, C> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.end.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let (message, now): (IoBufs, _) = (message.into(), self.account.clock.current());
        let pays = |peer| self.account.meter.lock().spend(peer, message.len(), now);
        if self.end.recipients().into_iter().all(pays) {
            self.end.send(message, priority)
        } else {
            Unreliable::Rejected
        }
    }
}

impl<R: Receiver<PublicKey = PublicKey>, C: Clock> Receiver for Charged<R, C> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        loop {
            let (peer, message) = self.end.recv().await?;
            let Account { clock, meter } = &*self.account;
            if *meter.lock().spent_bytes(peer.clone(), clock.current()) < HEARD_UNTIL_BYTES {
                return Ok((peer, message));
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.end.capacity()
    }
}
