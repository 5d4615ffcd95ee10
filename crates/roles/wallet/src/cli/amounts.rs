//! How an amount is typed.

use bitcoin::{Amount, Denomination};

/// Reads an argument that is a number of coins.
pub fn parse_coins(text: &str) -> Result<Amount, String> {
    Amount::from_str_in(text, Denomination::Bitcoin)
        .map_err(|error| format!("{error}; give coins with at most 8 decimals, such as 0.25"))
}
