//! A queue for each peer. The links have one for each channel, which any peer could fill.

use std::collections::VecDeque;
use std::fmt;
use std::io::{self, ErrorKind};
use std::num::NonZeroUsize;
use std::sync::Arc;

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Message, Receiver};
use commonware_runtime::{IoBuf, Spawner};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Channel;

/// A channel's receiving end, at which peers take turns.
pub(crate) struct InTurn {
    shared: Arc<Shared>,
    capacity: NonZeroUsize,
}

struct Shared {
    /// `None` once the links have closed.
    queues: Mutex<Option<Queues<PublicKey>>>,
    changed: Notify,
}

/// The peers that have messages waiting, from the one whose turn is next.
struct Queues<P> {
    peers: VecDeque<(P, VecDeque<IoBuf>, usize)>,
    messages_max: usize,
    bytes_max: usize,
}

impl<P: Clone + Eq> Queues<P> {
    fn new(channel: Channel) -> Self {
        let (messages_max, bytes_max) = channel.waiting_max();
        Self { peers: VecDeque::new(), messages_max, bytes_max }
    }

    /// Drops a message that its peer has no room for.
    fn push(&mut self, peer: P, message: IoBuf) {
        let size_bytes = message.len();
        match self.peers.iter_mut().find(|(it, ..)| *it == peer) {
            Some((_, messages, held_bytes)) => {
                if messages.len() < self.messages_max && *held_bytes + size_bytes <= self.bytes_max
                {
                    messages.push_back(message);
                    *held_bytes += size_bytes;
                }
            }
            None => self.peers.push_back((peer, [message].into(), size_bytes)),
        }
    }

    fn pop(&mut self) -> Option<(P, IoBuf)> {
        let (peer, mut messages, held_bytes) = self.peers.pop_front()?;
        let message = messages.pop_front()?;
        if !messages.is_empty() {
            self.peers.push_back((peer.clone(), messages, held_bytes - message.len()));
        }
        Some((peer, message))
    }
}

impl InTurn {
    /// Starts the task that sorts `receiver`'s messages by peer. `context` must be that of the
    /// thread that fills its queue, so that it is emptied as fast as it is filled.
    pub(crate) fn start(
        context: impl Spawner,
        mut receiver: impl Receiver<PublicKey = PublicKey>,
        channel: Channel,
    ) -> Self {
        let queues = Mutex::new(Some(Queues::new(channel)));
        let shared = Arc::new(Shared { queues, changed: Notify::new() });
        let end = Self { shared: shared.clone(), capacity: receiver.capacity() };
        context.spawn(async move |_| {
            while let Ok((peer, message)) = receiver.recv().await {
                if let Some(queues) = &mut *shared.queues.lock() {
                    queues.push(peer, message);
                }
                shared.changed.notify_one();
            }
            *shared.queues.lock() = None;
            shared.changed.notify_one();
        });
        end
    }
}

impl fmt::Debug for InTurn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("InTurn")
    }
}

impl Receiver for InTurn {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> io::Result<Message<PublicKey>> {
        // A peer that always has a message waiting must not keep the reader's thread to itself.
        tokio::task::consume_budget().await;
        loop {
            let next = self.shared.queues.lock().as_mut().ok_or(ErrorKind::BrokenPipe)?.pop();
            match next {
                Some(message) => return Ok(message),
                None => self.shared.changed.notified().await,
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.capacity
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peers_that_flood_a_channel_cost_another_neither_its_place_nor_more_than_a_round() {
        let mut queues = Queues::new(Channel::Requests);
        let (small, large) = (IoBuf::from(vec![0; 1]), IoBuf::from(vec![0; 1 << 20]));
        for _ in 0..1_000 {
            queues.push('a', small.clone());
            queues.push('b', large.clone());
        }
        queues.push('c', small);
        let order = String::from_iter(std::iter::from_fn(|| Some(queues.pop()?.0)));
        assert_eq!(order, "abcababab".to_owned() + &"a".repeat(queues.messages_max - 4));
    }
}
