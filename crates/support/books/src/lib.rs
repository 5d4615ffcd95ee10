//! An operator's or a lender's books.
//!
//! Each role works out a [`Statement`] from the two ledgers when it is asked for one. This crate has
//! what they share: the statement, its text, and the [`Console`] that serves it to its owner.

mod cli;
mod console;
mod export;
mod statement;
mod text;

pub use cli::Reading;
pub use console::Console;
pub use statement::{DAY_BLOCKS, Due, Entry, Item, Line, Period, Statement, units};
pub use text::{coins, in_blocks};
