//! The index on disk, so that a restart needn't read the whole chain. The file may be lost, old or
//! damaged: that costs only time.

use std::io;
use std::path::Path;

use bitcoin::hashes::{Hash, HashEngine, sha256};

use crate::coins::Coins;

/// It is under the checksum, so a file in another layout reads as a damaged one.
const LAYOUT: &[u8] = b"ferrybridge/coins/2";

fn checksum(body: &[u8]) -> [u8; 32] {
    let mut engine = sha256::Hash::engine();
    [LAYOUT, body].iter().for_each(|part| engine.input(part));
    sha256::Hash::from_engine(engine).to_byte_array()
}

pub(crate) fn save(coins: &Coins, file: &Path) -> io::Result<()> {
    let mut bytes = postcard::to_stdvec(coins).map_err(io::Error::other)?;
    bytes.extend(checksum(&bytes));
    let draft = file.with_extension("new");
    std::fs::write(&draft, bytes)?;
    std::fs::rename(draft, file)
}

pub(crate) fn load(file: &Path) -> Option<Coins> {
    let bytes = std::fs::read(file).ok()?;
    let (body, _) = bytes.split_last_chunk().filter(|(body, sum)| checksum(body) == **sum)?;
    postcard::from_bytes(body).ok().map(Coins::reindexed)
}
