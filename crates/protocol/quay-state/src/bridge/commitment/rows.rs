//! The rows of Quay commitments and of restarts.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Txid};
use serde::{Deserialize, Serialize};
use tx_graph::{Coin, Payout, QuayCommitment};

use crate::bridge::LaneId;
use crate::{OutputKey, QuayHeight, SequencerIndex};

/// An approved Quay commitment that is not buried.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commitment {
    /// The lane that it borrows.
    pub lane: LaneId,
    /// The baton that it spends.
    pub baton: Coin,
    /// What it says. It names the parent of the block that approved it.
    pub says: QuayCommitment,
}

impl Commitment {
    /// The block that approved it. No state from before that block knows its txid.
    pub fn approved_at(&self) -> QuayHeight {
        QuayHeight(self.says.height.saturating_add(1))
    }
}

/// What Quay has yet to commit to. The row is made once the bridge has a lane to spare.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committing {
    /// The newest block with a user's request, a mint, a new deposit or a restart.
    pub wanted: QuayHeight,
    /// The newest block that can't wait for an unmined commitment to be mined first.
    pub urgent: QuayHeight,
    /// The newest block that listed a deposit.
    pub deposit_listed: QuayHeight,
    /// The block that approved the newest buried commitment.
    pub buried: QuayHeight,
    /// How often deposits have made a block urgent since the last Keelchain block.
    pub urgent_deposits: u8,
    /// The sequencers that have reported a start since Quay last counted a restart.
    pub restarted: BTreeSet<SequencerIndex>,
    /// Whether a commitment was wanted at the last Keelchain block, and no lane could pay for one.
    pub is_blocked: bool,
}

/// A transaction in a Keelchain block that has the form of a Quay commitment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MinedCommitment {
    /// Its id.
    pub txid: Txid,
    /// What it says.
    pub says: QuayCommitment,
    /// The key that its next baton pays.
    pub key: OutputKey,
}

/// The baton that the commitment `txid` makes.
pub(crate) fn next_baton(txid: Txid, says: &QuayCommitment) -> Coin {
    Coin { outpoint: OutPoint::new(txid, Payout::BATON_VOUT), value: says.next_baton_value }
}

impl MinedCommitment {
    /// The baton that it makes.
    pub fn next_baton(&self) -> Coin {
        next_baton(self.txid, &self.says)
    }
}

/// The first block that was made after a sequencer started, by that sequencer's word.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Restart {
    /// The block's height.
    pub height: QuayHeight,
    /// The block's time. Times never fall, so any older block at this height or above was dropped.
    pub time_ms: u64,
}
