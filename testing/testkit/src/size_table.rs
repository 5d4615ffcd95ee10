use tx_graph::Error;

use crate::{Cast, imaginary_faucet, stories};

/// Operators, sequencers and `veto_operators` of each column.
const COLUMNS: [(u16, u16, u16); 5] =
    [(40, 12, 0), (40, 12, 1), (40, 12, 14), (4, 4, 0), (160, 12, 0)];

const PREFACE: &str = "\
# Transaction sizes

Virtual bytes, measured on signed transactions. A dash marks one that the setting rules out.
The seal is in script unless a row says FROST, which is the default for a rescue and changes no other size.
[The graph](../concepts/graph.md) says what each is for. A test fails if this file is out of date; to write it again:

    cargo run --release -p testkit --example size_table > docs/reference/transaction-sizes.md
";

/// The text of `docs/reference/transaction-sizes.md`.
pub fn size_table() -> Result<String, Error> {
    let mut header = vec!["transaction".to_owned()];
    let mut rows: Vec<Vec<String>> = Vec::new();
    for (operators, sequencers, veto_operators) in COLUMNS {
        let veto =
            if veto_operators > 0 { format!(", veto by {veto_operators}") } else { String::new() };
        let column = header.len();
        header.push(format!("{operators} operators, {sequencers} sequencers{veto}"));
        let cast = Cast::new(operators, sequencers, veto_operators)?.without_sessions();
        let in_script = sizes(&cast)?;
        let with_frost = sizes(&cast.with_frost()?)?.into_iter();
        let changed = with_frost.filter(|size| !in_script.contains(size));
        let changed =
            Vec::from_iter(changed.map(|(name, vbytes)| (format!("{name}, with FROST"), vbytes)));
        for (name, vbytes) in in_script.into_iter().chain(changed) {
            let row = rows.iter().position(|row| row[0] == name).unwrap_or_else(|| {
                rows.push([vec![name], vec!["-".to_owned(); COLUMNS.len()]].concat());
                rows.len() - 1
            });
            rows[row][column] = vbytes.to_string();
        }
    }
    rows.sort();
    let rule = [vec!["---".to_owned()], vec!["---:".to_owned(); COLUMNS.len()]].concat();
    let lines =
        [header, rule].into_iter().chain(rows).map(|cells| format!("| {} |\n", cells.join(" | ")));
    Ok(format!("{PREFACE}\n{}", lines.collect::<String>()))
}

fn sizes(cast: &Cast) -> Result<Vec<(String, usize)>, Error> {
    let mut sizes = Vec::new();
    for story in stories(cast) {
        let steps = story(cast, &mut imaginary_faucet())?;
        sizes.extend(steps.iter().map(|step| (step.name.to_owned(), step.transaction.vsize())));
    }
    Ok(sizes)
}
