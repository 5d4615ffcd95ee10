//! The whole books as CSV, with a line for each item that each transaction changed.

use std::{collections::BTreeMap, io::Write};

use bitcoin::{Denomination, SignedAmount};

use crate::{Item, Statement};

impl Statement {
    /// Writes its entries, oldest first. Lines with no block follow, for what Quay has no date for,
    /// so that each item's lines add up to its figure in the statement.
    pub fn write_csv(&self, out: impl Write) -> csv::Result<()> {
        let coins = |units| SignedAmount::from_sat(units).to_string_in(Denomination::Bitcoin);
        let (mut out, mut posted) = (csv::Writer::from_writer(out), BTreeMap::<Item, i64>::new());
        out.write_record(["date", "block", "txid", "what", "item", "coins"])?;
        for entry in self.entries.iter().rev() {
            for (&item, &units) in &entry.changes {
                *posted.entry(item).or_default() += units;
                out.serialize((
                    entry.date(),
                    entry.block,
                    entry.txid,
                    &entry.what,
                    item,
                    coins(units),
                ))?;
            }
        }
        for line in self.lines() {
            let rest = line.units - posted.get(&line.item).unwrap_or(&0);
            if rest != 0 {
                out.serialize(("", "", "", "On Quay", line.item, coins(rest)))?;
            }
        }
        Ok(out.flush()?)
    }
}
