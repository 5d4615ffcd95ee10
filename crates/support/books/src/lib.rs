//! An operator's or a lender's books.
//!
//! Each role works out a [`Statement`] from the two ledgers when it is asked for one. This crate has
//! what they share: the statement, its text, the [`Console`] that serves it to its owner, and the
//! way to take coins out of an account on Quay.

mod cli;
mod console;
mod export;
mod on_quay;
mod payment;
mod statement;
mod text;

pub use cli::Reading;
pub use console::Console;
pub use on_quay::entries_on_quay;
pub use payment::pay_once;
pub use statement::{DAY_BLOCKS, Due, Entry, Item, Line, Period, Statement, units};
pub use text::{coins, in_blocks};
