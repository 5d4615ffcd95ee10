//! The channels that sequencers keep open to one another.

use std::sync::Arc;

use bytes::Bytes;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::utils::mux::{GlobalSender, MuxHandle, Muxer, SubSender};
use commonware_p2p::{Receiver, Recipients, Sender};
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};

use crate::{Committee, Epochs, Runtime, Seat};
use crate::{channel::Channel, meter::Metered, queues::InTurn};

/// Authenticated links to the other sequencers, real or simulated.
pub struct Links<S, R, P, B> {
    channels: Vec<Option<(S, R)>>,
    pub(crate) peers: P,
    pub(crate) blocker: B,
    pub(crate) admit: Admit,
}

type Admit = Box<dyn FnMut(&[&Committee]) + Send + Sync>;

impl<S, R, P, B> Links<S, R, P, B> {
    /// Opens every channel with `open`. `blocker` cuts off a peer that breaks the protocol.
    /// `admit` must link this node to the members of the committees that it was last given, and no others.
    pub async fn open<F: Future<Output = (S, R)>>(
        peers: P,
        blocker: B,
        admit: impl FnMut(&[&Committee]) + Send + Sync + 'static,
        mut open: impl FnMut(Channel) -> F,
    ) -> Self {
        let mut channels = Vec::new();
        for channel in Channel::ALL {
            channels.push(Some(open(channel).await));
        }
        Self { channels, peers, blocker, admit: Box::new(admit) }
    }

    /// Takes the two ends of `channel`. The receiver is metered, so every peer's bytes are limited.
    pub(crate) fn take<E: Runtime>(&mut self, context: &E, channel: Channel) -> (S, Metered<R, E>) {
        let ends = self.channels[channel as usize].take();
        let (sender, receiver) = ends.expect("each channel has one user");
        (sender, Metered::new(context.child("meter"), receiver, channel))
    }
}

impl<S: Sender<PublicKey = PublicKey>, R, P, B> Links<S, R, P, B> {
    pub(crate) fn taps(&self, epochs: &Epochs) -> Taps {
        let tap = |(channel, (sender, _)): (usize, &(S, R))| {
            let channel = Channel::ALL[channel];
            Outbox::new(epochs, sender.clone(), Channel::BY_EPOCH.contains(&channel))
        };
        Taps(self.channels.iter().flatten().enumerate().map(tap).collect())
    }
}

/// One epoch's part of a channel.
pub(crate) type Subchannel<S> = (SubSender<S>, InTurn);
/// Its part of each of [`Channel::BY_EPOCH`].
pub(crate) type VotingChannels<S> = [Subchannel<S>; 5];

/// Splits the voting channels by epoch, so that each epoch's voter gets only its own messages.
pub(crate) struct Switchboard<S: Sender>([MuxHandle<S>; 5]);

impl<S: Sender<PublicKey = PublicKey>> Switchboard<S> {
    /// Starts the splitting. The future ends if the links close.
    pub fn start<R: Receiver<PublicKey = PublicKey>, P, B>(
        context: &impl Runtime,
        links: &mut Links<S, R, P, B>,
    ) -> (Self, BoxFuture<'static, ()>) {
        let mut tasks = Vec::new();
        let handles = Channel::BY_EPOCH.map(|channel| {
            let context = context.child("switchboard").with_attribute("channel", channel as u8);
            let (sender, receiver) = links.take(&context, channel);
            let (muxer, handle) = Muxer::new(context, sender, receiver);
            tasks.push(muxer.start());
            handle
        });
        (Self(handles), futures::future::select_all(tasks).map(drop).boxed())
    }

    /// The voting channels of `epoch`, or `None` if the links have closed. The splitter has one
    /// queue for all peers, so tasks under `context` empty it into a queue for each.
    pub async fn open(&mut self, context: &impl Runtime, epoch: u64) -> Option<VotingChannels<S>> {
        let opened = self.0.iter_mut().map(|handle| handle.register(epoch));
        let opened = futures::future::try_join_all(opened).await.ok()?;
        let sorted =
            opened.into_iter().zip(Channel::BY_EPOCH).map(|((sender, shared), channel)| {
                let sorting = context.child("queues").with_attribute("channel", channel as u8);
                (sender, InTurn::start(sorting, shared, channel))
            });
        Vec::from_iter(sorted).try_into().ok()
    }
}

/// The sending end of every channel. An honest sequencer has no use for them, but a test's cheat
/// needs them to say what the engine never would.
#[derive(Clone)]
pub struct Taps(Vec<Outbox>);

impl Taps {
    /// Sends on `channel` as this node.
    pub fn outbox(&self, channel: Channel) -> &Outbox {
        &self.0[channel as usize]
    }
}

/// Messages from other sequencers, with the seat that each came from.
pub type Inbox = BoxStream<'static, (Seat, Bytes)>;

type Transmit = dyn Fn(Recipients<PublicKey>, Bytes, bool) + Send + Sync;

/// Sends the application's messages to other sequencers. A message may be lost, and must be no
/// larger than a block.
#[derive(Clone)]
pub struct Outbox {
    epochs: Epochs,
    send: Arc<Transmit>,
    has_priority: bool,
}

impl Outbox {
    fn new(epochs: &Epochs, sender: impl Sender<PublicKey = PublicKey>, is_by_epoch: bool) -> Self {
        let known = epochs.clone();
        let send = Arc::new(move |recipients, message: Bytes, has_priority| {
            if is_by_epoch {
                let epoch = known.sitting().epoch();
                GlobalSender::new(sender.clone()).send(epoch, recipients, message, has_priority);
            } else {
                sender.clone().send(recipients, message, has_priority);
            }
        });
        Self { epochs: epochs.clone(), send, has_priority: false }
    }

    /// Has its messages pass others that wait for the same link, as votes do.
    pub(crate) fn with_priority(self) -> Self {
        Self { has_priority: true, ..self }
    }

    /// Sends to one sequencer.
    pub fn send(&self, seat: Seat, message: Bytes) {
        if let Some(key) = self.epochs.newest().committee.key(seat) {
            (self.send)(Recipients::One(key.clone()), message, self.has_priority);
        }
    }

    /// Sends to all the others.
    pub fn broadcast(&self, message: Bytes) {
        (self.send)(Recipients::All, message, self.has_priority);
    }
}

/// Wraps a channel so that the application addresses peers by seat. Messages from peers with no
/// seat are dropped.
pub(crate) fn by_seat(
    epochs: &Epochs,
    (sender, receiver): (impl Sender<PublicKey = PublicKey>, impl Receiver<PublicKey = PublicKey>),
) -> (Outbox, Inbox) {
    let messages = futures::stream::unfold(receiver, async |mut receiver| {
        Some((receiver.recv().await.ok()?, receiver))
    });
    let known = epochs.clone();
    let inbox = messages.filter_map(move |(peer, message)| {
        std::future::ready(known.newest().committee.seat(&peer).map(|seat| (seat, message.into())))
    });
    (Outbox::new(epochs, sender, false), inbox.boxed())
}
