//! The record of a run, and the promises checked against it from outside.

mod findings;
pub mod record;

use std::path::Path;

pub use findings::{Findings, NUMBERS, Promise, Violation};

/// Audits the record of the run in `folder`. A record that can't be judged is an error.
pub fn check(folder: &Path) -> anyhow::Result<Findings> {
    anyhow::bail!("this version can't audit {}", folder.display())
}
