//! The report, for people.

use std::fmt::{Display, Formatter, Result};

use params::coins;

use super::report::{Claims, Heard, Node, Quay, Report, Rules};
use crate::printable;

impl Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> Result {
        self.write_ledgers(out)?;
        writeln!(out, "\n{:<14} {:<28} {:>9} {:>9}  state", "node", "url", "Quay", "Keelchain")?;
        self.nodes.iter().try_for_each(|node| writeln!(out, "{}", printable(&row(node))))?;
        if !self.operators.is_empty() {
            writeln!(out, "\n{:<14} {:<20} standing", "operator", "bond")?;
        }
        for seat in &self.operators {
            let marks = if seat.marks.is_empty() { "good".into() } else { seat.marks.join(", ") };
            writeln!(out, "{:<14} {:<20} {marks}", seat.id.0, coins(seat.bond))?;
        }
        if self.concerns.is_empty() {
            return writeln!(out, "\nAll is well.");
        }
        writeln!(out, "\nThese need attention (see docs/operating/runbook.md):")?;
        self.concerns.iter().try_for_each(|concern| writeln!(out, "- {}", printable(concern)))
    }
}

impl Report {
    fn write_ledgers(&self, out: &mut Formatter<'_>) -> Result {
        let quay = self.quay.as_ref().map(|Quay { height, leader, block_age_ms, .. }| {
            format!("block {height}, made {block_age_ms} ms ago by sequencer {}", leader.0)
        });
        let keelchain = self
            .keelchain
            .map(|it| format!("block {}; Quay is {} behind", it.height, it.quay_lag_blocks.max(0)))
            .or(self.keelchain_alone.map(|height| format!("block {height}")));
        let vault = self.vault.map(|it| {
            let (buried, minted) = (coins(it.buried), coins(it.minted));
            format!("{buried} buried, against {minted} minted, at block {}", it.height)
        });
        let claims = self.claims.as_ref().map(|Claims { open, blocks_left }| match open {
            0 => "none is unanswered".to_owned(),
            _ => format!("{open} unanswered; the oldest can be taken in {blocks_left} blocks"),
        });
        let unknown = || "unknown".to_owned();
        writeln!(out, "Network    {}", self.network)?;
        writeln!(out, "File       fingerprint {}", self.fingerprint)?;
        writeln!(out, "Quay       {}", quay.unwrap_or_else(unknown))?;
        writeln!(out, "Rules      {}", self.rules.as_ref().map_or_else(unknown, rules))?;
        writeln!(out, "Keelchain  {}", keelchain.unwrap_or_else(unknown))?;
        writeln!(out, "Vault      {}", vault.unwrap_or("not counted; see --vault".to_owned()))?;
        if let count @ 1.. = self.under_the_seal.len() {
            let value = coins(self.under_the_seal.iter().copied().sum());
            writeln!(
                out,
                "           {value} in {count} outputs that the sequencers alone can spend"
            )?;
        }
        writeln!(out, "Claims     {}", claims.unwrap_or_else(unknown))
    }
}

fn rules(Rules { upgrades, members, unprepared }: &Rules) -> String {
    let (version, ready) = (upgrades.version, members - unprepared.len());
    let signals = format!("version {version}; {ready} of {members} members are ready for the next");
    match upgrades.next {
        Some(next) => format!("{signals}, which starts at Keelchain block {}", next.starts_at),
        None if ready > 0 => signals,
        None => format!("version {version}"),
    }
}

fn row(node: &Node) -> String {
    let shown = |height: Option<u64>| height.map_or("-".to_owned(), |height| height.to_string());
    let quay = shown(node.number("height"));
    let keelchain = shown(node.number("keelchain_height").or(node.number("watched_height")));
    let state = match &node.answer {
        Heard::Error(_) => "down".to_owned(),
        Heard::Health(health) if !health.alarms.is_empty() => {
            format!("ALARM {}", Vec::from_iter(health.alarms.keys().cloned()).join(", "))
        }
        Heard::Health(health) => if health.ready { "ready" } else { "not ready" }.to_owned(),
    };
    format!("{:<14} {:<28} {quay:>9} {keelchain:>9}  {state}", node.name(), node.url)
}
