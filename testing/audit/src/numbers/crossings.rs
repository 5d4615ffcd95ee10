//! How many deposits and withdrawals crossed, how fast, and what they cost in bytes.

use super::{Numbers, second_half};
use crate::books::Books;
use crate::chain::{Kind, Purpose, Role};
use crate::checks::Answers;

/// These add up to all the block space that `vbytes_per_crossing` counts.
const VBYTES: [(&str, Purpose); 9] = [
    ("vbytes_deposits", Purpose::Deposits),
    ("vbytes_sweeps", Purpose::Sweeps),
    ("vbytes_payouts", Purpose::Payouts),
    ("vbytes_commitments", Purpose::Commitments),
    ("vbytes_claims", Purpose::Claims),
    ("vbytes_stakes", Purpose::Stakes),
    ("vbytes_migrations", Purpose::Migrations),
    ("vbytes_upkeep", Purpose::Upkeep),
    ("vbytes_other", Purpose::Other),
];

impl Numbers {
    pub(super) fn add_crossings(&mut self, books: &Books, answers: &Answers) {
        let chain = books.chain;
        let by_kind = [self.add_deposits(books), self.add_withdrawals(books, answers)];
        let crossed = by_kind.concat();
        self.set_count("crossings", crossed.len());

        let founded = books.founding.keelchain.tip.height.0;
        let mined =
            || chain.mined().filter(|(height, _)| *height > founded).map(|(_, it)| &chain[it]);
        let payouts = mined().filter(|it| matches!(it.kind, Kind::Payout(_)));
        self.set_count("payouts_mined", payouts.count());
        let lots = mined().flat_map(|it| &it.outputs).filter(|it| it.role == Role::Lot);
        self.set_count("lots_made", lots.count());
        let vbytes: u64 = mined().map(|it| it.vbytes).sum();
        self.set("vbytes_per_crossing", vbytes as f64 / crossed.len().max(1) as f64);
        for (name, purpose) in VBYTES {
            let vbytes: u64 = mined().filter(|it| it.purpose == purpose).map(|it| it.vbytes).sum();
            self.set(name, vbytes as f64);
        }

        let (half, last) = second_half(books);
        let [deposits, withdrawals] =
            by_kind.map(|it| it.iter().filter(|height| (half + 1..=last).contains(height)).count());
        let count = deposits + withdrawals;
        // A reorg mines a height again, so the first block to reach it gives the time.
        let reached_ms = |height| {
            chain.blocks.iter().find(|it| it.height == height).map_or(0, |it| it.connected_ms)
        };
        let seconds = reached_ms(last).saturating_sub(reached_ms(half)).max(1) as f64 / 1_000.0;
        let per_block = |count: usize| count as f64 / f64::from((last - half).max(1));
        self.set("crossings_per_block", per_block(count));
        self.set("deposits_per_block", per_block(deposits));
        self.set("withdrawals_per_block", per_block(withdrawals));
        self.set("crossings_per_second", count as f64 / seconds);
    }
}
