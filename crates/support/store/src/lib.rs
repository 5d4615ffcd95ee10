//! A redb database that goes on working when its disk fails. Everything that a node keeps outside
//! the consensus engine is in one.
//!
//! - **A read or write that fails** moves the database into memory, where it is tried again and work
//!   goes on. [`Store::save_back`] returns it to the disk.
//! - **Damage** is found by redb's checksums on opening, and by a page's and a row's on every read. The rows
//!   that are intact go into a new file, and the owner fetches the rest: see [`Store::is_whole`].

mod file;
mod header;
mod long_rows;
mod memory;
mod pages;
mod reads;
mod rows;
mod store;
mod versions;

use std::path::PathBuf;

pub use rows::{Batch, Row, Table};
pub use store::Store;
pub use versions::locate;

/// Why a store can't be used, or isn't on its disk.
#[derive(Debug, Clone, thiserror::Error)]
#[error("{}: {reason}", file.display())]
pub struct Error {
    file: PathBuf,
    reason: String,
}

/// What a [`Batch`] can fail with. Pass it on, and the store deals with it.
pub type Fault = redb::Error;

/// redb trusts the pages that it reads, and may panic on one that has changed since it was opened.
fn contain<T>(work: impl FnOnce() -> Result<T, Fault>) -> Result<T, Fault> {
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(work))
        .unwrap_or_else(|_| Err(Fault::Corrupted("a page is malformed".to_owned())))
}
