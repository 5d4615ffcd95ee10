//! Where a node puts the requests that it is given.

use futures::future::BoxFuture;
use quay_proof::ProvenRead;
use quay_state::{Blob, QuayHeight, Rejection, Request};

/// Why a node didn't take a request.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum TurnedAway {
    /// It may not enter a block.
    Rejected(Rejection),
    /// The node has no room for it now.
    Busy,
    /// It must wait for the outcome of another request of its account's, for the reason given.
    Waits(&'static str),
}

impl TurnedAway {
    /// For one more than [`quay_state::Urgent::COPIES_MAX`].
    pub const COPY: Self =
        Self::Waits("a reclaim or a cancel of this withdrawal is waiting already");
}

/// Where requests go: a sequencer's pool, or a relay's forwarder to the sequencers.
pub trait Sink: Send + Sync {
    /// Checks each request, its signature included, and sees that it reaches a leader. Taking a
    /// request that is already waiting succeeds. There is one verdict for each, in order.
    fn submit(&self, requests: Vec<Request>) -> BoxFuture<'_, Vec<Result<(), TurnedAway>>>;

    /// The same for requests that another node may have taken: see
    /// [`quay_state::Share::Repeats`].
    fn submit_again(&self, requests: Vec<Request>) -> BoxFuture<'_, Vec<Result<(), TurnedAway>>> {
        self.submit(requests)
    }

    /// A checked proof of some rows at `min_height` or above, from the nodes that it passes requests to.
    /// Only a light operator asks, since it can make none.
    fn prove(
        &self,
        _keys: Vec<Blob>,
        _min_height: QuayHeight,
    ) -> BoxFuture<'_, Option<ProvenRead>> {
        Box::pin(std::future::ready(None))
    }

    /// Asks for a new block soon, even if Quay rests.
    fn wake(&self) {}

    /// Whether requests are being turned away here, so that heavy readers should be too.
    fn is_starved(&self) -> bool {
        false
    }
}
