//! Replays the writes of executed transfers into the state and its trie, and measures those alone.
//!
//! `cargo run --release -p replica --example state_stores -- ACCOUNTS TRANSFERS_PER_BLOCK BLOCKS zipf|uniform`
//!
//! The replay has a process of its own. `journal/state-in-arenas.md` compares other stores.

mod shipped;
mod workload;

use std::{env, fs, path::Path, process::Command, time::Instant};

use anyhow::{Context, Result, bail, ensure};
use cpu_time::ProcessTime;
use quay_state::keys;
use workload::Rows;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<()> {
    let arguments = Vec::from_iter(env::args().skip(1));
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        [folder] => measure(folder.as_ref()),
        [accounts, transfers, blocks, draw @ ("zipf" | "uniform")] => {
            let folder = tempfile::tempdir()?;
            let (accounts, transfers) = (accounts.parse()?, transfers.parse()?);
            workload::make(folder.path(), accounts, transfers, blocks.parse()?, draw == "zipf")?;
            ensure!(Command::new(env::current_exe()?).arg(folder.path()).status()?.success());
            Ok(())
        }
        _ => bail!("see the top of state_stores/main.rs"),
    }
}

fn measure(folder: &Path) -> Result<()> {
    let open = || shipped::Shipped::open(workload::read(&folder.join(workload::STATE))?);
    let mut store = open()?;
    let (mut rows, mut blocks, mut root, mut last) = (0, 0, None, Rows::new());
    let (started, started_cpu) = (Instant::now(), ProcessTime::now());
    for writes in workload::read(&folder.join(workload::BLOCKS))? {
        root = Some(store.execute(&writes)?);
        (rows, blocks, last) = (rows + writes.len() as u32, blocks + 1, writes);
    }
    let (row_cpu, block_time) = (started_cpu.elapsed() / rows, started.elapsed() / blocks);
    println!(
        "  {} rows a block in {block_time:.2?}, root {:.8}",
        rows / blocks,
        root.context("no blocks")?
    );

    let accounts = Vec::from_iter(last.iter().map(|(id, _)| *id));
    let started_cpu = ProcessTime::now();
    let (confirmed, proofs) = store.prove(&accounts)?;
    let proof_cpu = started_cpu.elapsed() / accounts.len() as u32;
    for (id, (value, proof)) in accounts.iter().zip(proofs) {
        ensure!(proof.shows(confirmed, keys::accounts(id).bytes(), Some(&value)));
    }
    let [resident, peak] = ["VmRSS:", "VmHWM:"].map(memory_kib);
    drop(store);
    let started = Instant::now();
    let _reopened = open()?;
    println!(
        "  a row {row_cpu:.2?}, a proof {proof_cpu:.2?}, {} MiB (peak {}), start {:.2?}",
        resident? >> 10,
        peak? >> 10,
        started.elapsed(),
    );
    Ok(())
}

fn memory_kib(name: &str) -> Result<u64> {
    let text = fs::read_to_string("/proc/self/status")?;
    let figure = text.split_whitespace().skip_while(|word| *word != name).nth(1);
    Ok(figure.with_context(|| format!("the kernel reports no {name}"))?.parse()?)
}
