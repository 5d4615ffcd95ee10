//! What goes wrong by accident.

use super::Seat;

/// One mishap.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs, reason = "each variant's comment describes its fields")]
pub enum Fault {
    /// A node has this trouble for a while.
    Node { seat: Seat, trouble: Trouble, ticks: u32 },
    /// Keelchain loses its newest blocks. The new branch may mine their transactions again, may
    /// double-spend a deposit, and may hold a transaction that had lost to another, or a Claim
    /// without its Release.
    Reorg { depth: u32, remine: bool },
    /// Strangers fill every block at this multiple of the normal rate.
    Fees { times: u8, ticks: u32 },
    /// The same, but they ask for more than that and never give up. So the mempool fills, and its
    /// floor rises to their rate.
    Squeeze { times: u8, ticks: u32 },
    /// Keelchain restarts just before each block, and so forgets its mempool.
    Amnesia { ticks: u32 },
    /// A miner that has kept a Sweep which Quay has since written off mines it, in a block of its
    /// own. No seed draws this, since it takes a week in which no block spends the deposits.
    OverdueSweep,
}

impl Fault {
    /// How long it lasts, unless it is over at once.
    pub(super) fn ticks_mut(&mut self) -> Option<&mut u32> {
        match self {
            Self::Node { ticks, .. }
            | Self::Fees { ticks, .. }
            | Self::Squeeze { ticks, .. }
            | Self::Amnesia { ticks } => Some(ticks),
            Self::Reorg { .. } | Self::OverdueSweep => None,
        }
    }
}

/// What can be wrong with one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trouble {
    /// It is down, and comes back with no memory and this disk.
    Crashed(Disk),
    /// It does nothing, and goes on later as if no time had passed.
    Paused,
    /// It reaches Keelchain, but no other node.
    OffQuay,
    /// It reaches the other nodes, but not Keelchain.
    OffKeelchain,
    /// Its messages are lost, late or out of order, and it follows both ledgers in fits.
    Lossy,
    /// Its Keelchain node is this many blocks behind. That excuses nothing.
    Lagging(u8),
    /// Its Keelchain node is cut off, and mines a branch of its own.
    Forked,
    /// Its Keelchain node has no fee estimate. That excuses nothing.
    NoEstimate,
}

/// How much of Quay a node has when it comes back.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Disk {
    /// All that it had.
    Kept,
    /// Some of that.
    Old,
    /// Only the genesis.
    Empty,
}
