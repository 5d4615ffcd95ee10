//! Keeps fetches away from peers that have vanished, or may just have.
//!
//! A peer that loses its power closes no link, so the engine would go on asking it for missing blocks and
//! certificates, and lose a timeout each time. That is just when voters lack the most.

use std::time::SystemTime;

use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Recipients};
use commonware_runtime::IoBufs;
use tokio::sync::watch;

use crate::answers::asks_for_repair;
use crate::{Epochs, Status};

/// The sending end of a resolver's channel. It refuses a question for an avoided peer, and the resolver
/// then picks another at once.
#[derive(Clone)]
pub(crate) struct Avoiding<S> {
    pub sender: S,
    pub epochs: Epochs,
    pub status: watch::Receiver<Status>,
}

/// A message about to be sent.
pub(crate) struct Addressed<S> {
    sender: S,
    is_avoided: bool,
}

impl<S: LimitedSender<PublicKey = PublicKey>> LimitedSender for Avoiding<S> {
    type PublicKey = PublicKey;
    type Checked<'a> = Addressed<S::Checked<'a>>;

    fn check(&mut self, to: Recipients<PublicKey>) -> Result<Self::Checked<'_>, SystemTime> {
        let seat =
            if let Recipients::One(peer) = &to { self.epochs.sitting().seat(peer) } else { None };
        let is_avoided = seat.is_some_and(|seat| self.status.borrow().avoided.contains(&seat));
        Ok(Addressed { sender: self.sender.check(to)?, is_avoided })
    }
}

impl<S: CheckedSender<PublicKey = PublicKey>> CheckedSender for Addressed<S> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.sender.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        if !self.is_avoided {
            return self.sender.send(message, priority);
        }
        // One that has asked for something is only slow.
        match message.into().coalesce() {
            question if asks_for_repair(question.as_ref()) => Unreliable::Rejected,
            answer => self.sender.send(answer, priority),
        }
    }
}
