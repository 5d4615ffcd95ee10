use graph::Error;

use crate::{Cast, imaginary_faucet, stories};

/// Operators, sequencers and `veto_operators` of each column.
const COLUMNS: [(u16, u16, u16); 5] =
    [(40, 12, 0), (40, 12, 1), (40, 12, 14), (4, 4, 0), (160, 12, 0)];

const PREFACE: &str = "\
# Transaction sizes

Virtual bytes, measured on signed transactions. A dash marks one that the setting rules out.
[The graph](graph.md) says what each is for. A test fails if this file is out of date; to write it again:

    cargo run --release -p rehearsal --example size_table > docs/transaction-sizes.md
";

/// The text of `docs/transaction-sizes.md`.
pub fn size_table() -> Result<String, Error> {
    let mut header = vec!["transaction".to_owned()];
    let mut rows: Vec<Vec<String>> = Vec::new();
    for (operators, sequencers, veto_operators) in COLUMNS {
        let veto =
            if veto_operators > 0 { format!(", veto by {veto_operators}") } else { String::new() };
        let column = header.len();
        header.push(format!("{operators} operators, {sequencers} sequencers{veto}"));
        let cast = Cast::new(operators, sequencers, veto_operators)?.without_sessions();
        for story in stories(&cast) {
            for step in story(&cast, &mut imaginary_faucet())? {
                let row = rows.iter().position(|row| row[0] == step.name).unwrap_or_else(|| {
                    rows.push(
                        [vec![step.name.to_owned()], vec!["-".to_owned(); COLUMNS.len()]].concat(),
                    );
                    rows.len() - 1
                });
                rows[row][column] = step.transaction.vsize().to_string();
            }
        }
    }
    rows.sort();
    let rule = [vec!["---".to_owned()], vec!["---:".to_owned(); COLUMNS.len()]].concat();
    let lines =
        [header, rule].into_iter().chain(rows).map(|cells| format!("| {} |\n", cells.join(" | ")));
    Ok(format!("{PREFACE}\n{}", lines.collect::<String>()))
}
