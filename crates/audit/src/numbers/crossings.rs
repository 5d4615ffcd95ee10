//! How many deposits and withdrawals crossed, how long they waited and what they cost in bytes.

use std::collections::BTreeMap;

use ledger::bridge::{WithdrawalId, WithdrawalStatus};

use super::{Numbers, second_half, wait_blocks};
use crate::books::{Books, Verdict};
use crate::chain::{Kind, Role};
use crate::checks::{Answers, Crossing};
use crate::record::Deposit;

/// How one part of a withdrawal ended, and at what Keelchain height.
#[derive(Clone, Copy)]
enum Ending {
    Paid(u32),
    /// Back on Quay, or paid out of the harbour.
    Reclaimed(u32),
}

impl Ending {
    fn of(books: &Books, id: WithdrawalId) -> Option<Self> {
        let payout = books.withdrawals.get(id)?.payout;
        let mined = payout.and_then(|it| Some((&books.chain[it].kind, books.chain.height_of(it)?)));
        match (mined, books.notes.endings.get(&id)) {
            (Some((Kind::Payout(_), height)), _) => Some(Self::Paid(height)),
            (Some((_, height)), _) => Some(Self::Reclaimed(height)),
            (None, Some(WithdrawalStatus::Reclaimed(height))) => Some(Self::Reclaimed(height.0)),
            (None, _) => None,
        }
    }

    fn height(self) -> u32 {
        let (Self::Paid(height) | Self::Reclaimed(height)) = self;
        height
    }
}

impl Numbers {
    pub(super) fn add_crossings(&mut self, books: &Books, answers: &Answers) {
        let chain = books.chain;
        let crossed = [self.add_deposits(books), self.add_withdrawals(books, answers)].concat();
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

        let (half, last) = second_half(books);
        let count = crossed.iter().filter(|height| (half + 1..=last).contains(height)).count();
        // A reorg mines a height again, so the first block to reach it gives the time.
        let reached_ms = |height| {
            chain.blocks.iter().find(|it| it.height == height).map_or(0, |it| it.connected_ms)
        };
        let seconds = reached_ms(last).saturating_sub(reached_ms(half)).max(1) as f64 / 1_000.0;
        self.set("crossings_per_block", count as f64 / f64::from((last - half).max(1)));
        self.set("crossings_per_second", count as f64 / seconds);
    }

    /// Returns Keelchain's height at each mint.
    fn add_deposits(&mut self, books: &Books) -> Vec<u32> {
        let (chain, notes) = (books.chain, books.notes);
        let mut versions = BTreeMap::<_, Vec<&Deposit>>::new();
        for deposit in notes.deposits.iter().filter(|deposit| !deposit.hostile) {
            versions.entry(deposit.funding).or_default().push(deposit);
        }
        let (mut minted, mut refunded, mut double_spent) = (Vec::new(), 0, 0);
        let (mut waits, mut mining_waits, mut refund_waits) = (Vec::new(), Vec::new(), Vec::new());
        let mut backlog_changes = vec![0i64; chain.height() as usize + 1];
        for (funding, versions) in &versions {
            let mut outpoints = versions.iter().map(|version| version.coin.outpoint);
            let mined = outpoints.find_map(|it| Some((it, chain.height_making(&it)?)));
            if mined.is_none() && chain.spend_of(funding).is_some() {
                double_spent += 1;
                continue;
            }
            let due_ms = versions.iter().map(|version| version.due_ms).min().unwrap_or_default();
            mining_waits.push(wait_blocks(chain.height_at(due_ms), mined.map(|(_, at)| at)));
            let Some((outpoint, height)) = mined else {
                waits.push(f64::INFINITY);
                self.leave_unfinished(format!("the deposit from {funding} is not mined"));
                continue;
            };

            let spend = chain.spend_of(&outpoint);
            backlog_changes[height as usize] += 1;
            spend.inspect(|(_, spent)| backlog_changes[*spent as usize] -= 1);
            let refund_due = notes.refunds_due_ms.get(&outpoint).map(|it| chain.height_at(*it));
            if let Some(mint) = books.mints.get(&outpoint) {
                let tip = chain.height_at(notes.confirmed_ms(mint.at));
                minted.push(tip);
                waits.push(wait_blocks(height, Some(tip + 1)));
            } else if let Some((_, spent)) =
                spend.filter(|it| matches!(chain[it.0].kind, Kind::Refund))
            {
                refunded += 1;
                refund_waits.extend(refund_due.map(|due| wait_blocks(due, Some(spent))));
            } else {
                waits.push(f64::INFINITY);
                refund_waits.extend(refund_due.map(|_| f64::INFINITY));
                let state = if spend.is_some() { "swept and not minted" } else { "not swept" };
                self.leave_unfinished(format!("deposit {outpoint}, in block {height}, is {state}"));
            }
        }
        let backlogs = backlog_changes.iter().scan(0, |backlog, change| {
            *backlog += change;
            Some(*backlog)
        });
        self.set("signing_backlog_max", backlogs.max().unwrap_or_default() as f64);
        self.set_count("deposits_offered", versions.len());
        self.set_count("deposits_minted", minted.len());
        self.set_count("deposits_refunded", refunded);
        self.set_count("deposits_double_spent", double_spent);
        self.set_waits("deposit_wait_blocks", waits, &[50, 99, 100]);
        self.set_waits("deposit_mining_wait_blocks", mining_waits, &[99]);
        self.set_waits("refund_wait_blocks", refund_waits, &[100]);
        minted
    }

    /// Returns the height of each paid withdrawal's last payout.
    fn add_withdrawals(&mut self, books: &Books, answers: &Answers) -> Vec<u32> {
        let chain = books.chain;
        let (mut paid, mut reclaimed, mut waits) = (Vec::new(), 0, Vec::new());
        for &Crossing { due_ms, verdict } in &answers.withdrawals {
            let ids = match verdict {
                Some(Verdict::Escrowed { first, parts }) => first.0..first.0 + u64::from(parts),
                Some(_) => continue,
                None => {
                    waits.push(f64::INFINITY);
                    self.leave_unfinished(format!(
                        "a withdrawal due at {due_ms} ms is in no block"
                    ));
                    continue;
                }
            };
            let endings = ids.clone().map(|number| Ending::of(books, WithdrawalId(number)));
            match endings.collect::<Option<Vec<_>>>() {
                Some(all) if all.iter().any(|it| matches!(it, Ending::Reclaimed(_))) => {
                    reclaimed += 1
                }
                Some(all) => {
                    let last = all.into_iter().map(Ending::height).max();
                    paid.extend(last);
                    waits.push(wait_blocks(chain.height_at(due_ms), last));
                }
                None => {
                    waits.push(f64::INFINITY);
                    self.leave_unfinished(format!(
                        "withdrawal {} is not paid or reclaimed",
                        ids.start
                    ));
                }
            }
        }
        let reclaim_waits = answers.reclaims_due_ms.iter().map(|(id, due_ms)| {
            wait_blocks(chain.height_at(*due_ms), Ending::of(books, *id).map(Ending::height))
        });
        self.set_waits("reclaim_wait_blocks", reclaim_waits.collect(), &[100]);
        self.set_count("withdrawals_offered", answers.withdrawals.len());
        self.set_count("withdrawals_paid", paid.len());
        self.set_count("withdrawals_reclaimed", reclaimed);
        self.set_waits("withdrawal_wait_blocks", waits, &[50, 99, 100]);
        paid
    }
}
