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
use quay_state::{Digest, QuayHeight, keys};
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
        let answer = async move |Path(height): Path<u64>| {
            let from = QuayHeight(height);
            let vouch = self.vouch(move |standing| Some((from, standing.landmark_at(from)?, ())));
            vouch.await.map(|(vouch, ())| vouch).ok_or(StatusCode::NOT_FOUND)
        };
        Router::new().route(&format!("{PATH}/{{landmark}}"), get(answer))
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
    pub(super) async fn ask(
        &self,
        peer: &Attester,
        (from, landmark): Landmark,
        heads: Heads,
    ) -> Option<bool> {
        let answer = self.peers.fetch(peer, &format!("{PATH}/{from}"), PATIENCE).await?;
        self.is_true(&answer, (peer, landmark), heads).await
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
    use quay_proof::{Certificate, Run};
    use quay_state::SequencerIndex;
    use replica::Replica;

    use crate::process::standing::Foothold;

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
}
