//! Measures what an operator's replica spends on the blocks of a real run.
//!
//! `cargo run --release -p replica --example replay -- GENESIS REPLICA_FOLDER COPIES`
//!
//! The folder is a stopped node's, whose log still begins at the genesis: see `ferry bench --keep-disks`.
//! The copies take each block in turn, so with many of them each finds the caches cold, as a node does.

use std::{env, fs, path::Path};

use anyhow::{Context, Result};
use cpu_time::ProcessTime;
use quay_state::{Genesis, QuayHeight};
use replica::{Options, Replica};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<()> {
    let argument = |position| env::args().nth(position).context("see the top of replay.rs");
    let genesis = Genesis::from_owned_file(fs::read(argument(1)?)?)?;
    let open = |folder: &Path| Replica::open(folder, &genesis, Options::default());
    let runs = open(argument(2)?.as_ref())?.runs_after(QuayHeight::GENESIS, usize::MAX)?;
    let (copies, folder): (u32, _) = (argument(3)?.parse()?, tempfile::tempdir()?);

    let began = ProcessTime::now();
    let replicas = (0..copies).map(|copy| open(&folder.path().join(copy.to_string())));
    let replicas = replicas.collect::<Result<Vec<_>, _>>()?;
    println!("starting: {} ms of CPU a copy", (began.elapsed() / copies).as_millis());

    let began = ProcessTime::now();
    for run in &runs {
        for replica in &replicas {
            replica.confirm(vec![run.clone()])?;
        }
    }
    println!("{} runs: {} ms of CPU a copy", runs.len(), (began.elapsed() / copies).as_millis());
    Ok(())
}
