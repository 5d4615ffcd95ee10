//! Vouching for a state that another operator reached by a snapshot, while the veto is off.
//!
//! A quorum can certify a snapshot with any balances. So an operator that was sent to one
//! trusts Quay again only once another says: "I executed and checked every block from one that you
//! executed, up to this one, and its root is true." See `journal/vouching.md`.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use axum::{Router, extract::Path, http::StatusCode, routing::get};
use bitcoin::secp256k1::Message;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use quay_state::{Digest, QuayHeight, bridge::Member, keys};
use replica::Head;
use signing::{SECP, Signature};
use tokio::{sync::watch, task::spawn_blocking, time::timeout};

use super::{
    attestations::{Attestations, Attester},
    standing::{Landmark, Standing},
};

const PATH: &str = "/v1/vouch";
/// How many of its own heads an operator compares with an answer.
const HEADS_MAX: usize = 64;
/// The other may have to hash its whole state.
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_secs(1);
/// How long it asks the same operators, before it looks who is seated again.
const ROUND: Duration = Duration::from_secs(60);

pub(super) struct Vouching {
    peers: Arc<Attestations>,
    standing: Standing,
    /// A head that follows from each of the standing's landmarks, by blocks that it checked or that
    /// were vouched for.
    checked: Mutex<Option<Head>>,
    /// Callers take turns, since each may cost a thread for seconds. Only a few of each party's wait here.
    hashing: Arc<tokio::sync::Mutex<()>>,
}

impl Vouching {
    pub(super) fn new(peers: Arc<Attestations>, standing: Standing) -> Arc<Self> {
        Arc::new(Self { peers, standing, checked: Mutex::default(), hashing: Arc::default() })
    }

    /// Notes a head that rests on no fact in doubt.
    pub(super) fn offer(&self, head: &Head) {
        *self.checked.lock() = Some(head.clone());
    }

    /// It has missed blocks, or stopped trusting Quay.
    pub(super) fn withdraw(&self) {
        *self.checked.lock() = None;
    }

    pub(super) fn routes(self: Arc<Self>) -> Router {
        let answer = async move |Path(height): Path<u64>| {
            self.vouch(QuayHeight(height)).await.ok_or(StatusCode::NOT_FOUND)
        };
        Router::new().route(&format!("{PATH}/{{landmark}}"), get(answer))
    }

    /// The height of its checked head, and its signature.
    async fn vouch(&self, landmark: QuayHeight) -> Option<Vec<u8>> {
        let turn = (node_runtime::worker_place().await, self.hashing.clone().lock_owned().await);
        let (from, head) = (landmark, self.checked.lock().clone()?);
        let landmark = self.standing.landmark_at(from).filter(|_| from <= head.height())?;
        let (message, height) = (self.message(landmark, &head), head.height().0.to_be_bytes());
        let check = spawn_blocking(move || (has_true_root(&head), turn).0);
        let sign = || SECP.sign_schnorr_no_aux_rand(&message, &self.peers.me.keypair);
        check.await.ok()?.then(|| [&height[..], &sign().serialize()].concat())
    }

    /// Asks all the other operators at once, until one vouches for a head that this replica has from now on.
    pub(super) async fn seek(self: Arc<Self>, landmark: Landmark) {
        let (heads, replica) = (watch::Sender::new(VecDeque::new()), &self.peers.replica);
        let collect = async {
            let mut watched = replica.watch();
            loop {
                let head = watched.borrow_and_update().clone();
                heads.send_modify(|heads| {
                    heads.truncate(HEADS_MAX - 1);
                    heads.push_front(head);
                });
                watched.changed().await.expect("it holds the replica");
            }
        };
        let pester = |peer: Attester| {
            let (vouching, heads) = (&self, &heads);
            async move {
                while vouching.ask(&peer, landmark, heads.subscribe()).await != Some(true) {
                    tokio::time::sleep(PAUSE).await;
                }
            }
        };
        let ask = async {
            loop {
                let peers = self.peers.seated(replica.head().state());
                let mut asking = FuturesUnordered::from_iter(peers.into_iter().map(pester));
                if let Ok(Some(())) = timeout(ROUND, asking.next()).await {
                    return;
                }
                tokio::time::sleep(PAUSE).await;
            }
        };
        tokio::select! {
            () = collect => {}
            () = ask => {}
        }
    }

