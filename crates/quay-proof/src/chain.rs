//! Pieces of the chain that prove themselves.

use ledger::{Block, Entry, Header};
use serde::{Deserialize, Serialize};

use crate::{Certificate, CertificateError, Committees, ProofError};

/// The most that a chunk's entries take. With its framing a chunk stays under 1 MiB.
pub const MAX_CHUNK_BYTES: usize = 1_000_000;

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
    /// In the order of [`ledger::State::entries`].
    pub entries: Vec<Entry>,
    /// Whether the state ends here.
    pub last: bool,
}
