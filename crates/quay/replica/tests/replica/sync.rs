//! Fetching one snapshot from several peers, of which some cheat.

use std::sync::atomic::AtomicU32;
use std::{sync::Mutex, time::Duration};

use quay_proof::SnapshotPiece;
use quay_state::*;
use replica::{Options, Peers, Replica, Restore, Snapshot, SnapshotError};
use tokio::time::{Instant, sleep};

use crate::chain::*;

const ROUND_TRIP: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq)]
enum Conduct {
    Honest,
    Silent,
    /// It gives a few true pieces first.
    Lying,
    /// It answers at once and truly, with one row at a time.
    Crumbling,
    /// It is honest, behind a link of 1 Mbit/s.
    Thin,
}
use Conduct::*;

struct Network {
    replica: Replica,
    peers: Vec<Conduct>,
    answers: Mutex<Vec<usize>>,
    liars: Mutex<Vec<usize>>,
    began: Instant,
    slow_tries: AtomicU32,
}

impl Network {
    fn of(chain: &Chain, peers: &[Conduct]) -> Self {
        Self {
            replica: chain.leader.clone(),
            peers: peers.to_vec(),
            answers: vec![0; peers.len()].into(),
            liars: Mutex::default(),
            began: Instant::now(),
            slow_tries: AtomicU32::default(),
        }
    }

    async fn fetch(&self, own: &State) -> Result<Snapshot, SnapshotError> {
        let restore = Restore::new(self.replica.network(), self.replica.snapshot().unwrap())?;
        let snapshot = restore.sharing(own).fetch(self, &self.slow_tries).await?;
        assert!(snapshot.state().entries().eq(self.replica.head().state().entries()));
        Ok(snapshot)
    }
}

impl Peers for Network {
    fn sources(&self) -> impl Iterator<Item = usize> {
        0..self.peers.len()
    }

    async fn ask(&self, peer: usize, subtrie: Subtrie) -> Option<SnapshotPiece> {
        let (wait, bytes_max) = match self.peers[peer] {
            Honest | Lying => (ROUND_TRIP, Some(50_000)),
            Crumbling => (ROUND_TRIP / 20, Some(1)),
            Thin => (Duration::from_millis(300), Some(50_000)),
            Silent => (Duration::from_secs(5), None),
        };
        sleep(wait).await;
        let height = self.replica.head().height();
        let mut piece = self.replica.snapshot_piece_for(None, height, subtrie, bytes_max?).unwrap();
        let answers = &mut self.answers.lock().unwrap()[peer];
        *answers += 1;
        if self.peers[peer] == Lying && *answers > 3 {
            piece.entries.pop();
        }
        Some(piece)
    }

    fn lied(&self, peer: usize) {
        self.liars.lock().unwrap().push(peer);
    }

    async fn offload<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        job()
    }

    fn now(&self) -> Duration {
        self.began.elapsed()
    }
}

/// Its state is 64 honest pieces.
fn chain() -> Chain {
    let chain = Chain::new(60_000);
    chain.grow(1, 5);
    chain
}

#[tokio::test(start_paused = true)]
async fn peers_share_the_pieces_and_no_cheat_slows_them_much() {
    let (chain, mut times) = (chain(), Vec::new());
    for peers in [&[Honest][..], &[Honest; 4], &[Silent, Lying, Crumbling, Honest]] {
        let network = Network::of(&chain, peers);
        network.fetch(&State::default()).await.unwrap();
        times.push(network.now());
        let liars = Vec::from_iter(peers.iter().position(|peer| *peer == Lying));
        assert_eq!(*network.liars.lock().unwrap(), liars);
    }
    assert_eq!(times[0], 64 * ROUND_TRIP);
    assert!(times[1] < times[0] / 3 && times[2] < times[0] * 2, "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_only_cheats_hold_is_given_up_soon() {
    let chain = chain();
    for cheat in [Silent, Lying, Crumbling] {
        let network = Network::of(&chain, &[cheat]);
        assert!(network.fetch(&State::default()).await.is_err());
        assert!(network.now() <= Duration::from_secs(10));
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_passes_a_thin_link_by_the_third_try_but_a_drip_never_does() {
    let chain = chain();
    for (conduct, passes) in [(Thin, true), (Crumbling, false)] {
        let network = Network::of(&chain, &[conduct]);
        for _ in 0..2 {
            assert!(network.fetch(&State::default()).await.is_err());
        }
        assert_eq!(network.fetch(&State::default()).await.is_ok(), passes);
    }
}

#[tokio::test(start_paused = true)]
async fn none_of_a_nodes_own_rows_outlasts_a_sync() {
    let (chain, other) = (chain(), Chain::new(70_000));
    other.grow(1, 900);
    let snapshot = Network::of(&chain, &[Honest]).fetch(other.leader.head().state()).await;
    assert_eq!(
        snapshot.unwrap().state().accounts.len(),
        chain.leader.head().state().accounts.len()
    );

    // Most of the trie is then empty, and no piece comes for that.
    let tiny = Chain::new(10);
    tiny.grow(1, 1);
    Network::of(&tiny, &[Crumbling]).fetch(other.leader.head().state()).await.unwrap();
}

#[test]
fn a_peer_serves_a_state_that_it_has_just_passed_and_then_holds_it() {
    let chain = Chain::new(10);
    let peer = chain.follower(Options::default());
    let grow = |blocks| (0..blocks).for_each(|_| peer.confirm(vec![chain.grow(1, 1)]).unwrap());
    grow(1);
    let offer = chain.leader.snapshot().unwrap();
    for blocks in [5, 50] {
        grow(blocks);
        let mut restore = Restore::new(chain.network(), offer.clone()).unwrap();
        restore.add(peer.snapshot_piece(offer.header.height, restore.cursor()).unwrap()).unwrap();
        assert_eq!(*restore.finish().unwrap().header(), offer.header);
    }
    assert!(peer.snapshot_piece(QuayHeight(2), Subtrie::default()).is_err());
}
