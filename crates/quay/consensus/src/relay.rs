//! Lets the application send a proposed block in a shorter form, and rebuild it at each voter.
//!
//! The engine sees only whole blocks. A rebuilt block is checked against its digest as if it had come
//! over [`Channel::Blocks`](crate::Channel::Blocks), so no mistake in rebuilding can change a vote.

use std::num::NonZeroUsize;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use commonware_broadcast::{Broadcaster, buffered};
use commonware_codec::Encode;
use commonware_consensus::marshal::core::Buffer;
use commonware_consensus::marshal::standard::Standard;
use commonware_consensus::types::Round;
use commonware_cryptography::Digested;
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256::Digest;
use commonware_p2p::{Message, Receiver, Recipients};
use tokio::sync::{mpsc, oneshot};

use crate::{Block, Epochs, QuayBlockId, Seat};

type Shortener = Arc<OnceLock<Box<dyn Fn(&QuayBlockId) -> bool + Send + Sync>>>;

/// The application's part in spreading proposed blocks.
pub struct Relay {
    epochs: Epochs,
    shortener: Shortener,
    rebuilt: mpsc::Sender<Message<PublicKey>>,
}

impl Relay {
    /// A relay, and the wrappers for the engine's `buffer` of proposals and its channel of `blocks`.
    pub(crate) fn new<R>(
        epochs: Epochs,
        buffer: buffered::Mailbox<PublicKey, Block>,
        blocks: R,
    ) -> (Self, Shortening, WithRebuilt<R>) {
        let (shortener, (rebuilt, inbox)) = (Shortener::default(), mpsc::channel(1));
        let shortening = Shortening { buffer, shortener: shortener.clone() };
        (Self { epochs, shortener, rebuilt }, shortening, WithRebuilt { blocks, rebuilt: inbox })
    }

    /// Has `send` called for each block that this node proposes. If it returns false, the engine sends
    /// the whole block.
    pub fn send_with(&self, send: impl Fn(&QuayBlockId) -> bool + Send + Sync + 'static) {
        self.shortener.get_or_init(|| Box::new(send));
    }

    /// Hands the engine a block that was rebuilt from `leader`'s proposal.
    pub async fn deliver(&self, leader: Seat, block: Bytes) {
        if let Some(key) = self.epochs.sitting().key(leader) {
            let _engine_may_have_stopped =
                self.rebuilt.send((key.clone(), block.encode().into())).await;
        }
    }
}

/// The engine's buffer of proposals, which offers each of this node's own to the application.
#[derive(Clone)]
pub(crate) struct Shortening {
    buffer: buffered::Mailbox<PublicKey, Block>,
    shortener: Shortener,
}

impl Buffer<Standard<Block>> for Shortening {
    type PublicKey = PublicKey;

    async fn find_by_digest(&self, digest: Digest) -> Option<Digested<Block>> {
        self.buffer.get(digest).await
    }

    async fn find_by_commitment(&self, digest: Digest) -> Option<Digested<Block>> {
        self.buffer.get(digest).await
    }

    fn subscribe_by_digest(&self, digest: Digest) -> Option<oneshot::Receiver<Digested<Block>>> {
        Some(self.buffer.subscribe(digest))
    }

    fn subscribe_by_commitment(
        &self,
        digest: Digest,
    ) -> Option<oneshot::Receiver<Digested<Block>>> {
        Some(self.buffer.subscribe(digest))
    }

    fn send(&self, _: Round, block: Digested<Block>, recipients: Recipients<PublicKey>) {
        let is_sent = self.shortener.get().is_some_and(|send| send(&block.inner().id));
        // With no recipients, the buffer still keeps the block for this node's own use.
        let recipients = if is_sent { Recipients::Some(Vec::new()) } else { recipients };
        self.buffer.broadcast(recipients, block);
    }
}

/// The channel of whole blocks, merged with the blocks that the application rebuilds.
#[derive(Debug)]
pub(crate) struct WithRebuilt<R> {
    blocks: R,
    rebuilt: mpsc::Receiver<Message<PublicKey>>,
}

impl<R: Receiver<PublicKey = PublicKey>> Receiver for WithRebuilt<R> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        tokio::select! {
            biased;
            Some(rebuilt) = self.rebuilt.recv() => Ok(rebuilt),
            whole = self.blocks.recv() => whole,
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.blocks.capacity()
    }
}
