//! Downloading the whole state, for a follower that is too far behind for blocks.

use std::time::Duration;

use quay_proof::{SnapshotChunk, SnapshotPiece};
use quay_state::{QuayHeight, Subtrie};
use tokio::time::Instant;

use crate::error::Failure;
use crate::transport::Frames;
use crate::wire::{Piece, Snapshot, SnapshotPart};
use crate::{Client, Error, Evidence};

const CHUNK_TIMEOUT: Duration = Duration::from_secs(5);

/// One node's state on its way. The header is checked here, but the chunks are not: only whoever
/// rebuilds the state can compare its root.
pub struct SnapshotDownload {
    client: Client,
    frames: Frames<Snapshot>,
    evidence: Evidence,
    received_bytes: u64,
    /// Time that the caller takes over its chunks doesn't count.
    waited: Duration,
}

impl Client {
    /// Starts to download the state at `min_height` or above.
    #[tasks::boxed]
    pub async fn snapshot(&self, min_height: QuayHeight) -> Result<SnapshotDownload, Error> {
        let (core, call) = (&self.core, &Snapshot { min_height });
        let start = |node| async move {
            let mut frames = core.transport.call(node, call).await?;
            let SnapshotPart::Head(head) = frames.expect().await? else {
                return Err(Failure::lied("a snapshot with no header"));
            };
            core.keep_up(node, &head).await?;
            let evidence = core.evidence(node, &head, call.min_height)?;
            let (client, waited) = (self.clone(), Duration::ZERO);
            Ok(SnapshotDownload { client, frames, evidence, received_bytes: 0, waited })
        };
        core.race(core.options.submit_patience, start).await
    }
}

impl SnapshotDownload {
    /// The header whose state this is, and the node that sends it.
    pub fn evidence(&self) -> &Evidence {
        &self.evidence
    }

    /// The next chunk. After an error, start a new download.
    #[tasks::boxed]
    pub async fn next(&mut self) -> Result<SnapshotChunk, Error> {
        let time_left =
            SnapshotChunk::time_allowed(self.received_bytes).saturating_sub(self.waited);
        let asked = Instant::now();
        let part = tokio::time::timeout(time_left.min(CHUNK_TIMEOUT), self.frames.expect()).await;
        self.waited += asked.elapsed();
        let failure = match part {
            Ok(Ok(SnapshotPart::Chunk(chunk))) => {
                self.received_bytes += chunk.state_bytes();
                return Ok(chunk);
            }
            Ok(Ok(SnapshotPart::Head(_))) => Failure::lied("a snapshot with two headers"),
            Ok(Err(failure)) => failure,
            Err(_) => {
                // Shun it as a liar. A mere lapse is forgiven in a second, and the same node could
                // be drawn again.
                self.reject();
                Failure::Unreachable("its snapshot came too slowly".into())
            }
        };
        Err(Error::Unavailable(self.client.core.blame(self.evidence.node, &failure)?))
    }

    /// Hangs up, to fetch the same state from all of the client's nodes in pieces.
    pub fn into_sources(self) -> SnapshotSources {
        SnapshotSources { client: self.client, evidence: self.evidence, is_shared: true }
    }

    /// Says that the chunks were false, so that the next download goes to another node.
    pub fn reject(&self) {
        self.client.core.nodes.lied(self.evidence.node);
    }
}

/// The nodes that may hold a state which one of them has offered.
pub struct SnapshotSources {
    client: Client,
    evidence: Evidence,
    /// Whether other nodes than the one that offered it may hold the state.
    is_shared: bool,
}

impl SnapshotSources {
    pub(crate) fn of_one_node(client: Client, evidence: Evidence) -> Self {
        Self { client, evidence, is_shared: false }
    }

    /// The nodes to ask, from the one that offered the state.
    pub fn nodes(&self) -> impl Iterator<Item = usize> + Clone + use<> {
        let (offerer, count) = (self.evidence.node, if self.is_shared { self.count() } else { 0 });
        std::iter::once(offerer).chain((0..count).filter(move |node| *node != offerer))
    }

    /// The state's header, and the node that offered it.
    pub fn evidence(&self) -> &Evidence {
        &self.evidence
    }

    /// How many nodes there are.
    pub fn count(&self) -> usize {
        self.client.core.transport.nodes()
    }

    /// What `node` gives as the first piece of `subtrie`, unchecked.
    #[tasks::boxed]
    pub async fn piece(&self, node: usize, subtrie: Subtrie) -> Result<SnapshotPiece, Error> {
        let (core, call) = (&self.client.core, Piece { height: self.evidence.height, subtrie });
        let asking = async { core.transport.call(node, &call).await?.only().await };
        let failure = match tokio::time::timeout(CHUNK_TIMEOUT, asking).await {
            Ok(Ok(piece)) => return Ok(piece),
            Ok(Err(failure)) => failure,
            Err(_) => Failure::Unreachable("a piece of its snapshot came too slowly".into()),
        };
        Err(Error::Unavailable(core.blame(node, &failure)?))
    }

    /// Shuns `node` as a liar, so that the next offer is another's.
    pub fn reject(&self, node: usize) {
        self.client.core.nodes.lied(node);
    }
}
