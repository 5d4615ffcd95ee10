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
pub(super) const PATIENCE: Duration = Duration::from_secs(10);
pub(super) const PAUSE: Duration = Duration::from_secs(1);
/// How long it asks the same operators, before it looks who is seated again.
pub(super) const ROUND: Duration = Duration::from_secs(60);

/// A head's height, and a signature.
pub(super) type Vouch = [u8; 72];
/// The replica's newest heads, newest first.
pub(super) type Heads = watch::Receiver<VecDeque<Head>>;

pub(super) struct Vouching {
    pub(super) peers: Arc<Attestations>,
    pub(super) standing: Standing,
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

    /// Whether it has a head to vouch for.
    pub(super) fn has_checked(&self) -> bool {
        self.checked.lock().is_some()
    }

    pub(super) fn routes(self: Arc<Self>) -> Router {
        let bequests = super::inheritance::routes(self.clone());
        let answer = async move |Path(height): Path<u64>| {
            let from = QuayHeight(height);
            let vouch = self.vouch(move |standing| Some((from, standing.landmark_at(from)?, ())));
            vouch.await.map(|(vouch, ())| vouch).ok_or(StatusCode::NOT_FOUND)
        };
        bequests.route(&format!("{PATH}/{{landmark}}"), get(answer))
    }

    /// Signs that its checked head follows from what `find` gives: the height of a landmark, and the
    /// digest that names it. Whatever else `find` gives comes back with the [`Vouch`].
    pub(super) async fn vouch<T: Send + 'static>(
        &self,
        find: impl FnOnce(&Standing) -> Option<(QuayHeight, Digest, T)> + Send + 'static,
    ) -> Option<(Vec<u8>, T)> {
        let turn = (node_runtime::worker_place().await, self.hashing.clone().lock_owned().await);
        let (standing, head) = (self.standing.clone(), self.checked.lock().clone()?);
        let check = spawn_blocking(move || {
            let _turn = turn;
            let found = find(&standing).filter(|(from, ..)| *from <= head.height())?;
            has_true_root(&head).then_some((found, head))
        });
        let ((_, named, rest), head) = check.await.ok()??;
        let message = self.message(named, &head);
        let signature = SECP.sign_schnorr_no_aux_rand(&message, &self.peers.me.keypair);
        Some(([&head.height().0.to_be_bytes()[..], &signature.serialize()].concat(), rest))
    }

    /// Runs `work`, which may compare answers with the heads that the replica has from now on.
    pub(super) async fn with_heads<F: Future>(&self, work: impl FnOnce(Heads) -> F) -> F::Output {
        let (heads, seen) = watch::channel(VecDeque::new());
        let collect = async {
            let mut watched = self.peers.replica.watch();
            loop {
                let head = watched.borrow_and_update().clone();
                heads.send_modify(|heads| {
                    heads.truncate(HEADS_MAX - 1);
                    heads.push_front(head);
                });
                watched.changed().await.expect("it holds the replica");
            }
        };
        tokio::select! {
            never = collect => never,
            output = work(seen) => output,
        }
    }

    /// Asks all the other operators at once, until one vouches for a head that this replica has from now on.
    pub(super) async fn seek(self: Arc<Self>, landmark: Landmark) {
        let vouching = &*self;
        let pester = |peer: Attester, heads: Heads| async move {
            while vouching.ask(&peer, landmark, heads.clone()).await != Some(true) {
                tokio::time::sleep(PAUSE).await;
            }
        };
        let ask = |heads: Heads| async move {
            loop {
                let peers = vouching.peers.seated(vouching.peers.replica.head().state());
                let asking = peers.into_iter().map(|peer| pester(peer, heads.clone()));
                let mut asking = FuturesUnordered::from_iter(asking);
                if let Ok(Some(())) = timeout(ROUND, asking.next()).await {
                    return;
                }
                tokio::time::sleep(PAUSE).await;
            }
        };
        self.with_heads(ask).await;
    }

    /// Whether `peer` vouches for one of `heads`.
    async fn ask(&self, peer: &Attester, (from, landmark): Landmark, heads: Heads) -> Option<bool> {
        let (url, path) = (self.url_of(peer)?, format!("{PATH}/{from}"));
        self.is_true(&self.peers.fetch(url, &path, PATIENCE).await?, (peer, landmark), heads).await
    }

    /// Where another operator than this one is.
    pub(super) fn url_of<'a>(&self, peer: &'a Attester) -> Option<&'a str> {
        peer.url.as_deref().filter(|_| Member::Operator(peer.id) != self.peers.me.member)
    }

    /// Whether `answer` is `peer`'s word that one of `heads` follows from `landmark`. Blocks come in
    /// runs, so it may sign one that was never a head here.
    pub(super) async fn is_true(
        &self,
        answer: &Vouch,
        (peer, landmark): (&Attester, Digest),
        mut heads: Heads,
    ) -> Option<bool> {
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
    use crate::{
        founders::Founders,
        process::{inheritance, standing::Foothold},
    };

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
    /// and has either kept its disk or started from an empty one since, while operator 2 still had its own.
    #[tokio::test]
    async fn an_operator_on_an_old_backup_gets_a_vouch_from_one_that_has_started_afresh() {
        let (world, folder) = (World::new(), tempfile::tempdir().unwrap());
        let replica = Replica::open(folder.path(), &world.genesis, Options::default()).unwrap();
        let landmarks = [1, 2, 3].map(|nth| grow(&replica, world.time_ms + nth));
        let start = |id: u16, landmarks: &[Foothold]| {
            let (disk, founders) =
                (tempfile::tempdir().unwrap(), Founders::of(&world.genesis).unwrap());
            let keypair = world.cast.operators[usize::from(id)];
            let me = Identity::find(replica.network().id, &world.state, keypair);
            let peers =
                Attestations::new(&me.unwrap(), &founders, &[], &replica, &Monitor::new("test"));
            let standing = Standing::open(disk.path(), quay_state::NetworkId([0; 32])).unwrap();
            landmarks.iter().for_each(|it| standing.advance(*it));
            standing.write_now();
            let vouching = Vouching::new(peers.unwrap().unwrap(), standing);
            vouching.offer(&replica.head());
            let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
            let url = Some(format!("http://{}", listener.local_addr().unwrap()));
            tokio::spawn(node_runtime::serve(listener, vouching.clone().routes(), Shutdown::new()));
            (vouching, Attester { id: OperatorId(id), key: world.key(id), url }, disk)
        };
        let heads = watch::Sender::new(VecDeque::from([replica.head()]));
        let (restored, ..) = &start(0, &landmarks[..1]);
        let from = restored.standing.last_landmark().unwrap();
        let vouches = async |peer| restored.ask(peer, from, heads.subscribe()).await == Some(true);
        let ((_, kept, _disk), (heir, fresh, _other)) =
            (start(2, &landmarks), start(1, &landmarks[1..]));
        assert!(vouches(&kept).await, "one that kept its disk vouches");
        assert!(!vouches(&fresh).await, "it vouches from a block that it knows nothing of");

        let impostor = Attester { key: world.key(0), id: kept.id, url: kept.url.clone() };
        let inherit =
            |peer| inheritance::take_page(&heir, peer, landmarks[1].height, heads.subscribe());
        assert_eq!(inherit(&impostor).await, None);
        assert_eq!(inherit(&kept).await.map(|page| page.len()), Some(1));
        assert!(vouches(&fresh).await, "nobody vouches for it");
    }
}
