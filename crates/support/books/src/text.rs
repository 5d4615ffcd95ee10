//! A statement for a terminal.

use std::fmt::{self, Display, Formatter};

use crate::{Line, Statement};

const COIN_UNITS: u64 = 100_000_000;
const BLOCK_MINUTES: u32 = 10;
const ENTRIES_SHOWN: usize = 10;

/// An amount in coins with all eight decimals, so that a column of them lines up.
pub fn coins(units: i64) -> String {
    let (sign, size) = (if units < 0 { "-" } else { "" }, units.unsigned_abs());
    format!("{sign}{}.{:08}", size / COIN_UNITS, size % COIN_UNITS)
}

/// A wait in words, such as "in 4 blocks (about 40 minutes)".
pub fn in_blocks(blocks: u32) -> String {
    let time = match blocks.saturating_mul(BLOCK_MINUTES) {
        ..=BLOCK_MINUTES => return "in the next block".to_owned(),
        minutes @ ..120 => format!("{minutes} minutes"),
        minutes @ ..2_880 => format!("{} hours", (minutes + 30) / 60),
        minutes => format!("{} days", minutes / 1_440),
    };
    format!("in {blocks} blocks (about {time})")
}

impl Display for Statement {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { title, standing, block, .. } = self;
        writeln!(out, "{title}, {standing}. Amounts are in coins, at Keelchain block {block}.")?;
        self.warnings.iter().try_for_each(|warning| writeln!(out, "Warning: {warning}"))?;
        section(out, "Capital", &self.holdings)?;
        section(out, "Profit", &self.income)?;
        writeln!(out, "\nReturn on today's capital")?;
        for period in &self.periods {
            let yearly = period.yearly_percent.map(|it| format!("  {it:.2}% a year at this pace"));
            let (label, profit) = (&period.label, coins(period.profit_units));
            writeln!(out, "  {label:<44}{profit:>18}{}", yearly.unwrap_or_default())?;
        }
        section(out, "Put in by its owner", &self.funding)?;
        if !self.unexplained.is_empty() {
            section(out, "Not explained", &self.unexplained)?;
        }
        writeln!(out, "\nTurnover")?;
        rows(out, &self.turnover)?;
        heading(out, "When it comes back", &self.due)?;
        for due in &self.due {
            writeln!(out, "  {:<44}{:>18}\n      {}", due.what, coins(due.units), due.when)?;
        }
        heading(out, "Leaving", &self.exit)?;
        self.exit.iter().try_for_each(|tie| writeln!(out, "  {tie}"))?;
        heading(
            out,
            "Latest transactions, with the day in UTC and the change to wallet and profit",
            &self.entries,
        )?;
        for entry in self.entries.iter().take(ENTRIES_SHOWN) {
            let (wallet, profit) = (coins(entry.wallet_units), coins(entry.profit_units));
            let (date, block, what) = (entry.date(), entry.block, &entry.what);
            let txid = entry.txid.map_or("on Quay".to_owned(), |it| it.to_string());
            writeln!(out, "  {date}  {block:<8}{what:<20}{wallet:>16}{profit:>14}  {txid}")?;
        }
        writeln!(out)?;
        self.notes.iter().try_for_each(|note| writeln!(out, "{note}"))
    }
}

fn heading<T>(out: &mut Formatter<'_>, name: &str, rows: &[T]) -> fmt::Result {
    if rows.is_empty() { Ok(()) } else { writeln!(out, "\n{name}") }
}

fn section(out: &mut Formatter<'_>, name: &str, lines: &[Line]) -> fmt::Result {
    writeln!(out, "\n{name:<46}{:>18}", coins(Line::sum(lines)))?;
    rows(out, lines)
}

fn rows(out: &mut Formatter<'_>, lines: &[Line]) -> fmt::Result {
    let mut lines = lines.iter().filter(|line| line.units != 0);
    lines.try_for_each(|line| writeln!(out, "  {:<44}{:>18}", line.label, coins(line.units)))
}
