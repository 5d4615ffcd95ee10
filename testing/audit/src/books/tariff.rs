//! The published tariff for a withdrawal's bytes, as `docs/concepts/withdrawals.md` states it.

use bitcoin::{Amount, FeeRate};

/// What a Payout has beside its users.
const PAYOUT_VBYTES: u64 = 500;
/// A usual block's withdrawals share one Payout for each so many of them, and at least one.
const SHARERS: u64 = 16;
/// They share this many at most.
const PAYOUTS_A_BLOCK: u64 = 6;
/// A usual block is the mean of about this many.
const BLOCKS_AVERAGED: u64 = 8;
/// The most full batches that Quay cuts in a block.
const BLOCK_BATCHES: u64 = 95;
/// After this many blocks with no Payout buried, each withdrawal pays for a whole escape batch.
const UNPAID_BLOCKS_MAX: u64 = 12;
/// What such a batch has beside its users.
const ESCAPE_VBYTES: u64 = 3_800;

/// The withdrawals that the fee depends on, counted in parts.
#[derive(Default)]
pub struct Tariff {
    /// Since the last Keelchain block.
    pub so_far: u64,
    /// Before it, with each block's share falling by an eighth a block.
    recent: u64,
    /// Blocks since the first withdrawal after the last buried Payout.
    pub unpaid_blocks: u64,
    /// The batons that buried Payouts have added to the founders'.
    pub added_lanes: u64,
}

impl Tariff {
    pub fn enter_keelchain_block(&mut self) {
        self.unpaid_blocks += u64::from(self.unpaid_blocks + self.so_far > 0);
        self.recent -= self.recent / BLOCKS_AVERAGED;
        self.recent += std::mem::take(&mut self.so_far);
    }

    /// The fee for one output's bytes, where operators have this many lanes.
    pub fn fee(&self, rate: FeeRate, output_vbytes: u64, lanes: u64) -> Amount {
        let share_of =
            |payouts: u64| (PAYOUT_VBYTES * payouts * BLOCKS_AVERAGED).div_ceil(self.recent.max(1));
        let shared = PAYOUT_VBYTES
            .div_ceil(SHARERS)
            .clamp(share_of(1), share_of(PAYOUTS_A_BLOCK))
            .max(PAYOUT_VBYTES.div_ceil(BATCH_WITHDRAWALS));
        let half_a_round = lanes.min(BLOCK_BATCHES) * BATCH_WITHDRAWALS / 2;
        let load = self.so_far.max(self.recent.div_ceil(BLOCKS_AVERAGED));
        let crowded = PAYOUT_VBYTES * load.saturating_sub(half_a_round) / half_a_round;
        let rate = FeeRate::from_sat_per_kwu(rate.to_sat_per_kwu() * 5 / 4);
        let is_unpaid = self.unpaid_blocks > UNPAID_BLOCKS_MAX;
        let overhead =
            if is_unpaid { ESCAPE_VBYTES } else { shared.max(crowded).min(PAYOUT_VBYTES) };
        let vbytes = output_vbytes + overhead;
        rate.fee_vb(vbytes).unwrap_or(Amount::MAX_MONEY)
    }
}

/// A batch closes with this many withdrawals at the least, unless it is cut early or its coins close it.
pub(super) const BATCH_WITHDRAWALS: u64 = 209;
