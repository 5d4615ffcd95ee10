//! Links between simulated machines, which delay, cut and overhear messages.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::varint::UInt;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::simplex::types::{Certificate, Vote};
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256::Digest;
use commonware_p2p::utils::mux;
use commonware_p2p::{
    BlockedSubscription, Blocker, CheckedSender, LimitedSender, PeerSetSubscription, PeerSetUpdate,
    Provider, Recipients, TrackedPeers,
};
use commonware_runtime::deterministic::Context;
use commonware_runtime::{Clock, IoBuf, IoBufs};
use commonware_utils::channel::ring;
use commonware_utils::ordered::Set;
use consensus::{Channel, Committee, Links, Member, Scheme, Seat, rejoin};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::mpsc;

use crate::simulated::record::Record;

/// A machine's number. The first ones are the sequencers in order, and any others are their twins.
pub type Machine = usize;
type Delivery = (SystemTime, PublicKey, Bytes);

pub struct Wires {
    context: Context,
    inboxes: BTreeMap<(Machine, u8), (PublicKey, mpsc::Sender<Delivery>)>,
    /// Each message takes from one to three times this long.
    pub delay: Duration,
    /// Pairs of sender and receiver between which nothing passes.
    pub cut: BTreeSet<(Machine, Machine)>,
    /// Blinds the rejoin rule, by taking the certificates out of every answer.
    pub hides_history: bool,
    /// Lets blocks be notarized, and none be confirmed.
    pub drops_finalize_votes: bool,
    /// Machines whose engines can fetch no block.
    pub unrepaired: BTreeSet<Machine>,
    /// Lets votes to finalize through every cut.
    pub leaks_finalize_votes: bool,
    /// Cheats that keep their own votes to finalize, and the certificates that those complete.
    pub withholding: BTreeSet<Machine>,
    /// By channel: the messages that have been sent, counted once for each recipient.
    pub sent: BTreeMap<u8, usize>,
    /// Whom each machine links to. A message passes only if both ends admit the other.
    admitted: BTreeMap<Machine, Vec<PublicKey>>,
}

#[derive(Clone)]
pub struct Network {
    pub wires: Arc<Mutex<Wires>>,
    clock: Arc<Context>,
    record: Record,
}

impl Network {
    pub fn new(context: Context, clock: Context, record: Record) -> Self {
        let (inboxes, cut, admitted) = Default::default();
        let delay = Duration::from_millis(1);
        let wires = Wires {
            context,
            inboxes,
            delay,
            cut,
            hides_history: false,
            drops_finalize_votes: false,
            unrepaired: BTreeSet::new(),
            leaks_finalize_votes: false,
            withholding: BTreeSet::new(),
            sent: BTreeMap::new(),
            admitted,
        };
        Self { wires: Arc::new(Mutex::new(wires)), clock: Arc::new(clock), record }
    }

    /// Takes away the links from `machine` to `dead` ones. Real links close by themselves, and these don't.
    pub fn unlink(&self, machine: Machine, dead: &[Machine]) {
        let Wires { inboxes, admitted, .. } = &mut *self.wires.lock();
        let is_dead = |key: &_| dead.iter().any(|it| inboxes[&(*it, 0)].0 == *key);
        admitted.get_mut(&machine).unwrap().retain(|key| !is_dead(key));
    }

    /// Plugs in `machine` with the identity of `member`, in place of its earlier run.
    pub async fn join(
        &self,
        machine: Machine,
        member: &Member,
    ) -> Links<Sender, Receiver, Peers, Forgiving> {
        let (seat, sequencers) = (member.seat, member.committee.seats().len());
        let (key, wires) = (member.committee.key(seat).unwrap(), self.wires.clone());
        let peers = Peers::default();
        let tracked = peers.clone();
        let mut changes = 0;
        let admit = move |committees: &[&Committee]| {
            let mut keys = Vec::new();
            for key in committees.iter().flat_map(|it| it.seats().filter_map(|seat| it.key(seat))) {
                keys.extend((!keys.contains(key)).then(|| key.clone()));
            }
            tracked.track(changes, Set::from_iter_dedup(keys.clone()));
            changes += 1;
            wires.lock().admitted.insert(machine, keys);
        };
        Links::open(peers, Forgiving::default(), admit, |channel| {
            let burst = channel.quota().burst_size().get() as usize;
            let (inbox, queue) = mpsc::channel(burst * sequencers);
            self.wires.lock().inboxes.insert((machine, channel as u8), (key.clone(), inbox));
            let sender = Sender { network: self.clone(), machine, seat, key: key.clone(), channel };
            std::future::ready((sender, Receiver { clock: self.clock.clone(), queue, next: None }))
        })
        .await
    }
}

#[derive(Clone)]
pub struct Sender {
    network: Network,
    machine: Machine,
    seat: Seat,
    key: PublicKey,
    channel: Channel,
}

pub struct Addressed<'a>(&'a Sender, Vec<PublicKey>);

impl LimitedSender for Sender {
    type PublicKey = PublicKey;
    type Checked<'a> = Addressed<'a>;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Addressed<'_>, SystemTime> {
        let admitted = self.network.wires.lock().admitted[&self.machine].clone();
        let mut keys = match recipients {
            Recipients::All => admitted.clone(),
            Recipients::Some(keys) => keys,
            Recipients::One(key) => vec![key],
        };
        keys.retain(|key| *key != self.key && admitted.contains(key));
        Ok(Addressed(self, keys))
    }
}

