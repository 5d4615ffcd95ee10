//! Writing results and statements as CSV. Amounts are in coins, and people's text is never a formula.

use std::io::Write;

use bitcoin::{Denomination, SignedAmount};
use indexer::history::{as_cell, date_of};

use super::sheet::Row;
use crate::{payouts::Payout, statement::Statement};

fn in_coins(units: i64) -> String {
    SignedAmount::from_sat(units).to_string_in(Denomination::Bitcoin)
}

/// A statement is printed, and a control character in a stranger's memo could rewrite its lines.
fn text(cell: &Option<String>) -> Option<String> {
    let shown =
        |it: char| if it.is_control() { it.escape_default().to_string() } else { it.into() };
    Some(as_cell(&String::from_iter(cell.as_ref()?.chars().map(shown))))
}

/// One line for each row, with its payout as it stands.
pub(crate) fn write_results(out: impl Write, rows: &[Row], payouts: &[Payout]) -> csv::Result<()> {
    let mut out = csv::Writer::from_writer(out);
    out.write_record("line,id,address,coins,state,request,withdrawals,txids,reason".split(','))?;
    for (row, payout) in rows.iter().zip(payouts) {
        let Payout { order, state, request, parts, reason, .. } = payout;
        let ids = Vec::from_iter(parts.iter().map(|it| it.withdrawal.to_string())).join(" ");
        let txids = Vec::from_iter(parts.iter().filter_map(|it| Some(it.txid?.to_string())));
        let asked = (row.line, as_cell(&row.id), &order.to, in_coins(order.amount.cast_signed()));
        out.serialize((asked, state, request, ids, txids.join(" "), text(reason)))?;
    }
    Ok(out.flush()?)
}

/// The entries, between a line for the opening balance and one for the closing balance.
pub(crate) fn write_statement(out: impl Write, statement: &Statement) -> csv::Result<()> {
    let mut out = csv::Writer::from_writer(out);
    out.write_record("time,cause,change,fee,balance,id,address,reference,payout,memo".split(','))?;
    let edge = |time_ms, name, balance: u64| {
        (date_of(time_ms), name, [""; 2], in_coins(balance.cast_signed()), [""; 5])
    };
    out.serialize(edge(statement.from_ms, "opening", statement.opening_balance))?;
    for it in &statement.entries {
        let figures = [it.change, it.fee, it.balance.cast_signed()].map(in_coins);
        let words = [&it.reference, &it.payout, &it.memo].map(text);
        out.serialize((date_of(it.time_ms), it.cause, figures, &it.id, &it.address, words))?;
    }
    out.serialize(edge(statement.to_ms, "closing", statement.closing_balance))?;
    Ok(out.flush()?)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_memo_is_neither_a_formula_nor_a_command_to_a_terminal() {
        let cell = super::text(&Some("=é\x1b[2K\r;@".into()));
        assert_eq!(cell.unwrap(), r"'=é\u{1b}[2K\r;'@");
    }
}
