//! Starting from a genesis file.

use std::path::Path;

use anyhow::Context;
use quay_state::Genesis;
use replica::Replica;

/// Opens the replica in `data_dir`, or starts one there from the genesis.
pub fn open_replica(
    genesis_file: &Path,
    data_dir: &Path,
    options: &replica::Options,
) -> anyhow::Result<Replica> {
    Replica::open(data_dir, read_genesis(genesis_file)?, options.clone())
        .with_context(|| format!("can't open {}", data_dir.display()))
}

/// Reads a genesis file.
pub fn read_genesis(file: &Path) -> anyhow::Result<Genesis> {
    let unusable = || format!("can't use the genesis {}", file.display());
    let read = || anyhow::Ok(converter::genesis(Genesis::from_owned_file(std::fs::read(file)?)?)?);
    read().with_context(unusable)
}
