//! Blocks as a light replica takes them: headers, and entries of the bridge log.

use quay_state::{BridgeEntry, Digest, Header, codec, keys};
use serde::{Deserialize, Serialize};

use crate::chain::{AnyRun, check_links};
use crate::{Certificate, CertifiedHeader, Proof, ProofError};

/// A block without its requests.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LightBlock {
    /// The block's header.
    pub header: Header,
    /// Its entry in the bridge log, if it made one.
    pub entry: Option<BridgeEntry>,
    /// The Merkle path of the bridge log's hash, under the header's state root. Only the last block of
    /// a run needs one.
    pub proof: Option<Proof>,
}

/// The light form of a [`Run`](crate::Run).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LightRun {
    /// Oldest first.
    pub blocks: Vec<LightBlock>,
    /// The votes for the last block.
    pub certificate: Certificate,
}

impl LightBlock {
    /// Checks that `hash` is the bridge log's after this block.
    pub fn verify_bridge_log(&self, hash: Digest) -> Result<(), ProofError> {
        let row = (hash != Digest([0; 32])).then(|| codec::encode(&hash));
        let key = keys::bridge_log(&());
        let shows =
            |proof: &Proof| proof.shows(self.header.state_root, key.bytes(), row.as_deref());
        match self.proof.as_ref().is_some_and(shows) {
            true => Ok(()),
            false => Err(ProofError::WrongEntries(self.header.height)),
        }
    }
}

impl AnyRun for LightRun {
    fn verify_links(&self) -> Result<CertifiedHeader, ProofError> {
        let header = self.blocks.last().ok_or(ProofError::Empty)?.header.clone();
        check_links(self.blocks.iter().map(|block| &block.header))?;
        Ok(CertifiedHeader { header, certificate: self.certificate.clone() })
    }

    fn verify_entries(&self, previous: Digest) -> Result<Digest, ProofError> {
        // The hash fixes the entries' order, but not which block each comes with.
        for LightBlock { header, entry, .. } in &self.blocks {
            if entry.as_ref().is_some_and(|entry| !entry.is_of(header.height)) {
                return Err(ProofError::WrongEntries(header.height));
            }
        }
        let entries = self.blocks.iter().filter_map(|block| block.entry.as_ref());
        let hash = entries.fold(previous, |hash, entry| entry.fold_into(hash));
        self.blocks.last().ok_or(ProofError::Empty)?.verify_bridge_log(hash)?;
        Ok(hash)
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
