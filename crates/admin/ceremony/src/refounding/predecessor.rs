//! The part of a deed that names the bridge which the new one replaces.

use bitcoin::{Amount, FeeRate, Transaction};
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
    /// Each lot moves by the seal and the first of these that is in its roster. With none, lots move
    /// by the recovery leaves.
    pub rescuers: Vec<OperatorId>,
    /// What the moves pay miners, in units for 1,000 of weight. No balance depends on it.
    pub fee_rate: FeeRate,
    /// What the organiser chose to give towards a shortfall. Only the funding's outputs count.
    #[serde(default)]
    pub gift: Amount,
    /// The Keelchain block at which the books close. It is chosen once the vault has moved.
    pub cut_off: Option<KeelBlockId>,
}
