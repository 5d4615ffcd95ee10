//! What work costs, so that no block takes long to execute.
//!
//! Like gas, a cost depends only on the state, so every node stops at the same place. One unit is
//! about a quarter of a microsecond; `journal/block-budget.md` has the measurements.

/// Looking at a row.
pub(crate) const READ: usize = 1;
/// Changing a row, and hashing it into the trie.
pub(crate) const WRITE: usize = 16;
/// Hashing a finished crossing into the archive.
pub(crate) const ARCHIVE: usize = 8;
/// Deriving a transaction or an address, or verifying a signature.
pub(crate) const DERIVE: usize = 256;

/// How much work may still be started. The last piece may overdraw it, so a piece that costs more
/// than a whole budget is still done.
#[derive(Debug)]
pub(crate) struct Budget(usize);

impl Budget {
    /// For each of a block's tasks.
    pub(crate) const TASK: Self = Self(200_000);
    /// For the spends in a block's facts.
    pub(crate) const SPENDS: Self = Self(1_000_000);
    /// For executing a block's duties, which are members' free requests.
    pub(crate) const DUTIES: Self = Self(400_000);
    /// For a block's requests from users. The commonest are cheap and aren't charged: only their
    /// number is limited.
    pub(crate) const USERS: Self = Self(600_000);

    /// For the accounts with many gaps in their nonces that a block's requests write. It counts runs
    /// of nonces, which take about 14 bytes each at most.
    pub(crate) const NONCE_RUNS: Self = Self(2_900_000);

    /// For the payments of a block's requests that pay many. With its transfers, that is no more
    /// payments than clients allow a block.
    pub(crate) const PAYMENTS: Self = Self(24_000);

    pub(crate) fn charge(&mut self, cost: usize) {
        self.0 = self.0.saturating_sub(cost);
    }

    /// How many pieces of work at `cost` each may be started.
    pub(crate) fn covers(&self, cost: usize) -> usize {
        self.0.div_ceil(cost.max(1))
    }

    pub(crate) fn is_less_than(&self, cost: usize) -> bool {
        self.0 < cost
    }

    pub(crate) fn is_spent(&self) -> bool {
        self.0 == 0
    }

    /// Charges `cost`, and says whether that work may be done.
    pub(crate) fn allows(&mut self, cost: usize) -> bool {
        let was_spent = self.is_spent();
        self.charge(cost);
        !was_spent
    }
}
