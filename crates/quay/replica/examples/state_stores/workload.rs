//! Executes transfers under Quay's rules, and saves the rows that each block wrote.

use std::{
    fs::File,
    io::{Read, Write},
    path::Path,
};

use anyhow::{Context, Result};
use quay_state::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};

pub(crate) type Rows = Vec<(quay_state::AccountId, quay_state::Account)>;

/// The file of the first rows, in the order of a checkpoint.
pub const STATE: &str = "state";
/// The file of each block's writes.
pub const BLOCKS: &str = "blocks";

pub fn make(
    folder: &Path,
    accounts: usize,
    transfers: usize,
    blocks: u64,
    is_zipf: bool,
) -> Result<()> {
    let ids = Vec::from_iter((0..accounts).map(|at| AccountId(Digest::of("account", &at).0)));
    let mut sorted = ids.clone();
    sorted.sort_unstable();
    let fee = Amount::ONE_SAT;
    let rules = Rules { sequencers: ids[..1].to_vec(), turn_ms: 1, fee, devnet: true };
    let mut state =
        Genesis::funded(rules, sorted.into_iter().map(|id| (id, Amount::ONE_BTC))).state()?;
    let mut file = File::create(folder.join(STATE))?;
    for rows in Vec::from_iter(state.accounts.iter()).chunks(16_384) {
        append(&mut file, &codec::encode(rows))?;
    }

    let mut random = StdRng::seed_from_u64(1);
    let mut draw = || match is_zipf {
        true => (accounts as f64).powf(random.random()) as usize - 1,
        false => random.random_range(0..accounts),
    };
    // Execution checks no signatures, so one serves for all.
    let signed = AccountKey::from_seed([1; 32]).sign(
        NetworkId([0; 32]),
        Nonce(0),
        fee,
        Action::transfer(ids[0], fee),
    );
    let (mut nonces, mut file) = (vec![1 << 50; accounts], File::create(folder.join(BLOCKS))?);
    for height in 1..=blocks {
        let requests = Vec::from_iter((0..transfers).map(|_| {
            let (from, action) = (draw(), Action::transfer(ids[draw()], fee));
            nonces[from] += 1;
            Request { account: ids[from], nonce: Nonce(nonces[from]), action, ..signed.clone() }
        }));
        let slot = Slot::new(QuayHeight(height), height, SequencerIndex(0));
        let effects = Execution::run(&state, slot, &Body { facts: None, requests })?;
        let mut rows = Rows::new();
        let prefix = keys::accounts(&ids[0]).bytes()[0];
        for write in effects.writes.iter().filter(|write| write.key[0] == prefix) {
            let value = write.value.context("no transfer deletes an account")?;
            rows.push((codec::decode(&write.key[1..])?, codec::decode(value)?));
        }
        append(&mut file, &codec::encode(&rows))?;
        state = effects.state;
    }
    Ok(())
}

fn append(file: &mut File, bytes: &[u8]) -> Result<()> {
    file.write_all(&bytes.len().to_le_bytes())?;
    Ok(file.write_all(bytes)?)
}

pub fn read(file: &Path) -> Result<impl Iterator<Item = Rows> + use<>> {
    let mut file = File::open(file)?;
    Ok(std::iter::from_fn(move || {
        let mut length = 0_usize.to_le_bytes();
        file.read_exact(&mut length).ok()?;
        let mut bytes = vec![0; usize::from_le_bytes(length)];
        file.read_exact(&mut bytes).expect("this program wrote the file");
        Some(codec::decode(&bytes).expect("this program wrote the file"))
    }))
}
