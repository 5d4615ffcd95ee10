//! Which end of a link dials.
//!
//! commonware refuses a call from a peer that it is dialling, and a refused dial lasts two round
//! trips. So two distant sequencers that both keep dialling refuse each other for ever. Here only
//! the one with the lower key keeps dialling. The other tries now and then, in case it can't be
//! reached itself. See `journal/dialling.md`.

use std::sync::Arc;
use std::time::Duration;

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Address, AddressableManager, AddressableTrackedPeers};
use commonware_p2p::{PeerSetSubscription, PeerSetUpdate, Provider, TrackedPeers};
use commonware_runtime::Clock;
use commonware_utils::ordered::Map;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

/// How long the higher key may begin dials. It covers one round of commonware's dialler.
const TRYING: Duration = Duration::from_millis(600);
/// How long it then only listens. This outlasts a dial that is never answered, and leaves the lower
/// key three seconds for a handshake.
const LISTENING: Duration = Duration::from_secs(8);

/// The sequencers to link to, this one among them.
pub(crate) type Admitted = Map<PublicKey, Address>;

/// Tells `tracker` whom to dial and whom only to accept, for as long as the links last.
pub(crate) async fn take_turns(
    clock: impl Clock,
    me: PublicKey,
    mut admitted: watch::Receiver<Admitted>,
    mut tracker: impl AddressableManager<PublicKey = PublicKey>,
) {
    let mut dials_all = true;
    for index in 0.. {
        let peers = admitted.borrow_and_update().clone();
        let (dialled, accepted): (Vec<_>, Vec<_>) =
            peers.into_iter().partition(|(key, _)| dials_all || *key >= me);
        let [dialled, accepted] = [dialled, accepted].map(Map::from_iter_dedup);
        tracker.track(index, AddressableTrackedPeers::new(dialled, accepted));
        let pause = clock.sleep(if dials_all { TRYING } else { LISTENING });
        dials_all = tokio::select! {
            () = pause => !dials_all,
            Ok(()) = admitted.changed() => true,
        };
    }
}

/// The admitted peers, as the engine sees them. The tracker's own list ranks those that this node
/// doesn't dial as secondary, and the engine would neither ask those for blocks nor keep their proposals.
#[derive(Clone, Debug, Default)]
pub(crate) struct Peers {
    pub admitted: watch::Sender<Admitted>,
    subscribers: Arc<Mutex<Subscribers>>,
}

#[derive(Debug, Default)]
struct Subscribers {
    changes: u64,
    senders: Vec<mpsc::UnboundedSender<PeerSetUpdate<PublicKey>>>,
}

impl Peers {
    /// Links to these from now on, and to no others.
    pub fn admit(&self, peers: Admitted) {
        let mut subscribers = self.subscribers.lock();
        self.admitted.send_replace(peers);
        subscribers.changes += 1;
        let update = self.update(subscribers.changes);
        subscribers.senders.retain(|it| it.send(update.clone()).is_ok());
    }

    fn update(&self, index: u64) -> PeerSetUpdate<PublicKey> {
        let all = TrackedPeers::primary(self.admitted.borrow().keys().clone());
        PeerSetUpdate { index, latest: all.clone(), all }
    }
}

impl Provider for Peers {
    type PublicKey = PublicKey;

    async fn peer_set(&mut self, index: u64) -> Option<TrackedPeers<PublicKey>> {
        (index == self.subscribers.lock().changes).then(|| self.update(index).latest)
    }

    async fn subscribe(&mut self) -> PeerSetSubscription<PublicKey> {
        let ((sender, updates), mut subscribers) =
            (mpsc::unbounded_channel(), self.subscribers.lock());
        sender.send(self.update(subscribers.changes)).expect("its receiver is right here");
        subscribers.senders.push(sender);
        updates
    }
}
