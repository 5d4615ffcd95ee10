//! What paying a file would do, for its payer to agree to.

use std::{collections::HashMap, fmt};

use bitcoin::Amount;
use indexer::history::date_of;
use params::coins;
use quay_client::wall_clock_ms;
use quay_state::bridge::{Demand, Forecast};
use serde::Serialize;
use wallet::{Warning, cli::describe_wait};

use super::sheet::{Row, refuse_lines};
use crate::{
    account::Account,
    payouts::{Fees, KeyRows, Order, Outlook, Standing},
};

/// How many earlier payouts a new row is compared with.
const PAYOUTS_COMPARED: u32 = 100_000;
const RECENT_MS: u64 = 24 * 60 * 60 * 1_000;
const REPEATS_SHOWN: usize = 20;

#[derive(Debug, Default, Serialize)]
pub(crate) struct Plan {
    /// Rows that this run won't pay, since their ids are used. The rest of an interrupted run is
    /// in the totals.
    seen_before: usize,
    transfers: Total,
    withdrawals: Total,
    /// How long the withdrawals would wait, if operators have too few coins to pay them in time.
    #[serde(skip_serializing_if = "Option::is_none")]
    too_few_coins: Option<Forecast>,
    fees: Amount,
    fees_max: Amount,
    pub balance: Amount,
    repeats: Vec<Repeat>,
}

#[derive(Debug, Default, Serialize)]
struct Total {
    rows: usize,
    amount: Amount,
}

/// A new row with the payee and the amount of another.
#[derive(Debug, Serialize)]
struct Repeat {
    line: u64,
    of: String,
    /// Whether the other was paid in the last day.
    is_recent: bool,
}

impl Plan {
    /// Also gives each new withdrawal the cap on its fee that the plan shows.
    pub async fn of(
        rows: &mut [Row],
        account: &Account,
        outlook: &Outlook,
        used: &KeyRows,
    ) -> anyhow::Result<Self> {
        let orders = rows.iter().map(|row| (row.key.clone(), row.order.clone())).collect();
        // In this order, a row that another run records meanwhile isn't taken for a repeat of itself.
        let earlier = account.journal.newest(PAYOUTS_COMPARED).await?;
        let standing = account.journal.standing_for(&orders).await?;
        let earlier: HashMap<_, _> =
            earlier.iter().rev().map(|it| ((&it.order.to, it.order.amount), it)).collect();
        let mut plan = Self { balance: outlook.balance(), ..Self::default() };
        let named = Vec::from_iter(rows.iter().map(|row| (row.key.as_str(), &row.order)));
        let faults = account.new_names().await?.faults(&named).await?.into_iter();
        let mut faults = Vec::from_iter(faults.map(|(place, fault)| (rows[place].line, fault)));
        let mut first_lines = HashMap::new();
        for Row { line, key, order, .. } in rows {
            if let Some(Standing { payout, is_repeated, is_owed }) = standing.get(key) {
                let (amount, to) = (coins(Amount::from_sat(payout.order.amount)), &payout.order.to);
                let fault = || format!("its id belongs to another payout, of {amount} to {to}");
                faults.extend((!is_repeated).then(|| (*line, fault())));
                if *is_owed && used.get(key).is_none() {
                    plan.count(&payout.order, &outlook.fees_of(&payout.order, &account.bridge)?);
                } else {
                    plan.seen_before += 1;
                }
                continue;
            }
            if used.get(key).is_some() {
                let is_taken = used.is_taken(key, order, account.bridge.quay.network());
                faults.extend(is_taken.then(|| (*line, "its id belongs to another payout".into())));
                plan.seen_before += 1;
                continue;
            }
            let fees = outlook.fees_of(order, &account.bridge)?;
            if fees.operator > fees.operator_max {
                faults.push((*line, format!("it costs {}; raise --max-fee", coins(fees.operator))));
            }
            order.fee_max = (fees.operator > Amount::ZERO).then_some(fees.operator_max.to_sat());
            plan.count(order, &fees);
            let first = *first_lines.entry((order.to.clone(), order.amount)).or_insert(*line);
            if let Some(payout) = earlier.get(&(&order.to, order.amount)) {
                let of = format!("the payout {} of {}", payout.key, date_of(payout.created_ms));
                let is_recent = wall_clock_ms().saturating_sub(payout.created_ms) < RECENT_MS;
                plan.repeats.push(Repeat { line: *line, of, is_recent });
            } else if first != *line {
                let of = format!("line {first}");
                plan.repeats.push(Repeat { line: *line, of, is_recent: false });
            }
        }
        faults.sort();
        refuse_lines(&faults)?;
        let Total { rows, amount } = plan.withdrawals;
        if rows > 0 {
            let parts = account.bridge.settings().part_count(amount).max(rows as u64);
            let forecast = account.bridge.forecast(Demand { amount, parts, has_deadline: true });
            plan.too_few_coins = forecast.await.filter(|forecast| forecast.lacks_coins);
        }
        Ok(plan)
    }

    fn count(&mut self, order: &Order, fees: &Fees) {
        let is_withdrawal = fees.operator > Amount::ZERO;
        let total = if is_withdrawal { &mut self.withdrawals } else { &mut self.transfers };
        total.rows += 1;
        add(&mut total.amount, Amount::from_sat(order.amount));
        add(&mut self.fees, fees.quay + fees.operator);
        add(&mut self.fees_max, fees.quay + fees.operator_max);
    }

    pub fn pays_anything(&self) -> bool {
        self.transfers.rows + self.withdrawals.rows > 0
    }

    pub fn cost(&self) -> Amount {
        let mut cost = self.fees;
        add(&mut cost, self.transfers.amount);
        add(&mut cost, self.withdrawals.amount);
        cost
    }

    pub fn has_recent_repeats(&self) -> bool {
        self.repeats.iter().any(|it| it.is_recent)
    }
}

/// A file of absurd amounts is refused for its cost, and must not overflow first.
fn add(sum: &mut Amount, more: Amount) {
    *sum = sum.checked_add(more).unwrap_or(Amount::MAX);
}

impl fmt::Display for Plan {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, total) in [("Transfers", &self.transfers), ("Withdrawals", &self.withdrawals)] {
            writeln!(out, "{name:<13}{}, for {}", total.rows, coins(total.amount))?;
        }
        if let Some(forecast) = &self.too_few_coins {
            let about =
                |blocks| format!("about {blocks} block{}", if blocks > 1 { "s" } else { "" });
            let wait = describe_wait(forecast, self.withdrawals.amount, about);
            writeln!(out, "Warning      {} Expect {wait}.", Warning::TooFewCoins)?;
        }
        writeln!(out, "Fees         {}, and {} at most", coins(self.fees), coins(self.fees_max))?;
        writeln!(
            out,
            "In all       {}, of a balance of {}",
            coins(self.cost()),
            coins(self.balance)
        )?;
        writeln!(out, "Seen before  {}, and none is paid twice", self.seen_before)?;
        write!(out, "Repeats      {}", self.repeats.len())?;
        for Repeat { line, of, .. } in self.repeats.iter().take(REPEATS_SHOWN) {
            write!(out, "\n  line {line} has the payee and the amount of {of}")?;
        }
        if self.repeats.len() > REPEATS_SHOWN {
            write!(out, "\n  --dry-run --json lists the rest")?;
        }
        Ok(())
    }
}
