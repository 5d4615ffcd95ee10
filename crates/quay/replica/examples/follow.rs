//! Measures what one follower spends on a chain of Zipf transfers.
//!
//! `cargo run --release -p replica --example follow -- WALLETS TRANSFERS_PER_BLOCK BLOCKS [lazily]`
//!
//! A child process makes the chain, so that the figures are the follower's alone.

use std::{
    env,
    fs::{self, File},
    io::{BufRead, BufReader, BufWriter, Write},
    path::Path,
    process::Command,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use quay_proof::{Certificate, Run};
use quay_state::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use replica::{Flush, Options, Replica};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CHAIN_FOLDER: &str = "FOLLOW_CHAIN_FOLDER";

struct Load {
    wallets: usize,
    transfers_per_block: usize,
    blocks: u64,
}

fn main() -> Result<()> {
    let argument = |position| env::args().nth(position).context("see the top of follow.rs");
    let load = Load {
        wallets: argument(1)?.parse()?,
        transfers_per_block: argument(2)?.parse()?,
        blocks: argument(3)?.parse()?,
    };
    if let Some(folder) = env::var_os(CHAIN_FOLDER) {
        return make_chain(folder.as_ref(), &load);
    }
    let folder = tempfile::tempdir()?;
    let mut maker = Command::new(env::current_exe()?);
    ensure!(maker.args(env::args().skip(1)).env(CHAIN_FOLDER, folder.path()).status()?.success());
    follow(folder.path(), if argument(4).is_ok() { Flush::Lazily } else { Flush::EveryBlock })
}

fn make_chain(folder: &Path, load: &Load) -> Result<()> {
    let seed = |number: usize| Digest::of("seed", &number).0;
    let key = |number| AccountKey::from_seed(seed(number));
    let accounts: Vec<_> = (0..load.wallets).into_par_iter().map(|at| key(at).id()).collect();
    let rules = Rules {
        sequencers: accounts[..12].to_vec(),
        turn_ms: 1,
        fee: Amount::ONE_SAT,
        devnet: true,
    };
    let genesis = Genesis::funded(rules, accounts.iter().map(|&id| (id, Amount::ONE_BTC)));
    fs::write(folder.join("genesis"), genesis.to_file())?;

    let options = Options { flush: Flush::Lazily, ..Options::default() };
    let leader = Replica::open(&folder.join("leader"), &genesis, options)?;
    let (network, voters) = (leader.network(), (0..9).map(seed).collect::<Vec<_>>());
    let mut random = StdRng::seed_from_u64(1);
    let mut zipf = || (load.wallets as f64).powf(random.random()) as usize - 1;
    let mut nonces = vec![1 << 50; load.wallets];
    let mut chain = BufWriter::new(File::create(folder.join("chain"))?);
    for view in 1..=load.blocks {
        let draw = |_| {
            let from = zipf();
            nonces[from] += 1;
            (from, Nonce(nonces[from]), accounts[zipf()])
        };
        let transfers: Vec<_> = (0..load.transfers_per_block).map(draw).collect();
        let requests = transfers.into_par_iter().map(|(from, nonce, to)| {
            let action = Action::transfer(to, Amount::ONE_SAT);
            key(from).sign(network.id, nonce, network.fee, action)
        });
        let requests: Vec<_> = requests.collect();
        let built =
            leader.build(&leader.head().executed, view, SequencerIndex(0), None, requests)?;
        let certificate = Certificate::sign(network, &built.block.digest(), view, &voters);
        let run = Run { blocks: vec![built.block], certificate };
        writeln!(chain, "{}", const_hex::encode(codec::encode(&run)))?;
        leader.confirm(vec![run])?;
    }
    Ok(chain.flush()?)
}

fn follow(folder: &Path, flush: Flush) -> Result<()> {
    let data = folder.join("follower");
    let open = |label| -> Result<Replica> {
        let started = Instant::now();
        let genesis = Genesis::from_owned_file(fs::read(folder.join("genesis"))?)?;
        let replica = Replica::open(&data, &genesis, Options { flush, ..Options::default() })?;
        println!("{label}: {:.2?}", started.elapsed());
        Ok(replica)
    };
    let follower = open("start from the genesis")?;
    let (mut times, mut cpu_ns) = (Vec::new(), 0);
    for line in BufReader::new(File::open(folder.join("chain"))?).lines() {
        let run = codec::decode(&const_hex::decode(line?)?)?;
        let (started, started_cpu_ns) = (Instant::now(), thread_cpu_ns()?);
        follower.confirm(vec![run])?;
        times.push(started.elapsed());
        cpu_ns += thread_cpu_ns()? - started_cpu_ns;
    }
    times.sort();
    let [median, p99, worst] = [50, 99, 100].map(|rank| times[(times.len() - 1) * rank / 100]);
    println!("a block: {} µs of CPU", cpu_ns / 1_000 / times.len() as u64);
    println!("a block: median {median:.2?}, p99 {p99:.2?}, worst {worst:.2?}");
    let status = fs::read_to_string("/proc/self/status")?;
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default());
    for file in data.read_dir()? {
        let file = file?;
        println!("{}: {} MiB", file.file_name().display(), file.metadata()?.len() >> 20);
    }
    drop(follower);
    open("restart").map(drop)
}

/// Linux updates this at each timer tick, so only a sum over many blocks means anything.
fn thread_cpu_ns() -> Result<u64> {
    let statistics = fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(statistics.split(' ').next().unwrap_or_default().parse()?)
}
