//! What the books remember in order to judge a refusal for want of room.

/// How far Quay trails Keelchain. It goes by certified blocks, so not by the speed of any machine.
#[derive(Debug, Default)]
pub(super) struct Lag {
    /// The greatest height that any facts have named.
    pub(super) reached: u32,
    /// The newest Keelchain height whose facts are complete.
    pub(super) learnt: u32,
    pub(super) behind_since_ms: Option<u64>,
    pub(super) is_lasting: bool,
    /// Whether it was lasting before this block, whose requests still meet the old limit.
    pub(super) was_lasting: bool,
    /// For each seat, the height that it says Keelchain has reached without Quay, and since when.
    pub(super) stalls: std::collections::BTreeMap<usize, (u32, u64)>,
    /// Whether more of those have lasted than cheats could make.
    pub(super) is_stalled: bool,
}
