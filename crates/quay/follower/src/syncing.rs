//! State sync over the nodes' API.

use std::sync::atomic::AtomicU32;
use std::time::Duration;

use quay_client::SnapshotSources;
use quay_proof::{SnapshotPiece, Succession};
use quay_state::{State, Subtrie};
use replica::{Peers, Restore, Snapshot, SnapshotError};
use tokio::time::Instant;

/// The API's pieces are small, and one at a time would leave a long link idle.
const QUESTIONS_A_NODE: usize = 4;
/// So many pieces pass a thin link before the first is given up.
const QUESTIONS_MAX: usize = 16;
/// The pause after a node has given no piece. It may be a block behind.
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Fetches the state that `sources` hold. It is light if `own` is. Otherwise the rows that are the same
/// in `own` share its memory.
pub(crate) async fn fetch(
    sources: SnapshotSources,
    succession: &Succession,
    own: &State,
    slow_tries: &AtomicU32,
) -> Result<Snapshot, SnapshotError> {
    let nodes = Nodes { sources, began: Instant::now() };
    let evidence = nodes.sources.evidence();
    let fetching = async {
        let restore = Restore::new(succession, (*evidence.head).clone())?;
        let restore = if own.is_light() { restore.light() } else { restore.sharing(own) };
        restore.fetch(&nodes, slow_tries).await
    };
    // Whoever offered the state holds it, so only that node is sure to be at fault.
    fetching.await.inspect_err(|_| nodes.sources.reject(evidence.node))
}

struct Nodes {
    sources: SnapshotSources,
    began: Instant,
}

impl Peers for Nodes {
    fn sources(&self) -> impl Iterator<Item = usize> {
        self.sources
            .nodes()
            .cycle()
            .take(QUESTIONS_MAX.min(QUESTIONS_A_NODE * self.sources.count()))
    }

    async fn ask(&self, node: usize, subtrie: Subtrie) -> Option<SnapshotPiece> {
        let piece = self.sources.piece(node, subtrie).await;
        if let Err(error) = &piece {
            tracing::debug!(%error, "no piece of the snapshot");
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        piece.ok()
    }

    fn lied(&self, node: usize) {
        tracing::warn!(node, "a Quay node gave a false piece of a snapshot");
        self.sources.reject(node);
    }

    async fn offload<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        match tokio::task::spawn_blocking(job).await.map_err(|error| error.try_into_panic()) {
            Ok(result) => result,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // Only a runtime that is stopping loses a job, and it drops this task next.
            Err(Err(_)) => std::future::pending().await,
        }
    }

    fn now(&self) -> Duration {
        self.began.elapsed()
    }
}