    /// Whether `peer` vouches for one of `heads`. Blocks come in runs, so it may sign one that was never a head here.
    async fn ask(
        &self,
        peer: &Attester,
        (from, landmark): Landmark,
        mut heads: watch::Receiver<VecDeque<Head>>,
    ) -> Option<bool> {
        let url =
            peer.url.as_ref().filter(|_| Member::Operator(peer.id) != self.peers.me.member)?;
        let answer: [u8; 72] = self.peers.fetch(url, &format!("{PATH}/{from}"), PATIENCE).await?;
        let (height, signature) = answer.split_first_chunk()?;
        let height = QuayHeight(u64::from_be_bytes(*height));
        let reaching = heads.wait_for(|heads| heads.iter().any(|it| it.height() >= height));
        let head = {
            let heads = timeout(PATIENCE, reaching).await.ok()?.ok()?;
            heads.iter().find(|it| it.height() == height)?.clone()
        };
        let signature = Signature::from_slice(signature).ok()?;
        SECP.verify_schnorr(&signature, &self.message(landmark, &head), &peer.key).ok()?;
        spawn_blocking(move || has_true_root(&head)).await.ok()
    }

    fn message(&self, landmark: Digest, head: &Head) -> Message {
        let named = (self.peers.me.network, landmark, head.executed.digest());
        Message::from_digest(Digest::of("bridge/vouch", &named).0)
    }
}

/// Two replicas may share a header and not a state, unless both have checked its root. A proof does.
fn has_true_root(head: &Head) -> bool {
    head.read(&[keys::settings(&()).bytes().clone()]).is_some()
}

#[cfg(test)]
pub(super) mod tests {
    use cosigner::Identity;
    use node_runtime::{Monitor, Shutdown};
    use quay_proof::{Certificate, Run};
    use quay_state::SequencerIndex;
    use replica::{Options, Replica};
    use testkit::world::World;
    use tx_graph::OperatorId;

    use super::*;
    use crate::{founders::Founders, process::standing::Foothold};

    /// Confirms an empty block.
    pub(in crate::process) fn grow(replica: &Replica, time_ms: u64) -> Foothold {
        let parent = replica.head().executed;
        let block = replica.build(&parent, time_ms, SequencerIndex(0), None, []).unwrap().block;
        let (height, digest) = (block.header.height, block.digest());
        let seeds = [0, 1, 2].map(|index| [index; 32]);
        let certificate = Certificate::sign(replica.network(), &digest, height.0, &seeds);
        replica.confirm(vec![Run { certificate, blocks: vec![block] }]).unwrap();
        Foothold { height, digest, tip: parent.state().tip(), is_landmark: true }
    }

    /// Operator 0's backup ends at the first landmark. Operator 1 is honest and has the same head,
    /// and has either kept its disk or started from an empty one since.
    #[tokio::test]
    #[should_panic(expected = "nobody vouches for it")] // Known issue N32.
    async fn an_operator_on_an_old_backup_gets_a_vouch_from_one_that_has_started_afresh() {
        let (world, folder) = (World::new(), tempfile::tempdir().unwrap());
        let replica = Replica::open(folder.path(), &world.genesis, Options::default()).unwrap();
        let landmarks = [1, 2, 3].map(|nth| grow(&replica, world.time_ms + nth));
        let start = |id: usize, landmarks: &[Foothold]| {
            let (disk, founders) =
                (tempfile::tempdir().unwrap(), Founders::of(&world.genesis).unwrap());
            let me = Identity::find(replica.network().id, &world.state, world.cast.operators[id]);
            let peers =
                Attestations::new(&me.unwrap(), &founders, &[], &replica, &Monitor::new("test"));
            let standing = Standing::open(disk.path(), quay_state::NetworkId([0; 32])).unwrap();
            landmarks.iter().for_each(|it| standing.advance(*it));
            (Vouching::new(peers.unwrap().unwrap(), standing), disk)
        };
        let (restored, _disk) = start(0, &landmarks[..1]);
        let is_vouched_by_one_with = async |landmarks: &[Foothold]| {
            let (other, _disk) = start(1, landmarks);
            other.offer(&replica.head());
            let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
            let url = Some(format!("http://{}", listener.local_addr().unwrap()));
            tokio::spawn(node_runtime::serve(listener, other.routes(), Shutdown::new()));
            let peer = Attester { id: OperatorId(1), key: world.key(1), url };
            let heads = watch::Sender::new(VecDeque::from([replica.head()]));
            let from = restored.standing.last_landmark().unwrap();
            restored.ask(&peer, from, heads.subscribe()).await == Some(true)
        };
        assert!(is_vouched_by_one_with(&landmarks).await, "one that kept its disk vouches");
        assert!(is_vouched_by_one_with(&landmarks[1..]).await, "nobody vouches for it");
    }
}
