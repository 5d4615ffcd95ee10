//! A number of 56 bits in a transaction's nLockTime and one nSequence. It costs no bytes, locks
//! nothing, and is part of the transaction's id.

use bitcoin::{Sequence, absolute::LockTime};

/// How many bits a stamp holds.
pub(super) const BITS: u32 = 2 * FIELD_BITS;
/// Each of the two fields carries this many bits, under a four-bit marker.
const FIELD_BITS: u32 = 28;
const FIELD_MASK: u32 = (1 << FIELD_BITS) - 1;
/// Makes nLockTime a time between 1987 and 1995, which is always past.
const LOCK_TIME_MARKER: u32 = 0x2000_0000;

/// What the number means. This is nSequence's marker, whose top bit turns the relative timelock off.
#[derive(Clone, Copy)]
#[repr(u32)]
pub(super) enum Stamp {
    /// A Claim's lot and claimant.
    Claim = 0xB000_0000,
    /// A Payout's credit.
    Credit = 0xC000_0000,
    /// A prompt Take's lot and claimant.
    PromptTake = 0xD000_0000,
}

impl Stamp {
    /// The caller has checked that `number` fits in [`BITS`].
    pub(super) fn write(self, number: u64) -> (LockTime, Sequence) {
        let (high, low) = ((number >> FIELD_BITS) as u32, number as u32 & FIELD_MASK);
        (LockTime::from_consensus(LOCK_TIME_MARKER | high), Sequence(self as u32 | low))
    }

    pub(super) fn read(self, lock_time: LockTime, sequence: Sequence) -> Option<u64> {
        let (high, low) = (lock_time.to_consensus_u32(), sequence.0);
        ((high & !FIELD_MASK, low & !FIELD_MASK) == (LOCK_TIME_MARKER, self as u32))
            .then(|| u64::from(high & FIELD_MASK) << FIELD_BITS | u64::from(low & FIELD_MASK))
    }
}
