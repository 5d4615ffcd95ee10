//! Refund keys and payees' keys that were parsed lately.
//!
//! Parsing a key takes a square root, which is most of the cost of decoding a deposit's row. A light
//! operator decodes that row at each step of the deposit, and again in its plan and in the archive.
//! A sequencer meets each request when it is streamed, and again in a block, which all Quay waits for.

use std::sync::{Mutex, PoisonError};

use bitcoin::{XOnlyPublicKey, secp256k1};
use serde::{Deserialize, Deserializer, de};

/// About 4 MiB, and over twice the deposits that are under way when Keelchain's blocks are full.
const SLOTS: usize = 1 << u16::BITS;

/// Each key has the slot of its last two bytes. Keys that share one cost only a second parse.
static PARSED: Mutex<[Option<XOnlyPublicKey>; SLOTS]> = Mutex::new([None; SLOTS]);

/// Gives what [`XOnlyPublicKey::from_slice`] does.
pub fn parse(bytes: &[u8; 32]) -> Result<XOnlyPublicKey, secp256k1::Error> {
    let slot = usize::from(u16::from_le_bytes([bytes[30], bytes[31]]));
    let parsed = || PARSED.lock().unwrap_or_else(PoisonError::into_inner);
    let known = parsed()[slot];
    if let Some(key) = known.filter(|key| key.serialize() == *bytes) {
        return Ok(key);
    }
    let key = XOnlyPublicKey::from_slice(bytes)?;
    parsed()[slot] = Some(key);
    Ok(key)
}

/// Reads a key as its own [`Deserialize`] does.
pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<XOnlyPublicKey, D::Error> {
    match from.is_human_readable() {
        true => XOnlyPublicKey::deserialize(from),
        false => parse(&Deserialize::deserialize(from)?).map_err(de::Error::custom),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_that_share_a_slot_each_get_the_librarys_verdict() {
        let candidates = Vec::from_iter((0..64).map(|first| {
            let mut bytes = [7; 32];
            bytes[0] = first;
            bytes
        }));
        let keys = candidates.iter().filter(|bytes| parse(bytes).is_ok()).count();
        assert!((1..candidates.len()).contains(&keys), "about half are on the curve");
        for bytes in candidates.iter().flat_map(|bytes| [bytes; 2]) {
            assert_eq!(parse(bytes), XOnlyPublicKey::from_slice(bytes));
        }
    }
}
