//! Finding an attested checkpoint: a whole state from which the attested block follows.

use std::sync::Arc;
use std::time::Duration;

use futures::Stream;
use futures::stream::FuturesUnordered;
use quay_proof::CertifiedHeader;
use tokio::time::{sleep, timeout};

use crate::error::Failure;
use crate::wire::{AttestedCheckpoint, HoldCheckpoint};
use crate::{Client, Error, Evidence, SnapshotSources};

/// How long a node may take to say what it keeps. After a loss of power it may still be starting.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(250);
/// A node has one more second to load each so many bytes of the state.
const LOADED_BYTES_A_SECOND: u64 = 8 << 20;

/// A state that one node says it keeps. Its header is certified, perhaps by a committee that has retired.
pub struct CheckpointOffer {
    client: Client,
    evidence: Evidence,
}

impl Client {
    /// Asks all its nodes at once, and gives each one's offer as it comes. A node that keeps no
    /// checkpoint, or doesn't answer, gives `None`.
    pub fn attested_checkpoints(&self) -> impl Stream<Item = Option<CheckpointOffer>> + Unpin {
        let ask = async |node| timeout(PATIENCE, self.until_it_offers(node)).await.ok().flatten();
        (0..self.core.transport.nodes()).map(ask).collect::<FuturesUnordered<_>>()
    }

    async fn until_it_offers(&self, node: usize) -> Option<CheckpointOffer> {
        loop {
            match self.offer_of(node).await {
                Ok(offer) => return offer,
                Err(Failure::Lied(_) | Failure::Fork(_)) => return None,
                Err(_) => sleep(PAUSE).await,
            }
        }
    }

    async fn offer_of(&self, node: usize) -> Result<Option<CheckpointOffer>, Failure> {
        let answer = self.core.transport.call(node, &AttestedCheckpoint).await?.only().await?;
        let Some(head) = answer else { return Ok(None) };
        self.core.keep_up(node, &head).await?;
        head.verify(&*self.succession()).map_err(Failure::lied)?;
        let evidence = Evidence { height: head.header.height, head: Arc::new(head), node };
        Ok(Some(CheckpointOffer { client: self.clone(), evidence }))
    }
}

impl CheckpointOffer {
    /// The block that left the state.
    pub fn head(&self) -> &CertifiedHeader {
        &self.evidence.head
    }

    /// Has the node load the state, so that its pieces can be fetched.
    #[tasks::boxed]
    pub async fn hold(&self) -> Result<SnapshotSources, Error> {
        let (core, Evidence { height, node, .. }) = (&self.client.core, self.evidence.clone());
        let loading = Duration::from_secs(self.head().header.state_bytes / LOADED_BYTES_A_SECOND);
        let call = HoldCheckpoint { height };
        let asking = async { core.transport.call(node, &call).await?.only().await };
        let failure = match timeout(PATIENCE + loading, asking).await {
            Ok(Ok(())) => {
                return Ok(SnapshotSources::of_one_node(
                    self.client.clone(),
                    self.evidence.clone(),
                ));
            }
            Ok(Err(failure)) => failure,
            Err(_) => Failure::Unreachable("it doesn't load its checkpoint".into()),
        };
        Err(Error::Unavailable(core.blame(node, &failure)?))
    }
}
