//! Volume, fees and waits over time. Totals only add up, so the order of blocks doesn't matter.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sqlx::{AnyConnection, query, query_as, query_scalar};
use utoipa::ToSchema;

use super::{DepositStep, Entry, Record, WithdrawalStep};
use crate::checksum::{seal, unseal};
use crate::{Error, Index};

/// The length of a bucket.
#[derive(Debug, Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each is as its name says")]
pub enum Period {
    Minute = 60_000,
    #[default]
    Hour = 3_600_000,
    Day = 86_400_000,
}

/// What finished in one period.
#[derive(Debug, Serialize, ToSchema)]
pub struct Bucket {
    /// When it began, in milliseconds of Unix time. Days are UTC's.
    #[schema(example = 1799139600000_u64)]
    start_ms: u64,
    /// Minted. The fees are the Sweeps' and the lenders'.
    deposits: Flow,
    /// Paid. The fees are what the operators got.
    withdrawals: Flow,
    /// The fees are Quay's.
    transfers: Flow,
    /// Deposits that were taken back.
    refunds: u64,
    /// Withdrawals that went back to their accounts.
    reclaims: u64,
}

#[derive(Debug, Serialize, ToSchema)]
struct Flow {
    #[schema(example = 3000)]
    count: u64,
    #[schema(example = 120000000000_u64)]
    volume: u64,
    #[schema(example = 1800000)]
    fees: u64,
    /// Of their `waited_blocks`.
    #[schema(required)]
    wait_blocks: Option<Waits>,
}

#[derive(Debug, Serialize, ToSchema)]
#[schema(example = json!({ "median": 7, "p95": 7, "max": 9 }))]
struct Waits {
    median: u32,
    p95: u32,
    max: u32,
}

#[derive(Default, Serialize, Deserialize)]
struct Totals {
    deposits: Sums,
    withdrawals: Sums,
    transfers: Sums,
    refunds: u64,
    reclaims: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Sums {
    count: u64,
    volume: u64,
    fees: u64,
    /// How many waited for each number of blocks.
    waits: BTreeMap<u32, u64>,
}

impl Index {
    /// The last `most` buckets that began by `until_ms` and hold something, oldest first.
    #[tasks::boxed]
    pub async fn stats(
        &self,
        period: Period,
        until_ms: u64,
        most: usize,
    ) -> Result<Vec<Bucket>, Error> {
        self.in_time(0, async {
            let rows = query_as(
                "SELECT start_ms, body FROM stats WHERE period_ms = $1 AND start_ms <= $2 \
             ORDER BY start_ms DESC LIMIT $3",
            );
            let rows = rows.bind(period as i64).bind(signed(until_ms)).bind(most as i64);
            let bucket = |(start_ms, body): (i64, Vec<u8>)| {
                let Totals { deposits, withdrawals, transfers, refunds, reclaims } =
                    unseal((period as i64, start_ms), &body)
                        .ok_or(Error::DamagedTotals(start_ms))?;
                let [deposits, withdrawals, transfers] =
                    [deposits, withdrawals, transfers].map(Sums::flow);
                Ok(Bucket {
                    start_ms: start_ms as u64,
                    deposits,
                    withdrawals,
                    transfers,
                    refunds,
                    reclaims,
                })
            };
            rows.fetch_all(&self.readers).await?.into_iter().rev().map(bucket).collect()
        })
        .await
    }
}

pub(super) async fn add(write: &mut AnyConnection, entries: &[Entry]) -> Result<(), Error> {
    for period_ms in [Period::Minute, Period::Hour, Period::Day].map(|it| it as i64) {
        let start_of = |entry: &Entry| signed(entry.time_ms) / period_ms * period_ms;
        for entries in entries.chunk_by(|one, next| start_of(one) == start_of(next)) {
            if !entries.iter().any(|entry| Totals::default().add(&entry.record)) {
                continue;
            }
            let start_ms = start_of(&entries[0]);
            let old = query_scalar("SELECT body FROM stats WHERE period_ms = $1 AND start_ms = $2");
            let old: Option<Vec<u8>> =
                old.bind(period_ms).bind(start_ms).fetch_optional(&mut *write).await?;
            // Damaged totals stay so, and fail their readers. They must not keep a block out.
            let old =
                old.map_or(Some(Totals::default()), |old| unseal((period_ms, start_ms), &old));
            let Some(mut totals) = old else { continue };
            entries.iter().for_each(|entry| _ = totals.add(&entry.record));
            let new = query(
                "INSERT INTO stats VALUES ($1, $2, $3) \
                 ON CONFLICT (period_ms, start_ms) DO UPDATE SET body = excluded.body",
            );
            new.bind(period_ms)
                .bind(start_ms)
                .bind(seal((period_ms, start_ms), &totals))
                .execute(&mut *write)
                .await?;
        }
    }
    Ok(())
}

fn signed(time_ms: u64) -> i64 {
    time_ms.try_into().unwrap_or(i64::MAX)
}

impl Totals {
    /// Adds a record to the totals. Returns whether it is of a kind that is counted.
    fn add(&mut self, record: &Record) -> bool {
        match record {
            Record::Deposit(it) if it.state == DepositStep::Minted => {
                let fees = it.value.saturating_sub(it.advanced.or(it.minted).unwrap_or_default());
                self.deposits.add(it.value, fees, it.waited_blocks);
            }
            Record::Deposit(it) if it.state == DepositStep::Refunded => self.refunds += 1,
            Record::Withdrawal(it) if it.state == WithdrawalStep::Paid => {
                self.withdrawals.add(it.amount, it.fee, it.waited_blocks);
            }
            Record::Withdrawal(it) if it.state == WithdrawalStep::Reclaimed => self.reclaims += 1,
            Record::Transfer(it) => self.transfers.add(it.amount, it.fee, None),
            _ => return false,
        }
        true
    }
}

impl Sums {
    /// The same coins can be sent back and forth without end, so a sum saturates.
    fn add(&mut self, amount: u64, fee: u64, waited_blocks: Option<u32>) {
        self.count += 1;
        self.volume = self.volume.saturating_add(amount);
        self.fees = self.fees.saturating_add(fee);
        if let Some(blocks) = waited_blocks {
            *self.waits.entry(blocks).or_default() += 1;
        }
    }

    fn flow(self) -> Flow {
        let all: u64 = self.waits.values().sum();
        let at = |percent: u64| {
            let mut so_far = 0;
            let reaches = |(_, count): &(&u32, &u64)| {
                so_far += *count;
                so_far * 100 >= all * percent
            };
            self.waits.iter().find(reaches).map(|(blocks, _)| *blocks)
        };
        let wait_blocks = || Some(Waits { median: at(50)?, p95: at(95)?, max: at(100)? });
        Flow { count: self.count, volume: self.volume, fees: self.fees, wait_blocks: wait_blocks() }
    }
}
