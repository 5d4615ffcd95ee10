//! Reading a CSV of payouts. The whole file is checked, and every bad line is named.

use std::{collections::HashMap, fs::File, io::Read, iter, path::Path};

use anyhow::{Context, anyhow, bail, ensure};
use bitcoin::Amount;
use csv::{ReaderBuilder, StringRecord};

use super::{amounts::coins_in, dates::may_be_rewritten};
use crate::{
    names::check_name,
    payouts::{Order, canonical_key},
};

const BYTES_MAX: u64 = 64 << 20;
const ROWS_MAX: usize = 100_000;
const DELIMITERS: [u8; 3] = *b",;\t";
/// A spreadsheet keeps this many digits of a number.
const DIGITS_KEPT: usize = 15;
const OPEN_QUOTE: &str = "a cell runs on into the next line; close its quotes";

#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Row {
    pub line: u64,
    /// As the file has it.
    pub id: String,
    /// The id as an idempotency key.
    pub key: String,
    pub order: Order,
}

struct Record {
    line: u64,
    /// With no space at either end.
    cells: StringRecord,
    /// Whether a cell with a line break is not quoted as RFC 4180 says.
    is_misquoted: bool,
}

struct Columns {
    id: usize,
    address: usize,
    coins: usize,
    memo: Option<usize>,
    reference: Option<usize>,
    count: usize,
    delimiter: u8,
}

/// `check` is [`Order::checked`].
pub(crate) fn read_rows(
    path: &Path,
    check: impl Fn(Order) -> anyhow::Result<Order>,
) -> anyhow::Result<Vec<Row>> {
    let text = read_text(path)?;
    let headed = |delimiter| Some((delimiter, records(&text, delimiter).next()?));
    let widest = DELIMITERS.into_iter().filter_map(headed).max_by_key(|it| it.1.cells.len());
    let (delimiter, header) = widest.context("it has no rows to pay")?;
    let columns = Columns::named_by(&header.cells, delimiter)?;
    ensure!(!header.joins_rows(delimiter, &check), "line {}: {OPEN_QUOTE}", header.line);
    let (mut rows, mut faults, mut lines) = (Vec::new(), Vec::new(), HashMap::new());
    // The script that this command replaced kept its journal beside the file.
    let old_journal = Some(path.with_added_extension("journal")).filter(|it| it.is_dir());
    for (nth, record) in records(&text, delimiter).skip(1).enumerate() {
        ensure!(nth < ROWS_MAX, "it has over {ROWS_MAX} rows; split it");
        let line = record.line;
        let mut read = || {
            ensure!(!record.joins_rows(delimiter, &check), OPEN_QUOTE);
            let id = record.cells.get(columns.id).unwrap_or_default().to_owned();
            let key = key_of(&id)?;
            let first = *lines.entry(key.clone()).or_insert(line);
            ensure!(first == line, "line {first} has the same id, leading zeros aside");
            if let Some(folder) = &old_journal {
                let is_sent = folder.join(format!("{id}.0.request")).exists();
                ensure!(!is_sent, "pay-csv has sent it, as {} shows", folder.display());
            }
            Ok(Row { line, id, key, order: check(columns.order_in(&record.cells)?)? })
        };
        match read() {
            Ok(row) => rows.push(row),
            Err(fault) => faults.push((line, format!("{fault:#}"))),
        }
    }
    refuse_lines(&faults)?;
    ensure!(!rows.is_empty(), "it has no rows to pay");
    Ok(rows)
}

/// Fails, naming each of them, if any line has a fault.
pub(super) fn refuse_lines(faults: &[(u64, String)]) -> anyhow::Result<()> {
    let lines = faults.iter().map(|(line, fault)| format!("\n  line {line}: {fault}"));
    ensure!(faults.is_empty(), "mend these lines:{}", String::from_iter(lines));
    Ok(())
}

fn read_text(path: &Path) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    File::open(path)?.take(BYTES_MAX + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= BYTES_MAX, "it takes over {} MiB; split it", BYTES_MAX >> 20);
    let text = String::from_utf8(bytes)
        .map_err(|_| anyhow!("it is not UTF-8 text; save it as \"CSV UTF-8\""))?;
    // The reader takes any line end, but counts only this kind.
    Ok(text.replace("\r\n", "\n").replace('\r', "\n"))
}

