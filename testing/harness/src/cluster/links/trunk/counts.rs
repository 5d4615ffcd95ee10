//! The figures of trunks that a report shows.

/// What trunks have done with the packets that they were offered, cut routes aside.
#[derive(Clone, Copy, Debug, Default)]
pub struct PacketCounts {
    /// All of them.
    pub offered: u64,
    /// Lost at random, as the trunk's setting asks.
    pub lost: u64,
    /// Dropped because the queue before the trunk was full.
    pub overflowed: u64,
    /// Delivered over 5 ms after their time, because this machine was too busy.
    pub late: u64,
}
