//! Pieces of the chain that prove themselves.

use std::time::Duration;

use quay_state::{Block, Digest, Entry, Header, MAX_BLOCK_BYTES, codec};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Certificate, CertificateError, Committees, ProofError};

/// The most that a chunk's entries take. With its framing a chunk stays under 1 MiB.
pub const MAX_CHUNK_BYTES: usize = 1_000_000;
/// The most entries in a chunk. An empty one takes 2 bytes on the wire, and 64 in memory.
pub const MAX_CHUNK_ENTRIES: usize = 32_768;
/// The largest encoded [`Run`] that is served or read. Sequencers vote for no block that would
/// leave them with a larger one.
pub const MAX_RUN_BYTES: usize = 4 * MAX_BLOCK_BYTES;

/// A header that a quorum confirmed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedHeader {
    /// The header.
    pub header: Header,
    /// The votes for its digest.
    pub certificate: Certificate,
}

impl CertifiedHeader {
    /// Checks the certificate, and that its signers sat at the header's height.
    pub fn verify(&self, committees: &impl Committees) -> Result<(), ProofError> {
        self.certificate.verify(committees, &self.header.digest())?;
        if committees.epoch_at(self.header.height) != self.certificate.epoch {
            return Err(CertificateError::OutOfOffice(self.certificate.epoch).into());
        }
        Ok(())
    }
}

/// Consecutive blocks, confirmed by the last one's certificate. Most runs are one block long, but
/// consensus can confirm a block through a descendant alone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Oldest first.
    pub blocks: Vec<Block>,
    /// The votes for the last block.
    pub certificate: Certificate,
}

impl Run {
    /// Checks that every header and body is confirmed. It doesn't execute them.
    pub fn verify(&self, committees: &impl Committees) -> Result<(), ProofError> {
        self.verify_links()?.verify(committees)
    }

    /// Checks that the last header vouches for all the rest, and returns it to be verified.
    pub fn verify_links(&self) -> Result<CertifiedHeader, ProofError> {
        let header = self.blocks.last().ok_or(ProofError::Empty)?.header.clone();
        check_links(self.blocks.iter().map(|block| &block.header))?;
        match self.blocks.iter().find(|block| !block.is_intact()) {
            Some(block) => Err(ProofError::WrongBody(block.header.height)),
            None => Ok(CertifiedHeader { header, certificate: self.certificate.clone() }),
        }
    }
}

/// A [`Run`] or a [`LightRun`](crate::LightRun), for code that streams either.
pub trait AnyRun: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// As [`Run::verify_links`].
    fn verify_links(&self) -> Result<CertifiedHeader, ProofError>;

    /// Checks its entries of the bridge log, whose hash was `previous` before them, and returns the hash
    /// after them. Whole blocks come with no entries.
    fn verify_entries(&self, previous: Digest) -> Result<Digest, ProofError>;

    /// The header of its first block.
    fn first_header(&self) -> Option<&Header>;

    /// Its size without its certificate.
    fn blocks_bytes(&self) -> usize;

    /// The same blocks, with other votes for the last.
    fn with_certificate(self, certificate: Certificate) -> Self;
}

impl AnyRun for Run {
    fn verify_links(&self) -> Result<CertifiedHeader, ProofError> {
        Run::verify_links(self)
    }

    fn verify_entries(&self, previous: Digest) -> Result<Digest, ProofError> {
        Ok(previous)
    }

    fn first_header(&self) -> Option<&Header> {
        self.blocks.first().map(|block| &block.header)
    }

    fn blocks_bytes(&self) -> usize {
        self.blocks.iter().map(codec::encoded_bytes).sum()
    }

    fn with_certificate(self, certificate: Certificate) -> Self {
        Self { certificate, ..self }
    }
}

/// Checks that each header is the parent of the next.
pub(crate) fn check_links<'a>(
    headers: impl Iterator<Item = &'a Header> + Clone,
) -> Result<(), ProofError> {
    let mut pairs = headers.clone().zip(headers.skip(1));
    match pairs.find(|(parent, child)| child.parent != parent.digest()) {
        Some((parent, _)) => Err(ProofError::Unlinked(parent.height)),
        None => Ok(()),
    }
}

/// Some of a state's entries. Only all of them together can be checked against a header.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotChunk {
    /// In any order.
    #[serde(deserialize_with = "codec::at_most::<MAX_CHUNK_ENTRIES, _, _>")]
    pub entries: Vec<Entry>,
    /// Whether the state ends here.
    pub last: bool,
}

impl SnapshotChunk {
    /// A peer that sends a snapshot more slowly than this, after its head start, is dropped.
    const BYTES_A_SECOND_MIN: u64 = 1 << 20;
    const HEAD_START: Duration = Duration::from_secs(5);

    /// Its part of [`Header::state_bytes`].
    pub fn state_bytes(&self) -> u64 {
        self.entries.iter().map(|entry| (entry.key.len() + entry.value.len()) as u64).sum()
    }

    /// How long a peer may take over a snapshot of which it has sent `state_bytes`. It earns time
    /// only with bytes, which the header bounds, so a cheat can't drip chunks for ever.
    pub fn time_allowed(state_bytes: u64) -> Duration {
        Self::HEAD_START + Duration::from_millis(state_bytes * 1000 / Self::BYTES_A_SECOND_MIN)
    }
}
