//! The channels that sequencers keep open to one another.

use std::sync::Arc;

use bytes::Bytes;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_runtime::Quota;
use commonware_utils::NZU32;
use futures::StreamExt;
use futures::stream::BoxStream;

use crate::{Committee, Seat};

/// One kind of traffic, with a rate limit of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// Single votes.
    Votes,
    /// Quorums of votes.
    Certificates,
    /// Requests for missed certificates, and their answers.
    CertificateRepair,
    /// Proposed blocks.
    Blocks,
    /// Requests for missed blocks, and their answers.
    BlockRepair,
    /// The questions and answers of the rejoin rule.
    Rejoin,
    /// The application's: requests on their way to the leader.
    Requests,
    /// The application's: state for a sequencer that is too far behind for blocks.
    Snapshots,
    /// Calls that are sent straight back, to time the links.
    Echoes,
}

impl Channel {
    /// What one peer may send. The burst also bounds the channel's queue, so it is small where
    /// messages are large.
    pub fn quota(self) -> Quota {
        let (a_second, burst) = match self {
            Self::Votes | Self::Certificates => (NZU32!(2000), NZU32!(128)),
            Self::CertificateRepair => (NZU32!(500), NZU32!(32)),
            Self::Blocks => (NZU32!(200), NZU32!(8)),
            Self::BlockRepair => (NZU32!(500), NZU32!(16)),
            Self::Requests => (NZU32!(100), NZU32!(16)),
            Self::Rejoin | Self::Echoes => (NZU32!(50), NZU32!(16)),
            Self::Snapshots => (NZU32!(200), NZU32!(8)),
        };
        Quota::per_second(a_second).allow_burst(burst)
    }
}

/// Authenticated links to the other sequencers, real or simulated.
pub struct Links<S, R, P, B> {
    channels: Vec<Option<(S, R)>>,
    pub(crate) peers: P,
    pub(crate) blocker: B,
}

impl<S, R, P, B> Links<S, R, P, B> {
    /// Opens every channel with `open`. `blocker` cuts off a peer that breaks the protocol.
    pub async fn open<F: Future<Output = (S, R)>>(
        peers: P,
        blocker: B,
        mut open: impl FnMut(Channel) -> F,
    ) -> Self {
        use Channel::*;
        let mut channels = Vec::new();
        for channel in [
            Votes,
            Certificates,
            CertificateRepair,
            Blocks,
            BlockRepair,
            Rejoin,
            Requests,
            Snapshots,
            Echoes,
        ] {
            channels.push(Some(open(channel).await));
        }
        Self { channels, peers, blocker }
    }

    pub(crate) fn take(&mut self, channel: Channel) -> (S, R) {
        self.channels[channel as usize].take().expect("each channel has one user")
    }
}

impl<S: Sender<PublicKey = PublicKey>, R, P, B> Links<S, R, P, B> {
    pub(crate) fn taps(&self, committee: &Committee) -> Taps {
        let senders = self.channels.iter().flatten();
        Taps(senders.map(|(sender, _)| Outbox::new(committee, sender.clone())).collect())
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

/// Sends the application's messages to other sequencers. A message may be lost, and must be no
/// larger than a block.
#[derive(Clone)]
pub struct Outbox {
    committee: Committee,
    send: Arc<dyn Fn(Recipients<PublicKey>, Bytes) + Send + Sync>,
}

impl Outbox {
    fn new(committee: &Committee, sender: impl Sender<PublicKey = PublicKey>) -> Self {
        let send = Arc::new(move |recipients, message: Bytes| {
            sender.clone().send(recipients, message, false);
        });
        Self { committee: committee.clone(), send }
    }

    /// Sends to one sequencer.
    pub fn send(&self, seat: Seat, message: Bytes) {
        if let Some(key) = self.committee.key(seat) {
            (self.send)(Recipients::One(key.clone()), message);
        }
    }

    /// Sends to all the others.
    pub fn broadcast(&self, message: Bytes) {
        (self.send)(Recipients::All, message);
    }
}

/// Hides a channel's types from the application.
pub(crate) fn by_seat(
    committee: &Committee,
    (sender, receiver): (impl Sender<PublicKey = PublicKey>, impl Receiver<PublicKey = PublicKey>),
) -> (Outbox, Inbox) {
    let inbox = futures::stream::unfold(
        (committee.clone(), receiver),
        async |(committee, mut receiver)| {
            let (peer, message) = receiver.recv().await.ok()?;
            Some(((committee.seat(&peer)?, message.into()), (committee, receiver)))
        },
    );
    (Outbox::new(committee, sender), inbox.boxed())
}
