//! The step of `ferryd upgrade` that needs to know where a sequencer's engine keeps its votes.

use std::path::Path;

use crate::original::engine_folder;

/// What release 0.1.0 began the names of its engine's files with.
const PREFIX: &str = "quay";

/// Copies the votes that release 0.1.0 saved in the stopped sequencer's `data_dir` into today's log.
pub fn copy_earlier_votes(data_dir: &Path, seats: usize) -> anyhow::Result<()> {
    Ok(consensus::copy_earlier_votes(&engine_folder(data_dir)?, PREFIX, seats)?)
}
