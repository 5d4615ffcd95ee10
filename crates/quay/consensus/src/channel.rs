//! The kinds of traffic between sequencers, and the limits on each.

use commonware_runtime::Quota;
use commonware_utils::NZU32;

use crate::Timing;

/// One kind of traffic, with a rate limit of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// Single votes.
    Votes,
    /// Quorums of votes.
    Certificates,
    /// Requests for missed certificates, and their answers.
    CertificateRepair,
    /// Proposed blocks that are sent whole.
    Blocks,
    /// Requests for missed blocks, and their answers.
    BlockRepair,
    /// The questions and answers of the rejoin rule.
    Rejoin,
    /// The application's: each sequencer's stream of requests, and its reports.
    Requests,
    /// The application's: handovers and state, for a sequencer that is too far behind for blocks.
    Snapshots,
    /// Calls that are sent straight back, to time the links.
    Echoes,
    /// The application's: proposed blocks in their [shorter form](crate::Relay).
    Proposals,
}

impl Channel {
    /// In the order of their numbers.
    pub(crate) const ALL: [Self; 10] = [
        Self::Votes,
        Self::Certificates,
        Self::CertificateRepair,
        Self::Blocks,
        Self::BlockRepair,
        Self::Rejoin,
        Self::Requests,
        Self::Snapshots,
        Self::Echoes,
        Self::Proposals,
    ];

    /// The channels on which each message starts with its epoch. The engine cuts off a peer whose
    /// vote is from another epoch, and at a handover every honest one would be.
    pub const BY_EPOCH: [Self; 5] =
        [Self::Votes, Self::Certificates, Self::CertificateRepair, Self::Rejoin, Self::Echoes];

    /// What one peer may send. The burst also bounds the channel's queue, so it is small where
    /// messages are large.
    pub fn quota(self) -> Quota {
        let (a_second, burst) = match self {
            Self::Votes | Self::Certificates => (NZU32!(2000), NZU32!(128)),
            Self::CertificateRepair => (NZU32!(500), NZU32!(32)),
            Self::Blocks | Self::Proposals => (NZU32!(200), NZU32!(Timing::BLOCKS_AHEAD_MAX)),
            Self::BlockRepair => (NZU32!(500), NZU32!(16)),
            Self::Requests => (NZU32!(200), NZU32!(16)),
            Self::Rejoin | Self::Echoes => (NZU32!(50), NZU32!(16)),
            Self::Snapshots => (NZU32!(200), NZU32!(8)),
        };
        Quota::per_second(a_second).allow_burst(burst)
    }

    /// The messages, and their bytes, that may wait from one peer. One always may.
    pub(crate) fn waiting_max(self) -> (usize, usize) {
        match self {
            Self::Blocks | Self::BlockRepair => (512, 17 << 20),
            Self::Requests | Self::Proposals => (32, 4 << 20),
            Self::Snapshots => (8, 8 << 20),
            _ => (1024, 1 << 20),
        }
    }

    /// The bytes that one peer may send in a second: well above an honest one's most, and little
    /// work for the thread that votes, which has to hash every block.
    pub fn bytes_a_second(self) -> usize {
        match self {
            Self::Votes | Self::Rejoin | Self::Echoes => 1 << 20,
            Self::Certificates | Self::CertificateRepair => 4 << 20,
            Self::Requests => 16 << 20,
            Self::Blocks | Self::Proposals => 48 << 20,
            Self::BlockRepair | Self::Snapshots => 128 << 20,
        }
    }
}
