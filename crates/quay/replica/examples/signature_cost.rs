//! The CPU that a request's signature takes to check, by the size of its batch. Senders are drawn as in
//! the scenarios. Add `--features avx512-signatures` to time that library.

use std::hint::black_box;

use bitcoin::Amount;
use cpu_time::ProcessTime;
use curve25519_dalek::edwards::CompressedEdwardsY;
use quay_state::{AccountId, AccountKey, Action, Digest, NetworkId, Nonce, Request};

const NETWORK: NetworkId = NetworkId([7; 32]);
const WALLETS: u32 = 400_000;
const ZIPF: f64 = 1.1;
const REQUESTS: usize = 60_000;

fn main() {
    let weights = (1..=WALLETS).map(|rank| f64::from(rank).powf(-ZIPF));
    let sums = Vec::from_iter(weights.scan(0.0, |sum, weight| {
        *sum += weight;
        Some(*sum)
    }));
    let sign = |nonce: usize| {
        let drawn = rand::random_range(0.0..sums[sums.len() - 1]);
        let rank = sums.partition_point(|sum| *sum < drawn);
        let key = AccountKey::from_seed(Digest::of("key", &rank).0);
        let action = Action::transfer(AccountId([9; 32]), Amount::ONE_SAT);
        key.sign(NETWORK, Nonce(nonce as u64), Amount::ZERO, action)
    };
    let checks: [fn(&[Request]) -> bool; 3] = [
        |batch| quay_state::all_signed(NETWORK, batch),
        |batch| replica::all_signed(NETWORK, batch),
        |batch| {
            batch
                .iter()
                .all(|it| black_box(CompressedEdwardsY(it.account.0).decompress()).is_some())
        },
    ];
    assert!(replica::all_signed(NETWORK, &Vec::from_iter((0..3 * REQUESTS).map(sign))));
    println!("batch  ledger's check, µs  replica's  reading one point");
    for size in [2, 16, 100, 500, 1_500, 6_000] {
        let mut micros = [0.0; 3];
        for batch in Vec::from_iter((0..REQUESTS).map(sign)).chunks(size) {
            for (check, micros) in checks.iter().zip(&mut micros) {
                let started = ProcessTime::now();
                assert!(check(batch));
                *micros += started.elapsed().as_secs_f64() * 1e6 / REQUESTS as f64;
            }
        }
        let [plain, quick, point] = micros;
        println!("{size:5} {plain:19.1} {quick:10.1} {point:18.1}");
    }
}
