//! The ways in which an answer can fail to prove itself.

use quay_state::{Blob, QuayHeight, RequestId, codec::DecodeError};

use crate::CertificateError;

/// Why a node's answer can't be believed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum ProofError {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("there are no blocks")]
    Empty,
    #[error("the header at height {0} is not the parent of the next")]
    Unlinked(QuayHeight),
    #[error("the body at height {0} is not the one that its header names")]
    WrongBody(QuayHeight),
    #[error("the bridge log's entries up to height {0} are not those under its state root")]
    WrongEntries(QuayHeight),
    #[error("{answered} values came back for {asked} keys")]
    WrongCount { asked: usize, answered: usize },
    #[error("the value given for key {0:?} is not under the state root")]
    WrongValue(Blob),
    #[error("the outcome given for request {0} is not under the outcomes root")]
    WrongOutcome(RequestId),
    #[error("the value is proved, but this version can't read it: {0}")]
    Unreadable(#[from] DecodeError),
}
