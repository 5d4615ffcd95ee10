//! State sync: fetching a snapshot's pieces from several peers at once. Sequencers and followers
//! both use this, each over its own links.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use quay_proof::{SnapshotChunk, SnapshotPiece};
use quay_state::Subtrie;

use crate::{Restore, Snapshot, SnapshotError};

/// A peer is given up after this many questions in a row that bring nothing. It may have been a
/// block behind at the first.
const MISSES_MAX: u32 = 3;

/// The nodes that may hold a snapshot, numbered from 0, and the runtime that reaches them.
pub trait Peers: Sync {
    /// Those to ask, each once for every question that it may have open. All their answers together
    /// must pass the thinnest link allowed before any is given up.
    fn sources(&self) -> impl Iterator<Item = usize>;

    /// What `peer` says is the first piece of `subtrie`. It must give up by itself after some seconds.
    fn ask(
        &self,
        peer: usize,
        subtrie: Subtrie,
    ) -> impl Future<Output = Option<SnapshotPiece>> + Send;

    /// Hears that a piece from `peer` was false. It is asked for no more.
    fn lied(&self, peer: usize);

    /// Runs `job` where it holds up no other task.
    fn offload<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = T> + Send;

    /// The time since any fixed moment.
    fn now(&self) -> Duration;
}

/// Room for one open question.
struct Source {
    peer: usize,
    asked: Option<Subtrie>,
    misses: u32,
}

impl Restore {
    /// After this many slow tries, a snapshot may come as slowly as over a link of 0.6 Mbit/s.
    pub const SLOW_TRIES_MAX: u32 = 2;

    /// Fetches every piece. While one peer answers truly, no other can hold it up: a peer with nothing
    /// else to fetch is asked for what the others still owe.
    ///
    /// It counts in `slow_tries` the tries in a row that were too slow. One may be a cheat's doing, but
    /// several point to the node's own link, so each gives the next four times as long.
    pub async fn fetch(
        mut self,
        peers: &impl Peers,
        slow_tries: &AtomicU32,
    ) -> Result<Snapshot, SnapshotError> {
        let tries = slow_tries.load(Relaxed);
        let mut sources =
            Vec::from_iter(peers.sources().map(|peer| Source { peer, asked: None, misses: 0 }));
        let (mut answers, mut waited) = (FuturesUnordered::new(), Duration::ZERO);
        while !self.is_complete() {
            if waited > SnapshotChunk::time_allowed(self.received_bytes * 4u64.pow(tries)) {
                slow_tries.store(Self::SLOW_TRIES_MAX.min(tries + 1), Relaxed);
                return Err(SnapshotError::TooSlow);
            }
            for number in 0..sources.len() {
                if let Source { peer, asked: None, misses: ..MISSES_MAX } = sources[number]
                    && let Some(subtrie) = self.next_for(number, &sources)
                {
                    sources[number].asked = Some(subtrie);
                    answers.push(async move { (number, subtrie, peers.ask(peer, subtrie).await) });
                }
            }
            // The time that this node takes over the pieces doesn't count against its peers.
            let began = peers.now();
            let (number, asked, piece) = answers.next().await.ok_or(SnapshotError::NoPeers)?;
            waited += peers.now().saturating_sub(began);
            let source = &mut sources[number];
            source.asked = None;
            let Some(piece) = piece.filter(|_| source.misses < MISSES_MAX) else {
                source.misses += 1;
                continue;
            };
            source.misses = 0;
            let peer = source.peer;
            let added;
            (added, self) =
                peers.offload(move || (self.add_from(number, asked, &piece), self)).await;
            match added {
                // Another peer was quicker.
                Ok(()) | Err(SnapshotError::NoSuchSubtrie) => {}
                Err(SnapshotError::FalsePiece) => {
                    peers.lied(peer);
                    let liars = sources.iter_mut().filter(|source| source.peer == peer);
                    liars.for_each(|source| source.misses = MISSES_MAX);
                }
                Err(error) => return Err(error),
            }
        }
        drop(answers);
        slow_tries.store(0, Relaxed);
        peers.offload(move || self.finish()).await
    }

    /// What to ask the source `number` for. Each goes on through the subtrie that it began, and then
    /// takes over the largest that is left. So a cheat that cuts tiny pieces is left to fetch them.
    fn next_for(&self, number: usize, sources: &[Source]) -> Option<Subtrie> {
        let ranked = self.wanted.iter().filter_map(|wanted| {
            let mut askers = sources.iter().filter(|source| source.asked == Some(wanted.subtrie));
            let depth = wanted.subtrie.depth() as isize;
            let rank =
                (askers.clone().count(), if wanted.source == number { -depth } else { depth });
            askers.all(|other| other.peer != sources[number].peer).then_some((rank, wanted.subtrie))
        });
        ranked.min_by_key(|(rank, _)| *rank).map(|(_, subtrie)| subtrie)
    }
}
