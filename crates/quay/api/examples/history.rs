//! Times the history's routes over millions of made-up crossings, while more are written.
//!
//!     cargo run --release -p quay-api --example history -- 'sqlite://history.db?mode=rwc' [CROSSINGS] [TIMES_PEAK]
//!
//! The peak is `scenarios/peak.toml`'s: 500 deposits, 1,000 withdrawals and 2,000 transfers every 2 s.
//! A second run goes on with the rows of the first.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, ScriptBuf, Txid, WScriptHash};
use futures::future::BoxFuture;
use indexer::Index;
use indexer::history::*;
use quay_api::{Sink, TurnedAway};
use quay_state::{AccountAddress, AccountId, Digest, Genesis, RequestId, Rules};

/// Each Quay block here has a twentieth of a Keelchain block's traffic at the peak.
const DEPOSITS: u64 = 25;
const WITHDRAWALS: u64 = 50;
const TRANSFERS: u64 = 100;
const BLOCKS_A_SECOND: f64 = 10.0;
const BLOCKS_A_KEELCHAIN_BLOCK: u64 = 20;
const WALLETS: f64 = 400_000.0;
/// As a follower that is behind takes them.
const BLOCKS_AT_ONCE: u64 = 64;
const FILLING_BLOCKS_AT_ONCE: u64 = 2_000;
const TIMED: Duration = Duration::from_secs(60);
const READERS: usize = 2;

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let url = arguments.next().context("name a database")?;
    let crossings: u64 = arguments.next().map_or(Ok(10_000_000), |it| it.parse())?;
    let times_peak: f64 = arguments.next().map_or(Ok(5.0), |it| it.parse())?;
    let rules = Rules {
        sequencers: vec![key(0)],
        turn_ms: 30_000,
        fee: quay_state::Amount::ONE_SAT,
        devnet: true,
    };
    let (genesis, folder) = (Genesis::funded(rules, []), tempfile::tempdir()?);
    let index = Index::connect(&url, genesis.network().id).await?;

    let (start, goal) = (Instant::now(), crossings / (DEPOSITS + WITHDRAWALS));
    while let height = index.coverage().await?.height
        && height < goal
    {
        write(&index, height, goal.min(height + FILLING_BLOCKS_AT_ONCE)).await?;
        eprintln!("{} crossings after {:.0?}", height * (DEPOSITS + WITHDRAWALS), start.elapsed());
    }

    let replica = replica::Replica::open(folder.path(), &genesis, <_>::default())?;
    let (monitor, listener) =
        (node_runtime::Monitor::new("bench"), node_runtime::listen(([127, 0, 0, 1], 0).into())?);
    let base = format!("http://{}/v1/history", listener.local_addr()?);
    let routes = quay_api::router_with(
        replica,
        Arc::new(Closed),
        &monitor,
        Some(index.clone()),
        <_>::default(),
    );
    tokio::spawn(node_runtime::serve(listener, routes, node_runtime::Shutdown::new()));
    let readers =
        Vec::from_iter((0..READERS).map(|_| tokio::spawn(keep_reading(base.clone(), goal))));
    let runtime = tokio::runtime::Handle::current();
    tokio::task::spawn_blocking(move || runtime.block_on(keep_writing(index, times_peak)))
        .await??;
    let mut times = Vec::new();
    for reader in readers {
        times.extend(reader.await??);
    }
    times.sort();
    println!(
        "| call | calls | median, ms | p99, ms | most, ms |\n| --- | ---: | ---: | ---: | ---: |"
    );
    for times in times.chunk_by(|one, next| one.0 == next.0) {
        let at = |percent: usize| times[(times.len() - 1) * percent / 100].1.as_secs_f64() * 1e3;
        println!(
            "| {} | {} | {:.1} | {:.1} | {:.1} |",
            times[0].0,
            times.len(),
            at(50),
            at(99),
            at(100)
        );
    }
    Ok(())
}

async fn keep_writing(index: Index, times_peak: f64) -> anyhow::Result<()> {
    let (start, first, pace) =
        (Instant::now(), index.coverage().await?.height, BLOCKS_A_SECOND * times_peak);
    let (mut height, mut lag_max) = (first, 0);
    let due = || first + (start.elapsed().as_secs_f64() * pace) as u64;
    while start.elapsed() < TIMED {
        let last = due().min(height + BLOCKS_AT_ONCE);
        match last > height {
            true => write(&index, height, last).await?,
            false => tokio::time::sleep(Duration::from_millis(5)).await,
        }
        (height, lag_max) = (last, lag_max.max(due() - height));
    }
    let rate = (height - first) as f64 / start.elapsed().as_secs_f64() / BLOCKS_A_SECOND;
    println!(
        "It wrote {rate:.2} times the peak, and was at most {:.1} s behind.",
        lag_max as f64 / pace.max(1.0)
    );
    Ok(())
}