impl CheckedSender for Addressed<'_> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.1.clone()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
        let Self(Sender { network, machine, seat, key: from, channel }, recipients) = self;
        let mut message = Bytes::from(message.into().coalesce());
        let wires = &mut *network.wires.lock();
        *wires.sent.entry(*channel as u8).or_default() += recipients.len();
        let mut leaks = false;
        if *channel == Channel::BlockRepair && wires.unrepaired.contains(machine) {
            return Unreliable::new(Feedback::Ok);
        }
        if Channel::BY_EPOCH.contains(channel) {
            let (epoch, inner) = mux::parse(message.clone().into()).unwrap();
            let inner = Bytes::from(inner);
            if wires.withholding.contains(machine) && finalizes(*channel, &inner) {
                return Unreliable::new(Feedback::Ok);
            }
            network.record.overhear(*seat, *channel, &inner);
            leaks = wires.leaks_finalize_votes
                && *channel == Channel::Votes
                && finalizes(*channel, &inner);
            if wires.hides_history && *channel == Channel::Rejoin {
                let mut hidden = rejoin::Message::decode_cfg(inner, &255).unwrap();
                hidden.certificates.iter_mut().for_each(Vec::clear);
                message = (UInt(epoch), hidden).encode();
            } else if wires.drops_finalize_votes
                && *channel == Channel::Votes
                && let Ok(Vote::<Scheme, Digest>::Finalize(_)) = Vote::decode(inner)
            {
                return Unreliable::new(Feedback::Ok);
            }
        }
        let Wires { context, inboxes, delay, cut, admitted, .. } = wires;
        for (&(to, on), (key, inbox)) in inboxes.iter() {
            let is_linked = admitted.get(&to).is_some_and(|peers| peers.contains(from))
                && (leaks || !cut.contains(&(*machine, to)));
            if on == *channel as u8 && recipients.contains(key) && is_linked {
                let due = context.current() + delay.mul_f64(context.random_range(1.0..3.0));
                let _lost_if_full = inbox.try_send((due, from.clone(), message.clone()));
            }
        }
        Unreliable::new(Feedback::Ok)
    }
}

fn finalizes(channel: Channel, message: &Bytes) -> bool {
    match channel {
        Channel::Votes => {
            matches!(Vote::<Scheme, Digest>::decode(message.clone()), Ok(Vote::Finalize(_)))
        }
        Channel::Certificates => matches!(
            Certificate::<Scheme, Digest>::decode_cfg(message.clone(), &255),
            Ok(Certificate::Finalization(_))
        ),
        _ => false,
    }
}

pub struct Receiver {
    clock: Arc<Context>,
    queue: mpsc::Receiver<Delivery>,
    next: Option<Delivery>,
}

impl fmt::Debug for Receiver {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.queue.fmt(formatter)
    }
}

impl commonware_p2p::Receiver for Receiver {
    type Error = commonware_runtime::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<(PublicKey, IoBuf), Self::Error> {
        if self.next.is_none() {
            self.next = self.queue.recv().await;
        }
        let (due, ..) = self.next.as_ref().ok_or(Self::Error::Closed)?;
        self.clock.sleep_until(*due).await;
        let (_, from, message) = self.next.take().unwrap();
        Ok((from, message.into()))
    }

    fn capacity(&self) -> NonZeroUsize {
        self.queue.max_capacity().try_into().unwrap()
    }
}

/// The committee that a machine last admitted, as its links would tell the engine.
#[derive(Clone, Debug, Default)]
pub struct Peers(Arc<Mutex<Tracking>>);

#[derive(Debug, Default)]
struct Tracking {
    newest: Option<PeerSetUpdate<PublicKey>>,
    subscribers: Vec<mpsc::UnboundedSender<PeerSetUpdate<PublicKey>>>,
}

impl Peers {
    fn track(&self, index: u64, keys: Set<PublicKey>) {
        let (all, mut tracking) = (TrackedPeers::primary(keys), self.0.lock());
        let update = PeerSetUpdate { index, latest: all.clone(), all };
        tracking.subscribers.retain(|subscriber| subscriber.send(update.clone()).is_ok());
        tracking.newest = Some(update);
    }
}

impl Provider for Peers {
    type PublicKey = PublicKey;

    async fn peer_set(&mut self, index: u64) -> Option<TrackedPeers<PublicKey>> {
        self.0.lock().newest.clone().filter(|set| set.index == index).map(|set| set.latest)
    }

    async fn subscribe(&mut self) -> PeerSetSubscription<PublicKey> {
        let ((subscriber, updates), mut tracking) = (mpsc::unbounded_channel(), self.0.lock());
        subscriber.send(tracking.newest.clone().unwrap()).unwrap();
        tracking.subscribers.push(subscriber);
        updates
    }
}

/// Cuts nobody off, so that a cheat can go on cheating for the whole test.
#[derive(Clone, Default)]
pub struct Forgiving(Arc<Mutex<Vec<ring::Sender<Set<PublicKey>>>>>);

impl Blocker for Forgiving {
    type PublicKey = PublicKey;

    fn block(&mut self, _: PublicKey) -> Feedback {
        Feedback::Ok
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        let (kept_open, subscription) = ring::channel(NonZeroUsize::MIN);
        self.0.lock().push(kept_open);
        subscription
    }
}
