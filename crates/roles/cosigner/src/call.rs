//! What a signer can be asked, and what it answers.

use quay_state::bridge::{Approval, SweepPlanId};
use serde::{Deserialize, Serialize};
use signing::{AggregatedNonces, Nonces, Shares, Signature};
use tx_graph::SealShare;

use crate::Part;

pub(crate) const PATH: &str = "/v1/cosign";
/// Over twice the nonces of the largest Sweep, which is the largest call.
pub(crate) const BODY_BYTES_MAX: usize = 512 << 10;
/// Room for any refusal, and for an answer about a few signatures.
const SLIGHT_BYTES: usize = 1 << 10;
/// Room for a nonce of 66 bytes, or for a signature of 64 that is framed as a seal share of its own.
const ITEM_BYTES: usize = 72;

/// The most that an honest answer about so many signatures takes.
pub(crate) fn answer_bytes_max(signatures: usize) -> usize {
    SLIGHT_BYTES + signatures * ITEM_BYTES
}

/// A request to one signer. Repeating one is harmless and gets the same answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Call {
    /// From a sequencer: could you sign now?
    Heartbeat,
    /// From a plan's coordinator: the first round of one part.
    Nonces { plan: SweepPlanId, part: Part },
    /// From a plan's coordinator: the second round.
    Shares { plan: SweepPlanId, part: Part, nonces: AggregatedNonces },
    /// From a plan's coordinator, to an operator: sign the Sweep's rescued inputs.
    Rescue { plan: SweepPlanId },
    /// From any member, to a sequencer: seal what Quay approved.
    Seal(Approval),
    /// From a sequencer, to another: a member is late, back or stopping, so call the roll yourself.
    Alert,
}

impl Call {
    /// The plan that it is about, if any.
    pub fn plan(&self) -> Option<SweepPlanId> {
        match *self {
            Self::Nonces { plan, .. }
            | Self::Shares { plan, .. }
            | Self::Rescue { plan }
            | Self::Seal(Approval::Sweep { plan }) => Some(plan),
            Self::Heartbeat | Self::Alert | Self::Seal(_) => None,
        }
    }
}

/// The answer to a [`Call`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// It has caught up with both ledgers.
    Heartbeat,
    /// Its public nonces.
    Nonces(Nonces),
    /// Its shares.
    Shares(Shares),
    /// One signature for each input that names the operator's key.
    Rescue(Vec<Signature>),
    /// One share of the seal for each approved transaction.
    Seal(Vec<SealShare>),
    /// As `Heartbeat`, but it is about to stop, and wants no new plans.
    Stopping,
}
