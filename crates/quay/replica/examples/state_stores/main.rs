//! Replays the writes of executed transfers into each candidate state store.
//!
//! `cargo run --release -p replica --example state_stores --features nomt-trial -- ACCOUNTS
//! TRANSFERS_PER_BLOCK BLOCKS zipf|uniform STORE...`, where a store is `shipped`, `in-place` or `nomt`.
//!
//! Each store runs in a process of its own, and all must print the same root. `TMPDIR` should be on
//! a real disk. See `journal/state-in-arenas.md`.

mod in_place;
#[cfg(feature = "nomt-trial")]
mod on_disk;
mod shipped;
mod workload;

use std::{env, fs, path::Path, process::Command, time::Instant};

use anyhow::{Context, Result, bail, ensure};
use cpu_time::ProcessTime;
use quay_proof::Proof;
use quay_state::{Account, AccountId, Digest, keys};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// How far a sequencer executes ahead of the block that it proves reads by.
const UNCONFIRMED_BLOCKS: usize = 2;

type Rows = Vec<(AccountId, Account)>;
type Proven = (Vec<u8>, Proof);

trait Store: Sized {
    /// Starts with the rows of `state`, unless `folder` already holds later ones.
    fn open(folder: &Path, state: impl Iterator<Item = Rows>) -> Result<Self>;

    /// Reads and writes each row, confirms the block [`UNCONFIRMED_BLOCKS`] below, and gives the root.
    fn execute(&mut self, writes: &Rows) -> Result<Digest>;

    /// The confirmed root, with each account's value and proof under it.
    fn prove(&self, accounts: &[AccountId]) -> Result<(Digest, Vec<Proven>)>;
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(env::args().skip(1));
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["shipped", folder] => measure::<shipped::Shipped>(folder.as_ref()),
        ["in-place", folder] => measure::<in_place::InPlace>(folder.as_ref()),
        #[cfg(feature = "nomt-trial")]
        ["nomt", folder] => measure::<on_disk::OnDisk>(folder.as_ref()),
        [accounts, transfers, blocks, draw @ ("zipf" | "uniform"), ref stores @ ..] => {
            let folder = tempfile::tempdir()?;
            let (accounts, transfers) = (accounts.parse()?, transfers.parse()?);
            workload::make(folder.path(), accounts, transfers, blocks.parse()?, draw == "zipf")?;
            for store in stores {
                println!("{store}, {accounts} accounts, {transfers} {draw} transfers a block");
                let mut child = Command::new(env::current_exe()?);
                ensure!(child.arg(store).arg(folder.path()).status()?.success());
            }
            Ok(())
        }
        _ => bail!("see the top of state_stores/main.rs"),
    }
}

fn measure<S: Store>(folder: &Path) -> Result<()> {
    let open = || S::open(folder, workload::read(&folder.join(workload::STATE))?);
    let mut store = open()?;
    let (mut rows, mut blocks, mut root, mut last) = (0, 0, None, Rows::new());
    let (started, started_cpu) = (Instant::now(), ProcessTime::now());
    let written_before = process_figure("io", "write_bytes:")?;
    for writes in workload::read(&folder.join(workload::BLOCKS))? {
        root = Some(store.execute(&writes)?);
        (rows, blocks, last) = (rows + writes.len() as u32, blocks + 1, writes);
    }
    let (row_cpu, block_time) = (started_cpu.elapsed() / rows, started.elapsed() / blocks);
    let row_bytes = (process_figure("io", "write_bytes:")? - written_before) / u64::from(rows);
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
    let [resident, peak] = ["VmRSS:", "VmHWM:"].map(|name| process_figure("status", name));
    drop(store);
    let started = Instant::now();
    let _reopened = open()?;
    println!(
        "  a row {row_cpu:.2?} and {row_bytes} bytes written, a proof {proof_cpu:.2?}, {} MiB (peak {}), start {:.2?}",
        resident? >> 10,
        peak? >> 10,
        started.elapsed(),
    );
    Ok(())
}

fn process_figure(file: &str, name: &str) -> Result<u64> {
    let text = fs::read_to_string(Path::new("/proc/self").join(file))?;
    let figure = text.split_whitespace().skip_while(|word| *word != name).nth(1);
    Ok(figure.with_context(|| format!("the kernel reports no {name}"))?.parse()?)
}
