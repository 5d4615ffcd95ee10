//! Numbers of coins, as spreadsheets save them.

use anyhow::{anyhow, ensure};
use bitcoin::{Amount, Denomination};

/// Reads `0.00025`, `0,00025` or `2.5E-04`, from a file whose columns `delimiter` divides.
pub(super) fn coins_in(cell: &str, delimiter: u8) -> anyhow::Result<Amount> {
    // Only a file with commas between its columns is sure to come from where a point is decimal.
    ensure!(
        !may_be_thousands(cell) || delimiter == b',' && cell.contains('.'),
        "{cell} may mean thousands or thousandths; write it with no separator, or as {cell}0"
    );
    let mut text = cell.replace(',', ".");
    if text.contains(['e', 'E']) {
        // A spreadsheet's number is a double, whose shortest decimal form has the digits that it saved.
        text = text.parse::<f64>().map_or(text, |it| it.to_string());
    }
    Amount::from_str_in(&text, Denomination::Bitcoin).map_err(|_| {
        anyhow!("{cell:?} is not a number of coins with at most 8 decimals, such as 0.25")
    })
}

fn may_be_thousands(cell: &str) -> bool {
    cell.split_once(['.', ',']).is_some_and(|(whole, rest)| {
        (1..=3).contains(&whole.len())
            && !whole.starts_with('0')
            && rest.len() == 3
            && whole.bytes().chain(rest.bytes()).all(|it| it.is_ascii_digit())
    })
}
