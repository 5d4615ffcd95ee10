//! The time that executing one transfer takes, without signatures or the Merkle trie, and the size of
//! the rows that it writes.
//!
//!     cargo run --release -p quay-state --example transfer_cost -- [WALLETS] [BLOCKS]

use std::time::Instant;

use quay_state::*;

const TRANSFERS_A_BLOCK: u64 = 2_000;
const FEE: Amount = Amount::from_sat(100);
const START_MS: u64 = 1_800_000_000_000;

fn wallet(nth: u64) -> AccountId {
    AccountId(Digest::of("wallet", &nth).0)
}

/// Low numbers are far busier than high ones: each power of two gets the same share.
fn busy_wallet(draw: (&str, u64), wallets: u64) -> u64 {
    let bytes = Digest::of("draw", &draw).0;
    let share = u64::from_le_bytes(std::array::from_fn(|nth| bytes[nth])) as f64 / u64::MAX as f64;
    (wallets as f64).powf(share) as u64 - 1
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = |nth, usual| std::env::args().nth(nth).map_or(Ok(usual), |text| text.parse());
    let (wallets, blocks): (u64, u64) = (argument(1, 400_000)?, argument(2, 500)?);
    let key = AccountKey::from_seed([1; 32]);
    let rules = Rules { sequencers: vec![key.id()], turn_ms: 30_000, fee: FEE, devnet: true };
    let balances = (0..wallets).map(|nth| (wallet(nth), Amount::from_sat(20_000_000)));
    let mut state = Genesis::funded(rules, balances).state()?;
    let model = key.sign(NetworkId([7; 32]), Nonce(0), FEE, Action::transfer(key.id(), FEE));
    let (mut sent, mut times_us) = (vec![0; wallets as usize], Vec::new());
    let (mut rows, mut row_bytes) = (0, 0);
    for height in 1..=blocks {
        let transfer = |nth| {
            let [from, to] = ["from", "to"].map(|side| busy_wallet((side, nth), wallets));
            sent[from as usize] += 1;
            Request {
                account: wallet(from),
                nonce: Nonce((1 << 51) + sent[from as usize]),
                expiry_s: Expiry::after(START_MS, MAX_LIFETIME / 2),
                action: Action::transfer(wallet(to), Amount::ONE_SAT),
                ..model.clone()
            }
        };
        let numbers = height * TRANSFERS_A_BLOCK..(height + 1) * TRANSFERS_A_BLOCK;
        let body = Body { facts: None, requests: numbers.map(transfer).collect() };
        let (height, proposer) = (QuayHeight(height), SequencerIndex(0));
        let slot = Slot::new(height, START_MS, proposer);
        let began = Instant::now();
        let effects = Execution::run(&state, slot, &body)?;
        times_us.push(began.elapsed().as_secs_f64() * 1e6 / TRANSFERS_A_BLOCK as f64);
        assert!(effects.outcomes.iter().all(|(_, outcome)| outcome.is_accepted()));
        for write in effects.writes.iter() {
            (rows, row_bytes) = (rows + 1, row_bytes + write.value.map_or(0, <[u8]>::len));
        }
        state = effects.state;
    }
    times_us.sort_by(f64::total_cmp);
    let [tenth, median] = [10, 2].map(|part| times_us[times_us.len() / part]);
    println!(
        "{tenth:.2} µs a transfer in the best tenth of blocks, and {median:.2} at the median; a row's \
         value takes {:.1} bytes stored, and {} in memory",
        row_bytes as f64 / rows as f64,
        size_of::<Account>()
    );
    Ok(())
}
