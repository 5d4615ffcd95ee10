//! The paths by which a claimant spends its Take connector.

use std::sync::Arc;

use bitcoin::{TapNodeHash, XOnlyPublicKey};
use params::Params;

use crate::{Condition, Leaf, Sealer, taproot::join};

/// One operator's paths, which are the same on all of its Take connectors under a roster.
///
/// The covenant's signature on the lot fixes the Take connector's nSequence at `take_blocks`. The
/// operator's own path needs one block more, so only the sealed path can be used
/// in a Take.
#[derive(Clone, Debug)]
pub(crate) struct ClaimantPaths {
    /// The operator and the seal, after `take_blocks`.
    pub(super) sealed: Arc<Leaf>,
    /// The operator alone, after `stake_blocks`.
    pub(super) alone: Arc<Leaf>,
    pub(super) take_blocks: u16,
    pub(super) stake_blocks: u16,
    pub(super) node: TapNodeHash,
}

impl ClaimantPaths {
    pub(crate) fn new(key: XOnlyPublicKey, params: &Params, sealer: &Sealer) -> Self {
        let (take_blocks, stake_blocks) = (params.take_blocks, params.stake_blocks());
        let after = |blocks| vec![Condition::Key(key), Condition::Older(blocks)];
        let sealed = Leaf::sealed_to_any_outputs(after(take_blocks), sealer);
        let alone = Leaf::new(after(stake_blocks), None);
        let node = join(sealed.node(), alone.node());
        Self { sealed, alone, take_blocks, stake_blocks, node }
    }
}