/// The records that have something in them.
fn records(text: &str, delimiter: u8) -> impl Iterator<Item = Record> {
    let mut reader = ReaderBuilder::new();
    reader.delimiter(delimiter).has_headers(false).flexible(true);
    let mut all = reader.from_reader(text.as_bytes()).into_records();
    let records = iter::from_fn(move || {
        let mut cells =
            all.next()?.expect("text in memory can be read, and rows may have any length");
        let start = cells.position().expect("a reader gives each record's position");
        let source = &text[start.byte() as usize..all.reader().position().byte() as usize];
        // A record's position is before the empty lines that lead up to it.
        let line = start.line() + source.bytes().take_while(|it| *it == b'\n').count() as u64;
        // The reader has no strict mode, but a cell that it had to mend is not in the text as it would be written.
        let is_mended =
            |cell: &str| !source.contains(&format!("\"{}\"", cell.replace('"', "\"\"")));
        let is_misquoted = cells.iter().any(|cell| cell.contains('\n') && is_mended(cell));
        cells.trim();
        Some(Record { line, cells, is_misquoted })
    });
    records.filter(|record| record.cells.iter().any(|cell| !cell.is_empty()))
}

impl Record {
    /// Whether a quote that was left open has taken in the start of another row, or more. A second
    /// stray quote can make that valid CSV, and then a payee and an amount inside the cell show it.
    fn joins_rows(&self, delimiter: u8, check: impl Fn(Order) -> anyhow::Result<Order>) -> bool {
        let has_payout = |cell: &str| {
            let parts = || cell.split([char::from(delimiter), '\n']).map(str::trim);
            let is_payee = |to: &str| {
                let (to, amount) = (to.to_owned(), Amount::ONE_BTC.to_sat());
                check(Order { to, amount, ..Order::default() }).is_ok()
            };
            parts().any(|it| coins_in(it, delimiter).is_ok()) && parts().any(is_payee)
        };
        self.is_misquoted || self.cells.iter().any(|cell| cell.contains('\n') && has_payout(cell))
    }
}

impl Columns {
    fn named_by(header: &StringRecord, delimiter: u8) -> anyhow::Result<Self> {
        let optional = |name: &str| {
            let mut places = (0..header.len()).filter(|it| header[*it].eq_ignore_ascii_case(name));
            match (places.next(), places.next()) {
                (place, None) => Ok(place),
                _ => bail!("its first line has two columns named {name}"),
            }
        };
        let is_results = ["state", "request", "withdrawals", "txids"]
            .iter()
            .all(|it| header.iter().any(|name| name == *it));
        ensure!(!is_results, "it is a file of results; run the file that it was made from");
        let required = |name| {
            optional(name)?.with_context(|| {
                format!("its first line has no column named {name}; it needs id, address and coins")
            })
        };
        Ok(Self {
            id: required("id")?,
            address: required("address")?,
            coins: required("coins")?,
            memo: optional("memo")?,
            reference: optional("reference")?,
            count: header.len(),
            delimiter,
        })
    }

    fn order_in(&self, record: &StringRecord) -> anyhow::Result<Order> {
        // The comma in an amount with no quotes adds a cell, and the one that it pushes out may be empty.
        let is_split = record.len() > self.count
            && record[self.coins + 1].starts_with(|it: char| it.is_ascii_digit());
        ensure!(
            !is_split && record.iter().skip(self.count).all(str::is_empty),
            "it has more cells than the first line; a cell with a comma in it needs quotes"
        );
        let cell = |place| record.get(place).unwrap_or_default();
        let optional =
            |place: Option<_>| place.map(cell).filter(|it| !it.is_empty()).map(Into::into);
        Ok(Order {
            to: cell(self.address).to_owned(),
            amount: coins_in(cell(self.coins), self.delimiter)?.to_sat(),
            memo: optional(self.memo),
            reference: optional(self.reference),
            ..Order::default()
        })
    }
}

/// An id that a spreadsheet has changed in a way that can't be undone is refused, since it would be
/// paid as a new one.
fn key_of(id: &str) -> anyhow::Result<String> {
    const AS_TEXT: &str = "format that column as text, and start its ids with a letter";
    check_name("an id", id)?;
    let is_digits = |text: &str| text.bytes().all(|it| it.is_ascii_digit());
    if is_digits(id) {
        let digits = canonical_key(id);
        let lost = digits.get(DIGITS_KEPT..).filter(|it| !it.is_empty());
        let is_rounded = lost.is_some_and(|it| it.bytes().all(|it| it == b'0'));
        ensure!(!is_rounded, "a spreadsheet may have rounded the id {id}; {AS_TEXT}");
        return Ok(digits);
    }
    ensure!(!may_be_rewritten(id), "a spreadsheet may have rewritten the id {id}; {AS_TEXT}");
    Ok(id.to_owned())
}