/// Every call must find what it asks for, which is anywhere in the first `blocks`.
async fn keep_reading(base: String, blocks: u64) -> anyhow::Result<Vec<(&'static str, Duration)>> {
    let (start, http, mut times) = (Instant::now(), tls::client().build()?, Vec::new());
    let height = || fastrand::u64(1..blocks - 8 * BLOCKS_A_KEELCHAIN_BLOCK);
    let paid = || withdrawal(height() * WITHDRAWALS, 2);
    while start.elapsed() < TIMED {
        let calls = [
            ("search: txid", format!("search?q={}", deposit(height() * DEPOSITS, 0).outpoint.txid)),
            ("search: request", format!("search?q={}", transfer(height() * TRANSFERS).request)),
            ("search: number", format!("search?q={}", height())),
            ("deposit", format!("deposit/{}", deposit(height() * DEPOSITS, 0).outpoint)),
            ("withdrawal", format!("withdrawal/{}", paid().id)),
            ("payout, 25 withdrawals", format!("transaction/{}", paid().txid.context("unpaid")?)),
            ("address", format!("address/{}", paid().address)),
            ("account", format!("account/{}", paid().account)),
            (
                "busiest account, 100 from anywhere",
                format!("account/{}?limit=100&cursor={}-0", address(1), height() + 9),
            ),
            ("block", format!("block/{}", height())),
            ("newest crossings", "items?kind=deposit,withdrawal".into()),
            ("stats, 400 hours", "stats?limit=400".into()),
        ];
        for (name, path) in calls {
            let asked = Instant::now();
            let text =
                http.get(format!("{base}/{path}")).send().await?.error_for_status()?.text().await?;
            times.push((name, asked.elapsed()));
            anyhow::ensure!(text.contains("[{"), "{path} found nothing: {text}");
        }
    }
    Ok(times)
}

async fn write(index: &Index, after: u64, last: u64) -> anyhow::Result<()> {
    Ok(index.copy(after + 1..=last, (after + 1..=last).flat_map(block).collect()).await?)
}

/// A crossing begins, is mined one Keelchain block later, and ends six after that.
fn block(height: u64) -> Vec<Entry> {
    let mut changes = Vec::new();
    for (step, age) in [0, 1, 7].into_iter().enumerate() {
        let Some(began) = height.checked_sub(age * BLOCKS_A_KEELCHAIN_BLOCK) else { continue };
        let mut add = |count: u64, at: &dyn Fn(u64, usize) -> Record| {
            let change = |nth| (step.checked_sub(1).map(|before| at(nth, before)), at(nth, step));
            changes.extend((began * count..(began + 1) * count).map(change));
        };
        add(DEPOSITS, &|nth, step| Record::Deposit(deposit(nth, step)));
        add(WITHDRAWALS, &|nth, step| Record::Withdrawal(withdrawal(nth, step)));
    }
    let transfers = (height * TRANSFERS..(height + 1) * TRANSFERS).map(transfer);
    changes.extend(transfers.map(|it| (None, Record::Transfer(it))));
    let entry = |(number, (before, record)): (u32, (Option<Record>, _))| {
        Entry::new(Position::new(height, number), height * 30_000, before.as_ref(), record)
    };
    (1..).zip(changes).map(entry).collect()
}

fn deposit(nth: u64, step: usize) -> Deposit {
    let (owner, mined) =
        (wallet("depositor", nth), (nth / DEPOSITS / BLOCKS_A_KEELCHAIN_BLOCK) as u32);
    Deposit {
        outpoint: OutPoint::new(txid("deposit", nth), 0),
        account: address(owner),
        address: Some(script("deposit address", owner)),
        value: 40_000_000,
        state: [DepositStep::Waiting, DepositStep::Swept, DepositStep::Minted][step],
        mined_height: Some(mined),
        txid: (step > 0).then(|| txid("sweep", nth / DEPOSITS)),
        txid_height: (step > 0).then_some(mined + 1),
        minted: (step > 1).then_some(39_999_000),
        advanced: None,
        lender: None,
        waited_blocks: (step > 1).then_some(7),
    }
}

fn withdrawal(id: u64, step: usize) -> Withdrawal {
    let owner = wallet("withdrawer", id);
    Withdrawal {
        request_fee: None,
        id,
        account: address(owner),
        address: script("own address", owner),
        amount: 20_000_000,
        fee: 5_000,
        request: (step == 0).then(|| RequestId(hash("withdrawal", id))),
        state: [WithdrawalStep::Waiting, WithdrawalStep::Mined, WithdrawalStep::Paid][step],
        txid: (step > 0).then(|| txid("payout", id / WITHDRAWALS)),
        txid_height: (step > 0).then_some((id / WITHDRAWALS / BLOCKS_A_KEELCHAIN_BLOCK) as u32 + 1),
        waited_blocks: (step > 1).then_some(1),
    }
}

fn transfer(nonce: u64) -> Transfer {
    let [from, to] = ["payer", "payee"].map(|role| address(wallet(role, nonce)));
    let (request, memo) = (RequestId(hash("transfer", nonce)), format!("invoice {nonce}"));
    Transfer {
        request,
        from,
        to,
        amount: 100_000,
        memo,
        fee: 112,
        nonce,
        salt: 0,
        expiry_s: 1,
        key: None,
    }
}

/// By Zipf's law, with an exponent of 1: wallet 1 has a twentieth of the traffic.
fn wallet(role: &str, nth: u64) -> u64 {
    let [a, b, c, d, ..] = hash(role, nth);
    WALLETS.powf(f64::from(u32::from_be_bytes([a, b, c, d])) / f64::from(u32::MAX)) as u64
}

fn hash(kind: &str, nth: u64) -> [u8; 32] {
    Digest::of(kind, &nth).0
}

fn txid(kind: &str, nth: u64) -> Txid {
    Txid::from_byte_array(hash(kind, nth))
}

fn script(kind: &str, wallet: u64) -> Address {
    Address(ScriptBuf::new_p2wsh(&WScriptHash::from_byte_array(hash(kind, wallet))))
}

fn address(wallet: u64) -> AccountAddress {
    AccountAddress::new(AccountId(hash("account", wallet)), true)
}

fn key(seed: u8) -> AccountId {
    quay_state::AccountKey::from_seed([seed; 32]).id()
}

struct Closed;

impl Sink for Closed {
    fn submit(
        &self,
        requests: Vec<quay_state::Request>,
    ) -> BoxFuture<'_, Vec<Result<(), TurnedAway>>> {
        Box::pin(std::future::ready(vec![Err(TurnedAway::Busy); requests.len()]))
    }
}
