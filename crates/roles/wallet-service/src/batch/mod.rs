//! Spreadsheets: reading one of payouts, and writing those of results and statements.

mod amounts;
mod dates;
mod exports;
mod plan;
mod sheet;
#[cfg(test)]
mod tests;

pub(crate) use exports::{write_results, write_statement};
pub(crate) use plan::Plan;
pub(crate) use sheet::read_rows;
