//! Sequencers that cheat at consensus. Each wraps an honest proposer.

use std::sync::Arc;

use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{Finalize, Notarize, Proposal, Vote};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::ed25519::PrivateKey;
use commonware_cryptography::sha256::Digest;
use commonware_utils::ordered::Set;
use consensus::{Ancestry, Application, Block, Channel, Opening, Seat, Stage, Taps};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use replica::Replica;
use sequencer::{KEY_PURPOSE, Setup, blocks};

/// A valid block beside `block`, with no requests and no facts, and `later_ms` later.
fn emptied(replica: &Replica, block: &Block, later_ms: u64) -> Option<Block> {
    let header = blocks::decode(block).header;
    let parent = replica.executed(&header.parent)?;
    let built = replica.build(&parent, header.time_ms + later_ms, header.proposer, None, []);
    Some(blocks::encode(&built.ok()?.block))
}

/// Keeps its turn with valid blocks, and leaves everything out of them.
pub struct Censor {
    honest: Arc<dyn Application>,
    replica: Replica,
}

impl Censor {
    /// Wraps the `honest` proposer of the sequencer with this `setup`.
    pub fn new(honest: Arc<dyn Application>, setup: &Setup) -> Self {
        Self { honest, replica: setup.replica.clone() }
    }
}

impl Application for Censor {
    fn propose(
        &self,
        stage: Stage,
        parent: Ancestry,
        opening: Opening,
    ) -> BoxFuture<'_, Option<Block>> {
        let honest = self.honest.propose(stage, parent, opening);
        async { emptied(&self.replica, &honest.await?, 0) }.boxed()
    }

    fn verify(&self, stage: Stage, ancestry: Ancestry) -> BoxFuture<'_, bool> {
        self.honest.verify(stage, ancestry)
    }
}

/// Tries to confirm two blocks in every view. Beside each proposal it makes a rival, which it tells
/// half of the sequencers that it has notarized and finalized, before its engine votes for the
/// proposal itself. The rival follows from the proposal, so equivocators collude without talking.
pub struct Equivocator {
    honest: Arc<dyn Application>,
    replica: Replica,
    taps: Taps,
    key: Scheme,
    misled: Vec<Seat>,
}

impl Equivocator {
    /// Wraps the `honest` proposer of the sequencer with this `setup` and these `taps`.
    pub fn new(honest: Arc<dyn Application>, setup: &Setup, taps: Taps) -> anyhow::Result<Self> {
        let committee = setup.member()?.committee;
        let keys =
            Set::from_iter_dedup(committee.seats().filter_map(|s| committee.key(s).cloned()));
        let namespace = quay_proof::vote_namespace(setup.replica.network());
        let private = PrivateKey::decode(setup.secret.derive(KEY_PURPOSE).encode())?;
        let key = Scheme::signer(&namespace, keys, private).expect("a member's key is listed");
        let misled = committee.seats().step_by(2).collect();
        Ok(Self { honest, replica: setup.replica.clone(), taps, key, misled })
    }

    fn back_a_rival(&self, stage: Stage, block: &Block) -> Option<()> {
        let rival = emptied(&self.replica, block, 1)?;
        let round = Round::new(Epoch::zero(), View::new(stage.view));
        let proposal = Proposal::new(round, View::new(stage.parent_view), Digest(rival.id.digest));
        let notarize = Vote::Notarize(Notarize::sign(&self.key, proposal.clone())?);
        let finalize = Vote::Finalize(Finalize::sign(&self.key, proposal)?);
        for &seat in &self.misled {
            self.taps.outbox(Channel::Blocks).send(seat, rival.encode());
            self.taps.outbox(Channel::Votes).send(seat, notarize.encode());
            self.taps.outbox(Channel::Votes).send(seat, finalize.encode());
        }
        Some(())
    }
}

impl Application for Equivocator {
    fn propose(
        &self,
        stage: Stage,
        parent: Ancestry,
        opening: Opening,
    ) -> BoxFuture<'_, Option<Block>> {
        async move {
            let block = self.honest.propose(stage, parent, opening).await?;
            self.back_a_rival(stage, &block);
            Some(block)
        }
        .boxed()
    }

    fn verify(&self, stage: Stage, mut ancestry: Ancestry) -> BoxFuture<'_, bool> {
        async move {
            let Some(block) = ancestry.next().await else { return false };
            self.back_a_rival(stage, &block);
            self.honest.verify(stage, futures::stream::iter([block]).chain(ancestry).boxed()).await
        }
        .boxed()
    }
}
