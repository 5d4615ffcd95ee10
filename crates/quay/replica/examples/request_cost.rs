//! Measures what each kind of user's request costs the one thread that executes blocks.
//!
//!     cargo run --release -p replica --example request_cost -- [KIND]
//!
//! Each kind fills 16 blocks of 1,000 requests, from 400,000 wallets of which a few are far busier
//! than the rest. The figures are the median block's CPU time, over its requests.
//!
//! `whole` adds the rest of what every node does for a block: its signatures, and the hashing of its
//! rows and outcomes. For `payee`, a block is one request that pays 1,000, and the figures are for each.

#![allow(clippy::unwrap_used, reason = "a benchmark may stop at the first surprise")]

use std::time::Duration;

use bitcoin::hashes::Hash;
use bitcoin::key::TweakedPublicKey;
use bitcoin::{Amount, ScriptBuf, WPubkeyHash};
use cpu_time::{ProcessTime, ThreadTime};
use quay_state::bridge::BridgeAction;
use quay_state::{
    AccountId, AccountKey, Action, Digest, Execution, Expiry, ForgeCoins, Genesis, LockTerms,
    NetworkId, Nonce, Payment, QuayHeight, Request, SequencerIndex, Signature, Slot, State,
    Timeout,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use replica::{Options, Replica};
use testkit::Cast;
use testkit::world::{Size, World, coins};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WALLETS: u64 = 400_000;
const BLOCKS: usize = 16;
const BLOCK_REQUESTS: u32 = 1_000;
const KINDS: [&str; 7] =
    ["transfer", "payee", "lock", "withdrawal", "taproot-withdrawal", "opening", "derived-opening"];

fn main() {
    let size = Size { stake_outputs: 400, lots: vec![coins(500); 100], lanes: 190 };
    let mut world = World::sized(Cast::new(40, 12, 0).unwrap(), |_| {}, &size);
    (0..WALLETS).for_each(|nth| world.state.credit(wallet(nth), coins(100)));
    world.state.take_writes();
    let chosen = std::env::args().nth(1);
    println!("{:20} {:>10} {:>10} {:>8} {:>10}", "", "apply, µs", "end, µs", "rows", "whole, µs");
    for kind in KINDS.into_iter().filter(|kind| chosen.as_ref().is_none_or(|name| name == kind)) {
        measure(&world, kind);
    }
}

fn measure(world: &World, kind: &str) {
    let (mut state, mut random) = (world.state.clone(), StdRng::seed_from_u64(1));
    let mut nonces = vec![0; WALLETS as usize];
    let mut blocks: Vec<(Duration, Duration, usize)> = Vec::new();
    let folder = tempfile::tempdir().unwrap();
    let genesis = Genesis::new(state.rules().clone(), &state);
    let replica = Replica::open(folder.path(), genesis, Options::default()).unwrap();
    let (mut parent, mut wholes) = (replica.head().executed, Vec::new());
    for height in 1..=BLOCKS as u64 {
        let requests: Vec<Request> = (0..if kind == "payee" { 1 } else { BLOCK_REQUESTS })
            .map(|_| request(world, &state, kind, &mut nonces, &mut random))
            .collect();
        if kind == "derived-opening" {
            requests.iter().for_each(|request| state.derive_ahead(request));
        }
        let slot = Slot::new(QuayHeight(height), world.time_ms, SequencerIndex(0));
        let began = ThreadTime::now();
        let mut execution = Execution::begin(&state, slot, None).unwrap();
        requests.iter().for_each(|request| execution.apply(request).unwrap());
        let applying = began.elapsed();
        let effects = execution.finish();
        state = effects.state;
        blocks.push((applying, began.elapsed() - applying, effects.writes.iter().len()));
        assert!(effects.outcomes.iter().all(|(_, outcome)| outcome.is_accepted()));

        let (network, signed) = (NetworkId([0; 32]), Vec::from_iter(requests.iter().map(signed)));
        let began = ProcessTime::now();
        assert!(quay_state::all_signed(network, &signed));
        parent = replica
            .build(&parent, world.time_ms, SequencerIndex(0), None, requests)
            .unwrap()
            .executed;
        wholes.push(began.elapsed());
    }
    wholes.sort();
    blocks.sort_by_key(|(applying, ending, _)| *applying + *ending);
    let (applying, ending, rows) = blocks[BLOCKS / 2];
    let each = |time: Duration| time.as_secs_f64() * 1e6 / f64::from(BLOCK_REQUESTS);
    let rows = rows as f64 / f64::from(BLOCK_REQUESTS);
    let [applying, ending, whole] = [applying, ending, wholes[BLOCKS / 2]].map(each);
    println!("{kind:20} {applying:10.1} {ending:10.1} {rows:8.1} {whole:10.1}");
}

/// A request like `request`, with a good signature by a key that is its account's alone.
fn signed(request: &Request) -> Request {
    let key = AccountKey::from_seed(request.account.0);
    key.sign(NetworkId([0; 32]), request.nonce, request.fee, request.action.clone())
}

/// An unsigned request, since the ledger checks no signatures.
fn request(
    world: &World,
    state: &State,
    kind: &str,
    nonces: &mut [u64],
    random: &mut StdRng,
) -> Request {
    let mut busy_wallet = || (WALLETS as f64).powf(random.random()) as u64 - 1;
    let (payer, payee) = (busy_wallet(), busy_wallet());
    let (amount, key) = (Amount::from_sat(1_000_000), world.key(random.random_range(0..40)));
    let withdraw = |script| BridgeAction::Withdraw { script, amount, fee_max: coins(1) }.into();
    let mut account = wallet(payer);
    let action = match kind {
        "transfer" => Action::transfer(wallet(payee), amount),
        // A payroll names each payee once, so none of their rows is written twice.
        "payee" => {
            let mut payment = |_| {
                let to = wallet(random.random_range(0..WALLETS));
                Payment { to, amount: amount / 1_000, memo: String::new() }
            };
            Action::PayMany { payments: (0..BLOCK_REQUESTS).map(&mut payment).collect() }
        }
        "lock" => {
            let (to, hash) = (wallet(payee), Digest(account.0));
            let timeout = Timeout::KeelchainHeight(state.tip() + 144u32);
            Action::Lock(LockTerms { to, amount, hash, timeout, memo: String::new() }.into())
        }
        "withdrawal" => withdraw(ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(&account.0))),
        "taproot-withdrawal" => {
            withdraw(ScriptBuf::new_p2tr_tweaked(TweakedPublicKey::dangerous_assume_tweaked(key)))
        }
        _ => {
            account = wallet(random.random());
            let roster = state.roster_id();
            BridgeAction::OpenAddress { roster, refund_key: key, fast: false }.into()
        }
    };
    nonces[payer as usize] += 1;
    let (nonce, expiry_s) = (Nonce((3 << 32) + nonces[payer as usize]), Expiry::LATEST);
    let signature = Signature([0; 64]).into();
    let request = Request { account, nonce, expiry_s, fee: Amount::ZERO, action, signature };
    Request { fee: state.required_fee(&request).unwrap(), ..request }
}

fn wallet(nth: u64) -> AccountId {
    AccountId(Digest::of("wallet", &nth).0)
}
