//! The CPU time and the disk that keeping one finished crossing takes, in an operator's archive and in
//! an indexer's.
//!
//!     cargo run --release -p indexer --example archive_cost -- [BLOCKS] [CROSSINGS_A_BLOCK]
//!
//! At the peak 1,500 crossings end in each Keelchain block.

use std::path::Path;
use std::time::Instant;

use bitcoin::{Amount, ScriptBuf};
use indexer::{Index, LeafStore};
use quay_state::bridge::{
    Archive, CrossingId, Cursor, FinishedPage, Withdrawal, WithdrawalId, WithdrawalStatus,
};
use quay_state::{AccountId, Digest, Entry, Key, NetworkId, State, codec, keys};

/// As in a node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Failure = Box<dyn std::error::Error>;

const WALLETS: u64 = 400_000;
const LOOKUPS: u64 = 200;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Failure> {
    let argument = |nth, usual| std::env::args().nth(nth).map_or(Ok(usual), |text| text.parse());
    let (blocks, each) = (argument(1, 300)?, argument(2, 1_500)?);
    let mut range = Archive::default();
    let states = (0..blocks).map(|_| state_after(&mut range, each));
    let states = states.collect::<Result<Vec<_>, _>>()?;

    let (folder, began) = (tempfile::tempdir()?, cpu_us()?);
    let store = LeafStore::in_folder(folder.path());
    for state in &states {
        store.absorb(state).await?;
    }
    report("operator", cpu_us()? - began, folder.path(), range.leaves)?;
    let began = Instant::now();
    for id in (0..LOOKUPS).map(|nth| nth * range.leaves / LOOKUPS) {
        let found = store.find(&range, CrossingId::Withdrawal(WithdrawalId(id))).await?;
        let listed = store.list(&range, account_of(id), Cursor::WITHDRAWALS, 100).await?;
        assert!(listed.contains(&found.ok_or("a leaf is missing")?));
    }
    println!("  a lookup and a list take {:.1?}", began.elapsed() / LOOKUPS as u32);

    let (folder, began) = (tempfile::tempdir()?, cpu_us()?);
    let index = Index::open(&folder.path().join("index"), NetworkId([0; 32])).await?;
    for state in &states {
        index.absorb(state).await?;
    }
    index.close().await?;
    report("indexer", cpu_us()? - began, folder.path(), range.leaves)
}

fn account_of(id: u64) -> AccountId {
    let draw = Digest::of("draw", &id).0;
    let wallet = u64::from_le_bytes(std::array::from_fn(|nth| draw[nth])) % WALLETS;
    AccountId(Digest::of("wallet", &wallet).0)
}

/// A state with just the rows that `count` more finished withdrawals leave.
fn state_after(range: &mut Archive, count: u64) -> Result<State, Failure> {
    fn entry<V: serde::Serialize>(key: Key<V>, value: &V) -> Entry {
        Entry { key: key.bytes().clone(), value: codec::encode(value).into() }
    }
    let (first, mut rows) = (range.leaves, Vec::new());
    for id in first..first + count {
        let withdrawal = Withdrawal {
            account: account_of(id),
            script: ScriptBuf::from_bytes(vec![id as u8; 34]),
            amount: Amount::ONE_BTC,
            fee: Amount::from_sat(50_000),
            requested: Default::default(),
            parts_after: 0,
            earlier: None,
            later: None,
            reclaim: None,
            status: WithdrawalStatus::Reclaimed(Default::default()),
        };
        let leaf = entry(keys::withdrawals(&WithdrawalId(id)), &withdrawal);
        range.push(&leaf);
        rows.push(leaf);
    }
    let crossings = (first..first + count).map(WithdrawalId).map(CrossingId::Withdrawal).collect();
    let page = FinishedPage { until: Default::default(), crossings };
    rows.extend([entry(keys::finished(&first), &page), entry(keys::archive(&()), range)]);
    Ok(State::restore(&rows)?)
}

/// The user and system time of all this process's threads.
fn cpu_us() -> Result<u64, Failure> {
    const TICK_US: u64 = 10_000;
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<u64>);
    Ok(ticks.sum::<Result<u64, _>>()? * TICK_US)
}

fn report(name: &str, cpu_us: u64, folder: &Path, leaves: u64) -> Result<(), Failure> {
    let sizes = std::fs::read_dir(folder)?.map(|file| Ok::<_, Failure>(file?.metadata()?.len()));
    let size_bytes = sizes.sum::<Result<u64, _>>()?;
    let each_us = cpu_us as f64 / leaves as f64;
    println!("{name}: {each_us:.2} µs and {} bytes a crossing", size_bytes / leaves);
    Ok(())
}
