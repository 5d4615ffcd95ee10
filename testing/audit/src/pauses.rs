//! The times when the whole machine stood still. Quay can't be asked to confirm anything in them.

/// Whatever woke before the harness did may have run for this long, and likewise before the pause.
const EDGE_MS: u64 = 250;

/// Spans that don't overlap.
pub struct Pauses(Vec<(u64, u64)>);

impl Pauses {
    /// An absence of the harness is a pause only if a second process bears it out: Keelchain, which
    /// doesn't wait for the bridge, had a block due in it and mined none.
    pub fn among(absences_ms: &[(u64, u64)], mined_ms: &[u64], block_ms: u64) -> Self {
        let inner =
            absences_ms.iter().map(|(from, until)| (from + EDGE_MS, until.saturating_sub(EDGE_MS)));
        let is_borne_out = |&(from_ms, until_ms): &(u64, u64)| {
            from_ms + block_ms < until_ms
                && !mined_ms.iter().any(|at_ms| (from_ms..until_ms).contains(at_ms))
        };
        Self(inner.filter(is_borne_out).collect())
    }

    /// For how long the machine ran between two moments.
    pub fn running_ms(&self, from_ms: u64, until_ms: u64) -> u64 {
        let overlap =
            |(start, end): &(u64, u64)| until_ms.min(*end).saturating_sub(from_ms.max(*start));
        until_ms.saturating_sub(from_ms) - self.0.iter().map(overlap).sum::<u64>()
    }

    pub fn total_ms(&self) -> u64 {
        self.0.iter().map(|(from_ms, until_ms)| until_ms - from_ms).sum()
    }
}
