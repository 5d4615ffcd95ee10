//! What proves each transfer, kept for good. Other nodes drop it with the block.

use quay_proof::{CertifiedHeader, Run};
use quay_state::{Header, Outcome, RequestId};
use serde::{Deserialize, Serialize};

/// A run's headers: those that have no certificate of their own, and the last.
pub struct RunHeaders(Vec<Header>, CertifiedHeader);

/// All of one block's outcomes, from which a Merkle path to any of them can be made.
#[derive(Serialize, Deserialize)]
pub struct CertifiedOutcomes {
    /// If the block has no certificate of its own, the headers from it up to `head`'s parent.
    pub ancestors: Vec<Header>,
    /// The block, or its nearest certified descendant.
    pub head: CertifiedHeader,
    /// In the block's order.
    pub outcomes: Vec<(RequestId, Outcome)>,
}

impl RunHeaders {
    /// Those of `run`, unless it is empty.
    pub fn of(run: &Run) -> Option<Self> {
        let mut headers = Vec::from_iter(run.blocks.iter().map(|it| it.header.clone()));
        let head = CertifiedHeader { header: headers.pop()?, certificate: run.certificate.clone() };
        Some(Self(headers, head))
    }
}

impl CertifiedOutcomes {
    /// The `outcomes` of the block at `height`, which is in one of `runs`.
    pub(super) fn among(
        runs: &[RunHeaders],
        height: u64,
        outcomes: Vec<(RequestId, Outcome)>,
    ) -> Option<Self> {
        let RunHeaders(headers, head) = runs.iter().find(|it| it.1.header.height.0 >= height)?;
        let ancestors = headers.iter().filter(|it| it.height.0 >= height).cloned().collect();
        Some(Self { ancestors, head: head.clone(), outcomes })
    }
}
