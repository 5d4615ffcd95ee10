//! The part of a deed that names the bridge which the new one replaces.

use bitcoin::{Amount, FeeRate, OutPoint, Transaction};
use quay_state::{Digest, NetworkId, bridge::KeelBlockId};
use serde::{Deserialize, Serialize};
use tx_graph::OperatorId;

/// The old bridge, and how its vault moves.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Predecessor {
    /// Its Quay.
    pub network: NetworkId,
    /// The last block of the history that is kept, and then of each other side of a fork.
    pub blocks: Vec<Digest>,
    /// The transactions that it had settled, and that a deep reorg took. Not every node has them.
    pub lost: Vec<Transaction>,
    /// The lots that Keelchain has and no state lists. Each is checked there.
    #[serde(default)]
    pub stray_lots: Vec<OutPoint>,
    /// Each lot moves by the seal and the first of these that is in its roster. With none, lots move
    /// by the recovery leaves.
    pub rescuers: Vec<OperatorId>,
    /// What the moves pay miners, in units for 1,000 of weight. No balance depends on it.
    pub fee_rate: FeeRate,
    /// What the organiser chose to give towards a shortfall. Only what the funding and `top_ups` pay counts.
    #[serde(default)]
    pub gift: Amount,
    /// Later payments to the new bridge, for fees or a gift that the funding doesn't cover.
    #[serde(default)]
    pub top_ups: Vec<Transaction>,
    /// The Keelchain block at which the books close. It is chosen once the vault has moved.
    pub cut_off: Option<KeelBlockId>,
}
