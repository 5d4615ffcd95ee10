//! Converting Quay's blocks and certificates to and from the consensus engine's types.

use anyhow::Context;
use consensus::{BlockFormat, Finality, Handover, QuayBlockId, Seat};
use quay_proof::{Certificate, CertifiedHeader};
use quay_state::{Block, Body, Digest, Header, MAX_BLOCK_BYTES, SequencerIndex, Signature, codec};

/// How the engine reads a block that a peer sent.
pub const FORMAT: BlockFormat = BlockFormat { identify, bytes_max: MAX_BLOCK_BYTES };

/// A block as the engine carries it.
pub fn encode(block: &Block) -> consensus::Block {
    consensus::Block { id: id_of(&block.header), bytes: codec::encode(block).into() }
}

/// The reverse of [`encode`], for a block that this release made.
pub fn decode(block: &consensus::Block) -> Block {
    try_decode(block).expect("a release decodes its own blocks")
}

/// A block of the earlier release, above the state that this node was converted from.
#[derive(Debug, thiserror::Error)]
#[error(
    "block {0} is under the earlier release's rules, so this node waits for a peer's newer state. \
     If Quay doesn't go on, its halt wasn't clean: see docs/operating/upgrading.md"
)]
pub(crate) struct EarlierBlock(pub u64);

/// The reverse of [`encode`]. It is slow, so it must not run on the engine's thread.
/// A body in any encoding but the canonical one decodes to a block that is not intact.
pub fn try_decode(block: &consensus::Block) -> Result<Block, codec::DecodeError> {
    codec::decode(&block.bytes)
}

/// The id of an encoded block, if it is well formed. Any peer can have this run on the thread that
/// votes, so it hashes the body without decoding it.
pub(crate) fn identify(bytes: &[u8]) -> Option<QuayBlockId> {
    let (header, body) = codec::decode_prefix::<Header>(bytes).ok()?;
    // Any encoding of a header but the canonical one is longer.
    let is_canonical = codec::encoded_bytes(&header) + body.len() == bytes.len();
    (is_canonical && Body::digest_of_encoded(body) == header.body).then(|| id_of(&header))
}

fn id_of(header: &Header) -> QuayBlockId {
    QuayBlockId {
        height: header.height.0,
        parent: header.parent.0,
        digest: header.digest().0,
        ends_epoch: header.successor.is_some(),
    }
}

pub(crate) fn index(seat: Seat) -> SequencerIndex {
    SequencerIndex(seat.0.try_into().expect("a genesis has at most 255 sequencers"))
}

pub(crate) fn certificate(finality: Finality) -> Certificate {
    let Finality { epoch, view, parent_view, signatures, .. } = finality;
    let signatures = signatures.into_iter().map(|(seat, bytes)| (index(seat), Signature(bytes)));
    Certificate { epoch, view, parent_view, signatures: signatures.collect() }
}

pub(crate) fn finality(block: Digest, certificate: &Certificate) -> Finality {
    let Certificate { epoch, view, parent_view, ref signatures } = *certificate;
    let signatures = signatures.iter().map(|(index, signed)| (Seat(index.0.into()), signed.0));
    Finality { epoch, view, parent_view, digest: block.0, signatures: signatures.collect() }
}

pub(crate) fn handover(head: &CertifiedHeader) -> anyhow::Result<Handover> {
    let successor = head.header.successor.as_ref().context("a handover names no successor")?;
    Ok(Handover {
        height: head.header.height.0,
        finality: finality(head.header.digest(), &head.certificate),
        seat: Seat(successor.seat.0.into()),
        key: successor.key.0,
        address: successor.peer_address.parse().context("a successor's address is malformed")?,
    })
}
